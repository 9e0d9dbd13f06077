"""The commands `sql` and `head`, and how a query's values leave DuckDB."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import click
import pyarrow as pa

from hedgerow import InvalidInput, Store
from hedgerow.cli.options import columns_option, json_option, store_option
from hedgerow.cli.output import describe, describe_id, echo_json, echo_table
from hedgerow.util.threads import Pool
from hedgerow.values import as_objects

if TYPE_CHECKING:
    from duckdb import DuckDBPyRelation
    from duckdb.sqltypes import DuckDBPyType


# ------------------------------------------------------------------------------------------------------------
# `hedgerow sql` and `head`.

_ROWS_A_TABLE = 10_000


@click.command()
@click.argument("ref")
@click.argument("query")
@store_option
@json_option
def sql(store: Store, ref: str, query: str, as_json: bool) -> None:
    """Run a DuckDB QUERY, in which REF is the table `samples`. With --json, one object a line.

    Put a key's name in double quotes, as in: select avg("pitch-v1/f0") from samples
    """
    import duckdb

    from hedgerow.client.reading.dataset import PLACEHOLDER, Countable

    with duckdb.connect(config={"python_enable_replacements": False}) as connection, Pool(1) as pool:
        snapshot = store.snapshot(ref)
        samples = Countable(snapshot)

        def answer() -> Iterator[tuple[list[str], list[list[Any]]]]:
            connection.from_arrow(samples).project(f'* exclude ("{PLACEHOLDER}")').create_view("samples")
            if (result := connection.sql(query)) is not None:
                kinds = result.types
                for batch in with_text(result).to_arrow_reader(_ROWS_A_TABLE):
                    yield batch.column_names, list(map(from_text, map(as_objects, batch.columns), kinds))

        batches, goes_on = answer(), False
        try:
            # A thread that waits inside DuckDB does not hear Ctrl-C.
            while (batch := pool.submit(next, batches, None).result()) is not None:
                _echo_rows(*batch, as_json, goes_on=goes_on)
                goes_on = True
        except KeyboardInterrupt:
            connection.interrupt()
            raise
        except BrokenPipeError:
            raise
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            if samples.failures:
                raise samples.failures[0] from None
            names = zip(samples.schema.names[1:], snapshot.schema.names, strict=True)
            renamed = [f'"{shown}"' for shown, stored in names if shown != stored]
            hint = f"\nSQL ignores case, so names that differ only in case are numbered: {', '.join(renamed):.500}"
            raise InvalidInput(f"the query failed: {error!s:.1000}{hint * bool(renamed)}") from None


@click.command()
@click.argument("ref")
@click.option("-n", "--limit", type=click.IntRange(0), default=10, help="How many samples. Default: 10.")
@columns_option
@click.option("--where", metavar="FILTER", help="Only the samples that pass, such as \"lang == 'en'\".")
@store_option
@json_option
def head(
    store: Store, ref: str, limit: int, columns: list[str] | None, where: str | None, as_json: bool
) -> None:
    """Print the first samples of REF. With --json, one object a line."""
    rows = store.snapshot(ref).head(limit, columns, where=where)
    _echo_rows(rows.column_names, list(map(as_objects, rows.columns)), as_json, None if columns else 60)


def _echo_rows(
    names: list[str], columns: list[list[Any]], as_json: bool, width: int | None = None, goes_on: bool = False
) -> None:
    if as_json:
        if twice := [name for name, count in Counter(names).items() if count > 1]:
            raise InvalidInput(f"JSON cannot have two columns named {twice[0]!r}: rename one with AS")
        for row in zip(*columns, strict=True):
            echo_json(dict(zip(names, row, strict=True)))
    else:
        cells = (
            [
                describe_id(it) if name == "id" and isinstance(it, str) else describe(it, width)
                for it in column
            ]
            for name, column in zip(names, columns, strict=True)
        )
        echo_table(names, zip(*cells, strict=True), goes_on)


# ------------------------------------------------------------------------------------------------------------
# A query's values, unchanged. DuckDB overflows or cuts many types on their way to Arrow, so only a few go that way.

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
