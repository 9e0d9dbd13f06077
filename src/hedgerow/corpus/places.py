"""Keeps a correction from changing a row's times and leaving its place in a whole recording as it was."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import islice

import pyarrow as pa

from hedgerow.api.column_names import is_key_column
from hedgerow.corpus import sound
from hedgerow.corpus.held import Cells, Held, cells_of
from hedgerow.corpus.model import Chunk, Options, Problem
from hedgerow.corpus.names import folded
from hedgerow.corpus.times import ROWS_TRIED, Span, chosen_columns, is_time, readings, span_columns

_PLACES = ("payload_start", "payload_duration")
_EXACT_S = 1e-8
_STALE = (
    "its payload is a whole recording, and a new {} alone would not move its place there; "
    "if that is no time, {}; else give its audio with --whole-recordings, or {} in seconds"
)
_STILL_PLACED = (
    "its payload is a whole recording, and clearing its times would leave its place there; "
    "to clear that too, give {} with no value"
)


def without_stale_places(
    items: Iterable[Chunk | Problem],
    held: Held,
    options: Options,
    has_audio: bool,
    ids_of: Callable[[Chunk], list[str]],
) -> Iterator[Chunk | Problem]:
    """Refuses new times for a part of a whole recording, if no audio comes with them to say where it now lies."""
    columns = [name for name, kind in held.types.items() if _may_hold_times(name, kind)]
    starts_others = cache(partial(_starts_others, held))
    parts = cache(partial(held.parts, limit=ROWS_TRIED))
    for item in items:
        if isinstance(item, Problem) or "payload_start" not in held.types:
            yield item
        else:
            rows = {row: id for row, id in enumerate(ids_of(item)) if not (has_audio and item.audio[row])}
            yield from item.without(
                _causes(item, rows, held, columns, options, starts_others, parts) if rows else {}
            )


def _may_hold_times(name: str, kind: pa.DataType) -> bool:
    is_own = name not in ("id", *_PLACES) and not is_key_column(name)
    return is_own and not (pa.types.is_nested(kind) or pa.types.is_binary(kind))


def _is_usual(name: str) -> bool:
    return any(span_columns(frozenset([name])))


def _causes(
    chunk: Chunk,
    rows: dict[int, str],
    held: Held,
    columns: list[str],
    options: Options,
    starts_others: Callable[[str], bool],
    parts: Callable[[str], list[Cells]],
) -> dict[int, str]:
    given = [field for field in chunk.table.schema if field.name not in chunk.places]
    stated = [field.name for field in given if field.name in _PLACES]
    names = [field.name for field in given if _may_hold_times(field.name, field.type)]
    ours = cells_of(chunk.table.select([*names, *stated]))
    if len(stated) == len(_PLACES) or not any(
        _is_usual(name) or any(cells[name] is None or readings(name, cells[name]) for cells in ours)
        for name in names
    ):
        return {}
    theirs = held.look_up(set(rows.values()), [*columns, *_PLACES])
    theirs = {
        id: cells for id, cells in theirs.items() if any(cells.get(each) is not None for each in _PLACES)
    }
    others = (
        chosen_columns(options.time_columns)
        if options.time_columns
        else _found(theirs, columns, lambda name: name in names and starts_others(name))
    )
    has_starts = bool(others.starts or span_columns(frozenset(columns)).starts)
    causes = {}
    for row, id in rows.items():
        if id not in theirs:
            continue
        omitted = chunk.defaults[row] if chunk.defaults else ()
        old, new = theirs[id], {name: cell for name, cell in ours[row].items() if folded(name) not in omitted}
        own = others if options.time_columns else _with_first_ends(others, old, new, parts)
        moved = [
            (name, place)
            for name, place in _moves(old, new, own, options)
            if place not in stated and (has_starts or not is_time(old.get(name)))
        ]
        if moved:
            causes[row] = _cause(moved, old, new)
    return causes


def _cause(moved: list[tuple[str, str]], old: Cells, new: Cells) -> str:
    needed = " and ".join(dict.fromkeys(f"a column {place}" for _, place in moved))
    if all(new[name] is None for name, _ in moved):
        return _STILL_PLACED.format(needed)
    name = moved[0][0]
    if not _is_usual(name):
        return _STALE.format(repr(name), "give the times too, and name them with --time-columns", needed)
    otherwise = "give its place as it is" if is_time(old.get(name)) else "use --times ignore"
    return _STALE.format(repr(name), otherwise, needed)


def _bounds(cells: Cells) -> tuple[float, float, float]:
    """The start, the end and the length that an export takes. With no end, those two are infinite."""

    def seconds(name: str) -> float | None:
        return next(iter(readings(name, cells.get(name), "seconds")), None)

    start = seconds("payload_start") or 0.0
    length = seconds("payload_duration") or seconds("duration") or (seconds("end") or math.inf) - start
    return start, start + length, length


def _says(cells: Cells, name: str, seconds: float, unit: str | None = None, within: float = _EXACT_S) -> bool:
    stated = readings(name, cells.get(name), unit)
    return any(
        math.isclose(each, seconds, rel_tol=1e-6, abs_tol=within) for each in stated
    )  # as a float32 is


def _found(held: dict[str, Cells], columns: list[str], starts_others: Callable[[str], bool]) -> Span:
    """The columns that agree with the place of at least half of these rows. No record says which ones gave it."""
    rows, placed = held.values(), [cells for id, cells in held.items() if not _is_head(id, cells)]
    later = [cells for cells in rows if cells["payload_start"]]  # A start of 0 agrees with any other 0.
    usual, found = span_columns(frozenset(columns)).starts, Span([], [], [])
    for name in columns:
        filled = _filled(later, name) or _filled(rows, name)
        has_start = any(_filled(filled, each) for each in usual)
        # A -1 is as often an unknown label as an open end, unless the start has an unusual name too.
        ended = (_ended(later, name) or _ended(rows, name)) if has_start else filled
        for role, (names, voters) in enumerate(zip(found, (filled, ended, ended), strict=True)):
            if _agrees(voters, name, role):
                names.append(name)
        # A clip that was cut already starts at 0, whatever its own start says.
        if (
            name in found.starts
            and not _filled(later, name)
            and (has_start or not (_filled(placed, name) or starts_others(name)))
        ):
            found.starts.remove(name)
    return found


def _with_first_ends(found: Span, old: Cells, new: Cells, parts: Callable[[str], list[Cells]]) -> Span:
    """A row with no end cannot show which of its columns would have it, so the branch's other rows are asked.

    If they cannot show it either, and the start has an unusual name, `--time-columns` named one of the empty columns.
    """
    if old.get("payload_duration") is not None:
        return found
    ends = list(found.ends)
    was_chosen = _bounds(old)[1] == math.inf and bool(found.starts) and not any(map(_is_usual, found.starts))
    for name, cell in new.items():
        is_empty = (
            name in old and name not in _PLACES and (_is_blank(old[name]) or _says(old, name, math.inf))
        )
        if is_empty and not _is_usual(name) and min(readings(name, cell), default=math.inf) < math.inf:
            voters = _ended((cells for cells in parts(name) if not _is_blank(cells[name])), name)
            if _agrees(voters, name, 1) or (was_chosen and not voters):
                ends.append(name)
    return Span(found.starts, ends, found.durations)


def _is_blank(cell: object) -> bool:
    return cell in (None, "") or (isinstance(cell, float) and math.isnan(cell))


def _agrees(rows: list[Cells], name: str, role: int) -> bool:
    return bool(rows) and 2 * sum(_says(cells, name, _bounds(cells)[role]) for cells in rows) >= len(rows)


def _starts_others(held: Held, name: str) -> bool:
    return _agrees(held.later_parts(name, ROWS_TRIED), name, 0)


def _ended(rows: Iterable[Cells], name: str) -> list[Cells]:
    """Those that are filled, less those where it may say that they have no end."""
    return _filled(
        (cells for cells in rows if not (_says(cells, name, math.inf) and _bounds(cells)[1] == math.inf)),
        name,
    )


def _is_head(id: str, cells: Cells) -> bool:
    """Whether it looks like a NeMo line with a duration alone, since a start would be part of that line's id."""
    file, own = cells.get("audio_filepath"), cells.get("source_id") or id
    return isinstance(file, str) and str(own).endswith(file) and cells.get("duration") is not None


