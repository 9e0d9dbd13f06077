"""Comparing a column with values, which are first fitted to its type, and hashing it into buckets."""

import math
from contextlib import suppress
from decimal import Decimal
from itertools import repeat
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types
from xxhash import xxh64_intdigest

from hedgerow.errors import InvalidInput

# ------------------------------------------------------------------------------------------------------------
# Comparing a column with values, which are first fitted to its type. `==` and `isin` share one fitting.
#
# A number is rounded for a column of floats, as it would be to store it. For any other column it is compared exactly.
# Only a comparison of two columns repeats their expressions, which multiplies a filter's cost at each level.

MIRRORED = {
    "equal": "equal",
    "not_equal": "not_equal",
    "less": "greater",
    "less_equal": "greater_equal",
    "greater": "less",
    "greater_equal": "less_equal",
}
"""Each comparison, and the one that says the same with its operands swapped."""
UNKNOWN = pc.scalar(pa.scalar(None, pa.bool_()))

TEXTS = pa.string(), pa.large_string(), pa.string_view()
BINARIES = pa.binary(), pa.large_binary(), pa.binary_view()
_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_DAY = 86_400 * 10**9
_BEYOND = 10**400

_Bounds: TypeAlias = tuple[int, int]


class Clash(Exception):
    """The values are of another kind than the column."""


def has_rule(type: pa.DataType) -> bool:
    return _kind(type) is not None


def is_text(type: pa.DataType) -> bool:
    """Or bytes."""
    return type in TEXTS or type in BINARIES or types.is_fixed_size_binary(type)


def compare(function: str, column: pc.Expression, type: pa.DataType, value: pa.Array) -> pc.Expression:
    if value.null_count or types.is_null(type):
        return UNKNOWN
    value = _of_kind(value, type)
    if is_text(type):
        return call(function, column.cast(pa.binary()), pc.scalar(value.cast(pa.binary())[0]))
    if types.is_floating(type):
        (number,) = _rounded(value, type).tolist()
        if math.isnan(number) and function in ("equal", "not_equal"):
            return column.is_nan() if function == "equal" else ~column.is_nan()
        return call(function, column.cast(pa.float64()), pc.scalar(number))
    grid = _Grid(type)
    (bounds,) = grid.bounds(value)
    if bounds is None or (function in ("equal", "not_equal") and bounds[0] != bounds[1]):
        return grid.always(column, function == "not_equal")
    # With no value of the type between them, `x < 1.5` is `x < 2`, and `x <= 1.5` is `x <= 1`.
    at = bounds[function in ("less", "greater_equal")]
    if at not in grid.range:
        is_above = at >= grid.range.stop
        return grid.always(
            column, function == "not_equal" or function.startswith("less" if is_above else "greater")
        )
    return call(function, column.cast(grid.type), pc.scalar(grid.array([at])[0]))


def compare_columns(
    function: str, *sides: tuple[pc.Expression, pa.DataType]
) -> tuple[pc.Expression, int] | None:
    """Where Arrow's own rules differ, the comparison, and how often it has a side. Arrow's NaN equals nothing."""
    floats = [types.is_floating(type) for _, type in sides]
    if any(floats) and any(types.is_decimal(type) for _, type in sides):
        return _compare_with_decimal(function, _Grid(sides[floats[0]][1]).type, *sides), 4
    is_long = any(type in (pa.int64(), pa.uint64()) for _, type in sides)
    if not (function in ("equal", "not_equal") if all(floats) else any(floats) and is_long):
        return None
    a, b = (column.cast(pa.float64(), safe=False) for column, _ in sides)
    if all(floats):
        equal = (a == b) | (a.is_nan() & b.is_nan())
        return equal if function == "equal" else ~equal, 2
    # Rounding keeps the order, but for a tie. The float of a tie is whole, and fits a decimal.
    exact = (
        (call("if_else", a == b, rounded, pc.scalar(0.0)) if is_float else column).cast(pa.decimal128(20))
        for (column, _), rounded, is_float in zip(sides, (a, b), floats, strict=True)
    )
    return call("if_else", a == b, call(function, *exact), call(function, a, b)), 4


def _compare_with_decimal(
    function: str, decimal: pa.DataType, *sides: tuple[pc.Expression, pa.DataType]
) -> pc.Expression:
    """Only text is rounded to the nearest float. That of a tie is read as it is written, which fits the decimal."""
    wide, text = pa.decimal256(76, decimal.scale), pa.string()
    a, b = ((each.cast(text) if types.is_decimal(type) else each).cast(pa.float64()) for each, type in sides)
    exact = (
        (
            column if types.is_decimal(type) else call("if_else", a == b, rounded, pc.scalar(0.0)).cast(text)
        ).cast(wide)
        for (column, type), rounded in zip(sides, (a, b), strict=True)
    )
    return call("if_else", a == b, call(function, *exact), call(function, a, b))


