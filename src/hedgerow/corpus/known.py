"""Finds the clips that the branch already has under other ids, so that no rerun or correction adds them again.

An id that is made from a path depends on the folder that was named, on the format and on the columns of times.
"""

from __future__ import annotations

import math
import os
import re
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from dataclasses import replace
from functools import lru_cache
from operator import itemgetter
from typing import Literal, NamedTuple

import msgspec
import pyarrow as pa

from hedgerow.corpus import text, tree
from hedgerow.corpus.detect import Source
from hedgerow.corpus.held import Held, in_parts
from hedgerow.corpus.json_values import Cells, cells_of
from hedgerow.corpus.lookup import Hashes, Lookup
from hedgerow.corpus.model import Audio, Chunk, Head, Problem, Reading, Segment, recording_of
from hedgerow.corpus.names import AUDIO_SUFFIXES, CLIP_ID_COLUMNS, ID_COLUMNS, find_column, is_audio_file
from hedgerow.corpus.outside import Bounds
from hedgerow.corpus.payloads import digests, shape_of
from hedgerow.corpus.times import span_columns, start_column, start_of, states_its_unit
from hedgerow.errors import InvalidInput
from hedgerow.format import segment
from hedgerow.format.claims import I64, joined

_TIMES = re.compile(r"@(\d+(?:\.\d+)?(?:e-\d+)?)(?:\+(\d+(?:\.\d+)?(?:e-\d+)?))?$")
_SUFFIXES = ("", *AUDIO_SUFFIXES, *map(str.upper, AUDIO_SUFFIXES))
SCANNED_FOR_A_ROW = 256
"""Looking up all the ids that one row might have takes about as long as scanning this many."""


class _Twin(NamedTuple):
    """A row of the branch that the corpus does not name, and whose id a row of the corpus might have had."""

    row: int
    id: str
    is_close: bool  # the row itself gives that name; otherwise it is only the end of a longer path
    match: Match | None = None  # if its id spells the row's start in another way


class _Names(NamedTuple):
    """What the ids that a row might have are made of."""

    prefix: str
    own: str
    paths: dict[str, bool]  # each with whether it `is_close`
    starts: set[str]
    has_audio: bool  # without, it may be any longer path too


