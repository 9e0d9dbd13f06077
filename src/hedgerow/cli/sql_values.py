"""A query's values, unchanged. DuckDB overflows or cuts many types on their way to Arrow, so only a few go that way."""

from __future__ import annotations

import re
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from duckdb import DuckDBPyRelation
    from duckdb.sqltypes import DuckDBPyType

_NESTED = {"list", "array", "struct", "tuple", "map", "union"}
_AS_THEY_ARE = {
    *(sign + size for sign in ("", "u") for size in ("tinyint", "smallint", "integer", "bigint")),
    *('"null"', "null", "boolean", "float", "double", "decimal", "varchar", "enum", "blob"),
}
_WIDE_INTEGERS = {"hugeint", "uhugeint", "bignum"}
_MOST_DIGITS = 4300
"""Python prints no longer integer."""
_TIMESTAMP = re.compile(r"(\d{4}-\d\d-\d\d) ([\d:.]+)([+-]\d\d)?(:[\d:]+)?")


def with_text(result: DuckDBPyRelation) -> DuckDBPyRelation:
    """With DuckDB's own text for every other type, at any depth. The values around it keep their shape."""
    columns = []
    for at, (name, kind) in enumerate(zip(result.columns, result.types, strict=True), 1):
        column = f"#{at}"
        for leaf in sorted(set(map(str, _sent_as_text(kind)))):
            column = f"replace_type({column}, null::{leaf}, null::text)"
        columns.append(column + ' as "' + name.replace('"', '""') + '"')
    needs_text = any(list(_sent_as_text(kind)) for kind in result.types)
    return result.project(", ".join(columns)) if needs_text else result


def from_text(cells: list[Any], kind: DuckDBPyType) -> list[Any]:
    """Cells of `with_text`, in which integers are numbers again, and timestamps follow ISO 8601."""
    if not list(_sent_as_text(kind)):
        return cells
    present, members = [cell for cell in cells if cell is not None], _members(kind)
    if kind.id in _WIDE_INTEGERS:
        present = [int(text) if len(text) <= _MOST_DIGITS else text for text in present]
    elif kind.id.startswith("timestamp"):
        present = list(map(_iso, present))
    elif kind.id in ("list", "array"):
        present = [from_text(cell, members[0]) for cell in present]
    elif kind.id == "map":
        present = [_from_tuples(cell, members) for cell in present]
    elif kind.id in ("struct", "tuple"):
        rows = _from_tuples([tuple(cell.values()) for cell in present], members)
        present = [dict(zip(cell, row, strict=True)) for cell, row in zip(present, rows, strict=True)]
    restored = iter(present)
    return [None if cell is None else next(restored) for cell in cells]


def _from_tuples(rows: list[tuple[Any, ...]], kinds: list[DuckDBPyType]) -> list[tuple[Any, ...]]:
    columns = (from_text([row[at] for row in rows], kind) for at, kind in enumerate(kinds))
    return list(zip(*columns, strict=True))


def _iso(text: str) -> str:
    if not (match := _TIMESTAMP.fullmatch(text)):
        return text  # Such as "infinity".
    day, time, hours, minutes = match.groups()
    return f"{day}T{time}" + (hours + (minutes or ":00") if hours else "")


def _members(kind: DuckDBPyType) -> list[DuckDBPyType]:
    """An array's size is among its children too."""
    children = kind.children if kind.id in _NESTED else ()
    return [child for _, child in children if isinstance(child, type(kind))]


def _sent_as_text(kind: DuckDBPyType) -> Iterator[DuckDBPyType]:
    if kind.id not in _NESTED | _AS_THEY_ARE:
        yield kind
    for member in _members(kind):
        yield from _sent_as_text(member)
