"""The holders of a share, as one that is still copying its stored runs sees them.

If none has the runs, each takes some of the slots. It fetches those first, and the others pass it their questions about
them. So the first answer waits for a third of the bytes. Any holder can answer for any slot, so only speed depends on
their agreeing.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeAlias

import numpy as np
from msgspec import Struct

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import ARCHIVE, HELD, Addressed, archive_shares
from hedgerow.cluster.replicas.haste import MAKE_WAY
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, Claims, Matches, Squeezed
from hedgerow.index.run import Sought
from hedgerow.index.shard import Shard, Written
from hedgerow.index.slots import ALL, Slots, members
from hedgerow.storage.hedging import first_answer
from hedgerow.util.tasks import map_limited

_Answers: TypeAlias = tuple[list[list[int] | None], list[Matches | None]]

_NEARLY_ALL = 0.9
_ASKING_SECONDS = 0.5
_PATIENCE_SECONDS = 8
"""After so long without the answer of the holder whose slots they are, this one fetches them too."""


class _Claims(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    keys: bytes
    details: bytes
    exact: bool

    @classmethod
    def of(cls, claims: Claims) -> "_Claims":
        return cls(claims.keys.tobytes(), claims.details.tobytes(), claims.exact)

    def claims(self) -> Claims:
        return Claims(np.frombuffer(self.keys, np.uint64), np.frombuffer(self.details, np.uint64), self.exact)


class Passed(Addressed, array_like=True, gc=False, forbid_unknown_fields=True):
    """The arguments of `Shard.answer`."""

    voters_term: int
    upto: int
    written: list[tuple[str, _Claims, int]]
    probes: list[_Claims]


Returned: TypeAlias = tuple[list[list[int] | None], list[list[bytes] | None]]
"""Its answer, with the bytes of each column of the matches."""
PASS_ON = Method[Passed, Returned]("index", "pass_on")


class Fellows:
    def __init__(self, peers: Peers, incarnation: str, share: Slots) -> None:
        self._peers, self._live, self._incarnation, self._share = peers, peers.live, incarnation, share
        self.others: dict[str, Slots] = {}
        """By id, the slots that this holder leaves to the others."""
        self.has_whole_one = False

    @property
    def own(self) -> Slots:
        return (self._share or ALL) & ~sum(self.others.values())

    async def deal(self, last: int) -> None:
        """Divide the slots among the holders that answer, or among those that have the log up to `last`, if any do."""

        async def position(id: str) -> int | None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_ASKING_SECONDS):
                    return (await HELD.call(self._peers, self._live.node(id), None)).get(self._share)
            return None

        me, shares = self._live.me.id, self._live.map.index
        shares = archive_shares(shares) if self._share == ARCHIVE else shares
        ids = [id for it in shares if it.slots == self._share for id in it.holders]
        asked = [id for id in ids if id != me and not self._peers.is_avoided(self._live.node(id), "index")]
        positions = {
            id: it for id, it in zip(asked, await map_limited(position, asked), strict=True) if it is not None
        }
        whole = [id for id, it in positions.items() if it >= _NEARLY_ALL * last]
        takers, slots = (
            whole or [id for id in ids if id == me or id in positions],
            members(self._share or ALL),
        )
        dealt = zip(takers, np.array_split(slots, max(len(takers), 1)), strict=False)
        self.others = {id: sum(1 << it for it in own.tolist()) for id, own in dealt if id != me}
        self.has_whole_one = bool(whole) or me not in ids

    async def hold_up_repair(self) -> None:
        """For a moment, on all machines."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_ASKING_SECONDS):
                await MAKE_WAY.each(self._peers, [it for it in self._live.active() if it.storage], None)

    async def pass_on(
        self, id: str, upto: int, written: Sequence[Written], probes: Sequence[Claims]
    ) -> _Answers:
        asked = Passed(
            self._incarnation,
            self._share,
            self._live.map.voters_term,
            upto,
            [(name, _Claims.of(_plain(claims)), last) for name, claims, last in written],
            list(map(_Claims.of, probes)),
        )
        try:
            met, found = await PASS_ON.call(self._peers, node := self._live.node(id), asked)
        except Unavailable:
            self._peers.avoid(node, "index")
            raise
        return met, [None if it is None else _matches(it) for it in found]


class SharingShard(Shard):
    def __init__(self, fellows: Fellows, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self._fellows = fellows

    async def answer(self, upto: int, written: Sequence[Written], probes: Sequence[Claims]) -> _Answers:
        alone = super().answer
        if not (others := self._fellows.others):
            return await alone(upto, written, probes)
        met, found = [list[list[int] | None]() for _ in written], [list[Matches | None]() for _ in probes]

        claims = [_plain(it.claims) for it in written]

        async def ask(taker: tuple[str, Slots]) -> None:
            id, slots = taker
            of_written, of_probes = _within(slots, claims), _within(slots, probes)
            if not (of_written or of_probes):
                return
            asked = (
                upto,
                [written[at]._replace(claims=claims[at].take(it)) for at, it in of_written.items()],
                [probes[at].take(it) for at, it in of_probes.items()],
            )
            tries = [partial(self._fellows.pass_on, id, *asked)] if id else []
            rivals, matches = await first_answer([*tries, partial(alone, *asked)], _PATIENCE_SECONDS)
            for at, numbers in zip(of_written, rivals, strict=True):
                met[at].append(numbers)
            for (at, places), it in zip(of_probes.items(), matches, strict=True):
                found[at].append(it and it._replace(queries=places[it.queries]))

        await map_limited(ask, [("", self._fellows.own), *others.items()])
        return (
            [None if None in each else sorted({n for it in each for n in it or ()}) for each in met],
            [Matches.join([it for it in each if it]) if all(each) else None for each in found],
        )

    async def answer_passed(self, asked: Passed) -> Returned:
        """It passes nothing further."""
        written = [Written(name, sought.claims(), last) for name, sought, last in asked.written]
        met, found = await super().answer(asked.upto, written, [it.claims() for it in asked.probes])
        return met, [None if it is None else [column.tobytes() for column in it] for it in found]


def _plain(sought: Sought) -> Claims:
    return sought.claims() if isinstance(sought, Squeezed) else sought


def _within(slots: Slots, asked: Sequence[Claims]) -> dict[int, I64]:
    """For each that has claims in these slots, their places."""
    places = (np.flatnonzero(np.int64(slots) >> it.slots() & 1) for it in asked)
    return {at: it for at, it in enumerate(places) if len(it)}


def _matches(columns: list[bytes]) -> Matches:
    queries, details, addresses, twins, *rest = (np.frombuffer(it, np.int64) for it in columns)
    return Matches(queries, details.view(np.uint64), addresses, twins.reshape(2, -1), *rest)
