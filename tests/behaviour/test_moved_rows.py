"""A row's place in a recording counts as part of its payload, so a row that moves loses its keys."""

import pyarrow as pa
import pytest

MOVES = [
    {"payload_start": [20.5]},
    {"end": [4.0]},
    {"duration": [1.0]},
    {"payload_duration": [1.0]},
    {"payload_channels": [[1]]},
    {"payload_start": pa.nulls(1)},
]
NO_MOVES = [{"text": ["fixed"]}, {"duration": [2.2]}, {"payload_duration": [2.2], "end": [9.0]}]


@pytest.fixture
def trunk(store, n):
    trunk = store.create_branch(n.main)
    trunk.import_rows({"id": ["a"], "payload": [b"recording"], "payload_start": [1.1], "end": [3.3]})
    trunk.attach("p", {"id": ["a"], "k": ["first"]})
    return trunk


def keys(store, ref):
    [row] = store.snapshot(ref).scan().read_all().to_pylist()
    return {name: value for name, value in row.items() if "/" in name and value is not None}


@pytest.mark.parametrize("change", MOVES)
def test_a_move_hides_its_keys_until_it_is_reverted(store, n, trunk, change):
    move = trunk.import_rows({"id": ["a"]} | change, replace=True)
    assert (move.added, move.removed, keys(store, n.main)) == (1, 1, {})
    trunk.attach("p", {"id": ["a"], "k": ["second"]})
    store.revert(move.id, n.main)
    assert keys(store, n.main) == {"p/k": "first"}
    trunk.import_rows({"id": ["a"]} | change, replace=True)
    assert keys(store, n.main) == {"p/k": "second"}


@pytest.mark.parametrize("change", NO_MOVES)
def test_a_correction_of_the_same_stretch_keeps_them(store, n, trunk, change):
    trunk.import_rows({"id": ["a"]} | change, replace=True)
    assert keys(store, n.main) == {"p/k": "first"}


@pytest.mark.parametrize("length", ["duration", "payload_duration"])
def test_a_length_of_zero_leaves_the_place_to_the_end(store, n, trunk, length):
    trunk.import_rows({"id": ["a"], length: [0.0]}, replace=True)
    assert keys(store, n.main) == {"p/k": "first"}
    trunk.import_rows({"id": ["a"], "end": [4.0]}, replace=True)
    assert keys(store, n.main) == {}


def test_a_duration_places_no_row_that_is_its_whole_payload(store, n):
    trunk = store.create_branch(n.main)
    trunk.import_rows({"id": ["a"], "payload": [b"clip"], "duration": [1.0], "payload_start": pa.nulls(1)})
    trunk.attach("p", {"id": ["a"], "k": ["first"]})
    trunk.import_rows({"id": ["a"], "duration": [2.0]}, replace=True)
    assert keys(store, n.main) == {"p/k": "first"}


@pytest.mark.parametrize("is_move_first", [False, True])
def test_a_merge_brings_no_key_of_the_old_place(store, n, trunk, is_move_first):
    store.create_branch(n.job, n.main).attach("q", {"id": ["a"], "k": ["old place"]})
    store.create_branch(n.move, n.main).import_rows({"id": ["a"]} | MOVES[0], replace=True)
    order = (n.move, n.job) if is_move_first else (n.job, n.move)
    merges = {source: store.merge(source, n.main) for source in order}
    assert (keys(store, n.main), merges[n.job].suppressed) == ({}, is_move_first)
    store.revert(merges[n.move].id, n.main)
    assert keys(store, n.main) == {"p/k": "first", "q/k": "old place"}


def test_prefer_takes_the_keys_of_the_place_that_wins(store, n, trunk):
    other = store.create_branch(n.other)
    other.import_rows({"id": ["a"], "payload": [b"recording"], "payload_start": [5.0], "end": [6.0]})
    other.attach("p", {"id": ["a"], "k": ["elsewhere"]})
    store.merge(n.other, n.main, prefer="source")
    assert keys(store, n.main) == {"p/k": "elsewhere"}
