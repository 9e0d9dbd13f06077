"""Undos on a branch that has to do with several subsets: newer ones, nested ones, and those of other trunks."""

import pytest
from lab import column

from hedgerow import InvalidInput

VALUES = {"id": ["a", "b"], "k": [1, 2]}


@pytest.fixture
def main(store, n):
    (branch := store.create_branch(n.main)).import_rows({"id": ["a", "b"]})
    return branch


def only_a(store, source, name):
    return store.pin(source, name, where="id == 'a'").id


@pytest.fixture(
    params=[
        "forked trunk",
        "two subsets",
        "through a fork",
        "through a plain branch",
        "nested",
        "other trunk",
    ]
)
def wrong(request, store, n, main):
    """An attach on `n.trunk`, of which `n.team` has had a's value alone."""
    trunk, way = store.create_branch(n.trunk, n.main), request.param
    if way == "other trunk":
        store.create_branch(n.other).import_rows({"id": ["a", "x"]})
    store.create_branch(n.first, only_a(store, n.other if way == "other trunk" else n.trunk, n.part))
    made = trunk.attach("p", VALUES)
    source = only_a(store, n.trunk, n.newer)
    if way.startswith("through"):
        store.create_branch(n.between, n.first if way == "through a fork" else None)
        source = store.merge(source, n.between).id
    store.merge(source, n.first)
    if way == "two subsets":
        trunk.attach("q", VALUES)
        store.merge(only_a(store, n.trunk, n.newest), n.first)
    store.create_branch(n.team, only_a(store, n.first, n.smaller) if way == "nested" else n.first)
    return made


def test_a_detach_keeps_out_just_what_the_branch_had_until_it_is_reverted(store, n, wrong):
    detach = store.branch(n.team).detach("p")
    store.branch(n.team).detach("p")
    store.create_branch(n.up, n.trunk)
    for source, target in (n.team, n.up), (n.trunk, n.team):
        assert column(store, store.merge(source, target).id, "p/k") == {"a": None, "b": 2}
    assert column(store, store.revert(detach.id, n.team).id, "p/k") == {"a": 1, "b": 2}


def test_a_revert_is_refused_and_comes_whole_from_the_source(store, n, wrong):
    with pytest.raises(InvalidInput, match="p/k of 'b'"):
        store.revert(wrong.id, n.team)
    store.revert(wrong.id, store.create_branch(n.fix, n.trunk).name)
    for source in n.fix, n.trunk:
        store.merge(source, n.team)
    assert (store.snapshot(n.team).count(), store.snapshot(n.team).count("p/k")) == (2, 0)
