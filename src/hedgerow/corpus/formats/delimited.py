"""CSV and its relatives: plain tables, Common Voice, and lists with no header.

Common Voice's `other.tsv` and `invalidated.tsv` are read only if named. LJSpeech gives `text`, and
`normalized_text` or `speaker`. A path may be fairseq's `x.zip:offset:size`.

The header must be the first line. If its id column has capitals, all of it is read in lower case. Text is
never normalised.

Spaces after commas are dropped if the header or every row of a list has them, or they precede anything but
words. Before words they are text. If the first row and half of the first 50 have them, choose with `--trim`
or `--no-trim`.

Commas and semicolons imply CSV quoting. With tabs and bars, quotes are plain text unless the file clearly
uses them for quoting, as a cell of `""` does. In doubt, choose with `--quoting` or `--no-quoting`.
"""

from __future__ import annotations

import os
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from difflib import SequenceMatcher
from pathlib import Path

from hedgerow.corpus import text, tree
from hedgerow.corpus.formats.clips import Finder
from hedgerow.corpus.formats.roles import Columns, Roles, columns_of, id_column, require_columns
from hedgerow.corpus.model import (
    BadRow,
    Guess,
    Item,
    NotManifest,
    Problem,
    Reading,
    Row,
    Span,
    recording_of,
    without_guess,
)
from hedgerow.corpus.names import AUDIO_SUFFIXES, folded
from hedgerow.corpus.tree import working_folders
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

_THREE_CELLS = ("", "", "")  # which are told apart by what they hold
_SUMS = re.compile(r"(?i)\s*((grand |sub-?)?totals?|sum|average)\s*:?\s*")
_CODE = re.compile(r"[\w.@-]*", re.ASCII)
_SPACES = "the spaces that start its cells may be text; use --trim or --no-trim"

MakeRow = Callable[[dict[str, str], int], Row]


def header_of(dialect: text.Dialect, path: Path, reading: Reading) -> list[str]:
    """A header whose id column has capitals, as in `ID` or `Path`, is read in lower case throughout."""
    names = [name.strip() for name in reading.options.header or dialect.first]
    key = id_column(dict.fromkeys(names), path, reading)
    if not key or key == key.lower():
        return names
    for name, lower in zip(names, map(folded, names), strict=True):
        if name != lower and {name, lower} <= set(reading.corrected):
            raise InvalidInput(
                f"{path}: the branch has both {name!r} and {lower!r}; "
                f"write {key!r} in lower case, and the other names are then read as they are"
            )
    return list(map(folded, names))


def first_values(dialect: text.Dialect, names: list[str], path: Path, reading: Reading) -> Columns:
    rows = text.first_rows(path, dialect, reading.options)[0 if reading.options.header else 1 :]
    return columns_of(names, [dict(zip(names, row, strict=False)) for row in rows])


def _with_quoting(dialect: text.Dialect, path: Path, reading: Reading, literal: bool = False) -> text.Dialect:
    """Honours CSV quoting where a file of tabs or bars plainly has it, unless the format is `literal`."""
    options = reading.options
    if dialect.quoted or options.quoting is not None:
        return dialect
    if (verdict := text.has_csv_quoting(path, dialect.separator, options)) is False:
        return dialect
    if literal:
        reading.note(f"{path}: quotes were kept as text; if they are CSV quoting, use --quoting")
        return dialect
    if verdict is None:
        _stop(path, reading, "its quotes may enclose cells or be text; use --quoting or --no-quoting")
    reading.note(f"{path}: its quotes were read as CSV quoting; if they are text, use --no-quoting")
    return replace(dialect, quoted=True)


def _stop(path: Path, reading: Reading, cause: str) -> None:
    """Unless the file is only being looked at, to report that it holds rows."""
    if path in reading.manifests:
        raise InvalidInput(f"{path}: {cause}")


