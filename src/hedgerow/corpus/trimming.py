"""Takes out of exported rows what is no longer theirs: replaced words, and the rest of their recordings."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence

import pyarrow as pa

from hedgerow import Snapshot
from hedgerow.client.reading import cuts
from hedgerow.client.reading.replaced_words import SAID_COLUMNS, left_out, without_words
from hedgerow.corpus import cutting, places, sound
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import BadRow, Problem, Segment, Tally
from hedgerow.corpus.names import PLACE_COLUMNS
from hedgerow.corpus.supervisions import corrected, replaced_words

_MOST_NOTES = 20


def needed_for(names: Sequence[str]) -> list[str]:
    """The columns that show which words in these have been replaced."""
    has_words = {*SAID_COLUMNS, "supervisions", "alignment", "custom"}.intersection(names)
    return [*SAID_COLUMNS, "supervisions", "recording_id"] if has_words else []


def with_current_words(rows: pa.RecordBatch, snapshot: Snapshot, folder: str, tally: Tally) -> pa.RecordBatch:
    if stored := cuts.among(rows):
        rows = _with_cuts(rows, stored | cuts.settled(stored, snapshot.session, snapshot.id), folder, tally)
    rows, fields = left_out(rows, snapshot.session, snapshot.id)
    found = (f"{name!r} was left out where it may hold words that a correction replaced" for name in fields)
    notes = tally.report.notes
    notes += sorted(set(found).difference(notes))[: max(0, _MOST_NOTES - len(notes))]
    return rows


def _with_cuts(rows: pa.RecordBatch, found: dict[str, cuts.Cut], folder: str, tally: Tally) -> pa.RecordBatch:
    """Each cut's supervisions and columns agree."""
    changes, is_kept = defaultdict[str, dict[int, object]](dict), [True] * len(rows)
    for at, row in enumerate(cells_of(rows.select(["id", *cuts.said_in(rows.schema)]))):
        if not (cut := found.get(id := row.pop("id"))):
            continue
        if cut.unclear:
            tally.leave_out(Problem(folder, 0, cut.refusal(), id))
            is_kept[at] = False
        row |= cut.columns
        if (agreeing := corrected(cut.supervisions, row)) is not cut.supervisions or cut.replaced:
            changes["supervisions"][at] = agreeing
            if cut.custom is not None:
                changes["custom"][at] = without_words(cut.custom, replaced_words(cut.supervisions, row))
        for name in cut.edited:
            changes[name][at] = row[name]
    for name, changed in changes.items():
        rows = _with(rows, name, [changed.get(at, cell) for at, cell in enumerate(rows[name].to_pylist())])
    return rows if all(is_kept) else rows.filter(is_kept)


def cut_to_their_places(rows: pa.RecordBatch, folder: str, tally: Tally) -> pa.RecordBatch:
    """As an import without `--whole-recordings` would have stored them."""
    own = [name for name in rows.schema.names if name in PLACE_COLUMNS]
    names = ["id", *own, *set(places.LENGTH_COLUMNS).intersection(rows.schema.names)]
    payloads, is_kept = rows["payload"].to_pylist(), [True] * len(rows)
    for at, row in enumerate(cells_of(rows.select(names))):
        if payloads[at] is None or (row.get("payload_start") is None and not row.get("payload_channels")):
            continue
        try:
            part = Segment(
                b"", *places.span(row, sound.shape_of(payloads[at]).seconds), row.get("payload_channels")
            )
            payloads[at] = cutting.cut(payloads[at], part) or payloads[at]
        except BadRow as error:
            cause = f"{error}; --whole-recordings exports all of its recording"
            tally.leave_out(Problem(folder, 0, cause, row["id"]))
            is_kept[at] = False
    return _with(rows, "payload", payloads).drop_columns(own).filter(is_kept)


def _with(rows: pa.RecordBatch, name: str, cells: Sequence[object]) -> pa.RecordBatch:
    field = rows.schema.field(name)
    return rows.set_column(rows.schema.get_field_index(name), field, pa.array(cells, field.type))
