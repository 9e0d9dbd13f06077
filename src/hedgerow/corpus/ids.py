"""The ids of an import: which column gives them, and what is done about one that occurs twice."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

import xxhash

from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.detect import Source
from hedgerow.corpus.formats import FORMATS
from hedgerow.corpus.held import Held
from hedgerow.corpus.json_values import cells_of, to_json
from hedgerow.corpus.lookup import Hashes, Lookup
from hedgerow.corpus.model import NO_ID_COLUMN, BadRow, Chunk, Item, Problem, Reading, Row, as_id
from hedgerow.corpus.names import chosen_column
from hedgerow.corpus.text import is_text, reading_of
from hedgerow.errors import InvalidInput

# ------------------------------------------------------------------------------------------------------------
# `--id-column`, above all for the formats that have ids of their own.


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


# ------------------------------------------------------------------------------------------------------------
# Ids that occur twice: a column that was taken for the id and is not one, and rows that contradict each other.

STRAY_SHARE = 0.01  # of rows that may contradict an earlier one about the same clip; they are reported singly


class NotAnId(InvalidInput):
    def __init__(self, message: str, column: str = "") -> None:
        super().__init__(message)
        self.column = column


class Repeats:
    """Give it the first pass's chunks, and then `check`. It keeps 8 bytes for each row."""

    def __init__(self, reading: Reading) -> None:
        self._guessed = reading.guessed_ids
        self.ids = Hashes()
        self._guessed_rows = 0

    def enter(self, chunk: Chunk) -> None:
        self.ids.add(chunk.ids())
        self._guessed_rows += len(chunk) * (chunk.file in self._guessed)

    def check(self, chunks: Iterable[Chunk | Problem]) -> None:
        """Reads the chunks again only if an id repeats. Rows that are the same may."""
        self._repeated, strays = self.ids.repeated(), 0
        with Lookup() as firsts:
            for chunk in chunks if self._repeated and self._guessed_rows else ():
                if isinstance(chunk, Problem) or chunk.file not in self._guessed:
                    continue
                part = chunk.take(self._repeated.among(chunk.ids()))
                columns = [to_json(column.combine_chunks()) for column in part.table.columns]
                for row, audio, line in zip(zip(*columns, strict=True), part.audio, part.lines, strict=True):
                    cells = zip(part.table.column_names, row, strict=True)
                    said = sorted(cell for cell in cells if cell[1] not in (None, ""))
                    here = [_digest(audio), _digest(said), ascii(f"{chunk.file}:{line}")[1:-1]]
                    if firsts.add(row[0], here) or (first := firsts.get(row[0]))[:2] == here[:2]:
                        continue
                    strays += 1
                    if first[0] != here[0] or strays > max(1, STRAY_SHARE * self._guessed_rows):
                        raise self._refusal(chunk.file, line, row[0], first[2])

    def agreeing(
        self, items: Iterable[Chunk | Problem], held: Held, by_column: bool
    ) -> Iterator[Chunk | Problem]:
        """Reports each row that differs from an earlier one of its id, however far back.

        `by_column` says that a row gives only its own columns, as a correction or a line of keys does.
        """
        with Lookup() as firsts:
            for item in items:
                if isinstance(item, Problem) or not self._repeated:
                    yield item
                    continue
                causes, rows = {}, self._repeated.among(item.ids())
                part = item if len(rows) == len(item) else item.take(rows)
                known = held.knows(part.ids()) if any(part.defaults) else ()
                for row, cells in zip(rows, cells_of(part.table), strict=True):
                    sample, place = cells.pop("id"), ascii(f"{item.file}:{item.lines[row]}")[1:-1]
                    nulls = {name for name, cell in cells.items() if cell is None}
                    absent = nulls & {"payload", *item.places} if by_column else nulls
                    if sample in known:  # It does not get its format's defaults.
                        absent |= nulls & item.defaults[row]
                    if item.omitted:
                        absent |= item.omitted[row]
                    said = {name: _digest(cell) for name, cell in cells.items() if name not in absent}
                    if firsts.add(sample, [place, said]):
                        continue
                    place, first = firsts.get(sample)
                    if (first | said != said | first) if by_column else (first != said):
                        causes[row] = f"this id already has different values in this corpus, at {place}"
                    elif said.keys() - first.keys():
                        firsts.put(sample, [place, first | said])
                yield from item.without(causes)

    def _refusal(self, file: str, line: int, sample: str, first: str) -> NotAnId:
        column, audio = self._guessed[file]
        example = f", such as {audio!r}" if audio and audio != column else ""
        return NotAnId(
            f"{file}:{line}: column {column!r} is not an id: {sample!r:.200} is also another row's, at {first}. "
            f"Name one that does not repeat with --id-column{example}; or use --id-prefix '{{folder}}/{{file}}/' "
            f"if ids start again in each file; or --id-column {column} to keep the first row of each",
            column,
        )


def _digest(value: object) -> bytes:
    return xxhash.xxh3_64_digest(ascii(value).encode())
