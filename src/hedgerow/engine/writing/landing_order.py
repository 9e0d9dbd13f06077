"""A write and a removal are dated in the order in which they land, though a time is a place in the log.

A commit's time is its last segment, so it must not land after a commit of the other kind that has a later one. Each
removal changes one key as it lands. A write lands only if that key is as it was before its last segment was appended.
Otherwise it appends one more, which has nothing but its place. Another key does the same for removals. Writes are many,
so only those change it that have met a removal which their branch lacks.
"""

from collections.abc import Collection
from typing import Literal, TypeAlias

import pyarrow as pa

from hedgerow.engine.core import Engine
from hedgerow.format.claims import Claims, claim_ids
from hedgerow.format.records import LAST_REMOVAL, LAST_RIVAL_WRITE

Kind: TypeAlias = Literal["write", "removal"]
MOST_DATES = 32
"""How often an attempt takes a later time before it starts again."""
_UNKNOWN = -1


class LandingOrder:
    """That of one draft, with its parts."""

    def __init__(self, engine: Engine) -> None:
        self.kind: Kind | None = "removal"
        """A merge without `prefer` makes neither."""
        self.noted: dict[int, int] = {}
        """For each segment that it appended, what `revision` gave before."""
        self._engine = engine
        self._recalled = engine.recall.landings

    @property
    def _watched(self) -> str:
        return LAST_REMOVAL if self.kind == "write" else LAST_RIVAL_WRITE

    async def revision(self) -> int:
        """One that the other kind's key has, or has had. Each attempt reads it, unless it guesses."""
        if self.kind and self._watched not in self._recalled:
            return await self._read()
        return self._recalled.get(self._watched, _UNKNOWN)

    async def _read(self) -> int:
        (entry,) = await self._engine.refs.get(self._watched)
        self._engine.recall.saw_landings({self._watched: entry})
        return self._recalled[self._watched]

    def guards(self, written: Collection[int]) -> dict[str, int]:
        return {self._watched: self.noted.get(max(written), _UNKNOWN)} if self.kind and written else {}

    async def changes(self, written: Collection[int], unseen_rivals: Collection[int]) -> tuple[str, ...]:
        """The keys that it changes as it lands."""
        if not (self.kind and written):
            return ()
        if self.kind == "removal":
            return (LAST_REMOVAL,)
        rivals = await self._engine.log.get(sorted(unseen_rivals))
        return (LAST_RIVAL_WRITE,) * any(each.may_remove for each in rivals.values())

    def landed(self, changes: Collection[str]) -> None:
        for key in changes:
            self._recalled.pop(key, None)

    async def is_overtaken(self, written: Collection[int]) -> bool:
        """Ask after a proposal has failed. A folder's queue is in this process, and has just read the key."""
        ask = self._read if self._engine.recall.seconds else self.revision
        return any([revision != await ask() for revision in self.guards(written).values()])


def idle_claims(engine: Engine, op_id: str) -> Claims:
    """One that nobody looks up."""
    return claim_ids(engine.store.archive_secret, pa.array([f"\t{op_id}"]))
