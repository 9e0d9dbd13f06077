"""What undoing asks about cells as two versions have them, and about the times of their puts and removals."""

from collections.abc import Callable, Sequence
from itertools import chain
from typing import TypeAlias

import msgspec
import numpy as np

from hedgerow.engine.rules import merge_rules
from hedgerow.engine.rules.merge_rules import Cell, Namer, Occasion, Policy, are_equal
from hedgerow.engine.rules.rulings import Step, Work, for_each
from hedgerow.engine.rules.stored_cells import NOW
from hedgerow.format.claims import I64, Mask

# ------------------------------------------------------------------------------------------------------------
# What undoing asks about a cell as two versions have it. Each answer is yes or no, or some times.


def _standing(cell: Cell) -> list[bytes]:
    return list(chain(*cell.standing.values()))


def are_alike(one: Cell, other: Cell, _: Namer) -> bool:
    return are_equal(one.content, other.content)


def share_a_put(one: Cell, other: Cell, _: Namer) -> bool:
    return any(are_equal(ours, theirs) for ours in _standing(one) for theirs in _standing(other))


def stands_anew(now: Cell, then: Cell, _: Namer) -> bool:
    """Whether it has content, and by no put that was known then."""
    return bool(now.content) and not any(are_equal(it, known) for it in _standing(now) for known in then.puts)


def has_puts_of(one: Cell, other: Cell, _: Namer) -> bool:
    """Two writes of one content may know its type unequally well."""
    return all(any(are_equal(name, own) for own in one.puts) for name in other.puts)


def times_of_new_puts(one: Cell, other: Cell, _: Namer) -> list[int]:
    return sorted(put.time for name, put in one.puts.items() if name not in other.puts)


def times_of_content(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those of its puts, live or not, that have the other's content."""
    return sorted(put.time for put in one.puts.values() if are_equal(put.content, other.content))


def times_of_writes(one: Cell, _: Cell, __: Namer) -> list[int]:
    return sorted(put.time for put in one.puts.values() if put.time)


def has_superseded(one: Cell, other: Cell, _: Namer) -> bool:
    return any(map(one.has_superseded, _standing(other)))


def would_take(one: Cell, other: Cell, _: Namer) -> bool:
    """Whether the other's content is news to it, and would stand in their union, if only as a rival."""
    stands = any(are_equal(each, other.content) for each in (one | other).standing)
    return stands and not are_equal(one.content, other.content)


def has_undone(one: Cell, other: Cell, name: Namer) -> bool:
    return not (would_take(one, other, name) or are_alike(one, other, name))


def puts_of_content(one: Cell, other: Cell, _: Namer) -> int:
    """How many puts of the other's content only this one has."""
    return sum(
        are_equal(put.content, other.content) for name, put in one.puts.items() if name not in other.puts
    )


def removals_of_content(one: Cell, other: Cell, _: Namer) -> list[int]:
    return [each.time for each in one.keeping_out(other.content)] if other.content else []


def removals_of_restored(now: Cell, then: Cell, _: Namer) -> list[int]:
    """The lasting removals of what was kept out then, and has been restored since."""
    since = (put for name, put in now.puts.items() if name not in then.puts)
    restored = [put.content for put in since if not then.in_force.keys().isdisjoint(put.restores)]
    later = (each for name, each in now.lasting().items() if name not in then.removals)
    return [each.time for each in later if any(are_equal(each.content, it) for it in restored)]


def withdrawals_beyond(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those that keep its id out, and that the other lacks."""
    names = one.withdrawals() - other.withdrawals() if one.is_withdrawn() else ()
    return sorted(one.removals[name].time for name in names)


def withdrawals_ended(one: Cell, other: Cell, _: Namer) -> list[int]:
    """Those that keep its id out, and that the other knows and no longer heeds."""
    names = one.withdrawals() & other.removals.keys() if one.is_withdrawn() else ()
    return sorted(one.removals[name].time for name in names if other.content or name in other.past)


def later_withdrawals(now: Cell, then: Cell, _: Namer) -> list[int]:
    return sorted(now.removals[name].time for name in now.withdrawals() - then.removals.keys())


# ------------------------------------------------------------------------------------------------------------
# Questions about when the puts and removals of many cells were made. Each answer maps some times to their cells.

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
    """In the form of an encoded cell, so that `run_by_shape` fills in each cell's own."""
    return 0, msgspec.msgpack.encode(times)


def _grouped(work: Work, ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> ByTimes:
    """A cell with no times is left out."""
    at, found = np.flatnonzero(asked), dict[tuple[int, ...], list[int]]()
    for cell, encoded in zip(at.tolist(), for_each(work, ours, theirs, at, len(asked))[1], strict=True):
        found.setdefault(tuple(msgspec.msgpack.decode(encoded)), []).append(cell)
    return {times: np.array(cells) for times, cells in found.items() if times}
