"""What Whisper, YODAS and Hugging Face's `save_to_disk` leave in a folder, and manifests that are attached."""

import json

import pyarrow as pa
import pytest
from corpora import jsonl, parquet, tar, wav, write
from simulated_sources import Bucket

from hedgerow import InvalidInput, NotFound
from hedgerow.corpus import attach_file, import_corpus


def whisper(parts, folder="", txt=None):
    segments = [{"id": n, "start": n / 10, "end": n / 10 + 0.1, "text": it} for n, it in enumerate(parts)]
    lines = [it.strip() for it in parts]
    return {
        "talk.wav": wav(0, 1),
        f"{folder}talk.json": json.dumps({"text": "".join(parts), "segments": segments, "language": "en"}),
        f"{folder}talk.txt": txt or "".join(f"{it}\n" for it in lines),
        f"{folder}talk.tsv": "start\tend\ttext\n" + "".join(f"0\t100\t{it}\n" for it in lines),
        f"{folder}talk.srt": "".join(f"1\n00:00:00,000 --> 00:00:00,100\n{it}\n\n" for it in lines),
        f"{folder}talk.vtt": "WEBVTT\n\n" + "".join(f"00:00.000 --> 00:00.100\n{it}\n\n" for it in lines),
    }


@pytest.mark.parametrize("folder", ["", "out/"])
@pytest.mark.parametrize(
    "parts", [[" The ferry leaves.", " Bring two."], ["渡轮中午开。", "带两把伞。"], [" Yes."]]
)
def test_whispers_text_is_that_of_its_json(lab, parts, folder):
    (row,) = lab.load(whisper(parts, folder)).values()
    assert (row["text"], row["payload"], row["language"]) == ("".join(parts), wav(0, 1), "en")
    assert len(row["segments"]) == len(parts) and not lab.report.left_out
    assert "talk.json" not in str(lab.report.notes)


@pytest.mark.parametrize(
    "txt", ["The fairy leaves.\n", "The ferry\n", "Theferry leaves.", "The ferry leaves.\nNow."]
)
def test_two_transcripts_that_differ_are_both_named(lab, txt):
    assert lab.load(whisper([" The ferry leaves."], txt=txt)) == {}
    assert "talk.json and " in lab.complaints() and "talk.txt give it two values" in lab.complaints()
    assert "names no audio" not in str(lab.report.notes)
    assert lab.load({}, skip=["*.json"])["talk.wav"]["text"] == txt


@pytest.mark.parametrize(
    ("folder", "words"),
    [("text", "seven grey herons"), ("text", "七只灰鹭"), ("text", "1984"), ("words", "well, seven herons")],
)
@pytest.mark.parametrize("packed", [".tar.gz", ".tar", ""])
def test_lines_are_known_by_the_clips_that_they_name(lab, folder, words, packed):
    files, right = {"README.txt": "These are some talks\nand their words too\n"}, {}
    for shard, language in enumerate(["en000", "en000", "de000"]):
        ids = [f"-x3vT9_Lm{shard}A-{n:05}-{n * 300:08}-{n * 300 + 250:08}" for n in range(2)]
        right |= {id: (words, wav(10 * shard + n)) for n, id in enumerate(ids)}
        audio, name = {f"{id}.wav": right[id][1] for id in ids}, f"{shard % 2:08}"
        if packed:
            files[f"{language}/audio/{name}{packed}"] = tar(*((f"./{n}", it) for n, it in audio.items()))
        else:
            files |= {f"{language}/audio/{name}/{file}": data for file, data in audio.items()}
        files[f"{language}/{folder}/{name}.txt"] = "".join(f"{id} {words}\n" for id in ids)
        files[f"{language}/duration/{name}.txt"] = "".join(f"{id} 0.1\n" for id in ids)
    assert {id: (row["text"], row["payload"]) for id, row in lab.load(files).items()} == right
    assert not lab.report.left_out


def test_lines_whose_clips_lie_outside_what_is_named_ask_for_their_folder(lab):
    files = {"text/0.txt": "ab-1 seven grey herons\n", "audio/0.tar.gz": tar(("ab-1.wav", wav()))}
    with pytest.raises(InvalidInput, match=r"a clip's name and its words.*--audio-root"):
        lab.load(files, "text/0.txt")
    assert lab.load({}, "text/0.txt", audio_root=lab.folder / "audio")["ab-1"]["payload"] == wav()


def test_a_clips_own_transcript_is_no_list_though_it_starts_with_a_clips_name(lab):
    files = {"wav/1.wav": wav(1), "wav/2.wav": wav(2), "text/1.txt": "2 by four", "text/2.txt": "1 of them"}
    assert {id: row["text"] for id, row in lab.load(files).items()} == {
        "wav/1.wav": "2 by four",
        "wav/2.wav": "1 of them",
    }


