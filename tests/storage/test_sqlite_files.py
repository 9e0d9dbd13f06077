"""A folder's refs, when their program reads their files, or the files are moved, or a sync or a writer has failed."""

import asyncio
import os
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

import hedgerow
from hedgerow.errors import Unavailable
from hedgerow.storage.folder_refs import sqlite_commits, sqlite_files
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

OTHER = """
import asyncio, os, sys
from pathlib import Path
from hedgerow.storage.folder_refs import sqlite_commits, sqlite_files
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
refs = SqliteRefs(Path(sys.argv[1]))
def put(changes):
    asyncio.run(refs.commit({}, changes))
def keys():
    return [key for key, _ in asyncio.run(refs.scan("", "~", 1000))]
"""


@pytest.fixture
def path(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store/refs.sqlite"


@pytest.fixture
def refs(path):
    refs = SqliteRefs(path)
    put(refs, {"a": b"1"})
    yield refs
    refs.disconnect()


def put(refs, changes):
    assert asyncio.run(refs.commit({}, changes))


def keys(refs):
    return [key for key, _ in asyncio.run(refs.scan("", "~", 10**6))]


def elsewhere(path, code):
    return subprocess.check_output([sys.executable, "-c", OTHER + code, path], text=True).strip()


def drop_sqlites_locks(path):
    for file in path.parent.glob("refs.sqlite*"):
        file.read_bytes()


def test_a_program_that_reads_its_own_files_loses_no_write(path, refs):
    drop_sqlites_locks(path)
    elsewhere(path, "put({'b': b''})")
    put(refs, {"c": b""})
    assert elsewhere(path, "print(keys())") == str(keys(refs)) == "['a', 'b', 'c']"


def test_no_other_program_deletes_the_wal_of_one_that_read_its_own_files(path, refs):
    drop_sqlites_locks(path)
    elsewhere(
        path,
        "import sqlite3; db = sqlite3.connect(sys.argv[1]); db.execute('SELECT * FROM refs'); db.close()",
    )
    put(refs, {"b": b""})
    assert elsewhere(path, "print(keys())") == "['a', 'b']"


def test_a_writer_whose_locks_go_in_mid_write_still_keeps_others_out_and_is_named(path, refs, monkeypatch):
    commit_all, said = sqlite_commits.commit_all, []
    rival = (
        "sqlite_files.WAIT_SECONDS = 0.01\ntry: put({'rival': b''})\nexcept Exception as error: print(error)"
    )

    def interrupted(db, spelled):
        if not path.samefile(db.execute("PRAGMA database_list").fetchall()[0][2]):
            return commit_all(db, spelled)
        db.execute("BEGIN IMMEDIATE")
        drop_sqlites_locks(path)
        said.append(elsewhere(path, rival))
        db.execute("COMMIT")
        return commit_all(db, spelled)

    monkeypatch.setattr(sqlite_commits, "commit_all", interrupted)
    put(refs, {"b": b""})
    put(other := SqliteRefs(path.parent.with_name("refs.sqlite")), {"c": b""})  # as an earlier test's may
    other.disconnect()
    assert f"locked by process {os.getpid()}" in said[0]
    assert keys(refs) == ["a", "b"]


def test_a_read_whose_locks_go_halfway_is_still_of_one_instant(path, refs):
    rewrite = (
        "sqlite_files.CHECKPOINT_FRAMES = 1\nfor n in b'23': put({k: bytes([n]) * 2000 for k in keys()})"
    )
    put(refs, dict.fromkeys(["a", *map(str, range(40))], b"1" * 2000))
    disturbances = [rewrite]

    def read(db):
        rows = db.execute("SELECT value FROM refs")
        first = rows.fetchone()
        if disturbances:
            drop_sqlites_locks(path)
            elsewhere(path, disturbances.pop())
        return {value[:1] for (value,) in [first, *rows]}

    refs.disconnect()  # Its cache goes too.
    asyncio.run(refs.get("a"))
    assert refs._database.read(read) == {b"3"}


def test_checkpoints_keep_the_wal_short_and_exclude_every_writer(path, refs, monkeypatch):
    """SQLite before 3.51.3 may skip pages if the WAL starts again during a checkpoint."""
    monkeypatch.setattr(sqlite_files, "CHECKPOINT_FRAMES", 20)
    database, excluded = refs._database, []

    def watch(statement):
        if "wal_checkpoint" in statement:
            with path.open("rb") as file:
                writing = sqlite_files.Range(sqlite_files._WRITING)
                excluded.append(bool(sqlite_files.locks.held_lock(file.fileno(), writing)))

    database._connection.set_trace_callback(watch)
    for number in range(40):
        put(refs, {str(number): b""})
    assert set(excluded) == {True}
    assert database._connection.execute("PRAGMA wal_autocheckpoint").fetchall() == [(0,)]
    assert os.path.getsize(f"{path}-wal") < 30 * 4200


def test_no_checkpoint_stops_halfway_for_a_reader(path, refs, monkeypatch):
    put(refs, {"many pages": bytes(50_000)})
    monkeypatch.setattr(sqlite_files, "CHECKPOINT_FRAMES", 1)
    before = path.read_bytes()
    with closing(sqlite3.connect(path)) as reader:
        reader.executescript("BEGIN; SELECT * FROM refs")
        put(refs, {"b": b""})
        assert path.read_bytes() == before


def test_a_wal_that_is_found_is_written_again_before_anything_is_read(path, monkeypatch):
    elsewhere(path, "put({'a': b''}); os._exit(0)")
    os.utime(wal := f"{path}-wal", (0, 0))
    synced, fsync = [], os.fsync
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: (synced.append(os.fstat(descriptor)), fsync(descriptor))
    )
    refs = SqliteRefs(path)
    assert keys(refs) == ["a"]
    assert [found for found in synced if os.path.samestat(found, os.stat(wal)) and found.st_mtime]
    refs.disconnect()


