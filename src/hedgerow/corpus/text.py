"""Text files as numbered lines, JSON objects or delimited cells. Nothing here interprets a value."""

from __future__ import annotations

import csv
import gzip
import io
import json
import math
import re
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum, auto
from itertools import chain, islice, repeat
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa

from hedgerow.corpus import versions
from hedgerow.corpus.model import Options, Problem, Reading
from hedgerow.corpus.names import (
    AUDIO_SUFFIXES,
    ID_COLUMNS,
    SPEAKER_COLUMNS,
    folded,
    free_name,
    is_audio_file,
)
from hedgerow.corpus.packing import POINTER, START_BYTES, is_pointer, refuse_packed
from hedgerow.errors import InvalidInput

MAX_RECORD_CHARS = 64 << 20
_BOM = "\ufeff"
_ZEROS = "it holds NUL bytes, so the file is damaged here, or is not text"
_UNDECODED = re.compile("[\ud800-\udfff]")
_QUOTED_CELL = re.compile(r'"(?:[^"]|"")*+"')
_NOT_WORDS = re.compile(r"[+-]?\.?\d++([.,:/-]\d++)*+([eE][+-]?\d+|[T ]\d\d?:\d[\d:.+Z-]*)?|(?i:true|false)")
_BETWEEN_ELEMENTS = re.compile(r"[\s,]*")
_STRAYS_A_CELL = 4  # so many misplaced quotes outweigh one cell that only a CSV writer would make
_FIRST_CHARS = 1 << 20
_OBJECTS = re.compile(r"\[\s*\{")
_AUDIO_FILE = re.compile(f'(?i)({"|".join(map(re.escape, AUDIO_SUFFIXES))})"')
_KEY = re.compile(r'("(?:[^"\\]|\\.)*+")\s*:\s*')


@contextmanager
def _open(path: Path, options: Options) -> Iterator[io.TextIOWrapper]:
    versions.stat(path)
    with versions.opened(path) as stored:
        is_gzipped = path.suffix.lower() == ".gz" and not is_pointer(stored.peek(START_BYTES))
        plain: Any = gzip.open(stored) if is_gzipped else stored  # noqa: SIM115
        with io.TextIOWrapper(plain, options.encoding, "surrogateescape", newline="\n") as file:
            refuse_packed(path, plain.peek(START_BYTES))
            yield file
            versions.stat(path, file.fileno())


@contextmanager
def reading_of(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, EOFError, UnicodeError, zlib.error, pa.ArrowException) as error:
        raise InvalidInput(f"{path}: cannot be read: {error}") from error


def decode(data: bytes) -> str:
    """The text of a tar's member, or of a file that describes one clip. Raises ValueError."""
    if b"\0" in data:
        raise ValueError(_ZEROS)
    if is_pointer(data):
        raise ValueError(f"it is {POINTER}")
    return data.decode("utf-8-sig")


def is_text(text: str) -> bool:
    """False if decoding left bytes that it could not read."""
    return text.isascii() or not _UNDECODED.search(text)


def _not_text(text: str, options: Options) -> str:
    """Why a line is not text. UTF-16 and UTF-32 have NULs too, but between their characters."""
    if "\0" * 8 in text:
        return f"{_ZEROS}; more rows may be missing"
    cause = f"not {options.encoding} text; name its encoding with --encoding"
    return f"it holds NUL bytes, so it is damaged, or {cause}" if "\0" in text else cause


def _raw_lines(path: Path, options: Options) -> Iterator[str]:
    with _open(path, options) as file:
        while line := file.readline(MAX_RECORD_CHARS):
            if len(line) == MAX_RECORD_CHARS:
                cause = f"a line is longer than {MAX_RECORD_CHARS:,} characters"
                raise InvalidInput(f"{path}: {cause}" + (f"; {_ZEROS}" if "\0" in line else ""))
            yield line.removeprefix(_BOM) or "\n"  # files joined end to end each bring their own mark


