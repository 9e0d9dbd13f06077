"""Takes out of exported rows what is no longer theirs: replaced words, and the rest of their recordings."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Sequence

import pyarrow as pa

from hedgerow import Snapshot
from hedgerow.corpus import places, sound
from hedgerow.corpus.cells import cells_of
from hedgerow.corpus.model import BadRow, Problem, Segment, Tally
from hedgerow.corpus.names import PLACE_COLUMNS
from hedgerow.corpus.supervisions import (
    SAID_COLUMNS,
    are_lhotses,
    corrected,
    has_no_words,
    is_of_other_words,
    replaced_words,
    without_words,
    words_in,
)
from hedgerow.service.questions import PastRows

_COPIED = "Copied from the pin"  # how the messages of a copy's writes begin
_LEFT_OUT = "alignments with words that their text lacks were left out"


def needed_for(names: Sequence[str]) -> list[str]:
    """The columns that show which words in these have been replaced."""
    has_copies = {"supervisions", "alignment", "custom"}.intersection(names)
    return [*SAID_COLUMNS, "supervisions", "recording_id"] if has_copies else []


def with_current_words(rows: pa.RecordBatch, snapshot: Snapshot, notes: list[str]) -> pa.RecordBatch:
    texts = {field.name for field in rows.schema if field.type == pa.string()}
    if said := [name for name in SAID_COLUMNS if name in rows.schema.names and name in _said_in(rows.schema)]:
        supervisions = rows["supervisions"].to_pylist()
        customs = rows["custom"].to_pylist() if "custom" in texts else [None] * len(rows)
        is_changed = False
        for at, row in enumerate(cells_of(rows.select(said)) if any(map(are_lhotses, supervisions)) else ()):
            if are_lhotses(old := supervisions[at]) and (new := corrected(old, row)) is not old:
                supervisions[at], customs[at] = new, without_words(customs[at], replaced_words(old, row))
                is_changed = True
        if is_changed:
            rows = _with(rows, "supervisions", supervisions)
            rows = _with(rows, "custom", customs) if "custom" in texts else rows
    if "recording_id" in texts and (copies := sorted(texts & {"alignment", "custom"})):
        return _without_past_words(rows, copies, snapshot, notes)
    return rows


def _without_past_words(
    rows: pa.RecordBatch, copies: list[str], snapshot: Snapshot, notes: list[str]
) -> pa.RecordBatch:
    """A row that is one supervision does not say what its words were, but its earlier rows do. A copy has none."""
    said = [name for name in SAID_COLUMNS if name in rows.schema.names]
    cells = rows.select(["id", *said, *copies]).to_pylist()
    if not (asked := {row["id"]: row for row in cells if any(row[name] for name in copies)}):
        return rows
    earlier, copied = defaultdict[str, list[dict[str, str | None]]](list), set()
    for past in snapshot.session.fetch(
        PastRows(snapshot.id, said), pa.table({"id": list(asked)})
    ).to_pylist():
        if (message := past["message"]) is None or message.startswith(_COPIED):
            copied.add(past["id"])
        if (row := asked.get(past["id"])) and (was := {it: past[it] for it in said if past[it] != row[it]}):
            earlier[past["id"]].append(was)
    for row in (asked[each] for each in asked.keys() & {*earlier, *copied}):
        pasts, alignment = earlier[row["id"]], row.get("alignment")
        gone = words_in(pasts) - words_in([row[name] for name in said])
        is_doubted = "text" in row and bool(gone or row["id"] in copied)
        if (is_doubted and is_of_other_words(alignment, row["text"])) or (
            has_no_words(alignment) and not gone.isdisjoint(words_in([each.get("text") for each in pasts]))
        ):
            row["alignment"] = None
            notes += [_LEFT_OUT] * (_LEFT_OUT not in notes)
        # A phone is no copy of a gender or a speaker, though all may be "M".
        spared = {"alignment": "phon", "custom": ""}
        row |= {name: without_words(row[name], gone, spared[name]) for name in copies if gone and row[name]}
    for name in copies:
        rows = _with(rows, name, [row[name] for row in cells])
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
            payloads[at] = sound.cut(payloads[at], part) or payloads[at]
        except BadRow as error:
            cause = f"{error}; --whole-recordings exports all of its recording"
            tally.leave_out(Problem(folder, 0, cause, row["id"]))
            is_kept[at] = False
    return _with(rows, "payload", payloads).drop_columns(own).filter(is_kept)


def _with(rows: pa.RecordBatch, name: str, cells: Sequence[object]) -> pa.RecordBatch:
    field = rows.schema.field(name)
    return rows.set_column(rows.schema.get_field_index(name), field, pa.array(cells, field.type))
