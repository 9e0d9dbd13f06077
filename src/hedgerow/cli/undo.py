"""The commands `remove`, `detach` and `revert`, and the lists of ids that they read."""

from __future__ import annotations

import csv
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, TextIO, TypeVar

import click

from hedgerow import Branch, Commit, Store
from hedgerow.cli.options import Callback, json_option, message_option, op_id_option, store_option
from hedgerow.cli.output import describe_counts, echo_result, exact
from hedgerow.corpus import text
from hedgerow.corpus.model import BadRow, Options, Problem, Reading, as_id
from hedgerow.corpus.names import CLIP_ID_COLUMNS, ID_COLUMNS, find_column
from hedgerow.errors import InvalidInput, NotFound

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# `hedgerow remove`, `detach` and `revert`.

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


# ------------------------------------------------------------------------------------------------------------
# Lists of ids, as people save them. A table is read as an import reads it.

_FORMS = "--ids-file takes an id on each line, a JSON list, or a table whose header names an id column"


def with_ids(
    given: Sequence[str],
    file: TextIO | None,
    is_known: Callable[[str], bool],
    act: Callable[[list[str] | None], T],
) -> T:
    """Calls `act` once, since it may use up an op id. An empty file means no sample, never all.

    An id can hold any character, so the file is read as a table only if its lines are not ids as they stand, and
    its cells are trimmed only if they are not.
    """
    if file is None:
        return act(list(given) or None)
    try:
        content = file.read()
    except UnicodeDecodeError:
        raise InvalidInput(f"{file.name} is not UTF-8 text") from None
    lines = list(filter(None, (line.rstrip("\r") for line in content.split("\n"))))
    ids, cause = lines, ""
    try:
        cells = _read(content) if content.strip() else []
    except (ValueError, csv.Error, BadRow, InvalidInput) as error:
        cause = f"{file.name}: {error}; "
    else:
        trimmed = [cell.strip() for cell in cells]
        sure = set(trimmed)
        ids = next(
            each
            for each in (lines, cells, trimmed)
            if all(is_known(name) for name in each if name not in sure)
        )
    try:
        return act([*given, *ids])
    except NotFound as error:
        raise NotFound(f"{error}; {cause}{_FORMS}") from None


def _id_column(names: Sequence[str]) -> str | None:
    return find_column(names, (*ID_COLUMNS, *CLIP_ID_COLUMNS, "ids"))


def _read(content: str) -> list[str]:
    if content.lstrip()[0] == "[":
        return _from_json(text.parse_json(content))
    with TemporaryDirectory() as folder:  # It may have come through a pipe.
        (path := Path(folder, "ids")).write_bytes(content.encode())
        if content.lstrip()[0] == "{":
            return _from_json(each.value for each in _whole(text.json_objects(path, Options())))
        return _from_table(path, Reading(Options(), path.parent, {}))


def _whole(items: Iterable[T | Problem]) -> Iterable[T]:
    for item in items:
        if isinstance(item, Problem):
            raise ValueError(f"line {item.line}: {item.message}")
        yield item


def _from_json(values: Iterable[Any]) -> list[str]:
    return [as_id(each.get(_id_column(list(each))) if isinstance(each, dict) else each) for each in values]


def _from_table(path: Path, reading: Reading) -> list[str]:
    dialect = text.sniff(path, reading.options)
    quoted = dialect.quoted or bool(text.has_csv_quoting(path, dialect.separator, reading.options))
    rows = [row for _, row in _whole(text.cells(path, replace(dialect, quoted=quoted), reading))]
    names = [name.strip().replace(" ", "_") for row in rows[:1] for name in row]
    if column := _id_column(names):
        at = names.index(column)
        if short := next((row for row in rows if not any(row[at : at + 1]) or any(row[len(names) :])), None):
            raise ValueError(f"the row {dialect.separator.join(short)!r:.80} does not fit the header")
        return [row[at] for row in rows[1:]]
    if any("".join(row[1:]).strip() for row in rows):
        raise ValueError("it has several columns, and none is named id")
    return [row[0] for row in rows]
