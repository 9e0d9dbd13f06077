"""A cut's words are in its `text` and in its `supervisions`, and either may be the one that was corrected."""

import pyarrow.parquet as pq
import pytest
from corpora import RATE, jsonl, wav

import hedgerow
from hedgerow.corpus import export_snapshot


@pytest.fixture
def edited(lab):
    source = {"type": "file", "channels": [0], "source": "r.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": RATE, "duration": 2.0}
    said = {"id": "a", "recording_id": "r", "start": 0, "duration": 1.0, "text": "I am Zelda"}
    said |= {"custom": {"raw": "Zelda"}, "alignment": {"word": [["Zelda", 0.5, 0.5]]}}
    cut = {"id": "a", "type": "MonoCut", "duration": 2.0, "recording": recording, "supervisions": [said]}
    lab.load({"cuts.jsonl": jsonl(cut), "r.wav": wav(0, 2)})
    stored = lab.store.snapshot("main").get(["a"], ["id", "supervisions"])
    [row] = stored.to_pylist()
    row["supervisions"][0]["text"] = "I am [name]"
    lab.store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)
    return lab.store


def exported(snapshot, folder):
    export_snapshot(snapshot, folder / "exported", "parquet")
    [row] = pq.read_table(folder / "exported/part-00000.parquet").to_pylist()
    assert "Zelda" not in str(row)
    return {row["text"], row["supervisions"][0]["text"]}


def test_an_edit_of_the_supervisions_alone_is_exported(edited, tmp_path):
    assert exported(edited.snapshot("main"), tmp_path) == {"I am [name]"}


def test_a_later_correction_of_the_text_counts(edited, tmp_path):
    edited.branch("main").import_rows({"id": ["a"], "text": ["I am"]}, replace=True)
    assert exported(edited.snapshot("main"), tmp_path) == {"I am"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy has no earlier rows")
def test_so_does_the_edit_in_a_copy(edited, tmp_path):
    edited.pin("main", "v1")
    assert exported(edited.copy("v1", hedgerow.connect(tmp_path / "other")), tmp_path) == {"I am [name]"}
