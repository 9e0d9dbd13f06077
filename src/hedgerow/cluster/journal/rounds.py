"""How calls to the journal travel together: in lists of one kind, and in rounds when the leader is busy."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextvars import Context
from functools import partial
from math import exp, inf, sqrt
from time import monotonic
from typing import Generic, NamedTuple, TypeAlias, TypeVar

from hedgerow.cluster.calls.frames import Waits, waits
from hedgerow.util.tasks import spawn

T = TypeVar("T")
U = TypeVar("U")


# ------------------------------------------------------------------------------------------------------------
# When a crowd's calls travel. Each batch costs every member a message, a sync and an answer, however small it is.
#
# So a leader rests after each batch if many calls wait for it, or if their requests are too slow to notice.
# It tells them when the next one leaves, and a front sends all that it has in one round, just in time for that.
# A few callers never wait. Nothing here affects what is committed, only when. See `journal/rounds.md`.

FEW = 8
"""Up to so many calls that wait at once are no crowd."""
MOST_SECONDS = 0.03
"""The longest beat of up to `_FOLLOWERS`. With more, it grows by the root of their number, as far as twice this."""
_FOLLOWERS = 9
_SECONDS_A_CALL = 0.00008
"""The interval grows by this for each waiting call beyond `FEW`, times the root of the number of followers."""
_SHARE_OF_AGE = 0.2
"""A beat may be this share of the mean age of the requests that commit, which adds a like share to a cycle's time."""
_COSTLY_FOLLOWERS = 6
"""With fewer followers a batch is cheaper, and `_SHARE_OF_AGE` shrinks in proportion."""
_BUSY_CALLS, _BUSY_SECONDS = 20, 0.1
"""The age of requests counts only while so many transactions come in so many seconds."""
OLDEST_SECONDS = 1.0
"""No request counts as older, or a few long uploads would slow all others."""
HURRY = -1.0
"""Sent in place of an age by a queue in which many operations wait for reservations. The leader then stops resting for
a while."""
_HURRY_SECONDS = 0.5
_LEAST_SECONDS = 0.002
"""A timer is too coarse for a shorter rest."""
_NEWS_WEIGHT = 0.2
LEAST_LEAD, MOST_LEAD = 0.25, 0.6
"""How much of a beat before the batch a round leaves. It covers the round trip, and the turns of a busy loop."""
_LEAD_AFTER_A_MISS, _LEAD_AFTER_A_HIT = 0.05, -0.01
"""A round that misses its batch waits a whole beat more. With these steps, one in six does."""
_ANSWER_SHARE = 0.05
"""Of a beat, for the answer to a call that leads to another."""
_LASTING_BEATS = 8
"""A caller that has heard nothing for longer keeps no beat."""


class Pace(NamedTuple):
    seconds: float = 0
    """The time from one batch to the next. It is zero while there is no crowd."""
    next_seconds: float = 0
    """From now to the next batch."""
    spare_seconds: float = 0
    """From the arrival of the call that this answers to its batch."""


class Beat:
    """Decides how long the leader rests between batches."""

    def __init__(self) -> None:
        self._crowd = self._seconds = self._next = self._hurries_until = 0.0
        self._calls = self._age = self._heard_at = 0.0
        """About how many transactions came in the last `_BUSY_SECONDS`, and the mean age of their requests."""

    def note(self, calls: int, age_seconds: float) -> None:
        now = monotonic()
        if age_seconds == HURRY:
            self._hurries_until = now + _HURRY_SECONDS
            return
        self._calls = self._calls * exp((self._heard_at - now) / _BUSY_SECONDS) + calls
        self._age += (age_seconds - self._age) * calls / max(self._calls, 1)
        self._heard_at = now

    def rest_seconds(self, waiting: int, followers: int) -> float:
        """How long to rest. Call it as a batch or a round of reads leaves, with the number of calls that wait for
        answers."""
        each = _SECONDS_A_CALL * sqrt(max(followers, 1))
        most = MOST_SECONDS * min(sqrt(max(followers / _FOLLOWERS, 1)), 2)
        self._crowd += _NEWS_WEIGHT * (min(waiting, FEW + 2 * most / each) - self._crowd)
        for_crowd = (min(self._crowd, 4 * waiting) - FEW) * each
        is_busy = self._calls > _BUSY_CALLS and monotonic() - self._heard_at < _BUSY_SECONDS
        for_age = _SHARE_OF_AGE * min(followers / _COSTLY_FOLLOWERS, 1) * self._age if is_busy else 0
        seconds = min(max(for_crowd, for_age), most)
        self._seconds = seconds if seconds >= _LEAST_SECONDS and monotonic() >= self._hurries_until else 0
        self._next = monotonic() + self._seconds
        return self._seconds

    def next_seconds(self) -> float:
        return max(self._next - monotonic(), 0)

    def pace(self, spare_seconds: float = 0) -> Pace:
        return Pace(self._seconds, self.next_seconds(), spare_seconds)


