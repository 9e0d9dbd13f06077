"""A merge counts the work that a reverted merge keeps out, unless it is refused or got the work through that merge."""

import asyncio

import pytest
from lab import ids, refused, table

from hedgerow.engine.core import LocalCommitter


def counts(commit):
    return commit.added, commit.unchanged, commit.removed, commit.suppressed


@pytest.fixture
def revert_job(store, n, fork):
    """`n.part` has the first work of `n.job`: two rows, a key of each, and a key of an old row."""
    job = fork(n.job)
    job.import_rows(table("xy"))
    job.attach("p", table("axy", k=[1, 2, 3]))
    fork(n.part, n.job)
    job.import_rows(table(["junk"]))

    def merge_and_revert(on=n.main, between=lambda: None):
        merge = store.merge(n.job, on)
        between()
        return store.revert(merge.id, on)

    return merge_and_revert


def test_part_of_the_work_is_counted_by_each_merge_but_a_repeat(store, n, revert_job):
    revert_job()
    assert counts(store.merge(n.part, n.main)) == (0, 0, 0, 5)
    assert counts(store.merge(n.part, n.main)) == (0, 0, 0, 0)
    store.branch(n.part).import_rows(table("z"))
    assert counts(store.merge(n.part, n.main, dry_run=True)) == (1, 0, 0, 5)
    store.merge(n.main, n.part)
    assert counts(store.merge(n.part, n.main)) == (1, 0, 0, 0)


def test_it_is_counted_though_the_source_has_merged_the_target_meanwhile(store, n, revert_job):
    revert_job(between=lambda: store.merge(n.main, n.part))
    assert store.merge(n.part, n.main).suppressed == 5


def test_a_subset_of_the_work_is_counted(store, n, revert_job):
    store.pin(n.part, n.subset, where="id == 'x'")
    revert_job()
    assert counts(store.merge(n.subset, n.main)) == (0, 0, 0, 2)


def test_a_revert_counts_on_every_branch_that_it_reaches(store, n, fork, revert_job):
    fork(n.team), fork(n.sibling)
    revert_job(n.team, between=lambda: (store.merge(n.team, n.main), fork(n.since)))
    store.merge(n.team, n.main), store.merge(n.main, n.sibling)
    store.branch(n.job).import_rows(table(["fix"]))
    for trunk in n.main, n.sibling:
        assert counts(store.merge(n.job, trunk)) == (1, 0, 0, 6)
    store.branch(n.since).import_rows(table(["own"]))
    assert counts(store.merge(n.since, n.main)) == (1, 0, 0, 0)


def test_a_key_that_the_target_has_from_elsewhere_is_counted_with_its_row(store, n, revert_job):
    store.branch(n.part).attach("q", table("x", k=[1]))
    revert_job(between=lambda: store.merge(n.part, n.main))
    store.branch(n.part).attach("r", table("x", k=[1]))
    assert counts(store.merge(n.part, n.main)) == (0, 0, 0, 7)


def test_what_came_back_and_was_then_removed_is_not_counted(store, n, main, revert_job):
    store.revert(revert_job().id, n.main)
    main.remove(["x"]), main.attach("p", table("a", k=[9]), replace=True)
    assert counts(store.merge(n.part, n.main)) == (0, 0, 0, 0)


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_of_two_racing_merges_one_counts_it(store, n, revert_job, monkeypatch):
    revert_job()
    land, merges = LocalCommitter.land, []

    async def overtaken(*args):
        monkeypatch.undo()
        merges.append(await asyncio.to_thread(store.merge, n.part, n.main))
        return await land(*args)

    monkeypatch.setattr(LocalCommitter, "land", overtaken)
    merges.append(store.merge(n.part, n.main))
    assert [merge.suppressed for merge in merges] == [5, 0]


