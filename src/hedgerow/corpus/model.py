"""What the readers of every format take and give."""

from __future__ import annotations

import logging
import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa

from hedgerow.corpus.lookup import Lookup
from hedgerow.corpus.packing import kind_of_text
from hedgerow.errors import InvalidInput


@dataclass(frozen=True, kw_only=True)
class Options:
    """How to read a corpus. Each field is an option of `hedgerow import`; see docs/reference/corpus-formats.md."""

    format: str | None = None
    audio: bool = True
    id_prefix: str = ""
    id_column: str | None = None
    audio_column: str | None = None
    audio_root: str | os.PathLike[str] | None = None
    strip_path: str = ""
    skip: Sequence[str] = ()
    times: str | None = None
    time_columns: Sequence[str] | None = None
    whole_recordings: bool = False
    """Stores a segment's file undecoded, for audio that cannot be cut or must keep its bytes. It is off since a
    trainer that reads only `payload` would get the wrong audio. See `journal/corpus-import.md`."""
    run_commands: bool = False
    """Reads Kaldi's and Lhotse's piped audio. It is off since it runs a manifest's text: turn it on only for a
    manifest that you trust. See `journal/corpus-import.md`."""
    types: Mapping[str, str] = field(default_factory=dict)
    header: Sequence[str] | None = None
    quoting: bool | None = None
    trim: bool | None = None
    encoding: str = "utf-8"
    path_of_url: Callable[[str], str | None] = lambda _: None
    """The importer sets it. See `Mirror.path_if_placed`."""

    def prefix_for(self, path: Path) -> str:
        file, folder = path.name.partition(".")[0], path.absolute().parent.name
        return self.id_prefix.replace("{file}", file).replace("{folder}", folder)


class Problem(msgspec.Struct, frozen=True):
    """A row that was left out. `line` counts rows in Parquet and samples in a tar; 0 means none."""

    file: str
    line: int
    message: str
    id: str | None = None
    rows: int = 1  # more where broken quoting took the following lines with it

    def __str__(self) -> str:
        place = f"{self.file}:{self.line}" if self.line else self.file
        return f"{place}: {self.message}" if self.id is None else f"{place}: {self.id[:200]}: {self.message}"


class BadRow(Exception):
    """One row cannot be used. Whoever knows its file and line turns this into a `Problem`."""


def as_id(value: object) -> str:
    if isinstance(value, list) and len(value) == 1:
        value = value[0]
    if isinstance(value, str) or type(value) is int:
        return str(value)
    raise BadRow("it has no id" if value is None else f"its id is not text: {value!r:.80}")


NO_ID_COLUMN = "it has no id, since it lacks the column that --id-column names"


def take_id(record: dict[str, Any], column: str) -> str:
    if column not in record:
        raise BadRow(NO_ID_COLUMN)
    return as_id(record.pop(column))


class NotManifest(InvalidInput):
    """A file can be read, but does not list samples. In a folder, it may be about something else."""


class Span(msgspec.Struct, frozen=True):
    """Part of a file. With no size, it is a WAV file that states its own."""

    path: str
    offset: int
    size: int | None
    unpacked: Callable[[int, int], bytes] | None = None  # reads the part, if the file is compressed
    is_opaque: bool = False  # its source does not call it audio, so it may be text


class Command(msgspec.Struct, frozen=True):
    """A shell command that prints the audio."""

    text: str


class Unreadable(msgspec.Struct, frozen=True):
    """Audio that the row needs and that cannot be had. It does not matter when only rows are imported."""

    reason: str


class Opaque(bytes):
    """A payload that its source does not call audio. It may be text, or in an export empty, as no clip may."""

    @classmethod
    def if_text(cls, data: bytes) -> bytes:
        """Marks only what needs the mark, since that copies the bytes."""
        return cls(data) if kind_of_text(data) else data


class Guess(msgspec.Struct, frozen=True):
    """What a search by name found. Only readers give one: a chunk keeps the fact beside its audio."""

    recording: Recording
    by_id: bool  # the row names no file at all


Recording = str | bytes | Span | Command | Unreadable | Guess  # a str is the path of a file


class Segment(msgspec.Struct, frozen=True):
    """Part of a recording, in seconds. No duration means up to its end; no channels means all."""

    recording: Recording
    start: float
    duration: float | None
    channels: tuple[int, ...] | None = None
    maybe_cut: bool = False  # the file may be this part alone, and the times say where it came from
    slack: float = 0.0  # a file within this of the duration is the part alone, wherever that starts
    in_columns: bool = True  # the row's `duration`, or else its `end`, says in seconds where it stops
    is_uncut: bool = False  # its payload is the whole recording
    by_seek: bool = False  # as releases up to 0.7.0 cut it, rightly or not; only to recognise their rows
    is_numbered: bool = False  # its row lists its channels, even if those are all


class Head(msgspec.Struct, frozen=True, gc=False):
    """The first seconds of a recording. They are nearly always all of it."""

    recording: Recording
    duration: float
    doubt: str = ""  # if the recording is longer, why these seconds may be the wrong ones


