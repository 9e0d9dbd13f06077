"""`hedgerow merge` and `hedgerow pin`."""

from __future__ import annotations

from contextlib import suppress
from typing import Literal

import click

from hedgerow import HedgerowError, Store
from hedgerow.cli.options import json_option, message_option, op_id_option, store_option
from hedgerow.cli.output import counts_of, describe_counts, echo_json, echo_table, exact, exact_time


@click.command()
@click.argument("source")
@click.option("--into", required=True, metavar="BRANCH", help="The branch that receives it.")
@click.option(
    "--prefer", type=click.Choice(["into", "source"]), help="Settle conflicting rows and keys for this side."
)
@click.option("--dry-run", is_flag=True, help="Try the merge without landing it.")
@message_option
@op_id_option
@store_option
@json_option
def merge(
    store: Store,
    source: str,
    into: str,
    prefer: Literal["into", "source"] | None,
    dry_run: bool,
    message: str,
    op_id: str | None,
    as_json: bool,
) -> None:
    """Merge SOURCE, a branch, pin or commit, into a branch. A conflict changes nothing."""
    commit = store.merge(source, into=into, prefer=prefer, op_id=op_id, message=message, dry_run=dry_run)
    counts = describe_counts(commit)
    if as_json:
        echo_json(counts_of(commit) if dry_run else commit)
    elif dry_run:
        click.echo(f"{exact(source)} would merge into {exact(into)}: {counts}")
    else:
        click.echo(f"Merged {exact(source)} into {exact(into)} as {commit.id}: {counts}")


@click.command()
@click.argument("source", required=False)
@click.argument("name", required=False)
@click.option("--where", metavar="FILTER", help="Pin only the rows that pass, such as \"lang == 'en'\".")
@message_option
@op_id_option
@store_option
@json_option
def pin(
    store: Store,
    source: str | None,
    name: str | None,
    where: str | None,
    message: str,
    op_id: str | None,
    as_json: bool,
) -> None:
    """Pin SOURCE as it is now under NAME, which never moves. With no arguments, list the pins."""
    if source is None and where is None:
        _list_pins(store, as_json)
        return
    if source is None or name is None:
        raise click.UsageError("Give the pin a NAME, after its SOURCE.")
    snapshot = store.pin(source, name, op_id=op_id, where=where, message=message)
    if as_json:
        echo_json({"pin": name, "commit": snapshot.id})
    else:
        rows = ""
        with suppress(HedgerowError):  # The pin is made, whatever becomes of this read.
            rows = "" if where is None else f": {snapshot.count():,} rows"
        click.echo(f"Pinned {snapshot.id} as {exact(name)}{rows}")


def _list_pins(store: Store, as_json: bool) -> None:
    pins = sorted((ref for ref in store.refs() if ref.kind == "pin"), key=lambda ref: ref.updated)
    if as_json:
        echo_json(pins)
    else:
        rows = [(exact(ref.name), exact_time(ref.updated), ref.head, ref.message) for ref in pins]
        echo_table(["PIN", "MADE", "COMMIT", "MESSAGE"], rows)
