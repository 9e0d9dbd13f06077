"""`hedgerow log`, `show` and `get`."""

from __future__ import annotations

from datetime import datetime
from typing import Any, BinaryIO

import click

from hedgerow import Commit, NotFound, Store
from hedgerow.api.limits import short_commit_id
from hedgerow.cli.options import Callback, columns_option, json_option, parse_time, store_option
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
from hedgerow.values import as_rows


def _echo_commit(commit: Commit) -> None:
    click.echo(f"commit {commit.id}{f' ({what})' if (what := _merge_of(commit)) else ''}")
    click.echo(f"  {exact_time(commit.time)}  {signer(commit)}  op {exact(commit.op_id)}")
    click.echo(f"  {describe_counts(commit)}")
    for line in commit.message.split("\n") if commit.message else ():
        click.echo(f"    {safe(line)}")


def _one_line(commit: Commit) -> str:
    parts = (
        short_commit_id(commit.id),
        exact_time(commit.time),
        signer(commit),
        _merge_of(commit),
        describe_counts(commit),
        safe(commit.message.partition("\n")[0]),
    )
    return "  ".join(filter(None, parts))


def _merge_of(commit: Commit) -> str:
    if len(commit.parents) < 2:
        return f"subset of {exact(commit.source)}" if commit.is_subset else ""
    return f"merge of {exact(commit.source)}" if commit.source else "merge"


def _time_option(name: str, meaning: str) -> Callback:
    return click.option(
        name,
        callback=parse_time,
        metavar="TIME",
        help=f"{meaning}: '2027-01-05 14:30', or an age such as 36h.",
    )


@click.command()
@click.argument("ref")
@click.argument("sample_id", metavar="[ID]", required=False)
@click.option("-n", "--limit", type=click.IntRange(0), default=20, help="Default: 20. Give 0 for all.")
@click.option("--merged", is_flag=True, help="Add the commits that merges brought in.")
@_time_option("--since", "No commit before this")
@_time_option("--until", "No commit after this")
@click.option("--oneline", is_flag=True, help="One line for each commit, with a short id.")
@store_option
@json_option
def log(
    store: Store,
    ref: str,
    sample_id: str | None,
    limit: int,
    merged: bool,
    since: datetime | None,
    until: datetime | None,
    oneline: bool,
    as_json: bool,
) -> None:
    """List the commits of REF, newest first, or those that touched the sample ID. With --json, one object a line."""
    for commit in store.log(ref, limit or None, merged, since=since, until=until, id=sample_id):
        if as_json:
            echo_json(commit)
        elif oneline:
            click.echo(_one_line(commit))
        else:
            _echo_commit(commit)


@click.command()
@click.argument("ref")
@click.option("--digest", is_flag=True, help="Add the hash of its contents, which reads all of them.")
@click.option("--lineage", is_flag=True, help="Add how it was made: its imports, producers and filters.")
@_time_option("--at", "As it was then")
@store_option
@json_option
def show(store: Store, ref: str, digest: bool, lineage: bool, at: datetime | None, as_json: bool) -> None:
    """Describe REF: its commit, rows, columns and keys."""
    snapshot = store.snapshot(ref, at)
    commit = next(iter(store.log(snapshot.id, limit=1)), None)
    rows, keys, stale = snapshot.count(), snapshot.keys(), snapshot.stale_counts()
    columns = {field.name: str(field.type) for field in snapshot.schema}
    extra: dict[str, Any] = {"digest": snapshot.digest()} if digest else {}
    extra |= {"lineage": snapshot.lineage()} if lineage else {}
    if as_json:
        described = {"id": snapshot.id, "commit": commit, "rows": rows, "columns": columns, "keys": keys}
        echo_json(described | {"stale": stale} | extra)
        return
    if commit is not None:
        _echo_commit(commit)
    if digest:
        click.echo(f"digest {extra['digest']}")
    click.echo(f"\n{rows:,} rows\n")
    coverage = {name: f"{count:,} of {rows:,}" for name, count in keys.items()}
    for name, count in stale.items():
        coverage[name] += f", {count:,} stale"
    lines = [(exact(name), coverage.get(name, ""), kind) for name, kind in columns.items()]
    echo_table(["COLUMN", "COVERAGE", "TYPE"], lines)
    if lineage:
        _echo_lineage(extra["lineage"])


def _echo_lineage(lineage: dict[str, Any]) -> None:
    click.echo("\nlineage")
    for source in (each["source"] for each in lineage["imports"]):
        click.echo(f"  import    {'(rows from a program)' if source is None else describe(source)}")
    for name, producer in lineage["producers"].items():
        click.echo(f"  producer  {exact(name)}")
        for field in ("keys", "inputs"):
            if producer[field]:
                click.echo(f"    {field:8}  {', '.join(map(exact, producer[field]))}")
        if producer["function"]:
            click.echo(f"    function  {safe(producer['function'])}")
        for message in producer["messages"]:
            click.echo(f"    message   {describe(message)}")
    for text in lineage["filters"]:
        click.echo(f"  filter    {safe(text)}")
    if not lineage["is_complete"]:
        click.echo(
            "  It is incomplete: some of the work, as by an earlier release or a copy, was not recorded."
        )


@click.command()
@click.argument("ref")
@click.argument("ids", nargs=-1, required=True)
@columns_option
@click.option("--payload", type=click.File("wb"), help="Save one sample's payload here; - for a pipe.")
@store_option
@json_option
def get(
    store: Store,
    ref: str,
    ids: tuple[str, ...],
    columns: list[str] | None,
    payload: BinaryIO | None,
    as_json: bool,
) -> None:
    """Print the samples of REF that have these IDS. With --json, one object a line."""
    if payload is not None:
        _save_payload(store, ref, ids, payload)
        return
    for sample in as_rows(store.snapshot(ref).get(list(ids), columns)):
        if as_json:
            echo_json(sample)
            continue
        click.echo(exact(sample.pop("id")))
        width = max(map(len, sample), default=0)
        for name, value in sample.items():
            click.echo(f"  {exact(name):{width}}  {describe(value, None if columns else 1000)}")


def _save_payload(store: Store, ref: str, ids: tuple[str, ...], file: BinaryIO) -> None:
    if len(ids) != 1:
        raise click.UsageError("--payload takes one id.")
    data = store.snapshot(ref).get(list(ids), ["payload"])["payload"][0].as_py()
    if data is None:
        raise NotFound(f"sample {ids[0]!r} has no payload")
    if file.isatty():
        raise click.UsageError("A payload is not text: send it to a file or a pipe.")
    file.write(data)
