"""A line that changes a row's audio gives each of the row's times, or is reported."""

import pytest
from corpora import jsonl, parquet, wav
from test_parts_against_decoding import lab  # noqa: F401

# ruff: noqa: F811
OLD = {"start": 1.0, "end": 2.5, "duration": 1.5}


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("beside", [{}, OLD])
@pytest.mark.parametrize(
    "given",
    [
        {"start": 3.0, "duration": 0.5},
        {"start": 1.0, "end": 2.0},
        {"offset": 2.25, "duration": 1.5},
        {"start": 2.0, "end": 3.5},
        {"start": 1.0, "duration": 1.5},
    ],
)
def test_a_time_may_be_omitted_only_if_the_clip_stays(lab, given, beside, whole):
    def load(times, others, **options):
        lines = [{"id": "a", "path": "r.wav", **times}] + [{"id": "b", "path": "r.wav", **others}] * bool(
            others
        )
        rows = lab.load({"t.jsonl": jsonl(*lines), "r.wav": wav(0, 4)}, whole_recordings=whole, **options)
        return [{name: rows[id][name] for name in (*OLD, "offset") if rows[id].get(name)} for id in "ab"]

    load(OLD, OLD)
    before = lab.rows()
    beside = {} if "offset" in given else beside  # A manifest has one column of starts.
    load(given, beside, replace=True, format="jsonl")
    assert lab.rows() == before
    assert lab.report.left_out == (not given.items() <= OLD.items())
    for _ in range(2):
        assert load(dict.fromkeys(OLD) | given, beside, replace=True, format="jsonl") == [given, OLD]
    assert lab.report.added == lab.report.left_out == 0


@pytest.mark.parametrize("how", ["there", "removed", "ignoring times", "from another folder"])
@pytest.mark.parametrize(
    ("names", "times", "options"),
    [
        ("start,end", "0.25,0.75", {"times": "ignore"}),
        ("start,end", "30.0,31.0", {"times": "ignore"}),
        ("start,end", "1.0,9.0", {"times": "ignore"}),
        ("start,end", "1.0,2.5", {}),
        ("start,end", "1.0,2.5", {"whole_recordings": True}),
        ("start,end", "1.0,2.5", {"audio": False}),
        ("offset_ms,duration_ms", "3000,1000", {}),
        ("offset_ms,duration_ms", "3000,1000", {"whole_recordings": True}),
        ("cue_in,cue_out", "1.0,2.5", {"time_columns": ("cue_in", "cue_out")}),
        ("duration", "4.0", {}),
        ("length", "0:04", {}),
    ],
)
def test_a_new_path_needs_each_time(lab, names, times, options, how):
    files = {"t.csv": f"id,path,{names}\na,r.wav,{times}\n", "r.wav": wav(0, 4)}
    lab.load(files, "t.csv", **options)
    lab.store.branch("main").remove(["a"] * (how == "removed"))
    before, folder = lab.rows(), "fix/" * (how == "from another folder")

    def correct(columns):
        table = ",".join(["id", "path", *columns]) + "\na,r.wav" + "," * len(columns)
        files = {f"{folder}t.csv": table, f"{folder}r.wav": wav(5, 4)}
        times = "ignore" if how == "ignoring times" else None
        return lab.load(files, f"{folder}t.csv", restore=True, format="csv", times=times)

    for columns in [], names.split(",")[1:]:
        assert correct(columns) == before
        assert "must give each" in lab.complaints() and repr(names.split(",")[0]) in lab.complaints()
    row = correct(names.upper().split(",") if how == "there" else names.split(","))["a"]
    assert row["payload"] == wav(5, 4) and not any(map(row.get, names.split(",")))


@pytest.mark.parametrize("path", ["r.wav", "s.wav"])
def test_times_that_once_had_to_be_named_are_not_passed_over(lab, path):
    named = {"time_columns": ("cue_in", "cue_out")}
    files = {"t.csv": "id,path,cue_in,cue_out\na,r.wav,1.0,2.5\n", "r.wav": wav(0, 4), "s.wav": wav(5, 4)}
    before = lab.load(files, "t.csv", **named)
    fix = {"t.csv": f"id,path,cue_in,cue_out\na,{path},0.5,1.0\n"}
    assert lab.load(fix, "t.csv", replace=True, format="csv") == before
    assert "--time-columns cue_in,cue_out" in lab.complaints()
    assert lab.load({}, "t.csv", replace=True, **named)["a"]["import/duration"] == 0.5
    assert lab.load({}, "t.csv", replace=True, times="ignore")["a"]["payload"] == files[path]


def test_the_same_audio_under_a_new_path_needs_none(lab):
    before = lab.load({"t.csv": "id,path,duration\na,old.wav,1.0\n", "old.wav": wav(0, 1)}, "t.csv")
    after = lab.load({"t.csv": "id,path\na,new.wav\n", "new.wav": wav(0, 1)}, "t.csv", replace=True)
    assert after == {"a": before["a"] | {"path": "new.wav"}}


