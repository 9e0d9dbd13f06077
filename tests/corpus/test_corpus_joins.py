"""Text and audio are joined by name, wherever each lies, and never by a name that fits two."""

import json

import pytest
from corpora import decode, jsonl, parquet, tar, wav, write

from hedgerow import InvalidInput, NotFound
from hedgerow.corpus import attach_file


def said(rows):
    return {row["payload"].decode(): row.get("text") for row in rows.values()}


@pytest.mark.parametrize(
    ("clip", "text"),
    [
        ("wav/{s}/{s}_1.wav", "txt/{s}/{s}_1.txt"),
        ("wav/{s}/{s}_1_mic2.flac", "txt/{s}/{s}_1.txt"),
        ("wav/{s}/1.wav", "txt/{s}/1.lab"),
        ("{s}/wav/1.wav", "{s}/txt/1.TXT"),
        ("audio/2020/{s}/{s}.wav", "{s}.wav.txt"),
    ],
)
def test_a_clip_gets_the_text_of_its_name(lab, clip, text):
    files = {name.format(s=s): s for s in ("ann", "bob") for name in (clip, text)}
    assert said(lab.load(files | {clip.format(s="cy"): "cy"})) == {"ann": "ann", "bob": "bob", "cy": None}
    assert (lab.report.left_out, lab.notes()) == (0, [])


@pytest.mark.parametrize(
    "files",
    [
        {"train/1.wav": "1", "test/1.wav": "2", "txt/1.txt": "which"},
        {"wav/1.wav": "1", "en/1.txt": "one", "de/1.txt": "eins"},
        {"wav/talk_part1.wav": "1", "wav/talk_part2.wav": "2", "txt/talk.txt": "all of it"},
    ],
)
def test_text_that_may_not_be_the_clips_own_stops_the_import(lab, files):
    with pytest.raises(InvalidInput, match="seems to hold text"):
        lab.load(files)
    assert lab.store.branches() == []


CLIPS = [("clip_a.wav", "one"), ("clip_b.wav", "two")]
TABLES = {
    "t.tsv": "id\ttext\nclip_a\tone\nclip_b\ttwo\n",
    "t.csv": "file_name,text\nclip_a.wav,one\nclip_b.wav,two\n",
    "t.jsonl": jsonl(*({"id": name[:-4], "path": "gone/r.opus", "text": text} for name, text in CLIPS)),
    "t.parquet": parquet(id=["clip_a", "clip_b"], text=["one", "two"]),
    "transcripts.txt": "clip_a one\nclip_b two\n",
    "metadata.csv": "clip_a|one\nclip_b|two\n",
    "dev.tsv": "".join(f"7\t{name}\t{text}\tx\tx\t1\tMALE\n" for name, text in CLIPS),
    "validated.tsv": "client_id\tpath\tup_votes\ttext\n" + "".join(f"s\t{n}\t1\t{t}\n" for n, t in CLIPS),
}
PLACES = {
    "years": {"audio/2019/clip_a.wav": "one", "audio/2020/clip_b.wav": "two"},
    "a tar": {"audio/all.tar": tar(*CLIPS[::-1])},
    "gzipped tars": {f"audio/{text}.tar.gz": tar((f"x/{name}", text)) for name, text in CLIPS},
}


@pytest.mark.parametrize("folder", ["", "lists/"])
@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("table", TABLES)
def test_a_row_gets_the_clip_of_its_name(lab, table, place, folder):
    assert said(lab.load({folder + table: TABLES[table]} | PLACES[place])) == {"one": "one", "two": "two"}
    assert (lab.report.left_out, lab.notes()) == (0, [])


def test_a_table_that_is_named_alone_finds_clips_unless_chance_could_explain_them(lab):
    assert len(said(lab.load({"t.tsv": TABLES["t.tsv"]} | PLACES["years"], "t.tsv"))) == 2
    files = {"n.csv": "id,text\n1,one\n", "music/1.mp3": "one"}
    assert lab.load(files, "n.csv", "bare") == {"1": {"text": "one"}}
    assert said(lab.load({}, "n.csv", "told", audio_root=lab.folder / "music")) == {"one": "one"}


@pytest.mark.parametrize(
    ("table", "clip"),
    [("{}.csv", "audio/{}/{}.wav"), ("{}/t.csv", "{}/wav/{}.wav"), ("t/{}.csv", "{}/{}.wav")],
)
def test_a_missing_clip_is_not_replaced_by_another_splits(lab, table, clip):
    files = {table.format(s): f"id,text\n1,{s}1\n2,{s}2\n" for s in ("dev", "test")}
    files |= {clip.format(s, n): f"{s}{n}" for s, n in [("dev", 1), ("test", 1), ("test", 2)]}
    rows = lab.load(files, id_prefix="{folder}/{file}/")
    assert (said(rows), lab.report.left_out) == ({x: x for x in ("dev1", "test1", "test2")}, 1)


def test_a_path_or_a_name_that_fits_another_file_is_not_taken(lab):
    files = {"t.csv": "id,wav\na,clean/a.wav\nb,b.wav\n"} | dict.fromkeys(
        ["noisy/a.wav", "x/b.wav", "y/b.wav"], "1"
    )
    assert lab.load(files) == {}
    assert "not found" in lab.complaints() and "could be" in lab.complaints()


def test_a_member_that_no_row_names_is_reported(lab):
    lab.load({"t.tsv": TABLES["t.tsv"], "a.tar": tar(*CLIPS, ("c.wav", "3"))})
    assert (lab.report.added, lab.left_out()) == (2, [("c.wav", 0)])


