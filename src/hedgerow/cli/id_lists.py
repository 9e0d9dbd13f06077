"""Lists of ids, as people save them."""

from __future__ import annotations

import csv
import json
from collections.abc import Callable, Sequence
from typing import Any, TextIO, TypeVar

from hedgerow.corpus.model import BadRow, as_id
from hedgerow.corpus.names import CLIP_ID_COLUMNS, ID_COLUMNS, find_column
from hedgerow.errors import InvalidInput, NotFound

T = TypeVar("T")

_FORMS = "--ids-file takes an id on each line, a JSON list, or a table whose header names an id column"


def with_ids(given: Sequence[str], file: TextIO | None, act: Callable[[list[str] | None], T]) -> T:
    """Calls `act`, which must change nothing if it raises NotFound. An empty file means no sample, never all.

    An id can hold any character, so the file is read as a table only if its lines are not ids as they stand.
    """
    if file is None:
        return act(list(given) or None)
    try:
        text = file.read()
    except UnicodeDecodeError:
        raise InvalidInput(f"{file.name} is not UTF-8 text") from None
    lines = list(filter(None, (line.rstrip("\r") for line in text.split("\n"))))
    try:
        return act([*given, *lines])
    except NotFound as error:
        unknown = str(error)
    try:
        ids = _from_json(text) if text.lstrip()[:1] in ("[", "{") else _from_table(lines)
    except (ValueError, csv.Error, BadRow, RecursionError) as cause:
        raise NotFound(f"{unknown}; {file.name}: {cause}; {_FORMS}") from None
    try:
        return act([*given, *ids])
    except NotFound as error:
        raise NotFound(f"{error}; {_FORMS}") from None


def _id_column(names: Sequence[str]) -> str | None:
    return find_column(names, (*ID_COLUMNS, *CLIP_ID_COLUMNS, "ids"))


def _from_json(text: str) -> list[str]:
    is_list = text.lstrip()[0] == "["
    values: list[Any] = (
        json.loads(text) if is_list else [json.loads(x) for x in text.split("\n") if x.strip()]
    )
    return [as_id(each.get(_id_column(list(each))) if isinstance(each, dict) else each) for each in values]


def _from_table(lines: list[str]) -> list[str]:
    separator = next((mark for mark in "\t;,|" if any(mark in line for line in lines[:1])), "\t")
    quoting: Any = (
        csv.QUOTE_MINIMAL if separator in ",;" or any(line[0] == '"' for line in lines) else csv.QUOTE_NONE
    )
    cells = csv.reader(
        (f"{line}\n" for line in lines),
        delimiter=separator,
        quoting=quoting,
        skipinitialspace=True,
        strict=True,
    )
    rows = list(filter(any, ([cell.strip().lstrip("\ufeff") for cell in row] for row in cells)))
    names = [name.replace(" ", "_") for row in rows[:1] for name in row]
    if column := _id_column(names):
        at = names.index(column)
        if short := next((row for row in rows if not any(row[at : at + 1]) or any(row[len(names) :])), None):
            raise ValueError(f"the row {separator.join(short)!r:.80} does not fit the header")
        return [row[at] for row in rows[1:]]
    if any(any(row[1:]) for row in rows):
        raise ValueError("it has several columns, and none is named id")
    return [row[0] for row in rows]
