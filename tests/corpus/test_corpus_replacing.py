"""A correction changes what its file gives, in the row that the branch has, and nothing else."""

import pytest
from corpora import jsonl, tar, wav, write

from hedgerow import InvalidInput, NotFound
from hedgerow.corpus import attach_file, writes

TRIMMED = {
    "d/t.csv": "id,wav,start,end,text\ncall_01,call_01.wav,0.25,0.5,helo\n",
    "d/call_01.wav": wav(0, 1),
}


@pytest.mark.parametrize("told", [False, True])
@pytest.mark.parametrize(
    ("name", "fix"), [("f.csv", "id,text\ncall_01,hello\n"), ("text.txt", "call_01 hello\n")]
)
def test_audio_that_is_found_by_an_id_replaces_no_payload(lab, name, fix, told):
    before = lab.load(TRIMMED, "d")["call_01"]
    after = lab.load({name: fix}, name, replace=True, audio_root=lab.folder if told else None)["call_01"]
    assert (after, lab.report.left_out) == (before | {"text": "hello"}, 0)
    assert "kept their payloads" in str(lab.report.notes)


@pytest.mark.parametrize(("sample", "fix"), [("wav/a.wav", "id,text\nwav/a.wav,hello\n"), ("a", "a|hello\n")])
def test_an_id_that_leads_straight_to_a_file_replaces_no_payload(lab, sample, fix):
    lab.store.create_branch("main").import_rows({"id": [sample], "payload": [b"cut"], "text": ["helo"]})
    rows = lab.load({"f.csv": fix, "wav/a.wav": "whole"}, "f.csv", replace=True)
    assert rows == {sample: {"payload": b"cut", "text": "hello"}}


def test_a_removed_row_comes_back_with_its_own_audio(lab):
    before = lab.load(TRIMMED, "d")["call_01"]
    lab.store.branch("main").remove(["call_01"])
    assert lab.load({"f.csv": "id,text\ncall_01,hello\n"}, "f.csv", restore=True) == {}
    assert "--no-audio" in lab.complaints()
    rows = lab.load({}, "f.csv", restore=True, audio=False)
    assert rows["call_01"]["payload"] == before["payload"]


def test_rows_with_no_payload_still_get_the_clips_of_their_names(lab):
    lab.load({"t.csv": "id,wav\nclip_a,a.wav\nclip_c,a.wav\n", "a.wav": "old"}, "t.csv")
    lab.load({"t.csv": "id,text\nclip_b,x\n"}, "t.csv")
    files = {"n/f.csv": "id,text\n" + "".join(f"clip_{n},new\n" for n in "abcd")}
    rows = lab.load(files | {f"n/clip_{n}.wav": n for n in "abd"}, "n", replace=True)
    assert {name[-1]: (row["payload"], row["text"]) for name, row in rows.items()} == {
        "a": (b"old", "new"),
        "b": (b"b", "new"),
        "c": (b"old", "new"),
        "d": (b"d", "new"),
    }


def test_a_file_that_is_not_where_its_path_points_replaces_no_payload(lab):
    lab.load({"t.csv": "id,file,text\na,a.wav,x\nb,b.wav,x\n", "wav/a.wav": "a", "wav/b.wav": "b"})
    rows = lab.load({"t.csv": "id,file,text\na,a.wav,y\nb,b.wav,y\n", "wav/b.wav": "2"}, replace=True)
    assert [(rows[n]["payload"], rows[n]["text"]) for n in "ab"] == [(b"a", "y"), (b"b", "x")]
    assert "--audio-root" in lab.complaints()
    assert lab.load({}, replace=True, audio_root=lab.folder / "wav")["b"]["payload"] == b"2"


@pytest.mark.parametrize(("fix", "audio"), [("id,text\ncall_01,hello\n", True), (TRIMMED["d/t.csv"], False)])
def test_a_correction_with_no_audio_keeps_the_place_in_the_recording(lab, fix, audio):
    lab.load(TRIMMED, "d", whole_recordings=True)
    fix = fix.replace("0.25", "0.3")
    rows = lab.load({"x/f.csv": fix}, "x/f.csv", replace=True, whole_recordings=True, audio=audio)
    assert rows["call_01"]["payload_start"] == 0.25


