"""When a crowd's calls travel. Each batch costs every member a message, a sync and an answer, however small it is.

So a leader with many callers rests after each batch, and tells them when the next one leaves. A front then sends all
that it has in one round, just in time for that. A few callers never wait. Nothing here affects what is committed, only
when. See `journal/rounds.md`.
"""

import asyncio
from collections.abc import Callable
from math import inf, sqrt
from time import monotonic
from typing import NamedTuple

FEW = 8
"""Calls that wait at once. Up to so many are no crowd."""
MOST_SECONDS = 0.03
_SECONDS_A_CALL = 0.00008
"""For each beyond those, times the root of the number of followers."""
_LEAST_SECONDS = 0.002
"""A timer is too coarse for a shorter rest."""
_NEWS_WEIGHT = 0.2
FOR_THE_BATCH, FOR_ANOTHER_CALL = 0.25, 0.55
"""How much of a beat before the batch a round leaves: if its calls are to be in that, or lead to calls that are."""
_LASTING_BEATS = 8
"""A caller that has heard nothing for longer keeps no beat."""


class Pace(NamedTuple):
    seconds: float = 0
    """From one batch to the next. It is zero while there is no crowd."""
    next_seconds: float = 0
    """From now to the next batch."""


class Beat:
    """The leader's side."""

    def __init__(self) -> None:
        self._crowd = self._seconds = self._next = 0.0

    def rest_seconds(self, waiting: int, followers: int) -> float:
        """Call it as a batch or a round of reads leaves, with the number of calls that wait for answers."""
        each = _SECONDS_A_CALL * sqrt(max(followers, 1))
        self._crowd += _NEWS_WEIGHT * (min(waiting, FEW + 2 * MOST_SECONDS / each) - self._crowd)
        seconds = min((min(self._crowd, 4 * waiting) - FEW) * each, MOST_SECONDS)
        self._seconds = seconds if seconds >= _LEAST_SECONDS else 0
        self._next = monotonic() + self._seconds
        return self._seconds

    def pace(self) -> Pace:
        return Pace(self._seconds, max(self._next - monotonic(), 0))


class Rounds:
    """A caller's side."""

    def __init__(self, early_share: float) -> None:
        self._early_share = early_share
        self._seconds, self._due, self._lasts_until = 0.0, 0.0, -inf
        self._waiting: list[Callable[[], object]] = []

    def hear(self, pace: Pace) -> None:
        now = monotonic()
        self._seconds, self._lasts_until = pace.seconds, now + _LASTING_BEATS * pace.seconds
        self._due = now + pace.next_seconds - self._early_share * pace.seconds

    @property
    def has_beat(self) -> bool:
        return monotonic() < self._lasts_until

    def join(self, send: Callable[[], object]) -> None:
        """Call `send` in the next round. With no beat, that is the next turn of the loop."""
        if not self._waiting:
            if (now := monotonic()) < self._lasts_until:
                asyncio.get_running_loop().call_later((self._due - now) % self._seconds, self._leave)
            else:
                asyncio.get_running_loop().call_soon(self._leave)
        self._waiting.append(send)

    async def wait(self) -> None:
        """Return in the next round, or at once if there is no beat."""
        if self.has_beat:
            due = asyncio.Event()
            self.join(due.set)
            await due.wait()

    def _leave(self) -> None:
        waiting, self._waiting = self._waiting, []
        for send in waiting:
            send()
