"""Rows as plain values, so that a file's can be compared with the branch's."""

from __future__ import annotations

from typing import Any

import pyarrow as pa

from hedgerow import values
from hedgerow.corpus.json_values import to_json
from hedgerow.format.payloads import key_of

Cells = dict[str, Any]
_NAME_BYTES = 16


def cells_of(table: pa.Table | pa.RecordBatch) -> list[Cells]:
    """Each row's values as JSON has them, with a digest in the place of its payload."""
    columns = []
    for name, column in zip(table.column_names, table.columns, strict=True):
        parts = column.chunks if isinstance(column, pa.ChunkedArray) else [column]
        if name == "payload" and column.type == pa.binary():
            columns.append([digest(cell.as_buffer()) for part in parts for cell in part])
        else:
            columns.append([value for part in parts for value in to_json(values.canonical(part))])
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def digest(data: bytes | pa.Buffer | None) -> bytes | None:
    """Its value name."""
    return None if data is None else key_of(memoryview(data).cast("B"))[:_NAME_BYTES]
