"""About how many bytes a version shows, by the log's entries alone."""

from collections import Counter

import numpy as np

from hedgerow.api.limits import key_column
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format import tree
from hedgerow.format.states import LIVE, ROWS
from hedgerow.util.tasks import map_limited

_Sums = Counter[tuple[str | None, bool]]
"""For the rows and for each producer, the bytes (True) and the cells (False) that are held."""


class ShownBytes:
    """For one version after another. It reads only the leaves in which each differs from the last."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._last: Version | None = None
        self._leaves: dict[int, _Sums] = {}
        self._total = _Sums()

    async def of(self, version: Version) -> int:
        """A row counts as its segment's mean. A value counts as its producer's, since some that are held are hidden."""
        if self._last:
            apart = await version.leaves_between(self._last)
        else:
            apart = sorted(
                {*await tree.differing_leaves(version.nodes, version.base.root, None), *version.tail_by_leaf}
            )
        for index, sums in zip(
            apart, await map_limited(lambda it: self._leaf(version, it), apart, 8), strict=True
        ):
            self._total.subtract(self._leaves.get(index, {}))
            self._total.update(sums)
            self._leaves[index] = sums
        self._last, total = version, self._total
        return total[None, True] + sum(
            total[name, True]
            * sum(version.count(key_column(name, key)) for key in keys)
            // max(total[name, False], 1)
            for name, keys in version.keys_by_producer().items()
        )

    async def _leaf(self, version: Version, index: int) -> _Sums:
        states, sums = await version.leaf(index), _Sums()
        numbers = np.flatnonzero(states & LIVE) + (index << tree.LEAF_BITS)
        for number, segment in (await self._engine.segments.entries(numbers.tolist())).items():
            state = int(states[number & tree.LEAF_MASK])
            if segment.producer is None:
                sums[None, True] += segment.data_bytes * (state & ROWS) // segment.size
            elif not segment.is_removal:
                sums[segment.producer, True] += segment.data_bytes
                sums[segment.producer, False] += segment.size * len(segment.keys)
        return sums
