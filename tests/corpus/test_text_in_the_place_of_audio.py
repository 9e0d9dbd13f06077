"""What a failed download leaves under a clip's name is reported, and any other clip of unknown length is named."""

import random

import pytest
from corpora import Lab, jsonl, parquet, tar, wav
from simulated_sources import Bucket

from hedgerow import InvalidInput
from hedgerow.client.admin import links
from hedgerow.corpus import export_snapshot, import_corpus
from hedgerow.corpus.packing import kind_of_text

POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"0" * 64 + b"\nsize 1644\n"
TEXTS = [
    (POINTER, "git lfs pull"),
    (POINTER.replace(b"\n", b"\r\n"), "git lfs pull"),
    (b"<!DOCTYPE html><title>404</title>", "HTML"),
    (b"\r\n\r\n<HTML>\n<p>Acc\xe8s refus\xe9" + b" " * 9000, "HTML"),
    ("<html>gone</html>".encode("utf-16"), "HTML"),
    (b'\xef\xbb\xbf<?xml version="1.0"?><Error/>', "XML"),
    (b"<Error><Code>AccessDenied</Code></Error>", "XML"),
    (b'{\n  "error": "Invalid token"\n}', "JSON"),
    (b'[{"message": "Not Found"}]', "JSON"),
    (b"[]", "JSON"),
    (b"{ }\n", "JSON"),
    (b"\r\n" * 900 + b"<html>", "HTML"),
]
GOOD = wav(1)


def loose(bad):
    return {"a.wav": GOOD, "b.WAV": bad}


def packed(bad):
    return tar(*loose(bad).items())


def nemo(**more):
    return jsonl(*({"audio_filepath": name, "duration": 0.1, **more} for name in loose(b"")))


def in_zip(bad):
    table = f"id,audio\na,z.zip:0:{len(GOOD)}\nb,z.zip:{len(GOOD)}:{len(bad)}\n"
    return {"t.csv": table, "z.zip": GOOD + bad}


TABLE, PARTS = "id,path\na,a.wav\nb,b.WAV\n", "id,path,start,end\na,a.wav,0.0,0.1\nb,b.WAV,0.0,0.1\n"
LAYOUTS = {
    "folder": loose,
    "table": lambda bad: {"t.csv": TABLE} | loose(bad),
    "by id": lambda bad: {"t.csv": "id,text\na,hi\nb,ho\n"} | loose(bad),
    "parts": lambda bad: {"t.csv": PARTS} | loose(bad),
    "kaldi": lambda bad: {"wav.scp": "a a.wav\nb b.WAV\n"} | loose(bad),
    "nemo": lambda bad: {"m.json": nemo()} | loose(bad),
    "nemo's tars": lambda bad: {"m.json": nemo(shard_id=0), "audio_0.tar": packed(bad)},
    "shard": lambda bad: {"w.tar": packed(bad)},
    "gzipped shard": lambda bad: {"w.tar.gz": packed(bad)},
    "table of a tar": lambda bad: {"t.csv": TABLE, "clips.tar": packed(bad)},
    "table of a gzipped tar": lambda bad: {"t.csv": TABLE, "clips.tar.gz": packed(bad)},
    "zip": in_zip,
    "parquet": lambda bad: {
        "t.parquet": parquet(audio=[{"bytes": data, "path": name} for name, data in loose(bad).items()])
    },
    "parquet with no paths": lambda bad: {"t.parquet": parquet(id=["a", "b"], audio=[GOOD, bad])},
    "parquet of payloads": lambda bad: {"t.parquet": parquet(id=["a.wav", "b.wav"], payload=[GOOD, bad])},
}


@pytest.fixture
def plain(tmp_path):
    return Lab(tmp_path)


def assert_reported(lab, cause):
    assert [row["payload"] for row in lab.rows().values()] == [GOOD]
    assert (lab.report.left_out, lab.report.unknown_length) == (1, 0)
    assert cause in lab.complaints()


@pytest.mark.parametrize(("text", "cause"), TEXTS, ids=range(len(TEXTS)))
def test_each_kind_is_reported(plain, text, cause):
    plain.load(loose(text))
    assert_reported(plain, cause)


