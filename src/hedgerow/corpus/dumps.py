"""A dump of the branch's own columns may look like a toolkit's manifest, whose reader would miss its meaning."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import replace
from itertools import islice

from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.detect import Source
from hedgerow.corpus.formats import nemo
from hedgerow.corpus.formats.jsonl import first_keys
from hedgerow.corpus.held import Cells, Held, cells_of
from hedgerow.corpus.model import Chunk, Reading, Row, recording_of
from hedgerow.corpus.outside import Bounds
from hedgerow.corpus.payloads import digests
from hedgerow.corpus.text import is_text, reading_of
from hedgerow.errors import InvalidInput

_CLIP = ("audio_filepath", "offset")


def has_spare_ids(source: Source, reading: Reading) -> bool:
    """Whether it is NeMo's, whose ids are paths, and has an `id` that would become the column `source_id`."""
    options = reading.options
    if source.format != "nemo" or reading.keys or options.id_column or options.types.get("id") == "skip":
        return False
    with reading_of(source.path):
        if "id" not in first_keys(source.path, reading):
            return False
        next(nemo.read(source.path, reading), None)
    return not reading.exact  # An export's reader goes by its ids.


def repeats_ids(source: Source, reading: Reading, held: Held) -> bool:
    """Whether each spare id is just its line's own, and the branch did not get them as a column before."""
    prefix, is_dump = reading.options.prefix_for(source.path), False
    with reading_of(source.path):
        items = nemo.read(source.path, reading)
        rows = (item for item in items if isinstance(item, Row) and item.fields.get("id") is not None)
        while part := list(islice(rows, CHUNK_ROWS)):
            if any(row.fields["id"] != row.id for row in part):
                return False
            lines = {prefix + row.id: row.fields for row in part if is_text(row.id)}
            is_dump = is_dump or any(
                "source_id" in lines[sample] or old.get("source_id") is None
                for sample, old in last_seen(held, set(lines), ["source_id"]).items()
            )
    return is_dump


def require_no_other_rows(
    chunk: Chunk, ids: list[str], prefix: str, reading: Reading, held: Held, bounds: Bounds
) -> None:
    """Raises if a spare id may mean another row of the branch than its line goes to, which `ids` gives."""
    lines = cells_of(chunk.table.select([c for c in chunk.table.column_names if c in (*_CLIP, "source_id")]))
    spare = {row: line.get("source_id") for row, line in enumerate(lines)}
    named = {row: f"{prefix}{id}" for row, id in spare.items() if id is not None}
    named = {row: id for row, id in named.items() if id != ids[row]}
    theirs = last_seen(held, set(named.values()), _CLIP)
    named = {row: id for row, id in named.items() if id in theirs}
    doubted = []
    if reading.corrected and not reading.options.format:  # Its path or its audio may be what is corrected.
        known = held.knows([ids[row] for row in named])
        doubted = [row for row in named if ids[row] not in known]
    alike = [
        row
        for row, id in named.items()
        if all(theirs[id].get(name) == lines[row][name] for name in _CLIP if name in lines[row])
    ]
    if alike and not doubted:  # Another corpus may have the same ids and paths, but not the same audio.
        asked = {named[row] for row in alike}
        payloads = held.payloads(asked)
        payloads |= held.removed_payloads(asked - payloads.keys())
        given = chunk.take(alike)
        cut = digests(given, bounds)
        whole = digests(replace(given, audio=list(map(recording_of, given.audio))), bounds)
        for at, row in enumerate(alike):
            payload = payloads.get(named[row])
            if not payload or at not in cut or payload in (cut[at], whole.get(at)):
                doubted.append(row)
    if doubted:
        raise InvalidInput(
            f"{chunk.file}: its column 'id' names rows of the branch, such as {named[doubted[0]]!r:.200}, but "
            "NeMo's ids are paths; if it means those rows, use --format jsonl if they came from a table, or "
            "--id-column id if from NeMo; to go by the paths, use --type id=skip"
        )


def last_seen(held: Held, ids: set[str], columns: Sequence[str]) -> dict[str, Cells]:
    """The rows that are there, and as they were those that `--replace` would restore."""
    rows = held.look_up(ids, columns)
    for before, samples in held.before(held.withdrawals(ids - rows.keys())):
        rows |= before.look_up(samples, columns)
    return rows
