"""An export's readers get the values that the store has, and nothing that they would run."""

import json
import tarfile
from base64 import b64encode
from itertools import permutations

import numpy as np
import pyarrow as pa
import pytest
from corpora import jsonl, wav

from hedgerow import InvalidInput
from hedgerow.corpus import export_snapshot

FORMATS = ["parquet", "webdataset", "lhotse", "nemo"]


def round_trip(lab, format, **options):
    assert not export_snapshot(lab.store.snapshot("main"), lab.folder, format).left_out
    rows = lab.load({}, into="back", **options)
    assert not lab.report.left_out
    return {id: {k: cell for k, cell in row.items() if k != "import/duration"} for id, row in rows.items()}


def own_fields(lab, ref):
    return [field for field in lab.store.snapshot(ref).schema if field.name != "import/duration"]


def tensors(axes):
    kind = pa.fixed_shape_tensor(pa.int64(), (2, 3, 4), permutation=axes)
    column = pa.ExtensionArray.from_storage(kind, pa.array([range(24)], kind.storage_type))
    return {
        "t": column,
        "inside": pa.StructArray.from_arrays([pa.ListArray.from_arrays([0, 1], column)], ["t"]),
    }


@pytest.mark.parametrize("axes", list(permutations(range(3))))
def test_json_has_a_tensor_in_its_logical_shape(lab, axes):
    lab.store.create_branch("main").import_rows({"id": ["a"], **tensors(axes)})
    assert round_trip(lab, "webdataset") == lab.rows()
    with tarfile.open(lab.folder / "shard-00000.tar") as tar:
        written = json.load(tar.extractfile("a.json"))
    assert (
        [written["t"]] == written["inside"]["t"] == [np.arange(24).reshape(2, 3, 4).transpose(axes).tolist()]
    )


@pytest.mark.parametrize("format", FORMATS)
def test_a_permuted_tensor_comes_back(lab, format):
    lab.store.create_branch("main").import_rows({"id": ["a"], "payload": [wav()], **tensors((1, 2, 0))})
    assert round_trip(lab, format) == lab.rows()
    assert own_fields(lab, "back") == own_fields(lab, "main")


@pytest.mark.parametrize("format", FORMATS)
@pytest.mark.parametrize("axes", [None, (1, 0)])
@pytest.mark.parametrize(
    ("item", "flat"),
    [(pa.timestamp("s"), list(range(6))), (pa.list_(pa.int64()), [[n, -n] for n in range(6)])],
    ids=["seconds", "lists"],
)
def test_so_does_a_tensor_of_other_items(lab, format, axes, item, flat):
    kind = pa.fixed_shape_tensor(item, (2, 3), permutation=axes)
    column = pa.ExtensionArray.from_storage(kind, pa.array([flat, None], kind.storage_type))
    lab.store.create_branch("main").import_rows({"id": ["a", "b"], "payload": [wav()] * 2, "t": column})
    assert round_trip(lab, format) == lab.rows()
    assert own_fields(lab, "back") == own_fields(lab, "main")


@pytest.mark.parametrize("axes", [None, (1, 0)])
def test_so_does_a_tensor_of_seconds_beside_another(lab, axes):
    kinds = [pa.fixed_shape_tensor(item, (2, 3), permutation=axes) for item in (pa.int8(), pa.timestamp("s"))]
    parts = [
        pa.ExtensionArray.from_storage(kind, pa.array([range(6), range(6, 12)], kind.storage_type))
        for kind in kinds
    ]
    column = pa.StructArray.from_arrays(parts, ["v", "t"])
    lab.store.create_branch("main").import_rows({"id": ["a", "b"], "c": column})
    assert round_trip(lab, "parquet") == lab.rows()
    assert own_fields(lab, "back") == own_fields(lab, "main")


@pytest.mark.parametrize("shape", ["tensor", "list", "inside"])
def test_parquet_refuses_what_has_a_fixed_size_of_zero(lab, shape):
    column = pa.array([[]], pa.list_(pa.int64(), 0))
    if shape != "list":
        column = pa.ExtensionArray.from_storage(pa.fixed_shape_tensor(pa.int64(), (2, 0)), column)
    if shape == "inside":
        column = pa.StructArray.from_arrays([column], ["t"])
    lab.store.create_branch("main").import_rows({"id": ["a"], "t": column})
    with pytest.raises(InvalidInput, match="column 't'"):
        round_trip(lab, "parquet")
    assert round_trip(lab, "webdataset") == lab.rows()


