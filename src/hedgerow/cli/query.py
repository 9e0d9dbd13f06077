"""`hedgerow sql` and `head`."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING

import click
import pyarrow as pa

from hedgerow import InvalidInput, Store
from hedgerow.cli.options import columns_option, json_option, store_option
from hedgerow.cli.output import describe, echo_json, echo_table
from hedgerow.util.threads import Pool
from hedgerow.values import as_objects, as_rows

if TYPE_CHECKING:
    from duckdb import DuckDBPyRelation
    from duckdb.sqltypes import DuckDBPyType

_ROWS_A_TABLE = 10_000
_NOT_IN_ARROW = {"uhugeint", "bignum", "bit", "time with time zone", "variant"}
_NESTED = {"list", "array", "struct", "tuple", "map", "union"}
_TIMES = {"time", "time_ns"}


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

    with duckdb.connect(config={"python_enable_replacements": False}) as connection, Pool(1) as pool:
        snapshot = store.snapshot(ref)
        samples = snapshot.to_dataset()

        def answer() -> Iterator[pa.RecordBatch]:
            connection.register("samples", samples)
            if (result := connection.sql(query)) is not None:
                yield from _exact(result).to_arrow_reader(_ROWS_A_TABLE)

        batches, goes_on = answer(), False
        try:
            # A thread that waits inside DuckDB does not hear Ctrl-C.
            while (batch := pool.submit(next, batches, None).result()) is not None:
                _echo_rows(pa.table(batch), as_json, None, goes_on)
                goes_on = True
        except KeyboardInterrupt:
            connection.interrupt()
            raise
        except BrokenPipeError:
            raise
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            if samples.failures:
                raise samples.failures[0] from None
            names = zip(samples.schema.names, snapshot.schema.names, strict=True)
            renamed = [f'"{shown}"' for shown, stored in names if shown != stored]
            hint = f"\nSQL ignores case, so names that differ only in case are numbered: {', '.join(renamed):.500}"
            raise InvalidInput(f"the query failed: {error!s:.1000}{hint * bool(renamed)}") from None


def _exact(result: DuckDBPyRelation) -> DuckDBPyRelation:
    """With text for the columns whose values DuckDB would change on their way to Arrow."""
    plain = [f"#{at}" for at in range(1, len(result.types) + 1)]
    exact = list(map(_cast, plain, result.types))
    if exact == plain:
        return result
    names = (name.replace('"', '""') for name in result.columns)
    return result.project(", ".join(f'{each} as "{name}"' for each, name in zip(exact, names, strict=True)))


def _cast(column: str, kind: DuckDBPyType) -> str:
    """Python has no time of 24:00:00, so a time becomes text too, and a column around it keeps its shape."""
    kinds = {part.id for part in _parts(kind)}
    if kinds & _NOT_IN_ARROW:
        return f"{column}::text"
    for time in sorted(kinds & _TIMES):
        column = f"replace_type({column}, null::{time}, null::text)"
    return column


def _parts(kind: DuckDBPyType) -> Iterator[DuckDBPyType]:
    yield kind
    for _, child in kind.children if kind.id in _NESTED else ():
        if isinstance(child, type(kind)):  # An array's size is among its children.
            yield from _parts(child)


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
    _echo_rows(store.snapshot(ref).head(limit, columns, where=where), as_json, None if columns else 60)


def _echo_rows(table: pa.Table, as_json: bool, width: int | None, goes_on: bool = False) -> None:
    if as_json:
        if twice := [name for name, count in Counter(table.column_names).items() if count > 1]:
            raise InvalidInput(f"JSON cannot have two columns named {twice[0]!r}: rename one with AS")
        for row in as_rows(table):
            echo_json(row)
    else:
        cells = (
            [describe(value, None if name == "id" else width) for value in as_objects(column)]
            for name, column in zip(table.column_names, table.columns, strict=True)
        )
        echo_table(table.column_names, zip(*cells, strict=True), goes_on)
