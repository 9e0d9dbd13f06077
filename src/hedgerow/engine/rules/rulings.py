"""Applying the merge rules to many cells, and saying as arrays what became of each."""

import os
from collections.abc import Callable, Collection, Iterator, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any, Literal, NamedTuple, TypeAlias, get_args

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.engine.rules import merge_rules, stored_cells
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
from hedgerow.engine.rules.stored_cells import NOW, Field
from hedgerow.format.claims import I64, Mask, grouped

# ------------------------------------------------------------------------------------------------------------
# Running the merge rules once for all the cells that have the same shape.
#
# The rules never look inside the first 16 bytes of a name, its *head*. They compare names, compare times, and hash
# names into new ones. So two cells get the same ruling if they differ only in their heads and times, with the same
# heads equal, and the times in the same order. One cell, the *example*, is ruled on, and the names that it makes are
# noted. Arrays then make the others' names, find those cells that have its shape, and fill their heads and times into
# its result.

_Bytes: TypeAlias = npt.NDArray[np.uint8]
"""A row for each cell."""
_Results: TypeAlias = npt.NDArray[np.object_]
CellWork: TypeAlias = Callable[[Sequence[Any], Namer], tuple[int, bytes]]
"""From one cell's inputs: a number that says what happened, and an encoded cell."""

LEAST_CELLS = 24
"""Fewer are quicker to rule on one by one."""
_MOST_EXAMPLES = 32


class Input(NamedTuple):
    """Something about each cell. A label is any other number that matters. A cell with a legacy has no shape."""

    kind: Literal["name", "cell", "legacy", "time", "label"]
    values: pa.Array

    @property
    def is_binary(self) -> bool:
        return self.kind not in ("time", "label")

    def take(self, which: I64) -> "Input":
        return self if len(which) == len(self.values) else Input(self.kind, self.values.take(which))


def run_by_shape(work: CellWork, inputs: Sequence[Input], count: int) -> tuple[I64, _Results]:
    """What `work` gives for each cell."""
    outcomes, results = np.full(count, -1), np.empty(count, object)
    for left in _alike(inputs) if inputs and count >= LEAST_CELLS else ():
        for _ in range(_MOST_EXAMPLES):
            if len(left) < LEAST_CELLS:
                break
            shape = _Shape([each.take(left) for each in inputs])
            outcomes[left[0]], results[left[0]] = outcome, result = work(shape.example, shape.name)
            if (fits := shape.fits()).any():
                outcomes[left[fits]], results[left[fits]] = outcome, shape.fill(result, fits)
            left = left[1:][~fits[1:]]
    left = np.flatnonzero(outcomes < 0)
    for at, *values in zip(left.tolist(), *(each.take(left).values.tolist() for each in inputs), strict=True):
        outcomes[at], results[at] = work(values, merge_rules.name_of)
    return outcomes, results


def _alike(inputs: Sequence[Input]) -> Iterator[I64]:
    """Groups of cells with the same labels and lengths."""
    labels = np.zeros(len(inputs[0].values), np.int64)
    has_legacy = labels != 0
    for each in inputs:
        if each.kind != "time":
            column = pc.binary_length(each.values).fill_null(-1) if each.is_binary else each.values
            numbers = column.to_numpy()
            has_legacy |= (numbers >= 0) & (each.kind == "legacy")
            if numbers.min() < numbers.max():
                own = np.unique(numbers, return_inverse=True)[1]
                labels = np.unique(labels * (own.max() + 1) + own, return_inverse=True)[1]
    return (group for _, group in grouped(labels) if not has_legacy[group[0]])


