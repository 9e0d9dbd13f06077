"""Refs in a SQLite file, for the embedded store. Any number of processes may share it.

Hosts take turns to write, each in files of its own: see `turns`. The others read a copy.
"""

import asyncio
import os
import sqlite3
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import cache
from math import inf
from multiprocessing.util import Finalize
from pathlib import Path
from typing import NamedTuple, TypeVar

from hedgerow.errors import HedgerowError, Unauthorized, Unavailable
from hedgerow.storage import rights, stalls
from hedgerow.storage.folder_refs import sqlite_commits, sqlite_room
from hedgerow.storage.folder_refs.sqlite_copy import SqliteCopy
from hedgerow.storage.folder_refs.sqlite_files import WAIT_SECONDS, Database
from hedgerow.storage.folder_refs.turns import HostTurns, Passing, Turn
from hedgerow.storage.mounts import may_write
from hedgerow.storage.refs import STORE, Entry, Guard, Life, Moved
from hedgerow.util.tasks import Batcher, Waiting

T = TypeVar("T")

_PASSING_SECONDS = 0.02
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


class _Commit(NamedTuple):
    spelled: list[sqlite_commits.Step]
    upgrades: bool
    """Whether it changes the store's record, as a rise of the format does. A reader's seal shuts out no release."""