class Time(NamedTuple):
    value: float
    unit: str | None  # None if neither the value nor its column's name says
    float_in: str | None = None  # its column, if it is written with a point or stored as a float


class Timed(msgspec.Struct, frozen=True):
    """Times as a table writes them. They become a `Segment` once their unit is settled."""

    recording: Recording
    start: Time
    end: Time | None
    duration: Time | None
    plain: bool = False  # the last two are from columns of those very names
    usual_unit: str | None = None  # that the columns' names suggest

    def bounds(self) -> list[Time]:
        return [time for time in (self.start, self.end or self.duration) if time]


Audio = Recording | Segment | Head | Timed | None


def recording_of(audio: Audio) -> Recording | None:
    return audio.recording if isinstance(audio, (Head, Segment, Timed)) else audio


def without_guess(audio: Audio) -> Audio:
    if isinstance(audio, (Head, Segment, Timed)) and isinstance(audio.recording, Guess):
        return msgspec.structs.replace(audio, recording=audio.recording.recording)
    return audio.recording if isinstance(audio, Guess) else audio


class Row(msgspec.Struct, gc=False):
    id: str
    fields: dict[str, Any]
    audio: Audio
    line: int
    size: int = 0  # roughly, the bytes that it holds in memory
    defaults: frozenset[str] = (
        frozenset()
    )  # the fields that hold its format's default, since its line omits them
    said: Sequence[
        dict[str, Any]
    ] = ()  # in a correction, a cut's supervisions, less the words that they omit
    files: Sequence[str] = ()  # its sidecars and their clip, which must stay as they are until that is read


@dataclass(frozen=True)
class Chunk:
    """Consecutive rows of one file. The table holds `id` and the columns; the audio is not read yet."""

    table: pa.Table
    audio: list[Audio]
    file: str
    lines: list[int]
    untyped: bool = False  # the cells are text whose type is still to be settled
    inferred: bool = False  # its types come from its values, as in JSON, and no file states them
    guesses: Sequence[Guess | None] = ()  # for each row, or none at all
    places: frozenset[str] = (
        frozenset()
    )  # the columns that were added to say where each row is in its payload
    defaults: Sequence[frozenset[str]] = ()  # those of each `Row`, or none at all
    omitted: Sequence[frozenset[str]] = ()  # in a correction, the columns of which each row says nothing
    said: Sequence[Sequence[dict[str, Any]]] = ()  # that of each `Row`, or none at all
    partitions: frozenset[str] = frozenset()  # the columns that come from the names of folders
    origins: Sequence[
        Span | None
    ] = ()  # once audio is read to be linked, where a file has each payload as it is
    tables: Sequence[str] = ()  # the files that describe all its rows; see `payloads.require_same`
    files: Sequence[Sequence[str]] = ()  # those of each `Row`, or none at all

    def is_untyped(self, name: str) -> bool:
        return self.untyped or name in self.partitions

    def __len__(self) -> int:
        return len(self.lines)

    def __getitem__(self, rows: slice) -> Chunk:
        return self._part(self.table[rows], lambda each: each[rows])

    def take(self, rows: list[int]) -> Chunk:
        table = self.table.take(pa.array(rows, pa.int64()))
        return self._part(table, lambda each: each and [each[row] for row in rows])

    def _part(self, table: pa.Table, pick: Callable[[Any], Any]) -> Chunk:
        by_row = ("audio", "lines", "guesses", "defaults", "omitted", "said", "origins", "files")
        return replace(self, table=table, **{name: pick(getattr(self, name)) for name in by_row})

    def without(self, causes: Mapping[int, str]) -> Iterator[Chunk | Problem]:
        """Turns these rows into problems."""
        yield from (self.problem(row, cause) for row, cause in causes.items())
        if len(causes) < len(self):
            yield self.take([row for row in range(len(self)) if row not in causes]) if causes else self

    def lacking(self, names: Iterable[str]) -> Chunk:
        return replace(self, table=self.table.drop_columns(list({*names} & {*self.table.column_names})))

    def ids(self) -> list[str]:
        return list(self.table["id"].to_pylist())

    def problem(self, row: int, message: str) -> Problem:
        return Problem(self.file, self.lines[row], message, self.table["id"][row].as_py())


@dataclass
class Naming:
    """Some rows can be named in two ways. A rerun must give the same ids, so the way that the branch has is kept."""

    holds: Callable[[str, list[str], str], bool] = lambda *_: False
    """Whether a row of the branch has one of these values in the first column, and any in the second."""
    repeating: set[str] = field(default_factory=set)
    _answers: dict[str, dict[tuple[str, str], bool]] = field(default_factory=dict)  # every pass gets the same

    def is_ordinary(self, file: Path, name: str, column: str, value: str) -> bool:
        """Whether the column `name` stays one, instead of naming or holding clips. `value` is the first row's."""
        if (name, column) not in (answers := self._answers.setdefault(str(file), {})):
            answers[name, column] = self.holds(column, [value], name)
        return name in self.repeating or answers[name, column]

    def confirm(self, chunk: Chunk, prefix: str) -> bool:
        """False if these later rows change an answer, so that the corpus must be read again."""
        for (name, column), answer in self._answers.get(chunk.file, {}).items():
            if not answer and name not in self.repeating:
                cells = chunk.table[column if column in chunk.table.column_names else "id"].to_pylist()
                if self.holds(column, [str(cell).removeprefix(prefix) for cell in cells], name):
                    self._answers[chunk.file][name, column] = True
                    return False
        return True


