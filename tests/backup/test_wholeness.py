"""A run that succeeds leaves a backup that restores, and that no more users can read than could read the store."""

import asyncio
import os
import stat
from contextlib import suppress
from itertools import combinations, starmap

import pytest
from click.testing import CliRunner
from msgspec import DecodeError
from test_backup import cycle, objects, state, store  # noqa: F401

import hedgerow
from hedgerow.backup import passes
from hedgerow.backup.destination import CheckedObjects
from hedgerow.cli import main
from hedgerow.format import pack
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import object_name


def flip_a_bit(path):
    before, data = path.stat(), path.read_bytes()
    path.write_bytes(bytes([data[0] ^ 1]) + data[1:])
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("harm", [os.remove, lambda path: os.truncate(path, 9), flip_a_bit])
def test_the_next_run_replaces_what_was_harmed(store, tmp_path, harm):  # noqa: F811
    store.gc()
    store.backup(folder := tmp_path / "backup")
    for harmed in [min(objects(folder).values())], objects(folder).values():
        for path in harmed:
            harm(path)
        assert store.backup(folder).objects == len(harmed)
    hedgerow.restore(folder, tmp_path / "new")
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)


@pytest.mark.parametrize("harm", [os.remove, flip_a_bit])
def test_a_repeated_restore_replaces_what_was_harmed(store, tmp_path, harm):  # noqa: F811
    store.backup(folder := tmp_path / "backup")
    hedgerow.restore(folder, new := tmp_path / "new")
    assert hedgerow.restore(folder, new).objects == 0
    for path in (harmed := objects(new).values()):
        harm(path)
    assert hedgerow.restore(folder, new).objects == len(harmed)
    assert hedgerow.connect(new).check().findings == []
    assert state(hedgerow.connect(new)) == state(store)


def test_the_next_run_replaces_the_lost_files_of_one_that_stopped_at_its_end(store, tmp_path, monkeypatch):  # noqa: F811
    async def stop(*_):
        raise hedgerow.HedgerowError("killed")

    store.backup(folder := tmp_path / "backup")
    earlier = objects(folder)
    cycle(store, "b")
    with monkeypatch.context() as patch:
        patch.setattr(CheckedObjects, "record", stop)
        with pytest.raises(hedgerow.HedgerowError, match="killed"):
            store.backup(folder)
    for path in (new := set(objects(folder).values()) - set(earlier.values())):
        path.unlink()
    assert store.backup(folder).objects == len(new) > 0
    hedgerow.restore(folder, tmp_path / "new")
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)


def test_an_answer_of_large_objects_stops_early(tmp_path):
    async def read(size):
        held = FolderObjects(tmp_path)
        stored = {object_name(1, data): data for data in (os.urandom(size) for _ in range(12))}
        await asyncio.gather(*starmap(held.put, stored.items()))
        found = await passes.read_some(held, [*stored, object_name(1, b"absent")])
        assert found == [*stored.values(), None][: len(found)]
        return len(found)

    assert [asyncio.run(read(size)) for size in (100, 3 << 20)] == [13, 2]


def test_an_object_that_both_have_lost_fails_every_run(store, tmp_path):  # noqa: F811
    store.backup(folder := tmp_path / "backup")
    name = min(objects(tmp_path / "store"))
    for each in folder, tmp_path / "store":
        objects(each)[name].unlink()
    for _ in range(2):
        with pytest.raises(hedgerow.HedgerowError, match="missing or damaged"):
            store.backup(folder)


def test_only_verify_reads_more_than_packs(store, tmp_path, monkeypatch):  # noqa: F811
    """Only its packs tell what a ref reaches, and all of that must be there before the refs are published.

    So a run reads exactly those that are new or have been collected, and none if nothing has changed.
    """

    async def noting(self, name, span=None):
        read.add(name)
        return await get(self, name, span)

    def run():
        read.clear()
        store.backup(folder)
        return read

    def packs():
        found = {name: it.read_bytes() for name, it in objects(folder).items()}
        return {name for name, data in found.items() if is_pack(name, data)}

    def is_pack(name, data):
        with suppress(DecodeError, hedgerow.HedgerowError):
            return bool(pack.decode(name, data))

    read, get, folder = set(), CheckedObjects.get, tmp_path / "backup"
    monkeypatch.setattr(CheckedObjects, "get", noting)
    outlines = pack.outlines  # A pack that has just come is read in memory.
    monkeypatch.setattr(pack, "outlines", lambda name, data: read.add(name) or outlines(name, data))
    assert run() == (first := packs())
    assert not run()
    assert not run()
    cycle(store, "b")
    assert run() == packs() - first
    store.delete_branch("open", force=True)
    store.gc()
    before = packs()
    assert run() == before - packs() != set()
    assert not run()
    store.backup(folder, verify=True)
    assert read == objects(folder).keys()


def test_a_folder_without_a_store_is_not_backed_up(tmp_path):
    (tmp_path / "mount/lost+found").mkdir(parents=True)
    result = CliRunner().invoke(main, ["backup", "--store", f"{tmp_path}/mount", "--to", f"{tmp_path}/to"])
    assert (result.exit_code, "there is no store" in result.output) == (1, True)
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["lost+found", "mount"]


@pytest.mark.parametrize("mode", [0o700, 0o750, 0o755], ids=oct)
def test_copies_are_as_private_as_the_store(store, tmp_path, mode):  # noqa: F811
    (tmp_path / "store").chmod(mode)
    for copy in (copies := (tmp_path / "backup", tmp_path / "new")):
        copy.mkdir()
        copy.chmod(0o755)
    store.backup(copies[0])
    hedgerow.restore(*copies)
    assert [stat.S_IMODE(copy.stat().st_mode) for copy in copies] == [mode, mode]


def test_any_two_objects_that_a_backup_has_lost_refuse_its_restore(store, tmp_path):  # noqa: F811
    store.backup(folder := tmp_path / "backup")
    for number, pair in enumerate(combinations(objects(folder).values(), 2)):
        for at, path in enumerate(pair):
            path.rename(tmp_path / str(at))
        with pytest.raises(hedgerow.HedgerowError, match=r"2 objects.*missing or damaged"):
            hedgerow.restore(folder, tmp_path / f"new{number}")
        for at, path in enumerate(pair):
            (tmp_path / str(at)).rename(path)
