"""How a holder answers. The questions that wait for the log are answered together, after each round of its shard."""

import asyncio
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.protocol import Answers, Crowd, Found, Questions, Rivals
from hedgerow.errors import Unavailable
from hedgerow.index.shard import Shard, Written
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import offload, spawn

MAX_LAG = 5000
"""A shard that is more segments behind than this sends callers to another zone at once."""
_WAIT_SECONDS = 5


class _Message(NamedTuple):
    asked: Questions
    upto: int
    written: list[Written]
    deadline: float
    answers: asyncio.Future[Answers]


class Answerer:
    def __init__(self, feed: HearingFeed, shard: Shard, is_share_lost: Callable[[], bool]) -> None:
        """While all holders load the share, no question is refused for lag: each write would only be stored again."""
        self._feed, self._shard, self._is_share_lost = feed, shard, is_share_lost
        self._loop = asyncio.get_running_loop()
        self._waiting: list[_Message] = []
        """The messages that wait for the shard to read the log far enough, oldest first."""

    async def answer(self, asked: Questions) -> Answers:
        self._feed.hear(asked.announced)
        if asked.rivals:
            self._feed.beat_seconds = asked.beat_seconds
        self._admit(upto := max([it.upto for it in asked.rivals] + [it.upto for it in asked.probes]))
        written = [self._written(each) for each in asked.rivals]
        message = _Message(
            asked, upto, written, self._loop.time() + _WAIT_SECONDS, self._loop.create_future()
        )
        if upto <= self._shard.position:
            return (await self._look_up([message]))[0]
        if not self._waiting:
            spawn(self._run_rounds())
        self._waiting.append(message)
        return await message.answers

    async def crowd(self, asked: Crowd) -> Found:
        self._admit((probe := asked.probe).upto)
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                await self._shard.reach(probe.upto)
        except TimeoutError:
            raise _slow(probe.upto) from None
        left_out = None if asked.left_out is None else np.array(asked.left_out, np.int64)
        found = await self._shard.crowd(probe.claims(), probe.upto, left_out)
        return await offload(found.addresses.nbytes, Found.of, found, probe.exact)

    def _admit(self, upto: int) -> None:
        self._feed.hurry(upto)
        if upto - self._shard.position > MAX_LAG and not self._is_share_lost():
            raise Unavailable(f"the index is catching up: at segment {self._shard.position} of {upto}")

    def _written(self, asked: Rivals) -> Written:
        self._feed.learn(asked.number, segment := asked.segment)
        if (claims := self._feed.heard(segment)) is None:
            raise Absent("it has not heard those claims")
        return Written(segment.object, claims, asked.upto)

    async def _run_rounds(self) -> None:
        """Answer the waiting messages as the shard reaches them, for as long as any wait."""
        while self._waiting:
            failure, reached, nearest = None, 0, min([it.upto for it in self._waiting])
            try:
                async with asyncio.timeout_at(self._waiting[0].deadline):
                    await self._shard.reach(nearest)
                reached = nearest
            except TimeoutError:
                pass
            except Exception as error:
                failure = error
            waited = [it for it in self._waiting if not it.answers.done()]
            self._waiting, ready, reached, now = [], [], max(reached, self._shard.position), self._loop.time()
            for message in waited:
                if message.upto <= reached:
                    ready.append(message)
                elif not failure and now >= message.deadline and self._is_share_lost():
                    self._waiting.append(message._replace(deadline=now + _WAIT_SECONDS))
                elif failure or now >= message.deadline:
                    message.answers.set_exception(failure or _slow(message.upto))
                else:
                    self._waiting.append(message)
            if ready:
                spawn(self._answer(ready))

    async def _answer(self, messages: Sequence[_Message]) -> None:
        try:
            for message, answers in zip(messages, await self._look_up(messages), strict=True):
                if not message.answers.done():
                    message.answers.set_result(answers)
        except Exception as error:
            for message in messages:
                if not message.answers.done():
                    message.answers.set_exception(error)

    async def _look_up(self, messages: Sequence[_Message]) -> list[Answers]:
        written = [each for it in messages for each in it.written]
        probes = [each.claims() for it in messages for each in it.asked.probes]
        met, found = await self._shard.answer(max([it.upto for it in messages]), written, probes)

        def encode() -> list[Found | None]:
            return [it and Found.of(it, probe.exact) for it, probe in zip(found, probes, strict=True)]

        rivals, matches = (
            iter(met),
            iter(await offload(sum([it.addresses.nbytes for it in found if it]), encode)),
        )
        return [
            Answers([next(rivals) for _ in it.written], [next(matches) for _ in it.asked.probes])
            for it in messages
        ]


def _slow(upto: int) -> Unavailable:
    return Unavailable(f"the index is slow to reach segment {upto}")
