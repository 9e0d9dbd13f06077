"""Parquet, with audio inside it as Hugging Face writes it, or named by path.

Class labels become their names, and `audio.path` and any other fields become `audio_path` and the like.
Made-up ids start at the folder that is named first. INT96 timestamps are nanoseconds, or microseconds in a
file with a time outside the years 1677 to 2262.
"""

from __future__ import annotations

import json
import operator
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.corpus import versions
from hedgerow.corpus.chunks import CHUNK_BYTES, CHUNK_ROWS
from hedgerow.corpus.formats.clips import Finder
from hedgerow.corpus.formats.roles import Columns, Roles, columns_of, require_columns
from hedgerow.corpus.json_values import from_json, to_json
from hedgerow.corpus.model import BadRow, Chunk, Item, Opaque, Options, Problem, Reading, Unreadable
from hedgerow.corpus.names import free_name, is_audio_file
from hedgerow.corpus.packing import START_BYTES, refuse_packed
from hedgerow.corpus.stamp import Stamp
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64

_BYTES = (pa.binary(), pa.large_binary(), pa.binary_view())
_MEASURED_CHUNKS = 16


class Batches(Protocol):
    def __call__(self, names: list[str], rows: int = 0) -> Iterator[pa.RecordBatch]:
        """These columns of a file, so many rows at a time, or else as many as suit a chunk."""


def read(path: Path, reading: Reading) -> Iterator[Item]:
    import pyarrow.parquet as pq  # slow to load, and most imports do not need it

    with versions.opened(path) as stored:
        refuse_packed(path, stored.peek(START_BYTES))
        file = pq.ParquetFile(
            stored,
            buffer_size=1 << 20,
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=unit_of(path, reading.options),
        )

        def batches(names: list[str], rows: int = 0) -> Iterator[pa.RecordBatch]:
            yield from file.iter_batches(
                rows or _batch_rows(file, path, names), columns=names, use_threads=False
            )

        yield from read_columns(file.schema_arrow, file.metadata.num_rows, batches, path, reading)


def read_columns(
    schema: pa.Schema, rows: int, batches: Batches, path: Path, reading: Reading
) -> Iterator[Item]:
    """The rows of a file that has this schema. Their number matters only if pandas wrote it."""
    for name in (name for name, count in Counter(schema.names).items() if count > 1):
        raise InvalidInput(f"{path}: two columns are named {name!r}; drop or rename one")
    stamp = Stamp.decode((schema.metadata or {}).get(b"hedgerow"))
    if stamp and _is_as_exported(schema, stamp, reading):
        yield from _exported(schema, batches, stamp, path, reading)
        return
    names = [name for name in schema.names if not name.startswith("__index_level_")]
    ranges = _named_ranges(schema, rows)
    first_values = {
        **_first_values(schema, batches, names),
        **{name: each[0] for name, each in ranges.items()},
    }
    require_columns(first_values, path, reading)
    roles = Roles(first_values, path, reading, Finder([path.parent], path, reading))
    embedded = _embedded_audio(schema, roles, reading)
    roles.embedded = embedded
    if embedded and not reading.wants_audio_in(path):  # leave the bytes on disk
        place = names.index(str(roles.audio))
        kind = schema.field(roles.audio).type
        names[place : place + 1] = [f"{roles.audio}.{name}" for name in _beside_bytes(kind)]
        names = names or [str(roles.audio)]  # there is nothing else to count its rows by
    features = _features(schema)
    for lines, batch in _numbered(batches(names)):
        columns = {name: _plain(_with_names(batch[name], features.get(name))) for name in batch.schema.names}
        columns |= {name: pa.array(each[lines.start - 1 : lines.stop - 1]) for name, each in ranges.items()}
        yield from _chunk(columns, lines, path, roles, embedded)


