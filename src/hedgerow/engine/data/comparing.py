"""Comparing what is stored at pairs of addresses."""

from collections.abc import Collection

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Segments
from hedgerow.format import payloads
from hedgerow.format.claims import I64, Mask
from hedgerow.util.pace import pace
from hedgerow.util.tasks import offload


async def differ(
    segments: Segments, here: I64, there: I64, names: Collection[str] | None, are_attached: bool
) -> Mask:
    """Which pairs hold different things in these columns, or else in any. Address 0 is absent, which a null is not."""
    differs: Mask = (here == 0) != (there == 0)
    pairs = np.flatnonzero((here != there) & ~differs)
    async for group, mine in layouts.read(segments, here[pairs], names, widens=not are_attached):
        async for at, other in layouts.read(segments, there[pairs[group]], names, widens=not are_attached):
            absent, own = pa.nulls(len(at)), pairs[group[at]]
            paired = mine if len(at) == len(group) else {name: c.take(at) for name, c in mine.items()}
            sides = payloads.comparable(paired, other)
            async for name in pace.each({*sides[0], *sides[1]}):
                ours, theirs = (side.get(name, absent) for side in sides)
                differs[own] |= await offload(ours.nbytes, values.differ, ours, theirs, are_attached)
    return differs
