"""The commands that make and move refs: `branch`, `merge` and `pin`."""

from __future__ import annotations

import gc
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from fnmatch import fnmatchcase
from typing import Literal

import click

from hedgerow import HedgerowError, RefInfo, Store
from hedgerow.cli.options import (
    UNIT_SECONDS,
    json_option,
    making_branch,
    message_option,
    new_store_option,
    op_id_option,
    parse_age,
    store_option,
)
from hedgerow.cli.output import (
    counts_of,
    describe_counts,
    echo_json,
    echo_result,
    echo_table,
    exact,
    exact_time,
)
from hedgerow.client.admin.pruning import delete_merged

# ------------------------------------------------------------------------------------------------------------
# `hedgerow branch`.


def _age(ref: RefInfo) -> str:
    seconds = int((datetime.now(UTC) - ref.updated).total_seconds())
    return next((f"{seconds // size}{unit}" for unit, size in UNIT_SECONDS.items() if seconds >= size), "0s")


def _state(ref: RefInfo) -> str:
    if ref.protected:
        return "protected"
    return "untouched" if ref.untouched else "merged" if ref.merged else "unmerged"


def _select(store: Store, pattern: str, older_than: timedelta | None, merged: bool | None) -> list[RefInfo]:
    """A branch's own name means that branch, even if it holds `*`, `?` or `[`."""
    now, branches = datetime.now(UTC), [ref for ref in store.refs() if ref.kind == "branch"]
    named = [ref for ref in branches if ref.name == pattern]
    chosen = (
        ref
        for ref in named or (ref for ref in branches if fnmatchcase(ref.name, pattern))
        if merged in (None, ref.merged) and (older_than is None or now - ref.updated >= older_than)
    )
    return sorted(chosen, key=lambda ref: (ref.updated, ref.name))


_older_than_option = click.option(
    "--older-than", callback=parse_age, metavar="AGE", help="Only those idle this long, such as 90m or 7d."
)


@click.group()
def branch() -> None:
    """Create, list, protect and delete branches."""


@branch.command()
@click.argument("name")
@click.option("--from", "source", metavar="REF", help="Where it starts. Default: empty.")
@click.option("--exist-ok", is_flag=True, help="Succeed if the branch is already there.")
@op_id_option
@new_store_option
@json_option
def create(
    store: Store, name: str, source: str | None, exist_ok: bool, op_id: str | None, as_json: bool
) -> None:
    """Create the branch NAME."""
    with making_branch(store, name):
        store.create_branch(name, source=source, exist_ok=exist_ok, op_id=op_id)
    echo_result(as_json, {"branch": name}, f"Branch {exact(name)} is ready.")


@branch.command("list")
@click.argument("pattern", default="*")
@click.option("--merged/--unmerged", default=None, help="Only those with, or without, every commit merged.")
@_older_than_option
@store_option
@json_option
def list_(
    store: Store, pattern: str, merged: bool | None, older_than: timedelta | None, as_json: bool
) -> None:
    """List the branches that match PATTERN, such as 'import/*', longest idle first."""
    refs = _select(store, pattern, older_than, merged)
    if as_json:
        echo_json(refs)
    else:
        rows = [(exact(ref.name), _state(ref), _age(ref), ref.head) for ref in refs]
        echo_table(["BRANCH", "STATE", "IDLE", "HEAD"], rows)


@branch.command()
@click.argument("name")
@click.option("--force", is_flag=True, help="Delete it even if that loses commits.")
@op_id_option
@store_option
@json_option
def delete(store: Store, name: str, force: bool, op_id: str | None, as_json: bool) -> None:
    """Delete the branch NAME, unless it holds commits that were never merged."""
    store.delete_branch(name, force=force, op_id=op_id)
    echo_result(as_json, {"deleted": [name]}, f"Deleted {exact(name)}")


@branch.command()
@click.argument("pattern")
@_older_than_option
@click.option("--dry-run", is_flag=True, help="Only list what would be deleted.")
@store_option
@json_option
def prune(store: Store, pattern: str, older_than: timedelta | None, dry_run: bool, as_json: bool) -> None:
    """Delete the merged branches that match PATTERN, such as 'import/*'.

    One to which nothing has been written may have a worker that is still computing. It goes only with --older-than.
    """
    gc.set_threshold(50_000)  # With a folder, Python's collector would take half of the time.
    chosen = [
        ref
        for ref in _select(store, pattern, older_than, merged=True)
        if not (ref.protected or (ref.untouched and older_than is None))
    ]
    deleted = []
    for name in [ref.name for ref in chosen] if dry_run else delete_merged(store.session, chosen):
        deleted.append(name)
        if not as_json:
            click.echo(f"{'Would delete' if dry_run else 'Deleted'} {exact(name)}")
    if as_json:
        echo_json({"would_delete" if dry_run else "deleted": deleted})
    elif not deleted:
        click.echo("No merged branch matches.")


@branch.command()
@click.argument("name")
@message_option
@op_id_option
@store_option
@json_option
def protect(store: Store, name: str, message: str, op_id: str | None, as_json: bool) -> None:
    """Let the branch NAME change only by merges, reverts and enrich, and keep it from being deleted.

    To replace or remove anything there then takes an administrator, or a token made with --can-replace.
    """
    store.protect(name, op_id, message=message)
    _echo_protection(name, True, as_json)


@branch.command()
@click.argument("name")
@message_option
@op_id_option
@store_option
@json_option
def unprotect(store: Store, name: str, message: str, op_id: str | None, as_json: bool) -> None:
    """Let any writer change or delete the branch NAME again."""
    store.unprotect(name, op_id, message=message)
    _echo_protection(name, False, as_json)


def _echo_protection(name: str, is_protected: bool, as_json: bool) -> None:
    state = "protected" if is_protected else "not protected"
    echo_result(as_json, {"branch": name, "protected": is_protected}, f"Branch {exact(name)} is {state}.")


# ------------------------------------------------------------------------------------------------------------
# `hedgerow merge` and `hedgerow pin`.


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
