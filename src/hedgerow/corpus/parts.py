"""Keeps a correction that repeats a row's path from giving it more of that recording than it had.

A table may omit the times that a payload was cut by, and no table is cut by a channel, or by a duration alone.
"""

from __future__ import annotations

import os
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import NamedTuple

import msgspec

from hedgerow.corpus import sound
from hedgerow.corpus.corpus import Corpus
from hedgerow.corpus.dumps import last_seen
from hedgerow.corpus.held import Cells, Held, cells_of
from hedgerow.corpus.model import Audio, Chunk, Head, Options, Problem, Segment, recording_of
from hedgerow.corpus.payloads import digests, shape_of
from hedgerow.corpus.times import is_time, readings, span_columns

_PLACES = ("payload_start", "payload_duration", "payload_channels")
_MORE = (
    "it repeats the row's path, but would not be cut by the row's {}; to keep the payload, use --no-audio; "
    "to store the audio as this file gives it, give its path in a column of another name"
)


class _Part(NamedTuple):
    """What the branch's row may hold, if that is less than the line's audio."""

    audio: Audio
    columns: list[str]  # those that say so
    is_stated: bool = True  # A duration alone may as well be out of date.

    @property
    def is_head(self) -> bool:
        """A payload that is the file's beginning may as well be all that the file was before it was mended."""
        return isinstance(self.audio, Segment) and not (self.audio.start or self.audio.channels)


def without_wider_audio(
    items: Iterable[Chunk | Problem], held: Held, corpus: Corpus, options: Options
) -> Iterator[Chunk | Problem]:
    """Takes the audio off such a row if its payload is still that part of the file, and else reports it."""
    starts, ends, durations = span_columns(frozenset(held.types).difference(_PLACES))
    may_be_cut = options.times != "ignore" and (starts or {"audio_filepath", "duration"} <= held.types.keys())
    times = [*starts, *ends, *durations] if may_be_cut else []
    places = list(_PLACES) if options.times != "ignore" and "payload_start" in held.types else []
    for item in items:
        if isinstance(item, Problem) or not corpus.is_table(item.file):
            yield item
        elif columns := [*times, *places, *{"channel"}.intersection(held.types)]:
            yield from _checked(item, held, corpus, columns)
        else:
            yield item


def _checked(chunk: Chunk, held: Held, corpus: Corpus, columns: list[str]) -> Iterator[Chunk | Problem]:
    ids, audio, causes = corpus.known.ids(chunk), list(chunk.audio), {}
    rows = [
        row
        for row, each in enumerate(audio)
        if isinstance(recording_of(each), str) and (isinstance(each, str) or "channel" in columns)
    ]
    names = [
        field.name
        for field in chunk.table.schema
        if field.name in (*columns, "payload_start") or (field.type == "string" and field.name in held.types)
    ]
    theirs = last_seen(held, {ids[row] for row in rows}, list({*columns, *names}))
    lines, parts = cells_of(chunk.table.select(names)) if theirs else [], {}
    for row in rows:
        if (old := theirs.get(ids[row])) and _repeats_path(audio[row], old, lines[row]):
            cleared = {name for name, cell in lines[row].items() if cell is None} - chunk.places
            old = {name: old[name] for name in columns if old.get(name) is not None and name not in cleared}
            part = _part(audio[row], old, lines[row], chunk.places)
            if part and not _is_lengthened(part, lines[row]):
                parts[row] = part
    asked = {ids[row] for row in parts}
    payloads = held.payloads(asked)
    payloads |= held.removed_payloads(asked - payloads.keys())
    rows = [row for row in parts if ids[row] in payloads]
    given = chunk.take(rows)
    whole = digests(given, corpus.bounds)
    cut = digests(replace(given, audio=[parts[row].audio for row in rows]), corpus.bounds)
    for at, row in enumerate(rows):
        part, old, payload = parts[row], theirs[ids[row]], payloads[ids[row]]
        is_moved = any(lines[row].get(name, old[name]) != old[name] for name in part.columns)
        if cut.get(at) == payload and (not (is_moved or part.is_head) or whole.get(at) == payload):
            audio[row] = None
        elif whole.get(at, payload) != payload and (part.is_stated or cut.get(at) == payload):
            causes[row] = _MORE.format(" and ".join(map(repr, part.columns)))
    yield from replace(chunk, audio=audio).without(causes)


def _is_lengthened(part: _Part, line: Cells) -> bool:
    """Whether the line gives a row that had a duration alone the length of all of its file."""
    if part.is_stated or not part.is_head or any(line.get(name) is None for name in part.columns):
        return False
    return not _timed(str(recording_of(part.audio)), {name: line[name] for name in part.columns})


def _repeats_path(audio: Audio, old: Cells, line: Cells) -> bool:
    name = os.path.basename(str(recording_of(audio)))
    paths = [column for column, cell in line.items() if column != "id" and str(cell).endswith(name)]
    return bool(paths) and all(old.get(column) == line[column] for column in paths)


def _part(audio: Audio, old: Cells, line: Cells, made: frozenset[str]) -> _Part | None:
    """`old` has the row's times, place and channel, and `made` the columns that the line's own times gave."""
    file = recording_of(audio)
    assert isinstance(file, str)
    is_timed = not isinstance(audio, str) or (
        "payload_start" in made and line.get("payload_start") is not None
    )
    if "payload_start" in old and isinstance(audio, str):
        kept = ["payload_channels"] if is_timed else _PLACES
        omitted = [name for name in kept if name in old and (name not in line or name in made)]
        return _Part(file, omitted) if omitted else None
    channels = old.get("channel")
    has_channels = isinstance(channels, list) and all(type(each) is int for each in channels)
    part = None if is_timed else _timed(file, old)
    if channels and has_channels and (shape := shape_of(file)) and shape.channels > len(channels):
        span = part.audio if part else audio
        if not isinstance(span, Segment):
            span = Segment(file, 0.0, span.duration if isinstance(span, Head) else None)
        picked = msgspec.structs.replace(span, channels=tuple(channels))
        return _Part(picked, [*(part.columns if part else ()), "channel"])
    return part


def _timed(file: str, old: Cells) -> _Part | None:
    """The part that the row's times give, as seconds, unless that is all of the file."""
    span = span_columns(frozenset(name for name in old if name not in _PLACES and is_time(old[name])))
    seconds = [
        {name: each for name in role[:1] for each in readings(name, old[name], "seconds")[:1]}
        for role in span
    ]
    start, end, duration = (next(iter(role.values()), None) for role in seconds)
    if duration is None and end is not None and end != float("inf"):
        duration = round(end - (start or 0.0), 9)
    if not (start or duration) or not (shape := shape_of(file)):
        return None
    is_all = bool(duration and not start and shape.seconds <= duration + sound.ROUNDING_S)
    if (is_all and start is None) or sound.is_cut_already(start or 0.0, duration, shape.seconds):
        return None
    names = [name for role in seconds for name in role]
    return _Part(Segment(file, start or 0.0, duration), names, is_stated=start is not None and not is_all)