@dataclass(frozen=True)
class Reading:
    """One pass over a corpus."""

    options: Options
    root: Path  # the folder that the user named, or the one that holds the file they named
    notes: dict[str, None]  # an ordered set of things that the user should know
    final: bool = False  # this pass is the one that gets written
    keys: bool = False  # the columns are keys to attach, so none of them is audio
    corrected: Collection[str] = ()  # the branch's columns, under --replace
    columns: set[str] = field(default_factory=set)  # every name seen so far, as the files write it
    nested_keys: set[tuple[str, ...]] = field(default_factory=set)  # the path to each key inside a column
    most_objects: dict[tuple[str, ...], int] = field(default_factory=dict)  # at such a path, in one chunk
    passed_over: set[Path] = field(default_factory=set)
    used: list[str | Path] = field(default_factory=list)  # files read besides rows' audio, for the inventory
    refused: dict[Path, str] = field(default_factory=dict)  # why a file was not taken for a manifest
    clips_near: dict[Path, dict[str, list[str]]] = field(default_factory=dict)  # a cache: paths by stem
    clips: dict[tuple[Path, bool], Any] = field(default_factory=dict)  # a cache of `Clips`
    tarred: Lookup = field(default_factory=Lookup)  # the clips in NeMo's tars: a path, until a row takes it
    manifests: list[Path] = field(default_factory=list)
    partitions: set[str] = field(default_factory=set)  # the names to which manifests' folders give values
    in_folder: bool = False  # the user named the root
    top: Path = Path(os.sep)  # the folder that holds every root
    owns: Callable[[str], bool] = lambda _: False  # whether a file is within the corpus's `Bounds`
    require_shown: Callable[[str, str], None] = lambda *_: None  # as in `Bounds`
    id_columns: set[tuple[str, str]] = field(
        default_factory=set
    )  # each file, with a column that gave its ids
    guessed_ids: dict[str, tuple[str, str | None]] = field(default_factory=dict)  # id and audio columns
    by_path: dict[str, str] = field(default_factory=dict)  # files of keys whose ids a column of paths gives
    naming: Naming = field(default_factory=Naming)
    exact: dict[str, pa.DataType] = field(default_factory=dict)  # the types that this file says it has
    as_stored: set[str] = field(default_factory=set)  # those of them whose tensors it has not permuted
    gaps: set[str] = field(default_factory=set)  # the columns of times in which this file has an empty cell

    def wants_audio_in(self, file: Path) -> bool:
        """Whether to read audio that is packed in a file. A first pass leaves it, and notes that it did."""
        if self.options.audio and not self.final:
            self.passed_over.add(file)
        return self.options.audio and self.final

    def note(self, text: str) -> None:
        self.notes[text] = None


Item = Row | Chunk | Problem
Reader = Callable[[Path, Reading], Iterator[Item]]

PROBLEMS_KEPT = 1000


@dataclass
class Report:
    """What a run did. `left_out` counts the rows of every problem; `problems` holds the first 1,000."""

    format: str
    total: int = 0
    done: int = 0
    added: int = 0
    unchanged: int = 0
    left_out: int = 0
    commit: str | None = None
    columns: dict[str, str] = field(default_factory=dict)
    notes: list[str] = field(default_factory=list)
    problems: list[Problem] = field(default_factory=list)
    removed: int = 0
    """The values that rows lost on being given another payload."""
    linked: int = 0
    stored: int = 0
    """With `link`, the clips that were given as links, and those that had to be cut, converted or unpacked."""
    unknown_length: int = 0
    """The clips that went in without `import/duration`, since no decoder reads them. A note names the first."""


@dataclass(frozen=True)
class Tally:
    """Keeps a report up to date, and tells the caller as it changes."""

    report: Report
    on_problem: Callable[[Problem], object] | None
    on_progress: Callable[[Report], object] | None
    shown: Callable[[str], str] = str  # as in `Mirror`

    def leave_out(self, problem: Problem) -> None:
        problem = msgspec.structs.replace(
            problem, file=self.shown(problem.file), message=self.shown(problem.message)
        )
        self.report.left_out += problem.rows
        if len(self.report.problems) < PROBLEMS_KEPT:
            self.report.problems.append(problem)
        if self.on_problem:
            self.on_problem(problem)
        elif self.report.left_out == problem.rows:
            logging.getLogger(__name__).warning("left out %r; the report has any others", str(problem))
        self.advance(problem.rows)

    def pass_over(self, problem: Problem) -> None:
        """Leaves out a file, which the total of rows did not count."""
        self.report.total += 1
        self.leave_out(problem)

    def advance(self, rows: int) -> None:
        self.report.done += rows
        if self.on_progress:
            self.on_progress(self.report)
