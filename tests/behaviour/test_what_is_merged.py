"""Which branches count as merged, where no commit lists all the lines that it descends from."""

import pytest

from hedgerow import NotMerged


def is_merged(store, name):
    return next(ref.merged for ref in store.refs() if ref.name == name)


def stages(store, source, prefix, count):
    for number in range(count):
        store.create_branch(name := f"{prefix}-{number}", source).attach(
            f"p{number}", {"id": ["a"], "k": [1]}
        )
        source = name
    return source


@pytest.mark.parametrize(("subsets", "forks"), [(1, 1), (2, 1), (0, 9), (0, 20), (1, 8), (1, 12)])
def test_a_trunk_is_not_merged_by_a_distant_fork_of_one_of_its_commits(store, n, subsets, forks):
    main = store.create_branch(n.main)
    start = main.import_rows({"id": ["a", "b"]}).id
    for number in range(subsets):
        start = store.pin(start, f"{n.part}-{number}", where="id == 'a'").id
    job = stages(store, start, n.job, forks)
    main.import_rows({"id": ["c"]})
    store.merge(n.main, into=job)
    assert not is_merged(store, n.main)
    with pytest.raises(NotMerged):
        store.delete_branch(n.main)


def test_a_branch_of_a_subset_holds_a_job_that_it_does_not_come_from(store, n):
    start = store.create_branch(n.main).import_rows({"id": ["a", "b"]}).id
    store.create_branch(n.team, store.pin(start, n.part, where="id == 'a'").id)
    store.create_branch(n.job, n.main).import_rows({"id": ["c"]})
    store.merge(n.job, into=n.team)
    store.delete_branch(n.job)
    assert n.job not in store.branches()


def test_every_stage_of_a_long_pipeline_is_merged_with_the_last(store, n):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    store.merge(stages(store, n.main, n.stage, 20), into=n.main)
    assert not is_merged(store, n.main)
    for number in range(20):
        store.delete_branch(f"{n.stage}-{number}")


def test_a_stage_that_went_on_is_not_merged_with_the_last(store, n):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    last = stages(store, n.main, n.stage, 12)
    store.branch(f"{n.stage}-0").import_rows({"id": ["b"]})
    store.merge(last, into=n.main)
    assert [is_merged(store, f"{n.stage}-{number}") for number in (0, 1)] == [False, True]


def test_a_subset_of_the_last_stage_merges_none(store, n):
    store.create_branch(n.main).import_rows({"id": ["a"]})
    store.pin(stages(store, n.main, n.stage, 2), n.part, where="id != 'a'")
    store.create_branch(n.fork, n.part).import_rows({"id": ["a"]})
    store.merge(stages(store, n.fork, n.later, 10), into=n.main)
    assert [is_merged(store, name) for name in (f"{n.stage}-0", n.fork)] == [False, True]


@pytest.mark.parametrize("is_merged_again", [True, False])
def test_a_job_stays_merged_in_a_fork_of_its_deleted_target(store, n, is_merged_again):
    """No record leads from a deleted branch to its forks."""
    store.create_branch(n.main).import_rows({"id": ["a"]})
    store.create_branch(n.team, n.main)
    store.create_branch(n.job, n.main).import_rows({"id": ["b"]})
    store.merge(n.job, into=n.team)
    store.create_branch(n.renamed, n.team).import_rows({"id": ["c"]})
    store.delete_branch(n.team, force=True)
    if is_merged_again:
        store.merge(n.job, into=n.renamed)
    store.delete_branch(n.job)
