"""Reads that go past this host's cache."""

import errno
import fcntl
import os

import pytest

from hedgerow.storage import locks

SIZES = [0, 1, 4095, 4096, 4097, 1 << 20, (2 << 20) + 1]


@pytest.mark.parametrize("is_offered", [True, False])
@pytest.mark.parametrize("size", SIZES)
def test_a_file_is_read_exactly_and_not_written(tmp_path, monkeypatch, size, is_offered):
    def reject(*_):
        raise OSError(errno.EINVAL, "no direct reads")

    if not is_offered:
        monkeypatch.setattr(os, "preadv", reject)
    (path := tmp_path / "file").write_bytes(data := os.urandom(size))
    with path.open("rb") as file:
        assert locks.read_past(file.fileno()) == data
        for count in SIZES[1:]:
            assert locks.read_past(file.fileno(), count) == data[:count]
        assert locks.are_current(file.fileno())
        assert not fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT


def test_a_cache_that_stays_old_is_refused(tmp_path, monkeypatch):
    (path := tmp_path / "file").write_bytes(b"new")
    monkeypatch.setattr(locks, "_read_directly", lambda *_: b"new")
    monkeypatch.setattr(os, "pread", lambda *_: b"old")
    with path.open("r+b") as file:
        assert not locks.are_current(file.fileno())
    assert path.read_bytes() == b"new"


def test_a_file_that_another_host_changes_meanwhile_is_not_refused(tmp_path, monkeypatch):
    (path := tmp_path / "file").write_bytes(b"new")
    answers = iter([b"old", b"new"])
    monkeypatch.setattr(locks, "_read_directly", lambda *_: next(answers))
    with path.open("r+b") as file:
        assert locks.are_current(file.fileno())
    assert path.read_bytes() == b"new"
