"""A row's place in a recording. Keys belong to the audio that a row stands for, so it counts as part of the payload."""

from collections.abc import Mapping

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api.limits import PLACE_COLUMNS
from hedgerow.engine.rules.merge_rules import NAME_BYTES

COLUMNS = (*PLACE_COLUMNS, "duration", "end")
"""The last two give the length of a row that has a `payload_start`, and no `payload_duration`."""
_SHARED_BYTES = 8
"""The names of all the places in one payload begin with this much of its name."""
_PER_SECOND = 1e6
_NO_NAME = pa.scalar(None, pa.binary())


def names(payloads: pa.Array, columns: Mapping[str, pa.Array]) -> pa.Array:
    """Given the names of rows' payloads, those of their places. A row that has no place keeps the name."""
    if columns.keys().isdisjoint(PLACE_COLUMNS):
        return payloads
    payloads, absent = payloads.cast(pa.binary()), pa.nulls(len(payloads))
    start, length, channels, duration, end = (_comparable(columns.get(name, absent)) for name in COLUMNS)
    if end.type == pa.float64():  # -1 is an open end.
        end = pc.if_else(pc.equal(end, -1), None, pc.subtract(end, start) if start.type == end.type else end)
    length, duration = (_unless_zero(each) for each in (length, duration))
    implied = pc.if_else(start.is_valid(), pc.coalesce(_named(duration), _named(end)), _NO_NAME)
    place = _named(start), pc.coalesce(_named(length), implied), _named(channels)
    joined = pc.binary_join_element_wise(
        payloads, *(each.fill_null(bytes(NAME_BYTES)) for each in place), b""
    )
    own = pc.binary_slice(_named(joined), _SHARED_BYTES, NAME_BYTES)
    placed = pc.binary_join_element_wise(pc.binary_slice(payloads, 0, _SHARED_BYTES), own, b"")
    return pc.if_else(pc.coalesce(*place).is_valid(), placed, payloads)


def share_payload(one: bytes, other: bytes) -> bool:
    return one[:_SHARED_BYTES] == other[:_SHARED_BYTES]


def _comparable(column: pa.Array) -> pa.Array:
    is_number = pa.types.is_integer(column.type) or pa.types.is_floating(column.type)
    return column.cast(pa.float64(), safe=False) if is_number else column


def _unless_zero(length: pa.Array) -> pa.Array:
    """Readers take a length of 0 for none."""
    return pc.if_else(pc.equal(length, 0), None, length) if length.type == pa.float64() else length


def _named(column: pa.Array) -> pa.Array:
    if column.null_count == len(column):
        return pa.nulls(len(column), pa.binary())
    if column.type == pa.float64():
        column = pc.add(pc.round(pc.multiply(column, _PER_SECOND)), 0.0)  # The sum turns -0 into 0.
    return pc.if_else(column.is_valid(), values.value_names(column).cast(pa.binary()), _NO_NAME)
