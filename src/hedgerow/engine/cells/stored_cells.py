"""A cell as bytes, and what the sets of names of formats 1 and 2 mean as a cell."""

import msgspec

from hedgerow.engine.cells.merge_rules import EMPTY, NAME_BYTES, Cell, Put, Removal

NOW = -1
"""The time of what a segment brings about itself. Its place in the log is not known until it is stored."""
_REMOVED_BYTES = 10
"""Format 2 began a removal's name with this much of the name of its content."""

_DECODER = msgspec.msgpack.Decoder(
    tuple[list[tuple[bytes, bytes, int, tuple[bytes, ...]]], list[tuple[bytes, bytes, int]], list[bytes]]
)


def encode(cell: Cell, base: Cell = EMPTY) -> bytes:
    """What the cell has beyond a base that it grew from."""
    puts = [
        (name, b"" if put.content == name else put.content, put.time, put.restores)
        for name, put in cell.puts.items()
        if base.puts.get(name) != put
    ]
    removals = [
        (name, each.content, each.time)
        for name, each in cell.removals.items()
        if base.removals.get(name) != each
    ]
    return msgspec.msgpack.encode((puts, removals, sorted(cell.past - base.past)))


def decode(encoded: bytes, number: int, base: Cell = EMPTY) -> Cell:
    """`number` is that of the segment in which it is stored."""
    stored_puts, stored_removals, past = _DECODER.decode(encoded)
    puts, removals = dict(base.puts), dict(base.removals)
    for name, content, time, restores in stored_puts:
        puts[name] = Put(content or name, number if time == NOW else time, restores)
    for name, content, time in stored_removals:
        removals[name] = Removal(content, number if time == NOW else time)
    return Cell(puts, removals, base.past.union(past))


def from_names(
    content: bytes | None,
    names: bytes | None,
    removals: bytes | None,
    past: bytes | None,
    number: int,
    base: Cell = EMPTY,
) -> Cell:
    """A revision of format 1 or 2. It supersedes all of its base but its own names and removals.

    Those formats kept no times. So its puts count as early, and its removals as made where they first appear.
    """
    puts, own = dict(base.puts), {*_split(names), *_split(removals)}
    if content:
        for name in _split(names):
            typed = content if content.startswith(name) else name
            puts.setdefault(typed, Put(content, 0))
            own.add(typed)
    made = {name: Removal(name[:_REMOVED_BYTES], number) for name in _split(removals)}
    return Cell(
        puts, {**made, **base.removals}, base.past.union(base.puts, base.removals, _split(past)) - own
    )


def _split(joined: bytes | None) -> list[bytes]:
    return [joined[at : at + NAME_BYTES] for at in range(0, len(joined), NAME_BYTES)] if joined else []
