"""How a holder answers questions."""

import asyncio

import numpy as np

from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.protocol import Answers, Crowd, Found, Probe, Questions, Rivals
from hedgerow.errors import Unavailable
from hedgerow.format.claims import Claims, Matches
from hedgerow.format.segment import CLAIM
from hedgerow.index.shard import Shard, Written
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import offload

MAX_LAG = 5000
"""A shard that is more segments behind than this sends callers to another zone at once, and copies its runs."""
_WAIT_SECONDS = 5


class Answerer:
    def __init__(self, feed: HearingFeed, shard: Shard) -> None:
        self.feed, self.shard = feed, shard

    async def answer(self, asked: Questions) -> Answers:
        upto = max([each.upto for each in asked.rivals] + [it.upto for it in asked.probes])
        self._admit(upto)
        written = [self._written(each) for each in asked.rivals]
        await self._reach(upto)
        met, found = await self.shard.answer(upto, written, [each.claims() for each in asked.probes])
        return Answers(
            met, [it and await _encode(it, probe) for it, probe in zip(found, asked.probes, strict=True)]
        )

    def _written(self, asked: Rivals) -> Written:
        segment = asked.segment
        self.feed.learn(asked.number, segment)
        if asked.claims is not None:
            self.feed.hear({segment.object: asked.claims})
        if (packed := self.feed.heard(segment)) is None:
            raise Absent("it has not heard those claims")
        stored = np.frombuffer(packed, CLAIM)
        return Written(
            segment.object, Claims(stored["key"], stored["detail"], segment.claims_ids), asked.upto
        )

    async def crowd(self, asked: Crowd) -> Found:
        self._admit((probe := asked.probe).upto)
        await self._reach(probe.upto)
        left_out = None if asked.left_out is None else np.array(asked.left_out, np.int64)
        return await _encode(await self.shard.crowd(probe.claims(), probe.upto, left_out), probe)

    def _admit(self, upto: int) -> None:
        self.feed.hurry(upto)
        if upto - self.shard.position > MAX_LAG:
            raise Unavailable(f"the index is catching up: at segment {self.shard.position} of {upto}")

    async def _reach(self, upto: int) -> None:
        if upto <= self.shard.position:
            return
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                await self.shard.reach(upto)
        except TimeoutError:
            raise Unavailable(f"the index is slow to reach segment {upto}") from None


async def _encode(found: Matches, asked: Probe) -> Found:
    return await offload(found.addresses.nbytes, Found.of, found, asked.exact)
