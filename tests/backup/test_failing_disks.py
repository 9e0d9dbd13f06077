"""A backup's disk fills up, or fails a write while Linux goes on showing the page as if it had been written."""

import errno
import os
import threading
import time

import pytest
from test_backup import objects, state, store  # noqa: F401

import hedgerow
from hedgerow.backup import destination, passes
from hedgerow.backup.destination import CheckedObjects
from hedgerow.util.tasks import map_limited


@pytest.mark.parametrize("least_joined", [1, 64], ids=["joined", "apart"])
def test_a_failed_sync_leaves_nothing_that_counts(store, tmp_path, monkeypatch, least_joined):  # noqa: F811
    def fail(descriptor):
        if "/incoming/" in os.readlink(f"/proc/self/fd/{descriptor}"):
            raise OSError(errno.EIO, "the write failed")

    monkeypatch.setattr(destination, "LEAST_JOINED", least_joined)
    with monkeypatch.context() as patch, pytest.raises(hedgerow.Unavailable, match="the write failed"):
        patch.setattr(os, "fsync", fail)
        store.backup(tmp_path / "backup")
    with pytest.raises(hedgerow.HedgerowError, match="never finished"):
        hedgerow.restore(tmp_path / "backup", tmp_path / "early")
    assert store.backup(tmp_path / "backup").objects == len(objects(tmp_path / "store"))


def test_no_write_outlives_a_run_that_failed(store, tmp_path, monkeypatch):  # noqa: F811
    first, second_began, under_way = threading.Lock(), threading.Event(), set()

    def fail_one_beside_others(descriptor):
        if "/incoming/" not in os.readlink(f"/proc/self/fd/{descriptor}"):
            return
        if first.acquire(blocking=False):
            assert second_began.wait(30)
            raise OSError(errno.EIO, "the write failed")
        under_way.add(descriptor)
        second_began.set()
        time.sleep(0.3)
        under_way.remove(descriptor)

    monkeypatch.setattr(os, "fsync", fail_one_beside_others)
    with pytest.raises(hedgerow.Unavailable, match="the write failed"):
        store.backup(tmp_path / "backup")
    assert not under_way


@pytest.mark.parametrize("least_joined", [1, 64], ids=["joined", "apart"])
def test_what_never_reached_the_disk_is_written_again(store, tmp_path, monkeypatch, least_joined):  # noqa: F811
    """The files of a failed run turn to zeros when they leave the cache."""

    async def fail(*_):
        raise hedgerow.Unavailable("the run was stopped")

    def drop(inode):
        if path := only_cached.pop(inode, None):
            path.write_bytes(bytes(path.stat().st_size))

    folder = tmp_path / "backup"
    monkeypatch.setattr(destination, "LEAST_JOINED", least_joined)
    with monkeypatch.context() as patch, pytest.raises(hedgerow.Unavailable):
        patch.setattr(CheckedObjects, "put_mark", fail)
        store.backup(folder)
    only_cached = {path.stat().st_ino: path for path in folder.glob("objects/[0j]*/*")}
    monkeypatch.setattr(os, "posix_fadvise", lambda file, *_: drop(os.fstat(file).st_ino))
    assert store.backup(folder).objects == len(objects(tmp_path / "store"))
    assert not only_cached
    hedgerow.restore(folder, tmp_path / "new")
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)


@pytest.fixture
def small_disk(monkeypatch):
    def room(self):
        return 3_500_000 - sum(path.stat().st_size for path in objects(self.path.parent).values())

    monkeypatch.setattr(CheckedObjects, "room", room)
    monkeypatch.setattr(
        destination, "singly", lambda put: lambda found: map_limited(lambda it: put(*it), found, 1)
    )
    monkeypatch.setattr(passes, "CALLS_AT_ONCE", 1)


def add_megabytes(store, name, count):  # noqa: F811
    branch = store.create_branch(name)
    for number in range(count):
        branch.import_rows({"id": [f"{name}{number}"], "payload": [os.urandom(1_000_000)]})


def drop(store, name):  # noqa: F811
    store.delete_branch(name, force=True)
    store.gc()


@pytest.mark.parametrize("is_first", [True, False], ids=["first run", "later run"])
def test_what_a_failed_run_left_makes_room_for_the_next(store, tmp_path, small_disk, is_first):  # noqa: F811
    folder = tmp_path / "backup"
    if not is_first:
        store.backup(folder)
    add_megabytes(store, "mistake", 5)
    with pytest.raises(hedgerow.Unavailable, match="full"):
        store.backup(folder)
    drop(store, "mistake")
    add_megabytes(store, "work", 2)
    store.backup(folder)
    assert state(hedgerow.connect(folder)) == state(store)
    assert not hedgerow.connect(folder).check().findings
    assert store.backup(folder).objects == 0


def test_making_room_spares_the_whole_backup_and_what_is_still_wanted(store, tmp_path, small_disk):  # noqa: F811
    add_megabytes(store, "only-in-the-backup", 1)
    store.backup(folder := tmp_path / "backup")
    whole, held = state(store), set(objects(folder))
    drop(store, "only-in-the-backup")
    add_megabytes(store, "large", 5)
    files = []
    for _ in range(2):
        with pytest.raises(hedgerow.Unavailable, match="full"):
            store.backup(folder)
        files.append({(name, path.stat().st_ctime_ns) for name, path in objects(folder).items()})
    assert files[0] <= files[1]
    assert held < objects(folder).keys()
    hedgerow.restore(folder, tmp_path / "new")
    assert state(hedgerow.connect(tmp_path / "new")) == whole
