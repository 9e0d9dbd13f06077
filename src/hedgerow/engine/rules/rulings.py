"""Applying the merge rules to many cells, and saying as arrays what became of each."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any, NamedTuple, TypeAlias, get_args

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.engine.rules import merge_rules, shapes, stored_cells
from hedgerow.engine.rules.merge_rules import (
    EMPTY,
    MERGES,
    NAME_BYTES,
    Cell,
    Namer,
    Occasion,
    Policy,
    Put,
    Refusal,
)
from hedgerow.engine.rules.shapes import Input
from hedgerow.engine.rules.stored_cells import NOW
from hedgerow.format.claims import I64, Mask, grouped

WORK_BYTES = 1 << 13
"""Ruling on a cell that is like no other takes about as long as other work on this many bytes."""
_REFUSALS: tuple[Refusal, ...] = get_args(Refusal)
_FACTS = 9
Work: TypeAlias = Callable[[Cell, Cell, Namer], tuple[int, bytes]]


class Step(NamedTuple):
    """A cell is what its steps make, in turn, of the empty one."""

    at: I64
    """The cells that take it, in order."""
    inputs: Sequence[Input]
    apply: Callable[..., Cell]
    """It is given the cell so far, a `Namer`, and that cell's inputs."""


class Rulings(NamedTuple):
    encoded: list[bytes]
    """The resulting cells. A refused one stays ours."""
    refusals: dict[Refusal, I64]
    keeps_ours: Mask
    takes_theirs: Mask
    """If neither, the cell is absent. Equal content counts as ours."""
    suppressed: Mask
    """Whether a removal kept their content out."""
    supersedes: Mask
    is_ours: Mask
    """Whether the result is just our cell, so that nothing need be stored."""
    is_theirs: Mask
    outdone: Mask
    """Whether other content stands in place of theirs."""
    meets_copy: Mask
    """Whether a merge must find out if it `is_late`: one side's content meets the other's copied removal."""
    is_linked: Mask
    """Whether only what the result adds to ours is encoded."""


def are_equal(ones: pa.Array, others: pa.Array) -> Mask:
    """For the names of contents. Null is none."""
    lengths = [pc.binary_length(side).fill_null(0).to_numpy() for side in (ones, others)]
    found: Mask = pc.equal(ones, others).fill_null(False).to_numpy(zero_copy_only=False).copy()
    found |= (lengths[0] | lengths[1]) == 0
    at = np.flatnonzero((lengths[0] != lengths[1]) & (lengths[0] != 0) & (lengths[1] != 0))
    found[at] = list(map(merge_rules.are_equal, ones.take(at).tolist(), others.take(at).tolist()))
    return found


def rule(
    ours: Sequence[Step],
    theirs: Sequence[Step],
    policy: Policy,
    is_merged: Mask,
    is_linked: bool = False,
    is_untyped: bool = False,
    is_copied: bool = False,
    is_late: Mask | None = None,
    may_link: Mask | None = None,
) -> Rulings:
    """Where `is_merged`, the policy is a plain merge. If a result `is_linked`, only what it adds to ours is encoded.

    So it is where it `may_link`, and only withdraws an id that was gone already.
    """
    outcomes, encoded = np.zeros(len(is_merged), np.int64), np.empty(len(is_merged), object)
    now = Occasion(NOW, os.urandom(NAME_BYTES), is_untyped=is_untyped, is_copied=is_copied)
    masks = is_merged, is_late, may_link
    cases = np.sum([mask << bit for bit, mask in enumerate(masks) if mask is not None], axis=0)
    for case, at in grouped(cases):
        merges, late, links = (bool(case >> bit & 1) for bit in range(len(masks)))
        work = partial(_rule_one, "merge" if merges else policy, now._replace(is_late=late), is_linked, links)
        outcomes[at], encoded[at] = for_each(work, ours, theirs, at, len(is_merged))
    refusals = {_REFUSALS[why - 1]: at for why, at in grouped(outcomes >> _FACTS) if why}
    refusals = dict(sorted(refusals.items(), key=lambda item: item[1][0]))
    return Rulings(encoded.tolist(), refusals, *(outcomes >> bit & 1 != 0 for bit in range(_FACTS)))


