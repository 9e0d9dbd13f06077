"""After a failed write, Linux serves from its cache what the disk never got."""

import errno
import os

import pytest
from test_journal_files import folder, load, put, rows_of  # noqa: F401


def test_no_write_is_lost_behind_a_record_that_only_the_cache_had(folder, monkeypatch):  # noqa: F811
    [path] = folder.glob("batches-*")
    files, saved = load(folder)
    start = path.stat().st_size
    put(files, saved.chain.tail, "failed")
    files.close()
    hole, pwrite = set(range(start, path.stat().st_size)), os.pwrite

    def filling(descriptor, data, offset):
        hole.difference_update(range(offset, offset + len(data)))
        return pwrite(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", filling)
    files, saved = load(folder)
    put(files, saved.chain.tail, "acknowledged")
    files.close()
    path.write_bytes(
        bytes(0 if at in hole else byte for at, byte in enumerate(path.read_bytes()))
    )  # It boots.

    files, saved = load(folder)

    assert files.damage is None
    assert {"c", "failed", "acknowledged"} <= rows_of(saved).keys()


def test_a_start_on_a_disk_that_still_fails_leaves_the_files_sound(folder, monkeypatch):  # noqa: F811
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patched, pytest.raises(OSError):
        patched.setattr(os, "fsync", fail)
        load(folder)

    files, saved = load(folder)
    assert (files.damage, saved.standing.is_sound, "c" in rows_of(saved)) == (None, True, True)


def test_a_start_takes_no_room_on_the_disk(folder):  # noqa: F811
    def files():
        return {path.name: (path.stat().st_ino, path.read_bytes()) for path in folder.iterdir()}

    before = files()
    load(folder)
    assert files() == before
