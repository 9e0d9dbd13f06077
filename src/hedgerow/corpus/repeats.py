"""Finds out, before any write, that a column which was taken for the id is not one."""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np
import xxhash

from hedgerow.corpus.json_values import to_json
from hedgerow.corpus.lookup import Lookup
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
        self._hashes = [np.empty(0, np.int64)]

    def enter(self, chunk: Chunk) -> None:
        if chunk.file in self._guessed:
            self._hashes.append(_hashes(chunk))

    def check(self, chunks: Iterable[Chunk | Problem]) -> None:
        """Reads the chunks again only if an id repeats. Rows that are the same may."""
        hashes, self._hashes = np.sort(np.concatenate(self._hashes)), []
        repeated = np.append(np.unique(hashes[1:][hashes[1:] == hashes[:-1]]), np.iinfo(np.int64).max)
        strays = 0
        with Lookup() as firsts:
            for chunk in chunks if len(repeated) > 1 else ():
                if isinstance(chunk, Problem) or chunk.file not in self._guessed:
                    continue
                own = _hashes(chunk)
                part = chunk.take(np.flatnonzero(repeated[np.searchsorted(repeated, own)] == own).tolist())
                columns = [to_json(column.combine_chunks()) for column in part.table.columns]
                for row, audio, line in zip(zip(*columns, strict=True), part.audio, part.lines, strict=True):
                    cells = zip(part.table.column_names, row, strict=True)
                    said = sorted(cell for cell in cells if cell[1] not in (None, ""))
                    here = [_digest(audio), _digest(said), ascii(f"{chunk.file}:{line}")[1:-1]]
                    if firsts.add(row[0], here) or (first := firsts.get(row[0]))[:2] == here[:2]:
                        continue
                    strays += 1
                    if first[0] != here[0] or strays > max(1, STRAY_SHARE * len(hashes)):
                        raise self._refusal(chunk.file, line, row[0], first[2])

    def _refusal(self, file: str, line: int, sample: str, first: str) -> NotAnId:
        column, audio = self._guessed[file]
        example = f", such as {audio!r}" if audio and audio != column else ""
        return NotAnId(
            f"{file}:{line}: column {column!r} is not an id: {sample!r:.200} is also another row's, at {first}. "
            f"Name one that does not repeat with --id-column{example}; or use --id-prefix '{{folder}}/{{file}}/' "
            f"if ids start again in each file; or --id-column {column} to keep the first row of each",
            column,
        )


def _hashes(chunk: Chunk) -> np.ndarray:
    return np.fromiter(map(hash, chunk.table["id"].to_pylist()), np.int64, len(chunk))


def _digest(value: object) -> bytes:
    return xxhash.xxh3_64_digest(ascii(value).encode())
