"""`View`: a version that is read many times, and so remembers what it has worked out."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from hedgerow.engine.commits import Version
from hedgerow.engine.core import Engine
from hedgerow.engine.memo import Memo
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, Mask

_BYTES_PER_SEGMENT = 2
_BYTES_PER_COLUMN = 200


class View(Version):
    _leaf_rows: dict[int, int] | None = None

    @classmethod
    async def at(cls, engine: Engine, commit_id: str) -> Version:
        if (view := engine.views.get(commit_id)) is None:
            version = await engine.commits.version(commit_id)
            view = cls(version.nodes, version.manifest, version.base)
            size_bytes = view.manifest.last * _BYTES_PER_SEGMENT + len(view.base.types) * _BYTES_PER_COLUMN
            engine.views.put(commit_id, view, size_bytes + (64 << 10))
        return view

    async def are_live(self, numbers: I64 | Iterable[int]) -> Mask:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        return (await self._live.get(wanted)).astype(bool)

    async def leaf_rows(self) -> dict[int, int]:
        if self._leaf_rows is None:
            self._leaf_rows = await super().leaf_rows()
        return self._leaf_rows

    @cached_property
    def _live(self) -> Memo:
        async def find(numbers: list[int]) -> dict[int, int]:
            live = await Version.are_live(self, numbers)
            return dict(zip(numbers, live.tolist(), strict=True))

        return Memo(find, np.int8)


async def addresses_at(version: Version, positions: I64) -> I64:
    """The addresses of the rows at these ascending positions of the scan order."""
    leaves = await version.leaf_rows()
    indexes, ends = list(leaves), np.cumsum(list(leaves.values()))
    bounds = [0, *positions.searchsorted(ends).tolist()]
    addresses = np.empty(len(positions), np.int64)
    for at in np.flatnonzero(np.diff(bounds)).tolist():
        rows = await version.leaf(indexes[at]) & tree.ROWS
        firsts = np.cumsum(rows) - rows + (ends[at] - leaves[indexes[at]])
        part = positions[bounds[at] : bounds[at + 1]]
        shifts = (np.arange(len(rows)) + (indexes[at] << tree.LEAF_BITS) << POSITION_BITS) - firsts
        counts = np.diff(part.searchsorted(firsts), append=len(part))
        addresses[bounds[at] : bounds[at + 1]] = part + np.repeat(shifts, counts)
    return addresses
