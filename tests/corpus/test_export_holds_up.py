"""An export that succeeds is on the disk, has no replaced word, and loads in its toolkit or says what will not."""

import gzip
import os
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import jsonl, wav, write

import hedgerow
from hedgerow.corpus import export_snapshot, import_corpus
from hedgerow.corpus.output import Output
from hedgerow.storage import syncing


@pytest.fixture
def store(tmp_path):
    return hedgerow.connect(tmp_path / "store")


def test_the_descriptor_that_syncs_it_is_open_before_the_first_write(store, tmp_path, monkeypatch):
    """Linux tells a later one nothing of an error that another program was told of."""
    store.create_branch("main").import_rows({"id": ["a"], "payload": [wav(1)]})
    before, synced, file = [], [], Output.file

    class Library:
        def syncfs(self, descriptor):
            synced.append(descriptor)

    def noting(output, name):
        held = {int(it): os.path.realpath(f"/proc/self/fd/{it}") for it in os.listdir("/proc/self/fd")}
        before.extend(descriptor for descriptor, path in held.items() if path == str(output.folder))
        return file(output, name)

    monkeypatch.setattr(Output, "file", noting)
    monkeypatch.setattr(syncing, "syncs_whole", lambda _: True)
    monkeypatch.setattr(syncing, "ctypes", type("ctypes", (), {"CDLL": lambda *_, **__: Library()}))
    export_snapshot(store.snapshot("main"), tmp_path / "out", "parquet")
    assert len(synced) == 1 and synced == before


@pytest.mark.parametrize(
    "custom",
    [
        {"scores": {"smith": 0.8}},
        {"smith": True},
        {"phone": 5551234},
        {"a": [{"b": 5551234.0}]},
        {"kw_smith": 1},
    ],
    ids=["key", "name", "integer", "float", "underscore"],
)
def test_a_replaced_word_is_in_no_key_or_number(store, tmp_path, custom):
    source = {"type": "file", "channels": [0], "source": "a.wav"}
    recording = {
        "id": "r",
        "sources": [source],
        "sampling_rate": 16000,
        "num_samples": 16000,
        "duration": 1.0,
    }
    part = {"id": "a", "start": 0.0, "duration": 1.0}
    said = part | {
        "recording_id": "r",
        "text": "call Smith at 5 on 0555-1234",
        "custom": custom | {"snr": 31.5},
    }
    cut = part | {"channel": 0, "type": "MonoCut", "recording": recording, "supervisions": [said]}
    import_corpus(store, write(tmp_path / "c", {"a.wav": wav(1, 1), "cuts.jsonl": jsonl(cut)}), "main")
    store.branch("main").import_rows({"id": ["a"], "text": ["call NAME at five on NUMBER"]}, replace=True)
    export_snapshot(store.snapshot("main"), tmp_path / "out", "lhotse")
    text = gzip.decompress((tmp_path / "out/cuts.jsonl.gz").read_bytes()).decode().lower()
    assert [word for word in ("smith", "5551234", "31.5") if word in text] == ["31.5"]


KEYS = {
    "map": pa.array([[("en", 0.9)]], pa.map_(pa.string(), pa.float64())),
    "nested": pa.array([[{"m": [(1, 2)]}]], pa.list_(pa.struct({"m": pa.map_(pa.int8(), pa.int8())}))),
    "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((1, 2, 3), "f4")),
    "uuid": pa.array([b"x" * 16], pa.uuid()),
    "hash": pa.array([b"xy"], pa.binary(2)),
    "json": pa.array(["1"], pa.json_()),
    "small": pa.array([Decimal(1)], pa.decimal32(3, 1)),
    "decimal": pa.array([Decimal(1)], pa.decimal128(3, 1)),
    "vector": pa.array([[1.0, 2.0]], pa.list_(pa.float32(), 2)),
    "label": pa.array(["a"]).dictionary_encode(),
}


def test_just_the_columns_that_hugging_face_cannot_load_are_named(store, tmp_path):
    datasets = pytest.importorskip("datasets")
    store.create_branch("main").import_rows(pa.table({"id": ["a"], **KEYS}))
    notes = " ".join(export_snapshot(store.snapshot("main"), tmp_path / "out", "parquet").notes)
    refused = []
    for field in pq.read_schema(tmp_path / "out/part-00000.parquet"):
        try:
            datasets.Features.from_arrow_schema(pa.schema([field]))
        except ValueError:
            refused.append(field.name)
    assert refused and [name for name in sorted(KEYS) if repr(name) in notes] == sorted(refused)
