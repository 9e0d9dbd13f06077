"""The commands `diff` and `history`, and the words in which changes are shown."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from os.path import commonprefix
from typing import Any, Literal

import click
import pyarrow as pa

from hedgerow import Change, Commit, Origin, Review, Snapshot, Store
from hedgerow.api.limits import key_column
from hedgerow.cli.options import json_option, store_option
from hedgerow.cli.output import (
    describe,
    describe_counts,
    echo_json,
    echo_table,
    exact,
    exact_time,
    safe,
    signer,
)
from hedgerow.values import as_objects

# ------------------------------------------------------------------------------------------------------------
# `hedgerow diff` and `hedgerow history`.

_CHANGES = {"added": "+", "removed": "-", "changed": "~"}
_VALUE_CHARACTERS = 60
_MOST_TALLIED = 1_000_000
"""A review of more changes is not counted by column, which reads them all."""


@click.command()
@click.argument("old")
@click.argument("new")
@click.option(
    "--merge", "is_merge", is_flag=True, help="Show what merging the first ref into the second would do."
)
@click.option("--prefer", type=click.Choice(["into", "source"]), help="With --merge, as for `merge`.")
@click.option("-n", "--limit", type=click.IntRange(0), default=20, help="How many to list. Default: 20.")
@store_option
@json_option
def diff(
    store: Store,
    old: str,
    new: str,
    is_merge: bool,
    prefer: Literal["into", "source"] | None,
    limit: int,
    as_json: bool,
) -> None:
    """Show the rows and keys that differ from OLD to NEW. With --json, all of them, one object a line.

    `diff --merge SOURCE TARGET` shows what merging would change, and then its conflicts. It only reads.
    """
    if is_merge:
        return _echo_review(store.review(old, new, prefer), limit, as_json)
    if prefer:
        raise click.UsageError("--prefer goes with --merge.")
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
        _tally(totals, batch)
    if totals:
        _echo_totals(totals)
    elif not as_json:
        click.echo("No row or value differs.")


def _echo_review(review: Review, limit: int, as_json: bool) -> None:
    if as_json:
        for change in review.changes():
            echo_json(change)
    else:
        _echo_sample(review, limit)
    if review.conflict:
        raise review.conflict


def _echo_sample(review: Review, limit: int) -> None:
    sample = review.sample(limit)
    for change in review.changes(sample):
        cells = (f"{exact(name)}  {' -> '.join(it)}" for name, it in sides(change, _VALUE_CHARACTERS).items())
        click.echo("  ".join([f"{_CHANGES[change.change]} {exact(change.id)}", *cells]))
    is_large = review.added + review.removed > _MOST_TALLIED
    totals: dict[str, Counter[str]] = {}
    for batch in () if is_large else review.diff():
        _tally(totals, batch)
    if is_large or sum(each.total() for each in totals.values()) > len(sample):
        click.echo(f"That is a sample of {len(sample):,}. --json lists every change.")
    if totals:
        _echo_totals(totals)
    if totals or is_large or review.suppressed:
        click.echo(f"The merge would count {describe_counts(review)}.")
    elif not review.conflict:
        click.echo("No row or value would change.")


def _tally(totals: dict[str, Counter[str]], batch: pa.RecordBatch) -> None:
    for column, change, count in _counts(batch):
        totals.setdefault(column, Counter())[change] += count


def _echo_totals(totals: dict[str, Counter[str]]) -> None:
    rows = [(exact(name) or "(rows)", *(f"{totals[name][c]:,}" for c in _CHANGES)) for name in sorted(totals)]
    echo_table(["", *map(str.upper, _CHANGES)], rows)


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
        what, state = what_and_state(origin)
        click.echo(f"{what}  ({state})")
        click.echo(f"  written by {_signature(origin.commit)}")
        if origin.commit.message:
            click.echo(f"             {safe(origin.commit.message)}")
        if origin.merged_by:
            click.echo(f"  merged by  {_signature(origin.merged_by)}")


def what_and_state(origin: Origin) -> tuple[str, str]:
    what = exact(_column(origin.producer, origin.key)) or "row"
    if origin.is_removal:
        what += " detached" if origin.producer else " removed"
    elif origin.producer:
        what += f" = {describe(origin.value, _VALUE_CHARACTERS)}"
    state = "left with its row" if origin.state == "removed" else origin.state
    return what, state + ", stale" * origin.is_stale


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


# ------------------------------------------------------------------------------------------------------------
# How a review's changes are put into words, for `diff --merge` and the page.


def sides(change: Change, width: int) -> dict[str, list[str]]:
    """For each column, its old and its new value, or the only one of a row or value that came or went."""
    held = {"added": [change.new], "removed": [change.old]}.get(change.change, [change.old, change.new])
    if change.producer and change.key:
        held = [{key_column(change.producer, change.key): side} for side in held]
    return {
        name: _where_they_differ(
            [_payload(it[name]) if name == "payload" else describe(it[name]) for it in held], width
        )
        for name in held[0]
    }


def _payload(named: dict[str, Any] | None) -> str:
    return f"<{named['size']:,} bytes, {named['hash'][:8]}>" if named else describe(None)


def _where_they_differ(texts: list[str], width: int) -> list[str]:
    """Shortens long texts to the part around their first difference."""
    if max(map(len, texts)) <= width:
        return texts
    shared = commonprefix(texts) if len(texts) > 1 else ""  # noqa: RUF071 (these are not paths)
    stop = (start := max(0, len(shared) - width // 4)) + width
    return ["..." * (start > 0) + text[start:stop] + "..." * (len(text) > stop) for text in texts]
