"""The export formats. No file's path is ever taken from an id as it stands."""

from __future__ import annotations

import gzip
import io
import json
import re
import tarfile
from collections.abc import Callable, Iterator
from itertools import chain, groupby
from typing import Any

import pyarrow as pa

from hedgerow.corpus import sound, stamp
from hedgerow.corpus.json_values import to_json
from hedgerow.corpus.manifests import NEMO_KEYS, Manifest, Sample, lhotse_cut, nemo_line
from hedgerow.corpus.model import BadRow, Problem
from hedgerow.corpus.output import Output
from hedgerow.corpus.stamp import Stamp
from hedgerow.errors import InvalidInput
from hedgerow.values import bare_type

ROW_GROUP_BYTES = 32 << 20

Batches = Iterator[pa.RecordBatch]


def _runs(batches: Batches, size: int) -> Iterator[tuple[int, Batches]]:
    """Numbered runs of batches, of about `size` bytes each."""
    number = used = 0

    def run_of(batch: pa.RecordBatch) -> int:
        nonlocal number, used
        if used >= size:
            number, used = number + 1, 0
        used += batch.nbytes
        return number

    return groupby(batches, run_of)


def _samples(batches: Batches) -> Iterator[Sample]:
    for batch in batches:
        names = batch.schema.names
        columns = [batch[name].to_pylist() if name == "payload" else to_json(batch[name]) for name in names]
        yield from (dict(zip(names, row, strict=True)) for row in zip(*columns, strict=True))


def _json(value: object) -> bytes:
    """NaN stays NaN, as Python's own readers expect."""
    return json.dumps(value, ensure_ascii=False).encode()


def _has_size_zero(kind: pa.DataType) -> bool:
    if pa.types.is_fixed_size_list(kind) and not kind.list_size:
        return True
    return any(_has_size_zero(kind.field(at).type) for at in range(kind.num_fields))


def _write_parquet(schema: pa.Schema, batches: Batches, output: Output) -> None:
    import pyarrow.parquet as pq

    for field in schema:
        try:
            if _has_size_zero(bare_type(field.type)):  # It would be written, and never be read.
                raise pa.ArrowInvalid("it has a list or tensor whose fixed size is 0")
            pq.write_table(pa.Table.from_batches([], pa.schema([field])), pa.MockOutputStream())
        except (OSError, pa.ArrowException) as error:
            raise InvalidInput(
                f"Parquet cannot hold the column {field.name!r}; choose others with --column: {error}"
            ) from None
        if not _suits_datasets(field.type):
            output.tally.report.notes.append(
                f"Hugging Face's datasets cannot load the column {field.name!r}, which is {field.type}: "
                "for it, choose others with --column"
            )
    first = next(batches, pa.record_batch([pa.nulls(0, t) for t in schema.types], schema=schema))
    as_audio = output.has_audio()
    text = output.text_column if output.text_column != "text" else None
    marks = Stamp.of(schema, ["audio"] * as_audio + ["text"] * bool(text))
    metadata = {"hedgerow": marks.encode()}
    if as_audio:
        metadata["huggingface"] = _json({"info": {"features": {"audio": {"_type": "Audio"}}}})

    def convert(table: pa.Table) -> pa.Table:
        table = table.rename_columns(list(map(marks.written, schema.names)))
        if text:
            table = table.append_column("text", table[marks.written(text)])
        if as_audio:
            data = table["payload"].combine_chunks()
            audio = pa.StructArray.from_arrays(
                [data, pa.nulls(len(data), pa.string())], ["bytes", "path"], mask=data.is_null()
            )
            table = table.set_column(schema.names.index("payload"), "audio", audio)
        return table.replace_schema_metadata(metadata)

    try:
        for number, shard in _runs(chain([first], batches), output.shard_bytes):
            path = output.file(f"part-{number:05}.parquet")
            # Pages are only cut between write batches, and a reader holds a whole page.
            with pq.ParquetWriter(
                path, convert(pa.Table.from_batches([], schema)).schema, write_batch_size=32
            ) as writer:
                for _, group in _runs(shard, ROW_GROUP_BYTES):
                    writer.write_table(convert(pa.Table.from_batches(list(group))))
    except pa.ArrowNotImplementedError as error:
        raise InvalidInput(f"Parquet cannot hold a column; choose others with --column: {error}") from None


