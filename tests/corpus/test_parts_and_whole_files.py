"""A line that means a part of a file is never taken for all of it, nor for a second row beside its own."""

import pytest
from corpora import jsonl, parquet, wav, write

from hedgerow import InvalidInput, NotFound
from hedgerow.corpus import attach_file

AUDIO = {"a/r.wav": wav(0, 2)}
TIMES = {
    "whole": {"duration": 2.0},
    "all": {"offset": 0.0, "duration": 2.0},
    "head": {"duration": 0.5},
    "first": {"offset": 0.0, "duration": 0.5},
    "middle": {"offset": 1.0, "duration": 0.5},
    "rest": {"offset": 1.0},
}
ALIKE = [{"whole", "all"}, {"head", "first"}]


def line(kind, **more):
    return {"audio_filepath": "a/r.wav"} | TIMES[kind] | more


@pytest.mark.parametrize("row", TIMES)
def test_keys_go_only_to_the_part_that_their_line_means(lab, row):
    lab.load(AUDIO | {"m.json": jsonl(line(row))}, "m.json")
    for kind in TIMES:
        path = write(lab.folder, {"k.json": jsonl(line(kind, score=1))}) / "k.json"
        if kind == row or {kind, row} in ALIKE:
            assert attach_file(lab.store, path, "main", kind).added
        else:
            with pytest.raises(NotFound, match="no sample is the part"):
                attach_file(lab.store, path, "main", kind)
            assert f"{kind}/score" not in lab.store.snapshot("main").schema.names


def test_times_are_keys_of_a_whole_file_only_beside_its_id(lab):
    lab.load(AUDIO)
    write(lab.folder, {f"{name}.csv": f"{name},start,end\na/r.wav,0.5,1.0\n" for name in ("id", "path")})
    with pytest.raises(NotFound, match="no sample is the part"):
        attach_file(lab.store, lab.folder / "path.csv", "main", "p")
    assert attach_file(lab.store, lab.folder / "id.csv", "main", "p").added


@pytest.mark.parametrize("whole_recordings", [False, True])
@pytest.mark.parametrize(
    "files",
    [
        {"m.json": jsonl(line("head"), line("middle"))},
        {"m.csv": "audio_filepath,offset,duration\na/r.wav,,0.5\na/r.wav,1.0,0.5\n"},
        {"m.csv": "path,start_s,duration\nr.wav,,0.5\na/r.wav,1.0,0.5\n"},
        {"m.parquet": parquet(audio_filepath=["a/r.wav"] * 2, offset=[None, 1.0], duration=[0.5, 0.5])},
    ],
)
def test_a_table_reports_a_part_that_has_no_start(lab, files, whole_recordings):
    [name] = files
    options = {"format": "jsonl"} if name == "m.json" else {}
    rows = lab.load(AUDIO | files, name, whole_recordings=whole_recordings, **options)
    assert list(rows) == ["a/r.wav@1.0+0.5"] and lab.report.left_out == 1


@pytest.mark.parametrize("times", [{"offset": 1.0, "duration": 0.5}, {"start": 1.0, "end": 1.5}])
def test_an_empty_payload_start_makes_no_part_whole(lab, times):
    lines = [
        {"id": id, "path": "a/r.wav", "payload_start": at} | times for id, at in (("a", None), ("b", 1.0))
    ]
    assert list(lab.load(AUDIO | {"m.json": jsonl(*lines)}, "m.json")) == ["b"]
    assert "it has no payload_start" in lab.complaints()


def test_a_duration_with_no_start_may_be_the_whole_files(lab):
    rows = lab.load(AUDIO | {"m.csv": "path,start,duration\na/r.wav,,2.0\n"}, "m.csv")
    assert rows["a/r.wav"]["payload"] == AUDIO["a/r.wav"]


TABLE = "path,text,start,end,start_ms,end_ms\n{}r.wav,hi,,,1000,1500\n"


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("rerun", ["t.csv", "a/t.csv"])
def test_a_rerun_finds_the_row_that_an_empty_start_left_uncut(lab, rerun, is_removed):
    """0.8.0 looked only at `start`, so it stored the recording under its path, as `--times ignore` does."""
    files = AUDIO | {"t.csv": TABLE.format("a/"), "a/t.csv": TABLE.format("")}
    assert list(lab.load(files, "t.csv", times="ignore")) == ["a/r.wav"]
    if is_removed:
        lab.store.branch("main").remove(["a/r.wav"])
    assert list(lab.load({}, rerun)) == ["a/r.wav"] * (not is_removed) and lab.report.left_out == 1
    rows = lab.load({}, rerun, restore=True)
    assert {id: row["import/duration"] for id, row in rows.items()} == {"a/r.wav": 0.5}


def test_another_part_is_new_beside_such_a_row(lab):
    lab.load(AUDIO | {"t.csv": TABLE.format("a/")}, "t.csv", times="ignore")
    assert len(lab.load({"t.csv": TABLE.format("a/").replace("1000", "500")}, "t.csv")) == 2


@pytest.mark.parametrize("first", [False, True])
@pytest.mark.parametrize("end", ["", "1.5"])
def test_a_part_is_known_under_another_path_whether_it_was_cut_or_not(lab, first, end):
    table = f"path,offset,end\n{{}}r.wav,1.0,{end}\n"
    files = AUDIO | {"t.csv": table.format("a/"), "a/t.csv": table.format("")}
    before = lab.load(files, "t.csv", whole_recordings=first)
    assert lab.load({}, "a/t.csv", whole_recordings=not first) == before


@pytest.mark.parametrize("audio", [(False, False), (True, False), (False, True)])
@pytest.mark.parametrize("times", [",", "1.25,", "1.25,1.5"])
def test_a_withdrawn_row_does_not_return_where_no_payload_can_be_compared(lab, audio, times):
    table = f"path,text,offset,end\n{{}}r.wav,hi,{times}\n"
    files = AUDIO | {"t.csv": table.format("a/"), "a/t.csv": table.format("")}
    [id] = lab.load(files, "t.csv", audio=audio[0])
    lab.store.branch("main").remove([id])
    with pytest.raises(InvalidInput, match=r"may be the clip that the branch has withdrawn as 'a/r\.wav"):
        lab.load({}, "a/t.csv", audio=audio[1])
    assert not lab.rows()
