"""Telling apart values whose names are equal though their types clash.

A name is *loose* if its type has a null type in it: it covers only the parts of the type that the value uses. Where a
cell has had such namesakes, their stored types are read, and each name is made *exact* for that ruling.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from functools import reduce
from itertools import chain, combinations
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.engine.cells.value_revisions import Cells, Side
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.rules import rulings
from hedgerow.engine.rules.merge_rules import NAME_BYTES, Cell, Namer, Put, Removal
from hedgerow.engine.rules.rulings import Input, Step
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct
from hedgerow.format.segment import Segment

LOOSE_BYTES = NAME_BYTES + 8
_LOOSE_OR_EXACT = r"\xc4[\x18\x28]"
"""How such a name begins in an encoded cell. Other bytes may look so, which costs a lookup."""


class Stored(NamedTuple):
    addresses: I64
    names: pa.Array


class _Value(NamedTuple):
    loose: bytes
    type: pa.DataType

    @property
    def exact(self) -> bytes:
        return self.loose + (values.type_name(self.type) or values.loose_type_name(self.type))


async def steps(cells: Cells, sides: Sequence[Side]) -> list[list[Step]]:
    """What must follow each side's own steps."""
    found: list[list[Step]] = [[] for _ in sides]
    is_loose = any(_is_loose(side.revisions.values.type) for side in sides)
    stored = [await _stored(cells, side, is_loose) for side in sides]
    segments = cells.engine.segments
    types = {(await segments.types(each))[cells.key] for own in stored for each in own.values()}
    if not _have_namesakes(types.union(side.revisions.values.type for side in sides)):
        return found
    had = [await _had(cells, *each) for each in zip(sides, stored, strict=True)]
    pooled = {at: {*chain(*(each[at] for each in had))} for at in range(len(cells.rows))}
    names = {at: named for at, each in pooled.items() if (named := _names(each))}
    for side, own, made in zip(sides, had, found, strict=True) if names else ():
        listed = [
            msgspec.msgpack.encode(
                (
                    [exact[each] for each in own[at] if each in exact],
                    exact.get(own[at][-1]) if side.revisions.present[at] else None,
                    {each.exact: name for each, name in exact.items()},
                )
            )
            for at, exact in names.items()
        ]
        made.append(Step(np.array(list(names)), [Input("legacy", pa.array(listed))], _renamed))
    return found


async def are_same(segments: Segments, key: str, ones: Stored, others: Stored) -> Mask:
    """Where two stored values are equal, or both absent."""
    found = rulings.are_equal(ones.names, others.names)
    lengths = [pc.binary_length(side.names).fill_null(0).to_numpy() for side in (ones, others)]
    at = np.flatnonzero(found & (np.minimum(*lengths) == LOOSE_BYTES))
    numbers = np.stack([ones.addresses[at], others.addresses[at]], 1) >> POSITION_BITS
    pairs, which = np.unique(numbers, axis=0, return_inverse=True)
    entries = await segments.entries(np.unique(pairs).tolist())
    types = {number: (await segments.types(each))[key] for number, each in entries.items()}
    clash = [_have_namesakes([types[one], types[other]]) for one, other in pairs.tolist()]
    found[at] = ~np.array(clash, bool)[which.ravel()]
    return found


def _is_loose(type: pa.DataType) -> bool:
    """The null type itself clashes with none."""
    return type != pa.null() and not values.type_name(type)


def _have_namesakes(types: Iterable[pa.DataType]) -> bool:
    return any(
        values.unify(a, b) is None and (_is_loose(a) or _is_loose(b)) for a, b in combinations(types, 2)
    )


async def _stored(cells: Cells, side: Side, is_loose: bool) -> dict[int, Segment]:
    """The segments of the values that a side has had. An encoded cell names some that it does not link to."""
    asked = np.zeros(len(cells.rows), bool)
    for link in side.links:
        if link.encoded.null_count < len(link.at):
            meant = pc.match_substring_regex(link.encoded, "" if is_loose else _LOOSE_OR_EXACT)
            asked[link.at] |= meant.fill_null(False).to_numpy(zero_copy_only=False)
    linked = (link.stored >> POSITION_BITS for link in side.links)
    return await cells.with_values(distinct(np.concatenate([await cells.seen(side.version, asked), *linked])))


async def _had(cells: Cells, side: Side, stored: dict[int, Segment]) -> dict[int, list[_Value]]:
    """Each cell's values, ending with the one that it has now."""
    segments, found = cells.engine.segments, defaultdict[int, list[_Value]](list)

    def note(which: I64, array: pa.Array) -> None:
        for at, name in zip(which.tolist(), values.content_names(array).tolist(), strict=True):
            found[at].append(_Value(name[:LOOSE_BYTES], array.type))

    for number, segment in stored.items():
        which, addresses = await cells.within(number, segment)
        async for group, columns in layouts.read(segments, addresses, [cells.key], widens=False):
            note(which[group], columns[cells.key])
    present = np.flatnonzero(side.revisions.present)
    note(present, side.revisions.values.take(present))
    return found


def _names(had: set[_Value]) -> dict[_Value, bytes]:
    """For the namesakes among a cell's values. One takes the name of its widest form, or stays loose if those clash."""
    found = {}
    for loose in {each.loose for each in had}:
        if _have_namesakes(types := {each.type for each in had if each.loose == loose}):
            for type in types:
                fitting = [other for other in types if values.unify(type, other) is not None]
                widest = reduce(lambda a, b: None if a is None else values.unify(a, b), fitting, type)
                found[_Value(loose, type)] = loose if widest is None else _Value(loose, widest).exact
    return found


def _renamed(cell: Cell, _: Namer, encoded: bytes) -> Cell:
    """A loose name that stands is that of the value shown. Any other is that of the others that the side has had."""
    had, shown, widened = msgspec.msgpack.decode(encoded)
    gone, live = [each for each in had if each != shown], set(chain(*cell.standing.values()))

    def exact(name: bytes, is_live: bool = False) -> bytes:
        among = ([shown] if shown else []) if is_live else [*had, *gone]
        meant = [each for each in among if each[:LOOSE_BYTES] == name]
        found: bytes = meant[-1] if meant else widened.get(name, name)
        return found

    puts = {
        exact(name, name in live): Put(exact(put.content, name in live), put.time, put.restores)
        for name, put in cell.puts.items()
    }
    removals = {name: Removal(exact(each.content), each.time) for name, each in cell.removals.items()}
    # One loose name in the past may stand for the first puts of several types.
    replaced = {each for each in gone if len(each) > LOOSE_BYTES and each[:LOOSE_BYTES] in cell.puts}
    return Cell(puts, removals, frozenset(map(exact, cell.past)) | replaced)
