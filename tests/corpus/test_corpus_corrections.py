"""`--replace` changes only what each file gives."""

import pyarrow as pa
import pyarrow.parquet as pq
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
    rows = lab.load({"s.jsonl": fixes}, audio=False, replace=True)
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
    lab.load({"t.csv": "id,path,start,end,text\na,r.wav,0.25,0.5,hi\n", "r.wav": wav(0, 1)})
    row = lab.load({"r.jsonl": jsonl(RECORDING)}, "r.jsonl", format="lhotse", audio=audio, replace=True)["a"]
    assert (row["text"], row["start"]) == ("hi", 0 if audio else 0.25)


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


@pytest.mark.parametrize(
    ("columns", "cells", "advice", "more"),
    [
        (
            "start_ms,end_ms",
            ",",
            "give a column payload_start and a column payload_duration with no value",
            ",",
        ),
        ("end_ms", "", "give a column payload_duration with no value", ""),
        ("end_ms", "750", "or a column payload_duration in seconds", "0.5"),
        ("end_ms,payload_start", "750,0.25", "or a column payload_duration in seconds", "0.5"),
    ],
)
def test_the_advice_for_times_in_a_whole_recording_works(lab, columns, cells, advice, more):
    files = {"t.csv": "id,path,start_ms,end_ms\na,r.wav,250,500\n", "r.wav": wav(0, 1)}
    before = lab.load(files, whole_recordings=True)
    assert lab.load({"f.csv": f"id,{columns}\na,{cells}\n"}, "f.csv", replace=True) == before
    assert lab.complaints().endswith(advice)
    named = ",".join(word for word in advice.split() if word.startswith("payload_"))
    row = lab.load({"f.csv": f"id,{columns},{named}\na,{cells},{more}\n"}, "f.csv", replace=True)["a"]
    assert row["payload_duration"] == (0.5 if more == "0.5" else None)


@pytest.mark.parametrize(
    ("start", "stop", "old", "is_end"),
    [
        ("start_ms", "end_ms", 500, True),
        ("onset_ms", "offset_ms", 500, True),
        ("start_ms", "dur_ms", 250, False),
    ],
)
def test_a_new_start_before_the_same_end_changes_the_length(lab, start, stop, old, is_end):
    files = {"t.csv": f"id,path,{start},{stop}\na,r.wav,250,{old}\n", "r.wav": wav(0, 1)}
    before = lab.load(files, whole_recordings=True)
    after = lab.load({"f.csv": f"id,{start},payload_start\na,375,0.375\n"}, "f.csv", replace=True)
    assert (after == before) == is_end == lab.complaints().endswith("a column payload_duration in seconds")
    fix = f"id,{start},payload_start,payload_duration\na,375,0.375,0.125\n"
    assert lab.load({"f.csv": fix}, "f.csv", replace=True)["a"]["payload_duration"] == 0.125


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


@pytest.mark.parametrize(
    ("columns", "cells", "other"),
    [
        ("offset,duration", "0.25,0.5", {"id": ["b"], "onset": [0.5], "offset": [0.75]}),
        ("offset,duration", "0.25,0.5", {"id": ["a"], "onset": [0.5]}),
        ("offset,duration,onset", "0.25,0.5,str", {"id": ["b"]}),
        ("offset,dur_ms,onset", "0.25,500,str", {"id": ["b"]}),
        ("start,end", "0.25,0.75", {"id": ["b"], "offset": [0.5], "duration": [0.25]}),
        ("start,end", "0.25,0.75", {"id": ["a"], "offset": [0.5]}),
    ],
)
def test_no_other_column_hides_a_new_start(lab, columns, cells, other):
    lab.load({"t.csv": f"id,path,{columns}\na,r.wav,{cells}\n", "r.wav": wav(0, 1)}, whole_recordings=True)
    lab.store.branch("main").import_rows(other, replace=True)
    before, start = lab.rows(), columns.split(",")[0]
    assert lab.load({"f.csv": f"id,{start}\na,0.375\n"}, "f.csv", replace=True) == before
    assert lab.complaints().endswith("or a column payload_start in seconds")
    row = lab.load({"f.csv": f"id,{start},payload_start\na,0.375,0.375\n"}, "f.csv", replace=True)["a"]
    assert row[start] == row["payload_start"] == 0.375


