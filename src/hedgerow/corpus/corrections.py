"""What `--replace` sends. It changes the columns that a write gives. A null clears one."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace
from itertools import product

import numpy as np
import pyarrow as pa

from hedgerow.corpus.corpus import Corpus
from hedgerow.corpus.held import Held
from hedgerow.corpus.model import Chunk, Head, Problem, Segment
from hedgerow.corpus.names import PART_COLUMNS, folded, is_audio_file
from hedgerow.corpus.payloads import digests
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

_PLACE_IN_PAYLOAD = ("payload_start", "payload_duration", "payload_channels")
_ELSEWHERE = (
    "its audio is not where its path points, and a file that is only named like it replaces no payload; "
    "say where with --audio-root"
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


def require_same_spelling(corpus: Corpus, columns: Collection[str], held: Held) -> None:
    """A row that is restored brings back its columns, though they have left the branch's schema."""
    known = {*held.types, "id", "payload"}
    if not held.exists or known.issuperset(columns):
        return
    for chunk in corpus.known.rename(corpus.preview()):
        if isinstance(chunk, Problem) or not (new := set(chunk.table.column_names) - known):
            continue
        former = held.former_columns(chunk.ids())
        for name, other in product(sorted(new - former), sorted(former.difference(chunk.table.column_names))):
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
