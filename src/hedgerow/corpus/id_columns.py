"""`--id-column`, above all for the formats that have ids of their own."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Iterator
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

_DECIDE = "leave out --id-column if it is the same clip, or else use --id-prefix"


def applies(source: Source, reading: Reading) -> bool:
    return not FORMATS[source.format].takes_id_column and reading.options.id_column not in (None, "id")


def renamed(items: Iterable[Item], path: Path, reading: Reading) -> Iterator[Item]:
    """The column stays, and an id that no column gives becomes one."""
    column, kept = str(reading.options.id_column), reading.own_ids.get(path)
    for item in items:
        # An export's reader has done it.
        if isinstance(item, Row) and not reading.exact and not (kept and _both_names(item, column) in kept):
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


def keep_those_held(source: Source, reading: Reading, held: Held) -> None:
    """A row keeps its format's id if the branch has or has removed it under that, with the same value in the column.

    Having no value counts as the same only beside a row that matches by one.
    Releases up to 0.5.0 ignored the option, and a rerun of their commands must add nothing.
    """
    prefix, column = reading.options.prefix_for(source.path), str(reading.options.id_column)
    kept, blank, changed, has_match = set[tuple[str, str]](), set[tuple[str, str]](), None, False
    with reading_of(source.path):
        items = FORMATS[source.format].read(source.path, reading)
        names = (_both_names(item, column) for item in items if isinstance(item, Row) and not reading.exact)
        names = (pair for pair in names if is_text("".join(pair)))
        while pairs := list(islice(names, CHUNK_ROWS)):
            ids = {prefix + each for pair in pairs for each in pair if each}
            present = _names_held(held, ids, column)
            known = present.keys() | set(held.removed(ids - present.keys()))
            asked = {prefix + own for own, given in pairs if own == given or prefix + given not in known}
            lost = held.removals(held.withdrawn((asked & known) - present.keys()))
            theirs = dict(present)
            for before, samples in held.before(lost):
                theirs |= _names_held(before, samples, column)
            for own, given in pairs:
                row = theirs.get(prefix + own)
                if not given:
                    if row and row[0] != own and not row[1]:
                        blank.add((own, given))
                elif row:
                    if row[0] != own and row[1] == given:
                        kept.add((own, given))
                        has_match = True
                    elif prefix + given not in known:
                        changed = changed or prefix + own
                elif prefix + own in lost:  # History does not say.
                    if reading.corrected and own != given:
                        raise InvalidInput(
                            f"{source.path}: the branch has removed {prefix + own!r:.200}, and its {column!r} is "
                            f"not known; {_DECIDE}"
                        )
                    kept.add((own, given))
    if kept and changed:
        raise InvalidInput(
            f"{source.path}: the branch knows some of these rows by their usual ids, but {changed!r:.200} with "
            f"another {column!r}; {_DECIDE}"
        )
    if kept:
        reading.own_ids[source.path] = kept | blank if has_match else kept
        reading.note("--id-column was not applied to rows that the branch knows by their usual ids")


def _both_names(row: Row, column: str) -> tuple[str, str]:
    return row.id, _name(row.fields.get(chosen_column(row.fields, column) or column))


def _name(value: object) -> str:
    """It is empty if there is no value."""
    return "" if value is None or value == [] else str(value)


def _names_held(held: Held, ids: Collection[str], column: str) -> dict[str, tuple[str, str]]:
    """Each row's `source_id`, which it has if it was renamed, and its value in the column."""
    name = chosen_column(held.types, column) or column
    rows = held.look_up(ids, [name, "source_id"])
    return {sample: (_name(row.get("source_id")), _name(row.get(name))) for sample, row in rows.items()}
