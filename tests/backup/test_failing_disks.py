"""A backup's disk fills up, or fails a write while Linux goes on showing the page as if it had been written."""

import errno
import os

import pytest
from test_backup import objects, state, store  # noqa: F401

import hedgerow
from hedgerow.backup import checked, passes
from hedgerow.backup.checked import CheckedObjects
from hedgerow.util.tasks import map_limited


class Disk:
    """What failed to be written turns to zeros when it leaves the cache."""

    def __init__(self, folder, monkeypatch):
        self.fails = self.reports = False
        self._folder, self._only_cached = folder, set()
        monkeypatch.setattr(checked, "SYNCED_PUTS", 0)
        monkeypatch.setattr(checked, "syncs_whole", lambda _: True)
        monkeypatch.setattr(checked, "sync_file_system", self._sync)
        monkeypatch.setattr(os, "posix_fadvise", lambda file, *_: self._drop(os.fstat(file).st_ino))

    def drop_cache(self):
        for inode in list(self._only_cached):
            self._drop(inode)

    def _sync(self, _):
        if self.fails:
            self._only_cached = {path.stat().st_ino for path in objects(self._folder).values()}
            if self.reports:
                raise OSError(errno.EIO, "the write failed")

    def _drop(self, inode):
        for path in objects(self._folder).values():
            if inode in self._only_cached and path.stat().st_ino == inode:
                self._only_cached.remove(inode)
                path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("reports", [True, False], ids=["to the backup", "to another program"])
def test_what_never_reached_the_disk_is_written_again(store, tmp_path, monkeypatch, reports):  # noqa: F811
    disk = Disk(folder := tmp_path / "backup", monkeypatch)
    disk.fails, disk.reports = True, reports
    with pytest.raises(hedgerow.Unavailable):
        store.backup(folder)
    disk.fails = False
    store.backup(folder)
    disk.drop_cache()
    hedgerow.restore(folder, tmp_path / "new")
    assert state(hedgerow.connect(tmp_path / "new")) == state(store)


@pytest.fixture
def small_disk(monkeypatch):
    def room(self):
        return 3_500_000 - sum(path.stat().st_size for path in objects(self.path.parent).values())

    monkeypatch.setattr(CheckedObjects, "room", room)
    monkeypatch.setattr(
        checked, "singly", lambda put: lambda found: map_limited(lambda it: put(*it), found, 1)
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
