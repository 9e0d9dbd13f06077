"""An import starts from the row that the store does, and stores the numbers that it is given."""

import io
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
import soundfile
from corpora import jsonl

from hedgerow import InvalidInput
from hedgerow.corpus import cutting


def load_cut(lab, *said, **options):
    usual = [{"id": f"s{n}", "recording_id": "r", "start": n, "duration": 1} for n in range(2)]
    cut = {"id": "a", "duration": 3, "supervisions": list(map(dict.__or__, usual, said))}
    return lab.load({"c.jsonl": jsonl(cut)}, "c.jsonl", audio=False, **options)["a"]


@pytest.mark.parametrize("column", ["start", "supervisions"])
def test_a_cut_is_imported_after_a_revert_as_into_a_new_branch(lab, column):
    load_cut(lab, {"text": "junk", "speaker": "wrong"})
    lab.store.revert(lab.store.snapshot("main").id, "main")
    ours, new = (load_cut(lab, {"text": "good"}, replace=True, into=name) for name in ("main", "new"))
    assert ours.get(column) == new[column]


def test_a_restored_cut_keeps_its_redaction(lab):
    load_cut(lab, {"text": "secret"}, {"text": "two"})
    lab.store.create_branch("consent", "main").remove(["a"])
    load_cut(lab, {"text": "redacted"}, {"text": "two"}, replace=True)
    lab.store.merge("consent", "main", prefer="source")
    assert load_cut(lab, {}, {"text": "2"}, restore=True)["text"] == "redacted 2"


@pytest.mark.parametrize("number", [1700000061.5, 1e-60])
def test_a_json_number_keeps_its_digits_or_is_refused(lab, number):
    lab.store.create_branch("main").import_rows({"id": ["a"], "x": pa.array([1], pa.float32())})
    with suppress(InvalidInput):
        assert lab.load({"t.jsonl": jsonl({"id": "b", "x": number})})["b"] == {"x": number}


def test_a_withdrawn_part_of_deep_alac_that_070_cut_stays_out(lab, monkeypatch):
    soundfile.write(data := io.BytesIO(), np.sin(np.arange(32000) / 9) / 1000, 8000, "ALAC_32", format="CAF")
    with monkeypatch.context() as earlier:
        earlier.delitem(cutting._WIDE, "ALAC_32")
        rows = lab.load({"d/a.caf": data.getvalue(), "d/t.csv": "path,start,end\na.caf,1.0,2.5\n"}, "d/t.csv")
    lab.store.branch("main").remove(list(rows))
    assert not lab.load({"t.csv": "path,start,end\nd/a.caf,1.0,2.5\n"}, "t.csv")
