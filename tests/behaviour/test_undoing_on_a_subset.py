"""An undo on a branch of a subset cannot reach the rows left out, so no merge may bring those as if it had not been."""

from contextlib import nullcontext, suppress

import pytest
from lab import column, ids

import hedgerow
from hedgerow import Conflict
from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.writing import bulk

ROWS = {"id": ["a", "b", "c"], "payload": [b"A", b"B", b"C"]}
WRONG = {"id": ["a", "b"], "k": [1, 2]}
MISSED = "1 conflict; p/k of 'b' was left out by a subset"
UNDOS = pytest.mark.parametrize("how", ["revert", "detach"])


def start(store, n):
    """`n.team` has only the row `a`. Returns the attach to undo."""
    (main := store.create_branch(n.main)).import_rows(ROWS)
    wrong = main.attach("p", WRONG)
    main.attach("p", {"id": ["c"], "j": [3]})
    split(store, n)
    return wrong


def split(store, n):
    return store.create_branch(n.team, store.pin(n.main, n.part, where="id == 'a'").id)


def undo(store, how, wrong, branch):
    return store.revert(wrong.id, branch) if how == "revert" else store.branch(branch).detach("p", ["k"])


@UNDOS
@pytest.mark.parametrize("prefer", [None, "into"])
def test_the_merge_of_the_source_is_refused_until_that_has_the_undo_too(store, n, how, prefer):
    undo(store, how, wrong := start(store, n), n.team)
    with pytest.raises(Conflict, match=MISSED) as refusal:
        store.merge(n.main, n.team, prefer)
    assert refusal.value.cells["source_commit"].to_pylist() == [wrong.id]
    undo(store, how, wrong, n.main)
    store.branch(n.main).attach("p", {"id": ["c"], "k": [7]})
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": None, "b": None, "c": 7}


@UNDOS
def test_preferring_the_source_takes_the_value_once_and_for_all(store, n, how):
    undo(store, how, start(store, n), n.team)
    store.merge(n.main, n.team, "source")
    store.branch(n.main).import_rows({"id": ["d"]})
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": None, "b": 2, "c": None, "d": None}


@UNDOS
@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize(
    "way", ["twin", "moved", "hidden", "older job", "undone on a job", "nested", "up and down"]
)
def test_it_comes_by_no_other_way(tmp_path, monkeypatch, n, how, way, is_large):
    monkeypatch.setattr(bulk, "LEAST_SEGMENTS", 1 if is_large else bulk.LEAST_SEGMENTS)
    store = hedgerow.connect(tmp_path)
    wrong, source, target = start(store, n), n.main, n.team
    job = store.create_branch(n.job, n.team)
    undo(store, how, wrong, n.job if way == "undone on a job" else n.team)
    if way == "twin":
        store.create_branch(source := n.twin).import_rows(ROWS)
        store.branch(n.twin).attach("p", {"id": ["b"], "k": [2]})
    elif way == "moved":
        store.branch(n.main).import_rows({"id": ["b"], "lang": ["cy"]}, replace=True)
    elif way == "hidden":
        store.branch(n.main).remove(["b"])
    elif way == "older job":
        store.merge(n.main, source := n.job)
    elif way == "undone on a job":
        job.import_rows({"id": ["x"]})
        store.merge(n.job, n.team)
    elif way == "nested":
        store.create_branch(target := n.fork, store.pin(n.team, n.smaller, where="id == 'a'").id)
    else:
        store.merge(n.team, n.main)
        assert column(store, n.main, "p/k") == {"a": None, "b": 2, "c": None}
    with pytest.raises(Conflict, match=MISSED):
        store.merge(source, target)


@UNDOS
def test_the_refusal_lasts_while_the_undo_stands(store, n, how):
    last = undo(store, how, start(store, n), n.team)
    for stands in False, True, False:
        last = store.revert(last.id, n.team)
        if stands:
            with pytest.raises(Conflict, match=MISSED):
                store.merge(n.main, n.team)
        else:
            store.merge(n.main, n.team, dry_run=True)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None}


@UNDOS
def test_a_value_that_the_source_has_written_again_merges(store, n, how):
    undo(store, how, start(store, n), n.team)
    store.branch(n.main).detach("p", ["k"], ["b"])
    store.branch(n.main).attach("p", {"id": ["b"], "k": [2]}, replace=True)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": None, "b": 2, "c": None}


