"""Values as Python objects."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import types

_INTERVAL = np.dtype("i4, i4, i8")


def as_objects(array: pa.Array | pa.ChunkedArray) -> list[Any]:
    """A value that Python has no object for, such as a date after 9999, stays an Arrow array of length 1."""
    with suppress(ValueError, OverflowError):
        if not any(type == pa.time64("ns") and (ticks % 1000).any() for type, ticks in times_in(array)):
            return list(array.to_pylist())
    if len(array) == 1:
        return [array.combine_chunks() if isinstance(array, pa.ChunkedArray) else array]
    return [as_objects(array.slice(at, 1))[0] for at in range(len(array))]


def times_in(array: pa.Array | pa.ChunkedArray) -> Iterator[tuple[pa.DataType, np.ndarray[Any, Any]]]:
    """The ticks of the dates, times and spans at any depth, by type. An interval's are its nanoseconds."""
    members = []
    if isinstance(array, pa.ChunkedArray):
        members = array.chunks
    elif isinstance(array, pa.ExtensionArray):
        members = [array.storage]
    elif types.is_struct(type := array.type):
        members = array.flatten()
    elif types.is_map(type):
        members = [array.view(pa.list_(type.field(0))).flatten()]
    elif hasattr(array, "flatten"):
        members = [array.flatten()]
    elif types.is_temporal(type) and len(array := array.drop_null()):
        dtype = _INTERVAL if types.is_interval(type) else np.dtype(f"i{type.byte_width}")
        ticks = np.frombuffer(array.buffers()[1], dtype, len(array), array.offset * dtype.itemsize)
        yield type, ticks["f2"] if dtype.names else ticks
    for member in members:
        yield from times_in(member)


def as_rows(table: pa.Table) -> list[dict[str, Any]]:
    columns = map(as_objects, table.columns)
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]
