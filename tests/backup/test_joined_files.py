"""A backup joins its small objects into a few files, and is no less a store, and no less mended, for that."""

import os
import random
import shutil
from pathlib import Path

import pytest
from test_backup import cycle, objects, state, store  # noqa: F401

import hedgerow
from hedgerow.backup import destination
from hedgerow.backup.destination import CheckedObjects


def joined(folder):
    return sorted(Path(folder).glob("objects/joined/*"))


def stored_bytes(folder):
    return b"".join(path.read_bytes() for path in (*joined(folder), *objects(folder).values()))


def assert_restores(folder, store):  # noqa: F811
    hedgerow.restore(folder, new := folder.parent / os.urandom(4).hex())
    assert state(hedgerow.connect(new)) == state(store)
    assert not hedgerow.connect(new).check().findings


@pytest.fixture
def folder(store, tmp_path, monkeypatch):  # noqa: F811
    monkeypatch.setattr(destination, "LEAST_JOINED", 8)
    store.backup(folder := tmp_path / "backup")
    assert (len(joined(folder)), objects(folder)) == (1, {})
    return folder


def test_the_files_of_many_small_runs_are_joined_under_an_open_reader(store, tmp_path):  # noqa: F811
    store.backup(folder := tmp_path / "backup")
    reader = hedgerow.connect(folder)
    for job in range(24):
        cycle(store, f"job{job}")
        assert store.backup(folder).objects == 5
        assert reader.snapshot("main").get([f"job{job}-0"]).num_rows == 1
    assert (len(joined(folder)), objects(folder)) == (2, {})
    assert state(reader) == state(store)
    assert not reader.check().findings
    assert_restores(folder, store)


@pytest.mark.parametrize("seed", range(12))
def test_any_damage_is_refused_by_a_restore_and_mended_by_the_next_run(store, folder, seed):  # noqa: F811
    (path,), chance = joined(folder), random.Random(seed)
    data, before, index_bytes = bytearray(path.read_bytes()), path.stat(), 32 * 10
    if seed % 4 == 0:
        del data[chance.randrange([len(data), index_bytes, 1][seed // 4]) :]
    else:
        data[chance.randrange(index_bytes if seed % 2 else len(data))] ^= 1 << chance.randrange(8)
    path.write_bytes(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    with pytest.raises(hedgerow.HedgerowError):
        hedgerow.restore(folder, folder.parent / "refused")
    copied = store.backup(folder).objects
    assert copied == 1 if seed % 4 else copied >= 1
    assert store.backup(folder, verify=True).objects == 0
    assert_restores(folder, store)


def test_a_file_that_is_removed_is_made_again(store, folder):  # noqa: F811
    joined(folder)[0].unlink()
    assert store.backup(folder).objects == 10
    assert_restores(folder, store)


@pytest.mark.parametrize("is_promoted", [False, True])
def test_what_is_collected_leaves_the_file(store, folder, is_promoted):  # noqa: F811
    if is_promoted:
        hedgerow.restore(folder, folder)
        cycle(store := hedgerow.connect(folder), "since")
    assert b"open-0" * 9 in stored_bytes(folder)
    store.delete_branch("open", force=True)
    assert store.gc().objects == 4
    assert is_promoted or store.backup(folder).objects == 0
    assert b"open-0" not in stored_bytes(folder)
    found = hedgerow.connect(folder).check()
    assert (found.findings, found.orphaned) == ([], 0)
    assert_restores(folder, store)


def test_a_run_that_dies_between_joining_files_and_removing_them_loses_nothing(store, folder, monkeypatch):  # noqa: F811
    async def die(*_):
        raise InterruptedError

    cycle(store, "b")
    store.backup(folder)
    cycle(store, "c")
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(CheckedObjects, "_forget", lambda self, names: die() if names else self.marks())
        store.backup(folder)
    assert (len(joined(folder)), len(objects(folder))) == (2, 10)
    assert_restores(folder, store)
    assert store.backup(folder).objects == 0
    assert (len(joined(folder)), objects(folder)) == (2, {})
    assert_restores(folder, store)


@pytest.mark.parametrize("release", ["v1-0.3.0", "v2-0.4.0", "v3-0.5.0", "v4-0.6.0"])
def test_a_backup_of_an_earlier_format_is_joined_once_its_store_has_moved_on(tmp_path, release, monkeypatch):
    monkeypatch.setattr(destination, "LEAST_JOINED", 8)
    shutil.unpack_archive(Path(__file__).parents[1] / f"format/fixtures/{release}.tar.gz", tmp_path / "old")
    old = hedgerow.connect(next(tmp_path.glob("old/**/refs.sqlite")).parent)
    old.backup(folder := tmp_path / "backup")
    assert not joined(folder)
    old.create_branch("since")
    old.gc()
    old.backup(folder)
    assert (len(joined(folder)), objects(folder)) == (1, {})
    assert_restores(folder, old)


@pytest.mark.parametrize("is_promoted", [False, True])
def test_a_copy_that_shares_its_files_by_hard_links_keeps_what_is_collected(store, folder, is_promoted):  # noqa: F811
    def link_objects(source, target):
        (os.link if "objects" in Path(source).parts else shutil.copy2)(source, target)

    before = state(store)
    shutil.copytree(folder, older := folder.parent / "older", copy_function=link_objects)
    if is_promoted:
        hedgerow.restore(folder, folder)
        store = hedgerow.connect(folder)
    store.delete_branch("open", force=True)
    store.gc()
    assert is_promoted or store.backup(folder).objects == 0
    assert b"open-0" not in stored_bytes(folder)
    assert_restores(folder, store)
    assert not hedgerow.connect(older).check().findings
    assert state(hedgerow.connect(older)) == before