def test_so_does_one_that_0_5_0_exported_as_it_is_stored(lab, tmp_path):
    table, stored = pa.table(tensors((1, 2, 0))), np.arange(24).reshape(2, 3, 4).tolist()
    stamp = {"hedgerow_schema": b64encode(table.schema.serialize()).decode(), "renamed": {}, "digest": ""}
    (member := tmp_path / "a.json").write_text(
        json.dumps({"id": "a", "t": stored, "inside": {"t": [stored]}})
    )
    lab.folder.mkdir()
    with tarfile.open(lab.folder / "shard.tar", "w", pax_headers={"comment": json.dumps(stamp)}) as tar:
        tar.add(member, member.name)
    assert lab.load({}) == {"a": table.to_pylist()[0]}


@pytest.mark.parametrize("format", FORMATS[:2])
@pytest.mark.parametrize("other", [wav(), b"no audio"], ids=["audio", "bytes"])
def test_an_empty_payload_comes_back(lab, format, other):
    lab.store.create_branch("main").import_rows({"id": list("abc"), "payload": [b"", other, None]})
    assert round_trip(lab, format) == lab.rows()
    assert lab.rows("back") == lab.load({}, into="back", replace=True) and not lab.report.added


@pytest.mark.parametrize("format", FORMATS)
def test_a_key_comes_back_beside_a_column_of_its_name(lab, format):
    main = lab.store.create_branch("main")
    main.import_rows({"id": ["a"], "payload": [wav()], "p.k": [1]})
    main.attach("p", {"id": ["a"], "k": [2], "x.y": [3], "x/y": [4]})
    wanted = {"payload": wav(), "p.k": 1, "source_p.k": 2, "p.x.y": 3, "source_p.x.y": 4}
    assert round_trip(lab, format) == {"a": wanted}
    assert lab.load({}, into="fewer", types={"p.k": "skip"})["a"]["p.k"] == 2


def load_cuts(lab, *customs):
    source = {"type": "file", "channels": [0], "source": "r.wav"}
    recording = {"id": "r", "sources": [source], "sampling_rate": 8000, "duration": 0.1}
    said = {"id": "s", "recording_id": "r", "start": 0, "duration": 0.1}
    cuts = (
        {"id": str(at), "duration": 0.1, "recording": recording, "supervisions": [said | {"custom": custom}]}
        for at, custom in enumerate(customs)
    )
    lab.load({"c.jsonl": jsonl(*cuts), "r.wav": wav()})
    return export_snapshot(lab.store.snapshot("main"), lab.folder.with_name("out"), "lhotse")


def test_lhotse_takes_nothing_in_a_supervision_for_a_manifest(lab):
    lhotse = pytest.importorskip("lhotse")
    source = {"type": "command", "channels": [0], "source": "true"}
    array = {"storage_type": "lilcom_url", "storage_path": "pipe:true", "storage_key": "k", "shape": [1]}
    manifests = {
        "recording": {
            "id": "x",
            "sources": [source],
            "sampling_rate": 8000,
            "num_samples": 8,
            "duration": 0.001,
        },
        "array": array,
        "frames": {"array": array, "temporal_dim": 0, "frame_shift": 0.01, "start": 0},
        "image": {"width": 1},
    }
    plain = {"translation": {"de": "hallo"}, "n": 1}
    load_cuts(lab, manifests | plain)
    [cut] = lhotse.CutSet.from_file(lab.folder.with_name("out") / "cuts.jsonl.gz")
    custom = cut.supervisions[0].custom
    assert {name: json.loads(custom.pop(name)) for name in manifests} == manifests
    assert custom == plain


def test_a_supervision_that_lhotse_could_not_read_is_reported(lab):
    report = load_cuts(lab, "words", {"n": 1})
    assert [problem.id for problem in report.problems] == ["0"]
    assert len(list(lab.folder.with_name("out").rglob("*.wav"))) == 1
