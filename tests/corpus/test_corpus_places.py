"""Under `--replace`, a row's place in its recording changes with its audio, and in no other way."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, wav

from hedgerow.corpus import export_snapshot

KEY, RECORD = "import/duration", "import/time_columns"
CUES = {"time_columns": ("cue_in", "cue_out")}
BOTH = pytest.mark.parametrize("whole", [False, True])


def load(lab, columns, cells, whole=True, **options):
    files = {"t.csv": f"id,path,{columns}\na,r.wav,{cells}\n", "r.wav": wav(0, 4)}
    rows = lab.load(files, "t.csv", whole_recordings=whole, **options)
    assert rows, lab.complaints()
    return rows


def correct(lab, columns, cells, **options):
    return lab.load({"f.csv": f"id,{columns}\na,{cells}\n"}, "f.csv", replace=True, **options)


@BOTH
@pytest.mark.parametrize(
    ("columns", "cells", "options", "name", "new"),
    [
        ("start,end", "0.25,0.5", {}, "start", "0.125"),
        ("start,end", "0.25,0.5", {}, "End", "0.75"),
        ("start,end", "0.25,0.5", {}, "end", ""),
        ("start,end", "0.25,0.5", {}, "duration", "1"),
        ("start,end", "0.25,0.5", {}, "offset", "1"),
        ("start,end", "0.25,0.5", {}, "channel", "1"),
        ("start,end", "0.25,0.5", {}, "payload_start", "1"),
        ("start,end", "0.25,0.5", {}, "payload_duration", "1"),
        ("start,end", "0.25,", {}, "stop_ms", "750"),
        ("start,end", "0.0,-1", {}, "end", "0.75"),
        ("from,to", "0:01,0:02", {}, "to", "0:03"),
        ("start_ms,dur_ms", "250,500", {}, "dur_ms", "750"),
        ("onset,offset", "0.25,0.5", {}, "offset", "0.75"),
        ("offset,length", "0.25,0.5", {}, "length", "0.75"),
        ("cue_in,cue_out", "0.0,0.5", CUES, "cue_in", "0.25"),
        ("cue_in,cue_out", "250,500", CUES | {"times": "ms"}, "cue_out", "750"),
        ("cue_in,cue_out,duration", "0.25,,3.75", CUES, "cue_out", "0.75"),
        ("start,cue_out", "0.25,-1.0", {"time_columns": ("start", "cue_out")}, "cue_out", "0.75"),
    ],
)
def test_a_table_without_audio_moves_no_row(lab, whole, columns, cells, options, name, new):
    before = load(lab, columns, cells, whole, **options)
    assert correct(lab, f"text,{name}", f"hi,{new}") == before
    assert f"{name.lower()!r} places it" in lab.complaints()
    assert correct(lab, f"path,{name}", f"r.wav,{new}", audio=False) == before
    assert correct(lab, f"text,{columns}", f"hi,{cells}") == {"a": before["a"] | {"text": "hi"}}


@BOTH
@pytest.mark.parametrize(
    ("columns", "cells", "options"),
    [("start,end", "0.5,2", {}), ("cue_in,cue_out", "0.5,2", CUES), ("cue_in,cue_out", "0.5,", CUES)],
)
def test_it_changes_any_other_column(lab, whole, columns, cells, options):
    before = load(lab, f"{columns},label,score,from,from_time", f"{cells},1,,en,2020-01-01", whole, **options)
    after = correct(lab, "label,score,from,from_time,new", "2,3,fr,2021-01-01,4")
    assert after["a"] == before["a"] | {
        "label": 2,
        "score": 3,
        "from": "fr",
        "from_time": "2021-01-01",
        "new": 4,
    }


def test_a_nan_is_no_change(lab):
    load(lab, "start,end", "0.25,0.75")
    row = {"id": ["a"], "start": [0.25], "stop": [float("nan")]}
    lab.store.branch("main").import_rows(row, replace=True)
    pq.write_table(pa.table(row | {"text": ["new"]}), lab.folder / "f.parquet")
    assert lab.load({}, "f.parquet", replace=True)["a"].get("text") == "new"


def test_times_that_cut_nothing_can_change(lab):
    load(lab, "start,end", "5,12", False, times="ignore")
    assert correct(lab, "end", "13")["a"]["end"] == 12 and "--times ignore" in lab.complaints()
    assert correct(lab, "end", "13", times="ignore")["a"]["end"] == 13
    load(lab, "start,end", "1.0,2.0", False, audio=False, replace=True, into="rows")
    assert correct(lab, "end", "3", into="rows")["a"]["end"] == 3


def test_a_whole_file_is_not_made_a_part_without_its_audio(lab):
    before = load(lab, "duration", "3", False)
    assert correct(lab, "payload_start", "1") == before
    assert correct(lab, "duration", "4")["a"]["duration"] == 4


def test_a_rerun_records_the_times_of_a_row_that_has_no_record(lab):
    row = {
        "path": "r.wav",
        "cue_in": 1.0,
        "cue_out": 2.0,
        "n": 1,
        "payload_start": 1.0,
        "payload_duration": 1.0,
    }
    row |= {"id": "a", "payload": wav(0, 4), "text": "room 5"}  # as 0.6.0 wrote it
    lab.store.create_branch("main").import_rows(pa.Table.from_pylist([row]))
    assert correct(lab, "text", "6")["a"]["text"] == "6"
    for name in "cue_out", "n":  # Its place is in other columns, which stay.
        before = lab.rows()["a"]
        assert correct(lab, name, "3")["a"] == before | {name: 3}
        correct(lab, name, row[name])
    load(lab, "cue_in,cue_out,n,text", "1.0,2.0,1,6", times="seconds", **CUES)
    assert (lab.report.unchanged, lab.rows()["a"][RECORD]) == (1, "cue_in,cue_out")
    assert (correct(lab, "cue_out", "3")["a"]["cue_out"], correct(lab, "n", "3")["a"]["n"]) == (2, 3)


@BOTH
@pytest.mark.parametrize("how", ["remove", "revert"])
def test_nor_does_a_row_move_as_it_comes_back(lab, whole, how):
    load(lab, "start,end", "0.5,2", whole)
    if how == "remove":
        lab.store.branch("main").remove(["a"])
    else:
        lab.store.revert([each for each in lab.store.log("main") if each.added][-1].id, "main")
    # A reverted row does not come back: its line makes a new one, with no audio to be misplaced in.
    assert correct(lab, "end", "3", restore=True) == ({} if how == "remove" else {"a": {"end": 3}})
    (lab.folder / "s.wav").write_bytes(wav())
    if how == "remove":
        assert (
            correct(lab, "path", "s.wav", restore=True) == {} and "lacks 'end', 'start'" in lab.complaints()
        )
    row = correct(lab, "path,start,end", "s.wav,,", restore=True)["a"]
    assert (row["payload"], row.get("payload_start"), row[KEY]) == (wav(), None, 0.1)


@BOTH
@pytest.mark.parametrize(
    "old", [("start,end", "0.5,1"), ("start,duration", "0.5,0.5"), ("start_ms,end_ms", "500,1000")]
)
@pytest.mark.parametrize(
    ("columns", "cells", "part"),
    [
        ("start,end", "0.5,2.5", (0.5, 2)),
        ("start,duration", "1.5,2", (1.5, 2)),
        ("start_ms,end_ms", "250,500", (0.25, 0.25)),
        ("start,end", "1.5,", (1.5, 2.5)),
    ],
)
def test_audio_gives_the_place_in_any_columns_and_takes_the_keys(lab, whole, old, columns, cells, part):
    load(lab, *old, whole)
    lab.store.branch("main").attach("p", {"id": ["a"], "f0": [1.0]})
    if others := sorted({*old[0].split(",")}.difference(columns.split(","))):
        before = lab.rows()
        assert correct(lab, f"path,{columns}", f"r.wav,{cells}", whole_recordings=whole) == before
        assert f"lacks {others[0]!r}" in lab.complaints()
        columns, cells = ",".join([columns, *others]), cells + "," * len(others)
    for _ in range(2):
        row = correct(lab, f"path,{columns}", f"r.wav,{cells}", whole_recordings=whole)["a"]
        assert (row[KEY], row.get("p/f0")) == (part[1], None)
    assert lab.report.unchanged == 1
    export_snapshot(lab.store.snapshot("main"), lab.folder / "out", "nemo")
    assert lab.load({}, "out", into="back")["a"]["payload"] == wav(part[0] * 8000, part[1])


@pytest.mark.parametrize("was_part", [False, True])
def test_the_revert_of_a_move_brings_back_the_keys(lab, was_part):
    load(lab, "start,end", "0.5,1" if was_part else ",")
    lab.store.branch("main").attach("p", {"id": ["a"], "f0": [1.0]})
    before = lab.rows()
    assert correct(lab, "path,start,end", "r.wav,1,3.5", whole_recordings=True)["a"][KEY] == 2.5
    lab.store.revert(lab.store.snapshot("main").id, on="main")
    assert {name: lab.rows()["a"].get(name) for name in before["a"]} == before["a"]


def test_a_lone_duration_places_a_nemo_row(lab):
    files = {"m.json": jsonl({"audio_filepath": "r.wav", "duration": 1.0}), "r.wav": wav(0, 4)}
    before = lab.load(files, whole_recordings=True)
    assert lab.load({"f.csv": "id,duration\nr.wav,2\n"}, "f.csv", replace=True) == before
    assert before["r.wav"][KEY] == 1
