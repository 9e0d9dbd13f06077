"""One share of the index on one machine: a shard that hears of writes, copies what it lacks, and answers."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import folders
from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.cluster.indexing.co_holders import CoHolders, Passed, Progress, Returned, SharingShard
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.helping import Helpers
from hedgerow.cluster.indexing.protocol import ARCHIVE, Answers, Crowd, Found, Questions, Rivals
from hedgerow.errors import Unavailable
from hedgerow.index import histories
from hedgerow.index.feed import Log
from hedgerow.index.interface import ALL, Slots
from hedgerow.index.shard import Shard, Written
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import offload, spawn

logger = logging.getLogger(__name__)
_FOLLOW_SECONDS = 0.1
_IDLE_SECONDS = 1
_COPY_SECONDS = 1
"""A shard that is behind looks for stored runs this often."""
_NEAR_SEGMENTS = 1024
"""A shard that hears of writes, and lacks no more than this, looks for none."""


class Holding:
    def __init__(
        self,
        peers: Peers,
        history: str,
        slots: Slots,
        log: Log,
        helpers: Helpers,
        catalog: Catalog,
        co_holders: CoHolders,
    ) -> None:
        self.folder = folders.prepare(peers.live.me, history, slots)
        self._share = slots
        is_sparse, slots = slots == ARCHIVE, slots or ALL
        self.feed = HearingFeed(log, slots, helpers)
        self.shard = SharingShard(
            co_holders,
            self.folder,
            self.feed,
            slots,
            is_lasting=True,
            is_sparse=is_sparse,
            on_rebuild=self._distrust,
            find_runs=self._copy,
        )
        self.answerer = Answerer(
            self.feed, self.shard, lambda: self._copier.is_busy and not co_holders.has_whole_one
        )
        self._slots, self._catalog = slots, catalog
        self._copier = Copier(catalog, slots, self.shard, self.folder, co_holders, lambda: self.feed.is_live)
        self._now = asyncio.get_running_loop().time
        self._furthest, self._next_copy = 0, 0.0
        self._may_copy = True
        self._is_dropped = self._must_discard = False
        self._is_watched = asyncio.Event()

    @property
    def position(self) -> int:
        """How far it has the log in its own files and memory. It may answer for more, but slowly."""
        return max(self.shard.position - self._copier.missing_segments(), 0)

    def progress(self) -> Progress:
        return self._copier.progress()

    async def answer_passed(self, asked: Passed) -> Returned:
        """Answer a question that another holder has passed on. This one may be further behind, and the other decides
        how long to wait."""
        self.feed.hurry(asked.upto)
        return await self.shard.answer_passed(asked)

    async def drop(self) -> None:
        """Give up the share and delete its files, once `follow` has ended. A question in progress is answered from what
        it had, or fails."""
        self._is_dropped = True
        self.feed.close()
        await self.shard.rebuild()
        await asyncio.to_thread(histories.remove_all, self.folder)

    async def rebuild(self) -> None:
        await self.shard.rebuild()
        await self._discard()

    async def follow(self) -> None:
        """Keep up with the log between questions, so that the shard can take over from another zone's at once."""
        warming, began, is_starting = None, self._now(), True
        logger.info("the index holds the share %08x", self._share)
        try:
            while True:
                before = self.shard.position
                try:
                    await self._discard()
                    await self.shard.advance()
                except Unavailable as error:
                    logger.warning("the index waits at segment %d: %s", before, error)
                else:
                    warming = warming or spawn(self.shard.warm())
                is_level = self.feed.is_live and self.shard.position >= self.feed.wanted
                if is_starting and self.feed.is_live:
                    is_starting, seconds = False, self._now() - began
                    logger.info(
                        "the index's share %08x is at the log's end, segment %d, after %.1f s",
                        self._share,
                        self.shard.position,
                        seconds,
                    )
                if (taken := self.shard.position - before) < 128 and is_level:
                    await self._pause(max(_FOLLOW_SECONDS, _IDLE_SECONDS / (1 + max(taken, 0))))
                elif taken <= 0:
                    await asyncio.sleep(_FOLLOW_SECONDS)
        finally:
            self._copier.stop()

    async def _copy(self) -> None:
        """Look for stored runs, if the shard is far behind. This is called before each read of the log, which those may
        spare."""
        position = self.shard.position
        self._furthest = max(self._furthest, position)
        if self.feed.is_live and self._furthest == position >= self.feed.wanted - _NEAR_SEGMENTS:
            self._may_copy |= bool(position) and not self._must_discard
        elif self._may_copy and self._now() >= self._next_copy:
            with suppress(Unavailable):
                await self._copier.copy()
            self._next_copy = self._now() + _COPY_SECONDS

    async def _pause(self, seconds: float) -> None:
        """Sleep, unless somebody asks for the position. Questions drive a shard too, so only a watcher needs it to
        follow sooner."""
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._is_watched.wait()
        self._is_watched.clear()

    def watch(self) -> int:
        """The position, for a watcher. Asking makes the shard follow the log at once."""
        self._is_watched.set()
        return self.position

    def _distrust(self) -> None:
        """After a rebuild, catch up from the log alone. The stored runs may be wrong too, or lack a segment that is
        back."""
        self._furthest, self._may_copy, self._must_discard = 0, False, not self._is_dropped
        self._copier.stop()

    async def _discard(self) -> None:
        if self._must_discard:
            await self._catalog.discard(self._slots)
            self._must_discard = False


# ------------------------------------------------------------------------------------------------------------
# How a holder answers. The questions that wait for the log are answered together, after each round of its shard.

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