def test_words_dates_and_an_offset_that_is_the_end_move_no_start(lab):
    head = "id,onset_ms,offset_ms,from,from_time"
    files = {"t.csv": f"{head},path\na,250,500,en,2020-01-01,r.wav\n", "r.wav": wav(0, 1)}
    lab.load(files, whole_recordings=True)
    fix = f"{head},payload_duration\na,250,750,fr,2021-01-01,0.5\n"
    row = lab.load({"f.csv": fix}, "f.csv", replace=True)["a"]
    assert (row["from"], row["payload_start"], row["payload_duration"]) == ("fr", 0.25, 0.5)


@pytest.mark.parametrize(
    ("fix", "needed"),
    [("offset,payload_duration\na,0.375,0.5", "payload_start"), ("length\na,0.25", "payload_duration")],
)
def test_an_onset_does_not_hide_the_length_beside_an_offset(lab, fix, needed):
    files = {"t.csv": "id,path,offset,length,onset\na,r.wav,0.25,0.5,0.125\n", "r.wav": wav(0, 1)}
    before = lab.load(files, whole_recordings=True, time_columns=("offset", "length"))
    assert lab.load({"f.csv": f"id,{fix}\n"}, "f.csv", replace=True) == before
    assert lab.complaints().endswith(f"or a column {needed} in seconds")


@pytest.mark.parametrize("name", ["onset", "stop", "duration"])
def test_a_nan_is_no_new_time(lab, name):
    files = {"t.csv": "id,path,start,end\na,r.wav,0.25,0.75\n", "r.wav": wav(0, 1)}
    lab.load(files, whole_recordings=True)
    row = {"id": ["a"], "start": [0.25], "end": [0.75], name: [float("nan")]}
    lab.store.branch("main").import_rows(row, replace=True)
    pq.write_table(pa.table(row | {"text": ["new"]}), lab.folder / "f.parquet")
    assert lab.load({}, "f.parquet", replace=True)["a"].get("text") == "new"


def load_parts(lab, columns, *cells, **options):
    lines = "".join(f"{id},r.wav,{each}\n" for id, each in zip("abc", cells, strict=False))
    files = {"t.csv": f"id,path,{columns}\n{lines}", "r.wav": wav(0, 4)}
    rows = lab.load(files, whole_recordings=True, **options | {"times": options.get("times") or "seconds"})
    assert len(rows) == len(cells)
    return rows


def correct(lab, columns, cells, **options):
    return lab.load({"f.csv": f"id,{columns}\na,{cells}\n"}, "f.csv", replace=True, **options)


