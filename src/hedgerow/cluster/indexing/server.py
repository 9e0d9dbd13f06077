"""A machine's shard, as other nodes see it."""

import asyncio
import logging
from collections.abc import Awaitable, Mapping, Sequence
from pathlib import Path
from time import monotonic
from typing import TypeVar

import msgspec
import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler, Hint
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.protocol import REQUEST, encode_matches, shares
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.engine.data.segment_log import BLOCK, Log
from hedgerow.engine.identity import Identity
from hedgerow.engine.incarnation import Replaced
from hedgerow.errors import Unavailable
from hedgerow.format.claims import Claims
from hedgerow.format.records import encode
from hedgerow.format.segment import CLAIM, Segment
from hedgerow.index import histories
from hedgerow.index.feed import Feed, Slicer
from hedgerow.index.shard import Shard
from hedgerow.index.slots import Slots
from hedgerow.storage.objects import NAME_LENGTH, Bytes
from hedgerow.util.tasks import Cache, spawn

T = TypeVar("T")

_SEGMENT = msgspec.msgpack.Decoder(Segment)
_ANNOUNCED_BYTES = 64 << 20
_CHECKED_BYTES = 16 << 20
_OVERHEAD_BYTES = 500
_MAX_LAG = 5000
"""A shard that is more segments behind than this sends callers to another zone at once."""
_WAIT_SECONDS = 5
_FOLLOW_SECONDS = 0.25
_COPY_SECONDS = 600
"""A shard that loses files copies them at most this often, since the copies may be damaged too."""
_HANDOVER_SECONDS = 3600
"""The files of slots that have gone to another machine are kept for this long, for it to copy."""
_PAUSE_SECONDS_A_SEGMENT = 0.002
_PAUSE_SECONDS_A_SHARD = 0.005
_LONGEST_PAUSE_SECONDS = 0.25

logger = logging.getLogger(__name__)


class _HearingFeed(Feed):
    """It keeps the claims that writers announce, and those that it has lately given."""

    def __init__(self, log: Log, slots: Slots, longest_pause_seconds: float) -> None:
        super().__init__(log)
        self._slots = slots
        self._longest_pause_seconds = longest_pause_seconds
        self._next_round = 0.0
        self._announced: Cache[Bytes] = Cache(_ANNOUNCED_BYTES)
        self._checked: Cache[Bytes] = Cache(_CHECKED_BYTES)

    def hear(self, body: bytes) -> None:
        claims = memoryview(body)[NAME_LENGTH:]
        self._announced.put(body[:NAME_LENGTH].decode(), claims, len(claims) + _OVERHEAD_BYTES)

    async def entries(self, first: int, upto: int) -> Sequence[Segment | None]:
        """A busy shard pauses between rounds, so that their cost, here and at the leader, stays level."""
        if (pause := self._next_round - monotonic()) > 0:
            await asyncio.sleep(pause)
        began = monotonic()
        entries = await super().entries(first, upto)
        if upto - first < BLOCK:
            pause = min(self._longest_pause_seconds, len(entries) * _PAUSE_SECONDS_A_SEGMENT)
            self._next_round = began + pause
        return entries

    async def claims(self, segment: Segment, slots: Slots) -> Bytes:
        """Those of all the shard's slots."""
        if (data := self._checked.get(segment.object)) is None:
            data = self._announced.get(segment.object)
            self._announced.discard(segment.object)
            if data is None or not Slicer(segment).is_part(data, self._slots):
                data = await super().claims(segment, self._slots)
            self._checked.put(segment.object, data, len(data) + _OVERHEAD_BYTES)
        return data


class ShardServer:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, identity: Identity, log: Log) -> None:
        zone = shares(cluster, me.zone)
        self._slots = next(share.slots for share in zone if share.node == me)
        folder = Path(me.data, "index", identity.history.mark.history)
        pause_seconds = min(_LONGEST_PAUSE_SECONDS, len(zone) * _PAUSE_SECONDS_A_SHARD)
        self._feed = _HearingFeed(log, self._slots, pause_seconds)
        self._shard = Shard(folder, self._feed, self._slots, is_lasting=True)
        self._copier = Copier(cluster, me, peers, self._shard, folder)
        self._furthest = 0
        self._incarnation = identity.store.name.encode()
        histories.remove_all(folder.parent, but=folder.name)

    def handlers(self) -> Mapping[str, Handler]:
        return {
            "probe": self._probe,
            "overlapping": self._overlapping,
            "position": self._position,
            "rebuild": self._rebuild,
            **self._copier.handlers(),
        }

    def hints(self) -> Mapping[str, Hint]:
        return {"claims": self._feed.hear}

    async def follow(self) -> None:
        """Keep up with the log between probes, so that the shard can take over from another zone's at once."""
        asyncio.get_running_loop().call_later(_HANDOVER_SECONDS, self._shard.delete_others)
        warming, next_copy = None, 0.0
        while True:
            before = self._shard.position
            try:
                await self._shard.advance()
            except Unavailable as error:
                logger.warning("the index waits at segment %d: %s", before, error)
            else:
                has_lost_files = self._furthest - self._shard.position > _MAX_LAG
                if (not warming or has_lost_files) and monotonic() > next_copy:
                    next_copy = monotonic() + _COPY_SECONDS * has_lost_files
                    await self._copier.copy()
                warming = warming or spawn(self._shard.warm())
            self._furthest = max(self._furthest, self._shard.position)
            if self._shard.position - before < 32:
                await asyncio.sleep(_FOLLOW_SECONDS)

    async def _position(self, _: bytes) -> bytes:
        return str(self._shard.position).encode()

    async def _rebuild(self, _: bytes) -> bytes:
        await self._shard.rebuild()
        self._furthest = 0  # The others may be wrong too, so nothing is copied from them.
        return b""

    async def _probe(self, body: bytes) -> bytes:
        upto, exact = self._admit(body)
        keys, details = np.frombuffer(body, np.uint64, offset=REQUEST.size).reshape(2, -1)
        return encode_matches(
            await self._in_time(self._shard.probe(Claims(keys, details, exact), upto), upto), exact
        )

    async def _overlapping(self, body: bytes) -> bytes:
        upto, exact = self._admit(body)
        segment = _SEGMENT.decode(body[REQUEST.size :])
        stored = np.frombuffer(await self._feed.claims(segment, self._slots), CLAIM)
        claims = Claims(stored["key"], stored["detail"], exact)
        return encode(await self._in_time(self._shard.overlapping(segment, claims, upto), upto))

    def _admit(self, body: bytes) -> tuple[int, bool]:
        upto, slots, exact, incarnation = REQUEST.unpack_from(body)
        if incarnation.rstrip(b"\0") != self._incarnation:
            raise Replaced
        if slots & ~self._slots:
            raise Unavailable("this node's cluster file gives it other slots of the index")
        if upto - self._shard.position > _MAX_LAG:
            raise Unavailable(f"the index is catching up: at segment {self._shard.position} of {upto}")
        return upto, exact

    async def _in_time(self, answer: Awaitable[T], upto: int) -> T:
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                return await answer
        except TimeoutError:
            raise Unavailable(f"the index is slow to reach segment {upto}") from None
