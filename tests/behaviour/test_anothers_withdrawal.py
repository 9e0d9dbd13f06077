"""Undoing one removal, or one merge, never undoes another's withdrawal unseen."""

import pytest

from hedgerow import Conflict


def ids(store, ref):
    return "".join(sorted(store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist()))


@pytest.fixture
def bad(store, n, fork):
    """The merge of a job that was forked from `n.consent`, which had withdrawn a."""
    fork(n.consent).remove(["a"])
    fork(n.job, n.consent).import_rows({"id": ["j"]})
    return store.merge(n.job, n.main)


@pytest.mark.parametrize(("source", "into", "counts"), [("job", "main", (1, 0)), ("main", "job", (0, 1))])
def test_the_revert_of_a_removal_does_not_undo_the_revert_of_the_import(
    store, n, main, fork, source, into, counts
):
    imported = main.import_rows({"id": ["x"]})
    removal = fork(n.job).remove(["x"])
    store.revert(imported.id, n.main)
    store.revert(removal.id, n.job)
    merge = store.merge(n[source], n[into])
    assert (ids(store, merge.id), (merge.suppressed, merge.removed)) == ("abc", counts)


def test_a_mistake_is_not_reverted_past_an_equal_removal(store, n, main, fork):
    theirs, mistake = fork(n.consent).remove(["a"]), main.remove(["a", "b"])
    merge = store.merge(n.consent, n.main)
    for commit in theirs, mistake:
        with pytest.raises(Conflict, match="'a' was withdrawn since") as refusal:
            store.revert(commit.id, n.main)
        assert refusal.value.cells["into_commit"].to_pylist() == [merge.id]
    assert ids(store, store.revert(merge.id, n.main).id) == "c"
    assert ids(store, store.revert(mistake.id, n.main).id) == "abc"


def test_nor_past_the_removal_of_an_older_row(store, n, main, fork):
    consent = fork(n.consent)
    main.import_rows({"id": ["a"], "lang": ["cy"]}, replace=True)
    mistake = main.remove(["a"])
    store.merge(consent.remove(["a"]).id, n.main)
    with pytest.raises(Conflict, match="'a' was withdrawn since"):
        store.revert(mistake.id, n.main)


@pytest.mark.parametrize("is_corrected", [False, True])
@pytest.mark.parametrize("keeps", ["main", "consent"])
@pytest.mark.parametrize(("source", "into"), [("consent", "main"), ("main", "consent")])
def test_the_parent_of_a_reverted_fork_still_has_its_withdrawal(
    store, n, main, bad, source, into, keeps, is_corrected
):
    store.revert(bad.id, n.main)
    if is_corrected:
        main.import_rows({"id": ["a"], "lang": ["cy"]}, replace=True)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side") as refusal:
        store.merge(n[source], n[into])
    assert refusal.value.total == 1
    store.merge(n[source], n[into], prefer="into" if keeps == into else "source")
    store.branch(n[source]).import_rows({"id": ["d"]})
    store.merge(n[source], n[into])
    store.merge(n[into], n[source])
    assert ids(store, n.main) == ids(store, n.consent) == ("abcd" if keeps == "main" else "bcd")


def test_a_fork_is_not_reverted_past_the_merge_of_its_parent(store, n, fork, bad):
    store.revert(bad.id, fork(n.fix).name)
    store.merge(n.consent, n.main)
    with pytest.raises(Conflict, match=r"'a' was withdrawn by a removal that .* by another way"):
        store.revert(bad.id, n.main)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(n.fix, n.main)


def test_a_branch_that_has_it_only_through_the_reverted_merge_yields(store, n, fork, bad):
    for name in n.up, n.down:
        fork(name).import_rows({"id": ["d"]})
    store.merge(store.branch(n.job).import_rows({"id": ["d"]}).id, n.main)
    store.revert(bad.id, n.main)
    assert ids(store, store.merge(n.up, n.main).id) == ids(store, store.merge(n.main, n.down).id) == "abcd"


def test_so_does_the_branch_whose_own_merge_was_reverted(store, n, fork):
    fork(n.team).remove(["a"])
    store.revert(store.merge(n.team, n.main).id, n.main)
    assert ids(store, store.merge(n.main, n.team).id) == "abc"


@pytest.mark.parametrize("start", ["fork", "empty"])
def test_a_job_that_reverts_its_merge_of_the_trunk_does_not_end_its_withdrawals(store, n, main, fork, start):
    store.merge(n.main, fork(n.job, n.main if start == "fork" else None).name)
    main.remove(["a"])
    store.revert(store.merge(n.main, n.job).id, n.job)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(n.job, n.main)


def test_nor_does_the_trunk_by_reverting_that_merge(store, n, main, fork):
    fork(n.job)
    removal = main.remove(["a"])
    down = store.merge(n.main, n.job)
    with pytest.raises(Conflict, match=r"this branch made itself.*revert the removal itself") as refusal:
        store.revert(down.id, n.main)
    assert refusal.value.cells["into_commit"].to_pylist() == [removal.id]
    assert ids(store, store.revert(removal.id, n.main).id) == "abc"


def test_nor_does_one_that_was_merged_up_in_between(store, n, main, fork):
    store.merge(n.main, fork(n.job, None).name)
    main.remove(["a"])
    down = store.merge(n.main, n.job)
    store.merge(n.job, n.main)
    store.revert(down.id, n.job)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(n.job, n.main)


def test_nor_does_the_revert_of_a_siblings_merge(store, n, fork):
    store.merge(fork(n.consent).remove(["a"]).id, fork(n.team).name)
    store.revert(store.merge(n.team, fork(n.job).name).id, n.job)
    with pytest.raises(Conflict, match="'a' was withdrawn on one side"):
        store.merge(n.job, n.team)


@pytest.mark.parametrize("how", ["revert", "remove"])
@pytest.mark.parametrize(("source", "into"), [("consent", "main"), ("main", "consent")])
def test_a_later_removal_is_no_stand_in_for_the_parents_withdrawal(store, n, main, bad, how, source, into):
    undone = store.revert(bad.id, n.main)
    later = store.revert(undone.id, n.main) if how == "revert" else main.remove(["a"])
    store.merge(n[source], n[into])
    with pytest.raises(Conflict, match="'a' was withdrawn since"):
        store.revert(later.id, n[into])
    store.create_branch(n.back, n[into]).import_rows({"id": ["a"]}, restore=True)
    store.merge(n[source], n[into])  # A repeat renews nothing.
    assert "a" in ids(store, store.merge(n.back, n[into]).id)


@pytest.mark.parametrize("is_merged_first", [False, True])
def test_a_withdrawal_that_found_no_row_outlasts_the_revert_of_a_fork(store, n, main, fork, is_merged_first):
    store.revert(main.import_rows({"id": ["x"]}).id, n.main)
    fork(n.consent).remove(["x"])
    bad = store.merge(fork(n.job, n.consent).import_rows({"id": ["j"]}).id, n.main)
    steps = [lambda: store.revert(bad.id, n.main), lambda: store.merge(n.consent, n.main)]
    for step in steps[:: -1 if is_merged_first else 1]:
        step()
    with pytest.raises(Conflict, match="'x' was withdrawn"):
        main.import_rows({"id": ["x"], "lang": ["cy"]})
