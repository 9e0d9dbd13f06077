"""Sharing a file with other processes and hosts: locks on its ranges, and dropping its cached pages."""

import errno
import fcntl
import mmap
import os
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

# ------------------------------------------------------------------------------------------------------------
# Locks on ranges of a file, which belong to one descriptor and last until that is closed or its process ends.
#
# They exclude POSIX locks, such as SQLite's. Those belong to a process, and all go when it closes any descriptor of the
# file. See "Open file description locks" in fcntl(2).

_FLOCK = struct.Struct("hhqqi4x")


class Range(NamedTuple):
    start: int
    length: int = 1


def try_lock(descriptor: int, where: Range, *, shared: bool = False) -> bool:
    try:
        _control(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK if shared else fcntl.F_WRLCK, where)
    except (BlockingIOError, PermissionError):
        return False
    return True


def unlock(descriptor: int, where: Range) -> None:
    _control(descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, where)


def held_lock(descriptor: int, where: Range) -> Range | None:
    """One of the locks that others have there."""
    kind, _, start, length, _ = _FLOCK.unpack(_control(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, where))
    return None if kind == fcntl.F_UNLCK else Range(start, length)


def _control(descriptor: int, command: int, kind: int, where: Range) -> bytes:
    return fcntl.fcntl(descriptor, command, _FLOCK.pack(kind, os.SEEK_SET, *where, 0))


# ------------------------------------------------------------------------------------------------------------
# Keeps this host's cached pages of a file from hiding another host's writes, or damage on the disk.
#
# A file's times may not show such a write, and some mounts keep its pages even if they do. Nor is it enough to ask
# Linux to drop them: it silently spares those that are mapped, in a socket or being fetched. `O_DIRECT` goes past
# them.

_PIECE_BYTES = 1 << 20
_SPARE_BYTES = 3 << 20

_spare: dict[int, memoryview] = {}
"""A buffer to use again, by the id of its process: a forked child would share its pages."""


def forget_pages(descriptor: int) -> None:
    """Drop those that nothing uses."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def read_past(descriptor: int, count: int = -1) -> bytes:
    """What the server has, to the end unless there is a count."""
    return b"".join(_pieces(descriptor)) if count < 0 else _read_directly(descriptor, 0, count)


def pread_past(descriptor: int, count: int, start: int) -> bytes:
    lead = start % mmap.PAGESIZE
    return _read_directly(descriptor, start - lead, lead + count)[lead:]


def are_current(descriptor: int) -> bool:
    """A piece that changes meanwhile proves nothing."""
    for number, piece in enumerate(_pieces(descriptor)):
        cached = os.pread(descriptor, _PIECE_BYTES, start := number * _PIECE_BYTES)
        if cached != piece == _read_directly(descriptor, start, _PIECE_BYTES):
            return False
    return True


def _pieces(descriptor: int) -> Iterator[bytes]:
    start = 0
    while len(piece := _read_directly(descriptor, start, _PIECE_BYTES)) == _PIECE_BYTES:
        yield piece
        start += _PIECE_BYTES
    yield piece


def _read_directly(descriptor: int, start: int, count: int) -> bytes:
    """The flag is set late, since a FUSE server may pass on those of `open` to files that it reads unaligned."""
    flags, done = fcntl.fcntl(descriptor, fcntl.F_GETFL), 0
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        with _aligned(count + -count % mmap.PAGESIZE) as pages:
            while done < count and not done % mmap.PAGESIZE:
                if not (more := os.preadv(descriptor, [pages[done:]], start + done)):
                    break
                done += more
            return bytes(pages[: min(done, count)])
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return os.pread(descriptor, count, start)  # The file system has no such reads.


@contextmanager
def _aligned(size_bytes: int) -> Iterator[memoryview]:
    """Fresh pages would cost several times as much as the read."""
    if size_bytes > _SPARE_BYTES:
        yield memoryview(mmap.mmap(-1, size_bytes))
        return
    pages = _spare.pop(os.getpid(), None) or memoryview(mmap.mmap(-1, _SPARE_BYTES))
    yield pages[:size_bytes]
    _spare[os.getpid()] = pages