@UNDOS
def test_a_job_of_the_branch_writes_what_it_likes(store, n, how):
    undo(store, how, start(store, n), n.team)
    (job := store.create_branch(n.job, n.team)).import_rows(ROWS)
    job.attach("p", WRONG, replace=True)
    store.merge(n.job, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None}


def test_an_undo_that_missed_nothing_refuses_nothing(store, n):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", WRONG)
    own = main.attach("q", {"id": ["a"], "k": [1]})
    main.attach("q", {"id": ["b"], "k": [2]})
    (team := split(store, n)).detach("p", ids=["a"])
    store.revert(own.id, team.name)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == column(store, n.team, "q/k") == {"a": None, "b": 2, "c": None}


def test_the_rows_of_a_reverted_import_stay_out(store, n):
    (main := store.create_branch(n.main)).import_rows({"id": ["c"]})
    wrong = main.import_rows({"id": ["a", "b"]})
    store.revert(wrong.id, split(store, n).name)
    with pytest.raises(Conflict, match="1 conflict; the row of 'b' was left out by a subset"):
        store.merge(n.main, n.team)
    store.revert(wrong.id, n.main)
    store.merge(n.main, n.team)
    assert ids(store, n.team) == ["c"]


@pytest.mark.parametrize("change", ["detach", "replace"])
def test_a_row_does_not_come_without_the_value_that_a_revert_restores(store, n, change):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", WRONG)
    wrong = main.detach("p") if change == "detach" else main.attach("p", WRONG | {"k": [8, 9]}, replace=True)
    store.revert(wrong.id, split(store, n).name)
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, n.team)
    store.revert(wrong.id, n.main)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None}


@pytest.mark.parametrize("order", [1, -1])
def test_a_trunk_that_comes_from_no_subset_takes_a_job_and_its_subsets_work_in_either_order(store, n, order):
    store.create_branch(n.trunk).import_rows({"id": ["z"]})
    start(store, n)
    (team := store.branch(n.team)).detach("p", ["k"])
    team.attach("p", {"id": ["a"], "k": [10]})
    for source in [n.team, n.main][::order]:
        store.merge(source, n.trunk)
    assert column(store, n.trunk, "p/k") == {"a": 10, "b": 2, "c": None, "z": None}


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_subsets_branch_takes_its_source_after_the_detach_of_another_subset(store, n, is_nested):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    store.create_branch(n.team, store.pin(n.main, n.part, where="id != 'c'").id)
    smaller = store.pin(n.team if is_nested else n.main, n.smaller, where="id == 'a'")
    (job := store.create_branch(n.job, smaller.id)).detach("p", ["k"])
    job.attach("p", {"id": ["a"], "k": [10]})
    for source in n.job, n.main:
        store.merge(source, n.team)
    assert column(store, n.team, "p/k") == {"a": 10, "b": 2, "c": 3}


@UNDOS
@pytest.mark.parametrize("has_the_rows", [False, True])
@pytest.mark.parametrize("is_merged_back", [False, True])
def test_the_advice_works_and_keeps_the_good_values(store, n, how, has_the_rows, is_merged_back):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    wrong = main.attach("p", {"id": ROWS["id"], "k": [9, 9, 9]}, replace=True)
    undo(store, how, wrong, (team := split(store, n)).name)
    team.attach("p", {"id": ["a"], "k": [10]}, replace=True)
    main.attach("p", {"id": ["c"], "k": [30]}, replace=True)
    if has_the_rows:
        store.create_branch(n.raw).import_rows(ROWS)
        store.merge(n.raw, n.team)
    if is_merged_back:
        store.merge(n.team, n.main)
    with pytest.raises(Conflict, match=r"branch from the reverted commit.* the conflict's cells") as refusal:
        store.merge(n.main, n.team)
    if how == "revert":
        store.revert(wrong.id, store.create_branch(n.fork, wrong.id).name)
    else:
        store.create_branch(n.fork, n.main).detach("p", ["k"], refusal.value.cells["id"].to_pylist())
    store.merge(n.fork, n.team)
    undone = {"a": 10, "b": 2, "c": 3} if how == "revert" else {"a": 10, "b": None, "c": 30}
    assert column(store, n.team, "p/k") == undone
    assert column(store, n.main, "p/k") == {"a": 10 if is_merged_back else 9, "b": 9, "c": 30}
    if how == "revert":
        with pytest.raises(Conflict, match="1 conflict; p/k of 'c' is 3 on that branch, and 30 is offered"):
            store.merge(n.main, n.team)
    store.merge(n.main, n.team, "source" if how == "revert" else None)
    store.merge(n.team, n.main)
    for branch in n.team, n.main:
        assert column(store, branch, "p/k") == {"a": 10, "b": 2 if how == "revert" else None, "c": 30}


