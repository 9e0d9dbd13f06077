"""Which part of its recording a row means: the columns that say so, and the unit that they count in.

The times are a start column (`start`, `offset`, `begin`, `onset`, `from`), with an end (`end`, `stop`, `to`)
or a `duration`. Of several, the plainest that is not empty counts. `--time-columns START,END` names others.

If an end and a duration disagree, the row is reported, unless the duration is the whole recording's. So is
one with an empty start that has an end, or whose file outlasts its duration.

The unit comes from the column's name, as in `start_ms`, from the header of SpeechBrain (samples) or NeMo
(seconds), or from `--times seconds`, `ms` or `samples`. Otherwise numbers with a point are seconds, and rows
with integers or frames are reported. `5.0` counts as an integer in a column with an empty cell, or if most
parts would last 50 s or more.

A file exactly as long as its part counts as cut, but is reported in Kaldi, Lhotse, STM and NeMo.
`--times ignore` says that all are cut.

A line of a table or of NeMo that has a `payload_start` is not cut. If a table's `payload_start`
is empty, a file that outlasts the line's times is reported.
"""

from __future__ import annotations

import math
import re
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from contextvars import copy_context
from dataclasses import replace
from datetime import date, timedelta
from functools import lru_cache
from itertools import islice
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa

from hedgerow.client.reading.streams import prefetch
from hedgerow.corpus import mirror, sound
from hedgerow.corpus.model import (
    Audio,
    BadRow,
    Chunk,
    Head,
    Reading,
    Recording,
    Segment,
    Time,
    Timed,
    Unreadable,
    recording_of,
)
from hedgerow.corpus.names import SECONDS_COLUMNS, chosen_column, words_of
from hedgerow.corpus.payloads import shape_of, shape_or_fault
from hedgerow.corpus.sound import Shape

UNITS = ("seconds", "ms", "samples")
ROWS_TRIED = 64  # against their audio, to see whether a manifest's clips are cut already
LONG_S = 50  # A part of this many whole units may be in ms, though it is written as 50.0.

_ROLE_WORDS = {
    "start": ("offset", "start", "begin", "beg", "onset", "from", "tmin", "xmin", "t0"),
    "end": ("end", "stop", "finish", "to", "until", "tmax", "xmax", "t1"),
    "duration": ("duration", "dur", "length", "len"),
}
_UNIT_WORDS = {
    **dict.fromkeys(("s", "sec", "secs", "second", "seconds"), "seconds"),
    **dict.fromkeys(("ms", "msec", "millis", "milliseconds"), "ms"),
    **dict.fromkeys(("sample", "samples"), "samples"),
}
_FILLERS = {
    *("time", "timestamp", "ts", "t", "in", "at", "pos", "position", "frame", "frames"),
    *("segment", "seg", "utt", "utterance", "clip", "chunk", "audio"),
}
_CLOCK = re.compile(r"\s*(?:(\d{1,4}):)?(\d{1,4}):(\d\d(?:[.,]\d{1,9})?)\s*")
_LAPSE = re.compile(r"PT(\d+(?:\.\d+)?)S")
_OPEN_ENDS = (-1, "-1", "-1.0")
_DATE = re.compile(r"\s*\d{4}-\d\d-\d\d")


class _Column(NamedTuple):
    name: str
    unit: str | None
    rest: tuple[str, ...]  # the name's other words, which a start shares with its end


class Span(NamedTuple):
    """The columns that may say where a row lies."""

    starts: list[str]
    ends: list[str]
    durations: list[str]


def as_seconds(value: Any, name: str) -> float:
    try:
        if not isinstance(value, bool) and math.isfinite(seconds := float(value)) and seconds >= 0:
            return seconds
    except (TypeError, ValueError, OverflowError):
        pass
    raise BadRow(f"its {name} is not a number of seconds: {value!r:.80}")


@lru_cache(4096)
def _column(name: str) -> _Column:
    words = words_of(re.sub(r"(?i)(?<=[a-z])(time|sec)$", r"_\1", name) if name[-4:] != "msec" else name)
    unit = next((_UNIT_WORDS[word] for word in words if word in _UNIT_WORDS), None)
    return _Column(name, unit, tuple(words))


def _columns(names: Collection[str], meanings: tuple[str, ...]) -> list[_Column]:
    """The columns whose name is one of these words, perhaps with a unit and fillers. The plainest is first."""
    found = []
    for column in map(_column, names):
        core = [word for word in column.rest if word not in _FILLERS and word not in _UNIT_WORDS]
        if core[1:] == ["offset"]:  # start_offset, end_offset
            core.pop()
        if len(core) == 1 and core[0] in meanings:
            rest = tuple(word for word in column.rest if word != core[0])
            found.append((len(rest), meanings.index(core[0]), column._replace(rest=rest)))
    return [column for *_, column in sorted(found, key=lambda each: each[:2])]


