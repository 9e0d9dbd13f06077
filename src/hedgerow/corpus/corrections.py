"""What `--replace` sends. It changes the columns that a write gives. A null clears one."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from itertools import product

import numpy as np
import pyarrow as pa

from hedgerow.corpus.corpus import Corpus
from hedgerow.corpus.held import Cells, Held, cells_of
from hedgerow.corpus.model import Chunk, Head, Problem, Segment
from hedgerow.corpus.names import PART_COLUMNS, folded, is_audio_file
from hedgerow.corpus.payloads import digests
from hedgerow.corpus.times import is_time, span_columns
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

_PLACE_IN_PAYLOAD = ("payload_start", "payload_duration", "payload_channels")
_ELSEWHERE = (
    "its audio is not where its path points, and a file that is only named like it replaces no payload; "
    "say where with --audio-root"
)
_STALE = (
    "its payload is a whole recording, and new times alone would not move its place there; "
    "give its audio with --whole-recordings, or {} in seconds"
)
_STILL_PLACED = (
    "its payload is a whole recording, and clearing its times would leave its place there; "
    "to clear that too, give {} with no value"
)
_DECIDE = "to store that audio, give its path in a column named path; to keep the payload, use --no-audio"
_REMOVED = (
    f"its row was removed, and the audio that is named like it may not be the payload it had; {_DECIDE}"
)
_PASSED_OVER = f"the audio that is named like it differs from its payload, and was not stored; {_DECIDE}"


def without_guesses(
    items: Iterable[Chunk | Problem], held: Held, corpus: Corpus, pass_over: Callable[[Problem], object]
) -> Iterator[Chunk | Problem]:
    """Takes the audio that was found by name off the rows that have another payload already.

    `pass_over` gets each differing clip that the user named, by its folder or in an id, and whose row goes on.
    """
    for item in items:
        if isinstance(item, Problem) or not any(item.guesses):
            yield item
            continue
        ids, audio, causes = item.ids(), list(item.audio), {}
        guesses = {row: guess for row, guess in enumerate(item.guesses) if guess}
        asked = {ids[row] for row in guesses}
        present = held.payloads(asked)
        theirs = present | held.removed_payloads(asked - present.keys())
        kept = [row for row in guesses if ids[row] in theirs]
        ours = digests(item.take(kept), corpus.bounds)
        placed = _placed({ids[row] for row in kept if not _gives_place(item, row)}, present.keys(), held)
        for at, row in enumerate(kept):
            if ours.get(at) == theirs[ids[row]]:
                if ids[row] in placed:  # sent again, it would clear the place
                    audio[row] = None
                continue
            audio[row] = None
            if not guesses[row].by_id:  # its path may be meant to change the payload
                causes[row] = _ELSEWHERE
            elif at in ours and ids[row] not in present:
                causes[row] = _REMOVED
            elif at in ours and (corpus.is_in_named_folder(item.file) or is_audio_file(ids[row])):
                pass_over(item.problem(row, _PASSED_OVER))
            else:
                corpus.note(
                    "rows that name no audio file kept their payloads, though the files that are named like "
                    "them differ or cannot be read; to replace those, give a column of paths"
                )
        yield from replace(item, audio=audio).without(causes)


def _gives_place(chunk: Chunk, row: int) -> bool:
    """Whether the row says which part of its audio it is."""
    is_uncut = "payload_start" in chunk.places and chunk.table["payload_start"][row].is_valid
    return is_uncut or isinstance(chunk.audio[row], Head | Segment)


def _placed(ids: set[str], present: Collection[str], held: Held) -> set[str]:
    """Those of the rows that are, or may have been before their removal, a part of their payload."""
    removed = ids.difference(present)
    rows = held.look_up(ids - removed, ["payload_start"]) if "payload_start" in held.types else {}
    placed = {sample for sample, cells in rows.items() if cells["payload_start"] is not None}
    if removed and ("payload_start" in held.types or "payload_start" in held.former_columns(removed)):
        placed |= removed
    return placed


def without_stale_places(
    items: Iterable[Chunk | Problem], held: Held, has_audio: bool
) -> Iterator[Chunk | Problem]:
    """Refuses new times for a part of a whole recording, if no audio comes with them to say where it now lies."""
    starts, *_ = span_columns(frozenset(held.types if "payload_start" in held.types else ()))
    times = [name for name in held.types if starts and any(span_columns(frozenset([name])))]
    for item in items:
        if isinstance(item, Problem) or not times:
            yield item
            continue
        given = set(item.table.column_names) - item.places
        names = [name for name in times if name in given]
        places = [place for place in ("payload_start", "payload_duration") if place not in given]
        rows = {
            row: id
            for row, id in enumerate(item.ids())
            if names and places and not (has_audio and item.audio[row])
        }
        theirs = held.look_up(set(rows.values()), [*times, "payload_start", "payload_duration"])
        ours = cells_of(item.table.select(names)) if theirs else []
        causes = {}
        for row, id in rows.items():
            if moved := [
                (name, place)
                for name, place in (_moves(theirs[id], ours[row]) if id in theirs else ())
                if place in places and not (item.defaults and folded(name) in item.defaults[row])
            ]:
                cause = _STILL_PLACED if all(ours[row][name] is None for name, _ in moved) else _STALE
                needed = dict.fromkeys(f"a column {place}" for _, place in moved)
                causes[row] = cause.format(" and ".join(needed))
        yield from item.without(causes)


def _moves(old: Cells, new: Cells) -> list[tuple[str, str]]:
    """Each time that changes, with a place that it changes. Only the row's own times decide what each one is."""
    filled = frozenset(name for cells in (old, new) for name, cell in cells.items() if is_time(cell))
    starts, ends, durations = span_columns(filled - {"id"}, old.get("payload_duration") is not None)
    has_end = any(is_time(old.get(end)) for end in ends)
    lengths = starts * has_end + ends + durations
    return [
        (name, place)
        for place, names in (("payload_start", starts), ("payload_duration", lengths))
        for name in names
        if old.get(place) is not None and name in new and old.get(name) != new[name]
    ]


