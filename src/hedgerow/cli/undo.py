"""`hedgerow remove`, `detach` and `revert`."""

from __future__ import annotations

from functools import partial
from typing import TextIO

import click

from hedgerow import Branch, Commit, InvalidInput, NotFound, Store
from hedgerow.cli.id_lists import with_ids
from hedgerow.cli.options import Callback, json_option, message_option, op_id_option, store_option
from hedgerow.cli.output import describe_counts, echo_result, exact

_from_option = click.option("--from", "branch", required=True, metavar="BRANCH", help="The branch to change.")
_ids_file_option = click.option(
    "--ids-file",
    type=click.File(encoding="utf-8-sig"),
    help="An id on each line, or a table with an id column; - for stdin.",
)


def _commit_options(command: Callback) -> Callback:
    return message_option(op_id_option(store_option(json_option(command))))


@click.command()
@click.argument("ids", metavar="ID...", nargs=-1)
@_from_option
@_ids_file_option
@click.option("--where", metavar="FILTER", help="Remove the rows that pass, such as \"speaker == 's17'\".")
@_commit_options
def remove(
    store: Store,
    ids: tuple[str, ...],
    branch: str,
    ids_file: TextIO | None,
    where: str | None,
    message: str,
    op_id: str | None,
    as_json: bool,
) -> None:
    """Take samples off a branch, with their keys. Earlier commits and pins keep them."""
    if bool(ids or ids_file) == (where is not None):
        raise click.UsageError("name the samples to remove, or give --ids-file, or else give --where")
    take_away = partial(Branch(store, branch).remove, op_id=op_id, message=message)
    if where is None:
        commit = with_ids(
            ids, ids_file, partial(_has_had, store, branch), lambda chosen: take_away(chosen or ())
        )
    else:
        commit = take_away(where=where)
    _echo(f"Removed from {exact(branch)}", commit, as_json)


@click.command()
@click.argument("producer")
@click.argument("keys", metavar="[KEY]...", nargs=-1)
@_from_option
@click.option("--id", "ids", multiple=True, metavar="ID", help="Only from this sample. Can be repeated.")
@_ids_file_option
@_commit_options
def detach(
    store: Store,
    producer: str,
    keys: tuple[str, ...],
    branch: str,
    ids: tuple[str, ...],
    ids_file: TextIO | None,
    message: str,
    op_id: str | None,
    as_json: bool,
) -> None:
    """Make some KEYs of PRODUCER, or all, absent from some samples, or all. `enrich` then computes them again."""
    commit = with_ids(
        ids,
        ids_file,
        partial(_has_had, store, branch),
        lambda chosen: Branch(store, branch).detach(producer, keys or None, chosen, op_id, message=message),
    )
    _echo(f"Detached from {exact(branch)}", commit, as_json)


@click.command()
@click.argument("commit")
@click.option("--on", "branch", required=True, metavar="BRANCH", help="The branch to change.")
@_commit_options
def revert(store: Store, commit: str, branch: str, message: str, op_id: str | None, as_json: bool) -> None:
    """Undo what COMMIT did, by a new commit. That one can be reverted too."""
    _echo(
        f"Reverted {exact(commit)} on {exact(branch)}",
        store.revert(commit, branch, op_id, message=message),
        as_json,
    )


def _has_had(store: Store, branch: str, sample: str) -> bool:
    """A removed sample counts, so a rerun reads its file as the first run did."""
    try:
        store.history(branch, sample)
    except (NotFound, InvalidInput):
        return False
    return True


def _echo(what: str, commit: Commit, as_json: bool) -> None:
    echo_result(as_json, commit, f"{what} as {commit.id}: {describe_counts(commit)}")
