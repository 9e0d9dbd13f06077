"""A reader of a copy sees what has committed, and not what a writer had only appended when it was killed."""

import asyncio
import os
import shutil
from contextlib import contextmanager

import pytest

from hedgerow.storage.folder_refs.sqlite import SqliteRefs


@contextmanager
def killed_in_its_sync(folder):
    """The WAL keeps what is written inside, and its index never hears of it."""
    with (folder / "refs.sqlite-shm").open("r+b", buffering=0) as index:
        header = index.read(96)
        yield
        os.pwrite(index.fileno(), header, 0)


@pytest.fixture
def writer(tmp_path):
    writer = SqliteRefs(tmp_path / "refs.sqlite")
    put(writer, "first")
    yield writer
    writer.disconnect()


def from_afar(folder):
    reader = SqliteRefs(folder / "refs.sqlite")
    reader._turns.is_local = False
    return reader


def put(refs, key):
    assert asyncio.run(refs.commit({}, {key: b""}))


def keys(refs):
    return [key for key, _ in asyncio.run(refs.scan("", "~", 100))]


@pytest.mark.parametrize("wal", ["in use", "new", "started again"])
def test_a_transaction_that_never_committed_is_not_shown(tmp_path, writer, wal):
    reader = from_afar(tmp_path)
    if wal == "new":
        writer.disconnect()
    elif wal == "started again":
        writer._database.write(lambda db: db.executescript("PRAGMA wal_checkpoint(TRUNCATE)"))
    assert keys(reader) == keys(writer) == ["first"]
    with killed_in_its_sync(tmp_path):
        put(writer, "phantom")
    assert keys(reader) == keys(from_afar(tmp_path)) == keys(writer) == ["first"]
    put(writer, "real")
    assert keys(reader) == keys(writer) == ["first", "real"]


def test_a_reader_agrees_with_a_recovery_that_takes_the_transaction(tmp_path, writer):
    with killed_in_its_sync(tmp_path):
        put(writer, "late")
    shutil.copytree(
        tmp_path, crashed := tmp_path / "crashed", ignore=shutil.ignore_patterns("writer", "crashed")
    )
    reader, opener = from_afar(crashed), SqliteRefs(crashed / "refs.sqlite")
    assert keys(reader) == ["first"]
    assert keys(opener) == keys(reader) == ["first", "late"]
    opener.disconnect()


def test_after_a_power_cut_a_reader_sees_every_acknowledged_write(tmp_path, writer, monkeypatch):
    on_disk, fdatasync = [(tmp_path / "refs.sqlite-shm").read_bytes()], os.fdatasync

    def note(descriptor):
        fdatasync(descriptor)
        on_disk.append(os.pread(descriptor, 1 << 20, 0))

    monkeypatch.setattr(os, "fdatasync", note)
    put(writer, "last")
    (after := tmp_path / "after").mkdir()
    for name in "refs.sqlite", "refs.sqlite-wal":
        shutil.copy(tmp_path / name, after)
    assert keys(from_afar(after)) == ["first", "last"]
    (after / "refs.sqlite-shm").write_bytes(on_disk[-1])
    assert keys(from_afar(after)) == ["first", "last"]