class _Shape:
    """That of the first of some cells. For each of its heads and times, it keeps those of all the cells."""

    def __init__(self, inputs: Sequence[Input]) -> None:
        self.example = [each.values[0].as_py() for each in inputs]
        self._count = count = len(inputs[0].values)
        self._fits = np.ones(count, bool)
        self._heads: dict[bytes, _Bytes] = {}
        self._times: dict[int, I64] = {time: np.full(count, time) for time in (NOW, 0)}
        self._made: list[tuple[bytes, bytes, list[list[bytes]]]] = []
        for each, value in zip(inputs, self.example, strict=True):
            if each.kind == "time":
                self._note(self._times, value, each.values.to_numpy())
            elif each.is_binary and value:
                fields = stored_cells.fields(value) if each.kind == "cell" else [Field(0, len(value), value)]
                self._note_fields(_rows(each.values, len(value)), fields)

    def name(self, content: bytes, *sets: Collection[bytes]) -> bytes:
        """The example's `Namer`."""
        self._made.append((name := merge_rules.name_of(content, *sets), content, list(map(sorted, sets))))
        return name

    def fits(self) -> Mask:
        """Which cells have this shape. Ask once the example has been ruled on."""
        times = np.stack([self._times[time] for time in sorted(self._times)])
        self._fits &= (times[1:] > times[:-1]).all(axis=0)
        for name, content, sets in {made[0]: made for made in self._made}.values():
            joined = np.hstack([self._names(content), *(self._sorted(names) for names in sets if names)])
            made = np.zeros((self._count, NAME_BYTES), np.uint8)
            digests = b"".join(map(merge_rules.digest, _as_list(joined[self._fits])))
            made[self._fits] = np.frombuffer(digests, np.uint8).reshape(-1, NAME_BYTES)
            self._note(self._heads, name, made)
        if self._heads:
            starts = np.sort(np.stack(list(map(_starts, self._heads.values())), axis=1), axis=1)
            self._fits &= (starts[:, 1:] != starts[:, :-1]).all(axis=1)
        return self._fits

    def fill(self, encoded: bytes, which: Mask) -> _Results:
        """The example's result, for these cells."""
        parts, done = list[_Bytes](), 0
        for start, stop, value in stored_cells.fields(encoded):
            if isinstance(value, bytes):
                parts += self._constant(encoded[done:start]), self._names(value)
            else:
                parts += self._constant(encoded[done:start]), stored_cells.wide_times(self._times[value])
            done = stop
        return np.array(_as_list(np.hstack([*parts, self._constant(encoded[done:])])[which]), np.object_)

    def _note(self, known: dict[Any, Any], value: bytes | int, column: _Bytes | I64) -> None:
        """What is equal in the example must be equal in the others."""
        if (earlier := known.setdefault(value, column)) is not column:
            self._fits &= (earlier == column).reshape(self._count, -1).all(axis=1)

    def _note_fields(self, rows: _Bytes, fields: list[Field]) -> None:
        is_fixed = np.ones(rows.shape[1], bool)
        for start, stop, value in fields:
            if isinstance(value, int):
                width = stop - start - 1  # The smallest are written in the byte that gives the others' width.
                is_fixed[start + 1 : stop] = False
                times = rows[:, start + 1 : stop].copy().view(f">u{width}")[:, 0] if width else value
                self._note(self._times, value, np.full(self._count, times, np.int64))
            elif len(value) >= NAME_BYTES:
                is_fixed[start : start + NAME_BYTES] = False
                self._note(self._heads, value[:NAME_BYTES], rows[:, start : start + NAME_BYTES])
            else:  # Format 2 named a removed content by less than its head.
                self._fits[:] = False
        self._fits &= (rows[:, is_fixed] == rows[0, is_fixed]).all(axis=1)

    def _constant(self, data: bytes) -> _Bytes:
        return np.broadcast_to(np.frombuffer(data, np.uint8), (self._count, len(data)))

    def _names(self, name: bytes) -> _Bytes:
        """A head that no input has is the operation's own salt."""
        head = self._heads.get(name[:NAME_BYTES])
        return self._constant(name) if head is None else np.hstack([head, self._constant(name[NAME_BYTES:])])

    def _sorted(self, names: list[bytes]) -> _Bytes:
        """Each cell's, joined in its own order. Those with one head are in the example's."""
        if len(names) == 1:
            return self._names(names[0])
        lengths = np.array(list(map(len, names)))
        padded = np.stack([self._names(name.ljust(lengths.max())) for name in names], axis=1)
        order = np.argsort(
            np.stack([_starts(padded[:, at]) for at in range(len(names))], axis=1), kind="stable"
        )
        ordered = padded[np.arange(self._count)[:, None], order]
        return ordered[np.arange(lengths.max()) < lengths[order][:, :, None]].reshape(self._count, -1)


def _rows(array: pa.Array, length: int) -> _Bytes:
    fixed = array.cast(pa.binary(length))
    return np.frombuffer(fixed.buffers()[1], np.uint8, len(fixed) * length, fixed.offset * length).reshape(
        -1, length
    )


def _starts(heads: _Bytes) -> npt.NDArray[np.uint64]:
    """Numbers that are in the order of the heads, wherever they differ."""
    return heads[:, :8].copy().view(">u8")[:, 0].astype(np.uint64)


def _as_list(rows: _Bytes) -> list[bytes]:
    found: list[bytes] = np.ascontiguousarray(rows).view(f"V{rows.shape[1]}")[:, 0].tolist()
    return found


# ------------------------------------------------------------------------------------------------------------
# Applying the merge rules to many cells, and saying as arrays what became of each.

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
        outcomes[group], encoded[group] = run_by_shape(partial(_build, work, sides), inputs, len(group))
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