@pytest.mark.parametrize("notes", ["notes.txt", "meta/notes.txt"])
@pytest.mark.parametrize(
    "files",
    [
        {"wav/a_1.txt": "one", "wav/a_2.txt": "two"},
        {"txt/a_1.lab": "one", "txt/a_2.lab": "two"},
        {"t.csv": "path,text\nwav/a_1.wav,one\nwav/a_2.wav,two\n"},
        {"lists/t.csv": "path,text\n../wav/a_1.wav,one\n../wav/a_2.wav,two\n"},
    ],
)
def test_lines_that_only_name_clips_give_way_to_any_other_transcripts(lab, files, notes):
    clips = {"wav/a_1.wav": wav(1), "wav/a_2.wav": wav(2)}
    rows = lab.load(clips | files | {notes: "a_1 too noisy\na_2 clipped a bit\n"})
    assert {row["text"]: row["payload"] for row in rows.values()} == {"one": wav(1), "two": wav(2)}
    assert notes in str(lab.report.notes)
    assert lab.load({}, notes, "named", audio_root=lab.folder)["a_1"]["text"] == "too noisy"


def test_such_lines_change_no_rerun_of_clips_that_went_in_bare(lab):
    before = lab.load({"wav/a_1.wav": wav(1), "wav/a_2.wav": wav(2)})
    assert lab.load({"text/scores.txt": "a_1 0.5\na_2 0.7\n"}, replace=True) == before


FEATURES = {"audio": {"_type": "Audio"}, "label": {"_type": "ClassLabel", "names": ["no", "yes"]}}
COLUMNS = {
    "audio": [{"bytes": wav(n), "path": f"u{n}.wav"} for n in range(3)],
    "label": [1, 0, -1],
    "text": ["a", "b", None],
}
METADATA = {"huggingface": json.dumps({"info": {"features": FEATURES}})}


def ipc(rows=slice(3), new=pa.ipc.new_stream, **options):
    table, sink = pa.table(COLUMNS, metadata=METADATA)[rows], pa.BufferOutputStream()
    with new(sink, table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table, 2)
    return sink.getvalue().to_pybytes()


def with_a_huge_batch():
    reader = pa.ipc.MessageReader.open_stream(ipc())
    size = [message.body.size for message in reader][1]
    return ipc().replace(size.to_bytes(8, "little"), (1 << 60).to_bytes(8, "little"), 1)


def state(*names, **more):
    return json.dumps({"_data_files": [{"filename": name} for name in names], **more}, indent=2)


SAVED = {
    "dataset_dict.json": '{"splits": ["train", "test"]}',
    "train/state.json": state("data-00000-of-00001.arrow"),
    "train/dataset_info.json": json.dumps({"features": FEATURES}, indent=2),
    "train/data-00000-of-00001.arrow": ipc(slice(2)),
    "train/cache-5f3a.arrow": ipc().replace(b"u0.wav", b"x0.wav"),
    "test/state.json": state("data-00000-of-00001.arrow"),
    "test/data-00000-of-00001.arrow": ipc(slice(2, 3)),
}


@pytest.mark.parametrize(
    ("files", "path", "options"),
    [
        (SAVED, "", {}),
        (SAVED, "", {"format": "arrow"}),
        ({"a.arrow": ipc()}, "a.arrow", {}),
        ({"a.arrow": ipc()}, "", {"format": "arrow"}),
        ({"a.feather": ipc(new=pa.ipc.new_file, compression="lz4")}, "a.feather", {}),
    ],
)
def test_arrow_gives_the_rows_that_parquet_does(lab, tmp_path, monkeypatch, files, path, options):
    import_corpus(lab.store, write(tmp_path / "p", {"t.parquet": parquet(METADATA, **COLUMNS)}), "parquet")
    assert lab.load(files, path, **options) == lab.rows("parquet") and not lab.report.left_out
    assert (lab.rows()["u0.wav"]["label"], lab.rows()["u2.wav"]["payload"]) == ("yes", wav(2))
    (bucket := Bucket(monkeypatch)).put(files)
    assert import_corpus(lab.store, f"{bucket.root}/{path}", "main", **options).unchanged == 3


def test_a_saved_dict_has_the_splits_that_it_lists(lab):
    files = SAVED | {"dataset_dict.json": '{"splits": ["train", "empty"]}', "empty/state.json": state()}
    assert sorted(lab.load(files)) == ["u0.wav", "u1.wav"]
    assert "test/data-00000" in (notes := str(lab.report.notes)) and "dataset_dict" not in notes
    assert "empty" not in notes and "not a manifest" not in notes


def test_a_split_that_was_not_saved_whole_is_refused(lab):
    with pytest.raises(InvalidInput, match=r"lists the split 'test'.*--skip test"):
        lab.load({name: data for name, data in SAVED.items() if name != "test/state.json"})
    assert sorted(lab.load({}, skip=["test"])) == ["u0.wav", "u1.wav"]


