"""A cut's words are in its `text` and in its `supervisions`, and either may be the one that was corrected."""

import pyarrow.parquet as pq
import pytest
from corpora import RATE, jsonl, wav

from hedgerow.corpus import export_snapshot


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any difference is taken for a new `text`")
def test_an_edit_of_the_supervisions_alone_is_exported_or_reported(lab):
    source = {"type": "file", "channels": [0], "source": "r.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": RATE, "duration": 2.0}
    said = {"id": "a", "recording_id": "r", "start": 0, "duration": 1.0, "text": "I am Zelda"}
    cut = {"id": "a", "type": "MonoCut", "duration": 2.0, "recording": recording, "supervisions": [said]}
    lab.load({"cuts.jsonl": jsonl(cut), "r.wav": wav(0, 2)})
    stored = lab.store.snapshot("main").get(["a"], ["id", "supervisions"])
    [row] = stored.to_pylist()
    row["supervisions"][0]["text"] = "I am [name]"
    lab.store.branch("main").import_rows(stored.from_pylist([row], stored.schema), replace=True)

    report = export_snapshot(lab.store.snapshot("main"), out := lab.folder.with_name("out"), "parquet")

    [[exported]] = pq.read_table(out / "part-00000.parquet")["supervisions"].to_pylist()
    assert exported["text"] == "I am [name]" or report.notes
