"""Refs in a SQLite file, for the embedded store. Any number of processes may share it.

Hosts take turns to write: a process has a connection only while it holds the `HostLock`. The others read a copy.
"""

import asyncio
import os
import sqlite3
import threading
import time
import weakref
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, closing, suppress
from functools import cache
from math import inf
from multiprocessing.util import Finalize
from pathlib import Path
from typing import TypeVar

from hedgerow.errors import HedgerowError, Unauthorized, Unavailable
from hedgerow.storage import sqlite_commits
from hedgerow.storage.host_lock import HostLock
from hedgerow.storage.mounts import may_write
from hedgerow.storage.refs import Entry, Guard, Life, Moved, up_to_bytes
from hedgerow.storage.sqlite_copy import SqliteCopy
from hedgerow.storage.sqlite_files import WAIT_SECONDS, Database
from hedgerow.util.tasks import Batcher, Waiting

T = TypeVar("T")

IDLE_SECONDS = 0.5
_QUICK_KEYS = 512

_CLOCK_PAGE = "SELECT rootpage FROM sqlite_master WHERE name = 'clock'"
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
        self._database: Database | None = None
        self._commits: Batcher[str, int | None] = Batcher(self._commit_all)
        self._lock = HostLock(path.parent)
        self._copy = SqliteCopy(path, _CLOCK_PAGE, self._lock.is_local)
        self._is_busy = False
        self._has_existed = self._is_fenced = self._is_replaced = False
        _all.add(self)

    async def get(self, *keys: str) -> list[Entry | None]:
        query = f"SELECT key, value, revision FROM refs WHERE key IN ({','.join('?' * len(keys))})"
        found = dict(await self._select(query, keys, len(keys)))
        return [found.get(key) for key in keys]

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        query = "SELECT key, value, revision FROM refs WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._select(query, (start, end, limit), limit, most_bytes)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        return await self._commits.submit(sqlite_commits.spell(guards, changes))

    async def lives(self) -> list[Life | None]:
        return []

    async def close(self) -> None:
        """`disconnect`, for a caller whose process may be using SQLite in other threads."""

        def locked() -> None:
            with _in_use:
                self.disconnect()

        await asyncio.to_thread(locked)

    def disconnect(self) -> None:
        """Close the connection, which leaves every commit in the main file, and give up the lock."""
        with _reading:
            database, self._database = self._database, None
        if database:
            self._is_replaced |= not database.is_in_place()
            database.close(may_checkpoint=self._lock.unsettle())  # Otherwise another host may be writing.
            self._lock.release()

    def is_replaced(self) -> bool:
        """Whether other files have taken the place of those that were open. From then on every call fails."""
        with _reading:
            self._is_replaced |= bool(self._database and not self._database.is_in_place())
        return self._is_replaced

    async def _select(
        self, query: str, arguments: Sequence[object], most: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        def select(db: sqlite3.Connection) -> list[tuple[str, Entry]]:
            with closing(db.execute(query, arguments)) as rows:
                return up_to_bytes(((key, Entry(value, at)) for key, value, at in rows), most_bytes)

        with _reading:
            is_quick = most <= _QUICK_KEYS and not self._is_replaced
            found = self._database.read_at_once(select) if self._database and is_quick else None
        return await self._run(lambda: self._read(select)) if found is None else found

    async def _commit_all(self, waiting: list[Waiting[str, int | None]]) -> None:
        spelled = [each.item for each in waiting]
        revisions = await self._run(lambda: self._write(lambda db: sqlite_commits.commit_all(db, spelled)))
        for each, revision in zip(waiting, revisions, strict=True):
            each.answer.set_result(revision)

    async def _run(self, work: Callable[[], T]) -> T:
        def locked() -> T:
            with _in_use:
                try:
                    if self.is_replaced():
                        raise Moved(f"{self._path} has been moved or replaced since it was opened")
                    return work()
                except (sqlite3.OperationalError, OSError) as error:
                    is_full = getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_IOERR_SHMSIZE
                    raise Unavailable(f"{self._path}: {'the disk is full' if is_full else error}") from error
                except sqlite3.DatabaseError as error:
                    raise HedgerowError(f"{self._path} is damaged: {error}") from error
                finally:
                    if _exiting.is_set() or self._is_replaced:
                        self.disconnect()

        return await asyncio.to_thread(locked)

    def _write(self, work: Callable[[sqlite3.Connection], T]) -> T:
        self._is_busy = True
        if not self._lock.is_held():
            self.disconnect()
        database = self._database or self._connect()
        if not self._is_fenced:
            _fence(database)
            self._is_fenced = True

        def in_turn(db: sqlite3.Connection) -> T:
            self._lock.renew()  # It may have waited for a paused process of this host.
            return work(db)

        result = database.write(in_turn)
        self._lock.renew()  # If the turn was lost meanwhile, so may the write be.
        return result

    def _read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        """On a shared file system a reader takes no lock, so that it keeps no host from writing, even if killed."""
        if self._lock.is_local and not self._database:
            with suppress(
                Unavailable, Unauthorized, OSError, sqlite3.OperationalError
            ):  # Such as a full disk's.
                self._connect()
        elif not (self._lock.is_local or self._lock.is_held()):  # Another host may have written since.
            self.disconnect()
        if self._database:
            return self._database.read(work)
        db = self._copy.current()
        if not _has_tables(db):
            if self._has_existed:
                raise Unavailable(f"{self._path} is gone")
            db.executescript(_SCHEMA)
        else:
            self._has_existed = True
        return work(db)

    def _connect(self) -> Database:
        for needed in self._path.parent, self._path:
            if not may_write(needed):
                raise Unauthorized(f"this process has no right to write to {needed}")
        with ExitStack() as undo:
            self._lock.acquire()
            undo.callback(self._lock.release)
            self._lock.fence_displaced(self._copy.replace_original)
            database = Database(self._path, _prepare, not self._has_existed, self._lock.is_local)
            undo.callback(database.close, may_checkpoint=False)
            self._lock.settle()
            undo.pop_all()
        self._database, self._has_existed, self._is_fenced = database, True, False
        self._copy.close()
        _disconnect_at_exit(os.getpid())
        if not self._lock.is_local:
            with suppress(RuntimeError):  # Python 3.12 starts no threads during exit handlers.
                threading.Thread(
                    target=self._watch, args=(database,), name="hedgerow-idle", daemon=True
                ).start()
        return database

    def _watch(self, database: Database) -> None:
        """Disconnect once idle, so that another host can have its turn."""
        while self._database is database:
            time.sleep(IDLE_SECONDS)
            with _in_use:
                if self._database is database:
                    if not (self._lock.is_held() and self._is_busy):
                        self.disconnect()
                    self._is_busy = False


def _prepare(db: sqlite3.Connection) -> None:
    if not _has_tables(db) or db.execute("PRAGMA journal_mode").fetchone() != ("wal",):
        db.executescript(_SCHEMA)
    sqlite_commits.prepare(db)


def _fence(database: Database) -> None:
    """Shut earlier releases out, and say so in the main file, where readers of a copy look."""
    if not database.is_fenced():
        database.write(sqlite_commits.fence)
        database.checkpoint(WAIT_SECONDS)
        if not database.is_fenced():
            raise Unavailable("the refs cannot be upgraded while another process is in the middle of a read")


def _has_tables(db: sqlite3.Connection) -> bool:
    return db.execute("SELECT count(*) FROM sqlite_master WHERE name = 'clock'").fetchall() == [(1,)]


def _disconnect_all() -> None:
    with ExitStack() as each:  # It goes on after a failure.
        for refs in list(_all):
            each.callback(refs.disconnect)


def _before_fork() -> None:
    """SQLite's locks do not survive a fork, so no connection may be open across one."""
    _in_use.acquire()
    try:
        _disconnect_all()
    finally:  # Python forks even if this raises.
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
