"""Which merges a reverted merge refuses afterwards, and which it does not."""

import asyncio

import pytest

import hedgerow
from hedgerow import Conflict
from hedgerow.engine.notes import reverted


@pytest.fixture
def job(fork, n):
    branch = fork(n.job)
    branch.import_rows({"id": ["good", "bad"], "text": ["fine", "???"]})
    return branch


@pytest.fixture
def merge(store, n, job):
    return store.merge(n.job, n.main)


def ids(store, ref):
    return set(store.snapshot(ref).scan(["id"]).read_all()["id"].to_pylist()) - set("abc")


def assert_refused(store, source, into, revert):
    head = store.snapshot(into).id
    for prefer in None, "into", "source":
        with pytest.raises(Conflict, match=revert.id) as refusal:
            store.merge(source, into, prefer)
        assert refusal.value.cells["into_commit"].to_pylist() == [revert.id]
    assert store.snapshot(into).id == head


@pytest.mark.parametrize("retries_first", [False, True])
def test_the_revert_of_an_empty_merge_refuses_that_branch_and_that_commit_alone(
    store, n, fork, job, retries_first
):
    idle, twin, retry = fork(n.idle), fork(n.twin), {"id": ["c"], "payload": [b"C"]}
    if retries_first:
        idle.import_rows(retry)
    merge = store.merge(n.idle, n.main)
    between = fork(n.between)
    revert = store.revert(merge.id, n.main)
    for source in n.idle, n.twin, merge.parents[1]:
        assert_refused(store, source, n.main, revert)
    assert twin.import_rows(retry).added == 0
    assert_refused(store, n.twin, n.main, revert)
    for source in idle.import_rows({"id": ["further"]}).id, n.idle:
        assert_refused(store, source, n.main, revert)

    assert store.merge(between.name, n.main).added == 0
    assert store.merge(n.job, n.main).added == 2
    store.revert(revert.id, n.main)
    assert store.merge(n.idle, n.main).added == 1


def test_a_second_merge_that_was_reverted_refuses_its_branch_and_no_fork_of_the_first(
    store, n, fork, job, merge
):
    fork(n.between).import_rows({"id": ["other"]})
    revert = store.revert(store.merge(n.job, n.main).id, n.main)
    assert_refused(store, n.job, n.main, revert)
    job.import_rows({"id": ["further"]})
    assert_refused(store, n.job, n.main, revert)
    assert store.merge(n.between, n.main).added == 1


def test_a_new_branch_does_not_inherit_the_refusal_with_the_name(store, n, fork, job):
    fork(n.idle)
    revert = store.revert(store.merge(n.idle, n.main).id, n.main)
    store.delete_branch(n.idle)
    fork(n.idle, n.job).import_rows({"id": ["more"]})
    assert store.merge(n.idle, n.main).parents[0] == revert.id


def test_a_retry_before_the_merge_lets_no_fork_of_the_work_in(store, n, fork, job):
    fork(n.child, n.job).import_rows({"id": ["more"]})
    assert job.import_rows({"id": ["good"], "text": ["fine"]}).added == 0
    assert_refused(store, n.child, n.main, store.revert(store.merge(n.job, n.main).id, n.main))


def test_a_source_of_commits_that_added_nothing_is_refused_like_any_other(store, n, fork):
    fork(n.idle).import_rows({"id": ["c"], "payload": [b"C"]})
    assert_refused(store, n.idle, n.main, store.revert(store.merge(n.idle, n.main).id, n.main))


def test_a_repaired_source_is_refused_for_as_long_as_the_revert_stands(store, n, job, merge):
    revert = store.revert(merge.id, n.main)
    store.revert(merge.id, n.main)  # It undoes nothing, so reverting it would bring nothing back.
    job.import_rows({"id": ["bad"], "text": ["fixed"]}, replace=True)
    assert_refused(store, n.job, n.main, revert)
    back = store.revert(revert.id, n.main)
    again = store.revert(back.id, n.main)
    assert_refused(store, n.job, n.main, again)
    store.revert(again.id, n.main)
    store.merge(
        n.job, n.main, prefer="source"
    )  # The restored row is a new revision, and so a rival of the fix.
    assert store.snapshot(n.main).get(["good", "bad"])["text"].to_pylist() == ["fine", "fixed"]


def test_so_is_whatever_got_the_work_from_that_source(store, n, fork, job):
    fork(n.sibling)
    store.merge(n.job, n.sibling)
    merge = store.merge(n.job, n.main)
    store.merge(n.main, n.sibling)
    fork(n.child, n.job).import_rows({"id": ["more"]})
    store.create_branch(n.stranger)
    store.merge(n.child, n.stranger)
    store.merge(n.main, n.job)
    revert = store.revert(merge.id, n.main)
    fork(n.later)
    for source in n.sibling, n.child, n.stranger, n.job:
        assert_refused(store, source, n.main, revert)
        assert_refused(store, source, n.later, revert)


def test_a_reverted_attach_is_not_left_out_either(store, n, fork):
    job = fork(n.job)
    job.attach("p", {"id": ["a", "b"], "k": ["fine", "???"]})
    revert = store.revert(store.merge(n.job, n.main).id, n.main)
    job.attach("p", {"id": ["b"], "k": ["fixed"]}, replace=True)
    assert_refused(store, n.job, n.main, revert)


def test_a_revert_that_had_nothing_to_undo_refuses_the_same_sources(store, n, main, job):
    main.import_rows(rows := {"id": ["good", "bad"], "text": ["fine", "???"]})
    revert = store.revert(store.merge(n.job, n.main).id, n.main)
    assert_refused(store, n.job, n.main, revert)
    job.import_rows(rows)
    assert_refused(store, n.job, n.main, revert)
    store.merge(n.main, n.job), job.import_rows({"id": ["more"]})
    assert store.merge(n.job, n.main).added == 1