def lines(path: Path, options: Options, blank: bool = False) -> Iterator[tuple[int, str] | Problem]:
    """The lines, split on LF alone, without a byte-order mark or line ending. `blank` keeps blank ones."""
    for number, line in enumerate(_raw_lines(path, options), 1):
        if line.isspace() and not blank:
            continue
        if "\0" in line or not is_text(line):
            yield Problem(str(path), number, _not_text(line, options))
        elif "\r" in line and "\r" in line.rstrip("\r\n") and number == 1 and _has_one_line(path, options):
            raise InvalidInput(f"{path}: its lines end in a bare CR; save it with LF or CRLF line endings")
        else:
            yield number, line.rstrip("\r\n")


def _has_one_line(path: Path, options: Options) -> bool:
    return all(map(str.isspace, islice(_raw_lines(path, options), 1, None)))


def head(path: Path, options: Options, count: int) -> list[str]:
    """The first lines, for telling what a file is."""
    first = list(islice(lines(path, options), count))
    if not first:
        raise InvalidInput(f"{path}: the file is empty")
    if isinstance(first[0], Problem):
        raise InvalidInput(str(first[0]))
    return [line[1] for line in first if not isinstance(line, Problem)]


def first_character(path: Path, options: Options) -> str:
    with _open(path, options) as file:
        return file.read(4096).removeprefix(_BOM).lstrip()[:1]


class Json(msgspec.Struct, gc=False):
    line: int
    value: Any
    size: int


def json_objects(path: Path, options: Options) -> Iterator[Json | Problem]:
    """The objects of JSON Lines, of one array, or of one object that holds them, whatever the name."""
    if (start := _document_start(path, options)) is not None:
        values = _elements(path, options, start)
    else:
        is_one = first_character(path, options) == "[" or is_keyed(path, options)
        values = _elements(path, options) if is_one else _json_lines(path, options)
    for item in values:
        if isinstance(item, Problem) or isinstance(item.value, dict):
            yield item
        else:
            yield Problem(str(path), item.line, "not a JSON object")


def _document_start(path: Path, options: Options) -> int | None:
    """If the file is one object with a list of recordings, where that begins. 0 if it is one recording itself."""
    with _open(path, options) as file:
        text = file.read(_FIRST_CHARS)
    line, _, rest = text.removeprefix(_BOM).lstrip().partition("\n")
    if not line.startswith("{") or (line.rstrip().endswith("}") and rest.strip()) or rest.startswith("{"):
        return None
    at, is_record = text.index("{") + 1, False
    try:
        while key := _KEY.match(text, _BETWEEN_ELEMENTS.match(text, at).end()):  # type: ignore[union-attr]
            if _OBJECTS.match(text, key.end()):
                if is_record:
                    return 0 if rest.strip() and _AUDIO_FILE.search(text, 0, at) else None
                return key.end() + 1 if _AUDIO_FILE.search(text, at) else None
            value, at = json.JSONDecoder().raw_decode(text, key.end())
            is_record |= key[1][1:-1].lower() in ID_COLUMNS or (
                isinstance(value, str) and is_audio_file(value)
            )
    except (ValueError, RecursionError):
        pass
    return None


def is_keyed(path: Path, options: Options) -> bool:
    """Whether the file is one JSON object of objects, as SpeechBrain writes."""
    with _open(path, options) as file:
        text = file.read(1 << 16).removeprefix(_BOM).strip()
    key = _KEY.match(text[1:].lstrip()) if text.startswith("{") else None
    if not key or not key.string.startswith("{", key.end()):
        return False
    try:
        value, end = json.JSONDecoder().raw_decode(text)
    except (ValueError, RecursionError):  # it is long, or broken
        return "\n{" not in text and key[1].strip('"').lower() not in ("audio", "wav")
    return end == len(text) and all(isinstance(each, dict) for each in value.values())


