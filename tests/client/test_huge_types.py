"""Requests say how much they will read, and no type may be too wide for one value."""

import os

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.api import limits
from hedgerow.folder import embedded
from hedgerow.util import tasks

MIB = 1 << 20
TOO_WIDE = pa.list_(pa.float64(), 2**31 - 1)


def without_rows(type):
    return pa.table({"id": pa.array([], pa.string()), "vector": pa.chunked_array([], type)})


@pytest.fixture
def announced(monkeypatch):
    """The bytes for which a call asks room."""
    sizes, serve = [], embedded.serve_with_help

    async def note(size_bytes):
        sizes.append(size_bytes)

    def serve_with_keeper(*arguments):
        tasks.room_keeper.set(note)
        return serve(*arguments)

    def total(call, *arguments):
        sizes.clear()
        call(*arguments)
        return sum(sizes)

    monkeypatch.setattr(embedded, "serve_with_help", serve_with_keeper)
    return total


def test_a_look_up_asks_for_the_room_of_its_own_values(tmp_path, announced):
    store, ids = hedgerow.connect(tmp_path), list(map(str, range(100)))
    sized = [os.urandom(8 * MIB if id == "50" else 100) for id in ids]
    (main := store.create_branch("main")).import_rows({"id": ids, "payload": sized})
    main.attach("p", {"id": ids, "track": sized})
    main.attach("p", without_rows(pa.list_(pa.int8(), 8 * MIB)))
    get = store.snapshot("main").get
    for column in "payload", "p/track", "p/vector":
        assert announced(get, ["50"], [column]) // MIB == 8
    assert announced(get, ["0"], ["payload", "p/track"]) < MIB


def test_a_merge_asks_for_the_room_of_what_it_compares(tmp_path, announced):
    store, ids = hedgerow.connect(tmp_path), list(map(str, range(1024)))
    store.create_branch("main").import_rows({"id": ids})
    vectors = pa.table({"id": ids, "vector": [os.urandom(2048) for _ in ids]})
    store.create_branch("rerun", "main").attach("p", vectors)
    store.branch("main").attach("p", vectors[:-1])
    assert 2 * MIB < announced(store.merge, "main", "rerun") < 16 * MIB


@pytest.mark.parametrize("type", [TOO_WIDE, pa.list_(TOO_WIDE), pa.struct({"a": TOO_WIDE})], ids=str)
def test_a_type_too_wide_for_one_value_is_refused(tmp_path, type):
    store = hedgerow.connect(tmp_path)
    head = store.create_branch("main").import_rows({"id": ["a"]}).id
    with pytest.raises(hedgerow.InvalidInput, match="one value of its type"):
        store.branch("main").attach("p", without_rows(type))
    assert store.snapshot("main").id == head


def test_such_a_type_that_is_stored_already_is_not_read(tmp_path, monkeypatch):
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": ["a"]})
    with monkeypatch.context() as patch:
        patch.setattr(limits, "MAX_WRITE_BYTES", 1 << 40)
        store.branch("main").attach("p", without_rows(pa.list_(pa.int64(), 310_000_000)))
    with pytest.raises(hedgerow.InvalidInput, match="fewer columns"):
        store.snapshot("main").head(1)
    assert len(store.snapshot("main").get(["a"], ["id"])) == 1