@pytest.mark.parametrize(
    ("files", "path", "sample"),
    [
        ({"validated.tsv": TABLES["validated.tsv"]}, "clip_a.wav", "clip_a"),
        ({"validated.tsv": TABLES["validated.tsv"]}, "clips/clip_a.wav", "clip_a"),
        ({"metadata.csv": TABLES["metadata.csv"]}, "wavs/clip_a.wav", "clip_a"),
        ({"t.csv": "id,wav\nu,x/a.wav\nv,y/a.wav\n"}, "y/a.wav", "v"),
    ],
)
@pytest.mark.parametrize("prefix", ["", "c/"])
def test_a_table_of_paths_attaches(lab, files, path, sample, prefix):
    lab.load(files, audio=False, id_prefix=prefix)
    write(lab.folder, {"k.csv": f"path,n\n{path},1\n"})
    attach_file(lab.store, lab.folder / "k.csv", "main", "p", id_prefix=prefix)
    assert [name for name, row in lab.rows().items() if row["p/n"]] == [prefix + sample]


@pytest.mark.parametrize(("path", "error"), [("r.wav", InvalidInput), ("test/a.wav", NotFound)])
def test_a_path_attaches_to_no_row_but_its_own(lab, path, error):
    lab.load({"t.csv": "id,wav\nu,r.wav\nv,r.wav\na,train/a.wav\n"}, audio=False)
    with pytest.raises(error, match=path):
        attach_file(lab.store, write(lab.folder, {"k.csv": f"path,n\n{path},1\n"}) / "k.csv", "main", "p")


PARTS = [{"sid": f"r_{n}", "begin_time": n / 4, "end_time": n / 4 + 0.25, "text": "x" * 9} for n in (1, 2)]
RECORDING = {"id": "r", "duration": 1, "path": "r.wav", "segments": PARTS}


@pytest.mark.parametrize(
    "text",
    [
        json.dumps({"about": {"tags": ["a"]}, "audios": [RECORDING], "version": 1}),
        json.dumps({"audios": [RECORDING | {"notes": "x" * 2_000_000}]}, indent=2),
        json.dumps(RECORDING, indent=2),
        json.dumps([RECORDING]),
        jsonl(RECORDING),
    ],
    ids=range(5),
)
def test_clips_that_are_nested_in_a_recording_are_samples(lab, text):
    rows = lab.load({"all.json": text, "r.wav": wav(0, 1)})
    assert {name: (decode(row["payload"]), row["recording_id"]) for name, row in rows.items()} == {
        f"r_{n}": (list(range(2000 * n, 2000 * n + 2000)), "r") for n in (1, 2)
    }
    assert list(lab.load({}, into="whole", times="ignore")) == ["r"]


def test_nested_clips_that_are_only_counted_are_named_by_their_place(lab):
    record = {"audio": "r.wav", "segments": [{"id": 0, "start": 0.5, "end": 0.75, "text": "hi"}]}
    rows = lab.load({"t.jsonl": jsonl(record, {"audio": "r.wav", "segments": []}), "r.wav": wav(0, 1)})
    assert (list(rows), lab.left_out()) == (["r.wav@0.5+0.25"], [("t.jsonl", 2)])


def test_a_second_list_of_recordings_is_not_dropped(lab):
    with pytest.raises(InvalidInput, match="more text follows"):
        lab.load({"t.json": json.dumps({"dev": [RECORDING], "test": [RECORDING]})})


@pytest.mark.parametrize(
    ("files", "first"),
    [
        ({"t.jsonl": jsonl(RECORDING)}, {"times": "ignore"}),
        ({"t.csv": "segment_id,path\nr_1,r.wav\n"}, {"id_column": "path"}),
        ({"train.scp": "u r.wav\n"}, {"format": "folder"}),
        ({"train.scp": "u r.wav\n"}, {}),
    ],
)
def test_a_rerun_keeps_the_ids_that_the_branch_has(lab, files, first):
    rows = lab.load(files | {"r.wav": wav(0, 1)}, **first)
    assert (lab.load({}), lab.report.unchanged) == (rows, 1)


def test_a_rerun_keeps_the_ids_of_each_table(lab):
    files = {f"{n}.csv": f"segment_id,path\n{n}_1,{n}.wav\n" for n in "ab"} | {"a.wav": "a", "b.wav": "b"}
    lab.load(files, "a.csv", id_column="path")
    assert sorted(lab.load({}, "b.csv")) == sorted(lab.load({})) == ["a.wav", "b_1"]


def test_a_folder_that_gains_a_list_and_a_clip_keeps_its_ids(lab):
    lab.load({"d/r.wav": "r"}, id_prefix="x/")
    rows = lab.load({"train.scp": "t a.wav\nu d/r.wav\n", "a.wav": "a"}, id_prefix="x/")
    assert sorted(rows) == ["x/a.wav", "x/d/r.wav"]


@pytest.mark.parametrize(
    ("scp", "text"), [("val_wav.scp", "val_text.txt"), ("wav.val.scp", "text.val"), ("noisy.scp", "text")]
)
@pytest.mark.parametrize("named", [False, True])
def test_a_kaldi_list_under_another_name(lab, scp, text, named):
    files = {f"d/{scp}": "u a.wav\n", f"d/{text}": "u one\n", "d/feats.scp": "u f.ark:9\n", "a.wav": "one"}
    rows = lab.load(files, f"d/{scp}" if named else "")
    assert (list(rows), said(rows), lab.report.left_out) == (["u"], {"one": "one"}, 0)
