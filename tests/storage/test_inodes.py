"""A disk that runs out of inodes is full, whatever bytes it has left."""

import os

import pytest

import hedgerow


@pytest.fixture
def disk(tmp_path, monkeypatch):
    """It has 1,000 inodes, of which other programs have taken some."""
    usual, state = os.statvfs, {"taken": 0}

    def statvfs(path):
        free = 1000 - state["taken"] - sum(1 + len(files) for _, _, files in os.walk(tmp_path))
        return os.statvfs_result((*usual(path)[:5], 1000, free, free, *usual(path)[8:]))

    monkeypatch.setattr(os, "statvfs", statvfs)
    return state


def test_writes_stop_while_gc_still_has_inodes(tmp_path, disk):
    store, disk["taken"] = hedgerow.connect(tmp_path, timeout=0), 800
    scratch = store.create_branch("scratch")
    with pytest.raises(hedgerow.Unavailable, match="the disk is full"):
        for number in range(100):
            scratch.import_rows({"id": [str(number)]})
    assert os.statvfs(tmp_path).f_favail > 50
    store.delete_branch("scratch", force=True)
    store.gc()
    assert store.create_branch("main").import_rows({"id": ["new"]}).added == 1


def test_gc_has_inodes_of_its_own_when_another_program_has_taken_the_rest(tmp_path, disk):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"], "payload": [os.urandom(1 << 20)]})
    disk["taken"] = os.statvfs(tmp_path).f_favail
    store.gc()
    assert os.statvfs(tmp_path).f_favail > 8
