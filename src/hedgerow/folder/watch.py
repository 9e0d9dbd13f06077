"""Keeps a call to a folder within its timeout. As in a cluster, that counts from when the work last moved."""

import asyncio
import time
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage import stalls

LOOK_SECONDS = 0.1
_LOOKS = 3
"""A stall must show at this many in a row, since this process may itself have been paused."""
_LEAST_SECONDS = 1.0
_ONE_TRY_SECONDS = 10.0
"""For a timeout of 0, which asks for one try."""


class Watch:
    def __init__(self, folder: Path, deadline: float) -> None:
        self._folder, self._deadline = folder, deadline
        self._loop_moved_at = time.monotonic()
        left = deadline - self._loop_moved_at
        self._patience = max(left, _LEAST_SECONDS) if left > 0 else _ONE_TRY_SECONDS
        self._loop_seconds = 0.0
        self._stalled_looks = 0

    def is_waiting(self) -> bool:
        return stalls.longest(self._folder)[0] >= _LEAST_SECONDS

    def look(self, loop: asyncio.AbstractEventLoop, loop_thread: int) -> None:
        """Raises `Unavailable` once time is up. The loop reads files too: if it is woken and does not run, it hangs."""
        now, loop_seconds = time.monotonic(), time.clock_gettime(time.pthread_getcpuclockid(loop_thread))
        if loop_seconds != self._loop_seconds:
            self._loop_seconds, self._loop_moved_at = loop_seconds, now
        loop.call_soon_threadsafe(lambda: None)
        waited, reason = stalls.longest(self._folder)
        is_stalled = max(waited, now - self._loop_moved_at) >= self._patience
        self._stalled_looks = self._stalled_looks + 1 if is_stalled else 0
        if self._stalled_looks >= _LOOKS and now >= self._deadline:
            raise Unavailable(reason or f"the disk of {self._folder} does not answer")
