"""A corpus that is replaced once its words have been read gives no row the audio of other words."""

import pyarrow as pa
import pytest
from corpora import jsonl, parquet, wav, write
from test_parts_against_decoding import lab  # noqa: F401

import hedgerow
from hedgerow.corpus import chunks, versions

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


def described(kind):
    """A corpus of 13 clips with a file of words for each, and the names of the last two files."""
    clip, words = {
        "beside": ("{}.wav", "{}.txt"),
        "apart": ("wav/{}.wav", "txt/{}.txt"),
        "microphones": ("wav/{}_mic1.wav", "txt/{}.txt"),
        "nemo": ("{}.wav", "words_of_{}.txt"),
    }[kind]
    names = [(clip.format(f"c{n:02}"), words.format(f"c{n:02}")) for n in range(13)]
    files = {clip: wav(n) for n, (clip, _) in enumerate(names)} | {words: "old" for _, words in names}
    lines = ({"audio_filepath": clip, "text_filepath": words, "duration": 0.1} for clip, words in names)
    return files | ({"m.json": jsonl(*lines)} if kind == "nemo" else {}), *names[-1]


@pytest.fixture(params=[0, 1 << 20], ids=["two passes", "one pass"])
def passes(request, monkeypatch):
    monkeypatch.setattr("hedgerow.corpus.corpus.KEPT_BYTES", request.param)


@pytest.mark.usefixtures("passes")
@pytest.mark.parametrize("kind", ["beside", "apart", "microphones", "nemo"])
@pytest.mark.parametrize("when", ["once it is read", "after the first pass"])
@pytest.mark.parametrize("change", ["both", "the clip first", "the words go"])
def test_a_clip_and_its_own_words_are_of_one_version(lab, monkeypatch, kind, when, change):
    files, clip, words = described(kind)
    contents, is_changed = versions.contents, []

    def republish(*_):
        if not is_changed:
            is_changed.append(True)
            write(lab.folder, {clip: wav(99, 0.09)} | ({words: "newer"} if change == "both" else {}))
            if change == "the words go":
                (lab.folder / words).unlink()

    def read(path):
        data = contents(path)
        if str(path).endswith(words) and when == "once it is read":
            republish()
        return data

    monkeypatch.setattr(versions, "contents", read)
    with pytest.raises(hedgerow.SourceChanged):
        lab.load(files, on_progress=republish)
    assert not lab.store.refs() or not lab.rows()


@pytest.mark.parametrize("kind", ["beside", "apart"])
@pytest.mark.parametrize("is_new", [True, False])
def test_words_may_not_come_or_go_between_the_passes(lab, monkeypatch, kind, is_new):
    files, _, words = described(kind)
    monkeypatch.setattr("hedgerow.corpus.corpus.KEPT_BYTES", 0)
    if is_new:
        del files[words]
    with pytest.raises(hedgerow.SourceChanged):
        lab.load(
            files,
            on_progress=lambda _: (
                write(lab.folder, {words: "new"}) if is_new else (lab.folder / words).unlink(missing_ok=True)
            ),
        )
    assert not lab.rows()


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
