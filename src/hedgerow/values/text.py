"""Values as short text, for people who read a conflict report."""

from __future__ import annotations

import json
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow.values.layout import canonical, split
from hedgerow.values.logical import bare_type, logical_type

_CUT = "…"
_UNITS = "s", "ms", "us", "ns"
_LAST_SECOND = 253_402_300_799
"""Of the year 9999."""


def as_text(array: pa.Array | pa.ChunkedArray, limit: int) -> pa.StringArray:
    """Each value in at most `limit` characters. A null stays null, and only nested strings are quoted.

    It works value by value, so it is meant for a thousand values at most, though of any size.
    """
    if types.is_struct(
        array.type
    ):  # It may be a row, whose columns are each nested as deep as a type may be.
        type = pa.struct([(field.name, logical_type(field.type)) for field in array.type])
    else:
        type = logical_type(array.type)
    array = canonical(array, bare_type(type))
    return pa.array([_text(array.slice(i, 1), limit) for i in range(len(array))], pa.string())


def _text(one: pa.Array, limit: int) -> str | None:
    if one.null_count:
        return None
    text = ""
    for piece in [_start_of_string(one, limit)] if types.is_string(one.type) else _pieces(one, limit):
        text += piece
        if len(text) > limit:
            return text[: limit - 1] + _CUT if limit else ""
    return text


def _pieces(one: pa.Array, limit: int) -> Iterator[str]:
    """The text of an array's only value, lazily, so that a long list costs no more than what is shown."""
    t = one.type
    if one.null_count:
        yield "null"
    elif types.is_struct(t):
        yield "{"
        for i, name in enumerate(t.names):
            yield f"{', ' if i else ''}{name}: "
            yield from _pieces(one.field(i), limit)
        yield "}"
    elif types.is_nested(t):
        items = one[0].values
        yield "["
        for i in range(len(items)):
            yield ", " if i else ""
            yield from _pieces(items.slice(i, 1), limit)
        yield "]"
    else:
        yield _leaf(one, limit)


def _leaf(one: pa.Array, limit: int) -> str:
    t = one.type
    if types.is_string(t):
        return json.dumps(_start_of_string(one, limit), ensure_ascii=False)
    if types.is_binary(t) or types.is_fixed_size_binary(t):
        return "0x" + _first_bytes(one, limit).hex()
    if types.is_floating(t):
        bits = _first_bytes(one, 8)
        number = np.frombuffer(bits, f"<f{len(bits)}")[0]
        # NaNs with different bits conflict, so they must not look alike.
        unusual = np.isnan(number) and bits != number.dtype.type("nan").tobytes()
        return f"nan(0x{bits[::-1].hex()})" if unusual else str(number)
    if types.is_timestamp(t) and t.tz and abs(one[0].value) > _LAST_SECOND * 1000 ** _UNITS.index(t.unit):
        return _leaf(one.view(pa.timestamp(t.unit)), limit) + " UTC"  # In a zone, Arrow's year would wrap.
    try:
        return str(one.cast(pa.string())[0].as_py())
    except pa.ArrowException:  # An interval, or a time zone that this machine does not know.
        return str(one[0].value)


def _start_of_string(one: pa.Array, limit: int) -> str:
    return _first_bytes(one, 4 * (limit + 1)).decode(errors="replace")


def _first_bytes(one: pa.Array, count: int) -> bytes:
    data = split(one).data
    return b"" if data is None else data[:count].tobytes()