class SqliteRefs:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._database: Database | None = None
        self._commits: Batcher[_Commit, int | None] = Batcher(self._commit_all)
        self._turns = HostTurns(path)
        self._turn = Turn()
        """That of the connection."""
        self._copy: SqliteCopy | None = None
        self._has_existed = self._is_fenced = self._is_replaced = self._writes_checksums = False
        self._is_suspect = False
        """Whether damage has shown since the last check. The next call then checks first, so no write spreads it."""
        _all.add(self)

    async def get(self, *keys: str) -> list[Entry | None]:
        clauses = f"WHERE key IN ({','.join('?' * len(keys))}) ORDER BY key"
        found = dict(await self._select(clauses, keys, len(keys)))
        return [found.get(key) for key in keys]

    async def scan(
        self, start: str, end: str, limit: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        clauses = "WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return await self._select(clauses, (start, end, limit), limit, most_bytes)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        if self._is_suspect:
            await self.verify(reads_rows=False)
        return await self._commits.submit(_Commit(sqlite_commits.spell(guards, changes), STORE in changes))

    async def verify(self, *, reads_rows: bool = True) -> None:
        """Raise if the file is damaged. Without `reads_rows`, only for damage that a read would not notice."""
        check = sqlite_commits.require_sound if reads_rows else sqlite_commits.require_sound_trees
        with stalls.waiting(self._path.parent, "read refs"):
            await self._run(lambda: self._read(check))
        self._is_suspect = False

    async def lives(self) -> list[Life | None]:
        return []

    async def close(self) -> None:
        """`disconnect`, for a caller whose process may be using SQLite in other threads."""

        def locked() -> None:
            with _in_use:
                self.disconnect()

        await asyncio.to_thread(locked)

    def disconnect(self) -> None:
        """Close the connection, which leaves every commit in the main file."""
        self.is_replaced()
        with _reading:
            database, self._database = self._database, None
        if database:
            database.close(may_checkpoint=not self._turns.is_linked(self._turn))

    def is_replaced(self) -> bool:
        """Whether other files have taken the place of those that were open. From then on every call fails."""
        with _reading:
            if self._database and not (self._is_replaced or self._database.is_in_place()):
                try:
                    self._is_replaced = self._turns.current().number <= self._turn.number
                except (OSError, Passing) as error:
                    self._is_replaced = isinstance(error, OSError)
        return self._is_replaced

    async def _select(
        self, clauses: str, arguments: Sequence[object], most: int, most_bytes: float = inf
    ) -> list[tuple[str, Entry]]:
        def select(db: sqlite3.Connection) -> list[tuple[str, Entry]]:
            return sqlite_commits.select(db, clauses, arguments, most_bytes)

        if self._is_suspect:
            await self.verify(reads_rows=False)
        with _reading:
            is_quick = most <= _QUICK_KEYS and not self._is_replaced
            found = self._database.read_at_once(select) if self._database and is_quick else None
            if found is not None and self._turns.is_held(self._turn):
                return found
        with stalls.waiting(self._path.parent, "read refs"):
            return await self._run(lambda: self._read(select))

    async def _commit_all(self, waiting: list[Waiting[_Commit, int | None]]) -> None:
        def commit(db: sqlite3.Connection) -> list[int | None]:
            if not self._writes_checksums:
                self._writes_checksums = sqlite_commits.adapt(db, any(it.item.upgrades for it in waiting))
            return sqlite_commits.commit_all(db, [each.item.spelled for each in waiting])

        with stalls.waiting(self._path.parent, "write refs"):
            revisions = await self._run(lambda: self._write(commit))
        for each, revision in zip(waiting, revisions, strict=True):
            each.answer.set_result(revision)

    async def _run(self, work: Callable[[], T]) -> T:
        def locked() -> T:
            with _in_use:
                try:
                    if self.is_replaced():
                        raise Moved(f"{self._path} has been moved or replaced since it was opened")
                    return work()
                except (sqlite3.DatabaseError, OSError, UnicodeDecodeError) as error:
                    if _shows_damage(error):
                        self._is_suspect = True
                        self._turns.require_present()
                        raise HedgerowError(
                            f"{self._path} is damaged: {error}. Restore a backup to a new folder"
                        ) from error
                    is_full = (code := getattr(error, "sqlite_errorcode", 0)) == sqlite3.SQLITE_IOERR_SHMSIZE
                    if (is_full or code == sqlite3.SQLITE_FULL) and self._could_be_lent_room():
                        self.disconnect()  # Only the first to open the files can give them room.
                    raise Unavailable(f"{self._path}: {'the disk is full' if is_full else error}") from error
                finally:
                    if _exiting.is_set() or self._is_replaced:
                        self.disconnect()

        deadline = time.monotonic() + WAIT_SECONDS
        while True:
            try:
                return await asyncio.to_thread(locked)
            except Passing as passing:
                stalls.explain(str(passing))
                if time.monotonic() > deadline:
                    raise
            await asyncio.sleep(_PASSING_SECONDS)

    def _could_be_lent_room(self) -> bool:
        return self._turns.is_local and sqlite_room.could_lend(self._turns.main_file(self._turn))

    def _write(self, work: Callable[[sqlite3.Connection], T]) -> T:
        if self._database and (self._turns.is_linked(self._turn) or not self._turns.is_held(self._turn)):
            self.disconnect()
        database = self._database or self._connect(self._turns.current())
        try:
            if not self._is_fenced:
                _fence(database)
                self._is_fenced = True
            return database.write(work)
        finally:
            if not self._turns.is_held(self._turn):  # The next generation may or may not have the write.
                raise Unavailable(
                    f"another host took the turn to write to {self._path.parent} during a write"
                )

    def _read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        """A reader takes a turn only to finish what a killed process began."""
        if self._database and not self._turns.is_held(self._turn):
            self.disconnect()
        if not self._database:
            turn = self._turns.current()
            if turn.is_closed or (self._turns.is_local and self._turns.is_ours(turn)):
                # Such as a full disk's.
                with suppress(Unavailable, Unauthorized, OSError, sqlite3.OperationalError):
                    self._connect(turn)
        if not self._database:
            return self._read_copy(turn, work)
        try:
            return self._database.read(work)
        finally:
            if not self._turns.is_held(self._turn):
                raise Passing(self._path)

    def _read_copy(self, turn: Turn, work: Callable[[sqlite3.Connection], T]) -> T:
        with self._unless_passed(turn):
            result = work(copy := self._copy_of(self._turns.main_file(turn)))
        is_kept = not turn.is_closed or self._turns.will_keep(turn, _revision(copy))
        if self._turns.current() != turn or not is_kept:
            raise Passing(self._path)
        return result

    def _copy_of(self, main: Path) -> sqlite3.Connection:
        if not self._copy or self._copy.path != main:
            self._drop_copy()
            self._copy = SqliteCopy(main, _CLOCK_PAGE, self._turns.is_local)
        if _has_tables(db := self._copy.current()):
            self._has_existed = True
        elif self._has_existed or main != self._path:
            raise Unavailable(f"{main} is gone")
        else:
            self._copy = None  # It is no copy any more.
            db.executescript(_SCHEMA)
        return db

    def _drop_copy(self) -> None:
        if self._copy:
            self._copy.close()
        self._copy = None

    def _connect(self, turn: Turn) -> Database:
        for needed in self._path.parent, self._turns.main_file(turn):
            if not may_write(needed):
                raise Unauthorized(f"this process has no right to write to {needed}")
        if not self._turns.is_ours(turn):
            turn = self._turns.take(
                turn,
                lambda old: _revision(self._copy_of(old)),
                lambda old, new: _save(self._copy_of(old), new, like=old),
            )
        with self._unless_passed(turn):
            self._turns.settle(turn)
            may_create = not (self._has_existed or turn.number)
            database = Database(self._turns.main_file(turn), _prepare, may_create, self._turns.is_local)
        with _reading:
            self._database, self._turn = database, turn
        self._has_existed, self._is_fenced, self._writes_checksums = True, False, False
        self._drop_copy()
        _disconnect_at_exit(os.getpid())
        return database

    @contextmanager
    def _unless_passed(self, turn: Turn) -> Iterator[None]:
        """The files of a turn that has passed may be in any state."""
        try:
            yield
        except (OSError, sqlite3.Error, Unavailable):
            if self._turns.current() != turn:
                raise Passing(self._path) from None
            raise


def _shows_damage(error: Exception) -> bool:
    """A damaged schema gives SQLite's plain error, as for an unknown column. Text that is no UTF-8 gives no code.

    `Database` has opened the file for writing, so only a damaged header makes SQLite take it for read-only.
    """
    if isinstance(error, sqlite3.OperationalError):
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        return code in (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_READONLY)
    return not isinstance(error, OSError)


def _save(source: sqlite3.Connection, new: Path, like: Path) -> None:
    rights.put_file(new, b"", like)
    with closing(sqlite3.connect(new)) as db:
        db.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL")
        source.backup(db)
        db.executescript("PRAGMA journal_mode = WAL")


def _revision(db: sqlite3.Connection) -> int:
    return int(db.execute("SELECT revision FROM clock").fetchall()[0][0])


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
