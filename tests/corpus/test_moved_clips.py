"""A correction leaves no time in a row that its clip has moved away from."""

import pytest
from corpora import jsonl, wav
from test_parts_against_decoding import lab  # noqa: F401

# ruff: noqa: F811
OLD = {"start": 1.0, "end": 2.5, "duration": 1.5}


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("beside", [{}, OLD])
@pytest.mark.parametrize(
    ("given", "kept"),
    [
        ({"start": 3.0, "duration": 0.5}, {}),
        ({"start": 1.0, "end": 2.0}, {}),
        ({"offset": 2.25, "duration": 1.5}, {}),
        ({"start": 2.0, "end": 3.5}, {"duration": 1.5}),
        ({"start": 1.0, "duration": 1.5}, {"end": 2.5}),
    ],
)
def test_an_omitted_time_is_kept_only_if_it_holds(lab, given, kept, beside, whole):
    def load(times, others, **options):
        lines = [{"id": "a", "path": "r.wav", **times}] + [{"id": "b", "path": "r.wav", **others}] * bool(
            others
        )
        rows = lab.load({"t.jsonl": jsonl(*lines), "r.wav": wav(0, 4)}, whole_recordings=whole, **options)
        return [{name: rows[id][name] for name in (*OLD, "offset") if rows[id].get(name)} for id in "ab"]

    load(OLD, OLD)
    beside = {} if "offset" in given else beside  # A manifest has one column of starts.
    for _ in range(2):
        assert load(given, beside, replace=True, format="jsonl") == [given | kept, OLD]
    assert lab.report.added == lab.report.left_out == 0


@pytest.mark.parametrize("path", ["new.wav", "old.wav"])
@pytest.mark.parametrize(("start", "end"), [(0.25, 0.75), (30.0, 31.0), (1.0, 9.0)])
def test_times_that_cut_nothing_outlast_a_new_path(lab, start, end, path):
    lab.load(
        {"t.csv": f"id,path,start,end\na,old.wav,{start},{end}\n", "old.wav": wav(0, 1)},
        "t.csv",
        times="ignore",
    )
    row = lab.load({"t.csv": f"id,path\na,{path}\n", path: wav(5, 2)}, "t.csv", replace=True, format="csv")[
        "a"
    ]
    assert (row["start"], row["end"], row["payload"]) == (start, end, wav(5, 2))


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize(
    ("names", "times"), [("start,end", "1.0,2.5"), ("offset_ms,duration_ms", "3000,1200")]
)
def test_times_that_cut_a_clip_do_not(lab, names, times, whole):
    files = {"t.csv": f"id,path,{names}\na,r.wav,{times}\n", "r.wav": wav(0, 4), "new.wav": wav(5, 2)}
    lab.load(files, "t.csv", whole_recordings=whole)
    row = lab.load({"t.csv": "id,path\na,new.wav\n"}, "t.csv", replace=True)["a"]
    assert [row.get(name) for name in ("payload", *names.split(","))] == [wav(5, 2), None, None]