def among(column: pc.Expression, type: pa.DataType, values: pa.Array, skip_nulls: bool) -> pc.Expression:
    finds_nulls = values.null_count > 0 and not skip_nulls
    if values.null_count == len(values) or types.is_null(type):
        return column.is_null() & finds_nulls
    values = _of_kind(values.drop_null(), type)
    if is_text(type):
        listed = values.cast(pa.binary())
    elif types.is_floating(type):
        numbers = _rounded(values, type)
        listed = pa.array(np.concatenate([numbers, -numbers[numbers == 0]]))  # Arrow looks up a float's bits.
        if np.isnan(numbers).any():  # NaNs have many patterns of bits, but one spelling.
            column, listed = column.cast(pa.float64()), listed.cast(pa.string())
    elif values.type == (grid := _Grid(type)).type == type:
        listed = values
    else:
        exact = (each[0] for each in grid.bounds(values) if each and each[0] == each[1])
        listed = grid.array([at for at in exact if at in grid.range])
    return column.cast(listed.type).isin(pa.concat_arrays([listed, pa.nulls(finds_nulls, listed.type)]))


def call(function: str, *operands: pc.Expression, options: Any = None) -> pc.Expression:
    return pc.Expression._call(function, list(operands), options)


class _Grid:
    """The values of an exact type, as whole multiples of its step."""

    def __init__(self, type: pa.DataType) -> None:
        self._step, self._per = _tick(type), 1
        if types.is_decimal(type):
            self._scale = max(type.scale, 0)
            digits = max(type.precision + self._scale - type.scale, self._scale)
            self.type = (pa.decimal128 if digits <= 38 else pa.decimal256)(min(digits, 76), self._scale)
            self._per, self.range = (
                10**self._scale,
                range(1 - 10**self.type.precision, 10**self.type.precision),
            )
        else:
            self.type = type if types.is_integer(type) else whole(type)
            limits = np.iinfo(str(self.type))
            self.range = range(limits.min, limits.max + 1)

    def bounds(self, values: pa.Array) -> list[_Bounds | None]:
        """For each value the nearest multiples, below and above, which may be one. NaN has none."""
        tick = _tick(values.type)
        plain = values.view(whole(values.type)) if types.is_temporal(values.type) else values

        def around(value: Any) -> _Bounds | None:
            if isinstance(value, float):
                if not math.isfinite(value):
                    return None if math.isnan(value) else (_BEYOND if value > 0 else -_BEYOND,) * 2
                if types.is_decimal(self.type):
                    value = Decimal(repr(value))  # 0.1 as it was written.
            above, below = value.as_integer_ratio()
            floor, rest = divmod(above * tick * self._per, below * self._step)
            return floor, floor + (rest > 0)

        return list(map(around, plain.to_pylist()))

    def array(self, multiples: list[int]) -> pa.Array:
        if types.is_decimal(self.type):
            return pa.array([Decimal(f"{each}e-{self._scale}") for each in multiples], self.type)
        return pa.array(multiples, self.type)

    def always(self, column: pc.Expression, answer: bool) -> pc.Expression:
        """Or null, for a null."""
        least = pc.scalar(self.array([self.range.start])[0])
        return call("greater_equal" if answer else "less", column.cast(self.type), least)


def _kind(type: pa.DataType) -> str | None:
    if types.is_integer(type) or types.is_floating(type) or types.is_decimal(type) or types.is_boolean(type):
        return "number"
    if types.is_timestamp(type) or types.is_date(type):
        return "moment"
    if types.is_time(type) or types.is_duration(type):
        return "time" if types.is_time(type) else "duration"
    return "text" if is_text(type) else "null" if types.is_null(type) else None


def _of_kind(values: pa.Array, type: pa.DataType) -> pa.Array:
    if values.type in TEXTS and _kind(type) in ("moment", "time"):
        return _parsed(values.cast(pa.string()), type)
    if _kind(values.type) != _kind(type):
        raise Clash
    if types.is_timestamp(type) and types.is_timestamp(values.type) and bool(type.tz) != bool(values.type.tz):
        raise Clash("only one has a time zone")
    return values


def _parsed(texts: pa.Array, type: pa.DataType) -> pa.Array:
    zone = getattr(type, "tz", None)
    if types.is_time(type):
        texts = pc.binary_join_element_wise("1970-01-01", texts, " ")
    for unit in "us", "ns":  # The finer one ends in 2262.
        with suppress(pa.ArrowInvalid):
            return texts.cast(pa.timestamp(unit, zone))
    example = "09:30:00" if types.is_time(type) else "2024-01-31 09:30:00" + "+00:00" * bool(zone)
    raise Clash(f"write it as {example!r}")