@pytest.mark.parametrize("how", ["stored", "linked", "whole", "bucket"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_in_every_layout(plain, monkeypatch, layout, how):
    text, cause = random.Random(layout + how).choice(TEXTS)
    files = LAYOUTS[layout](text)
    if how == "linked":
        plain.folder.mkdir()
        links.add(plain.store.session, "lab", str(plain.folder))
    plain.load(
        files,
        into="disk" if how == "bucket" else "main",
        link=how == "linked",
        whole_recordings=how == "whole",
    )
    if how == "bucket":
        (bucket := Bucket(monkeypatch)).put({name: (plain.folder / name).read_bytes() for name in files})
        plain.report = import_corpus(plain.store, bucket.root, "main")
    assert_reported(plain, cause)


def test_a_pointer_replaces_no_audio(plain):
    before = plain.load(loose(wav(2)))
    assert plain.load(loose(POINTER), replace=True) == before and plain.report.left_out == 1


@pytest.mark.parametrize("name", ["t.csv", "t.jsonl", "t.tar", "t.parquet", "t.jsonl.gz", "t.tar.gz"])
def test_a_pointer_in_the_place_of_a_table_or_a_shard_stops_the_import(plain, name):
    plain.folder.mkdir()
    (plain.folder / name).write_bytes(POINTER)
    with pytest.raises(InvalidInput, match=f"{name}: a Git LFS pointer"):
        plain.load({})


@pytest.mark.parametrize(
    "files",
    [
        loose(wav(2)) | {"b.txt": POINTER},
        {"t.csv": "id,path\na,a.wav\nb,b.mp4\n", "a.wav": GOOD, "b.mp4": POINTER},
        {"wav.scp": "a a.wav\nb b.ark:2\n", "a.wav": GOOD, "b.ark": POINTER},
        {"t.csv": "id,audio\na,a.wav\nb,b.zip:40:1644\n", "a.wav": GOOD, "b.zip": POINTER},
        {"t.tar": tar(("a.wav", GOOD), ("b.wav", wav(2)), ("b.npy", POINTER))},
    ],
)
def test_a_pointer_is_no_transcript_and_no_file_of_another_kind(plain, files):
    plain.load(files)
    assert_reported(plain, "git lfs pull")


def test_a_pointer_in_the_place_of_a_tables_tar_is_named(plain):
    plain.load({"t.csv": TABLE, "0.tar": tar(("a.wav", GOOD)), "1.tar": POINTER})
    assert plain.report.left_out == 1 and "1.tar is a Git LFS pointer" in str(plain.report.notes)


@pytest.mark.parametrize(
    "files",
    [
        {"t.csv": "id,path\na,a.xml\n", "a.xml": b"<speak/>"},
        {"t.tar": tar(("a.payload", b"<speak/>"))},
        {"t.tar.gz": tar(("a.payload", b"<speak/>"))},
        {"t.parquet": parquet(id=["a"], payload=[b"<speak/>"])},
    ],
)
def test_what_is_not_called_audio_may_be_text(lab, files):
    assert lab.load(files)["a"]["payload"] == b"<speak/>"
    assert (lab.report.left_out, lab.report.unknown_length) == (0, 1)


@pytest.mark.parametrize("format", ["parquet", "webdataset"])
def test_import_rows_takes_any_bytes_and_their_export_comes_back(plain, format):
    rows = {"id": [f"{n}.wav" for n in range(len(TEXTS) + 1)], "payload": [GOOD, *dict(TEXTS)]}
    plain.store.create_branch("raw").import_rows(rows)
    export_snapshot(plain.store.snapshot("raw"), plain.folder, format)
    assert {id: row["payload"] for id, row in plain.load({}).items()} == dict(
        zip(*rows.values(), strict=True)
    )


def test_samples_with_no_header_are_not_taken_for_text():
    draw = random.Random(0)
    for start in b"<a>", b'{"', b"[1", b"<!", b"\xff\xfe<\0a\0>\0\0\0":
        assert not any(kind_of_text(start + draw.randbytes(500)) for _ in range(200))
    for quiet in b"{}~\x7f\xfb\xfd\xfe\xff", b"[]UTYZ\xd5\xd4\xdb":  # u-law and A-law
        assert not any(kind_of_text(bytes(draw.choices(quiet, k=160))) for _ in range(2000))


def test_a_whole_recording_of_unknown_length_is_named_though_its_row_has_times(lab):
    rows = lab.load(LAYOUTS["parts"](b"404: Not Found"), whole_recordings=True)
    assert rows["b"]["import/duration"] == 0.1
    assert (lab.report.left_out, lab.report.unknown_length) == (0, 1)
    assert any(note.endswith("may be no audio: b") for note in lab.report.notes)


def test_clips_of_unknown_length_are_counted_and_named(lab, monkeypatch):
    monkeypatch.setattr("hedgerow.corpus.writes.BATCH_BYTES", 1)
    files = {f"{n:02}.wav": "Entry not found" for n in range(25)} | {"good.wav": GOOD}
    for _ in range(2):
        assert len(lab.load(files)) == 26
        (note,) = lab.report.notes
        assert (lab.report.left_out, lab.report.unknown_length) == (0, 25)
        assert note.startswith("25 clips have no known length") and "00.wav, 01.wav" in note
        assert "19.wav, and 5 more" in note
    lab.load({"00.wav": "other"})
    assert (lab.report.left_out, lab.report.unknown_length) == (1, 24)
    lab.load({}, into="bare", audio=False)
    assert lab.report.unknown_length == 0
