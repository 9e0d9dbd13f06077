"""A corpus that is replaced once its words have been read gives no row the audio of other words."""

import pyarrow as pa
import pytest
from corpora import parquet, wav, write
from test_parts_against_decoding import lab  # noqa: F401

import hedgerow
from hedgerow.corpus import chunks

# ruff: noqa: F811
WORDS = {
    "table": lambda text: {"t.csv": f"path,text\nz.wav,{text}\n"},
    "kaldi": lambda text: {"wav.scp": "z z.wav\n", "text": f"z {text}\n"},
    "sidecars": lambda text: {"z.txt": text},
}


@pytest.mark.parametrize("kind", WORDS)
def test_the_import_stops(lab, kind):
    old, new = WORDS[kind]("one") | {"z.wav": wav(1)}, WORDS[kind]("another") | {"z.wav": wav(2)}
    for n in range(12 * (kind == "sidecars")):
        old |= {f"{n}.wav": wav(3 + n), f"{n}.txt": "same"}
    changed = {name: data for name, data in new.items() if data != old[name]}
    with pytest.raises(hedgerow.SourceChanged):
        lab.load(old, on_progress=lambda _: write(lab.folder, changed))
    assert not lab.rows()
    assert "another" in [row["text"] for row in lab.load({}).values()]


def table(name, shift):
    count = 12
    columns = {
        "id": [f"r{n}" for n in range(count)],
        "text": [f"{(n + shift) % count:02}" for n in range(count)],
        "audio": [wav((n + shift) % count) for n in range(count)],
    }
    if name.endswith(".parquet"):
        return parquet(**columns)
    rows, sink = pa.table(columns), pa.BufferOutputStream()
    with (pa.ipc.new_stream if name.endswith(".arrow") else pa.ipc.new_file)(sink, rows.schema) as writer:
        writer.write_table(rows, 1)
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize("is_whole", [True, False])
@pytest.mark.parametrize("name", ["t.arrow", "t.feather", "t.parquet"])
def test_a_table_that_is_overwritten_in_place_changes_no_row_that_was_read(lab, monkeypatch, name, is_whole):
    from_file = chunks.chunks

    def overwritten(items, path, reading, *rest):
        for item in from_file(items, path, reading, *rest):
            yield item
            if reading.final:
                path.write_bytes(table(name, 1) if is_whole else b"")
                seen.append(item.table["text"].to_pylist())

    seen = []
    monkeypatch.setattr("hedgerow.corpus.corpus.chunks", overwritten)
    monkeypatch.setattr("hedgerow.corpus.corpus.KEPT_BYTES", 0)
    monkeypatch.setattr("hedgerow.corpus.formats.parquet.CHUNK_ROWS", 1)
    with pytest.raises(hedgerow.SourceChanged):
        lab.load({name: table(name, 0)}, name)
    assert seen == [["00"]]
