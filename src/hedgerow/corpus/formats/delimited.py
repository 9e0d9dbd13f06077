"""CSV and its relatives: plain tables, Common Voice, and lists with no header."""

from __future__ import annotations

import os
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from hedgerow.corpus import text
from hedgerow.corpus.formats.roles import Roles, id_column, require_columns
from hedgerow.corpus.locate import Locator, working_folders
from hedgerow.corpus.model import BadRow, Item, Problem, Reading, Row
from hedgerow.corpus.names import AUDIO_SUFFIXES
from hedgerow.errors import InvalidInput

COMMON_VOICE_LISTS = ("validated.tsv", "train.tsv", "dev.tsv", "test.tsv")
FLEURS_COLUMNS = (
    "sentence_id",
    "file_name",
    "text",
    "normalized_text",
    "characters",
    "num_samples",
    "gender",
)

MakeRow = Callable[[dict[str, str], int], Row]


def header_of(dialect: text.Dialect, path: Path, reading: Reading) -> list[str]:
    """A header whose id column has capitals, as in `ID` or `Path`, is read in lower case throughout."""
    names = [name.strip() for name in reading.options.header or dialect.first]
    key = id_column(names, path, reading)
    return folded(names) if key and key != key.lower() else names


def folded(names: list[str]) -> list[str]:
    return [name.lower().replace(" ", "_") for name in names]


def _with_quoting(dialect: text.Dialect, path: Path, reading: Reading, literal: bool = False) -> text.Dialect:
    """Honours CSV quoting where a file of tabs or bars plainly has it, unless the format is `literal`."""
    options = reading.options
    if (
        dialect.quoted
        or options.quoting is not None
        or not text.has_csv_quoting(path, dialect.separator, options)
    ):
        return dialect
    if literal:
        reading.note(f"{path}: doubled quotes were kept as text; if they are CSV quoting, use --quoting")
        return dialect
    reading.note(f"{path}: its quotes were read as CSV quoting; if they are text, use --no-quoting")
    return replace(dialect, quoted=True)


def _rows(
    path: Path, reading: Reading, dialect: text.Dialect, names: Sequence[str], make: MakeRow, header: bool
) -> Iterator[Item]:
    if repeated := next((name for name, count in Counter(names).items() if name and count > 1), None):
        raise InvalidInput(f"{path}: the header names {repeated!r} twice")
    names = [*names, *[""] * (dialect.width - len(names))] if len(names) >= len(dialect.first) else names
    unnamed = [place for place, name in enumerate(names) if not name]
    rows = text.cells(path, dialect, reading)
    first = next(rows, None) if header else None
    if isinstance(first, Problem):
        raise InvalidInput(str(first))
    titles = set(first[1] if first else ())
    for item in rows:
        if isinstance(item, Problem):
            yield item
            continue
        line, cells = item
        try:
            if len(cells) != len(names):
                raise BadRow(f"it has {len(cells)} cells, not {len(names)}, split on {dialect.separator!r}")
            if cells[0] in titles and first and set(cells) == titles:
                if cells != first[1]:
                    raise InvalidInput(f"{path}:{line}: a second header has the columns in another order")
                raise BadRow("it repeats the header")
            record = dict(zip(names, cells))  # noqa: B905 (checked above)
            if unnamed:
                del record[""]
                if any(cells[place] for place in unnamed):
                    if not header:
                        raise BadRow(f"it has more than {len(names) - len(unnamed)} cells")
                    reading.note(f"{path}: a column with no name in the header was not read")
            row = make(record, line)
            row.size = sum(map(len, cells))
            yield row
        except BadRow as error:
            yield Problem(str(path), line, str(error))


def require_header(names: list[str], path: Path, reading: Reading) -> None:
    try:
        require_columns(names, path, reading)
    except InvalidInput as error:
        raise InvalidInput(
            f"{error}. The header must be the first line; if there is none, use --header"
        ) from None


def read_table(path: Path, reading: Reading) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    names = header_of(dialect, path, reading)
    require_header(names, path, reading)
    roles = Roles(names, path, reading, Locator([path.parent], reading.options))
    return _rows(
        path,
        reading,
        _with_quoting(dialect, path, reading),
        names,
        roles.row,
        header=not reading.options.header,
    )


def read_common_voice(path: Path, reading: Reading) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    names = folded(header_of(dialect, path, reading))
    if "path" not in names:
        raise InvalidInput(f"{path}: not a list of Common Voice clips: its header has no 'path'")
    locate = Locator([path.parent / "clips"], reading.options)

    def make(record: dict[str, str], line: int) -> Row:
        clip = record["path"]
        stem, dot, _ = clip.rpartition(".")  # the first release leaves out ".mp3"
        return Row(stem if dot else clip, record, locate(clip if dot else f"{clip}.mp3"), line)

    dialect = _with_quoting(dialect, path, reading, literal=True)
    return _rows(path, reading, dialect, names, make, header=not reading.options.header)


def _headerless(
    path: Path, reading: Reading, layouts: Sequence[Sequence[str]], needed: str, make: MakeRow
) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    fitting = (n for size in (len(dialect.first), dialect.width) for n in layouts if len(n) == size)
    names = reading.options.header or next(fitting, ())
    if needed not in names:
        raise InvalidInput(
            f"{path}: its first line has {len(dialect.first)} cells, split on {dialect.separator!r}, "
            f"and no header says what they are; name them, as in --header {needed},speaker,text"
        )
    return _rows(path, reading, _with_quoting(dialect, path, reading), names, make, header=False)


def read_fleurs(path: Path, reading: Reading) -> Iterator[Item]:
    locate = Locator([path.parent / "audio" / path.name.partition(".")[0]], reading.options)

    def make(record: dict[str, str], line: int) -> Row:
        return Row(os.path.splitext(record["file_name"])[0], record, locate(record["file_name"]), line)

    return _headerless(path, reading, [FLEURS_COLUMNS], "file_name", make)


def read_ljspeech(path: Path, reading: Reading) -> Iterator[Item]:
    locate = Locator([path.parent / "wavs"], reading.options)

    def make(record: dict[str, str], line: int) -> Row:
        sample = record.pop("id")
        files = (locate(sample + suffix) for suffix in AUDIO_SUFFIXES)
        found = next((file for file in files if isinstance(file, str) and os.path.exists(file)), None)
        return Row(sample, record, found or locate(f"{sample}.wav"), line)

    return _headerless(path, reading, [("id", "text"), ("id", "text", "normalized_text")], "id", make)


def read_list(path: Path, reading: Reading) -> Iterator[Item]:
    locate = Locator(working_folders(path), reading.options)

    def make(record: dict[str, str], line: int) -> Row:
        return Row(record["path"], record, locate(record["path"]), line)

    return _headerless(path, reading, [("path",), ("path", "text")], "path", make)
