"""`hedgerow diff` and `hedgerow history`."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator

import click
import pyarrow as pa

from hedgerow import Commit, Snapshot, Store
from hedgerow.api.column_names import key_column
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import describe, echo_json, echo_table, exact, exact_time, safe, signer
from hedgerow.values import as_objects

_CHANGES = {"added": "+", "removed": "-", "changed": "~"}
_VALUE_CHARACTERS = 60


@click.command()
@click.argument("old")
@click.argument("new")
@click.option("-n", "--limit", type=click.IntRange(0), default=20, help="How many to list. Default: 20.")
@store_option
@json_option
def diff(store: Store, old: str, new: str, limit: int, as_json: bool) -> None:
    """Show the rows and keys that differ from OLD to NEW. With --json, all of them, one object a line."""
    before, after = store.snapshot(old), store.snapshot(new)
    totals: dict[str, Counter[str]] = {}
    for batch in store.diff(before.id, after.id):
        if as_json:
            for cell in batch.to_pylist():
                echo_json(cell)
            continue
        for cell in batch[:limit].to_pylist():
            click.echo(_line(cell, before, after))
        limit = max(0, limit - len(batch))
        for column, change, count in _counts(batch):
            totals.setdefault(column, Counter())[change] += count
    if totals:
        rows = [
            (exact(name) or "(rows)", *(f"{totals[name][c]:,}" for c in _CHANGES)) for name in sorted(totals)
        ]
        echo_table(["", *map(str.upper, _CHANGES)], rows)
    elif not as_json:
        click.echo("No row or value differs.")


@click.command()
@click.argument("sample_id", metavar="ID")
@click.option("--ref", default="main", help="The branch, pin or commit to look back from. Default: main.")
@store_option
@json_option
def history(store: Store, sample_id: str, ref: str, as_json: bool) -> None:
    """Show which commit gave a sample its row and each of its values. With --json, one object a line."""
    for origin in store.history(ref, sample_id):
        if as_json:
            echo_json(origin)
            continue
        what = exact(_column(origin.producer, origin.key)) or "row"
        if origin.is_removal:
            what += " detached" if origin.producer else " removed"
        elif origin.producer:
            what += f" = {describe(origin.value, _VALUE_CHARACTERS)}"
        state = "left with its row" if origin.state == "removed" else origin.state
        click.echo(f"{what}  ({state}{', stale' * origin.is_stale})")
        click.echo(f"  written by {_signature(origin.commit)}")
        if origin.commit.message:
            click.echo(f"             {safe(origin.commit.message)}")
        if origin.merged_by:
            click.echo(f"  merged by  {_signature(origin.merged_by)}")


def _column(producer: str | None, key: str | None) -> str:
    return key_column(producer, key) if producer and key else ""


def _line(cell: dict[str, str], before: Snapshot, after: Snapshot) -> str:
    line = f"{_CHANGES[cell['change']]} {exact(cell['id'])}"
    if not (column := _column(cell["producer"], cell["key"])):
        return line
    sides = {"added": [after], "removed": [before], "changed": [before, after]}[cell["change"]]
    shown = [
        describe(as_objects(side.get([cell["id"]], [column])[0])[0], _VALUE_CHARACTERS) for side in sides
    ]
    return f"{line}  {exact(column)}  {' -> '.join(shown)}"


def _counts(batch: pa.RecordBatch) -> Iterator[tuple[str, str, int]]:
    grouped = pa.table(batch).group_by(["producer", "key", "change"]).aggregate([("id", "count")])
    for row in grouped.to_pylist():
        yield _column(row["producer"], row["key"]), row["change"], row["id_count"]


def _signature(commit: Commit) -> str:
    return f"{commit.id}  {exact_time(commit.time)}  {signer(commit)}  op {exact(commit.op_id)}"
