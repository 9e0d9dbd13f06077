"""One row with a huge fixed-size column must not make other rows cost as much. Widened, these would take 9 GB."""

import pyarrow as pa
import pytest
from lab import counts, numbered, refused, table

IDS = numbered(10_000)
WIDE = pa.FixedSizeListArray.from_arrays(pa.repeat(pa.scalar(1, pa.float32()), 240_000), 240_000)
NULLS = pa.nulls(len(IDS))


def in_struct(array):
    return pa.StructArray.from_arrays([array], ["mel"])


def changes(store, old, new):
    return store.diff(old, new).read_all()


@pytest.mark.parametrize(
    ("wide", "narrow"),
    [(WIDE, {}), (WIDE, {"mel": NULLS}), (in_struct(WIDE), {"mel": in_struct(NULLS)})],
    ids=["absent", "null", "nested"],
)
def test_duplicate_rows_cost_what_they_hold(store, n, main, fork, wide, narrow):
    main.import_rows(table(["wide"], mel=wide))
    twin, rows = fork(n.twin), table(IDS, **narrow)
    twin.import_rows(rows)
    main.import_rows(rows)
    assert counts(main.import_rows(rows)) == (0, len(IDS))
    assert changes(store, n.main, n.twin).num_rows == 0
    twin.import_rows(table(["wide"], mel=wide))
    assert counts(store.merge(n.twin, into=n.main)) == (0, len(IDS))


def test_a_wide_row_among_bare_ones_is_still_compared(store, n, main, fork):
    twin = fork(n.twin)
    main.import_rows(table(IDS))
    main.import_rows(table(["wide"], mel=WIDE))
    twin.import_rows(table([*IDS[:5000], "wide", *IDS[5000:]]))
    for old, new in (n.main, n.twin), (n.twin, n.main):
        assert changes(store, old, new)["id"].to_pylist() == ["wide"]
        assert refused(store, old, new).cells["id"].to_pylist() == ["wide"]


def test_duplicate_nulls_of_a_wide_key_cost_what_they_hold(store, n, main, fork):
    main.import_rows(table(IDS))
    main.attach("p", table("a", mel=WIDE))
    twin, nulls = fork(n.twin), table(IDS, mel=NULLS)
    twin.attach("p", table([*IDS, "b"], mel=pa.nulls(len(IDS) + 1)))
    main.attach("p", nulls)
    assert counts(main.attach("p", nulls)) == (0, len(IDS))
    assert changes(store, n.main, n.twin)["id"].to_pylist() == ["b"]
    assert counts(store.merge(n.twin, into=n.main)) == (1, len(IDS))
    replacing = table(["a", *IDS], mel=pa.nulls(len(IDS) + 1))
    assert counts(main.attach("p", replacing, replace=True)) == (1, len(IDS))
    assert store.snapshot(n.main).get(["a", "b"], ["p/mel"])["p/mel"].null_count == 2
