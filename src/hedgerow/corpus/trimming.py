"""Takes out of exported rows what is no longer theirs: replaced words, and the rest of their recordings."""

from __future__ import annotations

import pyarrow as pa

from hedgerow.corpus import places, sound
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import BadRow, Problem, Segment, Tally
from hedgerow.corpus.names import PLACE_COLUMNS
from hedgerow.corpus.supervisions import SAID_COLUMNS, are_lhotses, corrected, is_of_other_words


def with_current_words(rows: pa.RecordBatch, notes: list[str]) -> pa.RecordBatch:
    names = rows.schema.names
    if "supervisions" in names and (said := [name for name in SAID_COLUMNS if name in names]):
        old = rows["supervisions"].to_pylist()
        columns = cells_of(rows.select(said)) if any(map(are_lhotses, old)) else []
        new = [
            corrected(each, row) if are_lhotses(each) else each
            for each, row in zip(old, columns, strict=False)
        ]
        if new and new != old:
            rows = _with(rows, "supervisions", new)
    if {"alignment", "text", "recording_id"} <= set(names) and rows["alignment"].type == pa.string():
        old = rows["alignment"].to_pylist()
        new = [
            None if is_of_other_words(*pair) else pair[0]
            for pair in zip(old, rows["text"].to_pylist(), strict=True)
        ]
        if new != old:
            rows, note = (
                _with(rows, "alignment", new),
                "alignments with words that their text lacks were left out",
            )
            notes += [note] * (note not in notes)
    return rows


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
            payloads[at] = sound.cut(payloads[at], part) or payloads[at]
        except BadRow as error:
            cause = f"{error}; --whole-recordings exports all of its recording"
            tally.leave_out(Problem(folder, 0, cause, row["id"]))
            is_kept[at] = False
    return _with(rows, "payload", payloads).drop_columns(own).filter(is_kept)


def _with(rows: pa.RecordBatch, name: str, cells: list[object]) -> pa.RecordBatch:
    field = rows.schema.field(name)
    return rows.set_column(rows.schema.get_field_index(name), field, pa.array(cells, field.type))
