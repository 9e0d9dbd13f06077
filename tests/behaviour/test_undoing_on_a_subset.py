"""A revert needs its whole commit, and a detach without ids takes the values that the branch has."""

import pytest
from lab import column, head, ids

from hedgerow import InvalidInput

ROWS = {"id": ["a", "b", "c"], "payload": [b"A", b"B", b"C"]}
VALUES = {"id": ["a", "b"], "k": [1, 2]}
CHANGES = {
    "import": (lambda on: on.import_rows({"id": ["a1", "b1"]}), "the row of 'b1'"),
    "correction": (
        lambda on: on.import_rows({"id": ["a", "b"], "lang": ["cy", "cy"]}, replace=True),
        "the row of 'b'",
    ),
    "attach": (lambda on: on.attach("q", VALUES), "q/k of 'b'"),
    "replacement": (lambda on: on.attach("p", VALUES | {"k": [8, 9]}, replace=True), "p/k of 'b'"),
    "detach": (lambda on: on.detach("p"), "p/k of 'b'"),
}
EACH_CHANGE = pytest.mark.parametrize("change", CHANGES)


@pytest.fixture
def main(store, n):
    (branch := store.create_branch(n.main)).import_rows(ROWS)
    branch.attach("p", VALUES)
    return branch


def only_a(store, source, name):
    return store.pin(source, name, where="id < 'b'").id


def refuses(store, commit, branch, what):
    before = head(store, branch)
    with pytest.raises(
        InvalidInput, match=f"needs its whole commit, and this branch has not had its change to {what}"
    ):
        store.revert(commit.id, branch)
    assert head(store, branch) == before


def is_the_same(store, one, other):
    return store.diff(one, other).read_all().num_rows == 0


@EACH_CHANGE
@pytest.mark.parametrize("way", ["subset", "nested", "newer subset", "plain trunk", "twin"])
def test_a_revert_is_refused_until_the_branch_has_had_all_of_its_commit(store, n, main, change, way):
    make, what = CHANGES[change]
    first, commit = only_a(store, n.main, n.first), make(main)
    part = only_a(store, n.main, n.part)
    if way == "nested":
        store.create_branch(n.team, only_a(store, part, n.smaller))
    elif way == "subset":
        store.create_branch(n.team, part)
    else:
        store.create_branch(n.team, {"newer subset": first, "twin": commit.parents[0]}.get(way))
        store.merge(part, n.team)
    refuses(store, commit, n.team, what)
    store.merge(n.main, n.team)
    store.revert(commit.id, n.team)
    assert is_the_same(store, commit.parents[0], n.team)


@EACH_CHANGE
def test_a_revert_on_the_source_comes_with_a_new_subset_and_brings_no_rejected_row(store, n, main, change):
    commit = CHANGES[change][0](main)
    store.create_branch(n.team, only_a(store, n.main, n.part))
    store.revert(commit.id, n.main)
    store.merge(only_a(store, n.main, n.newer), n.team)
    assert is_the_same(store, only_a(store, commit.parents[0], n.first), n.team)


@EACH_CHANGE
def test_a_commit_that_the_branch_never_had_is_not_reverted(store, n, main, change):
    commit = CHANGES[change][0](store.create_branch(n.job, n.main))
    refuses(store, commit, n.main, "")


@pytest.mark.parametrize("since", ["nothing", "a removal", "a twin first"])
@pytest.mark.parametrize("way", ["itself", "through another branch", "in two subsets"])
def test_a_commit_that_the_branch_has_merged_whole_is_reverted(store, n, main, since, way):
    """No segment of a subset counts as seen, and the branch need hold none of it any more."""
    store.create_branch(n.source).import_rows({"id": ["a1", "a2", "z"]})
    store.create_branch(n.job, n.main)
    commit = store.merge(only_a(store, n.source, n.part), n.job)
    if since == "a twin first":
        main.import_rows({"id": ["a2", "a1"]})
    if way == "in two subsets":
        for id in "a1", "a2":
            store.merge(store.pin(n.job, n.part + id, where=f"id == '{id}'").id, n.main)
    elif way == "itself":
        store.merge(n.job, n.main)
    else:
        store.merge(n.job, store.create_branch(n.between).name)
        store.merge(n.between, n.main)
    if since == "a removal":
        main.remove(["a1"])
    store.revert(commit.id, n.main)
    assert ids(store, n.main) == ROWS["id"]


def test_a_subset_that_has_all_of_a_commit_reverts_it(store, n, main):
    imported = main.import_rows({"id": ["a1", "b1"]})
    attached = main.attach("q", {"id": ["a", "b1"], "k": [1, 2]})
    main.remove(["b1"])
    store.create_branch(n.team, only_a(store, n.main, n.part))
    for commit in attached, imported:
        store.revert(commit.id, n.team)
    store.merge(n.main, n.team)
    assert is_the_same(store, imported.parents[0], n.team)


def test_a_hidden_value_that_a_subset_left_out_refuses_the_revert(store, n, main):
    commit = main.attach("q", VALUES)
    main.import_rows({"id": ["b"], "payload": [b"cut again"]}, replace=True)
    store.create_branch(n.team, only_a(store, n.main, n.part))
    refuses(store, commit, n.team, "q/k of 'b'")


def test_a_detach_without_ids_takes_the_values_that_the_branch_has(store, n, main):
    (team := store.create_branch(n.team, only_a(store, n.main, n.part))).detach("p")
    store.merge(n.team, store.create_branch(n.fork, n.main).name)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == column(store, n.fork, "p/k") == {"a": None, "b": 2, "c": None}
    assert team.detach("p").removed == 1
