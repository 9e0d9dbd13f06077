"""The index as the engine sees it: each question is divided among the parts, and their answers are joined."""

import asyncio
import copy
import math
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import partial
from typing import TypeAlias

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.batches import Batches, Beat
from hedgerow.cluster.indexing.holders import Holders
from hedgerow.cluster.indexing.protocol import Crowd, Found, Part, Probe, Rivals
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, SLOTS, Claims, Matches
from hedgerow.format.segment import Segment
from hedgerow.index.interface import Index
from hedgerow.index.slots import members
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_limited, offload, spawn

_Share: TypeAlias = tuple[Part, Probe, I64 | None]
"""A part's share of some claims, and where those lie among them all."""

_CROWD_HEDGE_SECONDS = 1.5
_LACKING_FRESH_SECONDS = 2
_LACKING_WAIT_SECONDS = 0.5
"""Long enough for a second holder to be asked."""
_EVERY_SLOT = np.arange(SLOTS, dtype=np.uint64)


class ClusterIndex(Index):
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, incarnation: str) -> None:
        self._incarnation = incarnation
        self._peers = peers
        self._holders = Holders(peers)
        self._parts = protocol.parts(cluster, me.zone)
        self._beat = Beat(len(protocol.shares(cluster)))
        self._batches = Batches(peers, self._holders, self._parts, incarnation, self._beat)
        self._owners = np.zeros(SLOTS, np.uint8)
        """For each slot, the position of its part."""
        for position, part in enumerate(self._parts):
            self._owners[members(part.slots)] = position
        self._lacking: set[int] = set()
        self._lacking_asked_at = -math.inf
        # An announcement is dropped unless its connection is open.
        spawn(protocol.POSITION.each(peers, [share.node for share in protocol.shares(cluster)], None))

    def copies(self) -> Mapping[str, Index]:
        def alone(zone: str) -> Index:
            index = copy.copy(self)
            index._parts = [
                Part(slots, tuple(node for node in holders if node.zone == zone))
                for slots, holders in self._parts
            ]
            index._batches = Batches(self._peers, self._holders, index._parts, self._incarnation, self._beat)
            return index

        return {f"the index in {node.zone}": alone(node.zone) for node in self._parts[0].holders}

    async def rebuild(self) -> None:
        nodes = {node.name: node for part in self._parts for node in part.holders}.values()
        await asyncio.gather(*(protocol.REBUILD.call(self._peers, node, None) for node in nodes))

    async def lacking(self, upto: int = 0, age_seconds: float = math.inf) -> set[int]:
        async def ask() -> set[int]:
            # A probe goes to whichever holder answers, and that names only the losses of the probe's kind.
            probes = (Claims(_EVERY_SLOT, _EVERY_SLOT * 0, exact) for exact in (True, False))
            found = await asyncio.gather(*(self.probe(claims, upto) for claims in probes))
            self._lacking = {number for each in found for number in each.lacking.tolist()}
            return self._lacking

        async def refresh() -> None:
            with suppress(Unavailable):
                await ask()

        if age_seconds > _LACKING_FRESH_SECONDS:
            return await ask()
        if (now := asyncio.get_running_loop().time()) > self._lacking_asked_at + _LACKING_FRESH_SECONDS:
            self._lacking_asked_at = now
            await asyncio.wait([spawn(refresh())], timeout=_LACKING_WAIT_SECONDS)
        return self._lacking

    def announce(self, segment: Segment, data: Bytes) -> None:
        """Send the claims while the segment is being stored, so that no later write waits for them."""
        self._batches.announce(segment, data)

    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        answers = await self._batches.rivals(Rivals(upto, number, segment), claims)
        return None if None in answers else sorted({met for each in answers for met in each or ()})

    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        found = []
        for step in self._divide(claims, upto):
            answers = await self._batches.probes([(part, probe) for part, probe, _ in step])
            for answer, (*_, places) in zip(answers, step, strict=True):
                if answer is None:
                    return None
                found.append(answer.matches(claims, places))
                if answer.lacking:
                    self._lacking.update(found[-1].lacking.tolist())
        return await _join(found)

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        """Every front sends a part's crowds to the same holder, so that the others stay quick."""

        async def ask(share: _Share) -> Matches:
            part, probe, places = share
            request = Crowd(
                self._incarnation, part.slots, probe, None if left_out is None else left_out.tolist()
            )
            nodes = self._peers.healthy_first(sorted(part.holders, key=lambda it: it.zone)[::-1], "index")
            attempts = (partial(protocol.CROWD.call, self._peers, node, request) for node in nodes)
            answer: Found = await first_answer(attempts, _CROWD_HEDGE_SECONDS)
            return answer.matches(claims, places)

        return await _join(
            [each for step in self._divide(claims, upto) for each in await map_limited(ask, step)]
        )

    def _divide(self, claims: Claims, upto: int) -> Iterator[list[_Share]]:
        """Steps of bounded size."""
        if len(self._parts) == 1 and len(claims.keys) <= protocol.PROBE_CLAIMS:
            yield [(self._parts[0], Probe.of(claims, upto), None)]
            return
        for start in range(0, len(claims.keys), protocol.PROBE_CLAIMS):
            owners = self._owners.take(claims.take(slice(start, start + protocol.PROBE_CLAIMS)).slots())
            divided = ((part, start + np.flatnonzero(owners == at)) for at, part in enumerate(self._parts))
            yield [(part, Probe.of(claims.take(own), upto), own) for part, own in divided if len(own)]


async def _join(parts: list[Matches]) -> Matches:
    return await offload(sum(each.addresses.nbytes for each in parts[1:]), Matches.join, parts)
