"""The export formats. No file's path is ever taken from an id as it stands."""

from __future__ import annotations

import gzip
import io
import json
import re
import tarfile
from collections.abc import Callable, Iterator
from itertools import chain, groupby
from pathlib import Path
from typing import Any

import msgspec
import pyarrow as pa

from hedgerow.corpus import sound
from hedgerow.corpus.model import BadRow, Problem, Tally
from hedgerow.corpus.names import TRANSCRIPT_COLUMNS
from hedgerow.errors import InvalidInput

CLIPS_PER_FOLDER = 1000
ROW_GROUP_BYTES = 32 << 20

Batches = Iterator[pa.RecordBatch]
Sample = dict[str, Any]


class Output:
    """The export's folder. Shards and manifests are named last, so a killed run never looks complete."""

    def __init__(self, folder: Path, shard_bytes: int, tally: Tally) -> None:
        self.folder, self.shard_bytes, self.tally = folder, shard_bytes, tally
        self._names: list[str] = []
        self._clips = 0

    def file(self, name: str) -> Path:
        self._names.append(name)
        return self.folder / f".{name}.partial"

    def clip(self, sample: str, data: bytes) -> str:
        """Saves audio and returns its path within the folder. Its number makes that unique."""
        folder, number = divmod(self._clips, CLIPS_PER_FOLDER)
        if number == 0:
            (self.folder / f"audio/{folder:05}").mkdir(parents=True)
        self._clips += 1
        name = re.sub(r"[^A-Za-z0-9_-]+", "_", sample)[:100]
        path = f"audio/{folder:05}/{number:03}-{name}.{sound.suffix_of(data) or 'bin'}"
        with open(f"{self.folder}/{path}", "xb") as file:
            file.write(data)
        return path

    def publish(self) -> None:
        for name in self._names:
            (self.folder / f".{name}.partial").rename(self.folder / name)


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
    return chain.from_iterable(batch.to_pylist() for batch in batches)


def _json(value: object) -> bytes:
    """Bytes become base64 and times ISO 8601. NaN stays NaN, as Python's own readers expect."""
    return json.dumps(value, ensure_ascii=False, default=msgspec.to_builtins).encode()


def _write_parquet(schema: pa.Schema, batches: Batches, output: Output) -> None:
    import pyarrow.parquet as pq

    first = next(batches, pa.record_batch([pa.nulls(0, t) for t in schema.types], schema=schema))
    payloads = first["payload"].drop_null() if "payload" in schema.names else []
    as_audio = len(payloads) > 0 and "audio" not in schema.names and sound.suffix_of(payloads[0].as_py())

    def convert(table: pa.Table) -> pa.Table:
        if not as_audio:
            return table
        data = table["payload"].combine_chunks()
        audio = pa.StructArray.from_arrays(
            [data, pa.nulls(len(data), pa.string())], ["bytes", "path"], mask=data.is_null()
        )
        features = json.dumps({"info": {"features": {"audio": {"_type": "Audio"}}}})
        table = table.set_column(schema.names.index("payload"), "audio", audio)
        return table.replace_schema_metadata({"huggingface": features})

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


def _write_webdataset(_: pa.Schema, batches: Batches, output: Output) -> None:
    for number, shard in _runs(batches, output.shard_bytes):
        with tarfile.open(output.file(f"shard-{number:05}.tar"), "w") as tar:
            for sample in _samples(shard):
                payload = sample.pop("payload", None)
                members = {} if payload is None else {sound.suffix_of(payload) or "payload": payload}
                key = re.sub(r"^_|[^\w=+@,-]", _percent_escape, sample["id"])
                for suffix, data in (members | {"json": _json(sample)}).items():
                    info = tarfile.TarInfo(f"{key}.{suffix}")
                    info.size = len(data)
                    tar.addfile(info, io.BytesIO(data))


def _percent_escape(match: re.Match[str]) -> str:
    return "".join(f"%{byte:02X}" for byte in match[0].encode())


def _write_lines(file: Any, batches: Batches, output: Output, describe: Callable[..., Sample]) -> None:
    for sample in _samples(batches):
        try:
            if (payload := sample.pop("payload")) is None:
                raise BadRow("it has no payload")
            present = {name: value for name, value in sample.items() if value is not None}
            file.write(_json(describe(present, payload, output)) + b"\n")
        except BadRow as error:
            output.tally.leave_out(Problem(str(output.folder), 0, str(error), sample["id"]))


