"""One share of the index on one machine: a shard that hears of writes, copies what it lacks, and answers."""

import asyncio
import logging
from contextlib import suppress

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import answering, folders
from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.fellows import Fellows, Passed, Progress, Returned, SharingShard
from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.helping import Helpers
from hedgerow.cluster.indexing.protocol import ARCHIVE
from hedgerow.errors import Unavailable
from hedgerow.index import histories
from hedgerow.index.feed import Log
from hedgerow.index.slots import ALL, Slots
from hedgerow.util.tasks import spawn

_FOLLOW_SECONDS = 0.1
_IDLE_SECONDS = 1
_COPY_SECONDS = 1
"""A shard that is behind looks for stored runs this often."""
_NEAR_SEGMENTS = 1024
"""A shard that hears of writes, and lacks no more than this, looks for none."""

logger = logging.getLogger(__name__)


class Holding:
    def __init__(
        self,
        peers: Peers,
        history: str,
        slots: Slots,
        log: Log,
        helpers: Helpers,
        catalog: Catalog,
        fellows: Fellows,
    ) -> None:
        self.folder = folders.prepare(peers.live.me, history, slots)
        self._share = slots
        is_sparse, slots = slots == ARCHIVE, slots or ALL
        self.feed = HearingFeed(log, slots, helpers)
        self.shard = SharingShard(
            fellows,
            self.folder,
            self.feed,
            slots,
            is_lasting=True,
            is_sparse=is_sparse,
            on_rebuild=self._distrust,
            find_runs=self._copy,
        )
        self.answerer = answering.Answerer(
            self.feed, self.shard, lambda: self._copier.is_busy and not fellows.has_whole_one
        )
        self._slots, self._catalog = slots, catalog
        self._copier = Copier(catalog, slots, self.shard, self.folder, fellows, lambda: self.feed.is_live)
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
