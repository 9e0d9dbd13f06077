"""Keeps a call to a folder within its timeout. As in a cluster, that counts from when the work last moved.

Waiting threads share what one of them has seen, and look the less often the more they are. Otherwise a crowd of them
would keep the interpreter from the work that they wait for.
"""

import asyncio
import threading
import time
from functools import lru_cache
from pathlib import Path

from hedgerow.errors import Unavailable
from hedgerow.storage import stalls

LOOK_SECONDS = 0.1
_LOOKS = 3
"""A stall must show at this many in a row, since this process may itself have been paused."""
_CROWD = 32
_LEAST_SECONDS = 1.0
_ONE_TRY_SECONDS = 10.0
"""For a timeout of 0, which asks for one try."""


class _Sight:
    """The last that any thread saw of a folder's waits."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._stale_at = 0.0
        self._longest = 0.0, ""

    def longest(self, loop: asyncio.AbstractEventLoop, now: float) -> tuple[float, str]:
        if now >= self._stale_at:
            self._stale_at = now + LOOK_SECONDS / 2
            loop.call_soon_threadsafe(lambda: None)
            self._longest = stalls.longest(self._folder)
        return self._longest


_sight_of = lru_cache(64)(_Sight)


class Watch:
    def __init__(self, folder: Path, deadline: float) -> None:
        self._folder, self._deadline = folder, deadline
        self._loop_moved_at = time.monotonic()
        left = deadline - self._loop_moved_at
        self._patience = max(left, _LEAST_SECONDS) if left > 0 else _ONE_TRY_SECONDS
        self._loop_seconds = 0.0
        self._stalled_looks = 0
        self.pause_seconds = LOOK_SECONDS
        """Until the next look."""

    def is_waiting(self) -> bool:
        return stalls.longest(self._folder)[0] >= _LEAST_SECONDS

    def look(self, loop: asyncio.AbstractEventLoop, loop_thread: int) -> None:
        """Raises `Unavailable` once time is up. The loop reads files too: if it is woken and does not run, it hangs."""
        now, loop_seconds = time.monotonic(), time.clock_gettime(time.pthread_getcpuclockid(loop_thread))
        if loop_seconds != self._loop_seconds:
            self._loop_seconds, self._loop_moved_at = loop_seconds, now
        waited, reason = _sight_of(self._folder).longest(loop, now)
        left = self._patience - max(waited, now - self._loop_moved_at)
        self._stalled_looks = self._stalled_looks + 1 if left <= 0 else 0
        if self._stalled_looks >= _LOOKS and now >= self._deadline:
            raise Unavailable(reason or f"the disk of {self._folder} does not answer")
        self.pause_seconds = max(
            LOOK_SECONDS, min(LOOK_SECONDS * threading.active_count() / _CROWD, left / 4)
        )