def _rounded(values: pa.Array, type: pa.DataType) -> Any:
    """As float64. A number that is too large for the type stays as it is, rather than become infinite."""
    if types.is_decimal(values.type):
        numbers = np.array(values.to_pylist(), np.float64)
    else:
        numbers = values.to_numpy(zero_copy_only=False).astype(np.float64)
    with np.errstate(all="ignore"):
        rounded = numbers.astype(f"float{type.bit_width}")
    return np.where(np.isinf(rounded), numbers, rounded)


def _tick(type: pa.DataType) -> int:
    if types.is_date(type):
        return _DAY if types.is_date32(type) else _NANOSECONDS["ms"]
    return _NANOSECONDS[type.unit] if types.is_temporal(type) else 1


def whole(type: pa.DataType) -> pa.DataType:
    """The integers that can hold its bits."""
    return pa.int32() if type.bit_width <= 32 else pa.int64()


# ------------------------------------------------------------------------------------------------------------
# Keeps Arrow within its table of powers of ten, which it reads unchecked when it rescales a decimal.

_DIGITS = {32: 9, 64: 18, 128: 38, 256: 76}
"""For each width, the largest power in its table."""


def require_usual_scale(type: pa.DataType) -> None:
    if types.is_decimal(type) and abs(type.scale) > _DIGITS[256]:
        raise InvalidInput(f"where cannot compute with {type}: its scale is beyond {_DIGITS[256]}")


def require_near_scales(old: pa.DataType, new: pa.DataType) -> None:
    """Of a cast. Any other type has the scale 0."""
    widths = [each.bit_width for each in (old, new) if types.is_decimal(each)]
    if widths and not (types.is_floating(old) or types.is_floating(new) or is_text(new)):
        most = _DIGITS[max(widths)]
        if abs(getattr(old, "scale", 0) - getattr(new, "scale", 0)) > most:
            raise InvalidInput(f"where cannot cast {old} to {new}: their scales are over {most} apart")


def readable(text: pc.Expression, type: pa.DataType) -> pc.Expression:
    """With words in the place of each number that Arrow cannot safely read as this type. The cast refuses those.

    It has `text` twice.
    """
    most = _DIGITS[type.bit_width] + min(type.scale, 0)
    half = most // 2
    exponents = "|".join(map(str, range(half + 1)))
    number = rf"[+-]?0*\.?((\d\.?){{0,{most}}}|(\d\.?){{0,{half}}}[eE][+-]?0*({exponents}))"
    words = f"a number with over {most} digits, or with an exponent and over {half} of either"
    text = text.cast(pa.binary())
    is_safe = pc.match_substring_regex(text, rf"^({number}|\D*)$")
    return call("if_else", is_safe, text, pc.scalar(words.encode()))


# ------------------------------------------------------------------------------------------------------------
# `bucket(column, n, seed)`: the XXH64 of a value's bytes, modulo n. Users' splits rest on it, so it never changes.

FUNCTION = "hedgerow_bucket"
ARITY = 3
_LIMIT = 1 << 63
_USAGE = "bucket(column, n, seed=0) takes whole numbers, n from 1 and seed from 0, both below 2**63"


def of(column: pc.Expression, n: object, seed: object) -> pc.Expression:
    if not (type(n) is int and type(seed) is int and 0 < n < _LIMIT and 0 <= seed < _LIMIT):
        raise InvalidInput(f"where: {_USAGE}")
    return call(FUNCTION, column, pc.scalar(n), pc.scalar(seed))


def as_bytes(column: pc.Expression, type: pa.DataType, shown: str) -> pc.Expression:
    """What is hashed. An integer counts as its decimal text."""
    if pa.types.is_integer(type):
        return column.cast(pa.string()).cast(pa.binary())
    if is_text(type) or pa.types.is_null(type):
        return column.cast(pa.binary())
    raise InvalidInput(f"where: bucket takes text, bytes or integers, not {shown}")


def _buckets(_: object, values: pa.Array, *numbers: pa.Scalar | pa.Array) -> pa.Array:
    # Where the values are one constant too, Arrow gives all three as arrays of one.
    n, seed = ((each if isinstance(each, pa.Scalar) else each[0]).as_py() for each in numbers)
    coded = values.dictionary_encode()  # A speaker or a language has many rows.
    distinct = coded.dictionary.to_numpy(zero_copy_only=False)
    hashes = np.fromiter(map(xxh64_intdigest, distinct, repeat(seed)), np.uint64, len(distinct))
    return pa.array((hashes % np.uint64(n)).view(np.int64)).take(coded.indices)


pc.register_scalar_function(
    _buckets,
    FUNCTION,
    {"summary": "The XXH64 of bytes, modulo n.", "description": _USAGE},
    {"value": pa.binary(), "n": pa.int64(), "seed": pa.int64()},
    pa.int64(),
)
