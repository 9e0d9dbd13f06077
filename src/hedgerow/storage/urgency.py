"""How urgent a put is, which decides when its round leaves and how it is written to disk."""

import fcntl
import mmap
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

# ------------------------------------------------------------------------------------------------------------
# How much of a hurry a put is in, which decides when its round leaves in a cluster.
#
# *Urgent* puts are those of merges and commits, behind which others may queue. They wait for no round.
# No request waits for a *background* put, so it does not count towards filling its round.

_is_urgent = ContextVar("is_urgent", default=False)
_is_background = ContextVar("is_background", default=False)


def is_urgent() -> bool:
    return _is_urgent.get()


@contextmanager
def putting_urgently(is_on: bool = True) -> Iterator[None]:
    token = _is_urgent.set(is_on)
    try:
        yield
    finally:
        _is_urgent.reset(token)


def is_background() -> bool:
    return _is_background.get()


@contextmanager
def putting_in_background() -> Iterator[None]:
    token = _is_background.set(True)
    try:
        yield
    finally:
        _is_background.reset(token)


# ------------------------------------------------------------------------------------------------------------
# Cold objects: the parts of uploads. They outweigh all else, and nobody waits to read them.
#
# A node writes their files past the page cache, where they would cost fresh pages, and evict what is read.
# See `journal/writing-audio.md`.

WRITES_AT_ONCE = 3
STEP_BYTES = 4 << 20
SHARED_STEP_BYTES = 512 << 10
SHARED_SECONDS = 0.5
"""A small write's sync waits for all that the disk has yet to flush. So for this long after each, its process writes
one cold object at a time, and in short steps. Each step is synced."""
CACHED_BYTES = 32 << 10
"""About this much of an object's end goes through the cache. A part lists its chunks there, which is read at once."""

_is_cold = ContextVar("is_cold", default=False)
_own = threading.local()


def is_cold() -> bool:
    return _is_cold.get()


@contextmanager
def putting_cold(is_on: bool = True) -> Iterator[None]:
    """It holds for the puts of this task and of those that it starts, on whichever disks they reach."""
    token = _is_cold.set(is_on)
    try:
        yield
    finally:
        _is_cold.reset(token)


def step_bytes(is_shared: bool) -> int:
    return SHARED_STEP_BYTES if is_shared else STEP_BYTES


def write_start(descriptor: int, data: memoryview, is_shared: bool) -> int:
    """Write the start of a new file directly, as far as the file system lets it. Returns the count of bytes.

    The caller writes the rest as usual, and so meets any error that is not just a refusal of direct writes.
    """
    if not hasattr(_own, "aligned"):
        _own.aligned = memoryview(mmap.mmap(-1, STEP_BYTES, mmap.MAP_PRIVATE))
    flags, written = fcntl.fcntl(descriptor, fcntl.F_GETFL), 0
    end = (len(data) // CACHED_BYTES - 1) * CACHED_BYTES
    while written < end:
        step = _own.aligned[: min(end - written, step_bytes(is_shared))]
        step[:] = data[written : written + len(step)]
        try:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
            written += os.write(descriptor, step)
        except OSError:
            break
        os.fdatasync(descriptor)  # Conda's `os` has no flag for a write that syncs.
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return written
