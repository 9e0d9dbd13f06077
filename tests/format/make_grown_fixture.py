"""Writes a stored cluster that has grown from one node to three: `python tests/format/make_grown_fixture.py`.

Beside the three data folders it keeps the founder's from before the growth, as `before`.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from importlib.metadata import version
from pathlib import Path

import hedgerow
from hedgerow.cluster import local

FIXTURES = Path(__file__).with_name("grown")


def write_cluster(folder: Path) -> None:
    def connect():
        cluster = local.up(folder)
        return hedgerow.connect(cluster["url"], cluster["token"])

    try:
        local.up(folder, 1, cores=1)
        connect().create_branch("main").import_rows({"id": ["first"]})
        assert local.await_whole(folder) == []
        local.down(folder)
        shutil.copytree(folder / "node1", folder / "before")
        connect()
        subprocess.run(
            [sys.executable, "-m", "hedgerow", "cluster", "add", folder, "--nodes", "2"], check=True
        )
        (store := connect()).branch("main").import_rows({"id": ["later"]}, op_id="later")
        store.pin("main", "training")
        assert local.await_whole(folder) == []
    finally:
        local.down(folder)


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        write_cluster(folder := Path(scratch))
        with tarfile.open(FIXTURES / f"{version('hedgerow')}.tar.gz", "w:gz") as packed:
            for name in "before", "node1", "node2", "node3":
                packed.add(folder / name, name)


if __name__ == "__main__":
    main()
