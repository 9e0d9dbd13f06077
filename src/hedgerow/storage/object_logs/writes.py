"""Writing to logs: in a native thread, and without filling the page cache."""

import asyncio
import os
import socket
import time
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from hedgerow.storage.object_logs import _writes
from hedgerow.storage.objects import Bytes

# ------------------------------------------------------------------------------------------------------------
# Writes that wait for the disk, made by a native thread. A Python thread's hand-offs cost more than the write.

_RESULT_BYTES = 8

_threads: "weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Thread]" = weakref.WeakKeyDictionary()


def write_and_close(descriptor: int, parts: list[Bytes], done: Callable[[int], None]) -> None:
    """Later, `done` gets the count of bytes that were written, or minus the number of the error."""
    loop = asyncio.get_running_loop()
    try:
        (_threads.get(loop) or _threads.setdefault(loop, _Thread(loop))).submit(descriptor, parts, done)
    except OSError as error:
        os.close(descriptor)
        loop.call_soon(done, -(error.errno or 1))


class _Thread:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._socket, theirs = (end.detach() for end in socket.socketpair())
        weakref.finalize(self, os.close, self._socket).atexit = False
        _writes.start(theirs)
        os.set_blocking(self._socket, False)
        self._jobs: deque[tuple[object, Callable[[int], None]]] = deque()
        loop.add_reader(self._socket, self._finish)

    def submit(self, descriptor: int, parts: list[Bytes], done: Callable[[int], None]) -> None:
        self._jobs.append((_writes.submit(self._socket, descriptor, parts), done))

    def _finish(self) -> None:
        result = int.from_bytes(os.read(self._socket, _RESULT_BYTES), "little", signed=True)
        self._jobs.popleft()[1](result)


# ------------------------------------------------------------------------------------------------------------
# Drops the pages of logs from the page cache behind a stream of writes, so that the next writes use them again.
#
# Otherwise a busy holder keeps taking new pages, for bytes that few will read. That pushes the index out of memory, and
# in a virtual machine a page's first use costs several times as much as the rest of its write.
# See `journal/a-holders-costs.md`.

KEPT_SECONDS = 4
"""Bundlers read new objects within this."""
KEPT_BYTES = 128 << 20
STREAM_SECONDS = 16
"""Pages are dropped only if `KEPT_BYTES` more are written this soon. What is written more slowly stays cached."""
_FOLIO_BYTES = 2 << 20


class _Stretch(NamedTuple):
    epoch: int
    start: int
    stop: int
    seen_at: float


class DropBehind:
    def __init__(self, log_file: Callable[[int], str]) -> None:
        self._log_file = log_file
        self._stretches = deque[_Stretch]()
        self._size_bytes = 0
        """Of the stretches together."""

    def note(self, epoch: int, new_bytes: int) -> None:
        """A log has grown by about so much. Call it once the new records have been listed, which reads each header."""
        with suppress(OSError):
            stop = os.stat(self._log_file(epoch)).st_size
            if (start := max(stop - new_bytes, 0)) < stop:
                self._stretches.append(_Stretch(epoch, start, stop, time.monotonic()))
                self._size_bytes += stop - start

    def drop(self) -> None:
        while self._stretches:
            epoch, start, stop, seen_at = self._stretches[0]
            age_seconds, newer_bytes = time.monotonic() - seen_at, self._size_bytes - (stop - start)
            if age_seconds < STREAM_SECONDS:
                if age_seconds < KEPT_SECONDS or newer_bytes < KEPT_BYTES:
                    return
                with suppress(OSError), open(self._log_file(epoch), "rb") as file:
                    start -= start % _FOLIO_BYTES  # Linux keeps a folio that lies partly outside the range.
                    os.posix_fadvise(file.fileno(), start, stop - start, os.POSIX_FADV_DONTNEED)
            self._stretches.popleft()
            self._size_bytes = newer_bytes
