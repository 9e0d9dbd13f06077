"""A snapshot's columns as DuckDB and Polars can take them. Either fails every query on one type that it lacks."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import pyarrow as pa
from pyarrow import types

from hedgerow import values
from hedgerow.errors import InvalidInput
from hedgerow.values.conversion import times_in

_DECIMAL_DIGITS = 38
_FOR_DUCKDB = {pa.float16(): pa.float32(), pa.date64(): pa.date32()}
"""It would overflow a far date, which Arrow refuses."""


@dataclass(frozen=True)
class Dialect:
    names: Callable[[Sequence[str]], Sequence[str]]
    """For the columns, or for a struct's fields."""
    viewed: Callable[[pa.DataType], pa.DataType]
    """A type that is not nested, as one with the same bytes."""
    widened: Callable[[pa.DataType], pa.DataType]
    """And then as one that holds all its values."""

    def type(self, type: pa.DataType) -> pa.DataType:
        bare = values.bare_type(type)
        shown = self._mapped(bare, lambda leaf: self.widened(self.viewed(leaf)))
        return type if shown == bare else shown

    def table(self, rows: pa.RecordBatch | pa.Table, names: Sequence[str]) -> pa.Table:
        return pa.table(list(map(self._column, names, pa.table(rows).columns)), names=list(names))

    def _column(self, name: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
        if (shown := self.type(column.type)) == column.type:
            return column
        bare = values.bare_type(column.type)
        viewed = self._mapped(bare, self.viewed)
        try:
            chunks = [values.canonical(chunk, bare).view(viewed).cast(shown) for chunk in column.chunks]
        except pa.ArrowInvalid as error:
            raise InvalidInput(
                f"{name!r} cannot be queried as {shown}, so read it with a scan: {error}"
            ) from None
        return pa.chunked_array(chunks, shown)

    def _mapped(self, type: pa.DataType, leaf: Callable[[pa.DataType], pa.DataType]) -> pa.DataType:
        if types.is_struct(type):
            members = (self._mapped(field.type, leaf) for field in type)
            return pa.struct(zip(self.names(type.names), members, strict=True))
        if types.is_map(type):
            return pa.map_(self._mapped(type.key_type, leaf), self._mapped(type.item_type, leaf))
        if type.num_fields:
            return pa.list_(self._mapped(type.value_type, leaf), getattr(type, "list_size", -1))
        return leaf(type)


def _numbered(names: Sequence[str], fold: Callable[[str], object]) -> list[str]:
    """Names that would be taken for each other are all numbered, so that a query cannot get one for another."""
    counts, found = Counter(map(fold, names)), list(names)
    taken = set(counts)
    for at in sorted(range(len(names)), key=names.__getitem__):
        number = 0
        while counts[fold(names[at])] > 1 and fold(found[at]) in taken:
            found[at] = f"{names[at]}#{(number := number + 1)}"
        taken.add(fold(found[at]))
    return found


def _usual_decimal(type: pa.DataType) -> pa.DataType:
    """Text, if it has too many digits."""
    if not types.is_decimal(type) or (type.bit_width <= 128 and 0 <= type.scale <= type.precision):
        return type
    scale = max(type.scale, 0)
    digits = max(type.precision - type.scale, 0) + scale
    return pa.decimal128(digits, scale) if digits <= _DECIMAL_DIGITS else pa.string()


def _for_polars(type: pa.DataType) -> pa.DataType:
    """It has no intervals, and no zones that are offsets, but for whole hours."""
    if types.is_timestamp(type) and type.tz and type.tz[0] in "+-" and not type.tz.endswith("00"):
        return pa.timestamp(type.unit, "UTC")
    return pa.binary(16) if types.is_interval(type) else type


def _without_seconds(type: pa.DataType) -> pa.DataType:
    """Polars has no such unit, and would let a far time wrap round."""
    if types.is_timestamp(type) and type.unit == "s":
        return pa.timestamp("ms", type.tz)
    return pa.duration("ms") if type == pa.duration("s") else _usual_decimal(type)


def exact_for_duckdb(rows: pa.RecordBatch) -> pa.RecordBatch:
    """DuckDB cuts spans to microseconds, and takes the ends of a date's or a timestamp's range for infinity."""
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        for type, ticks in times_in(column):
            if type == pa.duration("ns") or types.is_interval(type):
                changed, fault = ticks % 1000 != 0, "cut to microseconds"
            elif types.is_timestamp(type) or types.is_date(type):
                changed, fault = abs(ticks) == 2 ** (type.bit_width - 1) - 1, "take for infinity"
            else:
                continue
            if changed.any():
                raise InvalidInput(
                    f"{name!r} has a {type} that DuckDB would {fault}: leave it out of the query, or read it with"
                    " `hedgerow head` or a scan"
                )
    return rows


DUCKDB = Dialect(
    lambda names: _numbered(names, lambda name: name.encode().lower()),
    lambda type: type,
    lambda type: _FOR_DUCKDB.get(type) or _usual_decimal(type),
)
POLARS = Dialect(lambda names: _numbered(names, str), _for_polars, _without_seconds)
