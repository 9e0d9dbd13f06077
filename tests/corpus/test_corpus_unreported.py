"""Rows, members, labels and numbers that were once dropped, misread or refused for no cause."""

import json

import pyarrow as pa
import pytest
from corpora import jsonl, parquet, tar, wav, write

from hedgerow import InvalidInput
from hedgerow.client.admin import links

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


@pytest.mark.parametrize("cell", ['"he said ""no"""', '"two\nlines"'])
@pytest.mark.parametrize("last", ['z\t"he said ""n', 'y\t"a\nb"\nz\n'])
def test_one_torn_line_does_not_turn_a_writers_quotes_into_text(lab, cell, last):
    with pytest.raises(InvalidInput, match="--quoting or --no-quoting"):
        lab.load({"t.tsv": f"id\ttext\na\t{cell}\n{last}"})
    assert lab.load({}, quoting=True)["a"]["text"][0] != '"' and lab.report.left_out == 1


def test_nor_does_a_bare_quote_before_them(lab):
    with pytest.raises(InvalidInput, match="--quoting or --no-quoting"):
        lab.load({"t.tsv": 'id\ttext\na\ta 5" disk\nb\t"he said ""no"""\n'})


@pytest.mark.parametrize(
    ("kind", "fitting", "too_large"),
    [
        (pa.float32(), 0.5, 1e300),
        (pa.int8(), 5, 500),
        (pa.list_(pa.float32()), [0.5], [1e300]),
        (pa.list_(pa.float32(), 1), [0.5], [1e300]),
        (pa.struct({"n": pa.uint16()}), {"n": 5}, {"n": -1}),
    ],
)
def test_json_numbers_take_the_width_of_the_branchs_column(lab, kind, fitting, too_large):
    lab.store.create_branch("main").import_rows({"id": ["a"], "x": pa.array([fitting], kind)})
    with pytest.raises(InvalidInput, match=r"t\.jsonl:1: column 'x' is not"):
        lab.load({"t.jsonl": jsonl({"id": "b", "x": too_large})})
    assert lab.load({"t.jsonl": jsonl({"id": "b", "x": fitting})})["b"] == {"x": fitting}
    assert lab.store.snapshot("main").schema.field("x").type == kind


@pytest.mark.parametrize("replace", [False, True])
def test_a_clip_whose_link_died_is_stored_when_it_is_linked_again(lab, replace):
    links.add(lab.store.session, "lab", str(write(lab.folder, {"old.tar": tar(("a.wav", wav(0, 2)))})))
    lab.load({}, link=True)
    (lab.folder / "old.tar").rename(lab.folder / "new.tar")
    assert lab.load({}, link=True, replace=replace)["a"]["payload"] == wav(0, 2)
    assert (lab.report.linked, lab.report.stored) == (0, 1)
