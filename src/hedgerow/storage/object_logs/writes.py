"""Writes that wait for the disk, made by a native thread. A Python thread's hand-offs cost more than the write."""

import asyncio
import os
import socket
import weakref
from collections import deque
from collections.abc import Callable

from hedgerow.storage.object_logs import _writes
from hedgerow.storage.objects import Bytes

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
