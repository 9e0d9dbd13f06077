"""When a crowd's calls travel. Each batch costs every member a message, a sync and an answer, however small it is.

So a leader rests after each batch if many calls wait for it, or if its callers are too busy to notice.
It tells them when the next one leaves, and a front sends all that it has in one round, just in time for that.
A few callers never wait. Nothing here affects what is committed, only when. See `journal/rounds.md`.
"""

import asyncio
from collections.abc import Callable
from math import exp, inf, sqrt
from time import monotonic
from typing import NamedTuple

FEW = 8
"""Calls that wait at once. Up to so many are no crowd."""
MOST_SECONDS = 0.03
"""The longest beat of up to `_FOLLOWERS`. With more, it grows by the root of their number, as far as twice this."""
_FOLLOWERS = 9
_SECONDS_A_CALL = 0.00008
"""For each beyond those, times the root of the number of followers."""
_LAGS = 3.0
"""A beat may be so many times as long as its callers' loops are late. A call passes several turns of those."""
_TIMER_SECONDS = 0.001
"""The resolution of the loop's timers."""
_LEAST_SECONDS = 2 * _TIMER_SECONDS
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
        self._calls = self._lag = self._heard_at = 0.0
        """About how many calls came in the last `MOST_SECONDS`, and the mean lag of their callers."""

    def note(self, calls: int, lag_seconds: float) -> None:
        now = monotonic()
        self._calls = self._calls * exp((self._heard_at - now) / MOST_SECONDS) + calls
        self._lag += (min(lag_seconds, MOST_SECONDS) - self._lag) * calls / max(self._calls, calls, 1)
        self._heard_at = now

    def rest_seconds(self, waiting: int, followers: int) -> float:
        """Call it as a batch or a round of reads leaves, with the number of calls that wait for answers."""
        each = _SECONDS_A_CALL * sqrt(max(followers, 1))
        most = MOST_SECONDS * min(sqrt(max(followers / _FOLLOWERS, 1)), 2)
        self._crowd += _NEWS_WEIGHT * (min(waiting, FEW + 2 * most / each) - self._crowd)
        for_crowd = (min(self._crowd, 4 * waiting) - FEW) * each
        is_busy = self._calls > FEW and monotonic() - self._heard_at < MOST_SECONDS
        seconds = min(max(for_crowd, _LAGS * self._lag * is_busy), most)
        self._seconds = seconds if seconds >= _LEAST_SECONDS else 0
        self._next = monotonic() + self._seconds
        return self._seconds

    def pace(self) -> Pace:
        return Pace(self._seconds, max(self._next - monotonic(), 0))


class Rounds:
    """A caller's side."""

    def __init__(self, early_share: float) -> None:
        self.lag_seconds = 0.0
        """How late rounds have been leaving, because this process was busy or kept from running."""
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
                seconds = (self._due - now) % self._seconds
                asyncio.get_running_loop().call_later(seconds, self._leave, now + seconds + _TIMER_SECONDS)
            else:
                asyncio.get_running_loop().call_soon(self._leave, now)
        self._waiting.append(send)

    async def wait(self) -> None:
        """Return in the next round, or at once if there is no beat."""
        if self.has_beat:
            due = asyncio.Event()
            self.join(due.set)
            await due.wait()

    def _leave(self, due: float) -> None:
        self.lag_seconds += _NEWS_WEIGHT * (min(max(monotonic() - due, 0), MOST_SECONDS) - self.lag_seconds)
        waiting, self._waiting = self._waiting, []
        for send in waiting:
            send()
