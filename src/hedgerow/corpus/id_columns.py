"""`--id-column`, above all for the formats that have ids of their own."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.detect import Source
from hedgerow.corpus.formats import FORMATS
from hedgerow.corpus.held import Held
from hedgerow.corpus.model import NO_ID_COLUMN, BadRow, Item, Problem, Reading, Row, as_id
from hedgerow.corpus.names import chosen_column
from hedgerow.corpus.text import is_text, reading_of
from hedgerow.errors import InvalidInput


def applies(source: Source, reading: Reading) -> bool:
    return not FORMATS[source.format].takes_id_column and reading.options.id_column not in (None, "id")


def renamed(items: Iterable[Item], path: Path, reading: Reading) -> Iterator[Item]:
    """The column stays, and an id that no column gives becomes one."""
    column = str(reading.options.id_column)
    for item in items:
        # An export's reader has done it.
        if isinstance(item, Row) and not reading.exact:
            if not (name := chosen_column(item.fields, column)):
                raise InvalidInput(
                    f"{path}: --id-column names {column!r}, and {item.id!r} has no such column"
                )
            if "path" not in item.fields:
                item.fields.setdefault("id", item.id)
            try:
                item.id = as_id(item.fields[name])
            except BadRow as error:
                yield Problem(str(path), item.line, str(error), item.id)
                continue
        yield item


def required(items: Iterable[Item], path: Path, column: str) -> Iterator[Item]:
    """Stops at the end of a file whose rows all lack the column. Where only some do, those are reported."""
    is_lacking = has_rows = False
    for item in items:
        has_rows = has_rows or not isinstance(item, Problem)
        is_lacking = is_lacking or (isinstance(item, Problem) and item.message == NO_ID_COLUMN)
        yield item
    if is_lacking and not has_rows:
        raise InvalidInput(f"{path}: --id-column names {column!r}, and no readable row has such a column")


def require_new(source: Source, reading: Reading, held: Held) -> None:
    """Stops where the branch has or has withdrawn a row under its usual id, with the same value in the column."""
    prefix, column = reading.options.prefix_for(source.path), str(reading.options.id_column)
    with reading_of(source.path):
        items = FORMATS[source.format].read(source.path, reading)
        rows = (item for item in items if isinstance(item, Row) and not reading.exact)
        while part := list(islice(rows, CHUNK_ROWS)):
            name = next(filter(None, (chosen_column(row.fields, column) for row in part)), column)
            pairs = ((prefix + row.id, row.fields.get(name)) for row in part)
            given = {
                own: str(cell) for own, cell in pairs if cell not in (None, "") and is_text(f"{own}{cell}")
            }
            renamed = held.knows([prefix + cell for cell in given.values()])
            usual = [own for own, cell in given.items() if prefix + cell not in renamed]
            for own, row in held.last_seen(held.among(usual) | held.withdrawn(usual), [name]).items():
                if str(row.get(name)) == given[own]:
                    raise InvalidInput(
                        f"{source.path}: the branch knows the row with this {name!r} as {own!r:.200}; "
                        "leave out --id-column if it is the same clip, or else use --id-prefix"
                    )
