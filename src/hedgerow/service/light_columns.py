"""The plain columns of a small request, sent as light pages. That halves the bytes of ids and numbers.

The node expands them to the very arrays that the client had, and then checks and hashes those as it would any others.
"""

from typing import Annotated, NamedTuple

import msgspec
import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits

START = b"hedgerow"
"""An Arrow stream starts otherwise."""
_LEAST_BYTES = 4 << 10
_MOST_BYTES = 4 << 20
_MOST_GROWTH = 8
_NUMBERS = [f"{kind}{bits}" for kind in ("int", "uint") for bits in (8, 16, 32, 64)] + ["float", "double"]
_TYPES = {name: pa.type_for_alias(name) for name in ("string", "binary", *_NUMBERS)}
_NAMES = {type.id: name for name, type in _TYPES.items()}


class _Column(msgspec.Struct, array_like=True, gc=False):
    place: Annotated[int, msgspec.Meta(ge=0)]
    """Among all the table's columns."""
    name: str
    type: str
    page: memoryview


class _Columns(msgspec.Struct, array_like=True, gc=False):
    rows: Annotated[int, msgspec.Meta(gt=0, le=_MOST_BYTES)]
    columns: Annotated[list[_Column], msgspec.Meta(min_length=1, max_length=limits.MAX_COLUMNS)]


_decode = msgspec.msgpack.Decoder(_Columns).decode


class Divided(NamedTuple):
    light: bytes
    rest: pa.Table | None
    """The other columns, and the schema's metadata, if there are any."""


def room_for(size_bytes: int) -> int:
    """The most that this many bytes of light columns may expand to."""
    return min(_MOST_GROWTH * size_bytes, _MOST_BYTES)


def divide(table: pa.Table) -> Divided | None:
    """None if the table is better sent whole as Arrow."""
    if not _LEAST_BYTES <= table.get_total_buffer_size() <= _MOST_BYTES or not table.num_rows:
        return None
    columns, others, plain_bytes = list[_Column](), [], 0
    for place, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        if page := _page(column):
            columns.append(_Column(place, name, _NAMES[column.type.id], page))
            plain_bytes += column.nbytes + 4
        else:
            others.append(place)
    light = msgspec.msgpack.encode(_Columns(table.num_rows, columns))
    if not 0 < len(columns) <= limits.MAX_COLUMNS or plain_bytes > room_for(len(light)):
        return None
    return Divided(light, table.select(others) if others or table.schema.metadata else None)


def join(light: memoryview, rest: pa.Table | None) -> pa.Table:
    """Raises `ValueError` or `msgspec.DecodeError` if it is malformed, before it takes more than its room."""
    if len(light) > 2 * _MOST_BYTES:
        raise ValueError("its light columns are too large")
    given, room = _decode(light), room_for(len(light))
    names, arrays = ([], []) if rest is None else (rest.column_names, rest.columns)
    for column in given.columns:
        if column.type not in _TYPES:
            raise ValueError(f"a light column cannot have the type {column.type!r:.40}")
        array = values.read_light_page(_TYPES[column.type], column.page, given.rows, room)
        room -= array.get_total_buffer_size()
        names.insert(min(column.place, len(names)), column.name)
        arrays.insert(min(column.place, len(arrays)), array)
    return pa.Table.from_arrays(arrays, names, metadata=None if rest is None else rest.schema.metadata)


def _page(column: pa.ChunkedArray) -> memoryview | None:
    if column.type.id not in _NAMES or column.null_count:
        return None
    try:
        array = column.chunk(0) if column.num_chunks == 1 else pa.concat_arrays(column.chunks)
        paged = values.light_pages(array, 1 << 62)
    except ValueError:  # The node says what is wrong with it.
        return None
    return paged and memoryview(paged.data)
