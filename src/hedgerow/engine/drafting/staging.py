"""Storing a segment, giving it its place and time in the log, and finding its rivals."""

import time
from collections.abc import Collection, Iterable, Mapping
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.engine.coordination.lease import SILENCE_SECONDS
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.landing.reservation import WATCH_SECONDS, Notice, outlast_notice
from hedgerow.engine.operations.operation import Attempt, Stale, outcomes
from hedgerow.format import segment as segments
from hedgerow.format.claims import I64, NO_SEGMENTS, Claims, claim_ids
from hedgerow.format.derivations import Derivation
from hedgerow.format.records import LAST_REMOVAL, LAST_RIVAL_WRITE, decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import Entry
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# Making the times of writes and removals agree with the order in which they land. That takes work, because a
# time is a place in the log, which is taken before landing.
#
# A commit's time is its last segment, so it must not land after a commit of the other kind that has a later one. Each
# removal changes one key as it lands. A write lands only if that key is as it was before its last segment was
# appended. Otherwise it appends one more, which has nothing but its place. Another key does the same for removals.
# Writes are many, so only those change it that have met a removal of their own cells which is still under way.
#
# One that is overtaken again and again leaves a notice in the key that the other kind watches, and those wait for it.
# Writes that would change no key cannot overtake it, and go on.

Kind: TypeAlias = Literal["write", "removal"]
MOST_DATES = 32
"""How often an attempt takes a later time before it starts again."""
_PATIENT_DATES = 2
"""How often it does so before it asks the others to wait."""
_UNKNOWN = -1


class LandingOrder:
    """That of one draft, with its parts."""

    def __init__(self, attempt: Attempt, kind: Kind | None = "removal") -> None:
        self.kind = kind
        """A merge without `prefer` makes neither."""
        self.noted: dict[int, int] = {}
        """For each segment that it appended, what `revision` gave before."""
        self._attempt, self._engine = attempt, attempt.engine
        self._recalled = attempt.engine.recall.landings
        self._overtaken_at: list[float] = []
        self._has_met_removal = False

    @property
    def _watched(self) -> str:
        return LAST_REMOVAL if self.kind == "write" else LAST_RIVAL_WRITE

    @property
    def _own(self) -> str:
        return LAST_RIVAL_WRITE if self.kind == "write" else LAST_REMOVAL

    @property
    def _holds_back(self) -> bool:
        return len(self._overtaken_at) > _PATIENT_DATES

    @property
    def _gives_way(self) -> bool:
        """If both kinds have notices, the write goes first. Otherwise each new notice would overtake the other."""
        return self.kind == "removal" or (self._has_met_removal and not self._holds_back)

    async def revision(self) -> int:
        """One that the other kind's key has, or has had. Each attempt reads it, unless it guesses."""
        if not self.kind:
            return _UNKNOWN
        entry = self._recalled.get(self._watched) or await self._read()
        while entry.value and self._gives_way:
            await self._wait_for(entry)
            entry = await self._read()
        return entry.revision

    async def _read(self) -> Entry:
        (entry,) = await self._engine.refs.get(self._watched)
        self._engine.recall.saw_landings({self._watched: entry})
        return self._recalled[self._watched]

    async def _wait_for(self, posted: Entry) -> None:
        """This holds up every branch, so a holder that is silent is soon given up."""
        refs = self._engine.refs
        await outlast_notice(refs, decode(posted.value, type=Notice), lambda: True, SILENCE_SECONDS)
        await refs.commit({self._watched: posted.revision}, {self._watched: b""})

    def guards(self, written: Collection[int]) -> dict[str, int]:
        return {self._watched: self.noted.get(max(written), _UNKNOWN)} if self.kind and written else {}

    async def changes(self, written: Collection[int], unseen_rivals: Collection[int]) -> tuple[str, ...]:
        """The keys that it changes as it lands."""
        if not (self.kind and written):
            return ()
        if self.kind == "removal" or self._holds_back:
            return (self._own,)
        rivals = await self._engine.log.get(sorted(unseen_rivals))
        self._has_met_removal = await self._are_under_way(
            [each for each in rivals.values() if each.may_remove]
        )
        if self._has_met_removal:
            await self.revision()
        return (self._own,) * self._has_met_removal

    async def _are_under_way(self, removals: list[Segment]) -> bool:
        """One that has its answer cannot land after this draft."""
        try:
            op_ids = sorted({each.op_id for each in await self._engine.segments.headers(removals)})
        except Lost:  # One is garbage, and was collected meanwhile.
            return True
        return bool(op_ids) and any(each is None for each in await outcomes(self._engine, op_ids))

    async def is_overtaken(self, written: Collection[int]) -> bool:
        """Ask after a proposal has failed. A folder's queue is in this process, and has just read the key."""
        if not (guards := self.guards(written)):
            return False
        known = None if self._engine.recall.seconds else self._recalled.get(self._watched)
        if guards[self._watched] == (known or await self._read()).revision:
            return False
        self._overtaken_at.append(time.monotonic())
        if self._holds_back:
            seconds = WATCH_SECONDS + self._overtaken_at[-1] - self._overtaken_at[0]
            notice = Notice(self._attempt.intent.op_id, self._attempt.lease, seconds)
            await self._engine.refs.commit({}, {self._own: encode(notice)})
            await self._read()
        return True

    def landed(self, changes: Collection[str]) -> None:
        for key in changes:
            self._recalled.pop(key, None)


