"""An import records how long each clip is."""

import pytest
from corpora import encode, ramp, wav

KEY = "import/duration"


@pytest.mark.parametrize("format", ["WAV", "FLAC", "MP3", "OGG", "AIFF", "NIST"])
def test_each_kind_of_audio_is_measured(lab, format):
    rows = lab.load({"a.wav": encode(ramp(0.5), format), "b.wav": "not audio"})
    assert [row[KEY] for row in rows.values()] == [0.5, None]
    assert (lab.report.added, lab.report.commit) == (2, lab.store.snapshot("main").id)


def test_only_a_duration_that_is_missing_or_wrong_is_recorded(lab):
    table = "id,wav,start,end,duration\na,r.wav,,,1.01\nb,r.wav,,,\nc,r.wav,,,1000\nd,r.wav,0,0.25,1\n"
    assert [row[KEY] for row in lab.load({"t.csv": table, "r.wav": wav(0, 1)}).values()] == [None, 1, 1, 0.25]


def test_rows_that_were_imported_without_durations_gain_them_and_merge(lab):
    lab.store.create_branch("main").import_rows({"id": ["a.wav", "b.wav"], "payload": [wav(), wav()]})
    lab.store.create_branch("older", source="main")
    lab.load({"a.wav": wav()}, into="fresh")
    lab.store.merge("fresh", into="older")
    rows = lab.load({"b.wav": wav(0, 1)})
    assert (lab.report.unchanged, lab.left_out()) == (1, [("corpus", 0)])
    assert (
        [row[KEY] for row in rows.values()] == [row[KEY] for row in lab.rows("older").values()] == [0.1, None]
    )


def test_a_duration_that_someone_replaced_stays(lab):
    lab.load({"a.wav": wav()})
    lab.store.branch("main").attach("import", {"id": ["a.wav"], "duration": [9.0]}, replace=True)
    assert (lab.load({})["a.wav"][KEY], lab.report.left_out) == (9, 0)
    assert KEY in lab.report.notes[-1]


def test_batches_by_duration_need_nothing_more_than_an_import(lab):
    pytest.importorskip("torch")
    from hedgerow.torch import Batches

    lab.load({"a.wav": wav(0, 1), "b.wav": wav(0, 1), "c.wav": wav(0, 2)})
    batches = Batches(lab.store.pin("main", "run"), ["id"], max_duration=2)
    assert sorted(sorted(batch["id"]) for batch in batches) == [["a.wav", "b.wav"], ["c.wav"]]