def _suits_datasets(type: pa.DataType) -> bool:
    if isinstance(type, pa.BaseExtensionType):
        return bool(type.extension_name == "arrow.json" or type.extension_name.startswith("datasets."))
    if pa.types.is_map(type):
        return False
    if pa.types.is_decimal(type):
        return bool(type.bit_width >= 128)
    return all(_suits_datasets(type.field(at).type) for at in range(type.num_fields))


def _write_webdataset(schema: pa.Schema, batches: Batches, output: Output) -> None:
    header = {"comment": Stamp.of(schema, ()).encode().decode()}  # which every tar reader passes over
    if (first := next(filter(len, batches), None)) is None:
        tarfile.open(
            output.file("shard-00000.tar"), "w"
        ).close()  # Python reads no header that nothing follows.
        return
    for number, shard in _runs(chain([first], batches), output.shard_bytes):
        with tarfile.open(output.file(f"shard-{number:05}.tar"), "w", pax_headers=header) as tar:
            for sample in _samples(shard):
                payload = sample.pop("payload", None)
                members = {} if payload is None else {sound.suffix_of(payload) or "payload": payload}
                if output.text_column and sample[output.text_column] is not None:
                    members["txt"] = sample[output.text_column].encode()
                key = re.sub(r"^_|[^\w=+@,-]", _percent_escape, sample["id"])
                for suffix, data in (members | {"json": _json(sample)}).items():
                    info = tarfile.TarInfo(f"{key}.{suffix}")
                    info.size = len(data)
                    tar.addfile(info, io.BytesIO(data))


def _percent_escape(match: re.Match[str]) -> str:
    return "".join(f"%{byte:02X}" for byte in match[0].encode())


def _write_lines(
    file: Any, batches: Batches, output: Output, manifest: Manifest, describe: Callable[..., Sample]
) -> None:
    for sample in _samples(batches):
        name, payload = sample["id"], sample.pop("payload")
        try:
            if payload is None:
                raise BadRow("it has no payload")
            present = {column: value for column, value in sample.items() if value is not None}
            file.write(_json(describe(present, payload, manifest)) + b"\n")
        except BadRow as error:
            output.tally.leave_out(Problem(str(output.folder), 0, str(error), name))


def _write_nemo(schema: pa.Schema, batches: Batches, output: Output) -> None:
    texts = output.texts
    marks = Stamp.of(schema, NEMO_KEYS if texts == ["text"] else (*NEMO_KEYS, "text"))
    beside, path = map(output.file, (stamp.file_name("manifest.jsonl"), "manifest.jsonl"))
    with path.open("wb") as file:
        _write_lines(
            file,
            batches,
            output,
            Manifest(marks, texts, output.text_column, output.clip, output.tally.report.notes),
            nemo_line,
        )
    beside.write_bytes(marks.encode(path))


def _write_lhotse(schema: pa.Schema, batches: Batches, output: Output) -> None:
    def save(sample: str, data: bytes) -> str:
        return f"{output.folder}/{output.clip(sample, data)}"

    manifest = Manifest(
        Stamp.of(schema, ["supervisions"]), output.texts, output.text_column, save, output.tally.report.notes
    )
    beside, path = map(output.file, (stamp.file_name("cuts.jsonl.gz"), "cuts.jsonl.gz"))
    with gzip.GzipFile(path, "wb", compresslevel=4, mtime=0) as file:
        _write_lines(file, batches, output, manifest, lhotse_cut)
    beside.write_bytes(manifest.stamp.encode(path))


WRITERS: dict[str, Callable[[pa.Schema, Batches, Output], None]] = {
    "parquet": _write_parquet,
    "webdataset": _write_webdataset,
    "lhotse": _write_lhotse,
    "nemo": _write_nemo,
}
