"""The cluster's time: that of most of the nodes that hold the refs. It stamps commits, and ends tokens.

A commit is later than its parents, so one stamp from the future would carry into every commit after it. A front
therefore keeps the others' time against its own monotonic clock, and uses its wall clock only while the two agree.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from statistics import median_low

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon, spawn

TOLERANCE_SECONDS = 1.0
"""Clocks that are this close agree. An answer that took longer says too little, and is dropped."""
_MOST_DOUBT_SECONDS = 2 * TOLERANCE_SECONDS
"""Two clocks that agree with the median can be this far apart."""
_POLL_SECONDS = 10.0
_TRUSTED_SECONDS = 60.0
_TIME = Method[None, float]("home", "time")

logger = logging.getLogger(__name__)


class Clock:
    def __init__(self, voters: Callable[[], Sequence[Callable[[], Awaitable[float]]]]) -> None:
        """Each voter tells its time, in seconds since 1970."""
        self._voters = voters
        self._offset: float | None = None
        """The agreed time, less the monotonic clock."""
        self._doubt = 0.0
        """How much later it may be, if too few voters have agreed."""
        self._polled_at = float("-inf")
        self._polling: asyncio.Task[None] | None = None

    @classmethod
    def of(cls, peers: Peers) -> "Clock":
        return cls(lambda: [partial(_TIME.call, peers, node, None) for node in peers.live.voters()])

    async def now(self) -> datetime:
        now = self._earliest() or await self._earliest_after_poll()
        if self._doubt and (disagreement := self.disagreement()):
            raise Unavailable(disagreement)
        return now

    def disagreement(self) -> str | None:
        """Why it gives no time, though a majority has answered."""
        if self._doubt <= _MOST_DOUBT_SECONDS:
            return None
        return (
            f"the clocks of the nodes that answer differ by {self._doubt:.0f} s, and too few agree."
            " Correct the wrong clock, or start the nodes that are down"
        )

    def _earliest(self) -> datetime | None:
        """The cluster's time, or the earliest that it may be. None at the start, and after this process was paused or
        its monotonic clock has leapt."""
        if self._offset is None or abs((ticks := time.monotonic()) - self._polled_at) > _TRUSTED_SECONDS:
            return None
        own, agreed = time.time(), ticks + self._offset
        return datetime.fromtimestamp(own if abs(own - agreed) <= TOLERANCE_SECONDS else agreed, UTC)

    async def _earliest_after_poll(self) -> datetime:
        await self._poll_once()
        if (now := self._earliest()) is None:
            raise Unavailable("too few nodes have told this one the time")
        return now

    async def now_against(self, end: datetime) -> datetime:
        """The time, if it is sure on which side of `end` it lies."""
        now = self._earliest() or await self._earliest_after_poll()
        if self._doubt > TOLERANCE_SECONDS and 0 <= (end - now).total_seconds() < self._doubt:
            raise Unavailable("too few nodes agree on the time to tell whether the token has expired")
        return now

    async def keep_forever(self) -> None:
        while True:
            await self._poll_once()
            is_sure = self._offset is not None and self._doubt <= TOLERANCE_SECONDS
            await asyncio.sleep(_POLL_SECONDS if is_sure else TOLERANCE_SECONDS)

    async def _poll_once(self) -> None:
        if self._polling is None or self._polling.done():
            self._polling = spawn(self._poll())
        await asyncio.shield(self._polling)

    async def _poll(self) -> None:
        """The right time lies between what a majority have reached, and what a majority have not passed.

        If voters are absent, that may be a range. Within it a front keeps the time that it had, or else knows no
        more than the range.
        """
        offsets: list[float] = []
        asking = [asyncio.create_task(_offset_of(voter)) for voter in self._voters()]
        majority = len(asking) // 2 + 1
        for answer in asyncio.as_completed(asking):
            if (offset := await answer) is not None:
                offsets.append(offset)
                if sum(abs(each - median_low(offsets)) <= TOLERANCE_SECONDS for each in offsets) >= majority:
                    break
        abandon(asking)
        if abs(time.monotonic() - self._polled_at) > _TRUSTED_SECONDS:
            self._offset = None
        if len(offsets) >= majority:
            earliest, latest = sorted(offsets)[-majority], sorted(offsets)[majority - 1]
            known = (earliest, latest) if self._offset is None else (self._offset, self._offset + self._doubt)
            self._offset, at_most = (min(max(each, earliest), latest) for each in known)
            was_agreed, self._doubt = not self.disagreement(), at_most - self._offset
            if was_agreed and (disagreement := self.disagreement()):
                logger.warning("this node takes no writes: %s", disagreement)
        self._polled_at = time.monotonic()


async def _offset_of(voter: Callable[[], Awaitable[float]]) -> float | None:
    """A voter's time less the monotonic clock, or None. It never raises, since the poll may have ended and nobody would
    see the error."""
    asked = time.monotonic()
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(TOLERANCE_SECONDS):
            told = await voter()
        if (heard := time.monotonic()) - asked <= TOLERANCE_SECONDS:
            return told - (asked + heard) / 2
    return None


def clock_handlers() -> Mapping[str, Handler]:
    async def tell(_: None) -> float:
        return time.time()

    return _TIME.served_by(tell)
