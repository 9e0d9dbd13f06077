"""Rows, members and labels that were once dropped or misplaced with no report."""

import json

import pyarrow as pa
import pytest
from corpora import jsonl, parquet, tar, wav

LABEL = {"_type": "ClassLabel", "names": ["dog", "rain"]}
LINE = {"audio_filepath": "a.wav", "duration": 0.1, "text": "hi", "shard_id": 0}


@pytest.mark.parametrize("root", ["\n", " \n", ""])
def test_a_fairseq_manifest_with_no_root_keeps_its_first_row(lab, root):
    files = {
        "t.tsv": f"{root}a.wav\t800\nb.wav\t800\n",
        "t.wrd": "one\ntwo\n",
        "a.wav": wav(),
        "b.wav": wav(),
    }
    assert [row["text"] for row in lab.load(files, "t.tsv", format="fairseq").values()] == ["one", "two"]


def test_a_range_may_fall(lab):
    files = {f"s-{n:02}.tar": tar((f"{n}.wav", wav())) for n in range(8, 11)}
    assert lab.load(files, "s-{10..08}.tar").keys() == {"8", "9", "10"}


@pytest.mark.parametrize(
    ("feature", "cells", "named"),
    [
        ({"_type": "List", "feature": LABEL}, [None, [1, -1, 0]], [None, ["rain", None, "dog"]]),
        ([LABEL], pa.array([None, [0]], pa.large_list(pa.int8())), [None, ["dog"]]),
        ([[LABEL]], [[[0], []], []], [[["dog"], []], []]),
        ([{"at": {}, "is": LABEL}], [[None], [{"at": 1, "is": 1}]], [[None], [{"at": 1, "is": "rain"}]]),
        ({"_type": "Sequence", "feature": {"is": LABEL}}, [None, {"is": [0]}], [None, {"is": ["dog"]}]),
    ],
)
def test_class_labels_become_names_at_any_depth(lab, feature, cells, named):
    metadata = {"huggingface": json.dumps({"info": {"features": {"labels": feature}}})}
    rows = lab.load({"t.parquet": parquet(metadata, id=["a", "b"], labels=cells)})
    assert [row["labels"] for row in rows.values()] == named


def test_a_clip_in_a_nemo_tar_that_no_manifest_names_is_reported(lab):
    files = {"m0.json": jsonl(LINE), "audio_0.tar": tar(("a.wav", wav(1)), ("b.wav", wav(2)))}
    assert list(lab.load(files)) == ["a.wav"] and "audio_0.tar/b.wav: it holds audio" in lab.complaints()
    assert len(lab.load({"m1.json": jsonl(LINE | {"audio_filepath": "b.wav"})})) == 2 and not lab.complaints()


def test_a_clip_that_a_nemo_tar_holds_twice_is_reported(lab):
    assert lab.load({"m.json": jsonl(LINE), "audio_0.tar": tar(("a.wav", wav(1)), ("a.wav", wav(2)))}) == {}
    assert "holds a.wav twice" in lab.complaints()


def test_a_part_past_the_end_of_a_whole_recording_is_reported(lab):
    files = {
        "wav.scp": "r r.wav\n",
        "segments": "a r 0.2 1\nb r 1.5 9\nc r 30 35\nd r 0 1 1\n",
        "r.wav": wav(0, 2),
    }
    assert list(lab.load(files, whole_recordings=True)) == ["a"]
    whole = lab.complaints()
    lab.load({}, into="cut")
    assert whole == lab.complaints() and lab.report.left_out == 3