def _rows(
    path: Path, reading: Reading, dialect: text.Dialect, names: Sequence[str], make: MakeRow, header: bool
) -> Iterator[Item]:
    if repeated := next((name for name, count in Counter(names).items() if name and count > 1), None):
        raise InvalidInput(f"{path}: the header names {repeated!r} twice")
    if dialect.doubt is text.Doubt.FEW:
        reading.note(f"{path}: the spaces that start some cells were kept; if they are no text, use --trim")
    elif dialect.doubt is text.Doubt.ALL and not header:
        reading.note(f"{path}: the space after each separator was dropped; if it is text, use --no-trim")
    elif dialect.doubt:
        _stop(path, reading, _SPACES)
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
                cause = f"it has {len(cells)} cells, not {len(names)}, split on {dialect.separator!r}"
                is_quoted = not dialect.quoted and any('"' in cell[:1] + cell[-1:] for cell in cells)
                raise BadRow(cause + "; if its quotes enclose a cell, use --quoting" * is_quoted)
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
            if dialect.doubt is text.Doubt.FEW and row.id.startswith(" "):
                _stop(path, reading, _SPACES)
            row.size = sum(map(len, cells))
            yield row
        except BadRow as error:
            yield Problem(str(path), line, str(error))


def require_header(columns: Columns, path: Path, reading: Reading) -> None:
    try:
        require_columns(columns, path, reading)
    except NotManifest as error:
        may_be_words = not reading.keys and " " in next(iter(columns), "").strip()
        raise NotManifest(
            f"{error}. The header must be the first line; if there is none, use --header"
            + ". If each line is a clip's name and its words, say where the clips are with --audio-root"
            * may_be_words
        ) from None


def read_table(path: Path, reading: Reading) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    names = header_of(dialect, path, reading)
    require_header(columns := first_values(dialect, names, path, reading), path, reading)
    roles = Roles(columns, path, reading, Finder([path.parent], path, reading))
    dialect = _with_quoting(dialect, path, reading)

    def make(record: dict[str, str], line: int) -> Row:
        row = roles.row(record, line)
        if (
            not (reading.keys or reading.options.id_column)
            and _may_be_sums(row, roles)
            and not reading.naming.holds("id", [reading.options.prefix_for(path) + row.id], "id")
        ):
            raise BadRow(f"{row.id!r} may be a line of sums; if it is a sample, use --id-column {roles.id}")
        return row

    return _rows(path, reading, dialect, names, make, header=not reading.options.header)


def _may_be_sums(row: Row, roles: Roles) -> bool:
    """As a spreadsheet adds one. A row that has words, or a clip, is a sample."""
    if len(row.id) > 16 or not _SUMS.fullmatch(row.id):
        return False
    clip = recording_of(without_guess(row.audio))
    has_words = any(re.search(r"[^\W\d]{2}", cell) for name, cell in row.fields.items() if name != roles.id)
    return not (has_words or isinstance(clip, Span) or (isinstance(clip, str) and os.path.isfile(clip)))


def read_common_voice(path: Path, reading: Reading) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    names = list(map(folded, header_of(dialect, path, reading)))
    if "path" not in names:
        raise InvalidInput(f"{path}: not a list of Common Voice clips: its header has no 'path'")
    locate = Finder([tree.named(path.parent, "clips")], path, reading)

    def make(record: dict[str, str], line: int) -> Row:
        clip = record["path"]
        stem, dot, _ = clip.rpartition(".")  # the first release leaves out ".mp3"
        return Row(stem if dot else clip, record, locate.find(clip if dot else f"{clip}.mp3"), line)

    dialect = _with_quoting(dialect, path, reading, literal=True)
    return _rows(path, reading, dialect, names, make, header=not reading.options.header)