def start_column(names: Collection[str]) -> str | None:
    return next((column.name for column in _columns(names, _ROLE_WORDS["start"])), None)


def start_of(row: Mapping[str, Any]) -> Any:
    """The plainest of its starts that is not empty, in its table's own unit."""
    cells = map(row.get, span_columns(frozenset(row)).starts)
    return next((cell for cell in cells if cell not in (None, "")), None)


def states_its_unit(start: str) -> bool:
    return any(column.unit for column in _columns([start], _ROLE_WORDS["start"]))


def _by_role(names: Collection[str]) -> tuple[list[_Column], list[_Column], list[_Column]]:
    starts, ends, durations = (_columns(names, words) for words in _ROLE_WORDS.values())
    if any("onset" in column.name.lower() for column in starts):  # then an offset is where a sound ends
        ends += (offsets := _columns(names, ("offset",)))
        starts = [column for column in starts if column.name not in {each.name for each in offsets}]
    return starts, ends, durations


@lru_cache(256)
def span_columns(names: frozenset[str]) -> Span:
    """Those whose names say that they are times."""
    return Span(*([column.name for column in role] for role in _by_role(sorted(names))))


def times_of(row: Mapping[str, Any], is_part: bool = False) -> set[str]:
    """The columns of usual names that give a row's part. With no start it has none, unless it `is_part`."""
    starts, ends, durations = span_columns(frozenset(name for name, cell in row.items() if is_time(cell)))
    durations = [name for name in durations if not ends or "dur" in name.lower()]
    return {*starts, *ends, *durations} if starts or is_part else set()


def _chosen(names: Sequence[str]) -> Span:
    """Those of `--time-columns`."""
    start, stop = names
    return (
        Span([start], [], [stop]) if _columns([stop], _ROLE_WORDS["duration"]) else Span([start], [stop], [])
    )


def seconds_in(cell: Any) -> float | None:
    """What a value says, as JSON has it, if it may be a place in a recording and counts seconds."""
    if isinstance(cell, str) and (lapse := _LAPSE.fullmatch(cell)):
        return float(lapse[1])
    try:
        time = _time({"": cell}, _column(""))
    except BadRow:
        return None
    return time.value if time else None


def is_time(cell: Any) -> bool:
    return cell in _OPEN_ENDS or seconds_in(cell) is not None


