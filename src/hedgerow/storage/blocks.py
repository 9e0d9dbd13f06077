"""Taking and freeing a file's blocks without changing its length."""

import ctypes
import errno
import os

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
