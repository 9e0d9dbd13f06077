"""`--replace` changes only what each file gives."""

import pytest
from corpora import jsonl, wav, write

from hedgerow import InvalidInput
from hedgerow.corpus import chunks, import_corpus, writes


def test_each_file_changes_its_own_columns_and_one_without_audio_keeps_it(lab):
    old, new = wav(), wav(seconds=0.2)
    listed = "id,audio,text,speaker\n" + "".join(f"{id},old.wav,hi,ann\n" for id in "abc")
    lab.load({"1/m.csv": listed, "1/old.wav": old}, "1/m.csv")
    texts, speakers = "id,audio,text\nb,new.wav,bye\n", "id,speaker\nc,bob\n"
    write(lab.folder, {"2/t.csv": texts, "2/s.csv": speakers, "2/new.wav": new})
    import_corpus(lab.store, [lab.folder / "2/t.csv", lab.folder / "2/s.csv"], "main", replace=True)
    assert {id: (row["payload"], row["text"], row["speaker"]) for id, row in lab.rows().items()} == {
        "a": (old, "hi", "ann"),
        "b": (new, "bye", "ann"),
        "c": (old, "hi", "bob"),
    }


def test_new_audio_clears_the_place_in_the_old(lab):
    files = {"m.csv": "id,audio,start,end\na,long.wav,0.5,0.7\n", "long.wav": wav(seconds=1)}
    assert lab.load(files, "m.csv", whole_recordings=True)["a"]["payload_start"] == 0.5
    row = lab.load({}, "m.csv", replace=True)["a"]
    assert row["payload_start"] is None and len(row["payload"]) < len(files["long.wav"])


SAID = {"id": "a", "recording_id": "r", "start": 0.0, "duration": 0.5}
SOURCE = {"type": "file", "channels": [0], "source": "r.wav"}
RECORDING = {"id": "a", "sources": [SOURCE], "sampling_rate": 8000, "duration": 1.0}


@pytest.mark.parametrize("lost", [[], ["a"]])
def test_a_supervision_that_omits_its_channel_keeps_it(lab, lost):
    lines = [SAID | {"id": id, "channel": 1} for id in "ab"]
    lab.load({"s.jsonl": jsonl(*lines)}, audio=False)
    lab.store.branch("main").remove(lost)
    fixes = jsonl(SAID, SAID | {"id": "b", "channel": 2}, SAID | {"id": "new"})
    rows = lab.load({"s.jsonl": fixes}, audio=False, restore=True)
    assert {id: row["channel"] for id, row in rows.items()} == {"a": [1], "b": [2], "new": [0]}


@pytest.mark.parametrize("audio", [False, True])
@pytest.mark.parametrize("whole", [False, True])
def test_a_cut_corrects_only_what_it_gives(lab, audio, whole):
    said = SAID | {"text": "old", "speaker": "ann", "language": "en"}
    cut = {"id": "a", "duration": 0.5, "supervisions": [said]}
    files = {
        "c.jsonl": jsonl(cut | {"start": 0.25, "channel": 0, "recording": RECORDING}),
        "r.wav": wav(0, 1),
    }
    before = lab.load(files, whole_recordings=whole)["a"]
    fix = cut | {"supervisions": [SAID | {"text": "new", "language": None}]}
    after = lab.load({"f.jsonl": jsonl(fix)}, "f.jsonl", audio=audio, replace=True)["a"]
    assert after == before | {"text": "new", "language": None, "supervisions": after["supervisions"]}