class KnownClips:
    """Give it the first pass's chunks, then `match`, and then `rename`. It keeps up to 32 bytes for each row."""

    def __init__(self, held: Held, sources: list[Source], reading: Reading, bounds: Bounds) -> None:
        self._held, self._reading, self._bounds = held, reading, bounds
        self._is_needed = held.exists and not (reading.keys or reading.options.id_column)
        self._files = {
            str(source.path): (reading.options.prefix_for(source.path), os.path.abspath(source.root))
            for source in sources
        }
        self._parquet = {str(source.path) for source in sources if source.format in ("parquet", "arrow")}
        self._stems, self._present, self._rows = Hashes(), Hashes(), 0
        self._others = Lookup()  # the branch's ids that may be twins, under their names
        self._spellings = Spellings(self._times_under)
        self._renamed, self._count = Lookup(), 0  # both ways

    def enter(self, chunk: Chunk) -> None:
        if self._is_needed:
            prefix, self._rows = self._files[chunk.file][0], self._rows + len(chunk)
            names = [_parts(sample.removeprefix(prefix))[0] for sample in chunk.ids()]
            files = (path for path in map(recording_of, chunk.audio) if isinstance(path, str))
            column = find_column(chunk.table.column_names, CLIP_ID_COLUMNS)
            clips = map(str, chunk.table[column].to_pylist()) if column else ()
            self._stems.add({*map(tree.stem, (*names, *files, *clips))})

    def match(self, ids: Hashes, chunks: Iterable[Chunk | Problem]) -> None:
        """It may read the chunks twice. Raises where a row may or may not be a sample that the branch has."""
        if not self._is_needed or not self._gather(ids, self._likely(chunks)):
            return
        with Lookup() as doubts:
            for chunk in chunks:
                if isinstance(chunk, Chunk):
                    self._compare(chunk, doubts)
                    self._find_overlaps(chunk, doubts)
            for _, (place, sample, twin) in doubts.items():
                if not self._renamed.get(f">{sample}") and not self._renamed.get(f"<{twin}"):
                    raise _refusal(place, twin, is_there=bool(self._held.among([twin])))

    def rename(self, items: Iterable[Chunk | Problem]) -> Iterator[Chunk | Problem]:
        for item in items:
            if self._count and isinstance(item, Chunk):
                ids = self.ids(item)
                item = replace(item, table=item.table.set_column(0, "id", pa.array(ids, pa.string())))
            yield item

    def ids(self, chunk: Chunk) -> list[str]:
        """As the branch has them."""
        ids = chunk.ids()
        return [self._renamed.get(f">{sample}") or sample for sample in ids] if self._count else ids

    def _likely(self, chunks: Iterable[Chunk | Problem]) -> Iterator[tuple[list[str], bool]]:
        """The branch's ids, and whether they were removed.

        Of a much larger one only those that the corpus might give, if they can be listed.
        """
        if self._held.rows > SCANNED_FOR_A_ROW * self._rows:
            recorded = list[I64]()  # the hashes of the recordings of new parts
            for chunk in (each for each in chunks if isinstance(each, Chunk)):
                present = self._held.among(chunk.ids())
                rows = [
                    (cells["id"], self._names(chunk.file, cells, audio), recording_of(audio))
                    for cells, audio in zip(cells_of(chunk.table), chunk.audio, strict=True)
                ]
                if not all(sample in present or self._can_list(names) for sample, names, _ in rows):
                    break
                new = [row for row in rows if row[0] not in present]
                namesakes = {each for row in rows if row[0] in present for each in _guesses(*row, True)}
                yield [*present, *self._held.among(namesakes)], False
                # The parts of one recording give the same guesses.
                alike = {
                    (names.prefix, *names.paths, *_suffixes(id, file)): (id, names, file)
                    for id, names, file in new
                }
                for lot in in_parts(each for row in alike.values() for each in _guesses(*row, False)):
                    yield list(self._held.among(lot)), False
                    yield list(self._held.removed(lot)), True
                recorded.append(_recordings(names for _, names, _ in new if names.starts != {""}))
            else:
                if len(hashes := joined(recorded)):
                    yield from ((part, False) for part in self._held.parts_of(hashes))
                    yield from ((part, True) for part in self._held.all_removed())
                return
        yield from ((part.to_pylist(), False) for part in self._held.column("id")) if self._held.rows else ()
        yield from ((part, True) for part in self._held.all_removed())

    def _can_list(self, names: _Names) -> bool:
        """Nothing says what a correction's path is the end of."""
        return names.has_audio or not self._reading.corrected

    def _gather(self, ids: Hashes, parts: Iterable[tuple[list[str], bool]]) -> bool:
        prefixes, found = {prefix for prefix, _ in self._files.values()}, False
        sizes = set(map(len, prefixes))
        for theirs, are_removed in parts:
            self._present.add(theirs[at] for at in ([] if are_removed else ids.among(theirs)))
            others = [theirs[at] for at in (~ids.has(theirs)).nonzero()[0].tolist()]
            for size in sizes:
                under = [sample for sample in others if sample[:size] in prefixes] if size else others
                for at in self._stems.among(_parts(sample[size:])[0].rpartition("/")[2] for sample in under):
                    name, start = _parts((sample := under[at])[size:])
                    self._others.add(f"={sample[:size]}{name}@{start}\n{sample}", sample)
                    for end in list(_ends(name))[1:] if self._reading.corrected else ():
                        self._others.add(f"/{sample[:size]}{end}@{start}\n", sample)
                    found = True
        return found

    def _names(self, file: str, cells: Cells, audio: Audio) -> _Names:
        prefix, root = self._files[file]
        name, start = _parts(cells["id"].removeprefix(prefix))
        times = start, _start(cells), audio.start if isinstance(audio, Segment) else None
        starts = {"", *(str(each) for each in times if each is not None)}
        clip = cells.get(find_column(cells, CLIP_ID_COLUMNS) or "id")
        given = [cell for cell in cells.values() if isinstance(cell, str) and is_audio_file(cell)]
        close = {name, _parts(str(clip).removeprefix(prefix))[0], *(_parts(cell)[0] for cell in given)}
        far = {*_ends(f"{root}/{name}")} if file in self._parquet and audio else set()
        if isinstance(path := recording_of(audio), str):
            far.update(_ends(_parts(os.path.abspath(path))[0]))
        paths = {each: each in close for each in far | close if text.is_text(each)}
        return _Names(prefix, name, paths, starts, bool(self._reading.options.audio and audio))

    def _twins(self, file: str, row: int, cells: Cells, audio: Audio) -> Iterable[_Twin]:
        prefix, name, paths, starts, has_audio = self._names(file, cells, audio)
        keys = {f"={prefix}{each}": is_close for each, is_close in paths.items()}
        keys |= {} if has_audio else {f"/{prefix}{name}": False}
        found: dict[str, _Twin] = {}
        for key, is_close in sorted(keys.items(), key=lambda item: item[1]):
            alike = (twin for each in starts for twin in self._others.starting(f"{key}@{each}\n"))
            matches = self._spellings.of(audio, key) if has_audio and isinstance(audio, Segment) else {}
            found |= {twin: _Twin(row, twin, is_close, matches.get(twin)) for twin in (*alike, *matches)}
        return found.values()

    def _times_under(self, key: str) -> Iterator[tuple[float, float | None, str]]:
        for sample in self._others.starting(f"{key}@"):
            if times := _TIMES.search(sample):
                yield float(times[1]), float(times[2]) if times[2] else None, sample

    def _compare(self, chunk: Chunk, doubts: Lookup) -> None:
        rows = cells_of(chunk.table)
        present = self._present.has(ids := chunk.ids())
        twins = [
            twin
            for row in range(len(rows))
            for twin in self._twins(chunk.file, row, rows[row], chunk.audio[row])
            # Where names start again in each folder, the branch's row of this very id may be another clip.
            if not present[row] or (chunk.audio[row] and twin.id.endswith(f"/{ids[row].rpartition('/')[2]}"))
        ]
        starts = span_columns(frozenset(self._held.types)).starts
        columns = dict.fromkeys([*chunk.table.column_names, "payload", *starts])
        theirs = self._held.look_up(
            {each for twin in twins for each in (twin.id, ids[twin.row])}, list(columns)
        )
        removed = [twin for twin in twins if twin.id not in theirs and not present[twin.row]]
        twins = [twin for twin in twins if twin.id in theirs]
        sure = {
            twin
            for twin in twins
            if _is_the_part(twin, rows[twin.row], theirs[twin.id])
            or _start(rows[twin.row]) == _start(theirs[twin.id])
        }
        twins = [
            twin for twin in twins if twin in sure or _may_be_respelt(twin, rows[twin.row], theirs[twin.id])
        ]
        readable = (twin for twin in twins if self._reading.options.audio and chunk.audio[twin.row])
        wanted = {twin.row for twin in readable if theirs[twin.id].get("payload")}
        payloads = self._digests(chunk, wanted, {each.get("payload") for each in theirs.values()})
        recut = {
            twin
            for twin in twins
            if twin.row in payloads and payloads[twin.row] != theirs[twin.id].get("payload")
            if _has_its_times(rows[twin.row], twin.id, theirs[twin.id])
        }
        otherwise = self._digests_otherwise(chunk, {twin.row for twin in recut})
        for twin in twins:
            ours, other = rows[twin.row], theirs[twin.id]
            both = payloads.get(twin.row), other.get("payload")
            is_equal = both[0] == both[1] if all(both) else None
            if twin in recut and both[1] and otherwise.get(twin.row) == both[1]:
                is_equal = True
            if present[twin.row] and (not is_equal or theirs[ids[twin.row]]["payload"] in (None, both[0])):
                continue
            if twin not in sure and not is_equal:
                continue
            if twin.row in payloads or twin.row not in wanted:  # or else it will be left out
                self._judge(chunk, twin, ours, other, is_equal, doubts)
        self._compare_removed(chunk, rows, removed, doubts)

    def _digests(self, chunk: Chunk, rows: set[int], theirs: Container[object]) -> dict[int, bytes]:
        """Of these rows' payloads. Audio that an earlier release stored wrongly, as one of `theirs`, has that one."""
        order = sorted(rows)
        found = {order[at]: each for at, each in digests(chunk.take(order), self._bounds).items()}
        parts: dict[int, Audio] = {
            row: former
            for row in order
            if found.get(row, row) not in theirs and (former := _as_before(chunk.audio[row], row in found))
        }
        return found | {row: each for row, each in self._digests_as(chunk, parts).items() if each in theirs}

    def _digests_as(self, chunk: Chunk, audio: dict[int, Audio]) -> dict[int, bytes]:
        order = sorted(audio)
        found = digests(replace(chunk.take(order), audio=[audio[row] for row in order]), self._bounds)
        return {order[at]: each for at, each in found.items()}

    def _digests_otherwise(self, chunk: Chunk, rows: Iterable[int]) -> dict[int, bytes]:
        """A part may have been stored with all its recording and now be cut, or the other way round."""
        parts = ((row, audio) for row in rows if isinstance(audio := chunk.audio[row], Segment))
        return self._digests_as(
            chunk, {row: msgspec.structs.replace(audio, is_uncut=not audio.is_uncut) for row, audio in parts}
        )

    def _compare_removed(self, chunk: Chunk, rows: list[Cells], twins: list[_Twin], doubts: Lookup) -> None:
        """A clip that was removed keeps its id too, and so stays out. Its payload shows it, or its path and times."""
        ids, prefix = chunk.ids(), self._files[chunk.file][0]
        twins = [
            twin
            for twin in twins
            if not self._renamed.get(f">{ids[twin.row]}")
            if not self._are_own_ids(chunk.file, ids[twin.row], twin.id)
            if _are_alike(ids[twin.row], twin.id, prefix)
        ]
        before = self._held.last_seen(
            {twin.id for twin in twins if twin.match or _TIMES.search(ids[twin.row])},
            ["payload_start", _start_column(tuple(chunk.table.column_names))],
        )
        twins = [
            twin
            for twin in twins
            if _is_the_part(twin, rows[twin.row], before.get(twin.id, {}))
            or _parts(ids[twin.row])[1] == _parts(twin.id)[1]
            or _may_be_respelt(twin, rows[twin.row], before.get(twin.id, {}))
            or _has_its_times(rows[twin.row], twin.id, before.get(twin.id, {}))
        ]
        theirs = self._held.removed_payloads({twin.id for twin in twins})
        readable = {twin for twin in twins if self._reading.options.audio and chunk.audio[twin.row]}
        unproven = [twin for twin in twins if twin not in readable or not theirs.get(twin.id)]
        withdrawn = self._held.withdrawn({twin.id for twin in unproven})
        for twin in (twin for twin in unproven if twin.id in withdrawn):  # No payload tells them apart.
            sample = ids[twin.row]
            doubts.add(f"{sample}\n{twin.id}", [_place(chunk, twin.row, sample), sample, twin.id])
        twins = [twin for twin in twins if twin in readable]
        ours = self._digests(chunk, {twin.row for twin in twins if theirs.get(twin.id)}, set(theirs.values()))
        timed = {
            twin
            for twin in twins
            if theirs.get(twin.id)
            if _TIMES.search(twin.id) or _has_its_times(rows[twin.row], twin.id, before.get(twin.id, {}))
        }
        otherwise = self._digests_otherwise(
            chunk, {twin.row for twin in timed if ours.get(twin.row) != theirs[twin.id]}
        )
        for twin in twins:
            is_same = twin.row in ours and ours[twin.row] == theirs.get(twin.id)
            is_same |= twin in timed and otherwise.get(twin.row) == theirs[twin.id]
            is_part = _is_the_part(twin, rows[twin.row], before.get(twin.id, {}))
            is_respelt = is_part and _TIMES.sub("@", twin.id) == _TIMES.sub("@", ids[twin.row])
            if (
                (is_same or is_respelt)
                and not self._renamed.get(f">{ids[twin.row]}")
                and self._renamed.add(f"<{twin.id}", ids[twin.row])
            ):
                self._renamed.add(f">{ids[twin.row]}", twin.id)
                self._count += 1

    def _judge(
        self, chunk: Chunk, twin: _Twin, ours: Cells, other: Cells, is_equal: bool | None, doubts: Lookup
    ) -> None:
        """`is_equal` is about their payloads, and None if either has none."""
        sample, prefix = ours["id"], self._files[chunk.file][0]
        name, theirs, is_alike = (
            _path(sample, prefix),
            _path(twin.id, prefix),
            _are_alike(sample, twin.id, prefix),
        )
        shared = [
            column for column in ours.keys() & other.keys() if None not in (ours[column], other[column])
        ]
        agrees = bool(shared) and all(repr(ours[column]) == repr(other[column]) for column in shared)
        if is_equal and is_alike and self._are_own_ids(chunk.file, sample, twin.id):
            return
        is_same_part = twin.is_close and (  # of one recording, from one start
            bool(_TIMES.search(twin.id)) or _has_its_times(ours, twin.id, other)
        )
        is_its_path = is_equal is None and theirs.endswith(name) and bool(chunk.audio[twin.row])
        is_same = is_equal or (agrees and (is_same_part or is_its_path))
        may_differ = is_equal is None or bool(self._reading.corrected)  # and yet be the same clip
        column = find_column(ours, CLIP_ID_COLUMNS)
        place = _place(chunk, twin.row, sample)
        if column and prefix + str(ours[column]) == twin.id and (is_same or may_differ):
            raise InvalidInput(
                f"{place}: the branch has this clip as {twin.id!r}, but column {column!r} no longer serves as an id; "
                f"to keep the branch's ids, mend it or use --id-column {column}"
            )
        if is_same and is_alike:
            for key, value in (f">{sample}", twin.id), (f"<{twin.id}", sample):
                if not self._renamed.add(key, value) and self._renamed.get(key) != value:
                    raise _refusal(place, twin.id)
            if not self._count:
                self._reading.note(
                    f"clips keep the branch's ids for them, such as {twin.id!r} for {sample!r}"
                )
            self._count += 1
        elif is_same or is_same_part or (is_alike and may_differ) or (agrees and is_equal is None):
            doubts.add(f"{sample}\n{twin.id}", [place, sample, twin.id])

    def _are_own_ids(self, file: str, *ids: str) -> bool:
        """Two ids that are no paths are two samples, though they share a clip, if the table has a column for them."""
        column, audio = self._reading.guessed_ids.get(file, ("", None))
        is_given = column != audio and column.lower() in ID_COLUMNS
        return is_given and not any(is_audio_file(_TIMES.sub("", each)) for each in ids)

    def _find_overlaps(self, chunk: Chunk, doubts: Lookup) -> None:
        """A segment whose start is corrected shows only by overlapping the one that it was."""
        ids = chunk.ids() if self._reading.corrected else []
        for row, (sample, is_present) in enumerate(zip(ids, self._present.has(ids), strict=True)):
            if not is_present and (ours := _span(sample)):
                for twin in sorted(self._held.among(self._others.starting(f"={_parts(sample)[0]}@"))):
                    if (theirs := _span(twin)) and max(ours[0], theirs[0]) < min(ours[1], theirs[1]):
                        doubts.add(f"{sample}\n{twin}", [_place(chunk, row, sample), sample, twin])


