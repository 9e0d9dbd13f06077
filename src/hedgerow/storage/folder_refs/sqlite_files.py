"""An open SQLite database, made safe where SQLite alone is not. docs/internals/folder.md has the reasons.

SQLite's locks may be gone at any moment, since the program that we run in may open and close these files. So locks of
our own keep the files in use and the writers apart, and a read is checked once it is done.
"""

import os
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from hedgerow.errors import Unavailable
from hedgerow.storage import locks, rights, stalls
from hedgerow.storage.folder_refs import sqlite_layout as layout
from hedgerow.storage.folder_refs import sqlite_room
from hedgerow.storage.folder_refs.sqlite_layout import Index
from hedgerow.storage.locks import Range
from hedgerow.storage.syncing import sync_folder

T = TypeVar("T")

WAIT_SECONDS = 5.0
CHECKPOINT_FRAMES = 1000

_BRIEF_SECONDS = 0.005
_UNEXPLAINED_SECONDS = 0.2
_CLOSING_SECONDS = 1.0
_READS = 3
_OPENING, _WRITING = 1 << 32, 2 << 32
"""Where our locks on the main file start, far beyond SQLite's. Each is as long as its holder's process id."""


class Database:
    """One thread at a time may use it, and one more for `read_at_once`."""

    def __init__(
        self, path: Path, prepare: Callable[[sqlite3.Connection], None], may_create: bool, is_local: bool
    ):
        self._connections, self._descriptors = ExitStack(), ExitStack()
        self._is_open = False
        self._paths = layout.files_of(path)
        self._is_local = is_local
        self._published: bytes | None = None
        self._has_failed_checkpoint = False
        with ExitStack() as undo:
            undo.callback(self.close)
            self._main = self._open(path, os.O_CREAT if may_create else 0)
            with self._alone(_OPENING):
                self._join(prepare)
            self._publish()
            undo.pop_all()
        self._is_open = True

    def __del__(self) -> None:
        self.close()

    def read(self, work: Callable[[sqlite3.Connection], T]) -> T:
        for _ in range(_READS):
            with suppress(_Disturbed):
                return self._read(work, self._connection)
        with self._alone(_WRITING):
            return self._read(work, self._connection)

    def read_at_once(self, work: Callable[[sqlite3.Connection], T]) -> T | None:
        """On a local disk, with no wait for a write. None on any trouble, which `read` then reports."""
        with suppress(sqlite3.Error, OSError, UnicodeDecodeError, _Disturbed):
            if self._is_local and self.is_in_place():
                return self._read(work, self._reader)
        return None

    def write(self, work: Callable[[sqlite3.Connection], T]) -> T:
        with self._alone(_WRITING):
            result = work(self._connection)
        if (index := self._publish()) and index.frames >= CHECKPOINT_FRAMES:
            with suppress(Unavailable, OSError, sqlite3.OperationalError):  # The next write tries again.
                self.checkpoint(_BRIEF_SECONDS)
        if not self.is_in_place():
            raise Unavailable(f"{self._paths[0]} was moved or replaced during a write")
        return result

    def checkpoint(self, seconds: float) -> None:
        """Copy the WAL to the main file, and never just a part: SQLite would count that as done with no sync."""
        with self._alone(_WRITING):
            self._publish()
            has_no_readers = _soon(lambda: not locks.held_lock(self._index, layout.INDEX_READERS), seconds)
            if has_no_readers and self.is_in_place():
                if self._has_failed_checkpoint:
                    _write_again(self._main)
                self._has_failed_checkpoint = True
                self._connection.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchall()
                self._has_failed_checkpoint = False

    def is_fenced(self) -> bool:
        return layout.is_fenced(os.pread(self._main, layout.MAIN_HEADER_BYTES, 0))

    def is_in_place(self) -> bool:
        """Whether the next process would open these same files."""
        return list(map(_inode, self._paths)) == self._inodes

    def close(self, *, may_checkpoint: bool = True) -> None:
        """The last to close leaves every commit in the main file. While our lock stays, SQLite touches nothing."""
        was_open, self._is_open = self._is_open, False
        with self._descriptors, self._connections, suppress(Unavailable, OSError):
            if was_open and may_checkpoint and not self._has_failed_checkpoint:
                with self._alone(_OPENING, _CLOSING_SECONDS):
                    main, wal, index = map(_inode, self._paths)
                    if [main, wal or self._inodes[1], index] == self._inodes:  # This saves a deleted WAL.
                        self._publish()
                        locks.unlock(self._main, layout.MAIN_USERS)
                    self._connections.close()

    def _join(self, prepare: Callable[[sqlite3.Connection], None]) -> None:
        main, wal, index = self._paths
        is_in_use = False
        with suppress(FileNotFoundError), ExitStack() as probe:
            probe.callback(os.close, descriptor := os.open(index, os.O_RDWR))
            if is_in_use := bool(locks.held_lock(descriptor, layout.INDEX_USERS)):
                self._descriptors.push(probe.pop_all())
                self._share(descriptor, layout.INDEX_USERS)
        if wal.exists():
            if not is_in_use:
                with suppress(FileNotFoundError), index.open("rb") as file:
                    counted = Index.parse(file.read(layout.INDEX_HEADER_BYTES))
                    if counted and counted.finds_damage(wal.read_bytes()):
                        raise sqlite3.DatabaseError(layout.DAMAGED_WAL)
                # SQLite is about to recover, from a cache that may hold what the disk refused.
                _write_again(self._open(wal))
                sync_folder(wal.parent)
        elif is_in_use:
            raise Unavailable(
                f"{wal} was deleted while in use. End the programs that have {main.parent} open"
            )
        if not is_in_use:
            self._make_absent(wal, index)
        connect = partial(
            sqlite3.connect,
            f"{main.absolute().as_uri()}?mode=rw",
            isolation_level=None,
            check_same_thread=False,
            uri=True,
        )
        self._connection = self._connections.enter_context(closing(connect(timeout=WAIT_SECONDS)))
        self._connection.executescript("PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0")
        prepare(self._connection)
        self._reader = self._connections.enter_context(closing(connect(timeout=0)))
        self._index = self._open(index)
        self._share(self._main, layout.MAIN_USERS)
        self._share(self._index, layout.INDEX_USERS)
        self._inodes = [_inode(self._main), _inode(wal), _inode(self._index)]

    def _make_absent(self, *paths: Path) -> None:
        """SQLite would give them the main file's mode only after their names, and never its group."""
        if locks.try_lock(self._main, layout.MAIN_USERS):  # Otherwise another program is opening them.
            try:
                if self._is_local and (lent := sqlite_room.lend_if_full(self._paths[0])) is not None:
                    self._descriptors.callback(os.close, lent)
                    self._share(lent, layout.INDEX_USERS)
                for path in paths:
                    if not path.exists():
                        rights.put_file(path, b"", like=self._paths[0])
            finally:
                locks.unlock(self._main, layout.MAIN_USERS)

    def _open(self, path: Path, flags: int = 0) -> int:
        descriptor = os.open(path, os.O_RDWR | flags, 0o666)
        self._descriptors.callback(os.close, descriptor)
        return descriptor

    def _share(self, descriptor: int, where: Range) -> None:
        if not _soon(lambda: locks.try_lock(descriptor, where, shared=True), WAIT_SECONDS):
            raise Unavailable(f"{self._paths[0]} is locked by another program")
        # A child that another thread is starting has the descriptor too, so closing it might not be enough.
        self._descriptors.callback(locks.unlock, descriptor, where)

    @contextmanager
    def _alone(self, start: int, seconds: float | None = None) -> Iterator[None]:
        mine = Range(start, os.getpid())

        def refusal() -> str:
            theirs = locks.held_lock(self._main, mine)
            holder = f"process {theirs.length}, which may be paused" if theirs else "busy writers"
            return f"{self._paths[0]} is locked by {holder}"

        take = partial(locks.try_lock, self._main, mine)
        if not _soon(take, _UNEXPLAINED_SECONDS):
            stalls.explain(refusal())
            if not _soon(take, seconds or WAIT_SECONDS):
                raise Unavailable(refusal())
        try:
            yield
        finally:
            locks.unlock(self._main, mine)

    def _read(self, work: Callable[[sqlite3.Connection], T], connection: sqlite3.Connection) -> T:
        before = layout.generation(self._index_header())
        try:
            result = work(connection)
        finally:
            if before != layout.generation(self._index_header()):
                raise _Disturbed
        if not self._is_local:  # A writer that was killed may have committed, and not yet told other hosts.
            self._publish()
        return result

    def _publish(self) -> Index | None:
        """Readers of a copy go by the index, also from another host or after a power cut."""
        if (header := self._index_header()) != self._published:
            os.fdatasync(self._index)
            self._published = header
        return Index.parse(header)

    def _index_header(self) -> bytes:
        return os.pread(self._index, layout.INDEX_HEADER_BYTES, 0)


class _Disturbed(Unavailable):
    def __init__(self) -> None:
        super().__init__("the refs were checkpointed during a read")


def _soon(condition: Callable[[], bool], seconds: float) -> bool:
    began = time.monotonic()
    while not condition():
        if (waited := time.monotonic() - began) > seconds:
            return False
        time.sleep(min(max(waited / 8, 0.0002), 0.01))
    return True


def _inode(file: Path | int) -> tuple[int, int] | None:
    try:
        found = os.stat(file)
    except OSError:
        return None
    return found.st_dev, found.st_ino


def _write_again(descriptor: int) -> None:
    """After a failed sync, Linux keeps the pages and calls them clean. Another sync alone would write nothing."""
    with open(descriptor, "r+b", closefd=False) as file:
        file.seek(0)
        while piece := file.read(1 << 20):
            file.seek(-len(piece), os.SEEK_CUR)
            file.write(piece)
        file.flush()
        os.fsync(file.fileno())
