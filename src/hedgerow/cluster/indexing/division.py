"""The shares of one map. A question is divided among them, and their answers are joined."""

import asyncio
from collections.abc import Iterator
from functools import partial
from typing import TypeAlias

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.batches import Batches, Beat
from hedgerow.cluster.indexing.holders import Holders
from hedgerow.cluster.indexing.protocol import Crowd, Found, Part, Probe, Rivals
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, SLOTS, Claims, Matches
from hedgerow.format.segment import Segment
from hedgerow.index.slots import ALL, members
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.objects import Bytes
from hedgerow.util.tasks import map_limited, offload

_Share: TypeAlias = tuple[Part, Probe, I64 | None]
"""A part's share of some claims, and where those lie among them all."""

_CROWD_HEDGE_SECONDS = 1.5


class Division:
    def __init__(
        self, peers: Peers, holders: Holders, parts: list[Part], incarnation: str, beat: Beat
    ) -> None:
        if sum(part.slots for part in parts) != ALL:
            raise Unavailable("the cluster's map does not place all of the index")
        self._peers, self._incarnation = peers, incarnation
        self.parts = parts
        self._batches = Batches(peers, holders, parts, incarnation, beat)
        self._owners = np.zeros(SLOTS, np.uint8)
        """For each slot, the position of its part."""
        for position, part in enumerate(parts):
            self._owners[members(part.slots)] = position

    async def rebuild(self) -> None:
        await asyncio.gather(
            *(
                protocol.REBUILD.call(self._peers, node, protocol.Addressed(self._incarnation, slots))
                for slots, holders in self.parts
                for node in holders
            )
        )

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
        return await _join(found)

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        """Every front sends a part's crowds to the same holder, so that the others stay quick."""

        async def ask(share: _Share) -> Matches:
            part, probe, places = share
            request = Crowd(
                self._incarnation,
                part.slots,
                probe,
                None if left_out is None else left_out.tolist(),
                self._peers.live.map.voters_term,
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
        if len(self.parts) == 1 and len(claims.keys) <= protocol.PROBE_CLAIMS:
            yield [(self.parts[0], Probe.of(claims, upto), None)]
            return
        for start in range(0, len(claims.keys), protocol.PROBE_CLAIMS):
            owners = self._owners.take(claims.take(slice(start, start + protocol.PROBE_CLAIMS)).slots())
            divided = ((part, start + np.flatnonzero(owners == at)) for at, part in enumerate(self.parts))
            yield [(part, Probe.of(claims.take(own), upto), own) for part, own in divided if len(own)]


async def _join(parts: list[Matches]) -> Matches:
    return await offload(sum(each.addresses.nbytes for each in parts[1:]), Matches.join, parts)