def test_a_dataset_as_hugging_face_saves_it(lab):
    datasets = pytest.importorskip("datasets")
    rows = datasets.Dataset(pa.table(COLUMNS)).cast_column("label", datasets.ClassLabel(names=["no", "yes"]))
    datasets.DatasetDict(train=rows.select([2, 0])).save_to_disk(lab.folder, num_shards={"train": 2})
    assert {id: (row["payload"], row["label"]) for id, row in lab.load({}).items()} == {
        "u0.wav": (wav(0), "yes"),
        "u2.wav": (wav(2), None),
    }


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"a.arrow": ipc()}, "Arrow files such as a.arrow.*--format arrow"),
        ({"state.json": state("a.arrow", "b.arrow"), "a.arrow": ipc()}, "b.arrow: cannot be read"),
        ({"state.json": state("a.arrow"), "a.arrow": ipc()[:-8]}, "may be cut short"),
        ({"state.json": state("a.arrow"), "a.arrow": ipc() * 2}, "data follows the end"),
        ({"state.json": state("a.arrow"), "a.arrow": with_a_huge_batch()}, "a.arrow: cannot be read"),
        ({"state.json": state("a.arrow"), "a.arrow": b"no stream"}, "a.arrow: cannot be read"),
        ({"state.json": state("a.arrow", _indices_data_files=[{}]), "a.arrow": ipc()}, "only some rows"),
    ],
)
def test_arrow_that_may_give_other_rows_is_refused(lab, files, cause):
    with pytest.raises(InvalidInput, match=cause):
        lab.load(files)
    assert not lab.store.branches()


AUDIO = {"de/r.wav": wav(0, 1), "de/s.wav": wav(1, 1)}
WHOLE = [{"audio_filepath": name, "duration": 1.0} for name in AUDIO]
PARTS = [{"audio_filepath": "de/r.wav", "offset": at, "duration": 0.5} for at in (0, 0.5)]


def manifest(lines, name=""):
    return jsonl(*(line | {"n": n} | ({name: f"de_{n}"} if name else {}) for n, line in enumerate(lines)))


@pytest.mark.parametrize("prefix", ["", "x/"])
@pytest.mark.parametrize(
    "files",
    [
        {"m.jsonl": manifest(WHOLE, "utt_id")},
        {"m.jsonl": manifest(WHOLE, "id")},
        {"m.jsonl": manifest(PARTS)},
        {"m.jsonl": manifest([WHOLE[0], *PARTS, WHOLE[1]])},
        {"m.jsonl": manifest([WHOLE[1], *PARTS], "utt_id")},
        {"m.csv": "path,start_ms,end_ms,n\nde/r.wav,0,500,0\nde/r.wav,500,900,1\n"},
        {
            "m.csv": "segment_id,path,start,end,n\na,de/r.wav,0.0,0.5,0\nb,de/r.wav,0.5,0.9,1\na,de/s.wav,0.0,0.5,2\n"
        },
        {"m.csv": "utt_id,path,start,end,n\na,de/r.wav,0.0,0.5,0\nb,de/r.wav,0.5,0.9,1\n"},
        {"m.parquet": parquet(wav=["de/r.wav"] * 2, start=[0.0, 0.5], duration=[0.5, 0.5], n=[0, 1])},
    ],
)
def test_a_manifest_attaches_to_the_rows_that_it_gave(lab, files, prefix):
    (name,) = files
    rows = lab.load(files | AUDIO, name, id_prefix=prefix)
    for _ in range(2):
        assert not attach_file(lab.store, lab.folder / name, "main", "p", id_prefix=prefix).left_out
    assert len(rows) > 1 and all(row["p/n"] == row["n"] for row in lab.rows().values())


def test_it_attaches_by_its_own_ids_where_the_import_took_those(lab):
    lab.load({"m.jsonl": manifest(PARTS, "utt_id")} | AUDIO, "m.jsonl", id_column="utt_id")
    attach_file(lab.store, lab.folder / "m.jsonl", "main", "p")
    assert {id: row["p/n"] for id, row in lab.rows().items()} == {"de_0": 0, "de_1": 1}


def test_where_the_branch_has_both_the_user_chooses(lab):
    lab.load({"m.jsonl": manifest(PARTS, "utt_id")} | AUDIO, "m.jsonl")
    lab.store.branch("main").import_rows({"id": ["de_0", "de_1"]})
    with pytest.raises(InvalidInput, match=r"by its 'utt_id'.*by its 'audio_filepath'.*--id-column"):
        attach_file(lab.store, lab.folder / "m.jsonl", "main", "p")
    for column in "utt_id", "audio_filepath":
        attach_file(lab.store, lab.folder / "m.jsonl", "main", column, id_column=column)
    for id, row in lab.rows().items():
        assert (row["utt_id/n"] is None, row["audio_filepath/n"] is None) == ("@" in id, "@" not in id)


@pytest.mark.parametrize(
    ("table", "column"), [("id,name,n\nu,r,1\n", "name"), ("id,wav,n\nu,de/r.wav,1\n", "wav")]
)
def test_a_column_that_would_work_is_named_and_not_taken(lab, table, column):
    lab.load({"t.csv": "id,path\nr,de/r.wav\n", "k.csv": table} | AUDIO, "t.csv")
    with pytest.raises(NotFound, match=f"no sample 'u'.*--id-column {column}$"):
        attach_file(lab.store, lab.folder / "k.csv", "main", "p")
    assert attach_file(lab.store, lab.folder / "k.csv", "main", "p", id_column=column).added
