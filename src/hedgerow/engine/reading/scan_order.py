"""Finding rows by their positions in the scan order, and caching what that works out for each leaf."""

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Iterable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hedgerow.engine.core import Engine
from hedgerow.engine.data.memo import Facts
from hedgerow.engine.data.rowset import ranges
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.directory import collected, is_collected
from hedgerow.errors import HedgerowError
from hedgerow.format import tree
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Mask, grouped
from hedgerow.format.pack import Pointer
from hedgerow.format.states import CHECK_SHIFT, MASKED, ROWS
from hedgerow.storage.gathering import READS_AT_ONCE
from hedgerow.util.tasks import map_eagerly

# ------------------------------------------------------------------------------------------------------------
# Finding rows by their positions in the scan order, by the counts in a commit's tree. It opens only what it needs.


class Stretch(NamedTuple):
    """Some leaves, and the positions of their rows."""

    leaves: range
    rows: range


class Held(NamedTuple):
    """Segments of rows in order, with their states and the positions of their first rows."""

    numbers: I64
    states: I64
    firsts: I64

    def take(self, which: Mask) -> "Held":
        return Held(*(each[which] for each in self))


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


async def held_between(version: Version, rows: range) -> Held:
    """The segments that have any of these rows."""
    found = [np.zeros((3, 0), np.int64)]
    async for index, held in leaves(
        version, lambda it: it.rows.start < rows.stop and rows.start < it.rows.stop
    ):
        states = await version.leaf(index)
        counts = states[at := np.flatnonzero(states & ROWS)] & ROWS
        stops = np.cumsum(counts) + held.start
        own = (stops > rows.start) & (stops - counts < rows.stop)
        found.append(np.stack([at + (index << tree.LEAF_BITS), states[at], stops - counts])[:, own])
    return Held(*np.concatenate(found, axis=1))


async def first_positions(version: Version, numbers: I64) -> I64:
    """How many rows come before each of these ascending segments, whether or not the version holds it."""
    found, indexes = np.zeros(len(numbers), np.int64), numbers >> tree.LEAF_BITS

    def is_wanted(stretch: Stretch) -> bool:
        """A leaf without rows is never offered, so each stretch also answers for all that follow it."""
        after = found[bisect_left(indexes.data, stretch.leaves.stop) :]
        np.maximum(after, stretch.rows.stop, out=after)
        return len(indexes[within(indexes, stretch.leaves)]) > 0

    async for index, held in leaves(version, is_wanted):
        rows, at = await version.leaf(index) & ROWS, within(indexes, range(index, index + 1))
        found[at] = (np.cumsum(rows) - rows)[numbers[at] & tree.LEAF_MASK] + held.start
    return found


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


# ------------------------------------------------------------------------------------------------------------
# `View`: a version that is read many times. What it works out serves every commit that shares a leaf with it.

_OWN_BYTES = 64 << 10
_BYTES_PER_COLUMN = 200
_viewed: ContextVar[set[str]] = ContextVar("viewed")


def note_views() -> set[str]:
    """The commits that this task, and those that it starts, will view from now on."""
    viewed: set[str] = set()
    _viewed.set(viewed)
    return viewed


async def require_kept(engine: Engine, viewed: set[str]) -> None:
    """Call it after the work that viewed these commits, whether that failed or not. It raises if one was collected.

    Such a commit may still be cached, while the index has forgotten its segments. It is recorded as gone before any is
    erased, and for ever. So if it is not gone afterwards, it was whole throughout.
    """
    for commit_id in sorted(viewed):
        if not engine.pinned.get(commit_id) and await is_collected(engine, commit_id):
            raise collected(commit_id) from None


@dataclass(eq=False)
class View(Version):
    """Before a segment is first read, it checks that the log's entry is the one that the commit vouches for."""

    _engine: Engine
    _commit_id: str
    _serials: Facts = field(default_factory=lambda: Facts(np.int64))
    """By a leaf's index, the number under which the engine remembers its states."""

    @classmethod
    async def at(cls, engine: Engine, commit_id: str) -> Version:
        _viewed.get(set()).add(commit_id)
        if cached := engine.views.get(commit_id):
            return cached
        version = await engine.commits.version(commit_id)
        view = cls(version.nodes, version.manifest, version.base, version.shared, engine, commit_id)
        view._keep()
        return view

    async def states(self, numbers: I64 | Iterable[int]) -> I64:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        size_bytes = self._serials.nbytes
        keys = await self._serials.get(wanted >> tree.LEAF_BITS, self._find_serials)
        if self._serials.nbytes != size_bytes:
            self._keep()
        keys <<= tree.LEAF_BITS
        keys |= wanted & tree.LEAF_MASK

        async def find(unknown: list[int]) -> dict[int, int]:
            ordered, firsts = np.unique(keys, return_index=True)
            states = await self._checked(wanted[firsts[ordered.searchsorted(unknown)]])
            return dict(zip(unknown, states, strict=True))

        return await self._engine.states.get(keys, find)

    def _keep(self) -> None:
        size_bytes = _OWN_BYTES + len(self.shared.types) * _BYTES_PER_COLUMN + self._serials.nbytes
        self._engine.views.put(self._commit_id, self, size_bytes)

    async def _find_serials(self, indexes: list[int]) -> dict[int, int]:
        """A leaf that the commit's tail overrides is its own."""
        found = {}
        for index in indexes:
            owner = self._commit_id if index in self.tail_by_leaf else None
            pointer = await tree.leaf_pointer(self.nodes, self.base.root, index)
            found[index] = self._engine.leaves.of((index, pointer, owner))
        return found

    async def _checked(self, numbers: I64) -> list[int]:
        states: list[int] = (await Version.states(self, numbers)).tolist()
        pairs = zip(numbers.tolist(), states, strict=True)
        checks = {number: state >> CHECK_SHIFT for number, state in pairs if state >> CHECK_SHIFT}
        found = await self._engine.segments.checks(list(checks))
        for number, check in checks.items():
            if found[number] != check:
                raise HedgerowError(
                    f"the store is damaged: segment {number} of its log is not the one that the commit holds"
                )
        return states