@pytest.mark.parametrize("chosen", ["x", "xy", "z"])
def test_a_subset_whose_merge_was_reverted_is_refused_with_all_that_follows_it(store, n, fork, chosen):
    corpus = store.create_branch(n.corpus)
    corpus.import_rows(table("xy")), corpus.import_rows(table("z"))
    store.pin(n.corpus, n.subset, where=f"id in {list(chosen)}")
    fork(n.onward, n.subset).import_rows(table("w"))
    fork(n.taker), fork(n.before).import_rows(table("u"))
    store.merge(n.subset, n.taker)
    merge = store.merge(n.subset, n.main)
    fork(n.since).import_rows(table("v"))
    revert = store.revert(merge.id, n.main)
    for source in n.subset, n.onward, n.taker:
        assert revert.id in str(refused(store, source, n.main))
    for source in n.before, n.since:
        assert store.merge(source, n.main).suppressed == 0
    assert store.merge(n.corpus, n.main).suppressed == len(chosen)


def test_a_revert_that_brings_back_a_row_of_a_subset_can_be_had(store, n, fork):
    store.create_branch(n.corpus).import_rows(table("xy", lang=["en", "cy"]))
    store.pin(n.corpus, n.subset, where="lang == 'en'")
    store.merge(n.subset, n.main)
    job = fork(n.job)
    job.remove(["x"])
    store.revert(store.merge(n.job, n.main).id, n.main)
    store.merge(n.main, n.job), job.import_rows(table("z"))
    assert store.merge(n.job, n.main).added == 1


@pytest.mark.parametrize("has_twins", [False, True])
def test_a_subset_counts_nothing_when_it_is_merged_again(store, n, main, fork, has_twins):
    for branch in [fork(n.corpus), main][: 1 + has_twins]:
        branch.import_rows(table("xyz"))
        branch.attach("p", table("xyz", k=[1, 2, 3]))
    store.pin(n.corpus, n.subset, where="id != 'z'")
    assert sum(counts(store.merge(n.subset, n.main))) == 4
    assert counts(store.merge(n.subset, n.main)) == (0, 0, 0, 0)
    main.attach("p", table("x", k=[9]), replace=True), main.remove(["y"])
    fork(n.onward, n.subset).import_rows(table("w"))
    assert counts(store.merge(n.onward, n.main)) == (1, 0, 0, 0)


@pytest.mark.parametrize("step", [1, -1])
def test_nor_does_any_commit_of_its_branch_once_another_was_merged(store, n, main, fork, step):
    for branch in fork(n.corpus), main:
        branch.import_rows(table("wxyz"))
    store.pin(n.corpus, n.subset, where="id != 'z'")
    onward = fork(n.onward, n.subset)
    commits = [onward.remove([id]).id for id in "wx"][::step]
    assert all(store.merge(commit, n.main).unchanged for commit in commits)
    assert [counts(store.merge(commit, n.main)) for commit in commits] == [(0, 0, 0, 0)] * 2
    assert set(ids(store, n.main)) == set("abcyz")


def test_a_subset_of_the_target_does_not_pass_for_having_merged_as_much(store, n, fork):
    fork(n.corpus).import_rows(table("xyz"))
    store.pin(n.corpus, n.subset, where="id != 'z'")
    store.merge(n.subset, n.main)
    store.pin(n.main, n.less, where="id == 'x'")
    fork(n.small, n.less)
    store.merge(n.subset, n.small)
    assert set(ids(store, n.small)) == set("abcxy")


@pytest.mark.parametrize("depth", [0, 9, 20])
@pytest.mark.parametrize("deep", ["target", "source"])
def test_the_answer_after_a_revert_of_another_branchs_merge_is_the_same_at_any_depth(store, n, deep, depth):
    def forked(name, depth):
        for level in range(depth):
            store.create_branch(fork := f"{n.fork}{level}", name).attach("p", {"id": ["a"], f"k{level}": [1]})
            name = fork
        return name

    store.create_branch(n.main).import_rows({"id": ["a"]})
    job, _, other = (store.create_branch(name, n.main) for name in (n.job, n.team, n.other))
    job.import_rows({"id": ["work"]})
    teams_merge = store.merge(n.job, n.team)
    store.merge(n.job, n.main)
    store.merge(n.main, n.other)
    other.import_rows({"id": ["own"]})
    target = forked(n.main, depth * (deep == "target"))
    store.revert(teams_merge.id, target)
    if deep == "target":
        merge = store.merge(n.other, target)
        assert (merge.added, merge.suppressed) == (1, 1)
    else:
        assert store.merge(forked(n.team, depth), target).suppressed == 0