@pytest.mark.parametrize(("how", "where"), [("revert", "team"), ("revert", "sibling"), ("detach", "team")])
def test_an_undo_of_what_came_with_a_newer_subset_refuses_the_rest(store, n, how, where):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    split(store, n)
    wrong = main.attach("p", WRONG)
    store.create_branch(n.sibling, store.pin(n.main, n.newer, where="id == 'a'").id)
    if where == "sibling":
        undo(store, how, wrong, n.sibling)
    store.merge(n.sibling, n.team)
    if where == "team":
        undo(store, how, wrong, n.team)
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, n.team)


@pytest.mark.parametrize(
    "way", ["by a job", "before an older one", "nested", "before a subset of the branch"]
)
def test_a_detach_covers_the_newest_subset_and_no_later_value(store, n, way):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    split(store, n)
    main.attach("p", {"id": ["a"], "k": [1]})
    store.pin(n.main, n.older, where="id == 'a'")
    main.attach("p", {"id": ["b"], "k": [2]})
    store.pin(n.main, n.newer, where="id != 'b'")
    main.attach("p", {"id": ["c"], "k": [3]})
    source, target = n.newer, n.team
    if way == "by a job":
        store.merge(n.newer, store.create_branch(source := n.job, n.team).name)
    elif way == "nested":
        store.pin(n.newer, source := n.smaller, where="id == 'a'")
    store.merge(source, n.team)
    if way == "before an older one":
        store.merge(n.older, n.team)
    elif way == "before a subset of the branch":
        store.create_branch(target := n.fork, store.pin(n.team, n.smaller, where="id == 'a'").id)
    detach = store.branch(target).detach("p")
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, target)
    store.revert(detach.id, target)
    store.merge(n.main, target)
    assert column(store, target, "p/k") == {"a": 1, "b": 2, "c": 3}


@pytest.mark.parametrize("keys", [None, ["k"]])
def test_a_detach_of_all_keys_covers_one_that_only_rows_left_out_of_a_newer_subset_have(store, n, keys):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    main.attach("p", {"id": ["a"], "k": [1]})
    team = split(store, n)
    main.attach("p", {"id": ["b"], "j": [2]})
    store.merge(store.pin(n.main, n.newer, where="id == 'a'").id, n.team)
    team.detach("p", keys)
    with nullcontext() if keys else pytest.raises(Conflict, match="1 conflict; p/j of 'b' was left out"):
        store.merge(n.main, n.team)


def test_a_branch_that_detaches_between_newer_subsets_takes_each(store, n):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    team = split(store, n)
    for turn in range(3):
        main.import_rows({"id": (new := [f"a{turn}", f"b{turn}"])})
        main.attach("p", {"id": new, "k": [turn] * 2})
        store.merge(store.pin(n.main, f"{n.newer}{turn}", where="id < 'b'").id, n.team)
        assert {id for id, k in column(store, n.team, "p/k").items() if k is not None} == {new[0]}
        team.detach("p")


def test_a_detach_that_was_run_twice_ends_with_the_revert_of_the_first(store, n):
    start(store, n)
    first, _ = [store.branch(n.team).detach("p", ["k"]) for _ in range(2)]
    store.revert(first.id, n.team)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None}


