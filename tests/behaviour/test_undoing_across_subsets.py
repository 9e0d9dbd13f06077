"""Undos on a branch that has to do with several subsets: newer ones, nested ones, and those of other trunks."""

from contextlib import suppress

import pytest
from lab import column, scan

from hedgerow import Conflict

MISSED = "1 conflict; p/k of 'b' was left out by a subset"
VALUES = {"id": ["a", "b"], "k": [1, 2]}


def known(reason, raises):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@pytest.fixture
def main(store, n):
    (branch := store.create_branch(n.main)).import_rows({"id": ["a", "b", "c"]})
    return branch


def only_a(store, source, name):
    return store.pin(source, name, where="id == 'a'").id


def value_of_b(store, ref):
    return next((row.get("p/k") for row in scan(store, ref).to_pylist() if row["id"] == "b"), None)


def value_of_b_after(store, source, target):
    with suppress(Conflict):
        store.merge(source, target)
    return value_of_b(store, target)


@pytest.mark.parametrize(
    "is_new", [False, pytest.param(True, marks=known("the two sources are on two lines", AssertionError))]
)
def test_a_detach_covers_a_newer_subset_of_a_forked_trunk(store, n, main, is_new):
    trunk = store.create_branch(n.trunk, main.name)
    if not is_new:
        trunk.import_rows({"id": ["z"]})
    team = store.create_branch(n.team, only_a(store, n.trunk, n.part))
    trunk.attach("p", VALUES)
    store.merge(only_a(store, n.trunk, n.newer), n.team)
    team.detach("p")
    assert value_of_b_after(store, n.trunk, n.team) is None


@pytest.mark.parametrize(
    "refreshes", [1, pytest.param(2, marks=known("only the newest source is noted", AssertionError))]
)
def test_a_detach_covers_each_newer_subset(store, n, main, refreshes):
    team = store.create_branch(n.team, only_a(store, n.main, n.part))
    main.attach("p", VALUES)
    store.create_branch(n.job, n.main).import_rows({"id": ["x"]})
    for turn in range(refreshes):
        store.merge(only_a(store, n.main, f"{n.newer}{turn}"), n.team)
        main.attach("p", VALUES | {"k": [10 + turn, 20 + turn]}, replace=True)
    team.detach("p")
    assert value_of_b_after(store, n.job, n.team) is None


@pytest.mark.parametrize(
    "is_plain", [False, pytest.param(True, marks=known("a plain trunk notes no subsets", AssertionError))]
)
def test_a_detach_covers_a_newer_subset_that_came_through_another_branch(store, n, main, is_plain):
    team = store.create_branch(n.team, only_a(store, n.main, n.part))
    store.create_branch(n.between, None if is_plain else n.team)
    main.attach("p", VALUES)
    store.merge(only_a(store, n.main, n.newer), n.between)
    store.merge(n.between, n.team)
    team.detach("p")
    assert value_of_b_after(store, n.main, n.team) is None


def detach_twice(store, n, main, is_refreshed):
    main.attach("p", VALUES)
    team = store.create_branch(n.team, only_a(store, n.main, n.part))
    first = team.detach("p", ["k"])
    main.import_rows({"id": ["d"]})
    if is_refreshed:
        store.merge(store.pin(n.main, n.newer, where="id in ['a', 'd']").id, n.team)
    return first, team.detach("p", ["k"])


@pytest.mark.parametrize(
    "is_refreshed", [False, pytest.param(True, marks=known("the second notes the newer source", Conflict))]
)
def test_a_detach_that_took_nothing_more_ends_with_the_first(store, n, main, is_refreshed):
    first, _ = detach_twice(store, n, main, is_refreshed)
    store.revert(first.id, n.team)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None, "d": None}


def test_reverting_the_detaches_on_both_sides_of_a_newer_subset_ends_the_refusal(store, n, main):
    for detach in detach_twice(store, n, main, True):
        store.revert(detach.id, n.team)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None, "d": None}


def test_a_revert_covers_a_merged_subset_of_any_branch(store, n, main):
    store.create_branch(n.other).import_rows({"id": ["x", "y"]})
    store.create_branch(n.team, store.pin(n.other, n.part, where="id == 'x'").id)
    wrong = main.attach("p", VALUES)
    store.merge(only_a(store, n.main, n.newer), n.team)
    store.revert(wrong.id, n.team)
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, n.team)
    store.revert(wrong.id, store.create_branch(n.fork, wrong.id).name)
    for source in n.fork, n.main:
        store.merge(source, n.team)
    assert value_of_b(store, n.team) is None


def hide_what_a_revert_reached(store, n, main):
    """The revert restores a and b, and misses only c's, which is written anew. Then `n.fork` leaves b out."""
    main.attach("p", {"id": ["a", "b", "c"], "k": [1, 2, 3]})
    wrong = main.detach("p")
    store.create_branch(n.team, store.pin(n.main, n.part, where="id != 'c'").id)
    store.revert(wrong.id, n.team)
    main.attach("p", {"id": ["c"], "k": [30]}, replace=True)
    store.create_branch(n.fork, only_a(store, n.team, n.smaller))


@known("the note does not say which rows the revert reached", Conflict)
def test_a_revert_that_reached_a_row_refuses_nothing_once_a_subset_leaves_that_out(store, n, main):
    hide_what_a_revert_reached(store, n, main)
    store.merge(n.main, n.fork)


def test_a_nested_subset_takes_the_source_after_the_branch_that_made_the_revert(store, n, main):
    hide_what_a_revert_reached(store, n, main)
    for source in n.team, n.main:
        store.merge(source, n.fork)
    assert column(store, n.fork, "p/k") == {"a": 1, "b": 2, "c": 30}
