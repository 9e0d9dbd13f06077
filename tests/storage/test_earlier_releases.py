"""A process of an earlier release that has a folder open can change nothing once this release has written."""

import asyncio
import sqlite3
import subprocess
import sys
from contextlib import closing

import pytest

from hedgerow.errors import Unavailable
from hedgerow.storage import mounts
from hedgerow.storage.folder_refs.sqlite import SqliteRefs

SCHEMA = """
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS refs (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS clock (one INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
    INSERT OR IGNORE INTO clock VALUES (1, 0);
    CREATE TEMP VIEW steps (key) AS SELECT 0;
    CREATE TEMP TRIGGER apply INSTEAD OF INSERT ON steps BEGIN
        UPDATE clock SET revision = revision + 1;
        INSERT OR REPLACE INTO refs SELECT NEW.key, x'', revision FROM clock;
    END;
"""


def commit_as_030(db, key):
    with db:
        db.execute("BEGIN IMMEDIATE")
        db.execute("UPDATE clock SET revision = revision + 1")
        db.execute("INSERT OR REPLACE INTO refs SELECT ?, x'', revision FROM clock", [key])


def commit_as_040_and_050(db, key):
    db.execute("INSERT INTO steps VALUES (?)", [key])


@pytest.mark.parametrize("commit", [commit_as_030, commit_as_040_and_050])
def test_the_first_write_fails_every_later_commit_of_an_earlier_release(tmp_path, commit):
    refs = SqliteRefs(tmp_path / "refs.sqlite")
    with closing(sqlite3.connect(tmp_path / "refs.sqlite", isolation_level=None)) as old:
        old.executescript(SCHEMA)
        commit(old, "before")
        assert asyncio.run(refs.get("before")) == [(b"", 1)]
        commit(old, "after a read")
        assert asyncio.run(refs.commit({}, {"new": b""})) == 3
        with pytest.raises(sqlite3.DatabaseError, match="Upgrade hedgerow"):
            commit(old, "after a write")
    assert [key for key, _ in asyncio.run(refs.scan("", "~", 9))] == ["after a read", "before", "new"]
    refs.disconnect()


def test_so_does_one_that_moves_the_refs_to_a_generation(tmp_path, monkeypatch):
    monkeypatch.setattr(mounts, "_LOCAL_TYPES", set())
    refs = SqliteRefs(tmp_path / "refs.sqlite")
    with closing(sqlite3.connect(tmp_path / "refs.sqlite", isolation_level=None)) as old:
        old.executescript(SCHEMA)
        commit_as_030(old, "before")
        assert asyncio.run(refs.commit({}, {"new": b""})) == 2
        with pytest.raises(sqlite3.DatabaseError, match="Upgrade hedgerow"):
            commit_as_030(old, "after a write")
    assert [key for key, _ in asyncio.run(refs.scan("", "~", 9))] == ["before", "new"]
    refs.disconnect()


OLD_PROCESS = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript(sys.argv[2])
db.execute("INSERT INTO steps VALUES ('before')")
if sys.argv[3] == "False":
    open(sys.argv[1]).close()  # That ends its locks.
input("ready\\n")
db.execute("INSERT INTO steps VALUES ('late')")
"""


@pytest.mark.parametrize("shares_locks", [True, False])
def test_one_on_another_host_is_waited_for_if_its_lock_shows(tmp_path, monkeypatch, shares_locks):
    """With no lock it leaves the same files as if killed. All is kept but what it writes after the upgrade."""
    monkeypatch.setattr(mounts, "_LOCAL_TYPES", set())
    command = [sys.executable, "-c", OLD_PROCESS, tmp_path / "refs.sqlite", SCHEMA, str(shares_locks)]
    refs = SqliteRefs(tmp_path / "refs.sqlite")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as old:
        old.stdout.readline()
        (tmp_path / "refs.sqlite-shm").unlink()
        if shares_locks:
            with pytest.raises(Unavailable, match="an earlier release"):
                asyncio.run(refs.commit({}, {"early": b""}))
            assert not (tmp_path / "refs.turns").exists()
        else:
            asyncio.run(refs.commit({}, {"early": b""}))
        old.communicate(b"\n", 60)
    asyncio.run(refs.commit({}, {"new": b""}))
    kept = {key for key, _ in asyncio.run(refs.scan("", "~", 9))}
    refs.disconnect()
    assert kept == {"before", "late" if shares_locks else "early", "new"}


def commit_as_060_to_080(db, key):
    with db:
        db.execute("BEGIN IMMEDIATE")
        db.execute("INSERT OR REPLACE INTO clock SELECT 1, revision + 1 FROM clock")
        db.execute("INSERT OR REPLACE INTO refs SELECT ?, x'', revision FROM clock", [key])


def test_a_rise_of_the_format_gives_old_rows_checksums_and_shuts_out_their_writer(tmp_path):
    """A reader's seal does neither. Another process that was writing without checksums goes on with them."""
    refs, other = SqliteRefs(tmp_path / "refs.sqlite"), SqliteRefs(tmp_path / "refs.sqlite")
    with closing(sqlite3.connect(tmp_path / "refs.sqlite", isolation_level=None)) as old:
        old.executescript(SCHEMA)
        commit_as_060_to_080(old, "before")
        assert asyncio.run(other.commit({}, {"seal": b"1"})) == 2
        commit_as_060_to_080(old, "after a seal")
        assert asyncio.run(refs.commit({}, {"store": b"6"})) == 4
        with pytest.raises(sqlite3.OperationalError, match="table clock has 3 columns"):
            commit_as_060_to_080(old, "after the rise")
        assert asyncio.run(other.commit({}, {"seal": b"2"})) == 5
        assert old.execute("SELECT count(checksum) FROM refs").fetchall() == [(4,)]
    found = asyncio.run(other.scan("", "~", 9))
    assert found == [
        ("after a seal", (b"", 3)),
        ("before", (b"", 1)),
        ("seal", (b"2", 5)),
        ("store", (b"6", 4)),
    ]
    refs.disconnect()
    other.disconnect()


def test_a_rise_that_finds_no_room_leaves_the_file_to_its_release(tmp_path):
    refs = SqliteRefs(tmp_path / "refs.sqlite")
    with closing(sqlite3.connect(tmp_path / "refs.sqlite", isolation_level=None)) as old:
        old.executescript(SCHEMA)
        commit_as_060_to_080(old, "before")
        asyncio.run(refs.commit({}, {"seal": b"1"}))
        refs._database._connection.execute("PRAGMA max_page_count = 1")
        with pytest.raises(Unavailable, match="disk is full"):
            asyncio.run(refs.commit({}, {"store": b"6"}))
        commit_as_060_to_080(old, "after")
    assert [key for key, _ in asyncio.run(refs.scan("", "~", 9))] == ["after", "before", "seal"]
    refs.disconnect()
    assert asyncio.run(refs.commit({}, {"store": b"6"})) == 4
    refs.disconnect()
