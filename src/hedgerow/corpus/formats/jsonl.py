"""JSON Lines of any shape, which covers Emilia and the metadata of audio folders."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import lru_cache
from pathlib import Path
from typing import Any

from hedgerow.corpus import text
from hedgerow.corpus.formats.roles import Roles, columns_of, require_columns
from hedgerow.corpus.locate import Locator
from hedgerow.corpus.model import BadRow, Item, Problem, Reading, Row, Unreadable
from hedgerow.errors import InvalidInput


def rows_of(path: Path, reading: Reading, make: Callable[[dict[str, Any], int], Row]) -> Iterator[Item]:
    """A row, or a problem, for each object of the file."""
    for item in text.json_objects(path, reading.options):
        if isinstance(item, Problem):
            yield item
            continue
        try:
            row = make(item.value, item.line)
        except BadRow as error:
            yield Problem(str(path), item.line, str(error))
        else:
            row.size += item.size
            yield row


def first_keys(path: Path, reading: Reading) -> dict[str, Any]:
    """The columns of the first objects, enough to tell what a file is even if some lines are broken."""
    items = [item for item, _ in zip(text.json_objects(path, reading.options), range(20), strict=False)]
    records = [item.value for item in items if not isinstance(item, Problem)]
    if items and not records:
        raise InvalidInput(str(items[0]))
    return columns_of(dict.fromkeys(key for record in records for key in record), records)


def read(path: Path, reading: Reading) -> Iterator[Item]:
    usual = first_keys(path, reading)
    require_columns(usual, path, reading)
    locate = Locator([path.parent], reading.options)
    # The first lines fix the id and audio columns, so that a later line that lacks one is reported.
    first = Roles(usual, path, reading, locate)
    required = [name for name in (first.id, first.audio, *(first.times.names if first.times else ())) if name]

    @lru_cache(256)
    def roles_for(names: tuple[str, ...]) -> Roles:
        return Roles({name: usual.get(name) for name in (*names, *required)}, path, reading, locate)

    def make(record: dict[str, Any], line: int) -> Row:
        roles = roles_for(tuple(record))
        if roles.id not in record:
            raise BadRow(f"it has no {roles.id!r}")
        if reading.keys and len(record) == 1:
            raise BadRow("it has an id and no keys")
        lacks_audio = roles.audio is not None and roles.audio not in record
        return roles.row(record, line, Unreadable(f"it has no {roles.audio!r}") if lacks_audio else None)

    return rows_of(path, reading, make)
