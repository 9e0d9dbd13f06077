"""A row's place in a recording. Keys belong to the audio that a row stands for, so it counts as part of the payload."""

from collections.abc import Mapping

import msgspec
import pyarrow as pa

from hedgerow import values
from hedgerow.api.column_names import PLACE_COLUMNS
from hedgerow.engine.cells.merge_rules import digest

COLUMNS = (*PLACE_COLUMNS, "duration", "end")
"""The last two give the length of a row that has a `payload_start`, and no `payload_duration`."""
_SHARED_BYTES = 8
"""The names of all the places in one payload begin with this much of its name."""
_DIGITS = 6


def names(payloads: pa.Array, columns: Mapping[str, pa.Array]) -> pa.Array:
    """Given the names of rows' payloads, those of their places. A row that has no place keeps the name."""
    if columns.keys().isdisjoint(PLACE_COLUMNS):
        return payloads
    cells = [_cells(columns.get(name, pa.nulls(len(payloads)))) for name in COLUMNS]
    return pa.array(map(_name, payloads.to_pylist(), *cells), pa.binary())


def share_payload(one: bytes, other: bytes) -> bool:
    return one[:_SHARED_BYTES] == other[:_SHARED_BYTES]


def _cells(column: pa.Array) -> list[float | bytes | None]:
    """Numbers of any type are compared as floats, and other values by their names."""
    if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
        found: list[float | bytes | None] = column.cast(pa.float64(), safe=False).to_pylist()
        return found
    named = zip(values.value_names(column).to_pylist(), column.is_valid().to_pylist(), strict=True)
    return [name if is_valid else None for name, is_valid in named]


def _name(payload: bytes, *cells: float | bytes | None) -> bytes:
    start, length, channels, duration, end = cells
    if start is not None and length is None:
        length = duration
        if length is None and end not in (None, -1):
            length = end - start if isinstance(end, float) and isinstance(start, float) else end
    if (start, length, channels) == (None, None, None):
        return payload
    place = [round(each, _DIGITS) if isinstance(each, float) else each for each in (start, length, channels)]
    return payload[:_SHARED_BYTES] + digest(payload + msgspec.msgpack.encode(place))[_SHARED_BYTES:]