def _guesses(sample: str, names: _Names, recording: object, is_present: bool) -> Iterable[str]:
    """The ids of a row's twins. For a row that the branch has, only a namesake with its payload matters."""
    paths = [names.prefix + each for each in names.paths]
    if is_present:
        last = sample.rpartition("/")[2]
        return {f"{each.rpartition('/')[0]}/{last}" for each in paths} if names.has_audio else ()
    suffixes = {*_SUFFIXES, *_suffixes(sample, recording)}
    return (each + suffix for each in paths for suffix in suffixes)


def _suffixes(*files: object) -> Iterator[str]:
    return (each[each.rindex(".") :] for each in files if isinstance(each, str) and is_audio_file(each))


def _recordings(parts: Iterable[_Names]) -> I64:
    """The hashes of the recordings that their twins may name, with an audio suffix or without."""
    paths = {names.prefix + path for names in parts for path in names.paths}
    return segment.recording_hashes(path + suffix for path in paths for suffix in ("", ".wav"))


def _as_before(audio: Audio, is_sound: bool) -> Segment | None:
    """What releases up to 0.7.0 may have stored: a seek's part, or all of a file that is now cut or reported."""
    if isinstance(audio, Segment):
        return msgspec.structs.replace(audio, by_seek=True)
    if (recording := recording_of(audio)) and (isinstance(audio, Head) or not is_sound):
        return Segment(recording, 0, None, is_uncut=True, by_seek=True)
    return None


