"""Takes out of exported rows what is no longer theirs: replaced words, and the rest of their recordings."""

from __future__ import annotations

from collections.abc import Sequence

import pyarrow as pa

from hedgerow import Snapshot
from hedgerow.client.reading.replaced_words import (
    SAID_COLUMNS,
    Rewording,
    left_out,
    pasts_of,
    without_words,
    words_in,
)
from hedgerow.corpus import cutting, places, sound
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import BadRow, Problem, Segment, Tally
from hedgerow.corpus.names import PLACE_COLUMNS
from hedgerow.corpus.supervisions import (
    are_lhotses,
    corrected,
    edited_alone,
    replaced_words,
    without_replaced,
)

_MOST_NOTES = 20


def needed_for(names: Sequence[str]) -> list[str]:
    """The columns that show which words in these have been replaced."""
    has_copies = {"supervisions", "alignment", "custom"}.intersection(names)
    return [*SAID_COLUMNS, "supervisions", "recording_id"] if has_copies else []


def with_current_words(rows: pa.RecordBatch, snapshot: Snapshot, notes: list[str]) -> pa.RecordBatch:
    texts = {field.name for field in rows.schema if field.type == pa.string()}
    if said := [name for name in SAID_COLUMNS if name in rows.schema.names and name in _said_in(rows.schema)]:
        supervisions = rows["supervisions"].to_pylist()
        customs = rows["custom"].to_pylist() if "custom" in texts else [None] * len(rows)
        cells = list(cells_of(rows.select(said))) if any(map(are_lhotses, supervisions)) else []
        differing = [
            at
            for at, row in enumerate(cells)
            if are_lhotses(old := supervisions[at]) and corrected(old, row) is not old
        ]
        ids, followers = [rows["id"][at].as_py() for at in differing], set[str]()
        for at, pasts in zip(
            differing, pasts_of(snapshot.session, snapshot.id, ids, "supervisions"), strict=True
        ):
            old, row = supervisions[at], cells[at]
            row |= (edits := edited_alone(old, {name: row[name] for name in texts & row.keys()}, pasts))
            followers.update(edits)
            was = words_in([past[name] for past in pasts for name in row])
            gone = Rewording(was, words_in([*row.values()]))
            old, customs[at] = without_replaced(old, edits, gone), without_words(customs[at], gone)
            supervisions[at] = corrected(old, row)
            customs[at] = without_words(customs[at], replaced_words(old, row))
        for name in followers:
            rows = _with(rows, name, [row[name] for row in cells])
        if differing:
            rows = _with(rows, "supervisions", supervisions)
            rows = _with(rows, "custom", customs) if "custom" in texts else rows
    rows, fields = left_out(rows, snapshot.session, snapshot.id)
    found = (f"{name!r} was left out where it may hold words that a correction replaced" for name in fields)
    notes += sorted(set(found).difference(notes))[: max(0, _MOST_NOTES - len(notes))]
    return rows


def _said_in(schema: pa.Schema) -> set[str]:
    """The fields of text in a column of supervisions."""
    kind = schema.field("supervisions").type if "supervisions" in schema.names else pa.null()
    fields = kind.value_type if pa.types.is_list(kind) and pa.types.is_struct(kind.value_type) else ()
    return {field.name for field in fields if field.type == pa.string()}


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
