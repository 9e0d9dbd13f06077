"""Writes a snapshot out as files that other tools read."""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pyarrow as pa

from hedgerow import Snapshot
from hedgerow.corpus.manifests import PLACE_COLUMNS
from hedgerow.corpus.model import Problem, Report, Tally
from hedgerow.corpus.writers import WRITERS, Output
from hedgerow.errors import AlreadyExists, InvalidInput
from hedgerow.filters import Where

SLICE_ROWS = 1024


def export_snapshot(
    snapshot: Snapshot,
    folder: str | os.PathLike[str],
    format: str = "parquet",
    *,
    columns: Sequence[str] | None = None,
    where: Where | None = None,
    text_column: str | None = None,
    shard_bytes: int = 512 << 20,
    on_problem: Callable[[Problem], object] | None = None,
    on_progress: Callable[[Report], object] | None = None,
) -> Report:
    """Exports into a new or empty folder. Check `left_out` in the report: a manifest needs audio."""
    if format not in WRITERS:
        raise InvalidInput(f"unknown format {format!r}; the formats are {', '.join(WRITERS)}")
    folder = Path(folder)
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise AlreadyExists(f"{folder} is not an empty folder; an export never overwrites")
    names = snapshot.schema.names
    if text_column and (text_column not in names or snapshot.schema.field(text_column).type != pa.string()):
        texts = ", ".join(field.name for field in snapshot.schema if field.type == pa.string())
        raise InvalidInput(f"{text_column!r} is not a column of text; those are: {texts:.500}")
    # Without its place, a segment's transcript would be paired with its whole recording.
    implied = ["id", "payload", *(PLACE_COLUMNS if "payload_start" in names else ()), text_column or "id"]
    wanted = columns and list(dict.fromkeys([*(name for name in implied if name in names), *columns]))
    reader = snapshot.scan(wanted or None, where=where)
    if format in ("lhotse", "nemo") and "payload" not in reader.schema.names:
        raise InvalidInput(f"a {format} manifest needs audio, and this snapshot has no payload column")
    report = Report(format, total=snapshot.count(where=where), commit=snapshot.id)
    report.columns = {field.name: str(field.type) for field in reader.schema}
    tally = Tally(report, on_problem, on_progress)

    def slices() -> Iterator[pa.RecordBatch]:
        for batch in reader:
            step = max(1, min(SLICE_ROWS, len(batch) * min(shard_bytes, 8 << 20) // max(1, batch.nbytes)))
            for start in range(0, len(batch), step):
                left_out = report.left_out
                yield (part := batch.slice(start, step))
                tally.advance(len(part) - (report.left_out - left_out))

    folder.mkdir(parents=True, exist_ok=True)
    output = Output(folder.absolute(), shard_bytes, tally, text_column)
    WRITERS[format](reader.schema, slices(), output)
    output.publish()
    report.added = report.done - report.left_out
    return report
