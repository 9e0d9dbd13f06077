"""The index as the engine sees it. Each question is put, whole, to the shares of one map."""

import asyncio
import copy
import math
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from contextvars import Context
from itertools import cycle
from typing import NamedTuple, Self, TypeVar

import numpy as np

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.holders import Holders
from hedgerow.cluster.indexing.protocol import Crowd, Found, Part, Probe, Rivals
from hedgerow.cluster.indexing.rounds import Announcer, Beat, Rounds
from hedgerow.cluster.map.record import Map, Share
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, SLOTS, Claims, Matches, divide, unsqueeze_matches
from hedgerow.format.index_runs import ARCHIVE_APART
from hedgerow.format.segment import Segment
from hedgerow.index.interface import ALL, Index, members
from hedgerow.storage.objects import Bytes
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import map_limited, offload, spawn

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# The shares of one map. A question is divided among them, and their answers are joined.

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


# ------------------------------------------------------------------------------------------------------------
# The index as the engine sees it. Each question is put, whole, to the shares of one map.

_MAP_SECONDS = 1
_LACKING_FRESH_SECONDS = 2
_LACKING_WAIT_SECONDS = 0.5
"""How long a caller waits for a new list of lost segments. That is long enough for a second holder to be asked."""
_APART_FRESH_SECONDS = 5
_LONGEST_GATHERING_SECONDS = 0.05
_EVERY_SLOT = np.arange(SLOTS, dtype=np.uint64)


class _Shares(Index):
    """Either the map's shares, or the archive's."""

    def __init__(
        self, peers: Peers, incarnation: str, announcer: Announcer, beat: Beat, of_archive: bool
    ) -> None:
        self._peers, self._live, self._incarnation = peers, peers.live, incarnation
        self._holders, self._announcer, self._beat = Holders(peers), announcer, beat
        self._among = protocol.archive_shares if of_archive else tuple[Share, ...]
        self._now = asyncio.get_running_loop().time
        self._division = self._live.derived(self._follow)
        self._tested: tuple[Share, ...] = ()
        """If this is one of `copies`, the holders of all those copies."""
        self._lacking: set[int] = set()
        self._lacking_asked_at = -math.inf

    def _follow(self, map: Map) -> Division:
        shares = self._among(map.index)
        return self._divided(
            [Part(it.slots, tuple(self._live.node(id) for id in it.holders)) for it in shares]
        )

    def _divided(self, parts: list[Part]) -> Division:
        rounds = Rounds(parts, self._peers, self._incarnation, self._holders, self._announcer, self._beat)
        return Division(self._peers, self._incarnation, parts, rounds)

    def copies(self) -> Mapping[str, Self]:
        parts, found = self._division().parts, {}

        def add(chosen: list[Part]) -> None:
            alone, division = copy.copy(self), self._divided(chosen)
            alone._division, alone._tested = lambda: division, self._among(self._live.map.index)
            found[f"the index on {', '.join(sorted({it.holders[0].name for it in chosen}))}"] = alone

        # A copy with one silent holder is passed over whole, so the silent ones go together.
        holders = {slots: self._peers.healthy_first(nodes, "index") for slots, nodes in parts}
        for turn in range(max(map(len, holders.values()))):
            add([Part(slots, (nodes[turn % len(nodes)],)) for slots, nodes in holders.items()])
        return found

    async def rebuild(self) -> None:
        """Have the holders compute their shares again from the log.

        Holders that were not tested may have copied what is wrong, so they rebuild too. They come last, or they could
        copy it again.
        """
        await self._ask(Division.rebuild)
        map = await self._live.fresh()
        tested = {(it.slots, id) for it in self._tested or self._among(map.index) for id in it.holders}
        for it in self._among((*map.index, *map.next_index)):
            nodes = [self._live.node(id) for id in it.holders if (it.slots, id) not in tested]
            await protocol.REBUILD.each(self._peers, nodes, protocol.Addressed(self._incarnation, it.slots))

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
        if (now := self._now()) > self._lacking_asked_at + _LACKING_FRESH_SECONDS:
            self._lacking_asked_at = now
            await asyncio.wait([spawn(refresh())], timeout=_LACKING_WAIT_SECONDS)
        return self._lacking

    async def met(self, number: int, segment: Segment, claims: Claims, upto: int) -> list[int] | None:
        return await self._ask(lambda it: it.met(number, segment, claims, upto))

    async def matches(self, claims: Claims, upto: int) -> Matches | None:
        if (found := await self._ask(lambda it: it.matches(claims, upto))) is not None:
            self._lacking.update(found.lacking.tolist())
        return found

    async def crowd(self, claims: Claims, upto: int, left_out: I64 | None) -> Matches:
        return await self._ask(lambda it: it.crowd(claims, upto, left_out))

    async def _ask(self, question: Callable[[Division], Awaitable[T]]) -> T:
        """Put a question to the map's shares. If it fails and the shares have moved, ask again."""
        while True:
            division = self._division()
            try:
                return await question(division)
            except Unavailable:
                with suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(_MAP_SECONDS):
                        await self._live.fresh()
                if self._division().parts == division.parts:
                    raise


class ClusterIndex(_Shares):
    def __init__(self, peers: Peers, incarnation: str) -> None:
        alike = (
            peers,
            incarnation,
            Announcer(peers),
            Beat(lambda: sum(len(it.holders) for it in peers.live.map.index)),
        )
        super().__init__(*alike, of_archive=False)
        self._archive = _Shares(*alike, of_archive=True)
        self._is_apart = False
        self._shared = 0, -math.inf
        """How far the archive was last known to be in the map's shares, and when."""
        self._division()

    def _follow(self, map: Map) -> Division:
        # An announcement is dropped unless its connection is open.
        nodes = [node for node in self._live.nodes.values() if node.index]
        Context().run(spawn, protocol.HELD.each(self._peers, nodes, None))
        return super()._follow(map)

    def copies(self) -> Mapping[str, Self]:
        found = super().copies()
        for each, archive in zip(found.values(), cycle(self._archive.copies().values())):
            each._archive = archive
        return found

    def announce(self, segment: Segment, data: Bytes) -> None:
        self._division()  # After a change of the map, this opens the new holders' connections.
        self._beat.note_announced(segment.object, now := self._now())
        self._announcer.announce(segment, data, self._beat.seconds(now))

    async def of_archive(self, refs: Refs, upto: int) -> Index:
        """The index that has the archive's keys up to this segment: the archive's own share once that has taken over,
        and otherwise this."""
        known, read_at = self._shared
        if not self._is_apart and (upto > known or self._now() > read_at + _APART_FRESH_SECONDS):
            if (await refs.get(ARCHIVE_APART))[0]:
                self._is_apart = True
            else:
                self._shared = max(upto, known), self._now()
        return self._archive if self._is_apart else self

    def gathering_seconds(self) -> float:
        return min(self._beat.seconds(self._now()), _LONGEST_GATHERING_SECONDS)