def _transcript(sample: Sample) -> str | None:
    return next((sample[name] for name in TRANSCRIPT_COLUMNS if isinstance(sample.get(name), str)), None)


def _span(sample: Sample, seconds: float) -> tuple[float, float]:
    """Where the sample is within its payload, which is all of it unless recordings were imported uncut."""
    if (start := sample.pop("payload_start", None)) is None:
        return 0.0, seconds
    end = min(sample.get("end", seconds) if "duration" not in sample else start + sample["duration"], seconds)
    if end <= start:
        raise BadRow(f"it starts at {start:g} s, and its audio lasts {seconds:g} s")
    return start, round(end - start, 9)


def _nemo_line(sample: Sample, payload: bytes, output: Output) -> Sample:
    try:
        seconds = sound.shape_of(payload).seconds
    except BadRow:
        if not isinstance(sample.get("duration"), float) or sound.suffix_of(payload) is None:
            raise
        seconds = sample.get("payload_start", 0.0) + sample["duration"]
    offset = {"offset": sample["payload_start"]} if "payload_start" in sample else {}
    line = offset | {"duration": _span(sample, seconds)[1]}
    sample.pop("duration", None)
    if (transcript := _transcript(sample)) is not None:
        line["text"] = transcript
    # These describe the corpus that the sample came from, and NeMo would apply them to the new files.
    moved = ("audio_filepath", "offset", "shard_id", "text_filepath")
    rest = {f"source_{name}" if name in moved else name: value for name, value in sample.items()}
    return {"audio_filepath": output.clip(sample["id"], payload)} | rest | line


def _lhotse_cut(sample: Sample, payload: bytes, output: Output) -> Sample:
    shape, name = sound.shape_of(payload), sample.pop("id")
    start, duration = _span(sample, shape.seconds)
    channels = list(range(shape.channels))
    place = {"recording_id": name, "channel": channels if shape.channels > 1 else 0}
    if _is_lhotse(supervisions := sample.get("supervisions", False)):
        del sample["supervisions"]
        supervisions = [_supervision(one) | place for one in supervisions]
    else:
        whole = {"id": name, "start": 0.0, "duration": duration, "text": _transcript(sample)}
        whole["speaker"] = sample.get("speaker", sample.get("speaker_id", sample.get("client_id")))
        whole["language"] = sample.get("language", sample.get("lang", sample.get("locale")))
        supervisions = [_supervision(whole | {"gender": sample.get("gender")}) | place]
    source = {"type": "file", "channels": channels, "source": f"{output.folder}/{output.clip(name, payload)}"}
    recording = {"id": name, "sources": [source], "sampling_rate": shape.rate, "num_samples": shape.frames}
    return {
        "id": name,
        "start": start,
        "duration": duration,
        "channel": place["channel"],
        "supervisions": supervisions,
        "recording": recording | {"duration": shape.seconds, "channel_ids": channels},
        # Lhotse takes some dicts among custom fields for manifests, so nested objects go as JSON text.
        "custom": {
            key: _json(value).decode() if isinstance(value, dict) else value for key, value in sample.items()
        },
        "type": "MultiCut" if shape.channels > 1 else "MonoCut",
    }


def _is_lhotse(supervisions: object) -> bool:
    return isinstance(supervisions, list) and all(
        isinstance(one, dict) and {"recording_id", "alignment", "custom"} <= one.keys()
        for one in supervisions
    )


def _supervision(columns: Sample) -> Sample:
    present = ((name, value) for name, value in columns.items() if value is not None)
    return {name: json.loads(value) if name in ("alignment", "custom") else value for name, value in present}


def _write_nemo(_: pa.Schema, batches: Batches, output: Output) -> None:
    with output.file("manifest.jsonl").open("wb") as file:
        _write_lines(file, batches, output, _nemo_line)


def _write_lhotse(_: pa.Schema, batches: Batches, output: Output) -> None:
    with gzip.GzipFile(output.file("cuts.jsonl.gz"), "wb", compresslevel=4, mtime=0) as file:
        _write_lines(file, batches, output, _lhotse_cut)


WRITERS: dict[str, Callable[[pa.Schema, Batches, Output], None]] = {
    "parquet": _write_parquet,
    "webdataset": _write_webdataset,
    "lhotse": _write_lhotse,
    "nemo": _write_nemo,
}
