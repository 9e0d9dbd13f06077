"""Arrow's own files and streams, as Hugging Face's `save_to_disk` writes them. Their columns are read as Parquet's."""

from __future__ import annotations

import json
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pyarrow as pa

from hedgerow.corpus import versions
from hedgerow.corpus.chunks import CHUNK_BYTES, CHUNK_ROWS
from hedgerow.corpus.formats.parquet import read_columns
from hedgerow.corpus.model import Item, Reading
from hedgerow.corpus.packing import START_BYTES, refuse_packed
from hedgerow.errors import InvalidInput

SUFFIXES = ".arrow", ".arrows", ".feather"
FILE_START = b"ARROW1"
STATE = "state.json"
_STREAM_END = b"\xff\xff\xff\xff\0\0\0\0"


def saved_in(folder: Path) -> list[Path]:
    """The files of a saved dataset, or none. Others may lie beside them, with the rows that some `map` made."""
    state = {}
    with suppress(ValueError, RecursionError, OSError):
        state = json.loads(versions.contents(folder / STATE))
    try:
        names = [each["filename"] for each in state["_data_files"]]
        files = [folder / Path(name).name for name in names]
    except (TypeError, KeyError):
        return []
    if state.get("_indices_data_files"):
        raise InvalidInput(
            f"{folder}: its dataset selects only some rows of its files; save it with to_parquet"
        )
    return files


def read(path: Path, reading: Reading) -> Iterator[Item]:
    with versions.opened(path) as stored:
        refuse_packed(path, start := stored.read(START_BYTES))
    # A map, since a batch may hold gigabytes of audio, which a first pass leaves unread.
    with versions.patiently(path, lambda: pa.memory_map(bytes(path))) as file:
        is_stream = not start.startswith(FILE_START)
        opened = pa.ipc.open_stream if is_stream else pa.ipc.open_file
        schema = opened(file).schema
        if is_stream and file.read_at(len(_STREAM_END), file.size() - len(_STREAM_END)) != _STREAM_END:
            raise InvalidInput(f"{path}: the Arrow stream has no end, so it may be cut short")

        def whole() -> Iterator[pa.RecordBatch]:
            file.seek(0)
            reader = opened(file)
            yield from reader if is_stream else map(reader.get_batch, range(reader.num_record_batches))
            if is_stream and file.tell() < file.size():
                raise InvalidInput(
                    f"{path}: data follows the end of the Arrow stream; import its parts apart"
                )

        def batches(names: list[str], rows: int = 0) -> Iterator[pa.RecordBatch]:
            for batch in filter(None, whole()):
                batch.validate()
                (batch := _selected(batch, names)).validate(full=True)
                step = rows or max(1, min(CHUNK_ROWS, CHUNK_BYTES * len(batch) // max(1, batch.nbytes)))
                yield from (batch[at : at + step] for at in range(0, len(batch), step))

        count = sum(map(len, whole())) if schema.pandas_metadata else 0
        yield from read_columns(schema, count, batches, path, reading)


def _selected(batch: pa.RecordBatch, names: list[str]) -> pa.RecordBatch:
    """As in Parquet, `audio.path` selects a field of a column."""
    columns = {}
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        inner = column.type.names if pa.types.is_struct(column.type) else ()
        if name in names:
            columns[name] = column
        elif fields := [field for field in inner if f"{name}.{field}" in names]:
            columns[name] = pa.StructArray.from_arrays(
                list(map(column.field, fields)), fields, mask=column.is_null()
            )
    return pa.record_batch(columns)
