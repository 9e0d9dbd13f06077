"""A small write can meet any amount of stored data: more than one Arrow array, or the memory, can hold."""

import pyarrow as pa
import pytest
from lab import column, counts, numbered, refused, table

import hedgerow
from hedgerow import Conflict
from hedgerow.engine.data.segments import Segments

IDS = numbered(160)
MEGABYTES = pa.array([bytes(1 << 20)] * len(IDS))


@pytest.fixture
def store(tmp_path, monkeypatch):
    """An embedded store in which Arrow's limit of 2 GiB an array is 100 MiB, to keep the test small."""
    take = Segments.take

    async def limited(*args):
        columns = await take(*args)
        assert all(array.nbytes < 100 << 20 for array in columns.values())
        return columns

    monkeypatch.setattr(Segments, "take", limited)
    return hedgerow.connect(tmp_path)


def test_rows_without_their_payloads_conflict(main):
    main.import_rows(table(IDS, payload=MEGABYTES))
    with pytest.raises(Conflict) as caught:
        main.import_rows(table(IDS))
    assert (caught.value.total, caught.value.cells["id"].to_pylist()) == (len(IDS), IDS)


def test_small_values_meet_large_ones(store, n, main, fork):
    main.import_rows(table(IDS))
    small = table([*IDS, "a"], k=[id.encode() for id in [*IDS, "a"]])
    fork(n.work).attach("p", small)
    main.attach("p", table(IDS, k=MEGABYTES))
    assert refused(store, n.work, n.main).total == len(IDS)
    assert counts(main.attach("p", small, replace=True)) == (len(IDS) + 1, 0)
    assert column(store, n.main, "p/k") == column(store, n.work, "p/k")
    assert store.snapshot(n.main).count("p/k") == len(IDS) + 1
