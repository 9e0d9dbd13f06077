"""The plain columns of a small request, sent as light pages. That halves the bytes of ids and numbers.

A write's pages are checked, hashed as the values that they stand for, and then stored as they came.
"""

from typing import Annotated

import msgspec
import pyarrow as pa

from hedgerow.api import limits
from hedgerow.values import LIGHT_TYPES, MOST_LIGHT_BYTES, Placed, Sent, read_light_page

START = b"hedgepag"
"""An Arrow stream starts otherwise."""
UNCUT_START = b"hedgerow"
"""Clients of 0.8.0 send each column as one page, which cannot be stored as it is."""
_MOST_GROWTH = 8
_encode_into = msgspec.msgpack.Encoder().encode_into
_decode = msgspec.msgpack.Decoder(
    Annotated[list[Placed], msgspec.Meta(min_length=1, max_length=limits.MAX_COLUMNS)]
).decode


class _UncutColumn(msgspec.Struct, array_like=True, gc=False):
    place: Annotated[int, msgspec.Meta(ge=0)]
    """Among all the table's columns."""
    name: str
    type: str
    page: memoryview


class _UncutColumns(msgspec.Struct, array_like=True, gc=False):
    rows: Annotated[int, msgspec.Meta(gt=0, le=MOST_LIGHT_BYTES)]
    columns: Annotated[list[_UncutColumn], msgspec.Meta(min_length=1, max_length=limits.MAX_COLUMNS)]


_decode_uncut = msgspec.msgpack.Decoder(_UncutColumns).decode


def append(sent: Sent, body: bytearray) -> bool:
    """False if a node would refuse them, so that the table must go whole as Arrow."""
    if not 0 < len(sent.light) <= limits.MAX_COLUMNS:
        return False
    _encode_into(sent.light, body, start := len(body))
    return _have_room(sent.light, len(body) - start)


def decode(encoded: memoryview, rest: pa.Table | None) -> Sent:
    """Raises `ValueError` or `msgspec.DecodeError`. It reads no page."""
    if not _have_room(light := _decode(_bounded(encoded)), len(encoded)):
        raise ValueError("its light pages stand for too many bytes")
    rows = len(rest) if rest is not None and rest.num_columns else light[0].column.count
    if {each.column.count for each in light} != {rows}:
        raise ValueError("its columns differ in length")
    return Sent(light, rest)


def decode_uncut(encoded: memoryview, rest: pa.Table | None) -> pa.Table:
    """Raises as `decode` does, before it takes more than its room."""
    given, room = _decode_uncut(_bounded(encoded)), _room_for(len(encoded))
    names, arrays = ([], []) if rest is None else (rest.column_names, rest.columns)
    for column in given.columns:
        if column.type not in LIGHT_TYPES:
            raise ValueError(f"a light column cannot have the type {column.type!r:.40}")
        array = read_light_page(LIGHT_TYPES[column.type], column.page, given.rows, room)
        room -= array.get_total_buffer_size()
        names.insert(min(column.place, len(names)), column.name)
        arrays.insert(min(column.place, len(arrays)), array)
    return pa.Table.from_arrays(arrays, names, metadata=None if rest is None else rest.schema.metadata)


def _bounded(encoded: memoryview) -> memoryview:
    if len(encoded) > 2 * MOST_LIGHT_BYTES:
        raise ValueError("its light columns are too large")
    return encoded


def _room_for(size_bytes: int) -> int:
    """The most that this many bytes of light columns may expand to."""
    return min(_MOST_GROWTH * size_bytes, MOST_LIGHT_BYTES)


def _have_room(light: list[Placed], size_bytes: int) -> bool:
    return sum([each.column.nbytes for each in light]) <= _room_for(size_bytes)
