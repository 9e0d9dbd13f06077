"""`hedgerow sql` and `head`."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from typing import Any

import click
import pyarrow as pa

from hedgerow import InvalidInput, Store
from hedgerow.cli.options import columns_option, json_option, store_option
from hedgerow.cli.output import describe, describe_id, echo_json, echo_table
from hedgerow.cli.sql_values import from_text, with_text
from hedgerow.util.threads import Pool
from hedgerow.values import as_objects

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
