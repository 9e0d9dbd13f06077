"""Writing past the page cache."""

import fcntl
import os
from contextlib import suppress

import numpy as np

from hedgerow.storage.folder import pooled

_ALIGNMENT = 4096
_CHUNK_BYTES = 4 << 20


def write_uncached(descriptor: int, data: memoryview) -> int:
    """Write the first whole blocks of a new file, and return how many bytes that was.

    It stops at any error, such as from a file system that cannot do this. An ordinary write of the rest
    then succeeds, or reports it. The file still needs an fsync.
    """
    room = np.frombuffer(pooled(_CHUNK_BYTES + _ALIGNMENT), np.uint8)
    aligned, source = room[-room.ctypes.data % _ALIGNMENT :], np.frombuffer(data, np.uint8)
    flags, done = fcntl.fcntl(descriptor, fcntl.F_GETFL), 0
    with suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        while size := min(_CHUNK_BYTES, (len(data) - done) // _ALIGNMENT * _ALIGNMENT):
            aligned[:size] = source[done : done + size]
            done += os.write(descriptor, aligned[:size].data)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return done
