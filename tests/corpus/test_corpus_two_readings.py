"""Imports and attaches that would do the wrong thing unseen do the right one, or stop."""

import io
import os
import random
import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, wav, write

import hedgerow
from hedgerow import InvalidInput, Store
from hedgerow.corpus import Options, attach_file, known
from hedgerow.corpus.formats import parquet as reader
from hedgerow.corpus.model import Reading


@pytest.mark.parametrize(("link", "to"), [("x.wav", "x.wav"), ("more", ""), ("b.txt", "key")])
def test_a_folder_follows_no_link_to_what_is_hidden(lab, link, to):
    files = {".private/x.wav": wav(1), ".private/key": "secret", "c/b.wav": wav(2), "shared/a.wav": wav(3)}
    write(lab.folder, files)
    (lab.folder / "c/a.wav").symlink_to("../shared/a.wav")
    (lab.folder / "c" / link).symlink_to(f"../.private/{to}")
    assert list(lab.load({}, "c")) == ["a.wav", "b.wav"][: 1 if to == "key" else 2]
    assert "is hidden" in lab.complaints()
    lab.load({}, "c", audio_root=lab.folder / ".private")
    assert not lab.complaints()


def test_a_folder_reads_no_hidden_table_through_a_link(lab):
    write(lab.folder, {".private/t.csv": "id,text\na,secret\n", "c/x": ""})
    (lab.folder / "c/t.csv").symlink_to("../.private/t.csv")
    with pytest.raises(InvalidInput, match="hidden"):
        lab.load({}, "c")
    assert list(lab.load({}, "c/t.csv")) == ["a"]


def test_a_kaldi_folder_takes_no_hidden_audio(lab):
    files = {".private/a.wav": wav(), "c/wav.scp": f"a {lab.folder}/.private/a.wav\n"}
    assert lab.load(files, "c") == {}


def test_an_annexed_folder_imports(lab):
    annexed = ".git/annex/objects/Xy/SHA256E--1.wav/SHA256E--1.wav"
    write(lab.folder, {annexed: wav(), "sub/b.wav": wav(1)})
    (lab.folder / "sub/a.wav").symlink_to(f"../{annexed}")
    assert list(lab.load({}, "sub")) == ["a.wav", "b.wav"]


@pytest.mark.parametrize("table", ["metadata.csv", "t.csv"])
def test_a_path_in_an_unknown_folder_is_not_attached_by_its_name(lab, table):
    lab.load({table: "0001|hi\n" if table[0] == "m" else "id,wav\n0001,0001.wav\n", "0001.wav": wav()}, table)
    write(lab.folder, {"k.csv": "path,n\n/elsewhere/de/0001.wav,1\n"})
    with pytest.raises(InvalidInput, match="--strip-path /elsewhere/de"):
        attach_file(lab.store, lab.folder / "k.csv", "main", "p")
    attach_file(lab.store, lab.folder / "k.csv", "main", "p", strip_path="/elsewhere/de")
    assert lab.rows()["0001"]["p/n"] == 1


def test_a_supervision_corrects_only_what_it_gives(lab):
    line = {"id": "a", "recording_id": "r", "start": 0.0, "duration": 1.0, "text": "old"}
    lab.load({"s.jsonl": jsonl(line | {"speaker": "ann", "channel": 1})}, audio=False)
    row = lab.load({"s.jsonl": jsonl(line | {"text": "new"})}, audio=False, replace=True)["a"]
    assert (row["text"], row["speaker"], row["channel"]) == ("new", "ann", [1])


def test_every_format_takes_an_id_column(lab):
    files = {
        "validated.tsv": "client_id\tpath\tsentence_id\tsentence\nc\ta.mp3\ts1\thi\n",
        "clips/a.mp3": "1",
    }
    assert lab.load(files, id_column="sentence_id")["s1"]["payload"] == b"1"
    assert lab.report.format == "common-voice"
    with pytest.raises(InvalidInput, match="absent"):
        lab.load({}, into="other", id_column="absent")


def test_a_line_of_sums_is_no_sample_unless_the_ids_are_named(lab):
    assert list(lab.load({"t.csv": "id,text,n\na,x,1\nsum,the word,2\nTotal,,3\n"})) == ["a", "sum"]
    assert "--id-column id" in lab.complaints()
    assert "Total" in lab.load({}, id_column="id")


def test_values_that_repeat_their_beginnings_are_read_a_few_rows_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(reader, "CHUNK_BYTES", 100_000)
    table = pa.table({"id": list(range(500)), "audio": [b"small"] * 100 + [bytes(50_000)] * 400})
    encoding = {"audio": "DELTA_BYTE_ARRAY"}
    pq.write_table(table, file := io.BytesIO(), use_dictionary=False, column_encoding=encoding)
    write(tmp_path, {"t.parquet": file.getvalue()})
    chunks = list(reader.read(tmp_path / "t.parquet", Reading(Options(), tmp_path, {}, final=True)))
    assert sum(map(len, chunks)) == 500
    assert max(sum(map(len, chunk.audio)) for chunk in chunks) <= 400_000


