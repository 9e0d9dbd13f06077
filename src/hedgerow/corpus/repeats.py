"""Ids that occur twice: a column that was taken for the id and is not one, and rows that contradict each other."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

import xxhash

from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.held import Held
from hedgerow.corpus.json_values import to_json
from hedgerow.corpus.lookup import Hashes, Lookup
from hedgerow.corpus.model import Chunk, Problem, Reading
from hedgerow.errors import InvalidInput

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
