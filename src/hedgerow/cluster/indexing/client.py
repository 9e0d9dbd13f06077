"""Asking the shards of this node's zone, or else those of another."""

import asyncio
import copy
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import cache, partial
from typing import TypeAlias, TypeVar

import msgspec
import numpy as np
import numpy.typing as npt

from hedgerow.cluster.calls.peers import Hedging, Peers
from hedgerow.cluster.indexing.protocol import REQUEST, Share, decode_matches, shares
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.format.claims import I64, SLOTS, Claims, Matches
from hedgerow.format.records import encode
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Slicer
from hedgerow.index.interface import Index
from hedgerow.index.slots import Slots, members
from hedgerow.storage.objects import Bytes

T = TypeVar("T")
Zone: TypeAlias = Sequence[Share]

_NUMBERS = msgspec.msgpack.Decoder(list[int])
_HEDGE_SECONDS = 0.6
_PROBE_CLAIMS = 1 << 17


class ClusterIndex(Index):
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, incarnation: str) -> None:
        self._incarnation = incarnation.encode()
        self._peers = peers
        self._hedging: defaultdict[str, Hedging] = defaultdict(Hedging)
        zones = {zone: held for zone in cluster.zones() if (held := shares(cluster, zone))}
        others = peers.ranked(me.name, (held[0].node for zone, held in zones.items() if zone != me.zone))
        self._zones: list[Zone] = [zones[node.zone] for node in (me, *others) if node.zone in zones]
        # A machine that holds all of its zone's objects reads the claims from its own disk.
        alone = [] if cluster.s3 else [nodes[0] for nodes in cluster.zones().values() if len(nodes) == 1]
        self._listeners = [share for zone in self._zones for share in zone if share.node not in alone]

    def copies(self) -> Mapping[str, Index]:
        def alone(zone: Zone) -> Index:
            index = copy.copy(self)
            index._zones = [zone]
            return index

        return {f"the index in {zone[0].node.zone}": alone(zone) for zone in self._zones}

    async def rebuild(self) -> None:
        nodes = [share.node for zone in self._zones for share in zone]
        await asyncio.gather(*(self._peers.call(node, "index", "rebuild", b"") for node in nodes))

    def announce(self, segment: Segment, data: Bytes) -> None:
        """Send each shard its slice while the segment is being stored, so that no write waits for it to be fetched."""
        slicer, name = Slicer(segment), segment.object.encode()
        for node, slots in self._listeners:
            if parts := slicer.parts(data, slots):
                self._peers.tell(node, "index", "claims", b"".join([name, *parts]))

    async def overlapping(self, segment: Segment, claims: Claims, upto: int) -> list[int]:
        """The shards have the claims already, so the segment's entry is sent in their place."""
        slicer, entry = Slicer(segment), encode(segment)

        async def ask(share: Share) -> list[int]:
            async def by_entry() -> list[int]:
                body = REQUEST.pack(upto, share.slots, claims.exact, self._incarnation) + entry
                return _NUMBERS.decode(await self._peers.call(share.node, "index", "overlapping", body))

            async def by_claims() -> list[int]:
                own = claims.take(np.isin(claims.slots(), members(share.slots)))
                found = await self._ask_zone(own, upto, [*self._zones[1:], self._zones[0]])
                numbers: list[int] = found.segments().tolist()
                return numbers

            return await self._hedged(share.node, by_entry, by_claims)

        asks = [ask(share) for share in self._zones[0] if slicer.spans(share.slots)]
        return await asks[0] if len(asks) == 1 else sorted(set().union(*await asyncio.gather(*asks)))

    async def probe(self, claims: Claims, upto: int) -> Matches:
        if (count := len(claims.keys)) <= _PROBE_CLAIMS:
            return await self._ask_zone(claims, upto, self._zones)
        parts = np.array_split(np.arange(count), -(-count // _PROBE_CLAIMS))
        return _join(parts, [await self._ask_zone(claims.take(part), upto, self._zones) for part in parts])

    async def _ask_zone(self, claims: Claims, upto: int, zones: Sequence[Zone]) -> Matches:
        """Ask the first zone. A part that it fails to answer goes on to the next."""
        if len(zones[0]) == 1 or not len(claims.keys):
            return await self._ask_share(zones[0][0], claims, upto, zones[1:])
        owners = _owners(tuple(share.slots for share in zones[0]))[claims.slots()]
        parts = np.split(np.argsort(owners, kind="stable"), np.cumsum(np.bincount(owners))[:-1])
        asks = [
            self._ask_share(share, claims.take(part), upto, zones[1:])
            for share, part in zip(zones[0], parts, strict=False)
            if len(part)
        ]
        return _join([part for part in parts if len(part)], await asyncio.gather(*asks))

    async def _ask_share(self, share: Share, claims: Claims, upto: int, others: Sequence[Zone]) -> Matches:
        async def ask() -> Matches:
            halves = (np.ascontiguousarray(half).data for half in (claims.keys, claims.details))
            body = b"".join([REQUEST.pack(upto, share.slots, claims.exact, self._incarnation), *halves])
            return decode_matches(await self._peers.call(share.node, "index", "probe", body), claims)

        if not others:
            return await ask()
        return await self._hedged(share.node, ask, partial(self._ask_zone, claims, upto, others))

    async def _hedged(
        self, node: Node, ask: Callable[[], Awaitable[T]], ask_elsewhere: Callable[[], Awaitable[T]]
    ) -> T:
        order = -1 if self._peers.is_suspect(node, "index") else 1
        return await self._hedging[node.name].first_answer([ask, ask_elsewhere][::order], _HEDGE_SECONDS)


@cache
def _owners(dealt: tuple[Slots, ...]) -> npt.NDArray[np.uint8]:
    """For each slot, the position of the set that has it."""
    owners = np.zeros(SLOTS, np.uint8)
    for position, slots in enumerate(dealt):
        owners[members(slots)] = position
    return owners


def _join(parts: Sequence[I64], answers: Sequence[Matches]) -> Matches:
    """One answer from those for the claims at each of these lists of indexes."""
    twins = np.hstack([each.twins for each in answers])
    if all(np.array_equal(each.twins, answers[0].twins) for each in answers[1:]):
        twins = answers[0].twins
    elif twins.size:
        twins = np.unique(twins, axis=1)
    return Matches(
        np.concatenate([part[each.queries] for part, each in zip(parts, answers, strict=True)]),
        np.concatenate([each.details for each in answers]),
        np.concatenate([each.addresses for each in answers]),
        twins,
    )