def without_defaults(items: Iterable[Chunk | Problem], held: Held) -> Iterator[Chunk | Problem]:
    """A format's defaults are for new rows. Those by which audio is cut go with that audio too."""
    for item in items:
        if isinstance(item, Problem) or not any(item.defaults):
            yield item
            continue
        ids, groups = item.ids(), dict[frozenset[str], list[int]]()
        known = held.knows(ids)
        for row, sample in enumerate(ids):
            groups.setdefault(item.defaults[row] if sample in known else frozenset(), []).append(row)
        for names, rows in groups.items():
            part = item.take(rows)
            omitted = {name for name in part.table.column_names if folded(name) in names}
            places = {name for name in omitted if folded(name) in PART_COLUMNS}
            yield replace(
                part, table=part.table.drop_columns(list(omitted - places)), places=part.places | places
            )


def require_same_spelling(table: pa.Table, held: Held) -> None:
    """A row that is restored brings back its columns, though they have left the branch's schema."""
    if new := set(table.column_names).difference(held.types, ["id", "payload"]):
        former = held.former_columns(table["id"].to_pylist())
        for name, other in product(sorted(new - former), sorted(former.difference(table.column_names))):
            if folded(name) == folded(other):
                raise InvalidInput(
                    f"the removed rows that this restores have {other!r}, so spell the column {name!r} in that way"
                )


def returned_places(part: pa.Table, known: Collection[str]) -> pa.Table | None:
    """What clears the places that came back with restored rows, given the branch's columns after their write."""
    names = [name for name in _PLACE_IN_PAYLOAD if name in known and name not in part.column_names]
    if not names or "payload" not in part.column_names:
        return None
    return pa.table({"id": part["id"]} | dict.fromkeys(names, pa.nulls(len(part))))


def corrections(
    batch: list[Chunk], table: pa.Table, known: Collection[str]
) -> Iterator[tuple[I64, pa.Table]]:
    """The rows of the batch's `table`, by index, in tables of only the columns that their own files have.

    A row that names no audio gives no payload, and no place in one. One that does also clears any of the branch's
    `known` columns that placed it within its old payload.
    """
    layouts: dict[tuple[frozenset[str], frozenset[str]], int] = {}
    labels = [
        layouts.setdefault((frozenset(each.table.column_names), each.places), len(layouts)) for each in batch
    ]
    of_rows = np.repeat(labels, [len(chunk) for chunk in batch])
    has_audio = np.zeros(len(table), bool)
    if "payload" in table.column_names:
        has_audio = table["payload"].is_valid().to_numpy()
    for (names, places), label in layouts.items():
        for with_audio in True, False:
            if not len(rows := np.flatnonzero((of_rows == label) & (has_audio == with_audio))):
                continue
            part = table.select(
                [
                    c
                    for c in table.column_names
                    if c in names and (with_audio or c not in ("payload", *places))
                ]
            )
            part = part if len(rows) == len(table) else part.take(rows)
            for name in _PLACE_IN_PAYLOAD:
                if with_audio and name in known and name not in names:
                    part = part.append_column(name, pa.nulls(len(part)))
            yield rows, part