def test_branches_that_got_the_work_through_the_merge_or_not_at_all_are_merged(store, n, fork, job):
    names = [n.before, n.updated, n.indirect, n.since, n.again, n.after]
    for name in names[:3]:
        fork(name)
    merge = store.merge(n.job, n.main)
    fork(n.since), fork(n.again)
    store.merge(n.main, n.updated)
    store.merge(n.updated, n.indirect)
    store.merge(n.job, n.again)
    store.revert(merge.id, n.main)
    fork(n.after)
    for name in names:
        store.branch(name).import_rows({"id": [name]})
        store.merge(name, n.main)
    assert ids(store, n.main) == set(names)


def test_a_trunk_merges_up_again_once_it_has_the_revert(store, n, fork, job, merge):
    store.revert(merge.id, n.main)
    fork(n.task, n.job).import_rows({"id": ["task"]})
    assert store.merge(n.main, n.job).removed == 2
    store.merge(n.task, n.job)
    for _ in range(2):
        store.merge(n.job, n.main)
        store.merge(n.main, n.job)
    assert ids(store, n.main) == ids(store, n.job) == {"task"}


@pytest.mark.parametrize("is_brought", [False, True])
def test_a_revert_that_is_undone_and_redone_still_admits_a_source_that_has_it(
    store, n, fork, job, merge, is_brought
):
    fork(n.undo), fork(n.late, n.job)
    revert = store.revert(merge.id, n.undo if is_brought else n.main)
    store.merge(n.undo if is_brought else n.main, n.job)
    step = store.merge(n.undo, n.main) if is_brought else revert
    again = store.revert(store.revert(step.id, n.main).id, n.main)
    job.import_rows({"id": ["more"]})
    store.merge(n.job, n.main)
    assert ids(store, n.main) == {"more"}
    assert_refused(store, n.late, n.main, again)


def test_the_undoing_of_an_empty_revert_from_elsewhere_changes_no_ruling(store, n, main, fork):
    job, _ = fork(n.job), fork(n.team)
    store.revert(store.merge(n.job, n.team).id, n.main)
    store.merge(n.main, n.job)
    merge = store.merge(n.main, n.team)
    store.revert(store.revert(merge.id, n.team).id, n.team)
    job.import_rows({"id": ["more"]})
    assert store.merge(n.job, n.team).added == 1


def test_a_trunk_that_reverts_a_merge_made_upstream_still_merges_down(store, n, main, fork, job):
    fork(n.team)
    merge = store.merge(n.job, n.main)
    store.merge(n.main, n.team)
    revert = store.revert(merge.id, n.team)
    main.import_rows({"id": ["news"]}), job.import_rows({"id": ["more"]})
    store.merge(n.main, n.team)
    assert ids(store, n.team) == {"news"}
    assert_refused(store, n.job, n.team, revert)


def test_a_merge_down_that_was_reverted_refuses_nothing_upstream(store, n, main, fork):
    fork(n.team)
    main.import_rows({"id": ["news"]})
    store.revert(store.merge(n.main, n.team).id, n.team)
    fork(n.job).import_rows({"id": ["more"]})
    store.merge(n.team, n.main)
    store.merge(n.job, n.main)
    assert ids(store, n.main) == {"more"}


def test_a_revert_counts_when_it_is_made_or_undone_on_a_fork(store, n, fork, job, merge):
    job.import_rows({"id": ["more"]})
    fork(n.undo)
    revert = store.revert(merge.id, n.undo)
    store.merge(n.undo, n.main)
    assert_refused(store, n.job, n.main, revert)
    fork(n.redo)
    store.revert(revert.id, n.redo)
    store.merge(n.redo, n.main)
    store.merge(n.undo, n.main)
    store.merge(n.job, n.main)
    assert ids(store, n.main) == {"good", "bad", "more"}


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_revert_that_lands_while_the_merge_is_planned_refuses_it(store, n, job, merge, monkeypatch):
    job.import_rows({"id": ["more"]})
    check, reverts = reverted.refuse_repeat, []

    async def overtaken(*args):
        await check(*args)
        if not reverts:
            reverts.append(await asyncio.to_thread(store.revert, merge.id, n.main))

    monkeypatch.setattr(reverted, "refuse_repeat", overtaken)
    with pytest.raises(Conflict) as refusal:
        store.merge(n.job, n.main)
    assert reverts[0].id in str(refusal.value)


def test_a_revert_that_finds_its_rows_back_already_still_refuses_the_work(store, n, main, fork):
    team, other = fork(n.team), fork(n.other)
    main.remove(["a"])
    merge = store.merge(n.main, n.team)
    team.import_rows({"id": ["a"]}, restore=True)
    store.merge(n.main, other.name)
    assert_refused(store, n.other, n.team, store.revert(merge.id, n.team))


def test_a_fork_that_merged_the_source_of_another_branchs_reverted_merge_is_refused(tmp_path):
    store = hedgerow.connect(tmp_path)
    store.create_branch("left")
    right, other, job = (store.create_branch(name, "left") for name in ("right", "other", "job"))
    job.import_rows({"id": ["a"]})
    for trunk in "right", "left":
        store.merge("job", trunk)
    other.import_rows({"id": ["b"]})
    merge = store.merge("right", "other")
    store.merge("other", "right")
    store.create_branch("fork", "left").import_rows({"id": ["c"]})
    store.merge("right", "left")
    right.import_rows({"id": ["d"]})
    store.merge("right", "fork")
    store.revert(merge.id, "left")

    with pytest.raises(hedgerow.Conflict):
        store.merge("fork", "left")
