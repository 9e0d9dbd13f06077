"""Finding rows by their positions in the scan order, by the counts in a commit's tree. It opens only what it needs."""

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

import numpy as np

from hedgerow.engine.data.rowset import ranges
from hedgerow.engine.graph.version import Version
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, grouped
from hedgerow.format.pack import Pointer
from hedgerow.format.states import MASKED, ROWS
from hedgerow.storage.gathering import READS_AT_ONCE
from hedgerow.util.tasks import map_eagerly


class Stretch(NamedTuple):
    """Some leaves, and the positions of their rows."""

    leaves: range
    rows: range


async def leaves(version: Version, is_wanted: Callable[[Stretch], bool]) -> AsyncIterator[tuple[int, range]]:
    """In order, the index and rows of each leaf that has any, but for those in a stretch that is not wanted."""
    gains = {}
    for index, tail in version.tail_by_leaf.items():
        stored = (await version.stored_leaf(index)).states[list(tail)]
        gains[index] = sum(state & ROWS for state in tail.values()) - int((stored & ROWS).sum())
    whole = Stretch(range(1 << tree.HEIGHT * tree.FANOUT_BITS), range(version.manifest.rows))
    waiting: list[tuple[Pointer | None, Stretch]] = [(version.base.root, whole)]
    while waiting:
        pointer, stretch = waiting.pop()
        if len(stretch.leaves) == 1:
            yield stretch.leaves.start, stretch.rows
            continue
        children: dict[int, tuple[Pointer | None, int]] = dict((await version.nodes.inner(pointer)).children)
        width, before, parts = len(stretch.leaves) >> tree.FANOUT_BITS, stretch.rows.start, []
        for index in filter(stretch.leaves.__contains__, gains):
            child, rows = children.get(slot := (index - stretch.leaves.start) // width, (None, 0))
            children[slot] = child, rows + gains[index]
        for slot, (child, rows) in sorted(children.items()):
            part = Stretch(stretch.leaves[slot * width : (slot + 1) * width], range(before, before + rows))
            before += rows
            if rows and is_wanted(part):
                parts.append((child, part))
        waiting += reversed(parts)


def within(ascending: I64, bounds: range) -> slice:
    return slice(bisect_left(ascending.data, bounds.start), bisect_left(ascending.data, bounds.stop))


async def addresses_at(version: Version, positions: I64) -> I64:
    """The addresses of the rows at these ascending positions of the scan order."""
    addresses = np.empty(len(positions), np.int64)
    wanted = [
        it async for it in leaves(version, lambda each: len(positions[within(positions, each.rows)]) > 0)
    ]
    stored = await map_eagerly(version.leaf, [index for index, _ in wanted], READS_AT_ONCE)
    for (index, span), states in zip(wanted, stored, strict=True):
        rows, at = states & ROWS, within(positions, span)
        stops, part = np.cumsum(rows), positions[at] - span.start
        is_sparse = len(part) < len(rows)
        places = stops.searchsorted(part, "right") if is_sparse else np.arange(len(rows))
        shifts = (places + (index << tree.LEAF_BITS) << POSITION_BITS) - stops[places] + rows[places]
        if not is_sparse:
            shifts = np.repeat(shifts, np.diff(part.searchsorted(stops), prepend=0))
        addresses[at] = part + shifts
    # So far, a position counts only the rows that the version holds of the segment.
    masked = np.flatnonzero(await version.states(addresses >> POSITION_BITS) & MASKED)
    for number, own in grouped(addresses[masked] >> POSITION_BITS):
        held = await held_positions(version, number)
        addresses[masked[own]] = held[addresses[masked[own]] & POSITION_MASK] + (number << POSITION_BITS)
    return addresses


async def held_positions(version: Version, number: int) -> I64:
    cuts = await version.cuts(number)
    return ranges(cuts[::2], cuts[1::2] - cuts[::2])
