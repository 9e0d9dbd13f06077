"""Refs in a SQLite file, for the embedded store. Any number of processes may share it."""

import asyncio
import fcntl
import os
import sqlite3
import threading
import weakref
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.storage.refs import Entry

T = TypeVar("T")

_SCHEMA = """
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS refs (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS clock (one INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
    INSERT OR IGNORE INTO clock VALUES (1, 0);
"""


class SqliteRefs:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        _all.add(self)

    async def get(self, *keys: str) -> list[Entry | None]:
        query = f"SELECT key, value, revision FROM refs WHERE key IN ({','.join('?' * len(keys))})"
        found = await self._run(lambda db: {key: Entry(*rest) for key, *rest in db.execute(query, keys)})
        return [found.get(key) for key in keys]

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        query = "SELECT key, value, revision FROM refs WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._run(
            lambda db: [(key, Entry(*rest)) for key, *rest in db.execute(query, (start, end, limit))]
        )

    async def commit(self, guards: Mapping[str, int], changes: Mapping[str, bytes | None]) -> int | None:
        def transact(db: sqlite3.Connection) -> int | None:
            with db:
                db.execute("BEGIN IMMEDIATE")
                for key, expected in guards.items():
                    found = db.execute("SELECT revision FROM refs WHERE key = ?", (key,)).fetchone()
                    if (found[0] if found else 0) != expected:
                        return None
                [(revision,)] = db.execute("UPDATE clock SET revision = revision + 1 RETURNING revision")
                for key, value in changes.items():
                    if value is None:
                        db.execute("DELETE FROM refs WHERE key = ?", (key,))
                    else:
                        db.execute("INSERT OR REPLACE INTO refs VALUES (?, ?, ?)", (key, value, revision))
                return int(revision)

        return await self._run(transact)

    def disconnect(self) -> None:
        """Close the connection. The next call opens another."""
        if self._connection:
            self._connection.close()
            self._connection = None

    async def _run(self, work: Callable[[sqlite3.Connection], T]) -> T:
        def locked() -> T:
            with _in_use:
                try:
                    return work(self._connection or self._connect())
                except (sqlite3.OperationalError, OSError) as error:
                    raise Unavailable(f"{self._path}: {error}") from error
                except sqlite3.DatabaseError as error:
                    raise HedgerowError(f"{self._path} is damaged: {error}") from error

        return await asyncio.to_thread(locked)

    def _connect(self) -> sqlite3.Connection:
        db = sqlite3.connect(self._path, timeout=5, isolation_level=None, check_same_thread=False)
        db.execute("PRAGMA synchronous = FULL")
        with self._path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)  # The change to WAL does not wait for other processes.
            db.executescript(_SCHEMA)
        self._connection = db
        return db


def _before_fork() -> None:
    """SQLite's locks do not survive a fork, so no connection may be open across one."""
    _in_use.acquire()
    for refs in list(_all):
        refs.disconnect()


_all: "weakref.WeakSet[SqliteRefs]" = weakref.WeakSet()
_in_use = threading.Lock()
os.register_at_fork(before=_before_fork, after_in_parent=_in_use.release, after_in_child=_in_use.release)
