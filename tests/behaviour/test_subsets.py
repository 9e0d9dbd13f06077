"""A pin with a filter."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import AlreadyExists, InvalidInput, NotFound, NotMerged, OpIdReused
from hedgerow.engine.branching import subsets

ROWS = 6000
WHERE = "lang == 'en' and n >= 1000"


@pytest.fixture
def main(store, n):
    main, rng = store.create_branch(n.main), np.random.default_rng(0)
    ids = [f"s{i}" for i in range(ROWS)]
    rows = pa.table({"id": ids, "lang": rng.choice(["en", "fr"], ROWS), "n": range(ROWS)})
    rows = rows.append_column("payload", pa.array([rng.bytes(500) for _ in ids]))
    for start in range(0, ROWS, 300):
        main.import_rows(rows[start : start + 300])
    main.attach("p", {"id": ids[::3], "k": range(ROWS // 3)})
    main.attach("early", {"id": ids[:10], "k": range(10)})
    return main


def test_a_subset_is_the_filtered_scan_for_ever(store, n, main):
    wanted = store.snapshot(n.main).scan(where=WHERE).read_all()
    subset = store.pin(n.main, n.train, n.op, where=WHERE)
    assert subset.keys() == {"early/k": 0, "p/k": len(wanted["p/k"].drop_null())}
    assert subset.count(where="n < 2000") == len(wanted.filter(pc.field("n") < 2000))
    with pytest.raises(NotFound):
        subset.get(["s0"])
    store.delete_branch(n.main, force=True)
    assert store.pin(n.main, n.train, n.op, where=WHERE) == subset
    with pytest.raises(OpIdReused):
        store.pin(n.main, n.train, n.op, where="n >= 1000")
    with pytest.raises(AlreadyExists):
        store.pin(n.train, n.train, where=WHERE)
    assert store.snapshot(n.train).scan().read_all() == wanted
    smaller = store.pin(n.train, n.smaller, where=pc.field("p/k").is_valid())
    assert smaller.scan().read_all() == wanted.filter(pc.field("p/k").is_valid())
    assert store.pin(n.train, n.none, where="n < 0").scan().read_all() == wanted[:0]


def test_merging_removes_nothing_and_the_rest_can_follow(store, n, main):
    whole, subset = store.snapshot(n.main), store.pin(n.main, n.train, where=WHERE)
    store.create_branch(n.job, n.train).attach("q", {"id": subset.take([0])["id"], "k": [1]})
    merge = store.merge(n.job, n.main)
    assert (merge.added, merge.removed, store.snapshot(n.main).count()) == (1, 0, ROWS)
    store.create_branch(n.other)
    store.merge(n.train, n.other)
    assert store.snapshot(n.other).count() == subset.count()
    store.merge(whole.id, n.other)
    assert store.snapshot(n.other).digest() == whole.digest()
    with pytest.raises(InvalidInput, match="subset"):
        store.revert(subset.id, n.job)


def test_merging_a_subset_does_not_count_as_merging_its_source(store, n, main):
    store.pin(n.main, n.train, where=WHERE)
    store.create_branch(n.other)
    store.merge(n.train, n.other)
    with pytest.raises(NotMerged):
        store.delete_branch(n.main)


@pytest.mark.parametrize(
    ("where", "error"),
    [
        ("n >", InvalidInput),
        ("", InvalidInput),
        ("n", InvalidInput),
        ("nope == 1", NotFound),
        (pc.utf8_reverse(pc.field("id")) == "1s", InvalidInput),
    ],
    ids=str,
)
def test_a_bad_filter_makes_no_pin(store, n, where, error):
    store.create_branch(n.main).import_rows({"id": ["a"], "n": [1]})
    with pytest.raises(error):
        store.pin(n.main, n.train, where=where)
    assert n.among(store.pins()) == []


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_tree_of_many_packs_outlasts_collections_backups_and_copies(store, n, main, tmp_path, monkeypatch):
    def stored():
        return sum(file.stat().st_size for file in (tmp_path / "store/objects").rglob("*") if file.is_file())

    monkeypatch.setattr(subsets, "PACK_BYTES", 200)
    monkeypatch.setattr(subsets, "_SEGMENTS_AT_ONCE", 2)
    other = hedgerow.connect(tmp_path / "other")
    store.pin(n.main, n.whole)
    store.copy(n.whole, other)
    before, subset = stored(), store.pin(n.main, n.train, where=WHERE)
    assert stored() - before < before / 50
    store.delete_branch(n.main, force=True)
    for _ in range(2):
        store.gc()
    checked = store.check()
    assert (checked.missing, checked.damaged) == (0, 0)
    store.backup(tmp_path / "backup")
    assert hedgerow.connect(tmp_path / "backup").snapshot(n.train).digest() == subset.digest()
    assert store.copy(n.train, other).digest() == subset.digest()
    other.create_branch(n.main, n.whole)
    assert other.merge(n.train, n.main).removed == 0
    job = store.create_branch(n.job, n.train)
    commits = [job.import_rows({"id": [f"new{i}"]}) for i in range(120)]
    assert len(list(store.log(n.job))) == 120 + 1 + 23
    assert store.snapshot(n.job, at=commits[3].time).id == commits[3].id