def idle_claims(engine: Engine, op_id: str) -> Claims:
    """One that nobody looks up."""
    return claim_ids(engine.store.archive_secret, pa.array([f"\t{op_id}"]))


# ------------------------------------------------------------------------------------------------------------
# Storing a segment, giving it its place in the log, and finding its rivals.


class Staged(NamedTuple):
    """A segment that the operation has put in the log. It is garbage unless it is kept."""

    number: int
    segment: Segment
    rivals: I64


async def stage(
    attempt: Attempt,
    fence: Fence,
    order: LandingOrder,
    last: int,
    producer: str | None,
    keys: Iterable[str],
    columns: Mapping[str, values.Column],
    claims: Claims,
    is_removal: bool = False,
    derivation: Derivation | None = None,
    known_rivals: I64 | None = None,
) -> Staged:
    """Store a segment, append it to the log and find its rivals. `last` is the last segment of the version on which the
    operation plans."""
    engine = attempt.engine
    size_bytes = sum([column.get_total_buffer_size() for column in columns.values()])
    args = fence.epoch, attempt.intent.op_id, producer, tuple(keys), columns, claims, is_removal
    made_at = (await engine.now()).timestamp()
    segment, data, packed = await offload(
        size_bytes, segments.encode, *args, engine.objects, made_at, derivation
    )
    if token := attempt.intent.permit.token:
        segment = replace(segment, token=token)
    engine.index.announce(segment, packed)
    await engine.objects.put(segment.object, data)
    del data, packed
    revision = await order.revision()
    if (number := await engine.committer.append(segment, fence)) is None:
        raise Stale
    order.noted[number] = revision
    engine.log.remember(number, segment)
    if known_rivals is not None:
        return Staged(number, segment, known_rivals)
    met = await engine.index.overlapping(number, segment, claims, max(number - 1, last))
    if not met or met == [number]:
        return Staged(number, segment, NO_SEGMENTS)
    return Staged(number, segment, await rivals(engine, number, segment, np.array(met, np.int64)))


async def rivals(engine: Engine, number: int, segment: Segment, met: I64) -> I64:
    """Those of the segments that a probe for this one's claims met which have one of its keys."""
    met = met.compress(met != number)
    if segment.claims_ids or not len(met):
        return met
    keys = set(segment.keys)
    others = (await engine.log.get(met.tolist())).items()
    found = [
        n for n, other in others if other.producer == segment.producer and not keys.isdisjoint(other.keys)
    ]
    return np.array(found, np.int64)
