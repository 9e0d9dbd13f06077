"""A subset is its source less the samples that its filter rejects, so it has each removal."""

import pytest
from lab import column, ids

import hedgerow
from hedgerow import Conflict
from hedgerow.engine.merging import bulk

ROWS = {"id": ["a", "b", "gone"], "payload": [b"A", b"B", b"G"], "lang": ["cy", "ga", "cy"]}


def start(store, n):
    """`n.team` has the first Welsh subset. Returns the removal that followed it."""
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    store.create_branch(n.team, welsh(store, n.main, n.first))
    return main.remove(["gone"])


def welsh(store, source, name):
    return store.pin(source, name, where="lang == 'cy'").id


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_team_that_merges_a_newer_subset_loses_a_withdrawn_sample(store, n, is_nested):
    start(store, n)
    newer = welsh(store, n.main, n.newer)
    merge = store.merge(welsh(store, newer, n.smaller) if is_nested else newer, n.team)
    assert (merge.added, merge.removed, ids(store, n.team)) == (0, 2, ["a"])


def test_so_does_a_large_merge(tmp_path, monkeypatch, n):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1)
    test_a_team_that_merges_a_newer_subset_loses_a_withdrawn_sample(hedgerow.connect(tmp_path), n, False)


def test_it_removes_no_row_that_it_rejects(store, n):
    store.create_branch(n.job, start(store, n).parents[0])
    store.branch(n.main).import_rows({"id": ["a"], "lang": ["en"]}, replace=True)
    store.merge(welsh(store, n.main, n.newer), n.job)
    assert column(store, n.job, "lang") == {"a": "cy", "b": "ga"}


def test_its_branch_keeps_the_sample_out(store, n):
    removal = start(store, n)
    fork = store.create_branch(n.fork, welsh(store, n.main, n.newer))
    with pytest.raises(Conflict, match="'gone'"):
        fork.import_rows(ROWS)
    store.merge(removal.parents[0], n.fork)
    assert ids(store, n.fork) == ["a", "b"]


def test_its_branch_restores_the_sample_with_its_keys(store, n):
    removal = start(store, n)
    store.create_branch(n.fork, welsh(store, n.main, n.newer))
    assert store.revert(removal.id, n.fork).added == 2
    assert column(store, n.fork, "p/k") == {"a": 1, "gone": 3}
    store.merge(n.fork, n.main)
    assert column(store, n.main, "p/k") == {"a": 1, "b": 2, "gone": 3}


def test_a_sample_that_was_restored_since_comes_back_with_the_next_subset(store, n):
    removal = start(store, n)
    store.merge(welsh(store, n.main, n.second), n.team)
    store.revert(removal.id, n.main)
    store.merge(welsh(store, n.main, n.third), n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "gone": 3}


def test_the_removal_of_a_rejected_row_that_a_branch_imported_anew_can_be_undone_behind_a_second_subset(
    store, n
):
    start(store, n)
    (team := store.branch(n.team)).import_rows({"id": ["b"], "payload": [b"B"]})
    removal = team.remove(["b"])
    store.create_branch(n.fork, welsh(store, n.team, n.smaller))
    assert store.revert(removal.id, n.fork).added == 1