def _is_the_part(twin: _Twin, ours: Cells, theirs: Cells) -> bool:
    """Its id's times fit in some unit. Its row may show that they are in another."""
    if None not in (ours.get("payload_start"), theirs.get("payload_start")):
        return twin.match == "part" and _may_be_respelt(twin, ours, theirs)
    column, times = _start_column(tuple(ours)), [_span(each) for each in (ours["id"], twin.id)]
    if states_its_unit(column) and theirs.get(column) is not None and times[0] and times[1]:
        return twin.match == "part" and math.isclose(times[0][1], times[1][1], rel_tol=0.5)
    return twin.match == "part"


def _has_its_times(ours: Cells, twin: str, theirs: Cells) -> bool:
    """Whether a twin has the times that are in a row's id: in its own id, or if that has none, in its cells."""
    if not (times := _TIMES.search(ours["id"])):
        return False
    if other := _TIMES.search(twin):
        return times[0] == other[0]
    return _start(theirs) is not None and _start(theirs) == _start(ours)


def _may_be_respelt(twin: _Twin, ours: Cells, theirs: Cells) -> bool:
    """Whether an equal payload would show it to be the row's part. That of a whole recording shows no place."""
    starts = [each.get("payload_start") or 0 for each in (ours, theirs)]
    return (
        bool(twin.match)
        and all(type(each) in (int, float) for each in starts)
        and abs(starts[0] - starts[1]) <= SAME_WITHIN_S
    )