def parse_json(text: str) -> Any:
    """Raises ValueError. Python writes NaN and Infinity, which only its own, slower, parser reads."""
    try:
        try:
            return msgspec.json.decode(text)
        except msgspec.DecodeError:
            return _checked(json.loads(text), text)
    except RecursionError:
        raise ValueError("nested too deeply") from None


def _checked(value: Any, source: str) -> Any:
    """Python's parser lets half a surrogate pair through, and reads 1e999 as infinity."""
    written = json.dumps(value, ensure_ascii=False)
    if not is_text(written):
        raise UnicodeError("it holds text that is not valid Unicode")
    if "Infinity" in written:
        json.loads(source, parse_float=_refuse_overflow)
    return value


def _refuse_overflow(number: str) -> None:
    if math.isinf(float(number)):
        raise ValueError(f"{number:.80} is too large for a float")


def _json_lines(path: Path, options: Options) -> Iterator[Json | Problem]:
    for item in lines(path, options):
        if isinstance(item, Problem):
            yield item
            continue
        try:
            yield Json(item[0], parse_json(item[1]), len(item[1]))
        except ValueError as error:
            yield Problem(str(path), item[0], f"not one JSON object on one line: {error}")


def _elements(path: Path, options: Options, inside: int | None = None) -> Iterator[Json | Problem]:
    """`inside` is a `_document_start`."""
    decoder = json.JSONDecoder()
    with _open(path, options) as file:
        text = file.read(_FIRST_CHARS)
        keyed = inside is None and text.removeprefix(_BOM).lstrip().startswith("{")
        kind = "object" if keyed or inside == 0 else "array"
        at = inside or (text.index("{") if inside == 0 else text.index("{" if keyed else "[") + 1)
        if inside == 0:
            text += file.read(MAX_RECORD_CHARS) + "]"
        line = 1 + text.count("\n", 0, at)
        while True:
            start = _BETWEEN_ELEMENTS.match(text, at).end()  # type: ignore[union-attr]
            line += text.count("\n", at, start)
            if text.startswith("}" if keyed else "]", start):
                rest = (text[start + 1 :] + file.read(_FIRST_CHARS)).strip()
                if rest and not (inside and rest.endswith("}") and not _AUDIO_FILE.search(rest)):
                    advice = "; put each list of recordings in a file of its own" * bool(inside)
                    raise InvalidInput(f"{path}:{line}: more text follows the JSON {kind}{advice}")
                return
            try:
                if keyed and not (key := _KEY.match(text, start)):
                    raise ValueError("an id was expected")
                value, at = decoder.raw_decode(text, key.end() if keyed and key else start)
                if keyed and key and isinstance(value, dict):
                    value = {
                        free_name(name, value) if name == "id" else name: each for name, each in value.items()
                    }
                    value = {"id": json.loads(key[1])} | value
            except (ValueError, RecursionError) as error:
                more = file.read(max(1 << 20, len(text) - start))
                if not more or len(text) - start > MAX_RECORD_CHARS:
                    cause = getattr(error, "msg", error)
                    raise InvalidInput(f"{path}:{line}: the JSON {kind} is broken here: {cause}") from None
                text, at = text[start:] + more, 0
                continue
            try:
                yield Json(
                    line, _checked(value, f"{{{text[start:at]}}}" if keyed else text[start:at]), at - start
                )
            except UnicodeError:
                yield Problem(str(path), line, _not_text(text[start:at], options))
            except ValueError as error:
                yield Problem(str(path), line, str(error))
            line += text.count("\n", start, at)


class Doubt(Enum):
    """Which rows have a space after each separator, where it may as well start a cell, as in Whisper's transcripts."""

    ALL = auto()
    MOST = auto()
    FEW = auto()


@dataclass(frozen=True)
class Dialect:
    separator: str
    quoted: bool
    first: list[str]  # the first row's cells, less the empty ones that a separator at its end leaves
    width: int  # with those
    spaced: bool = False  # a space follows each separator, and is no part of the next cell
    doubt: Doubt | None = None


