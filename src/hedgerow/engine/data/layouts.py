"""Reading and comparing stored rows and values in the types that they were stored in, a bounded part at a time."""

from collections.abc import AsyncIterator, Collection, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data.segments import Segments, Types
from hedgerow.format import payloads
from hedgerow.format.claims import I64, POSITION_BITS, Mask, grouped
from hedgerow.format.payloads import APART
from hedgerow.format.segment import TARGET_BYTES, decode_type, part_bounds
from hedgerow.util.tasks import offload, pace

# ------------------------------------------------------------------------------------------------------------
# Reading stored rows and values in the types that they were stored in, a bounded part at a time.
#
# The schema's types will not do. What was removed may have a type that its column has lost since, and a null of a
# fixed-size type takes as much memory as a value. Large payloads are not read: rows come with the column `APART`.

_PART_BYTES = 2 * TARGET_BYTES
"""However small a write, what it meets may be huge."""
_MOST_NULL_BYTES = 8 << 20


async def read(
    segments: Segments, addresses: I64, names: Collection[str] | None = None, *, widens: bool = True
) -> AsyncIterator[tuple[I64, dict[str, pa.Array]]]:
    """Groups of ascending indexes into `addresses`, each with those of these columns that its segments have."""
    for part in await parts(segments, [addresses]):
        for group, types in await groups(segments, addresses[part], names, widens=widens):
            yield part[group], await segments.take(addresses[part[group]], types)


async def parts(segments: Segments, columns: Sequence[I64]) -> list[I64]:
    """Divide positions into parts that can be held at once, given where each column is stored, or 0."""
    sizes = np.zeros(len(columns[0]), np.int64)
    # Keys that are stored together share one array, and their segments' widths cover them all.
    for stored in {id(stored): stored for stored in columns}.values():
        present = np.flatnonzero(stored)
        widths = await segments.widths.get(stored[present] >> POSITION_BITS)
        sizes[present] += np.maximum(widths, await segments.measure(stored[present], None, widths))
    return [np.arange(*ends) for ends in pairwise(part_bounds(sizes, _PART_BYTES))] if len(sizes) else []


async def groups(
    segments: Segments, addresses: I64, names: Collection[str] | None, *, widens: bool = True
) -> list[tuple[I64, Types]]:
    """Divide addresses by the types of these columns, unless it is cheap to read all as one. Address 0 has none.

    Unless it `widens`, no value is given a type that it was not stored in.
    """
    names = [*names, APART] if names and "payload" in names else names
    numbers, inverse = np.unique(addresses >> POSITION_BITS, return_inverse=True)
    entries = await segments.entries(numbers[numbers > 0].tolist())
    headers = dict(zip(entries, await segments.headers(entries.values()), strict=True))
    labels: dict[tuple[tuple[str, bytes], ...], int] = {}
    found = []
    for number in numbers.tolist():
        columns = headers[number].columns if number else {}
        layout = tuple((name, columns[name].type) for name in names or columns if name in columns)
        found.append(labels.setdefault(layout, len(labels)))
    layouts = [{name: decode_type(type) for name, type in layout} for layout in labels]
    if len(layouts) > 1 and (common := _common(layouts, len(addresses), widens)) is not None:
        return [(np.arange(len(addresses)), common)]
    return [(group, layouts[label]) for label, group in grouped(np.array(found, np.int64)[inverse])]


def _common(layouts: list[dict[str, pa.DataType]], count: int, widens: bool) -> Types | None:
    common: dict[str, pa.DataType] = {}
    for layout in layouts:
        for name, type in layout.items():
            known = common.get(name, type)
            if (unified := values.unify(known, type)) is None or not (widens or known == type):
                return None
            common[name] = unified
    return common if count * sum(map(values.padding_bytes, common.values())) <= _MOST_NULL_BYTES else None


def scattered(parts: Sequence[tuple[I64, pa.Array]], count: int) -> pa.Array:
    """`count` binary values: each part's at its indexes, and null elsewhere."""
    places = np.full(count, sum(len(at) for at, _ in parts))
    if parts:
        indexes = np.concatenate([at for at, _ in parts])
        places[indexes] = np.arange(len(indexes))
    return pa.concat_arrays([*(array for _, array in parts), pa.nulls(1, pa.binary())]).take(places)


# ------------------------------------------------------------------------------------------------------------
# Comparing what is stored at pairs of addresses.


async def differ(
    segments: Segments, here: I64, there: I64, names: Collection[str] | None, are_attached: bool
) -> Mask:
    """Which pairs hold different things in these columns, or else in any. Address 0 is absent, which a null is not."""
    differs: Mask = (here == 0) != (there == 0)
    pairs = np.flatnonzero((here != there) & ~differs)
    async for group, mine in read(segments, here[pairs], names, widens=not are_attached):
        async for at, other in read(segments, there[pairs[group]], names, widens=not are_attached):
            absent, own = pa.nulls(len(at)), pairs[group[at]]
            paired = mine if len(at) == len(group) else {name: c.take(at) for name, c in mine.items()}
            sides = payloads.comparable(paired, other)
            async for name in pace.each({*sides[0], *sides[1]}):
                ours, theirs = (side.get(name, absent) for side in sides)
                differs[own] |= await offload(ours.nbytes, values.differ, ours, theirs, are_attached)
    return differs