def compare_puts(ours: Sequence[Step], theirs: Sequence[Step], asked: Mask) -> tuple[Mask, I64]:
    """For the asked cells: whether a put that stands in theirs is unknown to ours, and the latest time that differs."""
    is_new, times = for_each(_compare_puts, ours, theirs, np.flatnonzero(asked), len(asked))
    return is_new != 0, np.fromiter(map(msgspec.msgpack.decode, times), np.int64, len(times))


def _compare_puts(mine: Cell, other: Cell, _: Namer) -> tuple[int, bytes]:
    puts = {n: other.puts[n] for n in chain(*other.standing.values()) if other.puts[n] != mine.puts.get(n)}
    # A revert can make a first put, on a branch that never had the cell. It has no time to tell it by.
    is_new = any(name not in mine.puts or put == Put(name, 0) for name, put in puts.items())
    return is_new, msgspec.msgpack.encode(max((put.time for put in puts.values()), default=0))


def for_each(
    work: Work, ours: Sequence[Step], theirs: Sequence[Step], at: I64, count: int
) -> tuple[I64, npt.NDArray[np.object_]]:
    """What `work` gives for some of `count` pairs of cells."""
    kinds = np.zeros(count, np.int64)
    for step in *ours, *theirs:  # Cells are of one kind if they take the same steps.
        kinds[step.at] = np.unique(kinds[step.at], return_inverse=True)[1] + kinds.max() + 1
    outcomes, encoded = np.zeros(len(at), np.int64), np.empty(len(at), object)
    for _, group in grouped(kinds[at]):
        cells = at[group]
        sides = [[_part(step, cells) for step in side if _has(step, cells[0])] for side in (ours, theirs)]
        inputs = [each for side in sides for step in side for each in step.inputs]
        outcomes[group], encoded[group] = shapes.run(partial(_build, work, sides), inputs, len(group))
    return outcomes, encoded


def _has(step: Step, cell: int) -> bool:
    return bool(step.at.searchsorted(cell, "right") > step.at.searchsorted(cell))


def _part(step: Step, cells: I64) -> Step:
    which = step.at.searchsorted(cells)
    return Step(cells, [each.take(which) for each in step.inputs], step.apply)


def _build(work: Work, sides: list[list[Step]], inputs: Sequence[Any], name: Namer) -> tuple[int, bytes]:
    values, built = iter(inputs), []
    for steps in sides:
        so_far = EMPTY
        for step in steps:
            so_far = step.apply(so_far, name, *islice(values, len(step.inputs)))
        built.append(so_far)
    return work(built[0], built[1], name)


def _rule_one(
    policy: Policy, now: Occasion, is_linked: bool, may_link: bool, mine: Cell, other: Cell, name: Namer
) -> tuple[int, bytes]:
    cell, offered, why = merge_rules.rule(mine, other, policy, now._replace(name=name)), other.content, 0
    meets_copy = False
    if isinstance(cell, str):
        cell, offered, why = mine, None, _REFUSALS.index(cell) + 1
    elif policy in MERGES and (mine.removals or other.removals):
        both = cell if policy == "merge" else mine | other
        pairs = (mine, other), (other, mine)
        meets_copy = any(merge_rules.meets_copied_removal(*pair, both, name) for pair in pairs)
    content = cell.content
    is_linked = is_linked or (may_link and _only_withdraws_again(mine, cell, name))
    keeps_ours = content is not None and merge_rules.are_equal(content, mine.content)
    outcome = (
        keeps_ours
        | (content is not None and not keeps_ours) << 1
        | (offered is not None and (content is None or bool(cell.keeping_out(offered)))) << 2
        | merge_rules.supersedes(mine, other, cell) << 3
        | (cell == mine) << 4
        | (cell == other) << 5
        | (None not in (offered, content) and not merge_rules.are_equal(content, offered)) << 6
        | meets_copy << 7
        | is_linked << 8
    )
    return why << _FACTS | outcome, stored_cells.encode(cell, mine if is_linked else EMPTY)


def _only_withdraws_again(old: Cell, new: Cell, name: Namer) -> bool:
    """One operation gives such withdrawals one name for all of its ids, so their cells all gain the same bytes."""
    added = {each for each, removal in new.removals.items() if old.removals.get(each) != removal}
    if not added or old.content or new.puts != old.puts or not added <= new.bare_withdrawals():
        return False
    return new.past == old.past or new.past - old.past <= set(map(name, added))