def sniff(path: Path, options: Options) -> Dialect:
    """Finds the separator. As corpora are written, commas and semicolons imply quoting, and others do not."""
    csv.field_size_limit(max(csv.field_size_limit(), MAX_RECORD_CHARS))
    sample = head(path, options, 50)
    bare = re.sub(r'(?:^|(?<=[,;])) ?"(?:[^"]|"")*"(?=[,;]|$)', "", sample[0])
    present = [mark for mark in "\t|;," if mark in bare] or [","]
    # A mark that only occurs inside transcripts gives rows of uneven width.
    dialects = [_dialect(sample, mark, options) for mark in present]
    return next((dialect for dialect in dialects if _is_even(sample, dialect)), dialects[0])


def _dialect(sample: list[str], separator: str, options: Options) -> Dialect:
    first, quoted = sample[0], options.quoting
    if quoted is None:
        quoted = separator in ",;" or re.match(f'"[^"]*"{re.escape(separator)}', first) is not None
    verdict = _has_spaced_separators(sample, separator, options) if options.trim is None else options.trim
    spaced = verdict not in (False, Doubt.FEW)
    cells = _split(first.replace("\r", ""), separator, quoted, spaced)
    width = len(cells)
    while len(cells) > 2 and not cells[-1]:
        cells.pop()
    return Dialect(separator, quoted, cells, width, spaced, verdict if isinstance(verdict, Doubt) else None)


def _has_spaced_separators(sample: list[str], separator: str, options: Options) -> bool | Doubt:
    rows = [_QUOTED_CELL.sub('"', line).split(separator)[1:] for line in sample]
    # One cell of a row that starts with a space may be a transcript that does.
    if separator not in ",;" or not (_is_spaced(rows[0], 1) or (len(rows) > 1 and _is_spaced(rows[1], 2))):
        return False
    names, width = options.header or (), len(rows[0])
    if not (names or is_audio_file(sample[0].partition(separator)[0])):
        if _is_spaced(rows.pop(0), 1):
            return True
        names = [name.strip('" ') for name in sample[0].split(separator)]
    labels = {*([folded(options.id_column)] if options.id_column else ID_COLUMNS), *SPEAKER_COLUMNS}
    rows = [row for row in rows if len(row) == width] or rows[:1]  # The others are left out.
    for name, column in zip(chain(names[1:], repeat("")), zip(*rows, strict=True), strict=False):
        is_label = folded(name) in labels and "".join(column).startswith(" ")  # as no id or speaker does
        if is_label or ' "' in column or _has_spaced_values(column):
            return True
    spaced = sum(_is_spaced(row, 0) for row in rows)
    return Doubt.ALL if spaced == len(rows) else Doubt.MOST if 2 * spaced >= len(rows) else Doubt.FEW


def _is_spaced(cells: list[str], least: int) -> bool:
    starts = [cell[0] for cell in cells if cell]
    return len(starts) >= least and set(starts) <= {" "}


def _has_spaced_values(column: tuple[str, ...]) -> bool:
    """A number, a date, a time, a boolean or a file's name has no space of its own at its start."""
    filled = [cell for cell in column if cell.strip()]
    values = [cell for cell in filled if is_audio_file(cell) or _NOT_WORDS.fullmatch(cell.strip())]
    return 2 * len(values) > len(filled) and any(cell[0] == " " for cell in values)


def _split(line: str, separator: str, quoted: bool, spaced: bool) -> list[str]:
    if quoted:
        return next(csv.reader([line], delimiter=separator, skipinitialspace=spaced))
    return [cell.lstrip(" ") for cell in line.split(separator)] if spaced else line.split(separator)


def first_rows(path: Path, dialect: Dialect, options: Options) -> list[list[str]]:
    """Enough to tell what the columns hold."""
    return _rows(head(path, options, 50), dialect)


def _rows(sample: list[str], dialect: Dialect) -> list[list[str]]:
    return [
        _split(line.replace("\r", ""), dialect.separator, dialect.quoted, dialect.spaced) for line in sample
    ]


