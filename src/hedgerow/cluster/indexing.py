"""The index in a cluster: each zone holds one copy, divided among its machines by slot."""

import asyncio
import copy
import logging
import shutil
import struct
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from time import monotonic
from typing import TypeVar

import msgspec
import numpy as np

from hedgerow.cluster.calls.peers import Hedging, Peers
from hedgerow.cluster.calls.serving import Handler, Hint
from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.replicas.messages import NAME_BYTES
from hedgerow.engine.identity import Identity
from hedgerow.engine.log import BLOCK, Log
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, SLOTS, Claims, Matches, distinct
from hedgerow.format.records import encode
from hedgerow.format.segment import CLAIM, Segment
from hedgerow.index.anchors import Anchors
from hedgerow.index.interface import Index
from hedgerow.index.shard import Shard
from hedgerow.storage.objects import Bytes, Objects, matches
from hedgerow.tasks import Cache, spawn

T = TypeVar("T")

_REQUEST = struct.Struct("<QBB?5x")
"""How far the shard must have read, the slots that the caller believes it holds, and `Claims.exact`."""
_SEGMENT = msgspec.msgpack.Decoder(Segment)
_NUMBERS = msgspec.msgpack.Decoder(list[int])
_ANNOUNCED_BYTES = 64 << 20
_OVERHEAD_BYTES = 500
_HEDGE_SECONDS = 0.6
_PROBE_CLAIMS = 1 << 17
_MAX_LAG = 5000
"""A shard that is more segments behind than this sends callers to another zone at once."""
_WAIT_SECONDS = 5
_FOLLOW_SECONDS = 0.25
_PAUSE_SECONDS_A_SEGMENT = 0.002
_PAUSE_SECONDS_A_SHARD = 0.005
_LONGEST_PAUSE_SECONDS = 0.25

logger = logging.getLogger(__name__)