def test_a_cell_that_is_empty_or_can_be_no_time_need_not_be_given(lab):
    table = "id,path,from,start_time,duration,score\na,r.wav,en,2020-01-01,,3\nb,s.wav,en,2020-01-01,1.0,3\n"
    before = lab.load({"t.csv": table, "r.wav": wav(0, 1), "s.wav": wav(1, 1)}, "t.csv")
    files = {"t.csv": "id,path\na,r.wav\nb,s.wav\n", "r.wav": wav(2, 2), "s.wav": wav(3, 2)}
    after = lab.load(files, "t.csv", replace=True)
    assert after == before | {"a": before["a"] | {"payload": wav(2, 2), "import/duration": 2}}
    assert [problem.id for problem in lab.report.problems] == ["b"]


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("file", ["t.csv", "t.jsonl", "t.parquet"])
@pytest.mark.parametrize(
    "given",
    [
        {"start_ms": 2000, "end_ms": 2500},
        {"start": 2.0, "end_ms": 2500},
        {"start": 2.0, "dur_ms": 500},
        {"begin": 2.0, "stop": 2.5},
    ],
)
def test_the_new_times_may_be_in_other_columns_than_the_emptied_ones(lab, given, file, whole):
    lab.load({"t.jsonl": jsonl({"id": "a", "path": "r.wav", **OLD}), "r.wav": wav(0, 4)}, "t.jsonl")
    line = {"id": "a", "path": "r.wav"} | dict.fromkeys(OLD) | given
    table = {
        "t.csv": ",".join(line) + "\n" + ",".join(str(cell or "") for cell in line.values()),
        "t.jsonl": jsonl(line),
        "t.parquet": parquet(**{name: [cell] for name, cell in line.items()}),
    }[file]
    row = lab.load({file: table}, file, replace=True, whole_recordings=whole)["a"]
    assert {name: row.get(name) for name in (*OLD, *given)} == dict.fromkeys(OLD) | given
    assert (row["import/duration"], row.get("payload_start")) == (0.5, 2.0 if whole else None)
    assert row["payload"] == (wav(0, 4) if whole else wav(16_000, 0.5))


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("column", ["supervisions", "alignment"])
def test_the_times_within_a_cut_are_among_its_times(lab, column, whole, is_removed):
    source = {"type": "file", "channels": [0], "source": "r.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": 8000, "num_samples": 32000, "duration": 4.0}
    part = {"id": "a", "start": 1.0, "duration": 2.0, "channel": 0}
    said = part | {"recording_id": "r", "text": "hi", "alignment": {"word": [["hi", 1.5, 0.5]]}}
    cut = part | {"supervisions": [said | {"start": 0.0}], "recording": recording, "type": "MonoCut"}
    files = {"recordings.jsonl": jsonl(recording), "supervisions.jsonl": jsonl(said)}
    files = {"cuts.jsonl": jsonl(cut)} if column == "supervisions" else files
    before = lab.load(files | {"r.wav": wav(0, 4)}, whole_recordings=whole)
    if is_removed:
        lab.store.branch("main").remove(["a"])

    def correct(table):
        options = {"format": "csv", "restore": is_removed, "whole_recordings": whole}
        return lab.load({"t.csv": table}, "t.csv", replace=True, **options)

    assert correct("id,path,start,duration\na,r.wav,0.5,0.5\n") == ({} if is_removed else before)
    assert lab.complaints().endswith(f"it lacks {column!r}")
    assert correct("id,path,start,duration\na,r.wav,1.0,2.0\n")["a"][column] == before["a"][column]
    assert lab.report.left_out == 0
    row = correct(f"id,path,start,duration,{column}\na,r.wav,0.5,0.5,\n")["a"]
    assert (row.get(column), row["import/duration"], row["text"]) == (None, 0.5, "hi")


def test_a_cut_with_new_audio_inherits_no_alignment(lab):
    def load(path, **said):
        source = {"type": "file", "channels": [0], "source": path}
        recording = {"id": "r", "sources": [source], "sampling_rate": 8000, "num_samples": 8000}
        part = {"id": "a", "start": 0.0, "duration": 1.0, "channel": 0}
        cut = part | {"recording": recording | {"duration": 1.0}, "type": "MonoCut"}
        cut["supervisions"] = [part | {"recording_id": "r", "text": "hi"} | said]
        files = {"cuts.jsonl": jsonl(cut), "old.wav": wav(0, 1), "new.wav": wav(1, 1)}
        row = lab.load(files, "cuts.jsonl", replace=True)["a"]
        return row["payload"], row["supervisions"][0]["alignment"]

    before = load("old.wav", alignment={"word": [["hi", 0.5, 0.25]]})
    assert load("old.wav", speaker="ann") == before and lab.report.left_out == 0
    assert load("new.wav") == before and lab.complaints().endswith("it lacks 'alignment'")
    assert load("new.wav", alignment=None) == (wav(1, 1), None)
