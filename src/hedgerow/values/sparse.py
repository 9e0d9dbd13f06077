"""Leaving out the room that nulls take, for sending. A key that few rows have is nearly all such room."""

from functools import cache, partial
from typing import TypeAlias

import numpy as np
import pyarrow as pa

from hedgerow.values.assembly import as_page, assemble
from hedgerow.values.expansion import fixed_bytes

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