@pytest.mark.parametrize("where", ["trunk", "trunk from a subset", "the subset's branch"])
def test_a_merge_reads_no_more_for_earlier_detaches(tmp_path, monkeypatch, n, where):
    store, reads, version = hedgerow.connect(tmp_path), [], Commits.version
    monkeypatch.setattr(Commits, "version", lambda *args: reads.append(None) or version(*args))
    start(store, n)
    target = store.branch(n.main if where == "trunk" else n.team)

    def work(name):
        (job := store.create_branch(name, target.name)).import_rows({"id": [name, f"{name}, junk"]})
        job.attach("p", {"id": [name, f"{name}, junk"], "k": [1, 2]})
        job.attach("scratch", {"id": [name, f"{name}, junk"], "k": [1, 2]})
        return name

    costs = []
    for turn in range(5):
        if where == "the subset's branch":
            target.detach("p")
        else:
            part = store.pin(work(f"raw {turn}"), f"part {turn}", where=f"id != 'raw {turn}, junk'")
            store.create_branch(f"good {turn}", part.id).detach("scratch")
            store.merge(f"good {turn}", target.name)
        job = work(f"job {turn}")
        reads.clear()
        store.merge(job, target.name)
        costs.append(len(reads))
    assert 0 < costs[-1] <= costs[1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a revert passes over the rows that a branch lacks"
)
@pytest.mark.parametrize("way", ["merged back", "merged to a trunk", "made on a trunk"])
def test_a_branch_that_has_the_revert_shows_nothing_of_its_commit(store, n, way):
    wrong, target = start(store, n), n.main if way == "merged back" else store.create_branch(n.trunk).name
    if way != "made on a trunk":
        store.revert(wrong.id, n.team)
    with suppress(Conflict):
        store.merge(n.team, target)
        if way == "made on a trunk":
            store.revert(wrong.id, target)
        store.merge(n.main, target)
        assert column(store, target, "p/k")["b"] is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copy sends no note of what an undo missed")
@UNDOS
def test_the_refusal_is_copied_with_the_undo(tmp_path, n, how):
    laptop, lab = hedgerow.connect(tmp_path / "laptop"), hedgerow.connect(tmp_path / "lab")
    wrong = start(laptop, n)
    laptop.pin(n.main, n.whole)
    undo(laptop, how, wrong, n.team)
    laptop.pin(n.team, n.done)
    for pin in n.whole, n.done:
        laptop.copy(pin, lab)
    lab.create_branch(n.team, n.done)
    with suppress(Conflict):
        lab.merge(n.whole, n.team)
    assert column(lab, n.team, "p/k").get("b") is None


@pytest.mark.xfail(strict=True, raises=Conflict, reason="each of two concurrent undos has its own note")
@UNDOS
def test_the_revert_that_restores_the_values_of_two_undos_ends_the_refusal(store, n, how):
    wrong = start(store, n)
    store.create_branch(n.job, n.team)
    first, _ = [undo(store, how, wrong, branch) for branch in (n.team, n.job)]
    store.merge(n.job, n.team)
    store.revert(first.id, n.team)
    assert column(store, n.team, "p/k") == {"a": 1}
    store.merge(n.main, n.team)


@UNDOS
def test_reverting_both_of_two_undos_ends_the_refusal(store, n, how):
    wrong = start(store, n)
    store.create_branch(n.job, n.team)
    undos = [undo(store, how, wrong, branch) for branch in (n.team, n.job)]
    store.merge(n.job, n.team)
    for each in undos:
        store.revert(each.id, n.team)
    store.merge(n.main, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "b": 2, "c": None}


@UNDOS
@pytest.mark.parametrize("other", ["another split", "an early fork"])
def test_the_revert_of_an_undo_of_other_rows_does_not_end_the_refusal(store, n, how, other):
    (main := store.create_branch(n.main)).import_rows(ROWS)
    wrong = main.attach("p", {"id": ROWS["id"], "k": [1, 2, 3]})
    store.create_branch(n.job, store.pin(n.main, n.part, where="id == 'a'").id)
    store.pin(n.main, n.other, where="id == 'c'")
    store.create_branch(n.team, n.other if other == "another split" else n.job)
    store.merge(n.other, n.team)
    theirs, _ = [undo(store, how, wrong, branch) for branch in (n.job, n.team)]
    store.merge(n.job, n.team)
    store.revert(theirs.id, n.team)
    assert column(store, n.team, "p/k") == {"a": 1, "c": None}
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, n.team)


@UNDOS
def test_the_revert_of_a_merge_that_only_repeated_an_undo_does_not_end_the_refusal(store, n, how):
    wrong = start(store, n)
    store.create_branch(n.job, n.team)
    for branch in n.team, n.job:
        undo(store, how, wrong, branch)
    store.revert(store.merge(n.job, n.team).id, n.team)
    assert not store.snapshot(n.team).keys().get("p/k")
    with pytest.raises(Conflict, match=MISSED):
        store.merge(n.main, n.team)
