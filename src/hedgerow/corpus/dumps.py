"""Tells a dump of the branch's own columns from the toolkit's manifest that it looks like. A dump is a table."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import islice

from hedgerow.corpus.chunks import CHUNK_ROWS
from hedgerow.corpus.detect import Source
from hedgerow.corpus.formats import nemo
from hedgerow.corpus.formats.jsonl import first_keys
from hedgerow.corpus.held import Cells, Held
from hedgerow.corpus.model import Reading, Row
from hedgerow.corpus.supervisions import SAID_COLUMNS
from hedgerow.corpus.text import is_text, reading_of
from hedgerow.errors import InvalidInput

_MADE_FROM_CUTS = {*SAID_COLUMNS, "recording_id", "sampling_rate", "source"}


def is_dump(source: Source, reading: Reading, held: Held) -> bool:
    if source.format not in ("nemo", "lhotse") or not held.exists:
        return False
    with reading_of(source.path):
        keys = set(first_keys(source.path, reading))
        if source.format == "lhotse":  # whose reader would ignore these columns
            is_cuts = "supervisions" in keys and not keys & {"type", "recording"}
            return bool(reading.corrected and is_cuts and keys & _MADE_FROM_CUTS)
        is_decided = reading.options.id_column or reading.options.types.get("id") == "skip"
        return "id" in keys and not is_decided and _names_rows(source, reading, held)


def last_seen(held: Held, ids: set[str], columns: Sequence[str]) -> dict[str, Cells]:
    """The rows that are there, and as they were those that `--replace` would restore."""
    rows = held.look_up(ids, columns)
    for before, samples in held.before(held.withdrawals(ids - rows.keys())):
        rows |= before.look_up(samples, columns)
    return rows


def _names_rows(source: Source, reading: Reading, held: Held) -> bool:
    """Whether a NeMo manifest's `id` names the branch's rows, though NeMo's ids are paths. Raises if it may."""
    prefix = reading.options.prefix_for(source.path)
    items = (item for item in nemo.read(source.path, reading) if isinstance(item, Row) and not reading.exact)
    rows = (row for row in items if is_text(f"{row.id}{row.fields.get('id')}"))
    by_id = by_path = doubted = None  # an example of each
    while part := list(islice(rows, CHUNK_ROWS)):
        ids = [(prefix + row.id, f"{prefix}{row.fields.get('id')}") for row in part]
        theirs = last_seen(
            held, {each for pair in ids for each in pair}, ["audio_filepath", "offset", "source_id"]
        )
        for row, (path, given) in zip(part, ids, strict=True):
            line, named = row.fields, theirs.get(given) if row.fields.get("id") is not None else None
            if path == given:  # Both name this row, and only NeMo's reading stores the id as a column.
                if named is not None and ("source_id" in line or named.get("source_id") is None):
                    by_id = given
                continue
            is_same = named is not None and all(
                named.get(name) == line[name] for name in ("audio_filepath", "offset") if name in line
            )
            if is_same:
                by_id = given
            if path in theirs:
                if not is_same or str(theirs[path].get("source_id")) == str(line["id"]):
                    by_path = path
            elif named is not None and reading.corrected:
                doubted = given
    if (by_id and by_path) or (doubted and not by_id):
        raise InvalidInput(
            f"{source.path}: its column 'id' names rows of the branch, such as {by_id or doubted!r:.200}, but NeMo's "
            "ids are paths; use --id-column id if it means those rows, or else --type id=skip"
        )
    return bool(by_id)
