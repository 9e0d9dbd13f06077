"""Writes the stored fixture of this release: `python tests/format/make_fixture.py`.

Run it once for each release. The fixtures of earlier ones stay as they are: `v1` is that of 0.1.0.
"""

import asyncio
import json
import os
import sqlite3
import tarfile
import tempfile
from contextlib import closing
from importlib.metadata import version
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa
from fixture_sequel import sequel
from fixture_story import Story, digests, log

import hedgerow
from hedgerow.collect import archive, epochs
from hedgerow.collect.routine import Collector
from hedgerow.engine.reading import bundler
from hedgerow.folder.opening import open_folder
from hedgerow.format import VERSION, segment, tree
from hedgerow.format.claims import claim_ids

FIXTURES = Path(__file__).parent / "fixtures"


async def abandon_writes(folder: Path) -> None:
    """Use up a leaf's worth of segment numbers as crashed writers would, so that a small store has a long log."""
    engine = await open_folder(folder)
    fence, ids = await epochs.current(engine.refs), pa.array(["abandoned"])
    entry, data, _ = segment.encode(
        fence.epoch, "", None, (), {"id": ids}, claim_ids(engine.store.secret, ids)
    )
    await engine.objects.put(entry.object, data)
    await asyncio.gather(*(engine.committer.append(entry, fence) for _ in range(1 << tree.LEAF_BITS)))


async def grow_old(folder: Path) -> None:
    """Make bundles, archive the op records, and move the log into objects."""
    engine = await open_folder(folder)
    with patch.object(archive, "LEAST_KEYS", 1), patch.object(bundler, "FAN_IN", 4):
        await bundler.Bundler(engine, "fixture").round()
        for _ in range(4):
            await Collector(engine).round()


def write_store(folder: Path) -> dict:
    """Tell the story to a new store, and return all that it answered."""
    story = Story(hedgerow.connect(folder))
    story.beginning()
    asyncio.run(abandon_writes(folder))
    story.middle()
    story.store.gc()
    asyncio.run(grow_old(folder))
    story.end()
    return {"digests": digests(story.store), "log": log(story.store), "answers": story.answers}


def main() -> None:
    os.environ["HEDGEROW_AUTHOR"] = "ada@lab"
    name = f"v{VERSION}-{version('hedgerow')}"
    with tempfile.TemporaryDirectory() as scratch:
        folder, refs = Path(scratch, "store"), Path(scratch, "refs.sqlite")
        then = write_store(folder)
        then["sequel"] = sequel(hedgerow.connect(folder))
        (FIXTURES / f"{name}.json").write_text(json.dumps(then, indent=1) + "\n")
        with closing(sqlite3.connect(folder / "refs.sqlite")) as database:
            database.execute("VACUUM INTO ?", (str(refs),))
        with tarfile.open(FIXTURES / f"{name}.tar.gz", "w:gz") as packed:
            packed.add(refs, refs.name)
            packed.add(folder / "objects", "objects")


if __name__ == "__main__":
    main()
