"""A branch is merged while a living branch that is not its own fork has its head in its history."""

import pytest
from lab import table

from hedgerow import NotMerged


def assert_kept(store, name):
    assert not next(ref.merged for ref in store.refs() if ref.name == name)
    with pytest.raises(NotMerged):
        store.delete_branch(name)


def assert_deleted(store, name):
    assert next(ref.merged for ref in store.refs() if ref.name == name)
    store.delete_branch(name)


@pytest.mark.parametrize("through", ["name", "commit id", "pin", "twelve forks"])
def test_a_trunk_is_not_merged_into_its_own_fork(store, n, main, fork, through):
    source = n.main
    if through == "commit id":
        source = store.snapshot(n.main).id
    elif through == "pin":
        store.pin(n.main, source := n.pin)
    elif through == "twelve forks":
        for step in range(12):
            fork(n[f"step{step}"], source).import_rows(table([f"s{step}"]))
            source = n[f"step{step}"]
    fork(n.feature, source)
    main.import_rows(table("d"))
    store.merge(n.main, into=n.feature)
    assert_kept(store, n.main)


def test_a_fork_made_before_the_trunk_had_a_commit_is_a_fork(store, n, fork):
    dev = fork(n.dev)
    fork(n.feature, n.dev)
    dev.import_rows(table("d"))
    store.merge(n.dev, into=n.feature)
    assert_kept(store, n.dev)
    store.merge(n.feature, into=n.main)
    assert_deleted(store, n.dev)


@pytest.mark.parametrize("size", [2, 3])
def test_one_branch_of_a_ring_stays(store, n, fork, size):
    ring = [n[f"ring{at}"] for at in range(size)]
    for name in ring:
        fork(name).import_rows(table([name]))
    for at, name in enumerate(ring):
        store.merge(name, into=ring[(at + 1) % size])
    for name in reversed(ring[1:]):
        assert_deleted(store, name)
    assert_kept(store, ring[0])
    assert store.snapshot(ring[0]).count() == 3 + size


def test_a_forced_delete_of_the_target_undoes_the_merge(store, n, fork):
    fork(n.trunk).import_rows(table("d"))
    fork(n.job, n.trunk).import_rows(table("e"))
    store.merge(n.job, into=n.trunk)
    store.delete_branch(n.trunk, force=True)
    fork(n.trunk)
    assert_kept(store, n.job)
    store.merge(n.job, into=n.main)
    assert_deleted(store, n.job)


@pytest.mark.parametrize("force", [False, True])
def test_a_merge_still_counts_when_its_target_was_merged_on_and_deleted(store, n, fork, force):
    staging = fork(n.staging)
    for name in n.early, n.late:
        fork(name).import_rows(table([name]))
    store.merge(n.early, into=n.staging)
    store.merge(n.staging, into=n.main)
    if force:
        staging.import_rows(table("x"))
        store.merge(n.late, into=n.staging)
    store.delete_branch(n.staging, force=force)
    assert_deleted(store, n.early)
    assert_kept(store, n.late)


def test_one_living_target_of_several_is_enough(store, n, fork):
    fork(n.job).import_rows(table("d"))
    store.merge(n.job, into=n.main)
    for at in range(10):
        fork(trial := n[f"trial{at}"])
        store.merge(n.job, into=trial)
        store.delete_branch(trial, force=True)
    assert_deleted(store, n.job)


def test_an_untouched_fork_stays_once_it_alone_holds_its_commits(store, n, fork):
    fork(n.job).import_rows(table("d"))
    fork(n.first, n.job)
    fork(n.second, n.job)
    store.merge(n.job, into=n.main)
    store.delete_branch(n.job)
    assert_deleted(store, n.first)
    store.delete_branch(n.main, force=True)
    assert_kept(store, n.second)
