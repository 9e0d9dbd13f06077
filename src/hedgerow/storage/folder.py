"""Objects in a local folder: a file for each, in a subfolder for each epoch.

An object is written under `incoming/`, fsynced, and renamed into place, so any number of processes may share
the folder and be killed at any point.
"""

import asyncio
import errno
import fcntl
import os
import re
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from contextvars import copy_context
from functools import cache, partial
from itertools import groupby
from pathlib import Path
from typing import TypeVar

import pyarrow as pa

from hedgerow.errors import Unavailable
from hedgerow.storage import _at_hand, own_files, rights, stalls
from hedgerow.storage.mounts import disk_usage, refresh, statvfs
from hedgerow.storage.objects import (
    EPOCH,
    NAME,
    Absent,
    Bytes,
    Damaged,
    Local,
    Place,
    Span,
    epoch_of,
    epoch_prefix,
    extent,
    matches,
    prefix_of,
)
from hedgerow.storage.reserve import free_bytes, is_nearly_full, reserve_bytes, reserve_is_open
from hedgerow.storage.syncing import make_folder, sync_folder
from hedgerow.util.threads import Pool

INLINE_READ_BYTES = 1 << 20
"""A read up to this size is made on the event loop if the page cache has it: a thread would cost more."""

ABANDONED_SECONDS = 300
"""The age at which an unfinished file is removed. If its writer was only paused, its put fails."""

_REMOVED_AT_ONCE = 256
"""One long wait would look like a disk that hangs."""
_UNFINISHED = re.compile(r"[0-9a-f]{24}")
_LOOKS_A_LISTING = 64
_POOLED_BYTES = 128 << 10

T = TypeVar("T")


@cache
def _threads(pid: int, purpose: str) -> Pool:
    """A forked child needs threads of its own, and reads must not queue behind fsyncs."""
    return Pool(16, f"objects-{purpose}")