@pytest.mark.parametrize("header", ["ID,Said Text", "id,said_text", "id,SAID TEXT"])
def test_a_column_is_corrected_whatever_its_case(lab, header):
    lab.load({"t.jsonl": jsonl({"ID": "a", "Said Text": "helo"})})
    assert lab.load({"f.csv": f"{header}\na,hello\n"}, "f.csv", replace=True) == {"a": {"Said Text": "hello"}}


@pytest.mark.parametrize("header", ["ID,Text", "id,TEXT"])
def test_a_column_that_could_be_either_of_two_stops_the_correction(lab, header):
    rows = lab.load({"t.jsonl": jsonl({"id": "a", "Text": "1", "text": "2"})})
    with pytest.raises(InvalidInput, match=r"'Text'.*'text'"):
        lab.load({"f.csv": f"{header}\na,3\n"}, "f.csv", replace=True)
    assert lab.rows() == rows


@pytest.mark.parametrize("replace", [False, True])
def test_of_rows_that_share_an_id_the_first_is_kept_however_far_apart(lab, monkeypatch, replace):
    monkeypatch.setattr(writes, "BATCH_BYTES", 1)
    shards = {
        f"{n}.tar": tar(("a.wav", f"a{n}"), ("b.wav", "b"), ("b.txt", f"b{n}"), ("c.wav", "c")) for n in "12"
    }
    rows = lab.load(shards, replace=replace)
    assert (rows["a"]["payload"], rows["b"]["txt"], lab.left_out()) == (
        b"a1",
        "b1",
        [("2.tar", 1), ("2.tar", 2)],
    )
    assert "1.tar:1" in lab.complaints()


def test_two_values_of_one_key_are_reported(lab):
    lab.load({"t.csv": "id\na\n"})
    lines = jsonl({"id": "a", "f": 1}, {"id": "a", "f": 2, "g": 1}, {"id": "a", "h": 3})
    report = attach_file(
        lab.store, write(lab.folder, {"k.jsonl": lines}) / "k.jsonl", "main", "p", replace=True
    )
    assert (lab.rows(), [each.line for each in report.problems]) == ({"a": {"p/f": 1, "p/h": 3}}, [2])


@pytest.mark.parametrize("times", ["1.0,2.0", "5.0,1.0"])
def test_a_key_of_one_segment_is_not_attached_to_another(lab, times):
    lab.load({"t.csv": "path,offset,duration\nr.wav,5.0,2.0\n"}, audio=False)
    write(
        lab.folder,
        {f"{n}.csv": f"path,offset,duration,n\nr.wav,{t},{n}\n" for n, t in enumerate([times, "5,2"])},
    )
    with pytest.raises(NotFound, match="no sample is the part"):
        attach_file(lab.store, lab.folder / "0.csv", "main", "p")
    attach_file(lab.store, lab.folder / "1.csv", "main", "p")
    assert lab.rows()["r.wav@5.0+2.0"]["p/n"] == 1


def test_a_key_of_another_corpus_is_not_attached_by_name_alone(lab):
    lab.load({"c/metadata.csv": "0001|hi\n", "c/wavs/0001.wav": "ours", "other/0001.wav": "theirs"}, "c")
    write(
        lab.folder,
        {
            f"{n}.csv": f"path,n\n{lab.folder}/{top}/0001.wav,{n}\n"
            for n, top in enumerate(["other", "c/wavs"])
        },
    )
    with pytest.raises(InvalidInput, match="is not its audio"):
        attach_file(lab.store, lab.folder / "0.csv", "main", "p")
    attach_file(lab.store, lab.folder / "1.csv", "main", "p")
    assert lab.rows()["0001"]["p/n"] == 1
