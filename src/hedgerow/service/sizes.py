"""The size of a request's Arrow data once expanded, which is checked before anything expands it."""

import asyncio
import weakref

import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.errors import InvalidInput

_FEW_CHUNKS = 256
_CHUNK_BYTES = 32 << 10
"""Joining one more chunk of one array takes about as long as the work on this many bytes."""
_MOST_FOR_CHUNKS = 64 << 20
"""Enough to take it off the loop and out of the quick requests' class. Admission counts it as memory too."""
_last: list[tuple[weakref.ref[pa.Table], int]] = []
"""A front weighs a request to admit it, and its handler does so next."""


async def weigh(data: values.Data) -> int:
    """The bytes that the data stands for, or that its chunks cost. It is refused if it has more than a write may."""
    light, rest = (data.light, data.rest) if isinstance(data, values.Sent) else ([], data)
    if len(data) > limits.MAX_WRITE_ROWS:
        raise InvalidInput(f"a write may have {limits.MAX_WRITE_ROWS:,} rows, not {len(data):,}")
    if (columns := len(light) + (0 if rest is None else rest.num_columns)) > limits.MAX_COLUMNS:
        raise InvalidInput(f"a write may have {limits.MAX_COLUMNS} columns, not {columns}")
    size_bytes = sum([each.column.nbytes for each in light])
    return size_bytes + (0 if rest is None else await _weigh_table(rest, limits.MAX_WRITE_BYTES - size_bytes))


async def _weigh_table(data: pa.Table, most_bytes: int) -> int:
    for table, size_bytes in _last:
        if table() is data:
            return size_bytes
    try:
        columns = list(zip(data.column_names, data.columns, strict=True))
    except UnicodeDecodeError:
        raise InvalidInput("the name of a column is not UTF-8") from None
    is_quick = all(values.is_flat(each.type) and each.num_chunks <= _FEW_CHUNKS for _, each in columns)
    size_bytes = (
        _weigh(columns, most_bytes) if is_quick else await asyncio.to_thread(_weigh, columns, most_bytes)
    )
    _last[:] = [(weakref.ref(data), size_bytes)]
    return size_bytes


def _weigh(columns: list[tuple[str, pa.ChunkedArray]], most_bytes: int) -> int:
    room, joins = most_bytes, 0
    for name, column in columns:
        try:
            column.validate()
            joins += (column.num_chunks - 1) * _arrays_in(type := values.logical_type(column.type))
            if not values.is_flat(type) and (width := values.padding_bytes(type)) > limits.MAX_WRITE_BYTES:
                raise InvalidInput(
                    f"one value of its type takes {width:,} bytes, and a write may have {limits.MAX_WRITE_BYTES:,}"
                )
            for chunk in column.iterchunks():
                if (room := room - values.expanded_bytes(chunk, room)) < 0:
                    raise InvalidInput(
                        f"it takes the data over the limit of {limits.MAX_WRITE_BYTES:,} bytes"
                    )
        except (InvalidInput, pa.ArrowException, IndexError, UnicodeDecodeError) as error:
            raise InvalidInput(f"the column {name!r:.80}: {error}") from None
    return max(most_bytes - room, min(joins * _CHUNK_BYTES, _MOST_FOR_CHUNKS))


def _arrays_in(type: pa.DataType) -> int:
    return 1 + sum(_arrays_in(type.field(at).type) for at in range(type.num_fields))
