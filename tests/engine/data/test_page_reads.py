"""Reads that cut across pages, segments and slabs, against Arrow's own `take`."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow import values
from hedgerow.engine.data import pages, segments
from hedgerow.engine.reading import reads
from hedgerow.format import segment
from hedgerow.service import messages
from hedgerow.storage.folder import FolderObjects
from hedgerow.util.tasks import map_eagerly

ROWS = 6000


def same_bytes(got, expected):
    return all(
        values.as_page(got[name].combine_chunks()) == values.as_page(values.canonical(expected[name]))
        for name in expected.column_names
    )


@pytest.mark.parametrize("is_local", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_any_rows_read_as_they_were_written(tmp_path, monkeypatch, seed, is_local):
    if not is_local:
        monkeypatch.setattr(FolderObjects, "place", lambda *_: None)
    monkeypatch.setattr(segment, "PAGE_BYTES", 700)
    monkeypatch.setattr(segments, "_SLAB_SEGMENTS", 3)
    monkeypatch.setattr(pages, "_READ_BYTES", 3000)
    rng, store = np.random.default_rng(seed), hedgerow.connect(tmp_path)
    main, parts = store.create_branch("main"), []
    for part, numbers in enumerate(np.split(np.arange(ROWS), np.sort(rng.choice(ROWS, 11, replace=False)))):
        columns = {
            "id": [f"s{n}" for n in numbers],
            "flag": pa.array(numbers % 3 == 0, mask=numbers % 5 == 0),
            "late": pa.nulls(len(numbers)) if part < 6 else pa.array(numbers),
            "tags": [[None if part < 4 else str(n)] * (n % 4) for n in numbers.tolist()],
            "text": ["x" * (n % 50) for n in numbers.tolist()],
        }
        parts.append(pa.table({name: c for name, c in columns.items() if name != "text" or part % 3}))
        main.import_rows(parts[-1])
    table, scores = pa.concat_tables(parts, promote_options="permissive"), np.full(ROWS, np.nan)
    for count in 3000, 500, 500, 20:
        chosen = rng.choice(ROWS, count, replace=False)
        scores[chosen] = rng.random(count)
        main.attach("p", pa.table({"id": table["id"].take(chosen), "k": scores[chosen]}), replace=True)
    table = table.append_column("p/k", pa.array(scores, mask=np.isnan(scores)))

    snapshot = store.snapshot("main")
    assert same_bytes(snapshot.scan().read_all(), table)
    for count in 1, 2, 30, 700, 2 * ROWS:
        chosen = rng.integers(0, ROWS, count)
        for order in chosen, np.unique(chosen), np.repeat(np.arange(count) % ROWS, 2):
            assert same_bytes(snapshot.get(table["id"].take(order)), table.take(order))
            assert same_bytes(snapshot.take(order), table.take(order))


def test_an_eager_map_overlaps_work_that_waits_and_stops_at_a_failure():
    running, most, begun = set(), [], []

    async def work(item):
        begun.append(item)
        running.add(item)
        most.append(len(running))
        try:
            if item % 2:
                await asyncio.sleep(0.001)
            return 100 // (item - 50)
        finally:
            running.remove(item)

    async def check():
        assert await map_eagerly(work, range(40), 4) == [100 // (item - 50) for item in range(40)]
        assert max(most) == 4
        with pytest.raises(ZeroDivisionError):
            await map_eagerly(work, range(45, 1000), 4)
        await asyncio.sleep(0.01)
        assert (max(begun), running) == (50, set())

    asyncio.run(check())


def test_stretches_of_tiny_writes_read_as_they_were_written(tmp_path, monkeypatch):
    monkeypatch.setattr(reads, "_MANY_PIECES", 4)
    monkeypatch.setattr(reads, "_PIECES_A_PAGE", 25)
    store, sizes = hedgerow.connect(tmp_path), [3] * 20 + [500, 2, 2, 500] + [4] * 20
    main, count = store.create_branch("main"), 0
    for size in sizes:
        ids = [f"s{n}" for n in range(count, count + size)]
        main.import_rows({"id": ids, "n": range(count, count := count + size)})
        main.attach("p", {"id": ids, "text": ids})
    main.remove(["s4", "s6", "s7", "s8", f"s{count - 2}"])
    snapshot, kept = store.snapshot("main"), [n for n in range(count) if n not in (4, 6, 7, 8, count - 2)]
    table = pa.table({"id": [f"s{n}" for n in kept], "n": kept, "p/text": [f"s{n}" for n in kept]})
    listed = store.session.call(messages.ListPieces(snapshot.id, 0, len(kept), ["n"]))
    assert [segment == 0 for segment, *_ in listed] == [True] + [False] * 6
    for columns in ["n"], ["p/text", "id"], ["id", "n"], ["n"]:
        for start in 0, 1, 50, 1070:
            scanned = snapshot.scan(columns, start=start).read_all()
            assert same_bytes(scanned, table.select(columns)[start:])
            for chunk in scanned[columns[0]].chunks:  # What a reader does to its arrays is its own affair.
                np.frombuffer(chunk.buffers()[-1], np.uint8)[:] = 0
    for pieces in [(0, 0, len(kept), 0)], [(0, 0, len(kept) + 1, 0)], [(0, 5, 9, 0), (0, 0, 6, 0)]:
        with pytest.raises(hedgerow.InvalidInput, match="piece"):
            store.session.fetch(messages.Read(snapshot.id, pieces, ["n"]))
