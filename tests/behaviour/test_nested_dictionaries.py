"""Arrow's streams leave out a dictionary that is the values of another."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow


def encoded(values):
    return pa.DictionaryArray.from_arrays(pa.array([2, 1, 0], pa.int32()), values)


PLAIN = pa.array([700, 800, 900], pa.int32())
TWICE = encoded(encoded(PLAIN))
COLUMNS = {
    "twice": TWICE,
    "thrice": encoded(TWICE),
    "text": encoded(encoded(pa.array(["a", None, "c"]))),
    "in a list": pa.ListArray.from_arrays([0, 1, 1, 3], TWICE),
    "in a struct in a dictionary": encoded(pa.StructArray.from_arrays([TWICE], ["f"])),
    "in a map": pa.MapArray.from_arrays([0, 1, 2, 3], pa.array(["k", "l", "m"]), TWICE),
    "in runs": pa.RunEndEncodedArray.from_arrays([1, 2, 3], TWICE),
    "in chunks": pa.chunked_array([TWICE[:1], TWICE[1:]]),
}


@pytest.mark.parametrize("kind", COLUMNS)
def test_a_dictionary_of_a_dictionary_reads_back_as_its_values(store, n, kind):
    ids, column = encoded(encoded(pa.array(["x", "y", "z"]))), COLUMNS[kind]
    branch = store.create_branch(n.main)
    branch.import_rows(pa.table({"id": ids, "x": column}))
    branch.attach("p", pa.table({"id": ids, "x": column}))
    found = store.snapshot(n.main).get(ids)
    assert found["x"].to_pylist() == found["p/x"].to_pylist() == column.to_pylist()


def test_an_inner_dictionary_that_is_invalid_is_refused(store, n):
    inner = pa.DictionaryArray.from_arrays(pa.array([0, 1, 7], pa.int32()), PLAIN, safe=False)
    with pytest.raises(hedgerow.InvalidInput, match="the column 'x'"):
        store.create_branch(n.main).import_rows(pa.table({"id": ["x", "y", "z"], "x": encoded(inner)}))


def test_a_filter_with_a_dictionary_of_a_dictionary_is_refused(store, n):
    store.create_branch(n.main).import_rows({"id": ["x", "y"], "x": pa.array([0, 700], pa.int32())})
    snapshot, x = store.snapshot(n.main), pc.field("x")
    for where in x.isin(TWICE), ~x.isin(encoded(TWICE)), x == TWICE[0]:
        with pytest.raises(hedgerow.InvalidInput):
            snapshot.count(where=where)
        with pytest.raises(hedgerow.InvalidInput):
            store.pin(n.main, n.pin, where=where)
    for where in x.isin(encoded(PLAIN)), x.isin(encoded(pa.array([float("nan"), None, 700]))):
        assert snapshot.scan(["id"], where=where).read_all()["id"].to_pylist() == ["y"]