class TimeColumns:
    """The start, end and duration among a table's columns."""

    def __init__(self, columns: Mapping[str, Any], reading: Reading) -> None:
        """Each column comes with one of its values, or None."""
        options, self._gaps = reading.options, reading.gaps
        names = [name for name, value in columns.items() if name in SECONDS_COLUMNS or _may_be_time(value)]
        starts, ends, durations = _by_role(names)
        if options.time_columns:
            chosen = _chosen([chosen_column(names, name) or name for name in options.time_columns])
            starts, ends, durations = ([_column(name) for name in role if name in names] for role in chosen)
        # An export of whole recordings says for itself where its samples are.
        self._is_placed = "payload_start" in names
        is_uncut = options.times == "ignore" or (self._is_placed and reading.exact)
        self.start = None if is_uncut else next(iter(starts), None)
        ends.sort(key=lambda end: not self.start or end.rest != self.start.rest)
        # Beside an end, a `length` is as likely the transcript's.
        durations = [each for each in durations if not ends or "dur" in each.name.lower()]
        self.end, self.duration = next(iter(ends), None), next(iter(durations), None)
        self._roles = starts, ends, durations
        self.candidates = [column.name for role in self._roles for column in role]
        self.names = [column.name for column in (self.start, self.end, self.duration) if column]
        self.unused = {"end", "duration"}.intersection(columns if options.time_columns else ()) - {
            *self.names
        }
        self._speechbrain = {"wav", "duration", "start", "stop"} <= {name.lower() for name in columns}
        self._usual_unit = "samples" if self._speechbrain else None
        if "audio_filepath" in columns and self.names == ["offset", "duration"]:  # as NeMo has them
            self._usual_unit = "seconds"
        if self.start and not self.start.unit and "frame" in self.start.name.lower():
            self._usual_unit = "frames"
        self._open = not (self.end or self.duration or options.times) and self.names != ["offset"]
        if self.start and len(starts) > 1 and not self._is_placed:
            reading.note(
                f"clips are cut by {self.start.name!r}, not {starts[1].name!r}, if it is given; see --time-columns"
            )

    def audio(self, record: dict[str, Any], recording: Recording) -> Timed | Head | Recording:
        first, last, length = self.start, self.end, self.duration
        if empty := [name for name in self.candidates if record.get(name) in (None, "")]:
            self._gaps.update(empty)
            # A correction empties the columns of a row's old times, and may give the new ones in others.
            first, last, length = (
                min(role, key=lambda column: column.name in empty, default=None) for role in self._roles
            )
        if self._is_placed:
            is_bare = record.get("payload_start") in (None, "") and first and is_time(record.get(first.name))
            seconds = _stated_seconds(record, first, last, length) if is_bare else None
            return _if_no_longer(recording, seconds, "payload_start")
        if not self.start or not (start := _time(record, first)):
            if self.start and _time(record, last):
                raise BadRow(f"it has an end and no {self.start.name}")
            return (
                recording
                if not self.start
                else _if_no_longer(recording, _stated_seconds(record, None, None, length), self.names[0])
            )
        end, duration = _time(record, last, open_end=True), _time(record, length)
        if end and self._speechbrain and end.value == start.value:
            end = duration = None
        if end and end.unit == start.unit and end.value <= start.value:
            raise BadRow(f"it ends at {end.value:g}, which is not after its start")
        if self._open:
            recording = Unreadable(
                f"it has a {self.start.name} and no end or duration; name its end with --time-columns, "
                "or use --times seconds to take the rest of the file, or --times ignore to take it all"
            )
        plain = {each.name for each in (last, length) if each} <= {"end", "duration"} and not any(
            time and time.unit for time in (end, duration)
        )
        if plain and (stop := end or duration):
            for name in self.unused:  # those who read the row would go by it
                right = stop.value - start.value if end else stop.value + start.value
                with suppress(TypeError, ValueError):
                    plain = abs(float(record.get(name, "")) - right) <= sound.WHOLE_WITHIN_S
        return Timed(recording, start, end, duration, plain, self._usual_unit)


def _if_no_longer(recording: Recording, seconds: float | None, empty: str) -> Head | Recording:
    """A line that nothing places is all of its file, unless its times are those of something shorter."""
    doubt = (
        f"it has no {empty}, and its file lasts longer than its times say; give one, or use --times ignore"
    )
    return Head(recording, seconds, doubt) if seconds else recording


def _stated_seconds(
    record: dict[str, Any], first: _Column | None, last: _Column | None, length: _Column | None
) -> float | None:
    """The most that a line's times may mean, in any unit. A `length` is as likely the transcript's."""
    start, end, duration = (
        seconds_in(record.get(each.name)) if each else None for each in (first, last, length)
    )
    if last and start is not None and end and end > start:
        return (end - start) / (1000 if last.unit == "ms" else 1)
    if length and duration and "dur" in length.name.lower():
        return duration / (1000 if length.unit == "ms" else 1)
    return None


def _may_be_time(value: Any) -> bool:
    """`from` and `to` are as often languages."""
    return not isinstance(value, list | dict) and (not isinstance(value, str) or any(map(str.isdigit, value)))


def _time(record: dict[str, Any], column: _Column | None, open_end: bool = False) -> Time | None:
    value = record.get(column.name) if column else None
    if not column or value in (None, "") or isinstance(value, date):  # a date is no place in a recording
        return None
    if open_end and value in _OPEN_ENDS:
        return None
    if isinstance(value, timedelta):
        return Time(as_seconds(value.total_seconds(), column.name), "seconds")
    if isinstance(value, str) and (clock := _CLOCK.fullmatch(value)):
        seconds = 3600 * int(clock[1] or 0) + 60 * int(clock[2]) + float(clock[3].replace(",", "."))
        return Time(round(seconds, 9), "seconds")
    if isinstance(value, str) and _DATE.match(value):
        return None
    is_float = not str(value).strip().isdigit()
    return Time(as_seconds(value, column.name), column.unit, column.name if is_float else None)


