"""Questions about when the puts and removals of many cells were made. Each answer maps some times to their cells."""

from collections.abc import Callable, Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from hedgerow.engine.rules import merge_rules
from hedgerow.engine.rules.merge_rules import Cell, Namer, Occasion, Policy, are_equal
from hedgerow.engine.rules.rulings import Step, Work, for_each
from hedgerow.engine.rules.stored_cells import NOW
from hedgerow.format.claims import I64, Mask

Question: TypeAlias = Callable[[Cell, Cell, Namer], list[int]]
ByTimes: TypeAlias = dict[tuple[int, ...], I64]


def corrections(ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> ByTimes:
    """Where theirs has superseded a put that is unknown to ours, the times of all such puts, in order."""

    def work(mine: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
        new = {name: put.time for name, put in other.puts.items() if name not in mine.puts and put.time}
        return _told(sorted(new.values()) if any(map(other.has_superseded, new)) else [])

    return _grouped(work, ours, theirs, asked)


def rivalries(ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> ByTimes:
    """Where both sides would stand, when their content and ours were last written."""

    def written(cell: Cell) -> int:
        return max(
            (put.time for put in cell.puts.values() if are_equal(put.content, cell.content)), default=0
        )

    def work(mine: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
        times = [written(other), written(mine)]
        return _told(times if all(times) and len((mine | other).standing) > 1 else [])

    return _grouped(work, ours, theirs, asked)


def keeping_out(policy: Policy, mine: Cell, other: Cell, name: Namer) -> list[int]:
    """The times of the removals for which a merge leaves out their content, and which nobody ever restored."""
    cell = merge_rules.rule(mine, other, policy, Occasion(NOW, bytes(merge_rules.NAME_BYTES), name))
    removals = cell.lasting().values() if isinstance(cell, Cell) else []
    return [each.time for each in removals if are_equal(each.content, other.content)]


def lasting_removals(ours: Sequence[Step], theirs: Sequence[Step], count: int) -> ByTimes:
    """The times of our removals that nobody ever restored, and that theirs has not had."""

    def work(mine: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
        had = other.past.union(other.removals)
        return _told([each.time for name, each in mine.lasting().items() if name not in had])

    return _grouped(work, ours, theirs, np.ones(count, bool))


def unmarked_removals(steps: Sequence[Step], asked: Mask) -> ByTimes:
    return _grouped(lambda cell, _, __: _told(unmarked(cell)), steps, [], asked)


def unmarked(cell: Cell) -> list[int]:
    """The times of the removals that are not marked as withdrawals, in order."""
    return sorted({each.time for each in cell.removals.values() if not each.withdraws})


def ask(question: Question, ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> ByTimes:
    return _grouped(lambda mine, other, name: _told(question(mine, other, name)), ours, theirs, asked)


def _told(times: list[int]) -> tuple[int, bytes]:
    """In the form of an encoded cell, so that `shapes` fills in each cell's own."""
    return 0, msgspec.msgpack.encode(times)


def _grouped(work: Work, ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> ByTimes:
    """A cell with no times is left out."""
    at, found = np.flatnonzero(asked), dict[tuple[int, ...], list[int]]()
    for cell, encoded in zip(at.tolist(), for_each(work, ours, theirs, at, len(asked))[1], strict=True):
        found.setdefault(tuple(msgspec.msgpack.decode(encoded)), []).append(cell)
    return {times: np.array(cells) for times, cells in found.items() if times}
