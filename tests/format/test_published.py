"""The roll that a move calls has all that the refs reach, and nothing that may be gone."""

import asyncio
import os
import tarfile

import pytest
from make_fixture import FIXTURES

import hedgerow
from hedgerow.collect.published import published
from hedgerow.folder.opening import open_folder


def roll(folder):
    async def read():
        return {name async for name in published(await open_folder(folder))}

    return asyncio.run(read())


def assert_exact(store, folder):
    stored = {path.name: path for path in folder.glob("objects/0*/*")}
    names = roll(folder)
    assert stored.keys() >= names
    others = {path: path.read_bytes() for name, path in stored.items() if name not in names}
    for path in others:
        path.unlink()
    assert not store.check().findings
    for path, data in others.items():
        path.write_bytes(data)


def test_before_and_after_a_collection(tmp_path):
    store = hedgerow.connect(tmp_path)
    for name in "ab":
        store.create_branch(name).import_rows({"id": [name], "payload": [os.urandom(100_000)]})
    assert_exact(store, tmp_path)
    store.delete_branch("a", force=True)
    store.gc()
    assert_exact(store, tmp_path)


@pytest.mark.parametrize("release", sorted(path.stem for path in FIXTURES.glob("*.json")))
def test_in_the_store_of_an_earlier_release(tmp_path, release):
    with tarfile.open(FIXTURES / f"{release}.tar.gz") as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)
        packed.extractall(tmp_path)
    assert_exact(hedgerow.connect(tmp_path), tmp_path)
