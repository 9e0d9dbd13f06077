"""`View`: a version that is read many times, and so remembers what it has worked out."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from hedgerow.engine.core import Engine
from hedgerow.engine.data.memo import Memo
from hedgerow.engine.data.rowset import ranges
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.version import Version
from hedgerow.errors import HedgerowError
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, grouped
from hedgerow.format.states import CHECK_SHIFT, MASKED, ROWS, check_of

_BYTES_PER_SEGMENT = 4
_BYTES_PER_COLUMN = 200


@dataclass(frozen=True)
class View(Version):
    """Before a segment is first read, it checks that the log's entry is the one that the commit vouches for."""

    segments: Segments
    _leaf_rows: dict[int, int] = field(default_factory=dict)

    @classmethod
    async def at(cls, engine: Engine, commit_id: str) -> Version:
        if (view := engine.views.get(commit_id)) is None:
            version = await engine.commits.version(commit_id)
            view = cls(version.nodes, version.manifest, version.base, version.shared, engine.segments)
            size_bytes = view.manifest.last * _BYTES_PER_SEGMENT + len(view.shared.types) * _BYTES_PER_COLUMN
            engine.views.put(commit_id, view, size_bytes + (64 << 10))
        return view

    async def states(self, numbers: I64 | Iterable[int]) -> I64:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        return await self._states.get(wanted)

    async def leaf_rows(self) -> dict[int, int]:
        if not self._leaf_rows:
            self._leaf_rows.update(await super().leaf_rows())
        return self._leaf_rows

    @cached_property
    def _states(self) -> Memo:
        async def find(numbers: list[int]) -> dict[int, int]:
            states = dict(zip(numbers, (await Version.states(self, numbers)).tolist(), strict=True))
            checks = {n: state >> CHECK_SHIFT for n, state in states.items() if state >> CHECK_SHIFT}
            for number, segment in (await self.segments.entries(list(checks))).items():
                if check_of(segment.object) != checks[number]:
                    raise HedgerowError(
                        f"the store is damaged: segment {number} of its log is not the one that the commit holds"
                    )
            return states

        return Memo(find, np.int64)


async def addresses_at(version: Version, positions: I64) -> I64:
    """The addresses of the rows at these ascending positions of the scan order."""
    leaves = await version.leaf_rows()
    indexes, ends = list(leaves), np.cumsum(list(leaves.values()))
    bounds = [0, *positions.searchsorted(ends).tolist()]
    addresses = np.empty(len(positions), np.int64)
    for at in np.flatnonzero(np.diff(bounds)).tolist():
        rows = await version.leaf(indexes[at]) & ROWS
        stops, before = np.cumsum(rows), ends[at] - leaves[indexes[at]]
        part = positions[bounds[at] : bounds[at + 1]] - before
        is_sparse = len(part) < len(rows)
        places = stops.searchsorted(part, "right") if is_sparse else np.arange(len(rows))
        shifts = (places + (indexes[at] << tree.LEAF_BITS) << POSITION_BITS) - stops[places] + rows[places]
        if not is_sparse:
            shifts = np.repeat(shifts, np.diff(part.searchsorted(stops), prepend=0))
        addresses[bounds[at] : bounds[at + 1]] = part + shifts
    # So far, a position counts only the rows that the version holds of the segment.
    masked = np.flatnonzero(await version.states(addresses >> POSITION_BITS) & MASKED)
    for number, own in grouped(addresses[masked] >> POSITION_BITS):
        held = await held_positions(version, number)
        addresses[masked[own]] = held[addresses[masked[own]] & POSITION_MASK] + (number << POSITION_BITS)
    return addresses


async def held_positions(version: Version, number: int) -> I64:
    cuts = await version.cuts(number)
    return ranges(cuts[::2], cuts[1::2] - cuts[::2])
