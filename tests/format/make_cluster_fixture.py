"""Writes the stored cluster of this release: `python tests/format/make_cluster_fixture.py`.

Run it once for each release. It keeps the data folders of three stopped nodes, and what they answered.
The secrets are left out, since a cluster starts with new ones.
"""

import json
import os
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path

from fixture_sequel import sequel
from fixture_story import Story, digests, log
from make_fixture import FIXTURES

import hedgerow
from hedgerow.cluster import local
from hedgerow.format import VERSION

NODES = ["node1", "node2", "node3"]


def write_cluster(folder: Path) -> dict:
    """Tell the story and its sequel to a new cluster, stop it, and return all that it answered."""
    try:
        cluster = local.up(folder, len(NODES), cores=1)
        story = Story(store := hedgerow.connect(cluster["url"], cluster["token"]))
        story.beginning()
        story.middle()
        store.gc()
        story.end()
        then = {"digests": digests(store), "log": log(store), "answers": story.answers}
        then["sequel"] = sequel(store)
        assert local.await_whole(folder) == []
        return then
    finally:
        local.down(folder)


def main() -> None:
    os.environ["HEDGEROW_AUTHOR"] = "ada@lab"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        (folder / "then.json").write_text(json.dumps(write_cluster(folder), indent=1) + "\n")
        with tarfile.open(FIXTURES / f"v{VERSION}-{version('hedgerow')}-cluster.tar.gz", "w:gz") as packed:
            for name in "then.json", *NODES:
                packed.add(folder / name, name)


if __name__ == "__main__":
    main()
