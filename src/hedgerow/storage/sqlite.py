"""Refs in a SQLite file, for the embedded store. Any number of processes may share it.

Hosts take turns to write: a process has a connection only while it holds the `HostLock`. The others read a copy.
"""

import asyncio
import fcntl
import os
import sqlite3
import threading
import time
import weakref
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import cache
from multiprocessing.util import Finalize
from pathlib import Path
from typing import TypeVar

from hedgerow.errors import HedgerowError, Unauthorized, Unavailable
from hedgerow.storage import sqlite_commits
from hedgerow.storage.host_lock import HostLock
from hedgerow.storage.mounts import may_write, refresh
from hedgerow.storage.refs import Entry, Guard
from hedgerow.storage.sqlite_copy import SqliteCopy
from hedgerow.util.tasks import Batcher, Waiting

T = TypeVar("T")

IDLE_SECONDS = 0.5
_QUICK_KEYS = 512

_REVISION = "SELECT revision FROM clock"
_SCHEMA = """
    PRAGMA journal_mode = WAL;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS refs (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS clock (one INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
    INSERT OR IGNORE INTO clock VALUES (1, 0);
    COMMIT;
"""


class SqliteRefs:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._reader: sqlite3.Connection | None = None
        """On a local disk, a second connection, for reads that need neither a thread nor to wait for a write."""
        self._commits: Batcher[str, int | None] = Batcher(self._commit_all)
        self._lock = HostLock(path.parent)
        self._copy = SqliteCopy(path, _REVISION)
        self._is_busy = False
        self._has_existed = False
        self._opened_at = time.monotonic()
        _all.add(self)

    async def get(self, *keys: str) -> list[Entry | None]:
        query = f"SELECT key, value, revision FROM refs WHERE key IN ({','.join('?' * len(keys))})"
        found = dict(await self._select(query, keys, len(keys)))
        return [found.get(key) for key in keys]

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        query = "SELECT key, value, revision FROM refs WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._select(query, (start, end, limit), limit)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        return await self._commits.submit(sqlite_commits.spell(guards, changes))

    async def uptime(self) -> float:
        return time.monotonic() - self._opened_at

    async def close(self) -> None:
        """`disconnect`, for a caller whose process may be using SQLite in other threads."""

        def locked() -> None:
            with _in_use:
                self.disconnect()

        await asyncio.to_thread(locked)

    def disconnect(self) -> None:
        """Close the connection, which leaves every commit in the main file, and give up the lock."""
        connection, self._connection = self._connection, None
        with _reading:
            reader, self._reader = self._reader, None
            if reader:
                reader.close()
        if connection:
            connection.close()
            self._lock.release()

    async def _select(self, query: str, arguments: Sequence[object], most: int) -> list[tuple[str, Entry]]:
        def select(db: sqlite3.Connection) -> list[tuple[str, Entry]]:
            return [(key, Entry(value, revision)) for key, value, revision in db.execute(query, arguments)]

        with (
            _reading,
            suppress(sqlite3.Error),
        ):  # The thread waits if the file is busy, and reports other trouble.
            if self._reader and most <= _QUICK_KEYS:
                return select(self._reader)
        return await self._run(select)

    async def _commit_all(self, waiting: list[Waiting[str, int | None]]) -> None:
        spelled = [each.item for each in waiting]
        revisions = await self._run(lambda db: sqlite_commits.commit_all(db, spelled), writes=True)
        for each, revision in zip(waiting, revisions, strict=True):
            each.answer.set_result(revision)

    async def _run(self, work: Callable[[sqlite3.Connection], T], writes: bool = False) -> T:
        def locked() -> T:
            with _in_use:
                try:
                    return work(self._for_writing() if writes else self._for_reading())
                except (sqlite3.OperationalError, OSError) as error:
                    raise Unavailable(f"{self._path}: {error}") from error
                except sqlite3.DatabaseError as error:
                    raise HedgerowError(f"{self._path} is damaged: {error}") from error
                finally:
                    if _exiting.is_set():
                        self.disconnect()

        return await asyncio.to_thread(locked)

    def _for_writing(self) -> sqlite3.Connection:
        self._is_busy = True
        try:
            self._lock.renew()
        except OSError:
            self.disconnect()
        return self._connection or self._connect()

    def _for_reading(self) -> sqlite3.Connection:
        """On a shared file system a reader takes no lock, so that it keeps no host from writing, even if killed."""
        if self._lock.is_local:
            with suppress(Unavailable, Unauthorized, OSError):
                return self._connection or self._connect()
        if self._connection:
            return self._connection
        for other in list(_all):
            with suppress(OSError):
                if other._connection and other._path.samefile(self._path):
                    other.disconnect()
        db = self._copy.current()
        if not _has_tables(db):
            if self._has_existed:
                raise Unavailable(f"{self._path} is gone")
            db.executescript(_SCHEMA)
        else:
            self._has_existed = True
        return db

    def _connect(self) -> sqlite3.Connection:
        if not may_write(self._path.parent, self._path):
            raise Unauthorized(f"this process has no right to write to {self._path.parent}")
        with ExitStack() as undo:
            self._lock.acquire()
            undo.callback(self._lock.release)
            refresh(self._path.parent, *(Path(f"{self._path}{end}") for end in ("", "-wal", "-shm")))
            uri = f"{self._path.absolute().as_uri()}?mode={'rw' if self._has_existed else 'rwc'}"
            db = sqlite3.connect(uri, timeout=5, isolation_level=None, check_same_thread=False, uri=True)
            undo.callback(db.close)
            db.execute("PRAGMA synchronous = FULL")
            if not _has_tables(db) or db.execute("PRAGMA journal_mode").fetchone() != ("wal",):
                with self._path.with_suffix(".lock").open("w") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX)  # The change to WAL does not wait for other processes.
                    db.executescript(_SCHEMA)
            sqlite_commits.prepare(db)
            if self._lock.is_local:
                self._reader = sqlite3.connect(
                    uri, timeout=0, isolation_level=None, check_same_thread=False, uri=True
                )
            undo.pop_all()
        self._connection, self._has_existed = db, True
        self._copy.close()
        _disconnect_at_exit(os.getpid())
        if not self._lock.is_local:
            with suppress(RuntimeError):  # Python 3.12 starts no threads during exit handlers.
                threading.Thread(target=self._watch, args=(db,), name="hedgerow-idle", daemon=True).start()
        return db

    def _watch(self, db: sqlite3.Connection) -> None:
        """Disconnect once idle, so that another host can have its turn."""
        while self._connection is db:
            time.sleep(IDLE_SECONDS)
            with _in_use:
                if self._connection is db:
                    with suppress(OSError):
                        self._lock.renew()
                    if not self._is_busy:
                        self.disconnect()
                    self._is_busy = False


def _has_tables(db: sqlite3.Connection) -> bool:
    return db.execute("SELECT count(*) FROM sqlite_master WHERE name = 'clock'").fetchall() == [(1,)]


def _disconnect_all() -> None:
    for refs in list(_all):
        refs.disconnect()


def _before_fork() -> None:
    """SQLite's locks do not survive a fork, so no connection may be open across one."""
    _in_use.acquire()
    _disconnect_all()
    _reading.acquire()


def _after_fork() -> None:
    _reading.release()
    _in_use.release()


@cache
def _disconnect_at_exit(pid: int) -> None:
    """Unlike `atexit`, this runs in the forked children of `multiprocessing` too."""

    def leave() -> None:
        with _in_use:
            _exiting.set()
            _disconnect_all()

    Finalize(None, leave, exitpriority=-1)


_all: "weakref.WeakSet[SqliteRefs]" = weakref.WeakSet()
_in_use = threading.Lock()
_reading = threading.Lock()
_exiting = threading.Event()
os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_after_fork)
