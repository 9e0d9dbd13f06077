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
