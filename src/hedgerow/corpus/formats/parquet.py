"""Parquet, with audio inside it as Hugging Face writes it, or named by path."""

from __future__ import annotations

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.corpus.chunks import CHUNK_BYTES, CHUNK_ROWS
from hedgerow.corpus.formats.roles import Roles, require_columns
from hedgerow.corpus.locate import Locator
from hedgerow.corpus.model import BadRow, Chunk, Item, Problem, Reading
from hedgerow.errors import InvalidInput


def read(path: Path, reading: Reading) -> Iterator[Item]:
    import pyarrow.parquet as pq  # slow to load, and most imports do not need it

    with pq.ParquetFile(path, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True) as file:
        schema = file.schema_arrow
        names = [name for name in schema.names if not name.startswith("__index_level_")]
        require_columns(names, path, reading)
        roles = Roles(names, path, reading, Locator([path.parent], reading.options))
        embedded = _embedded_audio(schema, roles, reading)
        if embedded and not reading.wants_audio_in(path):  # leave the bytes on disk
            place = names.index(str(roles.audio))
            kind = schema.field(roles.audio).type
            names[place : place + 1] = [f"{roles.audio}.path"] if _has_field(kind, "path") else []
        groups = map(file.metadata.row_group, range(file.num_row_groups))
        row_bytes = max((group.total_byte_size // max(1, group.num_rows) for group in groups), default=0)
        batch_rows = max(1, min(CHUNK_ROWS, CHUNK_BYTES // max(1, row_bytes)))
        labels, first = _class_labels(schema), 1
        for batch in file.iter_batches(batch_rows, columns=names, use_threads=False):
            columns = {name: _plain(batch[name], labels.get(name)) for name in batch.schema.names}
            yield from _chunk(columns, range(first, first + len(batch)), str(path), roles, embedded)
            first += len(batch)


def _has_field(kind: pa.DataType, name: str) -> bool:
    return bool(pa.types.is_struct(kind) and kind.get_field_index(name) >= 0)


def _embedded_audio(schema: pa.Schema, roles: Roles, reading: Reading) -> bool:
    if roles.audio is None:
        return False
    kind = schema.field(roles.audio).type
    if _has_field(kind, "bytes") or kind in (pa.binary(), pa.large_binary(), pa.binary_view()):
        return True
    values = kind.value_type if pa.types.is_list(kind) or pa.types.is_large_list(kind) else kind
    if _has_field(kind, "array") or pa.types.is_floating(values) or pa.types.is_integer(values):
        reading.note(f"{roles.audio!r} holds decoded samples, not a file's bytes, so it stays a column")
        roles.audio = roles.start = None
    return False


def _class_labels(schema: pa.Schema) -> dict[str, list[str]]:
    try:
        features = json.loads(schema.metadata[b"huggingface"])["info"]["features"]
        return {
            name: list(map(str, feature["names"]))
            for name, feature in features.items()
            if isinstance(feature, dict) and feature.get("_type") == "ClassLabel"
        }
    except (TypeError, KeyError, ValueError, AttributeError):
        return {}


def _plain(column: pa.Array, labels: list[str] | None) -> pa.Array:
    if labels is not None and pa.types.is_integer(column.type):  # -1 is "no label"
        return pa.array(labels, pa.string()).take(pc.if_else(pc.less(column, 0), None, column))
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    return column.cast(pa.string()) if column.type in (pa.large_string(), pa.string_view()) else column


def _chunk(
    columns: dict[str, pa.Array], lines: range, file: str, roles: Roles, embedded: bool
) -> Iterator[Item]:
    recordings: list[Any] = [None] * len(lines)
    kept = dict(columns)
    if embedded and roles.audio:
        data = kept.pop(roles.audio, pa.nulls(len(lines)))
        columns[roles.audio] = pa.nulls(len(lines))
        if _has_field(data.type, "path"):
            columns[roles.audio] = kept[f"{roles.audio}_path"] = pc.struct_field(data, "path").cast(
                pa.string()
            )
        if pa.types.is_struct(data.type):
            data = pc.struct_field(data, "bytes") if _has_field(data.type, "bytes") else pa.nulls(len(lines))
        recordings = data.to_pylist()
    ids = columns[str(roles.id)]
    if _has_field(ids.type, "path"):
        columns[str(roles.id)] = pc.struct_field(ids, "path")
    elif pa.types.is_floating(ids.type) or pa.types.is_binary(ids.type):
        raise InvalidInput(
            f"{file}: the id column {roles.id!r} is {ids.type}, not text; name another with --id-column"
        )
    if roles.id != roles.audio and not pa.types.is_struct(ids.type):
        del kept[str(roles.id)]
    needed = {roles.id, roles.audio, *([roles.start, "duration", "end"] if roles.start else [])}
    records = pa.table({name: column for name, column in columns.items() if name in needed}).to_pylist()
    rows = []
    for record, line, recording in zip(records, lines, recordings, strict=True):
        try:
            rows.append(roles.row(record, line, recording))
        except BadRow as error:
            yield Problem(file, line, str(error))
    places = pa.array([row.line - lines.start for row in rows], pa.int64())
    values = [column if len(rows) == len(lines) else column.take(places) for column in kept.values()]
    table = pa.table([pa.array([row.id for row in rows], pa.string()), *values], ["id", *kept])
    yield Chunk(table, [row.audio for row in rows], file, [row.line for row in rows])
