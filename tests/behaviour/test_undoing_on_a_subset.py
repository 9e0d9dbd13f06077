"""An undo on a branch of a subset cannot reach the rows left out, so no merge may bring those as if it had not been."""

import pytest
from lab import column, ids

import hedgerow
from hedgerow import Conflict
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
