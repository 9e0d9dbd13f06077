"""`hedgerow branch`."""

from __future__ import annotations

import re
from datetime import UTC, datetime, timedelta
from fnmatch import fnmatchcase

import click

from hedgerow import NotFound, NotMerged, RefInfo, Store
from hedgerow.cli.options import json_option, new_store_option, op_id_option, store_option
from hedgerow.cli.output import echo_json, echo_table, safe

_UNIT_SECONDS = {"w": 604_800, "d": 86_400, "h": 3_600, "m": 60, "s": 1}


def _parse_age(_: click.Context, __: click.Parameter, text: str | None) -> timedelta | None:
    if text is None:
        return None
    if not re.fullmatch(r"[0-9]{1,8}[wdhms]", text):
        raise click.BadParameter("give a whole number and one of s, m, h, d and w, such as 36h")
    return timedelta(seconds=int(text[:-1]) * _UNIT_SECONDS[text[-1]])


def _age(ref: RefInfo) -> str:
    seconds = int((datetime.now(UTC) - ref.updated).total_seconds())
    return next((f"{seconds // size}{unit}" for unit, size in _UNIT_SECONDS.items() if seconds >= size), "0s")


def _state(ref: RefInfo) -> str:
    return "untouched" if ref.untouched else "merged" if ref.merged else "unmerged"


def _select(store: Store, pattern: str, older_than: timedelta | None, merged: bool | None) -> list[RefInfo]:
    now = datetime.now(UTC)
    chosen = (
        ref
        for ref in store.refs()
        if ref.kind == "branch"
        and fnmatchcase(ref.name, pattern)
        and merged in (None, ref.merged)
        and (older_than is None or now - ref.updated >= older_than)
    )
    return sorted(chosen, key=lambda ref: (ref.updated, ref.name))


_older_than_option = click.option(
    "--older-than", callback=_parse_age, metavar="AGE", help="Only those idle this long, such as 90m or 7d."
)


@click.group()
def branch() -> None:
    """Create, list and delete branches."""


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
    store.create_branch(name, source=source, exist_ok=exist_ok, op_id=op_id)
    if as_json:
        echo_json({"branch": name})
    else:
        click.echo(f"Branch {safe(name)} is ready.")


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
        rows = [(ref.name, _state(ref), _age(ref), ref.head) for ref in refs]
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
    if as_json:
        echo_json({"deleted": [name]})
    else:
        click.echo(f"Deleted {safe(name)}")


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
    deleted = []
    for ref in _select(store, pattern, older_than, merged=True):
        if ref.untouched and older_than is None:
            continue
        try:
            if not dry_run:
                store.delete_branch(ref.name, head=ref.head)
        except (NotMerged, NotFound):
            continue  # written to, deleted or made again since the listing
        deleted.append(ref.name)
        if not as_json:
            click.echo(f"{'Would delete' if dry_run else 'Deleted'} {safe(ref.name)}")
    if as_json:
        echo_json({"would_delete" if dry_run else "deleted": deleted})
    elif not deleted:
        click.echo("No merged branch matches.")