class FolderObjects(Local):
    _names = NAME
    _matches = staticmethod(matches)

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self._root = str(self.path)
        self._store = self.path.parent
        self._incoming = self.path / "incoming"
        self._marks = self.path / "marks"
        self._prepared_epoch = -1
        self._has_marked = False
        self._next_tidy = 0.0
        self._reading_since: dict[int, float] = {}

    async def put(self, name: str, data: Bytes) -> None:
        await self._in_thread("write", lambda: self._write(name, data))

    async def get(self, name: str, span: Span | None = None) -> Bytes:
        cached = self.get_cached(name, span)
        return await self._in_thread("read", lambda: self._get(name, span)) if cached is None else cached

    def get_cached(self, name: str, span: Span | None = None) -> Bytes | None:
        """The bytes, if they are few, intact, and can be had without waiting for the disk."""
        data = self._read_now(name, *extent(span))
        return data if data is not None and self._matches(name, span, data) else None

    def place(self, name: str) -> Place | None:
        return os.fsencode(self.file(name)), 0

    async def read(self, name: str, offset: int, length: int | None) -> Bytes:
        """Read bytes for a caller who will check them. A `length` of None reads the whole object."""
        if (cached := self._read_now(name, offset, length)) is not None:
            return cached
        return await self._in_thread("read", lambda: self._read(name, offset, length))

    async def epochs(self) -> list[int]:
        await self._in_thread("write", self.tidy)
        return await self._in_thread("read", self.list_epochs)

    async def names(self, epoch: int) -> list[str]:
        if time.monotonic() > self._next_tidy:
            await self._in_thread("write", self.tidy)
        return await self._in_thread("read", lambda: self.list_names(epoch))

    async def delete(self, names: Sequence[str]) -> None:
        for at in range(0, len(names), _REMOVED_AT_ONCE):
            await self._in_thread("write", partial(self.remove, names[at : at + _REMOVED_AT_ONCE]))

    async def marks(self) -> list[str]:
        def read() -> list[str]:
            refresh(self._marks)  # Another host may have stamped.
            return _list(str(self._marks))

        return await self._in_thread("read", read)

    async def put_mark(self, name: str) -> None:
        def write() -> None:
            if not (self._has_marked and self._marks.is_dir()):
                self._make_subfolder(self._marks)
                self._has_marked = True
            with suppress(FileExistsError):  # It may be another user's.
                (self._marks / name).touch(exist_ok=False)
                rights.match_path(self._marks / name, self._marks)
            sync_folder(self._marks)

        await self._in_thread("write", write)

    async def delete_marks(self, names: Sequence[str]) -> None:
        def remove() -> None:
            for name in set(names).intersection(_list(str(self._marks))):
                (self._marks / name).unlink(missing_ok=True)

        await self._in_thread("write", remove)

    async def sync(self, epoch: int) -> None:
        """Make durable every object that is now visible in the epoch, whichever process wrote it."""
        await self._in_thread("write", lambda: sync_folder(self.epoch_folder(epoch)))

    def file(self, name: str) -> str:
        if not self._names.fullmatch(name):
            raise ValueError(f"{name!r} is not the name of an object")
        return f"{self._root}/{prefix_of(name)}/{name}"

    def holds(self, name: str) -> bool:
        """Whether there is a copy, intact or not."""
        return os.access(self.file(name), os.F_OK)

    def holding(self, names: Iterable[str]) -> set[str]:
        """Those of these for which `holds` is true."""
        held: set[str] = set()
        for prefix, group in groupby(sorted(names), prefix_of):
            if len(wanted := set(group)) > _LOOKS_A_LISTING:
                held |= wanted.intersection(_list(f"{self._root}/{prefix}"))
            else:
                held.update(name for name in wanted if os.access(self.file(name), os.F_OK))
        return held

    def epoch_folder(self, epoch: int) -> str:
        return f"{self._root}/{epoch_prefix(epoch)}"

    def list_epochs(self) -> list[int]:
        return sorted(int(entry, 16) for entry in _list(self._root) if EPOCH.fullmatch(entry))

    def list_names(self, epoch: int) -> list[str]:
        prefix = epoch_prefix(epoch)
        entries = _list(self.epoch_folder(epoch))
        return [entry for entry in entries if entry.startswith(prefix) and self._names.fullmatch(entry)]

    def room(self) -> int:
        """How many more bytes of objects the disk takes."""
        disk = statvfs(self._root)
        return free_bytes(disk) - reserve_bytes(disk.f_blocks * disk.f_frsize)

    async def is_short_of_room(self) -> bool:
        disk = await self._in_thread("read", lambda: disk_usage(self._root))
        free = free_bytes(await self._in_thread("read", partial(statvfs, self._root)))
        return is_nearly_full(disk.total, min(disk.free, free))

    def tidy(self) -> None:
        """Remove the unfinished files of crashed writers."""
        self._next_tidy = time.monotonic() + ABANDONED_SECONDS
        for path in own_files.files(self._incoming, _UNFINISHED):
            with suppress(OSError):  # One that stays only takes room.
                if _is_abandoned(path):
                    path.unlink()

    def longest_read_seconds(self) -> float:
        """Of those that a thread is making now, though their callers may have given up."""
        now = time.monotonic()
        return now - min(self._reading_since.copy().values(), default=now)

    def _timed(self, read: Callable[[], T]) -> T:
        self._reading_since[thread := threading.get_ident()] = time.monotonic()
        try:
            return read()
        finally:
            del self._reading_since[thread]

    async def _in_thread(self, purpose: str, work: Callable[[], T]) -> T:
        work = partial(self._timed, work) if purpose == "read" else work
        try:
            threads = _threads(os.getpid(), purpose)
            with stalls.waiting(self._store, purpose):
                return await asyncio.get_running_loop().run_in_executor(threads, copy_context().run, work)
        except OSError as error:
            raise Unavailable(f"cannot {purpose} objects in {self._root}: {error.strerror}") from error

    def _write(self, name: str, data: Bytes) -> None:
        epoch = epoch_of(name)
        if epoch != self._prepared_epoch:
            self._prepare(epoch)
        if time.monotonic() > self._next_tidy:
            self.tidy()
        try:
            self._write_file(name, data)
        except FileNotFoundError:  # Another process emptied the epoch, and removed its folder.
            self._prepare(epoch)
            self._write_file(name, data)

    def _prepare(self, epoch: int) -> None:
        make_folder(self.path)
        rights.mkdir(self._incoming)
        self._make_subfolder(Path(self.epoch_folder(epoch)))
        self._prepared_epoch = epoch

    def _make_subfolder(self, path: Path) -> None:
        if not self.path.is_dir():
            make_folder(self.path)
        rights.mkdir(path)
        sync_folder(self.path)

    def _check_room(self, size: int) -> None:
        extra = reserve_bytes(disk_usage(self._root).total) // 2 if reserve_is_open() else 0
        if self.room() + extra < size:
            raise OSError(errno.ENOSPC, "the disk is full")

    def _write_file(self, name: str, data: Bytes) -> None:
        target = self.file(name)
        rest = memoryview(data).cast("B")
        self._check_room(len(rest))
        unfinished = f"{self._incoming}/{os.urandom(12).hex()}"
        descriptor = os.open(unfinished, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            rights.match(descriptor, self._incoming)
            self._fill(descriptor, rest)
            os.fsync(descriptor)
            os.rename(unfinished, target)
        except OSError:
            with suppress(OSError):
                os.unlink(unfinished)
            raise
        finally:
            os.close(descriptor)
        sync_folder(self.epoch_folder(epoch_of(name)))

    def _fill(self, descriptor: int, rest: memoryview) -> None:
        while rest:
            rest = rest[os.write(descriptor, rest) :]

    def _get(self, name: str, span: Span | None) -> Bytes:
        data = self._read(name, *extent(span))
        if not self._matches(name, span, data):
            raise Damaged(f"the copy of {name} in {self._root} is damaged")
        return data

    def _read_now(self, name: str, offset: int, length: int | None) -> Bytes | None:
        """None on any trouble: the ordinary read that follows reports it."""
        return read_cached(self.file(name), offset, length)

    def _read(self, name: str, offset: int, length: int | None) -> Bytes:
        try:
            with open(self.file(name), "rb") as file:
                file.seek(offset)
                if length is None or not _POOLED_BYTES < length <= os.fstat(file.fileno()).st_size:
                    return file.read(length)
                buffer = _pooled(length)
                return buffer[: file.readinto(buffer)].toreadonly()
        except (FileNotFoundError, NotADirectoryError):
            raise Absent(f"there is no object {name}") from None
        except OSError as error:
            if error.errno == errno.EIO:
                raise Damaged(f"{self.file(name)} cannot be read") from error
            raise

    def remove(self, names: Sequence[str]) -> None:
        for name in names:
            with suppress(FileNotFoundError):
                os.unlink(self.file(name))
        for epoch in {epoch_of(name) for name in names}:
            with suppress(OSError):  # It fails unless the epoch is empty.
                os.rmdir(self.epoch_folder(epoch))


def _is_abandoned(path: Path) -> bool:
    """A writer locks its file before the first byte, so a file with bytes and no lock has lost its writer."""
    with path.open("rb") as file:
        status = os.fstat(file.fileno())
        if status.st_size:
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)  # NFS gives a reader no other kind.
                return True
        return abs(time.time() - status.st_mtime) > ABANDONED_SECONDS


def _list(folder: str) -> list[str]:
    try:
        return os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _pooled(size: int) -> memoryview:
    """Arrow's allocator reuses large blocks, where the system's would fault in fresh pages for each."""
    return memoryview(pa.allocate_buffer(size)).cast("B")


def read_cached(path: str, offset: int, length: int | None) -> Bytes | None:
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            size = os.fstat(descriptor).st_size if length is None else length
            return read_without_waiting(descriptor, offset, size)
        finally:
            os.close(descriptor)
    except OSError:
        return None


def read_without_waiting(descriptor: int, offset: int, size: int) -> Bytes:
    """Raises `OSError` unless the bytes are few, and the page cache has them all."""
    if size <= INLINE_READ_BYTES:
        buffer = _pooled(size) if size > _POOLED_BYTES else bytearray(size)
        if _at_hand.read_into(descriptor, buffer, offset):
            return memoryview(buffer).toreadonly() if size > _POOLED_BYTES else bytes(buffer)
    raise BlockingIOError