@pytest.mark.parametrize("is_repeated", [True, False])
@pytest.mark.parametrize(
    ("columns", "old", "new", "times", "needed"),
    [
        ("cue_in,cue_out", "0.25,0.5", "0.5,0.75", None, "payload_start payload_duration"),
        ("cue_in,cue_out", "0.25,0.5", "0.25,0.75", None, "payload_duration"),
        ("cue_in,cue_out", "0.0,0.5", "0.25,0.5", None, "payload_start payload_duration"),
        ("cue_in,cue_out", "250,500", "125,500", "ms", "payload_start payload_duration"),
        ("cue_in,cue_out", "2000,5000", "2000,7000", "samples", "payload_duration"),
        ("cue_in,cue_out", "0:00.25,0:00.5", "0:00.25,0:01", None, "payload_duration"),
        ("cue_in,cue_out", "0.25,0.5", ",", None, "payload_start payload_duration"),
        ("start,cue_out", "0,0.5", "0,0.75", None, "payload_duration"),
        ("cue_in,end", "0.25,0.5", "0.125,0.5", None, "payload_start"),
        ("cue_in,end", "0.0,0.5", "0.125,0.5", None, "payload_start"),
        ("cue_in,duration", "0.0,0.5", "0.125,0.5", None, "payload_start"),
        ("cue_in,dur", "0.25,0.5", "0.125,0.5", None, "payload_start"),
        ("cue_in,dur", "0.25,0.5", "0.25,0.75", None, "payload_duration"),
    ],
)
def test_new_times_under_chosen_names_do_not_keep_the_old_place(
    lab, columns, old, new, times, needed, is_repeated
):
    options = {"time_columns": columns.split(","), "times": times}
    before, options = load_parts(lab, columns, old, **options), options if is_repeated else {}
    assert correct(lab, columns, new, **options) == before
    assert [word for word in lab.complaints().split() if word.startswith("payload_")] == needed.split()
    places = needed.replace(" ", ",")
    row = correct(lab, f"{columns},{places}", new + ",0.125" * len(needed.split()), **options)["a"]
    assert all(row[place] == 0.125 for place in needed.split())


@pytest.mark.parametrize(
    ("columns", "cells", "chosen"),
    [
        ("start,end,label", ["1,2,1"], None),
        ("start,end,label", ["1,2,2"], None),
        ("start,duration,label", ["0,2,0"], None),
        ("start,duration,label", ["60,4,0"], None),  # The file is that part alone, so its place starts at 0.
        ("cue_in,cue_out,label", ["1,2,5"], ("cue_in", "cue_out")),
        ("cue_in,cue_out,label", ["0,1,0", "1,2,0"], ("cue_in", "cue_out")),
        ("cue_in,cue_out,label", ["1,2.5,1", "2,3.5,1", "3,3.5,1"], ("cue_in", "cue_out")),
    ],
)
def test_a_number_that_only_equals_a_time_can_be_corrected(lab, columns, cells, chosen):
    rows = load_parts(lab, columns, *cells, time_columns=chosen)
    fix = "id,label\n" + "".join(f"{id},7\n" for id in rows)
    assert {row["label"] for row in lab.load({"f.csv": fix}, "f.csv", replace=True).values()} == {7}


def test_a_label_of_0_is_no_start_of_rows_that_have_none(lab):
    lines = jsonl({"audio_filepath": "r.wav", "duration": 1.0, "text": "x", "label": 0})
    before = lab.load({"m.json": lines, "r.wav": wav(0, 4)}, whole_recordings=True)["r.wav"]
    assert before["payload_start"] == 0
    assert lab.load({"f.csv": "id,label\nr.wav,1\n"}, "f.csv", replace=True)["r.wav"] == before | {"label": 1}


def test_a_label_of_minus_1_is_no_open_end(lab):
    load_parts(lab, "offset,cluster", "1,-1")
    assert correct(lab, "cluster", "2")["a"]["cluster"] == 2


@pytest.mark.parametrize("start", [0, 1])
def test_open_ends_do_not_hide_a_real_one(lab, start):
    before = load_parts(lab, "start,cue_out", f"{start},3", "2,-1", "3,-1", time_columns=("start", "cue_out"))
    assert lab.load({"f.csv": "id,cue_out\na,2\nb,-1\nc,-1\n"}, "f.csv", replace=True) == before


@pytest.mark.parametrize(
    "other",
    [
        2,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it is stored as a NeMo line with a label is"
            ),
        ),
    ],
)
def test_a_start_of_0_is_one_under_an_id_that_is_a_files_name(lab, other):
    table = f"id,audio_filepath,cue_in,duration\nr.wav,r.wav,0.0,1.0\nb,r.wav,{other}.0,1\n"
    files = {"t.csv": table, "r.wav": wav(0, 4)}
    before = lab.load(files, whole_recordings=True, time_columns=("cue_in", "duration"))
    assert lab.load({"f.csv": "id,cue_in\nr.wav,1\n"}, "f.csv", replace=True) == before


