"""The room that an array takes once its encodings are undone, and leaving out that of its nulls for sending."""

from collections.abc import Iterable
from functools import cache, lru_cache, partial
from typing import TypeAlias

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow.values.assembly import as_page, assemble
from hedgerow.values.layout import row_bytes
from hedgerow.values.logical import logical_type, storage_type

# ------------------------------------------------------------------------------------------------------------
# How large an array becomes once its encodings are undone. A few bytes of Arrow data can stand for terabytes.

_WITH_OFFSETS = {t.id for t in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())}
_REPEATING = (types.is_dictionary, types.is_run_end_encoded, types.is_list_view, types.is_large_list_view)


def is_flat(t: pa.DataType) -> bool:
    """Whether an array of this type has no children, and is as large as its buffers."""
    return t.id in _WITH_OFFSETS or (types.is_primitive(t) and not types.is_null(t))


def fixed_bytes(t: pa.DataType) -> int:
    """The bytes that every value of a logical type takes, even a null."""
    t = storage_type(t)
    if types.is_fixed_size_list(t):
        return int(t.list_size) * fixed_bytes(t.value_type)
    if types.is_struct(t):
        return sum(fixed_bytes(field.type) for field in t)
    if t.num_fields or t in (pa.string(), pa.binary()):
        return 4
    return 1 if types.is_null(t) else max(int(t.bit_width) // 8, 1)


def nested_bytes(columns: Iterable[pa.DataType]) -> int:
    """The `fixed_bytes` of a row, leaving out the plain types, which are all narrow."""
    return sum([fixed_bytes(t) for t in columns if t.num_fields or isinstance(t, pa.BaseExtensionType)])


@lru_cache(4096)
def varies(t: pa.DataType) -> bool:
    """Whether the values of a logical type differ in size."""
    t = storage_type(t)
    if types.is_fixed_size_list(t) or types.is_struct(t):
        return any(varies(t.field(at).type) for at in range(t.num_fields))
    return bool(t.num_fields or t in (pa.string(), pa.binary()))


def padding_bytes(t: pa.DataType) -> int:
    """The most that widening one null to this type can take, wherever in a value it lies."""
    t = storage_type(t)
    return max([fixed_bytes(t), *(padding_bytes(t.field(at).type) for at in range(t.num_fields))])


def expanded_bytes(array: pa.Array, limit: int) -> int:
    """About how many bytes `array` has in canonical form. Above `limit`, it is only some number above `limit`.

    The array needs to have passed only the quick `validate()`, since the full one can take as long as expanding.
    Anything else that is wrong with it may raise `ArrowException` or `IndexError`.
    """
    t, n = array.type, len(array)
    if n == 0 or n > limit or types.is_null(t):
        return n
    if is_flat(t):
        return max(n, int(array.nbytes))
    if isinstance(t, pa.BaseExtensionType):
        return expanded_bytes(array.storage, limit)
    if types.is_struct(t):
        return n + sum(expanded_bytes(array.field(i), limit) for i in range(t.num_fields))
    if types.is_fixed_size_list(t):
        return n + expanded_bytes(array.values.slice(array.offset * t.list_size, n * t.list_size), limit)
    if types.is_list(t) or types.is_large_list(t) or types.is_map(t):
        start, stop = array.offsets[0].as_py(), array.offsets[n].as_py()
        return 4 * n + expanded_bytes(array.values.slice(start, max(stop - start, 0)), limit)
    if types.is_string_view(t) or types.is_binary_view(t):
        lengths = np.frombuffer(array.buffers()[1], np.uint32, 4 * n, 16 * array.offset)[::4]
        return 4 * n + int(lengths[array.is_valid().to_numpy(zero_copy_only=False)].sum(dtype=np.int64))
    if any(test(t) for test in _REPEATING):
        return _repeated_bytes(array, limit)
    return max(n, int(array.nbytes))


def _repeated_bytes(array: pa.Array, limit: int) -> int:
    """For the encodings that can use one value many times."""
    t, n = array.type, len(array)
    values = array.dictionary if types.is_dictionary(t) else array.values
    if (own := expanded_bytes(values, limit)) > limit:
        return own
    if 8 * len(values) > limit:
        return 8 * len(values)
    array.validate(full=True)
    sizes = row_bytes(values).astype(np.float64)  # Sums of integers could wrap around.
    if types.is_dictionary(t):
        used = sizes[array.indices.drop_null().to_numpy()].sum()
        used += array.indices.null_count * float(fixed_bytes(logical_type(t)))
    elif types.is_run_end_encoded(t):
        ends = np.clip(array.run_ends.to_numpy().astype(np.int64) - array.offset, 0, n)
        used = (sizes[: len(ends)] * np.diff(ends, prepend=0)).sum()
    else:
        ends, starts = np.append(0, sizes.cumsum()), array.offsets.to_numpy()
        used = 4 * n + (ends[starts + array.sizes.to_numpy()] - ends[starts]).sum()
    return int(used) if is_flat(values.type) else max(own, int(used))  # Chunks may share a flat dictionary.


# ------------------------------------------------------------------------------------------------------------
# Leaving out the room that nulls take, for sending. A key that few rows have is nearly all such room.

_LEAST_SAVED_BYTES = 64 << 10

Sparse: TypeAlias = tuple[bytes, bytes, bytes]
"""A column's schema, its validity bitmap, and a page of the values that are not null.

If every value is null, the last two are empty.
"""


def thin(table: pa.Table) -> tuple[list[Sparse], pa.Table]:
    """Take the sparse columns out of one batch in canonical form. Columns of the null type keep their places."""
    found, columns = [], [column.chunk(0) for column in table.columns]
    for at, column in enumerate(columns):
        saved = column.null_count and column.null_count * fixed_bytes(column.type)
        if saved >= _LEAST_SAVED_BYTES and saved * 3 >= column.nbytes * 2:
            valid = page = b""
            if column.null_count < len(column):
                valid, page = column.buffers()[0].to_pybytes(), as_page(column.drop_null()).to_pybytes()
            found.append((pa.schema([table.field(at)]).serialize().to_pybytes(), valid, page))
            columns[at] = pa.nulls(len(column))
    return found, pa.table(columns, table.column_names) if found else table


def restore(sparse: list[Sparse], table: pa.Table) -> pa.Table:
    """The inverse of `thin`."""
    columns = dict(zip(table.column_names, table.columns, strict=True))
    nulls = cache(partial(_spread, valid=b"", page=b"", length=len(table)))
    for schema, valid, page in sparse:
        field = pa.ipc.read_schema(pa.py_buffer(schema)).field(0)
        columns[field.name] = _spread(field.type, valid, page, len(table)) if valid else nulls(field.type)
    return pa.table(columns)


def _spread(type: pa.DataType, valid: bytes, page: bytes, length: int) -> pa.Array:
    present = np.flatnonzero(np.unpackbits(np.frombuffer(valid, np.uint8), bitorder="little").view(np.bool_))
    runs = present, np.arange(len(present)), np.ones(len(present), np.int64)
    return assemble(type, [(0, len(present), page or None)], runs, length)
