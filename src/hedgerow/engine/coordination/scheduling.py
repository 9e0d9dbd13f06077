"""Taking turns at computing, so that slow work keeps no quick work waiting, and ends once nobody wants it."""

import asyncio
from collections.abc import Callable
from contextvars import ContextVar
from time import monotonic

from hedgerow.util.tasks import Cache, pace

TURN_SECONDS = 0.2
_SETBACK = 20
"""Seconds in the queue for each second run. It is finite, so that quick work cannot starve slow work."""

caller_waits: ContextVar[Callable[[], bool]] = ContextVar("caller_waits", default=lambda: True)
"""Whether the client of the current request is still there."""
current_turn: ContextVar["Turn"] = ContextVar("turn")


class Unwanted(Exception):
    """All who asked for some work have gone."""


async def step() -> None:
    """Between the small steps of work that runs on the loop. It raises `Unwanted` once nobody waits for that."""
    await pace.give_way()
    if (turn := current_turn.get()).is_over():
        await turn.renew()


class FairSemaphore:
    """A semaphore. A job's place in the queue is set back by the longest that a piece of that job has run."""

    def __init__(self, at_once: int) -> None:
        self._free = at_once
        self._waiting: dict[asyncio.Future[None], tuple[str, float]] = {}
        self._longest: Cache[float] = Cache(1 << 12)

    @property
    def are_awaited(self) -> bool:
        return bool(self._waiting)

    async def enter(self, job: str) -> None:
        granted = asyncio.get_running_loop().create_future()
        self._waiting[granted] = job, monotonic()
        self._grant()
        try:
            await granted
        except asyncio.CancelledError:
            if not granted.cancelled():
                self.leave(job, 0)
            raise

    def leave(self, job: str, ran_seconds: float) -> None:
        self._longest.put(job, max(ran_seconds, self._longest.get(job) or 0), 1)
        self._free += 1
        self._grant()

    def _grant(self) -> None:
        while self._free and self._waiting:
            del self._waiting[granted := min(self._waiting, key=self._place)]
            if not granted.cancelled():
                self._free -= 1
                granted.set_result(None)

    def _place(self, granted: asyncio.Future[None]) -> float:
        job, since = self._waiting[granted]
        return since + _SETBACK * (self._longest.get(job) or 0)


class Turn:
    """The turns of one piece of a job. Inside `async with`, it is `current_turn`."""

    def __init__(
        self, turns: FairSemaphore, aside: FairSemaphore, job: str, is_wanted: Callable[[], bool]
    ) -> None:
        self._turns, self._aside, self._job, self._is_wanted = turns, aside, job, is_wanted
        self._began: float | None = None
        self._ran_seconds = 0.0

    async def __aenter__(self) -> None:
        await self.renew()
        current_turn.set(self)

    async def __aexit__(self, *_: object) -> None:
        self._end()

    def is_over(self) -> bool:
        """If so, let go of what takes memory, and `renew`."""
        if self._began is None or not self._is_wanted():
            return True
        return monotonic() - self._began >= TURN_SECONDS and self._turns.are_awaited

    def move_aside(self) -> bool:
        """Before a step that outlasts a turn: from now on, queue with others like it. If true, this turn is over."""
        if moves := self._turns is not self._aside:
            self._end()
            self._turns = self._aside
        return moves

    async def renew(self) -> None:
        self._end()
        if self._is_wanted():
            await self._turns.enter(self._job)
            self._began = monotonic()
        if not self._is_wanted():
            self._end()
            raise Unwanted

    def _end(self) -> None:
        if self._began is not None:
            self._ran_seconds += monotonic() - self._began
            self._began = None
            self._turns.leave(self._job, self._ran_seconds)