class Phase:
    """A caller's view of the beat."""

    def __init__(self) -> None:
        self.lasts_until = -inf
        self._seconds, self._batch_at, self._lead = 0.0, 0.0, LEAST_LEAD

    def hear(self, pace: Pace) -> None:
        """A call that had more time to spare than its round's lead was too late for the batch before."""
        if (now := monotonic()) < self.lasts_until:
            has_missed = pace.spare_seconds > self._lead * self._seconds
            step = _LEAD_AFTER_A_MISS if has_missed else _LEAD_AFTER_A_HIT
            self._lead = min(max(self._lead + step, LEAST_LEAD), MOST_LEAD)
        self._seconds, self.lasts_until = pace.seconds, now + _LASTING_BEATS * pace.seconds
        self._batch_at = now + pace.next_seconds

    def seconds_until(self, calls_after: int) -> float:
        """Until a call should leave that leads to so many more, of which the last is to be in a batch."""
        share = self._lead + calls_after * (self._lead + _ANSWER_SHARE)
        return (self._batch_at - share * self._seconds - monotonic()) % self._seconds


class Rounds:
    """The calls that leave at one point of the beat."""

    def __init__(self, phase: Phase, calls_after: int) -> None:
        self._phase, self._calls_after = phase, calls_after
        self._waiting: list[Callable[[], object]] = []

    @property
    def has_beat(self) -> bool:
        return monotonic() < self._phase.lasts_until

    def join(self, send: Callable[[], object]) -> None:
        """Call `send` in the next round. With no beat, that is the next turn of the loop."""
        if not self._waiting:
            if self.has_beat:
                seconds = self._phase.seconds_until(self._calls_after)
                asyncio.get_running_loop().call_later(seconds, self._leave)
            else:
                asyncio.get_running_loop().call_soon(self._leave)
        self._waiting.append(send)

    async def wait(self) -> None:
        """Return in the next round, or at once if there is no beat."""
        if self.has_beat:
            due: asyncio.Future[None] = asyncio.Future()
            self.join(lambda: None if due.done() else due.set_result(None))
            await due

    def _leave(self) -> None:
        waiting, self._waiting = self._waiting, []
        for send in waiting:
            send()


# ------------------------------------------------------------------------------------------------------------
# Calls of one kind that a process makes at about one time travel as one. Each is answered as if alone.

MOST_BYTES = 128 << 10
"""A list ends with the call that brings it to this, so that it holds no loop for long."""

_Calls: TypeAlias = list[tuple[T, asyncio.Future[U], Waits | None, float]]
"""Each call's item, its answer, the request that waits for it, and since when."""


class Lists(Generic[T, U]):
    def __init__(
        self,
        send: Callable[[list[T]], Awaitable[Iterable[U]]],
        when_due: Callable[[Callable[[], object]], object],
        label: Callable[[], tuple[str, str, str]],
    ) -> None:
        """`send` gives a result for each item, and what it raises goes to them all. Lists leave in order.

        `label` gives the role, the method and the node, for the log of slow requests.
        """
        self._send = send
        self._when_due = when_due
        self._label = label
        self._calls: _Calls[T, U] = []
        self._room_bytes = 0

    def add(self, item: T, size_bytes: int) -> asyncio.Future[U]:
        if self._room_bytes <= 0:
            self._calls, self._room_bytes = [], MOST_BYTES
            self._when_due(partial(Context().run, self._start, self._calls))
        answer: asyncio.Future[U] = asyncio.Future()
        self._calls.append((item, answer, waits.get(), monotonic()))
        self._room_bytes -= size_bytes
        return answer

    def _start(self, calls: _Calls[T, U]) -> None:
        if calls is self._calls:
            self._calls, self._room_bytes = [], 0
        spawn(self._run(calls))

    async def _run(self, calls: _Calls[T, U]) -> None:
        try:
            for (_, answer, _, _), result in zip(
                calls, await self._send([it[0] for it in calls]), strict=True
            ):
                if not answer.done():
                    answer.set_result(result)
        except Exception as error:
            for _, answer, _, _ in calls:
                if not answer.done():
                    answer.set_exception(error)
        finally:
            now, label = monotonic(), self._label()
            for _, answer, request, began in calls:
                answer.cancel()  # It is done, unless the loop is closing.
                if request:
                    request.add(*label, now - began)