class Timing:
    """Turns the times in one manifest's chunks into segments. A manifest has one unit, as a column has one type."""

    def __init__(self, reading: Reading) -> None:
        self._reading = reading
        self._unit: str | Unreadable | None = reading.options.times
        self._slack: float | None = 0.0 if reading.options.times else None
        self._shapes = Shapes()
        self._shape = lru_cache(8)(self._shapes.of if reading.options.audio else lambda _: None)

    def __call__(self, chunk: Chunk) -> Chunk:
        kinds = set(map(type, chunk.audio))
        if self._reading.options.times == "ignore":
            chunk = replace(chunk, audio=list(map(recording_of, chunk.audio)))
        elif kinds & {Timed, Segment}:
            if timed := [row for row in chunk.audio if isinstance(row, Timed)]:
                self._unit = self._unit or _unit_of(timed, self._reading.gaps)
                self._slack = self._slack_of(timed) if self._slack is None else self._slack
            self._shapes.expect(chunk.audio)
            uses = Counter(map(recording_of, set(chunk.audio)))
            chunk = replace(
                chunk, audio=[self._segment(row, uses[recording_of(row)] > 1) for row in chunk.audio]
            )
        elif kinds == {str} and len(set(chunk.audio)) < len(chunk):
            self._reading.note(
                "some rows share a file, and each was given all of it; if they are parts, use --time-columns"
            )
        return self._uncut(chunk) if self._reading.options.whole_recordings else chunk

    def _slack_of(self, rows: list[Timed]) -> float:
        """Where most files are as long as their parts, the clips are cut already, and some may be padded."""
        unit, cut, within = self._unit or "seconds", 0, 0
        self._shapes.expect(tried := rows[:: math.ceil(len(rows) / ROWS_TRIED)])
        for row in tried:
            if isinstance(unit, str) and (shape := self._shape(row.recording)):
                start, duration = _span(row, unit, shape.rate)
                if sound.is_cut_already(start, duration, shape.seconds):
                    cut += 1
                else:
                    within += start + (duration or 0) <= shape.seconds + sound.OVERSHOOT_S
        return sound.OVERSHOOT_S if cut > within else 0.0

    def _segment(self, row: Audio, shared: bool) -> Audio:
        """A file that other rows take other parts of is a whole recording, never one clip."""
        if isinstance(row, Head) and shared:
            row = row if row.doubt or self._is_all(row) else Segment(row.recording, 0.0, row.duration)
        if not isinstance(row, Timed):
            return row
        if not isinstance(unit := self._unit or "seconds", str):
            return unit
        rate = 1
        if any((time.unit or unit) == "samples" for time in (*row.bounds(), row.duration) if time):
            if not (shape := self._shape(row.recording)):
                if not self._reading.options.audio:
                    return Segment(row.recording, 0.0, None)
                if isinstance(found := shape_or_fault(row.recording), Unreadable):
                    return found
                shape = found
            rate = shape.rate
        start, duration = _span(row, unit, rate)
        plain = row.plain and all((time.unit or unit) == "seconds" for time in row.bounds())
        if row.end and row.duration and duration is not None:
            stated = [_seconds(row.duration, each, rate) for each in ("seconds", unit)]
            if plain and abs(stated[0] - duration) <= sound.WHOLE_WITHIN_S:
                duration = stated[0]
            elif not _is_among(duration, stated):  # it may be the recording's
                if (shape := self._shape(row.recording)) and not _is_among(shape.seconds, stated):
                    cause = f"it lasts {duration:g} s by its start and end, but its duration is {stated[0]:g}"
                    return Unreadable(f"{cause}; to go by the start and end, name them with --time-columns")
                plain = False
        if duration is not None and duration <= 0:
            return Unreadable("it does not end after its start")
        slack = 0 if shared else self._slack or 0
        return Segment(row.recording, start, duration, maybe_cut=not shared, slack=slack, in_columns=plain)

    def _is_all(self, head: Head) -> bool:
        shape = self._shape(head.recording)
        return bool(shape and shape.seconds <= head.duration + sound.ROUNDING_S)

    def _uncut(self, chunk: Chunk) -> Chunk:
        """Keeps each recording whole, and says in columns where the sample is in it."""
        self._shapes.expect(chunk.audio)
        table, parts = chunk.table, list(map(self._part, chunk.audio))
        audio: list[Audio] = list(map(_whole, chunk.audio, parts))
        columns = {
            "payload_start": pa.array([part and part.start for part in parts], pa.float64()),
            "payload_duration": pa.array(
                [part.duration if part and not part.in_columns else None for part in parts], pa.float64()
            ),
            "payload_channels": pa.array([part and part.channels for part in parts], pa.list_(pa.int64())),
        }
        for name, column in columns.items():
            if name not in table.column_names and (
                name == "payload_start" or column.null_count < len(column)
            ):
                table = table.append_column(name, column)
        made = frozenset(table.column_names).difference(chunk.table.column_names)
        return replace(chunk, table=table, audio=audio, places=made)

    def _part(self, row: Audio) -> Segment | None:
        if isinstance(row, Head) and self._shape(row.recording) and not self._is_all(row):
            return Segment(row.recording, 0.0, row.duration)
        if not isinstance(row, Segment):
            return None
        shape = self._shape(row.recording) if row.maybe_cut else None
        if shape and sound.is_cut_already(row.start, row.duration, shape.seconds, row.slack):
            return msgspec.structs.replace(row, start=0.0, in_columns=False)
        return row


