"""An export has no audio outside its rows. `test_words_of_cuts.py` is about the words that were replaced."""

import pytest
from corpora import wav

from hedgerow.corpus import export_snapshot

FORMATS = pytest.mark.parametrize("format", ["parquet", "webdataset", "lhotse", "nemo"])


def exported(lab, format, name="out", **options):
    folder = lab.folder.with_name(name)
    assert export_snapshot(lab.store.snapshot("main"), folder, format, **options).left_out == 0


@FORMATS
def test_a_part_of_a_whole_recording_is_cut_unless_that_is_asked_for(lab, format):
    table = "id,wav,start_ms,end_ms\na,r.wav,500,1000\nb,r.wav,1000,2000\nc,s.wav,,\n"
    files = {"t.csv": table, "r.wav": wav(0, 2), "s.wav": wav()}
    clips = lab.load(files, into="clips")
    whole = lab.load({}, whole_recordings=True)
    exported(lab, format)
    assert lab.load({}, "../out", into="cut") == clips
    exported(lab, format, "all", whole_recordings=True)
    assert lab.load({}, "../all", into="all") == {
        sample: {name: cell for name, cell in row.items() if name != "import/time_columns"}
        for sample, row in whole.items()
    }


@FORMATS
def test_a_part_that_cannot_be_cut_is_left_out(lab, format):
    rows = {"id": ["a", "b"], "payload": [b"no decoder reads this", wav()], "payload_start": [1.0, None]}
    lab.store.create_branch("main").import_rows(rows)
    report = export_snapshot(lab.store.snapshot("main"), lab.folder, format)
    assert (report.added, [problem.id for problem in report.problems]) == (1, ["a"])
    assert list(lab.load({}, into="back")) == ["b"]