def test_an_open_end_beside_a_chosen_start_is_one(lab):
    before = load_parts(lab, "cue_in,cue_out", "0.25,-1", time_columns=("cue_in", "cue_out"))
    assert correct(lab, "cue_out", "2") == before


def test_a_row_that_other_columns_placed_does_not_hide_one_at_the_start(lab):
    load_parts(lab, "cue_in,cue_out", "0.0,0.5", time_columns=("cue_in", "cue_out"))
    before = lab.load({"u.csv": "id,path,start,end\nz,r.wav,1.0,2\n"}, "u.csv", whole_recordings=True)
    assert lab.load({"f.csv": "id,cue_out\na,0.75\nz,\n"}, "f.csv", replace=True) == before


@pytest.mark.parametrize("is_repeated", [True, False])
@pytest.mark.parametrize(
    ("columns", "rows"),
    [
        ("cue_in,cue_out", ["0.25,", "1.0,1.5"]),
        ("cue_in,cue_out", ["0.25,", "1.0,"]),
        ("cue_in,cue_out", ["0.25,", "1.0,-1.0"]),
        ("start,cue_out", ["0.25,", "1.0,1.5"]),
        ("start,cue_out", ["0.25,-1", "0.5,-1", "1.0,1.5"]),
    ],
)
def test_a_first_end_under_a_chosen_name_does_not_leave_the_row_open(lab, columns, rows, is_repeated):
    chosen = tuple(columns.split(","))
    before = load_parts(lab, columns, *rows, time_columns=chosen)
    assert correct(lab, columns, "0.25,0.75", time_columns=chosen if is_repeated else None) == before
    assert "payload_duration" in lab.complaints()


@pytest.mark.parametrize("end", ["", "-1"])
@pytest.mark.parametrize("start", ["cue_in", "start"])
def test_nor_does_it_beside_a_duration_that_did_not_place_the_row(lab, start, end):
    columns, rows = f"{start},cue_out,duration,score", (f"0.25,{end},3.75,", "1.0,1.5,0.5,")
    before = load_parts(lab, columns, *rows, time_columns=(start, "cue_out"))
    assert correct(lab, "cue_out", "0.75") == before
    assert "payload_duration" in lab.complaints()
    assert correct(lab, "score", "3")["a"]["score"] == 3
    assert correct(lab, "cue_out,payload_duration", "0.75,0.5")["a"]["cue_out"] == 0.75


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is stored as an empty score is")
@pytest.mark.parametrize("end", ["", "-1.0"])
def test_nor_does_the_first_of_all_rows_beside_a_usual_start(lab, end):
    before = load_parts(lab, "start,cue_out", f"0.25,{end}", time_columns=("start", "cue_out"))
    assert correct(lab, "cue_out", "0.75") == before


@pytest.mark.parametrize(
    ("other", "column"), [("1.0,1.5,7", "score"), ("1.0,,7", "score"), ("1.0,,", "new"), ("1.0,1.5,", "new")]
)
def test_a_row_with_no_end_takes_other_numbers(lab, other, column):
    load_parts(lab, "cue_in,cue_out,score", "0.25,,", other, time_columns=("cue_in", "cue_out"))
    assert correct(lab, column, "3")["a"][column] == 3


def test_so_it_does_in_one_that_only_rows_with_no_place_have_filled(lab):
    lab.load({"p.csv": "id,path,score\nz,z.wav,7\n", "z.wav": wav()}, "p.csv")
    files = {"t.csv": "id,path,cue_in,cue_out\na,r.wav,0.25,\n", "r.wav": wav(0, 4)}
    lab.load(files, "t.csv", whole_recordings=True, time_columns=("cue_in", "cue_out"))
    assert correct(lab, "score", "3")["a"]["score"] == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cut clip's end agrees with no place")