def _filled(rows: Iterable[Cells], name: str) -> list[Cells]:
    return list(islice((cells for cells in rows if cells[name] is not None), ROWS_TRIED))


def _moves(old: Cells, new: Cells, others: Span, options: Options) -> Iterator[tuple[str, str]]:
    """Each time that changes, with a place that it changes. `others` are times whatever their names."""
    changed = [name for name in new if name not in _PLACES and old.get(name) != new[name]]
    if not changed:
        return
    had = frozenset(name for name, cell in old.items() if is_time(cell))
    adds = options.times != "ignore" and not options.time_columns
    filled = had | {name for name in changed if is_time(new[name]) and (adds or name in old)}
    has_length = old.get("payload_duration") is not None
    starts, ends, durations = span_columns(filled.difference(_PLACES), has_length)
    before, after = _bounds(old), _bounds(old | new)
    if options.time_columns or not any(_says(old, name, before[0]) for name in starts):
        starts = starts + others.starts
    if options.time_columns or not (
        any(_says(old, name, before[1]) for name in ends)
        or any(_says(old, name, before[2]) for name in durations)
    ):
        ends, durations = ends + others.ends, durations + others.durations
    elif not has_length and before[1] < math.inf:  # Its `duration` may have had no part in placing it.
        ends = ends + [name for name in others.ends if _is_blank(old[name]) or _says(old, name, math.inf)]

    def disagrees(name: str, seconds: float) -> bool:
        unit = options.times if options.times not in (None, "ignore") else "seconds"
        return bool(readings(name, new[name])) and not _says(new, name, seconds, unit, sound.WHOLE_WITHIN_S)

    for name in changed:
        if name in starts and (name in had or disagrees(name, after[0])):
            yield name, "payload_start"
            if has_length and had.intersection(ends):
                yield name, "payload_duration"
        if has_length and name in had:
            is_moved = name in ends + durations
        elif name in durations:  # Beside another, a `length` is as likely the transcript's.
            is_sure = (
                "dur" in name.lower() or name in others.durations or had.intersection(durations) <= {name}
            )
            is_moved = is_sure and disagrees(name, after[2])
        else:
            is_moved = name in ends and name not in starts and disagrees(name, after[1])
        if is_moved:
            yield name, "payload_duration"