def _is_even(sample: list[str], dialect: Dialect) -> bool:
    widths = list(map(len, _rows(sample, dialect)))
    return dialect.separator == "\t" or 2 * widths.count(dialect.width) > len(widths)


def has_csv_quoting(path: Path, separator: str, options: Options) -> bool | None:
    """Whether a CSV writer saved this file: every quote is where one would put it, and some were needed.

    None if only cells that some writers quote have them: as for a `#`, a comma or a bare CR.
    None too if many quotes are a writer's and some are not, as in a file that was torn or appended to.
    """
    with _open(path, options) as file:  # most files have none, which whole blocks show more quickly
        if not any('"' in block for block in iter(lambda: file.read(1 << 20), "")):
            return False
    needed, strays, usual, marks = 0, 0, set[bool](), "#\r," if separator == "\t" else "#\r"
    for line in _raw_lines(path, options):
        for cell in line.rstrip("\r\n").split(separator) if '"' in line and "\0" not in line else ():
            if _QUOTED_CELL.fullmatch(cell):
                inside = cell[1:-1]
                needed += not inside or '""' in inside
                usual.add(inside != inside.strip() or any(mark in inside for mark in marks))
            elif '"' in cell:
                verdict = not strays and cell[0] == '"' and _is_even_only_quoted(path, separator, options)
                if verdict is not False:
                    return verdict
                strays += 1
    if strays:
        return None if _STRAYS_A_CELL * needed >= strays else False
    return needed > 0 or (None if usual == {True} else False)


def _is_even_only_quoted(path: Path, separator: str, options: Options) -> bool | None:
    """As when a cell holds a separator or a line break. None if a few rows are uneven even so."""
    rows = csv.reader(_raw_lines(path, options), delimiter=separator, strict=True)
    width = mended = uneven = 0
    try:
        for row in (row for row in rows if "".join(row).strip()):
            width = width or len(row)
            uneven += len(row) != width
            mended += len(row) == width and any(separator in cell or "\n" in cell for cell in row)
    except csv.Error:
        uneven += 1
    lines = (line for line in _raw_lines(path, options) if line.strip())
    if uneven > mended or all(line.count(separator) + 1 == width for line in lines):
        return False
    return None if uneven else True


def cells(path: Path, dialect: Dialect, reading: Reading) -> Iterator[tuple[int, list[str]] | Problem]:
    """The rows that are not blank, each with the number of its first line."""
    return (_quoted_cells if dialect.quoted else _plain_cells)(path, dialect, reading)


def _plain_cells(path: Path, dialect: Dialect, reading: Reading) -> Iterator[tuple[int, list[str]] | Problem]:
    for item in lines(path, reading.options):
        if isinstance(item, Problem):
            yield item
        elif any(row := item[1].split(dialect.separator)):
            yield item[0], [cell.lstrip(" ") for cell in row] if dialect.spaced else row


def _quoted_cells(
    path: Path, dialect: Dialect, reading: Reading
) -> Iterator[tuple[int, list[str]] | Problem]:
    reader = csv.reader(
        _raw_lines(path, reading.options),
        delimiter=dialect.separator,
        strict=True,
        skipinitialspace=dialect.spaced,
    )
    while True:
        line = reader.line_num + 1
        try:
            row = next(reader)
        except StopIteration:
            return
        except csv.Error as error:
            cause = f"broken quoting, up to line {reader.line_num} ({error})"
            advice = "if quotes are plain text here, use --no-quoting"
            yield Problem(str(path), line, f"{cause}; {advice}", rows=reader.line_num - line + 1)
            continue
        joined = "".join(row)
        if "\0" in joined or not is_text(joined):
            yield Problem(
                str(path), line, _not_text(joined, reading.options), rows=reader.line_num - line + 1
            )
        elif joined.strip():
            if reader.line_num > line:
                reading.note(
                    f"{path}: quoted cells span lines; if quotes are plain text here, use --no-quoting"
                )
            yield line, row
