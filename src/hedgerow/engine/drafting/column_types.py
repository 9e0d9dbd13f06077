"""The types that a branch's own rows and values need, as against those that its schema has come to have."""

from collections.abc import AsyncIterator, Collection

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import is_key_column, key_column, producer_and_key
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.segments import Types
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, claimed_addresses, distinct
from hedgerow.format.segment import Segment, addresses_of, encode_type

_SEGMENTS_A_STEP = 256
_Stored = tuple[int, Segment, str, pa.DataType]


async def brought(
    engine: Engine,
    source: Version,
    target: Version,
    numbers: I64,
    producer: str | None,
    keys: Collection[str],
) -> Types:
    """By column, the types that a merge brings with some of the source's segments, which have these keys.

    The source's schema may be wider than they are. They are opened only where that could matter to the target.
    """
    names = {key_column(producer, key) if producer else key: key for key in keys}
    found = {column: source.type(column) for column in names}
    doubtful = [column for column, type in found.items() if type not in (None, target.type(column))]
    widest = found.copy()
    found |= dict.fromkeys(doubtful, pa.null())
    if doubtful:
        async for _, _, stored in _stored_types(engine, numbers):
            found |= {
                column: _wider(found[column], stored[names[column]], widest[column]) for column in doubtful
            }
            if not (doubtful := [column for column in doubtful if found[column] != widest[column]]):
                break
    return found


async def needed(engine: Engine, version: Version, column: str, least: pa.DataType) -> pa.DataType | None:
    """The narrowest type that holds `least` and all that shows in a column, or None if they clash."""
    async for number, segment, key, stored in _live_types(engine, version, column):
        unified = values.unify(least, stored)
        if unified != least and await shows(engine, version, number, segment, key):
            if unified is not None:
                least = unified
            elif segment.producer or await _has_values(engine, number, segment, key, version):
                return None
    return least


async def keeps_only_nulls(engine: Engine, before: Version, after: Version, column: str) -> bool:
    """Whether no row that both hold has a value in this column."""
    async for number, segment, key, _ in _live_types(engine, after, column):
        if segment.producer or await _has_values(engine, number, segment, key, before, after):
            return False
    return True


async def brings_only_nulls(engine: Engine, before: Version, after: Version, column: str) -> bool:
    """The same, for the segments of which `after` holds more."""
    async for number, segment, key, _ in _types_in(engine, (await after.beyond(before)).live(), column):
        if segment.producer or await _has_values(engine, number, segment, key, after):
            return False
    return True


async def _has_values(engine: Engine, number: int, segment: Segment, column: str, *holders: Version) -> bool:
    held = np.logical_and.reduce([await each.held(number, segment.size) for each in holders])
    async for _, found in layouts.read(engine.segments, addresses_of(number, segment)[held], [column]):
        if any(each.null_count < len(each) for each in found.values()):
            return True
    return False


async def may_change(engine: Engine, version: Version, column: str) -> bool:
    """Whether its values, hidden ones too, mean the same in any type that holds them.

    An extension may be known only to the schema. Removed rows are not live, so any of them may rely on it.
    """
    type = version.type(column)
    if type == values.bare_type(type):
        return True
    if not is_key_column(column):
        return False
    async for number, segment, key, stored in _live_types(engine, version, column):
        if stored != pa.null() and (stored != type or await shows(engine, version, number, segment, key)):
            return False
    return True


async def _live_types(engine: Engine, version: Version, column: str) -> AsyncIterator[_Stored]:
    async for numbers, _ in version.live():
        async for each in _types_in(engine, numbers, column):
            yield each


async def _types_in(engine: Engine, numbers: I64, column: str) -> AsyncIterator[_Stored]:
    """Those of the segments that may have a column, with its name and type there."""
    producer, key = producer_and_key(column) if is_key_column(column) else (None, column)
    kinds = await engine.segments.kinds.get(numbers)
    described = {number: engine.segments.kind(number) for number in distinct(kinds).tolist()}
    wanted = [  # Format 1 did not list the columns of rows.
        number
        for number, kind in described.items()
        if kind.producer == producer and not kind.is_removal and (key in kind.keys or not kind.keys)
    ]
    async for number, segment, stored in _stored_types(engine, numbers[np.isin(kinds, wanted)]):
        yield number, segment, key, stored.get(key, pa.null())


def as_read(stored: Types, version: Version | None) -> Types:
    """For rows that a version holds. Where a type has given way to its schema's, they have only nulls."""
    clashes = (
        version.widened({name: encode_type(type) for name, type in stored.items()})[1] if version else ()
    )
    return {**stored, **dict.fromkeys(clashes, pa.null())}


def holds(type: pa.DataType | None, stored: pa.DataType) -> bool:
    """Whether a column of this type can give what is stored in that one."""
    if type is None or type == stored:
        return type is not None
    return bool(values.unify(bare := values.bare_type(type), values.bare_type(stored)) == bare)


def _wider(known: pa.DataType, stored: pa.DataType, widest: pa.DataType) -> pa.DataType:
    """Formats 2 and 3 may store nulls in a wider type than their column's."""
    unified = values.unify(known, stored)
    return unified if unified is not None and values.unify(widest, unified) == widest else widest


async def _stored_types(engine: Engine, numbers: I64) -> AsyncIterator[tuple[int, Segment, Types]]:
    for start in range(0, len(numbers), _SEGMENTS_A_STEP):
        segments = await engine.segments.entries(numbers[start : start + _SEGMENTS_A_STEP].tolist())
        await engine.segments.headers(segments.values())
        for number, segment in segments.items():
            yield number, segment, await engine.segments.types(segment)


async def shows(engine: Engine, version: Version, number: int, segment: Segment, key: str) -> bool:
    """Whether any of a live segment stands for a row that is held."""
    if segment.producer is None:
        return True
    rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
    at = np.flatnonzero(await version.holds(rows))
    standing = (await lookup.find_values(engine, version, segment.producer, [key], rows[at]))[key]
    return bool((standing == addresses_of(number, segment)[at]).any())
