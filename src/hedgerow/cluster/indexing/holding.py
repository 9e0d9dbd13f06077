"""One share of the index on one machine: a shard that hears of writes, copies what it lacks, and answers."""

import asyncio
import logging
from contextlib import suppress
from time import monotonic

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import answering, folders
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.helping import Helpers
from hedgerow.errors import Unavailable
from hedgerow.index import histories
from hedgerow.index.feed import Log
from hedgerow.index.shard import Shard
from hedgerow.index.slots import Slots
from hedgerow.util.tasks import abandon, spawn

_FOLLOW_SECONDS = 0.1
_IDLE_SECONDS = 1
_CATCH_UP_SECONDS = 1
_COPY_SECONDS = 600
"""A shard that loses files copies them at most this often, since the copies may be damaged too."""

logger = logging.getLogger(__name__)


class Holding:
    def __init__(self, peers: Peers, history: str, slots: Slots, log: Log, helpers: Helpers) -> None:
        self.folder = folders.prepare(peers.live.me, history, slots)
        self.feed = HearingFeed(log, slots, helpers)
        self.shard = Shard(self.folder, self.feed, slots, is_lasting=True, on_rebuild=self._stop_copying)
        self.answerer = answering.Answerer(self.feed, self.shard)
        self._copier = Copier(peers, history, slots, self.shard, self.folder)
        self._furthest = 0
        self._may_copy = True
        self._copying: list[asyncio.Task[None]] = []
        self._is_watched = asyncio.Event()

    async def drop(self) -> None:
        """Once `follow` has ended. A question in progress is answered from what it had, or fails."""
        self.feed.close()
        await self.shard.rebuild()
        await asyncio.to_thread(histories.remove_all, self.folder)

    async def follow(self) -> None:
        """Keep up with the log between questions, so that the shard can take over from another zone's at once."""
        warming, next_copy = None, 0.0
        while True:
            before = self.shard.position
            try:
                await self.shard.advance()
            except Unavailable as error:
                logger.warning("the index waits at segment %d: %s", before, error)
            else:
                position = self.shard.position
                has_lost_files = self._furthest - position > answering.MAX_LAG
                is_behind = self.feed.wanted - position > answering.MAX_LAG
                self._may_copy |= self.feed.is_live and not is_behind
                if (
                    (not warming or has_lost_files or is_behind)
                    and self._may_copy
                    and monotonic() > next_copy
                ):
                    await self._copy()
                    next_copy = monotonic() + (_COPY_SECONDS if has_lost_files else _CATCH_UP_SECONDS)
                warming = warming or spawn(self.shard.warm())
            self._furthest = max(self._furthest, self.shard.position)
            is_level = self.feed.is_live and self.shard.position >= self.feed.wanted
            if (taken := self.shard.position - before) < 128 and is_level:
                await self._pause(max(_FOLLOW_SECONDS, _IDLE_SECONDS / (1 + max(taken, 0))))
            elif taken <= 0:
                await asyncio.sleep(_FOLLOW_SECONDS)

    async def _copy(self) -> None:
        self._copying = [copying := asyncio.create_task(self._copier.copy())]
        try:
            await asyncio.wait(self._copying)
        finally:
            abandon(self._copying)
        if not copying.cancelled():
            copying.result()

    async def _pause(self, seconds: float) -> None:
        """Questions drive a shard too, so only one who watches its position needs it to follow sooner."""
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._is_watched.wait()
        self._is_watched.clear()

    def watch(self) -> int:
        """Its position."""
        self._is_watched.set()
        return self.shard.position

    def _stop_copying(self) -> None:
        """The others may be wrong too, or lack a segment that is back. So it catches up from the log alone."""
        self._furthest, self._may_copy = 0, False
        abandon(self._copying)
