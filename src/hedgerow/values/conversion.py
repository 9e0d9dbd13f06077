"""Converting values: to another Arrow type, to Python objects, and to text for people."""

from __future__ import annotations

import json
from collections.abc import Iterator
from contextlib import suppress
from decimal import Context, Decimal, Inexact, InvalidOperation
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import types

from hedgerow.errors import InvalidInput
from hedgerow.values.layout import canonical, split
from hedgerow.values.logical import bare_type, logical_type, storage_type

# ------------------------------------------------------------------------------------------------------------
# Giving values another type, which the caller has asked for.

_KINDS = (
    lambda t: types.is_integer(t) or types.is_floating(t) or types.is_decimal(t),
    lambda t: types.is_binary(t) or types.is_fixed_size_binary(t),
    lambda t: types.is_timestamp(t) and t.tz is None,
    lambda t: types.is_timestamp(t) and t.tz is not None,
    types.is_date,
    types.is_time,
    types.is_duration,
)


def converted(column: pa.ChunkedArray, type: pa.DataType) -> pa.Array:
    """The same values in a logical type. A float is rounded to a narrower float; any other change is refused."""
    try:
        _require_room(array := canonical(column), type)
        return array.cast(type, safe=False)  # The safe cast refuses large integers that a float does hold.
    except pa.ArrowException as error:
        raise InvalidInput(str(error)) from None


def _require_room(array: pa.Array, type: pa.DataType) -> None:
    """Even Arrow's safe cast parses text, drops fields, assumes zones and overflows floats."""
    import pyarrow.compute as pc  # It is slow to load.

    array, type = getattr(array, "storage", array), storage_type(type)
    own = array.type
    if own == type or types.is_null(own):
        return
    if types.is_struct(own) and types.is_struct(type) and set(own.names) <= set(type.names):
        for name, member in zip(own.names, array.flatten(), strict=True):
            _require_room(member, type.field(name).type)
    elif _is_list(own) and _is_list(type):
        _require_room(array.flatten(), type.value_type)
    elif not any(is_kind(own) and is_kind(type) for is_kind in _KINDS):
        raise InvalidInput(f"{own} is another kind of value than {type}")
    else:
        if types.is_floating(own) and types.is_floating(type):
            changed = pc.not_equal(*(pc.is_inf(it.cast(pa.float64())) for it in (array, array.cast(type))))
        else:
            array = array.cast(pa.float64()) if types.is_floating(own) else array
            is_safe = not (types.is_integer(own) and types.is_floating(type))
            changed = pc.not_equal(array, array.cast(type, safe=is_safe).cast(array.type))
        if len(unfit := array.filter(changed)):
            raise InvalidInput(f"{type} cannot hold {unfit[0]}")


def _is_list(type: pa.DataType) -> bool:
    return bool(types.is_list(type) or types.is_fixed_size_list(type))


# ------------------------------------------------------------------------------------------------------------
# Decimals from text. Arrow looks up a power of ten by the text's exponent, unchecked, and so may crash.


def as_decimal(text: str, type: pa.DataType) -> Decimal:
    """With the scale of the type, so that Arrow need not rescale it. Raises ValueError."""
    exact = Context(type.precision, traps=[Inexact, InvalidOperation])
    try:
        return exact.quantize(Decimal(text), Decimal((0, (1,), -type.scale)))
    except ArithmeticError:
        raise ValueError(f"{text!r:.80} is not a {type}") from None


# ------------------------------------------------------------------------------------------------------------
# Values as Python objects.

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


# ------------------------------------------------------------------------------------------------------------
# Values as short text, for people who read a conflict report.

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