def _path(sample: str, prefix: str) -> str:
    return f"/{_parts(sample.removeprefix(prefix))[0]}"


def _are_alike(one: str, other: str, prefix: str) -> bool:
    """Whether two ids are forms of one path."""
    one, other = _path(one, prefix), _path(other, prefix)
    return one.endswith(other) or other.endswith(one)


def _place(chunk: Chunk, row: int, sample: str) -> str:
    return f"{chunk.file}:{chunk.lines[row]}: {sample}".encode(errors="replace").decode()


def _refusal(place: str, twin: str, is_there: bool = True) -> InvalidInput:
    has, advice = ("has", ", or remove that row") if is_there else ("has withdrawn", "")
    return InvalidInput(
        f"{place}: this may be the clip that the branch {has} as {twin!r}. If it is, give that id in a column"
        f"{advice}; if not, name the ids with --id-column or set them apart with --id-prefix"
    )


def _span(sample: str) -> tuple[float, float] | None:
    """The start and the end that an id holds."""
    if (times := _TIMES.search(sample)) and times[2]:
        return float(times[1]), round(float(times[1]) + float(times[2]), 9)
    return None


def _parts(name: str) -> tuple[str, str]:
    """An id without its times and its audio suffix, and its start."""
    start = ""
    if "@" in name and (times := _TIMES.search(name)):
        name, start = name[: times.start()], times[1]
    return name.rpartition(".")[0] if is_audio_file(name) else name, start


