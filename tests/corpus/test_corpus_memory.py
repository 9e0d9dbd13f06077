"""What an import holds at once is bounded in bytes, whatever the size of a clip."""

import pytest
from corpora import parquet, write

from hedgerow.corpus import Options, payloads, writes
from hedgerow.corpus.formats import parquet as reader
from hedgerow.corpus.model import Reading


@pytest.mark.parametrize("shape", [lambda data: data, lambda data: {"path": "a", "bytes": data}])
def test_a_value_that_parquet_stores_once_is_read_a_few_rows_at_a_time(tmp_path, monkeypatch, shape):
    monkeypatch.setattr(reader, "CHUNK_BYTES", 100_000)
    clips = [shape(b"small")] * 100 + [shape(bytes(50_000))] * 400
    write(tmp_path, {"t.parquet": parquet(id=list(range(500)), audio=clips)})
    chunks = list(reader.read(tmp_path / "t.parquet", Reading(Options(), tmp_path, {}, final=True)))
    assert sum(map(len, chunks)) == 500
    assert max(sum(map(len, chunk.audio)) for chunk in chunks) <= 400_000


@pytest.mark.parametrize("has_parts", [False, True])
def test_large_recordings_are_not_read_ahead_of_the_writes(lab, monkeypatch, has_parts):
    for module, name in (payloads, "PIECE"), (payloads, "LARGE"), (writes, "BATCH"):
        monkeypatch.setattr(module, f"{name}_BYTES", 1000, raising=False)
    monkeypatch.setattr(writes, "BYTES_AT_ONCE", 1000, raising=False)
    read, ahead, original = [], [], payloads._read
    monkeypatch.setattr(payloads, "_read", lambda source: read.append(source) or original(source))
    files = {f"{n}.wav": bytes(2000) for n in range(30)}
    if has_parts:
        files["t.csv"] = "id,audio,start,end\n" + "".join(f"u{n},{n}.wav,0.01,0.02\n" for n in range(30))
    rows = lab.load(
        files, whole_recordings=has_parts, on_progress=lambda report: ahead.append(len(read) - report.done)
    )
    assert len(rows) == 30
    assert max(ahead) == 0
