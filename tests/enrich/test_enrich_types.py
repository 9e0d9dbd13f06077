"""A key's type does not depend on where the store cuts the batches."""

from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pytest
from enrich_rig import ids, load

from hedgerow import EnrichmentFailed, InvalidInput


def giving(cells):
    return lambda rows: {"id": rows["id"], "y": [cells[x] for x in rows["x"].to_pylist()]}


def stored(store, ref, count):
    return store.snapshot(ref).get(ids(count))["p/y"]


@pytest.mark.parametrize("shape", [lambda it: it, lambda it: [it, None], lambda it: {"a": [it], "b": "x"}])
def test_a_batch_of_integers_becomes_the_keys_floats(store, n, shape):
    load(store, n.main, 6)
    cells = list(map(shape, [0.5, 1.5, 0, 0, 7, 2.5]))

    store.enrich(n.main, "p", ["y"], giving(cells), batch_size=2)

    assert stored(store, n.main, 6).equals(pa.chunked_array([cells]))


@pytest.mark.parametrize(("first", "large"), [(0.5, 2**60), (pa.scalar(0.5, pa.float32()), 20_000_000)])
def test_so_does_a_large_integer_that_they_hold(embedded, n, first, large):
    load(embedded, n.main, 2)

    embedded.enrich(n.main, "p", ["y"], giving([first, large]), batch_size=1)

    assert stored(embedded, n.main, 2).to_pylist() == [0.5, large]


def test_also_if_the_floats_land_while_it_is_computed(embedded, n):
    load(embedded, n.main, 2)

    def fn(rows):
        embedded.branch(n.main).attach("p", {"id": ids(1), "y": pa.array([0.5], pa.float32())})
        return giving([0, 3])(rows)

    embedded.enrich(n.main, "p", ["y"], fn)

    assert stored(embedded, n.main, 2).equals(pa.chunked_array([[0.5, 3]], pa.float32()))


@pytest.mark.parametrize(
    "cells", [[0, 0.5], [0.5, 2**53 + 1], [0.5, 2**63 - 1], [0.5, True], [1, "a"], [{"a": 1}, {"b": 1}]]
)
def test_any_other_clash_names_types(embedded, n, cells):
    load(embedded, n.main, 2)

    with pytest.raises(InvalidInput, match="types="):
        embedded.enrich(n.main, "p", ["y"], giving(cells), batch_size=1)
    assert embedded.snapshot(n.main).count("p/y") == 1


def test_the_parts_of_a_split_batch_follow_the_same_rule(embedded, n):
    load(embedded, n.main, 4)

    with pytest.raises(InvalidInput, match="types="):
        embedded.enrich(n.main, "p", ["y"], giving({0: b"a", 2: "a", 3: "a"}))
    with pytest.raises(EnrichmentFailed):
        embedded.enrich(n.main, "p", ["y"], giving({0: 1, 2: 0.5, 3: None}))
    assert stored(embedded, n.main, 4).to_pylist() == [1.0, None, 0.5, None]


@pytest.mark.parametrize(
    ("cells", "type"),
    [
        ([0, 0.1], pa.float32()),
        ([None, 3], pa.uint8()),
        ([[], [1, 0.5]], pa.list_(pa.float16())),
        ([[1, 2], [0.5, 1]], pa.list_(pa.float32(), 2)),
        ([{"b": 1}, {"a": "x"}], pa.struct({"a": pa.string(), "b": pa.float64()})),
        ([datetime(2020, 1, 1, tzinfo=UTC)] * 2, pa.timestamp("s", "Asia/Tokyo")),
    ],
)
def test_types_gives_every_batch_one_type(embedded, n, cells, type):
    load(embedded, n.main, 2)

    embedded.enrich(n.main, "p", ["y"], giving(cells), batch_size=1, types={"y": type})

    assert stored(embedded, n.main, 2).equals(pa.chunked_array([cells], type))


@pytest.mark.parametrize(
    ("cell", "type"),
    [
        (0.5, "int64"),
        (300, "int8"),
        (-1, "uint64"),
        (0.5, "uint64"),
        (np.True_, "uint64"),
        (True, pa.decimal128(5, 2)),
        (1000, pa.decimal128(5, 2)),
        (2049, "float16"),
        ([1e300], "list<float32>"),
        ("12", "int64"),
        (12, "string"),
        (2, "bool"),
        ({"a": 1, "b": 2}, pa.struct({"a": pa.int64()})),
        ([1, 2, 3], pa.list_(pa.int64(), 2)),
        (datetime(2020, 1, 1), pa.timestamp("us", "UTC")),
        (datetime(2020, 1, 1, microsecond=1), "timestamp[s]"),
    ],
)
def test_a_value_that_the_type_cannot_hold_is_refused(embedded, n, cell, type):
    load(embedded, n.main, 1)

    with pytest.raises(InvalidInput, match="what fn returned for 'y' is no"):
        embedded.enrich(n.main, "p", ["y"], giving([cell]), types={"y": type})
    assert embedded.snapshot(n.main).count("p/y") == 0


@pytest.mark.parametrize("types", [{"z": "int8"}, {"y": "whole"}, {"y": 3}, ["y"], pa.int8()])
def test_bad_types_are_refused_before_fn_runs(embedded, n, types):
    load(embedded, n.main, 1)

    with pytest.raises(InvalidInput, match="Arrow type"):
        embedded.enrich(n.main, "p", ["y"], lambda _: 1 / 0, types=types)


def test_so_is_another_type_than_the_key_has(embedded, n):
    load(embedded, n.main, 2)
    embedded.branch(n.main).attach("p", {"id": ids(1), "y": [0.5]})

    with pytest.raises(InvalidInput, match="whose values are double"):
        embedded.enrich(n.main, "p", ["y"], lambda _: 1 / 0, types={"y": pa.int64()})


@pytest.mark.parametrize(
    ("cells", "type"),
    [
        ([2**64 - 1, 1, None], "uint64"),
        ([[2**63, 0], [1], []], "list<uint64>"),
        ([999, 0, None], pa.decimal128(5, 2)),
        ([10**30, 0, None], pa.decimal128(38, 0)),
    ],
)
def test_pythons_integers_take_a_type_that_int64_cannot_become(embedded, n, cells, type):
    load(embedded, n.main, 3)

    embedded.enrich(n.main, "p", ["y"], giving(cells), batch_size=1, types={"y": type})

    assert stored(embedded, n.main, 3).to_pylist() == cells
