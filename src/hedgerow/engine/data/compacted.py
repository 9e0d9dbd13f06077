"""Finding the compacted copies of small segments of rows. Whatever they lack is read from the segments."""

import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from typing import Literal, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hedgerow.engine.data.rowset import Runs
from hedgerow.errors import Unavailable
from hedgerow.format import bundle, records
from hedgerow.format.bundle import MEMBER, Copies, Copy
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK
from hedgerow.format.segment import Segment
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import Cache, map_eagerly

Fact: TypeAlias = Literal["width", "check"]

MANY = 16
"""A stretch's copies are looked for if a read meets this many of its segments, or runs in them."""
_RECORD_SECONDS = 5
_AT_ONCE = 8
_FIRST_NUMBER = 1 << 44
"""Copies get numbers from here on, which no log reaches. None is given twice in a process."""


class _Stretch(NamedTuple):
    members: NDArray[np.void]
    """By a number's place in the stretch. It is zero for a segment that is in no copy."""
    addresses: I64
    """Likewise, where its rows start in its copy."""
    entries: dict[int, Segment]
    """Those of the copies, by their numbers."""


class Compacted:
    def __init__(self, refs: Refs, objects: Objects, cache_bytes: int) -> None:
        self._refs = refs
        self._objects = objects
        self._records: Cache[dict[int, list[Copy]]] = Cache(cache_bytes // 4)
        self._stretches: Cache[_Stretch] = Cache(cache_bytes * 3 // 4)
        self._numbers = count(_FIRST_NUMBER)

    async def redirect(self, runs: Runs) -> tuple[Runs, dict[int, Segment]]:
        """The same rows, in copies where there are any, and the entries of those copies."""
        if len(runs.stored) < MANY:
            return runs, {}
        positions, numbers = runs.stored & POSITION_MASK, runs.stored >> POSITION_BITS
        small = np.flatnonzero((stops := positions + runs.lengths) <= bundle.MOST_ROWS)
        stored, entries = runs.stored.copy(), dict[int, Segment]()
        for found, among in await self._find(numbers[small]):
            at = small[among]
            at = at[stops[at] <= found.members["rows"][numbers[at] % bundle.STRETCH]]
            stored[at] = found.addresses[numbers[at] % bundle.STRETCH] + positions[at]
            entries |= found.entries
        return (runs._replace(stored=stored).fused() if entries else runs), entries

    async def facts(self, numbers: Sequence[int], name: Fact) -> dict[int, int]:
        """Of some of these segments, and their neighbours."""
        facts: dict[int, int] = {}
        for found, _ in await self._find(np.array(numbers)) if len(numbers) >= MANY else ():
            members = found.members[found.members["rows"] > 0]
            facts.update(zip(members["number"].tolist(), members[name].tolist(), strict=True))
        return facts

    async def avoid(self, runs: Runs) -> None:
        """Do without their copies until the records are read again. Some may have been replaced, or lost."""
        for index in np.unique((runs.stored >> POSITION_BITS) // bundle.STRETCH).tolist():
            await self._avoid(index)

    async def _find(self, numbers: I64) -> list[tuple[_Stretch, I64]]:
        """Each stretch that is worth it, with the indexes of its numbers."""
        order = np.argsort(stretches := numbers // bundle.STRETCH, kind="stable")
        bounds = np.flatnonzero(np.diff(stretches[order], prepend=-1, append=-1))
        groups = [order[bounds[at] : bounds[at + 1]] for at in np.flatnonzero(np.diff(bounds) >= MANY)]
        found = await map_eagerly(self._stretch, [int(stretches[it[0]]) for it in groups], _AT_ONCE)
        return [(stretch, group) for stretch, group in zip(found, groups, strict=True) if stretch]

    async def _stretch(self, index: int) -> _Stretch | None:
        async def read() -> tuple[_Stretch, int]:
            found = _Stretch(np.zeros(bundle.STRETCH, MEMBER), np.zeros(bundle.STRETCH, np.int64), {})
            for copy in copies:
                members = np.frombuffer(
                    await self._objects.get(copy.segment.object, copy.members_span()), MEMBER
                )
                at, rows = members["number"] % bundle.STRETCH, members["rows"].astype(np.int64)
                found.entries[number := next(self._numbers)] = copy.segment
                found.members[at], found.addresses[at] = (
                    members,
                    (number << POSITION_BITS) + rows.cumsum() - rows,
                )
            return found, found.members.nbytes + found.addresses.nbytes

        with suppress(Unavailable):
            if copies := (await self._record(bundle.compacted_key(index))).get(index, []):
                try:
                    return await self._stretches.load(tuple(it.segment.object for it in copies), read)
                except Unavailable:
                    await self._avoid(index)
        return None

    async def _avoid(self, index: int) -> None:
        with suppress(Unavailable):
            (await self._record(bundle.compacted_key(index))).pop(index, None)

    async def _record(self, key: str) -> dict[int, list[Copy]]:
        async def read() -> tuple[dict[int, list[Copy]], int]:
            (entry,), found = await self._refs.get(key), dict[int, list[Copy]]()
            for copy in records.decode(entry.value, type=Copies).copies if entry else ():
                found.setdefault(copy.stretch, []).append(copy)
            return found, 500 + 4 * len(entry.value if entry else b"")

        return await self._records.load((key, time.monotonic() // _RECORD_SECONDS), read)