@pytest.mark.parametrize("scanned", [0, 256])
def test_a_removed_clip_stays_out_under_any_id(lab, monkeypatch, scanned):
    monkeypatch.setattr(known, "SCANNED_FOR_A_ROW", scanned)
    lab.load({f"c/s/{name}.wav": wav(n) for n, name in enumerate("abc")}, "c")
    lab.store.branch("main").remove(["s/b.wav", "s/c.wav"])
    assert set(lab.load({"c/s/c.wav": wav(9)})) == {"s/a.wav", "c/s/c.wav"}
    assert "removed" in lab.complaints()
    (lab.folder / "c/s/a.wav").unlink()
    assert "s/b.wav" in lab.load({}, restore=True)


def test_a_removed_clip_stays_out_though_it_comes_with_other_columns(lab):
    lab.load({"c/t.csv": "id,text\na,x\nb,y\n", "c/s/a.wav": wav(0), "c/s/b.wav": wav(1)}, "c")
    lab.store.branch("main").remove(["b"])
    assert set(lab.load({"c/s/new.wav": wav(2)}, "c/s")) == {"a", "new.wav"}
    assert "b.wav: its row was removed" in lab.complaints()
    assert lab.load({}, "c/s", restore=True)["b"]["payload"] == wav(1)


def test_a_recording_that_is_found_by_name_does_not_let_a_table_move_its_row(lab):
    options = {"whole_recordings": True, "replace": True}
    files = {"c/t.csv": "id,start,end,text\nrecording,0.25,0.5,x\n", "c/recording.wav": wav(0, 1)}
    before = lab.load(files, "c", **options)
    assert lab.load({"c/t.csv": "id,start,end,text\nrecording,0.5,0.75,x\n"}, "c", **options) == before
    assert lab.left_out() == [("t.csv", 2)]


def test_a_rerun_with_replace_measures_clips_that_were_found_by_name(lab):
    lab.store.create_branch("main").import_rows({"id": ["a"], "payload": [wav()], "text": ["x"]})
    assert lab.load({"t.csv": "id,text\na,x\n", "a.wav": wav()}, replace=True)["a"]["import/duration"] == 0.1


@pytest.mark.parametrize("replace", [False, True])
def test_durations_that_were_detached_keep_no_others_out(lab, replace):
    lab.load({"a.wav": wav()})
    lab.store.branch("main").detach("import")
    rows = lab.load({"b.wav": wav(1)}, replace=replace)
    assert [row["import/duration"] for row in rows.values()] == [0.1 if replace else None, 0.1]


def test_a_restored_row_brings_back_no_old_place_or_spelling(lab):
    files = {"t.csv": "id,audio,start,end,text\na,r.wav,0.25,0.5,old\n", "r.wav": wav(0, 1)}
    lab.load(files, whole_recordings=True)
    lab.store.branch("main").remove(["a"])
    with pytest.raises(InvalidInput, match="spell the column 'Text'"):
        lab.load({"t.csv": files["t.csv"].replace("text", "Text")}, restore=True)
    assert lab.load(files, restore=True)["a"].get("payload_start") is None


def test_an_id_of_its_own_overwrites_no_row_that_shares_its_clip(lab):
    lab.load({"t.csv": "id,audio,text\nu,a.wav,yes\n", "a.wav": wav()})
    rows = lab.load({"t.csv": "id,audio,text\nde/u,a.wav,ja\n"}, replace=True)
    assert {id: row["text"] for id, row in rows.items()} == {"u": "yes", "de/u": "ja"}


def test_an_stm_correction_takes_no_namesake_for_its_audio(lab):
    [before] = lab.load({"c/t.stm": "t 1 ann 0.25 0.5 old\n", "c/t.wav": wav(0, 1)}, "c/t.stm").values()
    files = {"w/fixed/t.stm": "t 1 ann 0.25 0.5 new\n", "w/denoised/t.wav": wav(7, 1)}
    [after] = lab.load(files, "w/fixed/t.stm", replace=True).values()
    assert (after["text"], after["payload"]) == ("new", before["payload"])


@pytest.mark.parametrize("is_reverted", [False, True])
def test_many_undone_rows_are_not_asked_about_one_by_one(lab, monkeypatch, is_reverted):
    main, ids = lab.store.create_branch("main"), [f"n{n}" for n in range(40)]
    added = main.import_rows({"id": ids, "payload": [b"old"] * 40, "text": ["x"] * 40})
    lab.store.revert(added.id, "main", message="no") if is_reverted else main.remove(ids)
    asked, history = [], Store.history
    monkeypatch.setattr(Store, "history", lambda *args: asked.append(1) or history(*args))
    files = {f"{id}.wav": "new" for id in ids} | {"t.csv": "id,text\n" + "".join(f"{id},y\n" for id in ids)}
    assert len(lab.load(files, restore=True)) == 40 * is_reverted
    assert len(asked) < 5


@pytest.mark.parametrize("removed", [["a"], []])
def test_lost_audio_that_is_found_by_name_is_mended(lab, removed):
    clip = random.Random(0).randbytes(200_000)
    lab.load({"t.csv": "id,text\na,x\n", "a.wav": clip})
    lab.store.branch("main").remove(removed)
    for path in filter(Path.is_file, Path(lab.target, "objects").rglob("*")):
        if (at := path.read_bytes().find(clip[5000:5032])) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(32), at)
    lab.store = hedgerow.connect(shutil.copytree(lab.target, f"{lab.target}-cold"), timeout=0.5)
    lab.store.check()
    assert lab.load({}, restore=True)["a"]["payload"] == clip
