"""Arrow's own files and streams, as Hugging Face's `save_to_disk` writes them. Their columns are read as Parquet's.

A folder of `save_to_disk` gives the splits and files that its `dataset_dict.json` and `state.json` list.
Memory must hold a file's largest batch.
"""

from __future__ import annotations

import json
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pyarrow as pa

from hedgerow.corpus import tree, versions
from hedgerow.corpus.chunks import CHUNK_BYTES, CHUNK_ROWS
from hedgerow.corpus.formats.parquet import read_columns
from hedgerow.corpus.model import Item, Reading
from hedgerow.corpus.packing import START_BYTES, refuse_packed
from hedgerow.errors import InvalidInput

SUFFIXES = ".arrow", ".arrows", ".feather"
FILE_START = b"ARROW1"
STATE = "state.json"
SPLITS = "dataset_dict.json"
_STREAM_END = b"\xff\xff\xff\xff\0\0\0\0"


def _json_in(file: Path) -> Any:
    with suppress(ValueError, RecursionError, OSError):
        return json.loads(versions.contents(file))


def saved_in(folder: Path) -> list[Path] | None:
    """The files of a saved dataset, if it is one. Others may lie beside them, with the rows that some `map` made."""
    state = _json_in(folder / STATE)
    try:
        files = [folder / Path(each["filename"]).name for each in state["_data_files"]]
    except (TypeError, KeyError):
        return None
    if state.get("_indices_data_files"):
        raise InvalidInput(
            f"{folder}: its dataset selects only some rows of its files; save it with to_parquet"
        )
    return files


def without_old_splits(folder: Path, folders: list[str], reading: Reading) -> list[str]:
    """Of the folders in a saved `DatasetDict`. Saving it again leaves the splits that it no longer has."""
    try:
        splits = list(map(str, _json_in(folder / SPLITS)["splits"]))
    except (TypeError, KeyError):
        return folders
    saved = {name for name in folders if saved_in(folder / name) is not None}
    for name in splits if saved else ():
        if name not in saved and not tree.is_skipped(folder, name, reading.options):
            raise InvalidInput(
                f"{folder / SPLITS} lists the split {name!r}, and {folder / name / STATE} does not give its files; "
                f"save or fetch it again, or leave it out with --skip {name}"
            )
    reading.used.append(folder / SPLITS)
    return [name for name in folders if name in splits or name not in saved]


def read(path: Path, reading: Reading) -> Iterator[Item]:
    try:
        yield from _read(path, reading)
    except MemoryError:
        raise InvalidInput(f"{path}: cannot be read: a batch is damaged, or does not fit in memory") from None


def _read(path: Path, reading: Reading) -> Iterator[Item]:
    # No memory map: rows that were read would change with the file, and a file that shrank would kill the process.
    with versions.opened(path) as file:
        refuse_packed(path, start := file.read(START_BYTES))
        size = file.seek(0, os.SEEK_END)
        is_stream = not start.startswith(FILE_START)
        opened = pa.ipc.open_stream if is_stream else pa.ipc.open_file
        file.seek(0)
        schema = opened(file).schema
        file.seek(size - len(_STREAM_END))
        if is_stream and file.read() != _STREAM_END:
            raise InvalidInput(f"{path}: the Arrow stream has no end, so it may be cut short")

        def whole() -> Iterator[pa.RecordBatch]:
            file.seek(0)
            reader = opened(file)
            yield from reader if is_stream else map(reader.get_batch, range(reader.num_record_batches))
            if is_stream and file.tell() < size:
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