def _named_ranges(schema: pa.Schema, rows: int) -> dict[str, range]:
    """pandas writes an index of evenly spaced integers as a note, and no column. One of another length is stale."""
    noted = (
        each for each in (schema.pandas_metadata or {}).get("index_columns", ()) if isinstance(each, dict)
    )
    found = {each["name"]: range(each["start"], each["stop"], each["step"]) for each in noted}
    return {
        str(name): each
        for name, each in found.items()
        if name not in (None, *schema.names) and len(each) == rows > 0
    }


def _batch_rows(file: Any, path: Path, names: list[str]) -> int:
    groups = map(file.metadata.row_group, range(file.num_row_groups))
    row_bytes = max((group.total_byte_size // max(1, group.num_rows) for group in groups), default=0)
    row_bytes = max(1, row_bytes, _widest_row(path, file.metadata, names) // 4)  # few rows are the widest
    return max(1, min(CHUNK_ROWS, CHUNK_BYTES // row_bytes))


def _numbered(batches: Iterator[pa.RecordBatch]) -> Iterator[tuple[range, pa.RecordBatch]]:
    first = 1
    for batch in batches:
        yield range(first, first := first + len(batch)), batch


def _widest_row(path: Path, metadata: Any, names: list[str]) -> int:
    """The bytes of a row that has the longest entry of each column, if the file's sizes count repeats only once."""
    import pyarrow.parquet as pq

    widest, starts = 0, tuple(f"{name}." for name in names)
    places = [
        at for at in range(metadata.num_columns) if f"{metadata.schema.column(at).path}.".startswith(starts)
    ]
    leaves = [metadata.schema.column(at).path for at in places]
    with versions.opened(path) as stored:
        opened = partial(pq.ParquetFile, stored, metadata=metadata, buffer_size=1 << 20, pre_buffer=False)
        file, plain = opened(read_dictionary=leaves), opened()
        for number, group in enumerate(map(metadata.row_group, range(metadata.num_row_groups))):
            size = 0
            for at in places if group.num_rows else ():
                column = group.column(at)
                longest = max(8, metadata.schema.column(at).length)
                if column.physical_type == "BYTE_ARRAY" and "DELTA_BYTE_ARRAY" in column.encodings:
                    longest = column.total_uncompressed_size  # Each value may repeat all of those before it.
                    if longest * column.num_values > CHUNK_BYTES:
                        rows = max(1, _MEASURED_CHUNKS * CHUNK_BYTES // longest)
                        batches = plain.reader.iter_batches(rows, [number], [at], False)
                        size += max((int(values.row_bytes(each[0]).max()) for each in batches), default=0)
                        continue
                elif column.physical_type == "BYTE_ARRAY" and column.has_dictionary_page:
                    longest = column.total_uncompressed_size
                    if longest * column.num_values > CHUNK_BYTES:  # its first row brings the whole dictionary
                        longest = _longest_entry(next(file.reader.iter_batches(1, [number], [at], False))[0])
                size += longest * column.num_values // group.num_rows
            widest = max(widest, size)
    return widest


def _longest_entry(column: pa.Array) -> int:
    if pa.types.is_dictionary(column.type):
        return int(values.row_bytes(column.dictionary).max(initial=0))
    if pa.types.is_struct(column.type):
        return _longest_entry(column.field(0))
    return _longest_entry(column.values) if column.type.num_fields else int(column.nbytes)


def _is_as_exported(schema: pa.Schema, stamp: Stamp, reading: Reading) -> bool:
    """Other programs keep the metadata when they add or drop columns."""
    options, written = reading.options, {"id", *map(stamp.written, stamp.types)}
    chosen = (
        reading.keys or options.id_column not in (None, "id") or options.audio_column or options.time_columns
    )
    added = set(schema.names) - written - {"text"}
    is_audio = not added or (added == {"payload"} and schema.field("payload").type in _BYTES)
    is_audio = is_audio or (added == {"audio"} and _has_field(schema.field("audio").type, "bytes"))
    return not chosen and is_audio and written <= set(schema.names)


def _has_own_text(schema: pa.Schema, batches: Batches, stamp: Stamp, names: list[str]) -> bool:
    """Whether a column `text` was added or edited. One that the export made is a copy of another."""
    if "text" in names or "text" not in schema.names:
        return False
    alike = ["id", *(stamp.written(name) for name, kind in stamp.types.items() if kind == pa.string())]
    for batch in batches([*alike, "text"]):
        alike = [name for name in alike if batch[name].to_pylist() == batch["text"].to_pylist()]
    return not alike


def _exported(
    schema: pa.Schema, batches: Batches, stamp: Stamp, path: Path, reading: Reading
) -> Iterator[Chunk]:
    stamp.settle(reading)
    names = ["id", *map(stamp.written, stamp.types)]
    audio = next((name for name in ("payload", "audio") if name in schema.names and name not in names), None)
    wanted = [audio] if audio and reading.wants_audio_in(path) else []
    added = ["text"] if _has_own_text(schema, batches, stamp, names) else []
    for lines, batch in _numbered(batches(names + added + wanted)):
        columns = {name: _as_exported(batch[stamp.written(name)], kind) for name, kind in stamp.types.items()}
        if added and "text" in columns:
            raise InvalidInput(
                f"{path}: its column 'text' was edited, and the branch's own 'text' is in "
                f"{stamp.written('text')!r}; drop or rename one of the two"
            )
        columns |= {name: _plain(batch[name]) for name in added}
        payloads: list[Any] = [audio and Unreadable("it was not read")] * len(batch)
        if wanted:
            data = batch[audio] if audio == "payload" else pc.struct_field(batch[audio], "bytes")
            payloads = [
                Opaque() if each == b"" else each and Opaque.if_text(each) for each in data.to_pylist()
            ]
        yield Chunk(
            pa.table({"id": batch["id"].cast(pa.string())} | columns), payloads, str(path), list(lines)
        )


def _as_exported(column: pa.Array, kind: pa.DataType) -> pa.Array:
    """Parquet has no times in seconds. A column that was edited, so that its old type would change it, stays."""
    if column.type == kind:
        return column
    with suppress(
        ValueError, pa.ArrowException
    ):  # Arrow's own cast breaks nested columns that have a null type
        found = values.canonical(column)
        wanted = kind
        if _has_no_other_extension(
            found.type, kind
        ):  # A tensor whose items change type is read as a flat list.
            wanted, bare = values.bare_type(kind), values.bare_type(found.type)
            found = found if bare == found.type else found.view(bare)
        cells = to_json(found)
        if repr(to_json(restored := from_json(cells, wanted))) == repr(cells):
            return restored if wanted == kind else restored.view(kind)
    return _plain(column)


def _has_no_other_extension(found: pa.DataType, kind: pa.DataType) -> bool:
    """Whether each extension in `found` is at the same place in `kind`."""
    if isinstance(found, pa.BaseExtensionType):
        return bool(found == kind)
    kind = getattr(kind, "storage_type", kind)
    fields = range(min(found.num_fields, kind.num_fields))
    return all(_has_no_other_extension(found.field(at).type, kind.field(at).type) for at in fields)


def holds_audio(path: str) -> bool:
    import pyarrow.parquet as pq

    schema = pq.read_schema(path)
    return any(_has_field(field.type, "bytes") or field.name == "payload" for field in schema)


def _first_values(schema: pa.Schema, batches: Batches, names: list[str]) -> Columns:
    """Enough to tell which column is the audio, without reading any."""
    texts = [name for name in names if schema.field(name).type in (pa.string(), pa.large_string())]
    first = next(batches(texts, 20), None) if texts else None
    columns = columns_of(names, first.to_pylist() if first else [])
    features = _features(schema)
    for name in names:
        if (
            _has_field(schema.field(name).type, "bytes")
            and features.get(name, {}).get("_type", "Audio") == "Audio"
        ):
            columns[name] = {"bytes": None}
    return columns


def _has_field(kind: pa.DataType, name: str) -> bool:
    return bool(pa.types.is_struct(kind) and kind.get_field_index(name) >= 0)


def _beside_bytes(kind: pa.DataType) -> list[str]:
    return [name for name in kind.names if name != "bytes"] if pa.types.is_struct(kind) else []


def _embedded_audio(schema: pa.Schema, roles: Roles, reading: Reading) -> bool:
    if roles.audio is None:
        return False
    kind = schema.field(roles.audio).type
    if _has_field(kind, "bytes") or kind in _BYTES:
        return True
    items = kind.value_type if pa.types.is_list(kind) or pa.types.is_large_list(kind) else kind
    if _has_field(kind, "array") or pa.types.is_floating(items) or pa.types.is_integer(items):
        reading.note(f"{roles.audio!r} holds decoded samples, not a file's bytes, so it stays a column")
        roles.audio = roles.times = None
    return False


def _features(schema: pa.Schema) -> dict[str, dict[str, Any]]:
    try:
        features = json.loads(schema.metadata[b"huggingface"])["info"]["features"]
        return {name: _as_feature(feature) for name, feature in features.items()}
    except (TypeError, KeyError, ValueError, AttributeError):
        return {}


def _as_feature(written: Any) -> dict[str, Any]:
    """Older files write the feature of a list as a list."""
    if isinstance(written, list) and written:
        return {"feature": written[0]}
    return written if isinstance(written, dict) else {}


def _with_names(column: pa.Array, feature: Any) -> pa.Array:
    """Turns class labels into their names, at any depth. A column that has none is returned itself."""
    kind, feature = column.type, _as_feature(feature)
    if pa.types.is_integer(kind):
        if feature.get("_type") != "ClassLabel" or not isinstance(feature.get("names"), list):
            return column
        names = pa.array(list(map(str, feature["names"])), pa.string())
        return names.take(pc.if_else(pc.less(column, 0), None, column))  # -1 is "no label"
    if pa.types.is_struct(kind):
        if feature.get("_type") == "Sequence" and isinstance(feature.get("feature"), dict):
            feature = {
                name: [each] for name, each in feature["feature"].items()
            }  # stored as an object of lists
        fields = column.flatten()
        named = list(map(_with_names, fields, map(feature.get, kind.names)))
        if all(map(operator.is_, fields, named)):
            return column
        return pa.StructArray.from_arrays(named, kind.names, mask=column.is_null())
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind):
        items = column.flatten()
        if (labels := _with_names(items, feature.get("feature"))) is not items:
            ends = pa.array(
                accumulate(pc.list_value_length(column).fill_null(0).to_pylist(), initial=0), pa.int32()
            )
            return pa.ListArray.from_arrays(ends, labels, mask=column.is_null())
    return column


def _plain(column: pa.Array) -> pa.Array:
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    return column.cast(pa.string()) if column.type in (pa.large_string(), pa.string_view()) else column


def _is_called_audio(record: dict[str, Any], roles: Roles) -> bool:
    """A column `payload` may hold any bytes, unless its row names them as an audio file."""
    return roles.audio != "payload" or any(
        isinstance(it, str) and is_audio_file(it) for it in record.values()
    )


def _chunk(
    columns: dict[str, pa.Array], lines: range, path: Path, roles: Roles, embedded: bool
) -> Iterator[Item]:
    recordings: list[Any] = [None] * len(lines)
    kept, file = dict(columns), str(path)
    if embedded and roles.audio:
        data = kept.pop(roles.audio, pa.nulls(len(lines)))
        columns[roles.audio] = pa.nulls(len(lines))
        for name in _beside_bytes(data.type):
            field = _plain(pc.struct_field(data, [name]))
            if name == "path":
                field = columns[roles.audio] = field.cast(pa.string())
            kept[free_name(f"{roles.audio}_{name}", kept.keys() | columns.keys())] = field
        if pa.types.is_struct(data.type):
            data = pc.struct_field(data, "bytes") if _has_field(data.type, "bytes") else pa.nulls(len(lines))
        recordings = data.to_pylist()
        if roles.id == roles.audio:  # with no path either, its place is all that names a row
            places = pa.array([f"{roles.folder}{path.stem}/{line - 1}" for line in lines])
            paths = columns[roles.audio].cast(pa.string())
            columns[roles.audio] = pc.if_else(pc.not_equal(paths, "").fill_null(False), paths, places)
    ids = columns[str(roles.id)]
    if _has_field(ids.type, "path"):
        columns[str(roles.id)] = pc.struct_field(ids, "path")
    elif pa.types.is_floating(ids.type) or pa.types.is_binary(ids.type):
        raise InvalidInput(
            f"{file}: the id column {roles.id!r} is {ids.type}, not text; name another with --id-column"
        )
    if roles.id != roles.audio and not pa.types.is_struct(ids.type):
        del kept[str(roles.id)]
    timing = (*roles.times.candidates, *roles.times.unused, "payload_start") if roles.times else ()
    needed = {roles.id, roles.audio, *timing}
    records = pa.table({name: column for name, column in columns.items() if name in needed}).to_pylist()
    rows = []
    for record, line, recording in zip(records, lines, recordings, strict=True):
        try:
            if recording and not _is_called_audio(record, roles):
                recording = Opaque.if_text(recording)
            rows.append(roles.row(record, line, recording))
        except BadRow as error:
            yield Problem(file, line, str(error))
    places = pa.array([row.line - lines.start for row in rows], pa.int64())
    cells = [column if len(rows) == len(lines) else column.take(places) for column in kept.values()]
    table = pa.table([pa.array([row.id for row in rows], pa.string()), *cells], ["id", *kept])
    yield Chunk(table, [row.audio for row in rows], file, [row.line for row in rows])


# ------------------------------------------------------------------------------------------------------------
# Parquet's old timestamps, as Spark and Hive write them. Arrow reads them as nanoseconds, which end in 2262.

_MOST_MICROSECONDS = 2**63 // 1000


def unit_of(path: Path, options: Options) -> str:
    """Nanoseconds if they hold every value, and else microseconds."""
    import pyarrow.parquet as pq

    distant = fine = ""
    with versions.opened(path) as stored:
        schema = pq.read_metadata(stored).schema
    for at, leaf in enumerate(map(schema.column, range(len(schema)))):
        name = leaf.path if leaf.path == leaf.name else leaf.path.partition(".")[0]
        if leaf.physical_type != "INT96" or options.types.get(name) == "skip":
            continue
        for micro, nano in zip(_ticks(path, at, "us"), _ticks(path, at, "ns"), strict=True):
            distant = name if (np.abs(micro) >= _MOST_MICROSECONDS).any() else distant
            fine = name if (micro * 1000 != nano).any() else fine  # Both wrap around alike.
    if distant and fine:
        raise InvalidInput(
            f"{path}: {distant!r} has times beyond the years 1677 to 2262 and {fine!r} has nanoseconds, "
            f"and no unit holds both; save it in microseconds, or use --type {distant}=skip"
        )
    return "us" if distant else "ns"


def _ticks(path: Path, leaf: int, unit: str) -> Iterator[I64]:
    import pyarrow.parquet as pq

    with (
        versions.opened(path) as stored,
        pq.ParquetFile(stored, buffer_size=1 << 20, coerce_int96_timestamp_unit=unit) as file,
    ):
        for batch in file.reader.iter_batches(CHUNK_ROWS, range(file.num_row_groups), [leaf], False):
            column = batch[0]
            while column.type.num_fields:
                column = column.flatten()[0] if pa.types.is_struct(column.type) else column.flatten()
            yield column.drop_null().view(pa.int64()).to_numpy()
