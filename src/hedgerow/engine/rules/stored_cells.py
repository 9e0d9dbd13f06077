"""A cell as bytes, and what the sets of names of formats 1 and 2 mean as a cell."""

from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt

from hedgerow.engine.rules.merge_rules import EMPTY, NAME_BYTES, Cell, Namer, Put, Removal
from hedgerow.format.claims import I64

NOW = -1
"""The time of what a segment brings about itself. That is not known until its commit has landed."""
REMOVED_BYTES = 10
"""Format 2 began a removal's name with this much of the name of its content."""

_BINARY, _NUMBERS = 0xC4, (0xCC, 0xCD, 0xCE, 0xCF)
_WIDTHS = {_BINARY: 1, 0xDC: 2, 0xDD: 4, **dict(zip(_NUMBERS, (1, 2, 4, 8), strict=True))}
"""How many bytes of a length or a number follow each of MessagePack's marks."""


class _Removal(NamedTuple):
    name: bytes
    content: bytes
    time: int
    withdraws: bool = False


_DECODER = msgspec.msgpack.Decoder(
    tuple[list[tuple[bytes, bytes, int, tuple[bytes, ...]]], list[_Removal], list[bytes]]
)


def encode(cell: Cell, base: Cell = EMPTY) -> bytes:
    """What the cell has beyond a base that it grew from."""
    puts = [
        (name, b"" if put.content == name else put.content, put.time, put.restores)
        for name, put in cell.puts.items()
        if base.puts.get(name) != put
    ]
    removals = [
        (name, each.content, each.time, True) if each.withdraws else (name, each.content, each.time)
        for name, each in cell.removals.items()
        if base.removals.get(name) != each
    ]
    return msgspec.msgpack.encode((puts, removals, sorted(cell.past - base.past)))


def decode(encoded: bytes, now: int, base: Cell = EMPTY) -> Cell:
    """`now` is the time of the segment in which it is stored."""
    stored_puts, stored_removals, past = _DECODER.decode(encoded)
    puts, removals = dict(base.puts), dict(base.removals)
    for name, content, time, restores in stored_puts:
        puts[name] = Put(content or name, now if time == NOW else time, tuple(sorted(restores)))
    for name, content, time, withdraws in stored_removals:
        removals[name] = Removal(content, now if time == NOW else time, withdraws)
    return Cell(puts, removals, base.past.union(past))


def times_of_removals(cells: list[bytes]) -> set[int]:
    return {each.time for encoded in cells for each in _DECODER.decode(encoded)[1]}


def names_of_removals(cells: list[bytes]) -> tuple[I64, list[bytes]]:
    """Each with the index of its cell."""
    found = [(at, each.name) for at, encoded in enumerate(cells) for each in _DECODER.decode(encoded)[1]]
    return np.array([at for at, _ in found], np.int64), [name for _, name in found]


class Field(NamedTuple):
    """A name in an encoded cell, or a time with the byte that gives its width."""

    start: int
    stop: int
    value: bytes | int


def fields(encoded: bytes) -> list[Field]:
    """All but empty names, and the times 0 and `NOW`. A cell has no other values but arrays, and true."""
    found, at = [], 0
    while at < len(encoded):
        mark, start = encoded[at], at
        at += 1 + _WIDTHS.get(mark, 0)
        if mark == _BINARY and (length := encoded[start + 1]):
            found.append(Field(at, at + length, encoded[at : at + length]))
            at += length
        elif mark in _NUMBERS:
            found.append(Field(start, at, int.from_bytes(encoded[start + 1 : at], "big")))
        elif 0 < mark < 0x80:
            found.append(Field(start, at, mark))
    return found


def wide_times(times: I64) -> npt.NDArray[np.uint8]:
    """A row of bytes for each, all of one width."""
    mark = _NUMBERS[2 + bool(times.max() >> 32)]
    digits = times.astype(f">u{_WIDTHS[mark]}").view(np.uint8).reshape(len(times), -1)
    return np.hstack([np.full((len(times), 1), mark, np.uint8), digits])


def from_names(
    content: bytes | None,
    names: bytes | None,
    removals: bytes | None,
    past: bytes | None,
    now: int,
    written: int,
    base: Cell = EMPTY,
) -> Cell:
    """A revision of format 1 or 2. It supersedes all of its base but its own names and removals.

    Those formats kept no times. So a first put counts as made when the content was `written`, and all else as made
    here, until `cells.old.dating` finds it earlier.
    """
    puts, own = dict(base.puts), {*split(names), *split(removals)}
    if content:
        for name in split(names):
            typed, time = (content, written) if content.startswith(name) else (name, now)
            puts.setdefault(typed, Put(content, time))
            own.add(typed)
    made = {name: Removal(name[:REMOVED_BYTES], now) for name in split(removals)}
    return Cell(puts, {**made, **base.removals}, base.past.union(base.puts, base.removals, split(past)) - own)


def with_typed_removals(cell: Cell) -> Cell:
    """Format 2 named what it removed by its bits alone. The one put that has those gives the type.

    What such a removal has already kept out stays out, since its value is not stored.
    """
    typed: dict[bytes, Removal] = {}
    for name, removal in cell.removals.items():
        if len(removal.content) == REMOVED_BYTES:
            contents = {put.content for put in cell.puts.values() if put.content.startswith(removal.content)}
            if len(contents) == 1:
                typed[name] = Removal(contents.pop(), removal.time)
    if typed and (result := Cell(cell.puts, {**cell.removals, **typed}, cell.past)).standing == cell.standing:
        return result
    return cell


def split(joined: bytes | None) -> list[bytes]:
    return [joined[at : at + NAME_BYTES] for at in range(0, len(joined), NAME_BYTES)] if joined else []


def withdraw_again(name: bytes, time: int, cell: Cell, _: Namer) -> Cell:
    return Cell(cell.puts, {**cell.removals, name: Removal(name, time, withdraws=True)}, cell.past)
