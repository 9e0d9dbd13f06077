"""An export that succeeds is on the disk, has no replaced word, and loads in its toolkit or says what will not."""

import os
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import wav

import hedgerow
from hedgerow.corpus import export_snapshot
from hedgerow.corpus.writers import Output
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
