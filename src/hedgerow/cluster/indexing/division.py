"""The shares of one map. A question is divided among them, and their answers are joined."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.protocol import Crowd, Found, Part, Probe, Rivals
from hedgerow.cluster.indexing.rounds import Rounds
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, SLOTS, Claims, Matches, divide, unsqueeze_matches
from hedgerow.format.segment import Segment
from hedgerow.index.slots import ALL, members
from hedgerow.util.tasks import map_limited, offload

_CROWD_HEDGE_SECONDS = 1.5
_MOST_GROWTH = 8
"""About how much larger matches usually get when they are unsqueezed."""


class _Portion(NamedTuple):
    """What one part is asked of some claims."""

    part: Part
    probe: Probe
    start: int
    places: bytes
    """Where the probe's claims lie among them all: 16 bits for each, counted from `start`."""


class Division:
    def __init__(self, peers: Peers, incarnation: str, parts: list[Part], rounds: Rounds) -> None:
        if sum(part.slots or ALL for part in parts) != ALL:
            raise Unavailable("the cluster's map does not place all of the index")
        self._peers, self._incarnation = peers, incarnation
        self.parts = parts
        self._rounds = rounds
        owners = {slot: at for at, part in enumerate(parts) for slot in members(part.slots or ALL)}
        self._owners = bytes(owners[slot] for slot in range(SLOTS))
        """For each slot, the position of its part."""

    async def rebuild(self) -> None:
        await asyncio.gather(
            *(
                protocol.REBUILD.call(self._peers, node, protocol.Addressed(self._incarnation, slots))
                for slots, holders in self.parts
                for node in holders
            )
        )

    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        answers = await self._rounds.rivals(Rivals(upto, number, segment), claims)
        return None if None in answers else sorted({met for each in answers for met in each or ()})

    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        found = []
        for step in self._divide(claims, upto):
            answers = await self._rounds.probes([(it.part, it.probe) for it in step])
            for portion, answer in zip(step, answers, strict=True):
                if answer is None:
                    return None
                found.append((portion, answer))
        return await _join(claims, found)

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        """Ask about claims that met a crowd. Every front sends a part's to the same holder, so that the others stay
        quick."""

        async def ask(portion: _Portion) -> tuple[_Portion, Found]:
            part, probe, *_ = portion
            request = Crowd(
                self._incarnation,
                part.slots,
                probe,
                None if left_out is None else left_out.tolist(),
                self._peers.live.map.voters_term,
            )
            nodes = sorted(part.holders, key=lambda it: it.zone)[::-1]
            return portion, await protocol.CROWD.first(self._peers, nodes, request, _CROWD_HEDGE_SECONDS)

        steps = self._divide(claims, upto)
        return await _join(claims, [each for step in steps for each in await map_limited(ask, step)])

    def _divide(self, claims: Claims, upto: int) -> Iterator[list[_Portion]]:
        """Divide claims among the parts, in steps of bounded size."""
        for start in range(0, len(claims.keys), protocol.PROBE_CLAIMS):
            some = claims.take(slice(start, start + protocol.PROBE_CLAIMS))
            yield [
                _Portion(self.parts[at], Probe(upto, claims.exact, keys, details), start, places)
                for at, keys, details, places in divide(some, self._owners)
            ]


async def _join(asked: Claims, found: list[tuple[_Portion, Found]]) -> Matches:
    squeezed = [(answer.squeezed, it.start, it.places) for it, answer in found]
    size_bytes = sum([len(each[0]) for each in squeezed]) * _MOST_GROWTH
    matches = await offload(size_bytes, unsqueeze_matches, squeezed, asked)
    if rests := [it.rest() for _, it in found if it.twins or it.unlisted or it.lacking]:
        return Matches(*matches[:3], *Matches.join(rests)[3:])
    return matches