def shards(cluster: Cluster, zone: str) -> list[tuple[Node, range]]:
    """The slots that each of a zone's machines holds."""
    holders = [node for node in cluster.nodes if node.index and node.zone == zone]
    return [
        (node, range(SLOTS * i // len(holders), SLOTS * (i + 1) // len(holders)))
        for i, node in enumerate(holders)
    ]


class ClusterIndex(Index):
    def __init__(self, cluster: Cluster, me: Node, peers: Peers) -> None:
        self._peers = peers
        self._hedging: defaultdict[str, Hedging] = defaultdict(Hedging)
        zones = {zone: held for zone in cluster.zones() if (held := shards(cluster, zone))}
        others = peers.ranked(me.name, (held[0][0] for zone, held in zones.items() if zone != me.zone))
        self._zones = [zones[node.zone] for node in (me, *others) if node.zone in zones]
        # A machine that holds all of its zone's objects reads the claims from its own disk.
        alone = [] if cluster.s3 else [nodes[0] for nodes in cluster.zones().values() if len(nodes) == 1]
        self._listeners = [shard for held in self._zones for shard in held if shard[0] not in alone]

    def copies(self) -> Mapping[str, Index]:
        def alone(held: list[tuple[Node, range]]) -> Index:
            index = copy.copy(self)
            index._zones = [held]
            return index

        return {f"the index in {held[0][0].zone}": alone(held) for held in self._zones}

    async def rebuild(self) -> None:
        nodes = [node for held in self._zones for node, _ in held]
        await asyncio.gather(*(self._peers.call(node, "index", "rebuild", b"") for node in nodes))

    def announce(self, segment: Segment, data: Bytes) -> None:
        """Send each shard its slice while the segment is being stored, so that no write waits for it to be fetched."""
        for node, held in self._listeners:
            offset, length, _ = segment.claims_span(held)
            if length:
                body = b"".join([segment.object.encode(), memoryview(data)[offset : offset + length]])
                self._peers.tell(node, "index", "claims", body)

    async def overlapping(self, segment: Segment, claims: Claims, upto: int) -> list[int]:
        """The shards have the claims already, so the segment's entry is sent in their place."""

        async def ask(node: Node, held: range) -> list[int]:
            async def by_entry() -> list[int]:
                body = _REQUEST.pack(upto, held.start, held.stop, claims.exact) + encode(segment)
                return _NUMBERS.decode(await self._peers.call(node, "index", "overlapping", body))

            async def by_claims() -> list[int]:
                slots = claims.slots()
                which = np.flatnonzero((slots >= held.start) & (slots < held.stop))
                found = await self._ask_zone(claims, which, upto, [*self._zones[1:], self._zones[0]])
                numbers: list[int] = distinct(found.numbers()).tolist()
                return numbers

            return await self._hedged(node, by_entry, by_claims)

        asks = [ask(node, held) for node, held in self._zones[0] if segment.claims_span(held).length]
        return sorted(set().union(*await asyncio.gather(*asks)))

    async def probe(self, claims: Claims, upto: int) -> Matches:
        starts = range(0, len(claims.keys), _PROBE_CLAIMS)
        parts = [np.arange(start, min(start + _PROBE_CLAIMS, len(claims.keys))) for start in starts]
        return _concatenate([await self._ask_zone(claims, which, upto, self._zones) for which in parts])

    async def _ask_zone(
        self, claims: Claims, which: I64, upto: int, zones: list[list[tuple[Node, range]]]
    ) -> Matches:
        """Ask the first zone about some of the claims. A part that it fails to answer goes on to the next."""
        if len(zones[0]) == 1:
            return await self._ask_part(*zones[0][0], claims, which, upto, zones[1:])
        slots = claims.slots()[which]
        order = np.argsort(slots, kind="stable")
        ends = [0, *np.cumsum(np.bincount(slots, minlength=SLOTS)).tolist()]
        parts = [(node, held, which[order[ends[held.start] : ends[held.stop]]]) for node, held in zones[0]]
        asks = [
            self._ask_part(node, held, claims, part, upto, zones[1:])
            for node, held, part in parts
            if len(part)
        ]
        return _concatenate(await asyncio.gather(*asks))

    async def _ask_part(
        self,
        node: Node,
        held: range,
        claims: Claims,
        which: I64,
        upto: int,
        others: list[list[tuple[Node, range]]],
    ) -> Matches:
        async def ask() -> Matches:
            header = _REQUEST.pack(upto, held.start, held.stop, claims.exact)
            body = b"".join([header, claims.keys[which].data, claims.details[which].data])
            found = Matches.decode(await self._peers.call(node, "index", "probe", body))
            return found._replace(queries=which[found.queries])

        if not others:
            return await ask()
        return await self._hedged(node, ask, partial(self._ask_zone, claims, which, upto, others))

    async def _hedged(
        self, node: Node, ask: Callable[[], Awaitable[T]], ask_elsewhere: Callable[[], Awaitable[T]]
    ) -> T:
        order = -1 if self._peers.is_suspect(node, "index") else 1
        return await self._hedging[node.name].first_answer([ask, ask_elsewhere][::order], _HEDGE_SECONDS)


class ShardServer:
    def __init__(self, cluster: Cluster, me: Node, identity: Identity, log: Log, objects: Objects) -> None:
        layout = shards(cluster, me.zone)
        self._slots = next(held for node, held in layout if node == me)
        self._longest_pause_seconds = min(_LONGEST_PAUSE_SECONDS, len(layout) * _PAUSE_SECONDS_A_SHARD)
        history = identity.history.mark.history
        folder = Path(me.data, "index", f"{history}-slots-{self._slots.start}-{self._slots.stop}")
        self._log = log
        self._objects = objects
        self._announced: Cache[Bytes] = Cache(_ANNOUNCED_BYTES)
        self._next_round = 0.0
        self._shard = Shard(folder, self._read_claims, log.collected, Anchors(folder, log.read))
        for other in set(folder.parent.iterdir()) - {folder}:
            shutil.rmtree(other, ignore_errors=True)

    def handlers(self) -> Mapping[str, Handler]:
        return {
            "probe": self._probe,
            "overlapping": self._overlapping,
            "position": self._position,
            "rebuild": self._rebuild,
        }

    def hints(self) -> Mapping[str, Hint]:
        return {"claims": self._hear}

    async def follow(self) -> None:
        """Keep up with the log between probes, so that the shard can take over from another zone's at once."""
        warming = None
        while True:
            before = self._shard.position
            try:
                await self._shard.advance()
                warming = warming or spawn(self._shard.warm())
            except Unavailable as error:
                logger.warning("the index waits at segment %d: %s", before, error)
            if self._shard.position - before < 32:
                await asyncio.sleep(_FOLLOW_SECONDS)

    async def _read_claims(self, first: int, upto: int) -> list[Bytes]:
        """A busy shard pauses between rounds, so that their cost, here and at the journal's leader, stays level."""
        await asyncio.sleep(max(0.0, self._next_round - monotonic()))
        began = monotonic()
        claims = await self._log.claims(self._slots, first, upto, self._announced.get)
        if upto - first < BLOCK:
            self._next_round = began + min(
                self._longest_pause_seconds, len(claims) * _PAUSE_SECONDS_A_SEGMENT
            )
        return claims

    async def _position(self, _: bytes) -> bytes:
        return str(self._shard.position).encode()

    async def _rebuild(self, _: bytes) -> bytes:
        await self._shard.rebuild()
        return b""

    def _hear(self, body: bytes) -> None:
        claims = memoryview(body)[NAME_BYTES:]
        self._announced.put(body[:NAME_BYTES].decode(), claims, len(claims) + _OVERHEAD_BYTES)

    async def _probe(self, body: bytes) -> bytes:
        upto, _, exact = self._admit(body)
        keys, details = np.frombuffer(body, np.uint64, offset=_REQUEST.size).reshape(2, -1)
        return await self._search(Claims(keys, details, exact), upto)

    async def _overlapping(self, body: bytes) -> bytes:
        upto, slots, exact = self._admit(body)
        segment = _SEGMENT.decode(body[_REQUEST.size :])
        span, data = segment.claims_span(slots), self._announced.get(segment.object)
        if data is None or not matches(segment.object, span, data):
            data = await self._log.packed_claims(segment, slots)
            self._announced.put(segment.object, data, len(data) + _OVERHEAD_BYTES)
        stored = np.frombuffer(data, CLAIM)
        found = await self._search(Claims(stored["key"], stored["detail"], exact), upto)
        return encode(distinct(Matches.decode(found).numbers()).tolist())

    def _admit(self, body: bytes) -> tuple[int, range, bool]:
        upto, start, stop, exact = _REQUEST.unpack_from(body)
        if not self._slots.start <= start < stop <= self._slots.stop:
            raise Unavailable("this node's cluster file gives it other slots of the index")
        if upto - self._shard.position > _MAX_LAG:
            raise Unavailable(f"the index is catching up: at segment {self._shard.position} of {upto}")
        return upto, range(start, stop), exact

    async def _search(self, claims: Claims, upto: int) -> bytes:
        try:
            async with asyncio.timeout(_WAIT_SECONDS):
                return await self._shard.probe_encoded(claims, upto)
        except TimeoutError:
            raise Unavailable(f"the index is slow to reach segment {upto}") from None


def _concatenate(parts: list[Matches]) -> Matches:
    return parts[0] if len(parts) == 1 else Matches(*map(np.concatenate, zip(*parts, strict=True)))
