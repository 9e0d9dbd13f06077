"""Running the merge rules once for all the cells that have the same shape.

The rules never look inside the first 16 bytes of a name, its *head*. They compare names, compare times, and hash names
into new ones. So two cells get the same ruling if they differ only in their heads and times, with the same heads equal,
and the times in the same order. One cell, the *example*, is ruled on, and the names that it makes are noted. Arrays
then make the others' names, find those cells that have its shape, and fill their heads and times into its result.
"""

from collections.abc import Callable, Collection, Iterator, Sequence
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.engine.rules import merge_rules, stored_cells
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Namer
from hedgerow.engine.rules.stored_cells import NOW, Field
from hedgerow.format.claims import I64, Mask, grouped

_Bytes: TypeAlias = npt.NDArray[np.uint8]
"""A row for each cell."""
_Results: TypeAlias = npt.NDArray[np.object_]
Work: TypeAlias = Callable[[Sequence[Any], Namer], tuple[int, bytes]]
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


def run(work: Work, inputs: Sequence[Input], count: int) -> tuple[I64, _Results]:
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
