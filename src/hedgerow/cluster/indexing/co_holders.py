"""The holders of a share, as one that is still copying its stored runs sees them.

If none has the runs, each takes some of the slots. It fetches those first, and the others pass it their questions about
them. So the first answer waits for a third of the bytes. Any holder can answer for any slot, so only speed depends on
their agreeing.
"""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, TypeAlias

import numpy as np
from msgspec import Struct

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing.protocol import ARCHIVE, Addressed, archive_shares
from hedgerow.cluster.replicas.throttle import MAKE_WAY
from hedgerow.errors import Unavailable
from hedgerow.format.claims import I64, Claims, Matches, Squeezed
from hedgerow.index.interface import ALL, Slots, members
from hedgerow.index.run import Sought
from hedgerow.index.shard import Shard, Written
from hedgerow.storage.hedging import first_answer
from hedgerow.util.tasks import abandon, map_limited, spawn

_Answers: TypeAlias = tuple[list[list[int] | None], list[Matches | None]]

_NEARLY_ALL = 0.9
_WHOLE_FRACTION = 0.99
"""Of the runs' bytes. A holder that has so much is dealt all slots, and questions then wait for what it lacks."""
_AHEAD_FRACTION, _BEHIND_RATIO = 0.3, 0.25
"""Once a holder has the first, the deal takes in nobody new, who would have to fetch slots that others have already.
A holder that comes late finds that deal by leaving out those with less than the second times as much."""
_ASKING_SECONDS = 0.5
_FAILED_SECONDS = 2
"""A holder that fails a question is dealt nothing for so long."""
_PATIENCE_SECONDS = 8
"""If the holder whose slots they are neither answers nor gets further for so long, this one fetches them too."""

logger = logging.getLogger(__name__)


class Progress(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    reached: int
    """How far it can answer."""
    missing_bytes: int
    """Of the stored runs that it uses."""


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
PROGRESS = Method[Addressed, Progress]("index", "progress")


class CoHolders:
    def __init__(self, peers: Peers, incarnation: str, share: Slots) -> None:
        self._peers, self._live, self._incarnation, self._share = peers, peers.live, incarnation, share
        self.others: dict[str, Slots] = {}
        """By id, the slots that this holder leaves to the others."""
        self.has_whole_one = False
        self._takers: list[str] = []
        self._progress: dict[str, Progress] = {}
        """By id, the last word of each that answers."""
        self._failed_until: dict[str, float] = {}

    @property
    def own(self) -> Slots:
        return (self._share or ALL) & ~sum(self.others.values())

    async def deal(self, last: int, size_bytes: int, own: Progress) -> None:
        """Divide the slots among the holders that answer, or among the whole ones, if there are any.

        The stored runs reach to the segment `last`, and have this size.
        """

        async def ask(id: str) -> None:
            """A holder that is only slow keeps its slots, or all would fetch them just when the links are full."""
            try:
                async with asyncio.timeout(_ASKING_SECONDS):
                    asked = Addressed(self._incarnation, self._share)
                    self._progress[id] = await PROGRESS.call(self._peers, self._live.node(id), asked)
            except TimeoutError:
                self._progress.setdefault(id, Progress(0, 0))
            except Unavailable:
                self._progress.pop(id, None)

        def copied(it: Progress) -> float:
            return max(1 - it.missing_bytes / size_bytes, 0) if it.reached >= _NEARLY_ALL * last else 0

        me, shares = self._live.me.id, self._live.map.index
        shares = archive_shares(shares) if self._share == ARCHIVE else shares
        ids = [id for it in shares if it.slots == self._share for id in it.holders]
        now = asyncio.get_running_loop().time()
        asked = [id for id in ids if id != me and now >= self._failed_until.get(id, 0)]
        await map_limited(ask, asked)
        fractions = {
            id: copied(it)
            for id in ids
            if (it := own if id == me else id in asked and self._progress.get(id))
        }
        whole = [id for id, it in fractions.items() if id != me and it >= _WHOLE_FRACTION]
        takers = self._takers = whole or self._among_copiers(fractions)
        dealt = zip(takers, np.array_split(members(self._share or ALL), max(len(takers), 1)), strict=False)
        others = {id: sum(1 << it for it in slots.tolist()) for id, slots in dealt if id != me}
        if others != self.others:
            names = ", ".join(self._live.node(id).name for id in takers)
            logger.info(
                "the index's share %08x is dealt among %s: %s",
                self._share,
                "the whole" if whole else "those that copy",
                names,
            )
        self.others, self.has_whole_one = others, bool(whole) or me not in ids

    def end(self) -> None:
        """This holder has its copy, or has given it up."""
        self.others, self._takers = {}, []

    def _among_copiers(self, fractions: Mapping[str, float]) -> list[str]:
        """Who takes slots, given the fraction that each has copied."""
        if (best := max(fractions.values(), default=0)) < _AHEAD_FRACTION:
            return list(fractions)
        kept = [id for id in self._takers if id in fractions]
        return kept or [id for id, it in fractions.items() if it >= best * _BEHIND_RATIO]

    async def outwait(self, id: str, call: asyncio.Future[_Answers], upto: int) -> None:
        """Until the call ends, or that holder gets no nearer to answering it."""
        while True:
            before = self._progress.get(id)
            if (await asyncio.wait([call], timeout=_PATIENCE_SECONDS))[0] or not (
                it := self._progress.get(id)
            ):
                return
            if not before or (
                it.missing_bytes >= before.missing_bytes and min(it.reached, upto) <= before.reached
            ):
                return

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
            met, found = await PASS_ON.call(self._peers, self._live.node(id), asked)
        except Unavailable:
            self._failed_until[id] = asyncio.get_running_loop().time() + _FAILED_SECONDS
            raise
        return met, [None if it is None else _matches(it) for it in found]


class SharingShard(Shard):
    def __init__(self, co_holders: CoHolders, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self._co_holders = co_holders

    async def answer(self, upto: int, written: Sequence[Written], probes: Sequence[Claims]) -> _Answers:
        alone = super().answer
        if not (others := self._co_holders.others):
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
            rivals, matches = await (self._ask_other(id, *asked) if id else alone(*asked))
            for at, numbers in zip(of_written, rivals, strict=True):
                met[at].append(numbers)
            for (at, places), it in zip(of_probes.items(), matches, strict=True):
                found[at].append(it and it._replace(queries=places[it.queries]))

        await map_limited(ask, [("", self._co_holders.own), *others.items()])
        return (
            [None if None in each else sorted({n for it in each for n in it or ()}) for each in met],
            [Matches.join([it for it in each if it]) if all(each) else None for each in found],
        )

    async def _ask_other(
        self, id: str, upto: int, written: Sequence[Written], probes: Sequence[Claims]
    ) -> _Answers:
        call = spawn(self._co_holders.pass_on(id, upto, written, probes))
        try:
            await self._co_holders.outwait(id, call, upto)
            return await first_answer([lambda: call, partial(super().answer, upto, written, probes)], 0)
        finally:
            abandon([call])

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
