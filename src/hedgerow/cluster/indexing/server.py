"""A machine's shard, as other nodes see it."""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from time import monotonic

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler, Hint
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.hearing import HearingFeed
from hedgerow.cluster.indexing.protocol import (
    Addressed,
    Announcement,
    Answers,
    Crowd,
    Found,
    Probe,
    Questions,
    Rivals,
)
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.engine.incarnation import Replaced
from hedgerow.errors import Unavailable
from hedgerow.format.claims import Claims, Matches
from hedgerow.format.segment import CLAIM
from hedgerow.index import histories
from hedgerow.index.feed import Log
from hedgerow.index.shard import Shard, Written
from hedgerow.index.slots import Slots
from hedgerow.storage.objects import Absent
from hedgerow.util.tasks import offload, spawn

_MAX_LAG = 5000
"""A shard that is more segments behind than this sends callers to another zone at once, and copies its runs."""
_WAIT_SECONDS = 5
_FOLLOW_SECONDS = 0.1
_IDLE_SECONDS = 1
_CATCH_UP_SECONDS = 1
_COPY_SECONDS = 600
"""A shard that loses files copies them at most this often, since the copies may be damaged too."""
_HANDOVER_SECONDS = 3600
"""The files of slots that have gone to another machine are kept for this long, for it to copy."""

logger = logging.getLogger(__name__)


class ShardServer:
    def __init__(
        self, cluster: Cluster, me: Node, peers: Peers, history: str, incarnation: str, log: Log
    ) -> None:
        self._slots = next(share.slots for share in protocol.shares(cluster) if share.node == me)
        folder = Path(me.data, "index", history)
        self._feed = HearingFeed(log, self._slots)
        self._shard = Shard(folder, self._feed, self._slots, is_lasting=True, on_rebuild=self._stop_copying)
        self._copier = Copier(cluster, me, peers, self._shard, folder)
        self._furthest = 0
        self._may_copy = True
        self._is_watched = asyncio.Event()
        self._incarnation = incarnation
        histories.remove_all(folder.parent, but=folder.name)

    def handlers(self) -> Mapping[str, Handler]:
        return {
            **protocol.ASK.served_by(self._answer),
            **protocol.CROWD.served_by(self._crowd),
            **protocol.POSITION.served_by(self._position),
            **protocol.REBUILD.served_by(lambda _: self._shard.rebuild()),
            **self._copier.handlers(),
        }

    def hints(self) -> Mapping[str, Hint]:
        return protocol.ANNOUNCE.heard_by(self._feed.hear)

    async def follow(self) -> None:
        """Keep up with the log between questions, so that the shard can take over from another zone's at once."""
        asyncio.get_running_loop().call_later(_HANDOVER_SECONDS, self._shard.delete_others)
        warming, next_copy = None, 0.0
        while True:
            before = self._shard.position
            try:
                await self._shard.advance()
            except Unavailable as error:
                logger.warning("the index waits at segment %d: %s", before, error)
            else:
                position = self._shard.position
                has_lost_files = self._furthest - position > _MAX_LAG
                is_behind = self._feed.wanted - position > _MAX_LAG
                self._may_copy |= self._feed.is_live and not is_behind
                if (
                    (not warming or has_lost_files or is_behind)
                    and self._may_copy
                    and monotonic() > next_copy
                ):
                    await self._copier.copy()
                    next_copy = monotonic() + (_COPY_SECONDS if has_lost_files else _CATCH_UP_SECONDS)
                warming = warming or spawn(self._shard.warm())
            self._furthest = max(self._furthest, self._shard.position)
            is_level = self._feed.is_live and self._shard.position >= self._feed.wanted
            if (taken := self._shard.position - before) < 128 and is_level:
                await self._pause(max(_FOLLOW_SECONDS, _IDLE_SECONDS / (1 + max(taken, 0))))
            elif taken <= 0:
                await asyncio.sleep(_FOLLOW_SECONDS)

    async def _pause(self, seconds: float) -> None:
        """Questions drive a shard too, so only one who watches its position needs it to follow sooner."""
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await self._is_watched.wait()
        self._is_watched.clear()

    async def _position(self, _: None) -> int:
        self._is_watched.set()
        return self._shard.position

    def _stop_copying(self) -> None:
        """The others may be wrong too, or lack a segment that is back. So it catches up from the log alone."""
        self._furthest, self._may_copy = 0, False

    async def _answer(self, asked: Questions) -> Answers:
        upto = max([each.upto for each in asked.rivals] + [it.upto for it in asked.probes])
        self._admit(asked, upto)
        written = [self._written(each, asked.slots) for each in asked.rivals]
        await self._reach(upto)
        met, found = await self._shard.answer(upto, written, [each.claims() for each in asked.probes])
        return Answers(
            met, [it and await _encode(it, probe) for it, probe in zip(found, asked.probes, strict=True)]
        )

    def _written(self, asked: Rivals, slots: Slots) -> Written:
        segment = asked.segment
        self._feed.learn(asked.number, segment)
        if asked.claims is not None:
            self._feed.hear(Announcement(slots, {segment.object: asked.claims}))
        if (packed := self._feed.heard(segment, slots)) is None:
            raise Absent("it has not heard those claims")
        stored = np.frombuffer(packed, CLAIM)
        return Written(
            segment.object, Claims(stored["key"], stored["detail"], segment.claims_ids), asked.upto
        )

    async def _crowd(self, asked: Crowd) -> Found:
        self._admit(asked, (probe := asked.probe).upto)
        await self._reach(probe.upto)
        left_out = None if asked.left_out is None else np.array(asked.left_out, np.int64)
        return await _encode(await self._shard.crowd(probe.claims(), probe.upto, left_out), probe)

    def _admit(self, asked: Addressed, upto: int) -> None:
        if asked.incarnation != self._incarnation:
            raise Replaced
        if asked.slots & ~self._slots:
            raise Unavailable("this node's cluster file gives it other slots of the index")
        self._feed.hurry(upto)
        if upto - self._shard.position > _MAX_LAG:
            raise Unavailable(f"the index is catching up: at segment {self._shard.position} of {upto}")

    async def _reach(self, upto: int) -> None:
        if upto <= self._shard.position:
            return
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                await self._shard.reach(upto)
        except TimeoutError:
            raise Unavailable(f"the index is slow to reach segment {upto}") from None


async def _encode(found: Matches, asked: Probe) -> Found:
    return await offload(found.addresses.nbytes, Found.of, found, asked.exact)
