"""Struct fields match by name, a DataFrame's index is no column, and Arrow's extension types are kept."""

import uuid

import numpy as np
import pandas
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from lab import column, counts, refused, scan, table

from hedgerow import Conflict, InvalidInput, OpIdReused
from hedgerow.values import equal


def forward(snr, mos):
    return {"snr": snr, "words": [{"text": "a", "mos": mos}]}


def backward(snr, mos):
    return {"words": [{"mos": mos, "text": "a"}], "snr": snr}


def tensors(*shape):
    return pa.FixedShapeTensorArray.from_numpy_ndarray(np.arange(np.prod(shape), dtype="f").reshape(shape))


def test_struct_fields_match_by_name_in_writes(store, n, main):
    first = main.import_rows(table("d", x=[forward(1, 2)]), op_id=n.op)
    assert main.import_rows(table("d", x=[backward(1, 2)]), op_id=n.op) == first
    assert counts(main.import_rows(table("de", x=[backward(1, 2), backward(3, 4)]))) == (1, 1)
    main.import_rows(table("f", x=[backward(5, 6)]))
    with pytest.raises(Conflict):
        main.import_rows(table("d", x=[backward(2, 1)]))
    with pytest.raises(InvalidInput):
        main.import_rows(table("g", x=[{"snr": 1, "other": 2}]))
    expected = pa.array([None] * 3 + [forward(1, 2), forward(3, 4), forward(5, 6)])
    assert scan(store, n.main)["x"].combine_chunks() == expected


def test_struct_fields_match_by_name_in_merges(store, n, main, fork):
    one, other = fork(n.one), fork(n.other)
    one.attach("p", table("ab", k=[forward(1, 2), forward(3, 4)]))
    other.attach("p", table("abc", k=[backward(1, 2), backward(3, 4), backward(5, 6)]))
    one.attach("p", table("b", k=[backward(7, 8)]), replace=True)
    before = store.snapshot(n.one).id
    store.merge(n.other, into=n.one)
    store.merge(before, into=n.other)
    for name in n.one, n.other:
        assert column(store, name, "p/k") == {"a": forward(1, 2), "b": forward(7, 8), "c": forward(5, 6)}
    assert store.diff(n.one, n.other).read_all().num_rows == 0


def test_an_index_is_data_only_if_it_has_a_name(store, n, main):
    frame = pandas.DataFrame({"id": list("defgh"), "snr": [9, 8, 1, 2, 7]}).query("snr > 5")
    first = main.import_rows(frame, op_id=n.op)
    assert main.import_rows(frame.reset_index(drop=True), op_id=n.op) == first
    for same in frame.set_index("id"), frame.set_index("id", drop=False), pandas.concat({"part": frame}):
        assert counts(main.import_rows(same)) == (0, 3)
    main.attach("p", pa.Table.from_pandas(frame))
    store.enrich(n.main, "q", ["k"], lambda rows: rows.to_pandas().assign(k=1).sample(frac=1)[["id", "k"]])
    assert store.snapshot(n.main).schema.names == ["id", "payload", "lang", "snr", "p/snr", "q/k"]


@pytest.mark.parametrize(
    "pair",
    [
        tensors(2, 4, 3),
        pa.fixed_shape_tensor(pa.float32(), [4, 3], ["f", "t"], [1, 0]).wrap_array(tensors(2, 12, 1).storage),
        pa.StructArray.from_arrays([tensors(2, 2, 2), pa.array(["a", "b"])], ["mel", "by"]),
        pa.ListArray.from_arrays([0, 1, 3], tensors(3, 2, 2)),
        pa.array([uuid.UUID(int=1).bytes, uuid.UUID(int=2).bytes], pa.uuid()),
        pa.array(["{}", "[1]"], pa.json_()),
        pa.bool8().wrap_array(pa.array([0, 1], pa.int8())),
    ],
    ids=["tensor", "permuted", "in a struct", "in a list", "uuid", "json", "bool8"],
)
def test_an_extension_type_through_writes_merges_and_reads(store, n, main, fork, pair):
    def pick(*picks):
        return pair.take(pa.array(picks, pa.int8()))

    work = fork(n.work)
    work.import_rows(table("de", x=pick(1, None)))
    work.attach("p", table("dab", k=pick(0, 0, 1)))
    main.attach("p", table("ab", k=pick(0, 0)))
    assert refused(store, n.work, n.main).total == 1
    store.merge(n.work, into=n.main, prefer="source")

    snapshot = store.snapshot(n.main)
    some = pc.field("id") != ""
    for found in (
        snapshot.get(list("abcde")),
        snapshot.scan().read_all(),
        snapshot.scan(where=some, shuffle=1).read_all().sort_by("id"),
    ):
        assert found["x"].type == found["p/k"].type == pair.type
        assert equal(found["x"], pick(None, None, None, 1, None)).all()
        assert equal(found["p/k"], pick(0, 1, None, 0, None)).all()
    assert snapshot.take([]).schema == snapshot.schema
    assert snapshot.count(where=pc.field("p/k").is_valid()) == 3


def test_a_filter_sees_the_storage_type(store, n, main):
    main.attach("p", table("ab", k=pa.array(["{}", "[1]"], pa.json_())))
    assert store.snapshot(n.main).count(where=pc.field("p/k") == "[1]") == 1


def test_a_sparse_tensor_keeps_its_shape(store, n, main):
    main.attach("p", table("b", k=tensors(1, 200, 100)))
    found = scan(store, n.main)["p/k"]
    assert [each.to_numpy().shape if each.is_valid else None for each in found] == [None, (200, 100), None]


def test_shapes_clash_and_the_storage_type_takes_one(store, n, main, fork):
    fork(n.work).attach("p", table("a", k=tensors(1, 3, 2)), op_id=n.op)
    with pytest.raises(OpIdReused):
        store.branch(n.work).attach("p", table("a", k=tensors(1, 2, 3)), op_id=n.op)
    fork(n.other).attach("p", table("a", k=tensors(1, 2, 3)))
    assert store.snapshot(n.work).digest() != store.snapshot(n.other).digest()
    main.attach("p", table("ab", k=tensors(2, 3, 2).storage))
    store.merge(n.work, into=n.main)
    assert scan(store, n.main)["p/k"][1].to_numpy().tolist() == [[6, 7], [8, 9], [10, 11]]
    assert refused(store, n.other, n.main).cells["key"].to_pylist() == ["k"]
