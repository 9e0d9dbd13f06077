"""A filter fitted to the types of its columns: the expression that Arrow is given, and what it may cost.

Left to itself, Arrow fits a column to a value: it widens a stored 0.9, and makes float32 of integers that do not fit.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from hedgerow import values
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.filters import comparisons, steps
from hedgerow.filters.comparisons import MIRRORED, Clash, call
from hedgerow.filters.terms import Call, Term
from hedgerow.format.claims import I64

# ------------------------------------------------------------------------------------------------------------
# What a filter may cost at worst, in nanoseconds or so, and the slices of rows that keep each step of work short.
#
# Arrow cannot be interrupted, and keeps every operand until its call ends. So it is given little at a time.

MAX_PATTERN_SIZE = 1 << 14
MAX_CONSTANT_BYTES = 64 << 20
_SLICE_COST = 1 << 28
_MAX_ROW_COST = 1 << 33
_MAX_COPIED_BYTES = 256 << 20
_FREE_COPIES = 2
_CALL_COST, _BYTE_COST, _PATTERN_COST = 32, 4, 16
_SPELLED_BYTES = 32
"""About what a number or a time takes, if it is cast to text."""
_UNICODE_CLASS_SIZE = 20
_PIECES = re.compile(
    r"(?P<nothing>\(\?[-imsU]*\)|\\Q\\E)|\\Q(?P<quoted>.*?)(?:\\E|\Z)|\\[pPx]\{\^?\w*\}|\\."
    r"|\[\^?+\]?+(?:\[:\^?\w+:\]|\\.|[^]\\])*+\]|\{(?P<counts>[0-9,]+)\}|.",
    re.DOTALL,
)


@dataclass
class Cost:
    calls: int = 0
    passes: int = 0
    """How many times text, bytes or lists are read through."""
    copies: int = 0
    """The most such values that are computed and held at once."""
    pattern_size: int = 0
    constant_bytes: int = 0
    """Of the constants that calls have been given."""

    def check(self) -> None:
        if self.pattern_size > MAX_PATTERN_SIZE:
            raise InvalidInput(
                f"where may have patterns of {MAX_PATTERN_SIZE:,} characters in all, with repeats written out"
            )
        if self.constant_bytes > MAX_CONSTANT_BYTES:
            raise InvalidInput(f"where may compute with {MAX_CONSTANT_BYTES:,} bytes of constants")

    def has_long_steps(self, table: pa.Table) -> bool:
        """Whether one row alone costs more than a slice should."""
        return not self._is_one_slice(table) and bool(self._row_costs(table).max(initial=0) > _SLICE_COST)

    def slices(self, table: pa.Table) -> Iterator[pa.Table]:
        if self._is_one_slice(table):
            yield table
            return
        totals, start = np.cumsum(self._row_costs(table)), 0
        while start < len(table):
            spent = totals[start - 1] if start else 0
            stop = max(int(totals.searchsorted(spent + _SLICE_COST, "right")), start + 1)
            yield table.slice(start, stop - start)
            start = stop

    @property
    def _per_byte(self) -> int:
        return _BYTE_COST * self.passes + _PATTERN_COST * self.pattern_size

    @property
    def _per_row(self) -> int:
        return _CALL_COST * self.calls + _SPELLED_BYTES * self._per_byte

    def _is_one_slice(self, table: pa.Table) -> bool:
        cost: int = self._per_row * len(table) + self._per_byte * table.get_total_buffer_size()
        return cost <= _SLICE_COST

    def _row_costs(self, table: pa.Table) -> I64:
        per_byte = self._per_byte
        sizes = np.zeros(len(table), np.int64)
        for column in table.columns:
            if per_byte and values.varies(column.type):
                sizes += values.row_bytes(column)
        largest = int(sizes.max(initial=0))
        if largest * per_byte > _MAX_ROW_COST or largest * (self.copies - _FREE_COPIES) > _MAX_COPIED_BYTES:
            raise InvalidInput(
                f"where does too much with a row of {largest:,} bytes: use shorter patterns and fewer conversions"
            )
        return sizes * per_byte + self._per_row


def pattern_size(regex: str) -> int:
    """Its length with counted repeats written out. RE2 may take time in proportion to that for each byte of text."""
    groups, last = [0], 0
    for piece in _PIECES.finditer(regex):
        if piece["nothing"]:  # A repeat after it is of what came before.
            continue
        if piece[0] == "(":
            groups.append(last := 0)
        elif piece["counts"]:
            times = max(int(count[:5] or 1) for count in piece["counts"].split(","))
            groups[-1] += last * max(times - 1, 0) + 1
            last *= max(times, 1)
        else:
            if piece[0] == ")" and len(groups) > 1:
                last = groups.pop()
            else:
                last = len(piece["quoted"] or ".") + _UNICODE_CLASS_SIZE * piece[0].lower().count("\\p")
            groups[-1] += last
    return sum(groups)


# ------------------------------------------------------------------------------------------------------------
# A filter fitted to the types of its columns: the expression that Arrow is given, and what it may cost.

_TESTS = {
    *MIRRORED,
    *steps.MATCHING,
    comparisons.FUNCTION,
    "is_in",
    "is_null",
    "is_valid",
    "is_nan",
    "is_finite",
    "is_inf",
}
_ARITHMETIC = {name + end for name in ("add", "subtract", "multiply", "divide") for end in ("", "_checked")}
_GLANCES = {"is_null", "is_valid", "binary_length", "list_value_length"}
"""These do not read through a value."""
_MOST_REPEATS = 16
_CALLS_A_BUCKET = 8
_ONE_ROW = pa.table({"": [0]})
_HOW_TO_NAME = "Write a column without quotes, as in \"split != 'test'\", or as field('asr-v1/text')"


class Fitted(NamedTuple):
    expression: pc.Expression
    cost: Cost


class _Operand(NamedTuple):
    expression: pc.Expression
    type: pa.DataType
    column: str | None = None
    """The first that it reads."""
    value: pa.Array | None = None
    """If it is the same for every row."""
    is_copy: bool = False
    is_uuid: bool = False
    repeats: int = 1
    """The most times that its expression has any one part."""

    def __str__(self) -> str:
        try:
            shown = repr(self.column) if self.value is None else str(self.expression)
        except UnicodeDecodeError:  # An unsafe cast can make text of any bytes.
            shown = "a value"
        return f"{shown:.80} ({self.type!s:.50})"


def fit(terms: list[Term], schema: pa.Schema) -> Fitted:
    empty = values.without_extensions(pa.Table.from_batches([], schema))
    stack: list[_Operand] = []
    cost = Cost()
    for term in terms:
        if isinstance(term, steps.Column):
            name, field = term.path[0], pc.field(*term.path)
            type = evaluate(field, empty).type if term.path[1:] else empty.field(name).type
            if _is_bool8(schema, term.path):  # Any byte but 0 is true.
                field = field.cast(pa.bool_()).cast(type)
            stack.append(_Operand(field, type, name, is_uuid=schema.field(name).type == pa.uuid()))
        elif isinstance(term, Call):
            operands = [stack.pop() for _ in range(term.arity)][::-1]
            _charge(cost, term, operands)
            stack.append(_apply(term, operands))
            cost.copies = max(cost.copies, sum(each.is_copy for each in stack + operands))
        else:
            stack.append(_constant(term))
    (whole,) = stack
    cost.calls, cost.passes = cost.calls * whole.repeats, cost.passes * whole.repeats
    if whole.type != pa.bool_():
        raise InvalidInput(f"where must be true or false for each row, not {whole}. {_HOW_TO_NAME}")
    return Fitted(whole.expression, cost)


def evaluate(expression: pc.Expression, table: pa.Table, about: str = "") -> pa.ChunkedArray:
    from pyarrow import acero  # Imported late, since most processes never filter.

    plan = [
        acero.Declaration("table_source", acero.TableSourceNodeOptions(table)),
        acero.Declaration("project", acero.ProjectNodeOptions([expression], ["passes"])),
    ]
    try:
        return acero.Declaration.from_sequence(plan).to_table(use_threads=False).column(0)
    except pa.ArrowException as error:
        kind = NotFound if str(error).startswith("No match for") else InvalidInput
        raise kind(f"where{about:.280}: {error!s:.300}") from None


def _is_bool8(schema: pa.Schema, path: list[str]) -> bool:
    type = pa.struct(schema)
    for name in path:
        if not types.is_struct(type := values.storage_type(type)):
            return False
        type = type.field(name).type
    return bool(type == pa.bool8())


def _constant(value: pa.Array) -> _Operand:
    value = _plain(value)
    return _Operand(pc.scalar(value[0]), value.type, value=value)


def _plain(array: pa.Array) -> pa.Array:
    if types.is_dictionary(array.type):
        return array.dictionary_decode()
    return array.storage if isinstance(array, pa.ExtensionArray) else array


def _charge(cost: Cost, term: Call, operands: list[_Operand]) -> None:
    cost.calls += _CALLS_A_BUCKET if term.function == comparisons.FUNCTION else 1
    cost.constant_bytes += sum(each.value.nbytes for each in operands if each.value is not None)
    if term.function not in _GLANCES:
        cost.passes += any(_is_long(each.type) for each in operands)
    if term.function in steps.MATCHING and term.options:
        pattern = term.options["pattern"].as_buffer().to_pybytes().decode("latin-1")
        if term.function == "match_substring_regex":
            cost.pattern_size += pattern_size(pattern)
        elif term.function == "match_like" or term.options["ignore_case"].as_py():
            cost.pattern_size += len(pattern)
    cost.check()


def _is_long(type: pa.DataType) -> bool:
    return comparisons.is_text(type) or type.num_fields > 0


def _apply(term: Call, operands: list[_Operand]) -> _Operand:
    name = term.function
    varying = [each for each in operands if each.value is None]
    is_constant = bool(operands) and not varying
    if is_constant and name in _TESTS:
        tested = " and ".join(map(str, operands))
        raise InvalidInput(f"where has a test of {tested} that names no column. {_HOW_TO_NAME}")
    for each in operands if name not in _GLANCES else ():
        comparisons.require_usual_scale(each.type)
    if name == "cast" and term.options:
        operands = [_castable(operands[0], term.options["to_type"].type)]
    if name == comparisons.FUNCTION:
        return _bucket(*operands)
    column = varying[0].column if varying else None
    if len(varying) == 1 and (test := _test(term, operands, varying[0])) is not None:
        return _Operand(test, pa.bool_(), column, repeats=varying[0].repeats)
    repeats = max((each.repeats for each in operands), default=1)
    if len(varying) == 2 and name in MIRRORED:
        sides = [(each.expression, each.type) for each in operands]
        if paired := comparisons.compare_columns(name, *sides):
            if (repeats := repeats * paired[1]) > _MOST_REPEATS:
                raise InvalidInput(
                    "where has too many comparisons of two columns of numbers within each other"
                )
            return _Operand(paired[0], pa.bool_(), column, repeats=repeats)

    def over(expressions: list[pc.Expression]) -> pc.Expression:
        widened = _widened(name, operands, expressions)
        return call(name, *widened, options=term.function_options())

    about = f" cannot apply {name} to {' and '.join(map(str, operands))}"
    expression = over([each.expression for each in operands])
    if is_constant:
        value = evaluate(expression, _ONE_ROW, about).chunk(0)
        return _Operand(expression, value.type, value=value) if value.null_count else _constant(value)
    # Stand-ins for the operands, so that the work is not repeated at each level.
    empty = pa.Table.from_batches([], pa.schema((str(at), each.type) for at, each in enumerate(operands)))
    stand_ins = [pc.field(at) if each.value is None else each.expression for at, each in enumerate(operands)]
    type = evaluate(over(stand_ins), empty if operands else _ONE_ROW, about).type
    return _Operand(expression, type, column, is_copy=_is_long(type), repeats=repeats)


def _bucket(hashed: _Operand, *numbers: _Operand) -> _Operand:
    n, seed = (it.value[0].as_py() if it.value and it.type == pa.int64() else None for it in numbers)
    expression = comparisons.of(comparisons.as_bytes(hashed.expression, hashed.type, str(hashed)), n, seed)
    return _Operand(expression, pa.int64(), hashed.column, repeats=hashed.repeats)


def _castable(operand: _Operand, type: pa.DataType) -> _Operand:
    comparisons.require_near_scales(operand.type, type)
    if not (comparisons.is_text(operand.type) and types.is_decimal(type)):
        return operand
    if (repeats := 2 * operand.repeats) > _MOST_REPEATS:
        raise InvalidInput("where has too many casts of text to a decimal within each other")
    return operand._replace(expression=comparisons.readable(operand.expression, type), repeats=repeats)


def _test(term: Call, operands: list[_Operand], tested: _Operand) -> pc.Expression | None:
    """If the call compares something with values."""
    name = term.function
    if name == "is_in" and term.options:
        given = term.options["value_set"].values
    elif name in MIRRORED and len(operands) == 2:
        name, other = (name, operands[1]) if operands[0] is tested else (MIRRORED[name], operands[0])
        given = other.value
    else:
        return None
    given = _plain(given)
    if not comparisons.has_rule(tested.type) and given.null_count < len(given):
        return None
    try:
        if tested.is_uuid and given.type == pa.string():
            given = _uuids(given)
        if name == "is_in":
            return comparisons.among(tested.expression, tested.type, given, term.skips_nulls())
        return comparisons.compare(name, tested.expression, tested.type, given)
    except (Clash, pa.ArrowException, ArithmeticError) as clash:
        shown = _constant(given.drop_null()[:1])
        raise InvalidInput(
            f"where cannot compare {tested} with {shown}: {clash!s:.200}".rstrip(": ")
        ) from None


def _uuids(texts: pa.Array) -> pa.Array:
    with suppress(ValueError):
        return pa.array(
            [None if each is None else UUID(each).bytes for each in texts.to_pylist()], pa.binary()
        )
    raise Clash("that is not a UUID")


def _widened(
    function: str, operands: list[_Operand], expressions: list[pc.Expression]
) -> list[pc.Expression]:
    """In types for which Arrow has the function, and in which it does not refuse some of a column's values."""
    kinds = [each.type for each in operands]
    varying = [each.type for each in operands if each.value is None]
    if function in MIRRORED or function in _ARITHMETIC:
        if any(map(types.is_integer, varying)) and any(map(types.is_floating, kinds)):
            return [each.cast(pa.float64(), safe=False) for each in expressions]
        if function in MIRRORED and pa.uint64() in kinds and any(map(types.is_signed_integer, kinds)):
            return [each.cast(pa.decimal128(20)) for each in expressions]
    return [
        each.cast(pa.float32()) if types.is_float16(kind) and function != "cast" else each
        for each, kind in zip(expressions, kinds, strict=True)
    ]
