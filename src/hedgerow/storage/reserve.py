"""Setting disk space aside: the end of a disk that objects leave free, and a file's own blocks."""

import ctypes
import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Protocol, runtime_checkable

# ------------------------------------------------------------------------------------------------------------
# The end of a disk, which ordinary objects leave free.
#
# Half of it is for the refs and the index. A full collection may use the rest, since it writes before it can delete.

RESERVE_BYTES = 1 << 30
"""Or a tenth of a small disk."""
_RESERVE_INODES = 4096
_SHORT_BYTES = 64 << 20

_is_open = ContextVar("reserve_is_open", default=False)


@runtime_checkable
class Filling(Protocol):
    async def is_short_of_room(self) -> bool:
        """Whether some disk, or the bucket, is known to refuse ordinary objects, or to be about to."""


def is_nearly_full(disk_bytes: int, free_bytes: int) -> bool:
    return free_bytes - reserve_bytes(disk_bytes) < _SHORT_BYTES


def reserve_bytes(disk_bytes: int) -> int:
    return min(RESERVE_BYTES, disk_bytes // 10)


def free_bytes(disk: os.statvfs_result) -> int:
    """The last inodes count as the last bytes, so that there is a reserve of both. Some file systems count none."""
    free, inodes = disk.f_bavail * disk.f_frsize, min(_RESERVE_INODES, disk.f_files // 10)
    if 0 <= disk.f_favail < 2 * inodes:
        return min(free, reserve_bytes(disk.f_blocks * disk.f_frsize) * disk.f_favail // inodes)
    return free


def reserve_is_open() -> bool:
    return _is_open.get()


@contextmanager
def using_reserve(is_open: bool = True) -> Iterator[None]:
    """It holds for the puts of this task and of those that it starts, on whichever disks they reach."""
    token = _is_open.set(is_open)
    try:
        yield
    finally:
        _is_open.reset(token)


# ------------------------------------------------------------------------------------------------------------
# Taking and freeing a file's blocks without changing its length.

_KEEP_SIZE, _PUNCH_HOLE = 1, 2

_fallocate = ctypes.CDLL(None, use_errno=True).fallocate64
_fallocate.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64


def hold_blocks(descriptor: int, offset: int, count: int) -> None:
    """Writes there then need no free block. It does nothing on a file system that cannot do that."""
    if _fallocate(descriptor, _KEEP_SIZE, offset, count) and (code := ctypes.get_errno()) in (
        errno.ENOSPC,
        errno.EDQUOT,
    ):
        raise OSError(code, os.strerror(code))


def punch_hole(descriptor: int, offset: int, count: int) -> bool:
    """False if it could not."""
    return not _fallocate(descriptor, _KEEP_SIZE | _PUNCH_HOLE, offset, count)