@pytest.mark.parametrize("audio", [False, True])
def test_a_recording_keeps_its_words_and_only_its_audio_moves_its_place(lab, audio):
    before = lab.load(
        {"t.csv": "id,path,start,end,text\na,r.wav,0.25,0.5,hi\n", "r.wav": wav(0, 1)}, into="ends"
    )
    files = {"r.jsonl": jsonl(RECORDING)}  # Lhotse has no `end` to give.
    assert lab.load(files, "r.jsonl", "ends", format="lhotse", audio=audio, replace=True) == before
    lab.load({"t.csv": "id,path,start,duration,text\na,r.wav,0.25,0.25,hi\n"}, "t.csv")
    row = lab.load(files, "r.jsonl", format="lhotse", audio=audio, replace=True)["a"]
    assert (row["text"], row["start"], lab.report.left_out) == ("hi", 0 if audio else 0.25, not audio)


def test_new_cuts_under_replace_are_those_of_a_plain_import(lab):
    lab.store.create_branch("main").import_rows({"id": ["other"]})
    cut = {"id": "a", "type": "MonoCut", "recording": RECORDING}
    lab.load({"c.jsonl": jsonl(cut, cut | {"id": "b", "supervisions": []})}, audio=False, replace=True)
    lab.load({}, audio=False)
    assert (lab.report.unchanged, lab.report.left_out) == (2, 0)


def test_an_stm_file_with_no_labels_keeps_them(lab):
    lab.load({"t.stm": "r 1 ann 0.0 0.5 <f0> old\n"}, audio=False)
    [row] = lab.load({"t.stm": "r 1 ann 0.0 0.5 new\n"}, audio=False, replace=True).values()
    assert (row["text"], row["label"]) == ("new", "f0")


def test_a_cut_with_no_supervisions_left_has_no_words_or_speaker(lab):
    said = {"text": "old", "speaker": "ann", "language": "en", "gender": "f"}
    cut = {"id": "a", "duration": 0.5, "supervisions": [SAID | said]}
    lab.load({"c.jsonl": jsonl(cut)}, audio=False)
    row = lab.load({"c.jsonl": jsonl(cut | {"supervisions": []})}, audio=False, replace=True)["a"]
    assert [row.get(name) for name in said] == [None] * 4


@pytest.mark.parametrize("line", [SAID, {"id": "a", "duration": 0.5, "supervisions": [SAID]}])
def test_new_rows_under_replace_make_the_columns_that_they_leave_empty(lab, line):
    for name in "main", "plain":
        lab.store.create_branch(name).import_rows({"id": ["other"]})
    assert lab.load({"c.jsonl": jsonl(line)}, audio=False, replace=True) == lab.load(
        {}, "", "plain", audio=False
    )


@pytest.mark.parametrize("id", ["a", "new"])
@pytest.mark.parametrize("column", ["speaker", "Speaker"])
def test_a_field_that_no_line_gives_is_no_clash_of_types(lab, id, column):
    lab.store.create_branch("main").import_rows({"id": ["a"], column: [7]})
    rows = lab.load({"s.jsonl": jsonl(SAID | {"id": id, "text": "hi"})}, audio=False, replace=True)
    assert (rows["a"][column], rows[id]["text"]) == (7, "hi")


def test_a_field_that_a_line_omits_does_not_contradict_another_file(lab):
    lab.load({"s.jsonl": jsonl(SAID)}, audio=False)
    files = {"s.jsonl": jsonl(SAID | {"text": "hi"}), "t.jsonl": jsonl(SAID | {"speaker": "ann"})}
    row = lab.load(files, audio=False, replace=True)["a"]
    assert (row["text"], row["speaker"], lab.report.left_out) == ("hi", "ann", 0)


def test_a_wrong_spelling_for_a_late_row_stops_it_before_any_write(lab, monkeypatch):
    monkeypatch.setattr(chunks, "CHUNK_ROWS", 1)
    monkeypatch.setattr(writes, "BATCH_ROWS", 1)
    lab.load({"t.csv": "id,text\nz,old\n"})
    head = lab.store.branch("main").remove(["z"]).id
    with pytest.raises(InvalidInput, match="spell the column 'Text'"):
        lab.load({"t.csv": "id,Text\na,new\nb,new\nz,new\n"}, restore=True, in_order=True)
    assert lab.store.snapshot("main").id == head
