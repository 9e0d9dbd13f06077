"""Reads that want only the large rows of segments whose other rows are small."""

import os

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.client.reading import streams
from hedgerow.engine.data import layouts, segments
from hedgerow.engine.reading import reads
from hedgerow.format import payloads

WRITES, SHORT, LONG_BYTES, LIMIT = 12, 200, 400_000, 1 << 20
LONG = [f"{write}-{write * 7}" for write in range(WRITES)]
COLUMNS = ["payload", "notes", "p/plain", "p/with_nulls", "p/listed"]


@pytest.fixture
def store(tmp_path, monkeypatch):
    """Each write has one long row. `long` is a subset of those, and `rest` a branch without the others."""
    for module, name in (reads, "_PIECE_BYTES"), (reads, "_ANSWER_BYTES"), (streams, "WINDOW_BYTES"):
        monkeypatch.setattr(module, name, LIMIT)
    store = hedgerow.connect(tmp_path)
    main, short = store.create_branch("main"), []
    for write in range(WRITES):
        ids = [f"{write}-{at}" for at in range(SHORT)]
        are_long = [each in LONG for each in ids]
        data = [os.urandom(LONG_BYTES if is_long else 20) for is_long in are_long]
        main.import_rows({"id": ids, "payload": data, "notes": data, "long": are_long})
        keys = {"plain": data, "with_nulls": [*data[:-1], None], "listed": [[each] for each in data]}
        main.attach("p", {"id": ids, **keys})
        short += [each for each in ids if each not in LONG]
    store.pin("main", "long", where="long == True")
    store.create_branch("rest", "main").remove(short)
    return store


def ways(store, column):
    whole, columns = store.snapshot("main"), ["id", column]
    yield whole.scan(columns, where="long == True").read_all()
    yield whole.get(LONG, columns)
    yield store.snapshot("long").scan(columns).read_all()
    yield store.snapshot("rest").scan(columns).read_all()


def test_batches_are_sized_by_the_rows_that_they_have(store):
    for column in COLUMNS:
        expected = pa.concat_tables(store.snapshot("main").get([each], ["id", column]) for each in LONG)
        for table in ways(store, column):
            assert table == expected
            assert max(batch.nbytes for batch in table.to_batches()) < 2 * LIMIT, column


def test_a_read_that_proves_too_large_is_divided(store, monkeypatch):
    expected = store.snapshot("long").digest()
    store = hedgerow.connect(store.session.target)
    monkeypatch.setattr(payloads, "MOST_COLUMN_BYTES", LONG_BYTES + 1000)
    assert [table["id"].to_pylist() for table in ways(store, "payload")] == [LONG] * 4
    assert store.snapshot("long").digest() == expected
    assert store.snapshot("long").count(where="payload is not None") == WRITES


def test_large_values_are_compared_a_part_at_a_time(store, monkeypatch):
    store.create_branch("job", "main").attach("p", {"id": LONG, "plain": [b""] * WRITES}, replace=True)
    take, sizes = segments.Segments.take, []

    async def noting(self, addresses, types):
        found = await take(self, addresses, types)
        sizes.extend(column.nbytes for column in found.values())
        return found

    monkeypatch.setattr(layouts, "_PART_BYTES", LIMIT)
    monkeypatch.setattr(segments.Segments, "take", noting)
    assert sorted(store.diff("main", "job").read_all()["id"].to_pylist()) == sorted(LONG)
    assert LONG_BYTES < max(sizes) < 2 * LIMIT