def test_no_write_goes_behind_a_wal_that_cannot_be_written_again(path, monkeypatch):
    def fail(_):
        raise OSError("the disk is away")

    elsewhere(path, "put({'a': b''}); os._exit(0)")
    refs = SqliteRefs(path)
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="the disk is away"):
        patch.setattr(os, "fsync", fail)
        put(refs, {"b": b""})
    put(refs, {"c": b""})
    assert keys(refs) == ["a", "c"]
    refs.disconnect()


def replace_by_a_copy(folder):
    subprocess.run(
        ["sh", "-c", 'cp -a "$0" "$0.new" && rm -r "$0" && ln -s "$0.new" "$0"', folder], check=True
    )


def test_a_write_during_which_the_folder_moves_is_not_acknowledged(path, refs, monkeypatch):
    commit_all = sqlite_commits.commit_all
    monkeypatch.setattr(
        sqlite_commits, "commit_all", lambda *given: (replace_by_a_copy(path.parent), commit_all(*given))[1]
    )
    with pytest.raises(Unavailable, match="moved or replaced"):
        put(refs, {"b": b""})
    assert elsewhere(path, "print(keys())") == "['a']"


def test_a_program_follows_its_folder_to_another_disk(path):
    store = hedgerow.connect(path.parent, timeout=0)
    store.create_branch("main")
    replace_by_a_copy(path.parent)
    store.pin("main", "after")
    assert elsewhere(path, "import hedgerow; print(*hedgerow.connect(refs._path.parent).pins())") == "after"


def test_a_reader_follows_its_folder_to_another_disk(path):
    connect = "import hedgerow; store = hedgerow.connect(refs._path.parent); "
    elsewhere(path, connect + "store.create_branch('main')")
    store = hedgerow.connect(path.parent, timeout=0)
    assert not store.pins()
    replace_by_a_copy(path.parent)
    elsewhere(path, connect + "store.pin('main', 'after')")
    assert list(store.pins()) == ["after"]


def test_a_wal_that_is_deleted_while_in_use_is_saved_and_not_replaced(path, refs):
    os.unlink(f"{path}-wal")
    assert "deleted while in use" in elsewhere(
        path, "try: put({'b': b''})\nexcept Exception as error: print(error)"
    )
    with pytest.raises(Unavailable, match="moved or replaced"):
        put(refs, {"c": b""})
    assert elsewhere(path, "print(keys())") == "['a']"


def test_the_last_to_close_leaves_one_whole_file(path, refs, tmp_path):
    elsewhere(path, "put({'b': b''})")
    refs.disconnect()
    assert [file.name for file in path.parent.glob("refs*")] == ["refs.sqlite"]
    assert elsewhere(shutil.copy(path, tmp_path), "print(keys())") == "['a', 'b']"


def test_the_name_of_a_new_folder_is_synced(tmp_path, monkeypatch):
    synced, fsync = set(), os.fsync
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: (synced.add(os.fstat(descriptor).st_ino), fsync(descriptor))
    )
    hedgerow.connect(tmp_path / "lab/store").create_branch("main")
    assert {tmp_path.stat().st_ino, (tmp_path / "lab").stat().st_ino} <= synced