def test_a_first_end_is_reported_where_only_cut_clips_have_one(lab):
    chosen = ("cue_in", "cue_out")
    files = {"p.csv": "id,path,cue_in,cue_out\nz,r.wav,1.0,1.5\n", "r.wav": wav(0, 4)}
    lab.load(files, "p.csv", time_columns=chosen)
    files = {"t.csv": "id,path,cue_in,cue_out\na,r.wav,0.25,\n"}
    before = lab.load(files, "t.csv", whole_recordings=True, time_columns=chosen)
    assert correct(lab, "cue_out", "0.75") == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the duration is taken for the row's length")
def test_a_first_end_is_reported_for_a_lone_row_with_a_duration(lab):
    before = load_parts(lab, "cue_in,cue_out,duration", "0.25,,3.75", time_columns=("cue_in", "cue_out"))
    assert correct(lab, "cue_out", "0.75") == before


def test_so_it_does_in_a_column_of_text(lab):
    load_parts(lab, "cue_in,cue_out,speaker", "0.25,,", "1.0,,ann", time_columns=("cue_in", "cue_out"))
    assert correct(lab, "speaker", "3")["a"]["speaker"] == "3"


def test_the_option_says_which_of_two_equal_columns_is_the_time(lab):
    chosen = {"time_columns": ("cue_in", "cue_out")}
    before = load_parts(lab, "cue_in,cue_out,label", "1,2,1", **chosen)
    assert correct(lab, "label", "7") == before and "--time-columns" in lab.complaints()
    assert correct(lab, "cue_in,cue_out,label", "1,2,7", **chosen)["a"]["label"] == 7


@pytest.mark.parametrize(
    ("columns", "cells"),
    [
        ("start,duration", "0.25,0.5"),
        ("start_ms,dur_ms", "250,500"),
        ("start_ms,end_ms", "250,750"),
        ("start,duration", "0.25,"),
    ],
)
@pytest.mark.parametrize(
    ("added", "same", "other"), [("end", 0.75, 1), ("stop_ms", 750, 1000), ("dur", 0.5, 1)]
)
def test_an_end_that_is_added_does_not_keep_the_old_length(lab, columns, cells, added, same, other):
    before, is_open = load_parts(lab, columns, cells), cells.endswith(",")
    if is_open and added == "end":  # which an export goes by
        assert correct(lab, added, other)["a"]["end"] == other
        return
    assert correct(lab, added, other) == before
    assert lab.complaints().endswith("a column payload_duration in seconds")
    if not is_open:
        assert correct(lab, added, same)["a"][added] == same
    assert correct(lab, f"{added},payload_duration", f"{other},0.75")["a"]["payload_duration"] == 0.75


def test_nor_does_a_start_that_is_added_keep_the_old_one(lab):
    before = load_parts(lab, "start,duration", "0.25,0.5")
    assert correct(lab, "offset,duration", "1,0.25") == before
    assert lab.complaints().endswith("a column payload_start in seconds")
    assert correct(lab, "length", "17")["a"]["length"] == 17
    assert correct(lab, "offset", "4096", times="ignore")["a"]["offset"] == 4096


def test_a_wrong_spelling_for_a_late_row_stops_it_before_any_write(lab, monkeypatch):
    monkeypatch.setattr(chunks, "CHUNK_ROWS", 1)
    monkeypatch.setattr(writes, "BATCH_ROWS", 1)
    lab.load({"t.csv": "id,text\nz,old\n"})
    head = lab.store.branch("main").remove(["z"]).id
    with pytest.raises(InvalidInput, match="spell the column 'Text'"):
        lab.load({"t.csv": "id,Text\na,new\nb,new\nz,new\n"}, replace=True, in_order=True)
    assert lab.store.snapshot("main").id == head