def _ends(path: str) -> Iterator[str]:
    yield path
    while path := path.partition("/")[2]:
        yield path


def _start(cells: Cells) -> object:
    """Where a row starts in its recording, in its table's own unit."""
    start = start_of(cells)
    with suppress(TypeError, ValueError):
        return float(start)
    return start


@lru_cache(64)
def _start_column(names: tuple[str, ...]) -> str:
    return start_column(names) or ""


# ------------------------------------------------------------------------------------------------------------
# An id holds a part's times as its table wrote them, without their unit. This finds the ids that may mean one part.

SAME_WITHIN_S = 0.001  # the coarsest unit
Match = Literal["part", "start"]
"""Both times agree in one unit, or only the first sample does, which may be chance."""
_spelled_start = itemgetter(0)


class Spellings:
    def __init__(self, times_under: Callable[[str], Iterable[tuple[float, float | None, str]]]) -> None:
        """That gives the start, the duration and the id of each part of the recording of a name."""
        self._parts = lru_cache(64)(lambda name: sorted(times_under(name), key=_spelled_start))
        self._shape = lru_cache(8)(shape_of)

    def of(self, segment: Segment, name: str) -> dict[str, Match]:
        found: dict[str, Match] = {}
        if not (parts := self._parts(name)) or not (shape := self._shape(segment.recording)):
            return found
        for units in 1, 1000, shape.rate:  # in a second
            first = bisect_left(parts, (segment.start - SAME_WITHIN_S) * units, key=_spelled_start)
            last = bisect_right(parts, (segment.start + SAME_WITHIN_S) * units, key=_spelled_start)
            for start, duration, sample in parts[first:last]:
                if (
                    duration
                    and segment.duration
                    and abs(duration / units - segment.duration) <= SAME_WITHIN_S
                ):
                    found[sample] = "part"
                elif abs(start / units - segment.start) * shape.rate < 1:
                    found.setdefault(sample, "start")
        return found