def _headerless(
    path: Path, reading: Reading, layouts: Sequence[Sequence[str]], needed: str, make: MakeRow
) -> Iterator[Item]:
    dialect = text.sniff(path, reading.options)
    fitting = (n for size in (len(dialect.first), dialect.width) for n in layouts if len(n) == size)
    names = reading.options.header or next(fitting, ())
    if names is _THREE_CELLS:
        names = second_and_third(text.first_rows(path, dialect, reading.options), needed)
    if needed not in names:
        raise InvalidInput(
            f"{path}: its first line has {len(dialect.first)} cells, split on {dialect.separator!r}, "
            f"and no header says what they are; name them, as in --header {needed},speaker,text"
        )
    return _rows(path, reading, _with_quoting(dialect, path, reading), names, make, header=False)


def second_and_third(rows: list[list[str]], first: str) -> Sequence[str]:
    """LJSpeech has a text and the same text normalised. Piper and VITS have a speaker in the place of one."""
    pairs = [(row[1], row[2]) for row in rows if len(row) >= 3]
    alike = sum(
        not b or SequenceMatcher(None, a[:200].lower(), b[:200].lower()).ratio() >= 0.5 for a, b in pairs
    )
    if 2 * alike > len(pairs) or re.match(r"LJ\d", rows[0][0]):
        return first, "text", "normalized_text"
    columns = list(zip(*pairs, strict=True))
    kinds = [len(set(column)) for column in columns]
    words = [sum(len(cell.split()) for cell in column) / len(pairs) for column in columns]
    letters = [sum(map(len, column)) for column in columns]
    are_codes = [all(map(_CODE.fullmatch, column)) for column in columns]
    # Many speakers may read few sentences, so that a column repeats is not enough: the other must look like text.
    is_speaker = [
        words[n] <= words[other]
        and words[n] < 3
        and kinds[n] < kinds[other]
        and not are_codes[other]
        and (are_codes[n] or letters[n] * (1 if words[n] < words[other] else 2) < letters[other])
        for n, other in ((0, 1), (1, 0))
    ]
    if any(is_speaker):
        return (first, "speaker", "text") if is_speaker[0] else (first, "text", "speaker")
    return (first, "text", "normalized_text") if min(words) >= 3 else ()


def read_fleurs(path: Path, reading: Reading) -> Iterator[Item]:
    folder = tree.named(tree.named(path.parent, "audio"), path.name.partition(".")[0])
    locate = Finder([folder], path, reading)

    def make(record: dict[str, str], line: int) -> Row:
        return Row(os.path.splitext(record["file_name"])[0], record, locate.find(record["file_name"]), line)

    return _headerless(path, reading, [FLEURS_COLUMNS], "file_name", make)


def read_ljspeech(path: Path, reading: Reading) -> Iterator[Item]:
    folder = tree.named(path.parent, "wavs", "wav")
    folder = Path(reading.options.audio_root or (folder if folder.is_dir() else path.parent))
    locate = Finder([folder], path, reading)
    clips = tree.clips_under(folder, reading.options) if folder.is_dir() else ()
    present = {clip[clip.rindex(".") :] for clip in clips}  # in whatever case
    suffixes = sorted(present, key=lambda suffix: (AUDIO_SUFFIXES.index(suffix.lower()), suffix))
    is_named = reading.options.format or path.name.lower() == "metadata.csv"  # as this format

    def make(record: dict[str, str], line: int) -> Row:
        sample = record.pop("id")
        files = (locate(sample + suffix) for suffix in suffixes)
        file = next((file for file in files if isinstance(file, str) and os.path.exists(file)), None)
        if file and not is_named:
            return Row(sample, record, Guess(file, by_id=True), line)
        return Row(sample, record, file or locate.needed(sample), line)

    return _headerless(path, reading, [("id", "text"), _THREE_CELLS], "id", make)


def read_list(path: Path, reading: Reading) -> Iterator[Item]:
    locate = Finder([*working_folders(path), tree.named(path.parent, "wavs", "wav")], path, reading)

    def make(record: dict[str, str], line: int) -> Row:
        return Row(record["path"], record, locate.find(record["path"]), line)

    return _headerless(path, reading, [("path",), ("path", "text"), _THREE_CELLS], "path", make)