def _whole(row: Audio, part: Segment | None) -> Audio:
    if isinstance(row, Segment):  # It must still fit its recording.
        return msgspec.structs.replace(row, is_uncut=True)
    return Unreadable(row.doubt) if part and isinstance(row, Head) and row.doubt else recording_of(row)


def _unit_of(rows: list[Timed], gaps: set[str]) -> str | Unreadable | None:
    """That of the times whose names give none, or None if there are none yet. Floats are seconds.

    Integers may count anything, so only a toolkit's header gives their unit.
    Beside an empty cell, pandas writes 5 as 5.0.
    """
    if not (bare := [time for row in rows for time in _bare(row)]):
        return None
    if rows[0].usual_unit == "frames":  # of audio, or of video or features at some rate that is not given
        return Unreadable("its frames may not be samples of its audio; if they are, use --times samples")
    whole = (row for row in rows if _bare(row) and all(time.value.is_integer() for time in _bare(row)))
    long = sum((_span(row, "seconds", 1)[1] or 0) >= LONG_S for row in whole)
    # A duration may be in seconds beside a start that is not.
    starts = [] if any(row.end for row in rows) else [row.start for row in rows if row.start in _bare(row)]
    floats = (time for time in starts or bare if time.float_in)
    if any(time.float_in not in gaps or not time.value.is_integer() for time in floats) and 2 * long <= len(
        rows
    ):
        return "seconds"
    if (usual := rows[0].usual_unit) == "seconds":
        return usual
    # SpeechBrain's duration is in seconds, so it is not the difference of two counts of samples.
    is_one_unit = any(
        row.duration and row.duration.value == _span(row, "seconds", 1)[1] for row in rows if row.end
    )
    if usual and not is_one_unit and max(time.value for time in bare) >= LONG_S:
        return usual
    return Unreadable(
        "its times are whole numbers, which may be seconds, ms or samples; say which with --times, "
        "or use --times ignore if they cut nothing"
    )


def _bare(row: Timed) -> list[Time]:
    """Its times that need a unit. An end has that of its start."""
    times = [row.start] if row.end and row.start.unit else row.bounds()
    return [time for time in times if time.value and not time.unit]


def _is_among(seconds: float, others: list[float]) -> bool:
    return any(abs(seconds - other) <= sound.ROUNDING_S for other in others)


def _seconds(time: Time, unit: str, rate: int) -> float:
    return time.value / {"seconds": 1, "ms": 1000, "samples": rate}[time.unit or unit]


def _span(row: Timed, unit: str, rate: int) -> tuple[float, float | None]:
    start = _seconds(row.start, unit, rate)
    if row.end:
        return start, round(_seconds(row.end, row.start.unit or unit, rate) - start, 9)
    return start, _seconds(row.duration, unit, rate) if row.duration else None


# ------------------------------------------------------------------------------------------------------------
# Measures the recordings that a first pass asks about. Those that must be decoded for it are taken several at once.

_AT_ONCE = 8
_DECODED = ".m4a", ".mp4", ".aac", ".webm", ".mka", ".mkv", ".wma"


class Shapes:
    def __init__(self) -> None:
        self._expected: Iterator[str] = iter(())
        self._known: dict[Recording, Shape | None] = {}

    def expect(self, audio: Iterable[Audio]) -> None:
        """Those that may be asked about next, in order."""
        self._expected = _decoded_among(audio)

    def of(self, recording: Recording) -> Shape | None:
        if recording not in self._known:
            if not (_is_decoded(recording) and str(recording) in self._expected):
                return shape_of(recording)
            files, context = [recording, *islice(self._expected, _AT_ONCE - 1)], copy_context()
            shapes = prefetch(lambda each: context.copy().run(shape_of, each), files, _AT_ONCE)
            self._known = dict(zip(files, shapes, strict=True))
        return self._known[recording]


def _decoded_among(audio: Iterable[Audio]) -> Iterator[str]:
    yield from dict.fromkeys(map(str, filter(_is_decoded, map(recording_of, audio))))


def _is_decoded(recording: object) -> bool:
    """Those of a bucket would each need room on the shelf."""
    return (
        isinstance(recording, str) and recording.lower().endswith(_DECODED) and not mirror.remote(recording)
    )
