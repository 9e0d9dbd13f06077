"""Finding the bad merge: the log's filters, short ids, and a branch as it was."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta, timezone

import pytest
from lab import table

from hedgerow import InvalidInput, NotFound
from hedgerow.api.limits import short_commit_id

TICK = timedelta(microseconds=1)


def ids(commits):
    return [commit.id for commit in commits]


def test_a_merge_names_its_source_and_its_token(store, n, fork):
    fork(n.job).import_rows(table("d"))
    merge = store.merge(n.job, n.main)
    assert next(store.log(n.main)) == merge
    assert merge.source == n.job
    assert {commit.token for commit in store.log(n.main, merged=True)} == {
        "admin.token" if store.session.is_remote else ""
    }


def test_a_branch_as_it_was(store, n, main):
    for name in "defg":
        main.import_rows(table(name))
    *later, root = store.log(n.main)
    for commit in later:
        assert store.snapshot(n.main, at=commit.time).id == commit.id
        assert store.snapshot(n.main, at=commit.time - TICK).id == commit.parents[0]
    when = later[1].time
    for same in when.astimezone(timezone(timedelta(hours=-7))), when.astimezone().replace(tzinfo=None):
        assert store.snapshot(n.main, same).count() == 6
    with pytest.raises(NotFound, match="as old as"):
        store.snapshot(n.main, at=root.time - TICK)
    with pytest.raises(InvalidInput, match="datetime"):
        store.snapshot(n.main, at="yesterday")


def test_a_log_between_two_times(store, n, main, fork):
    early = fork(n.job).import_rows(table("z"))
    one, two, three = (main.import_rows(table(name)) for name in "def")
    merge = store.merge(n.job, n.main)
    assert ids(store.log(n.main, since=three.time)) == [merge.id, three.id]
    assert ids(store.log(n.main, since=one.time, until=two.time)) == [two.id, one.id]
    assert ids(store.log(n.main, 1, until=three.time - TICK)) == [two.id]
    assert ids(store.log(n.main, 2, merged=True, until=one.time)) == [one.id, early.id]
    assert ids(store.log(n.main, until=early.time - timedelta(days=1))) == []


def test_the_log_of_one_sample(store, n, main, fork):
    imported = next(store.log(n.main))
    write = fork(n.job).attach("p", table("ab", k=[1, 2]))
    main.attach("p", table("c", k=[3]))
    merge = store.merge(n.job, n.main)
    fork(n.unmerged).attach("q", table("a", k=[1]))
    replaced = main.attach("p", table("a", k=[9]), replace=True)
    detached = main.detach("p")
    main.import_rows(table("d"))
    removed = main.remove(["a"])
    assert ids(store.log(n.main, id="a")) == ids([removed, detached, replaced, merge, imported])
    assert ids(store.log(n.main, id="b", merged=True)) == ids([detached, merge, write, imported])
    assert ids(store.log(n.main, 1, id="a", until=merge.time)) == [merge.id]
    with pytest.raises(NotFound, match="never been"):
        store.log(n.main, id="nobody")


@pytest.mark.parametrize("is_undone_elsewhere", [False, True])
def test_it_lists_no_merge_of_an_equal_rerun(store, n, main, fork, is_undone_elsewhere):
    job, other = fork(n.job), fork(n.other)
    for branch, samples in (main, "x"), (other, "xy"), (job, "xy"):
        branch.import_rows({"id": list(samples)})
        branch.attach("p", table("a", k=[1]))
        if branch is other and is_undone_elsewhere:
            other.remove(["x"])
            other.detach("p")
    merge = store.merge(n.job, n.main)
    assert [merge in store.log(n.main, id=sample) for sample in "axy"] == [False, False, True]


@pytest.mark.parametrize("shorten", [short_commit_id, lambda whole: whole[:16]])
def test_a_short_id_works_wherever_an_id_does(store, n, main, fork, shorten):
    whole = fork(n.job).import_rows(table("d")).id
    short = shorten(whole)
    assert store.snapshot(short).id == next(store.log(short)).id == store.pin(short, n.pin).id == whole
    assert store.diff(n.main, short).read_all()["id"].to_pylist() == ["d"]
    assert store.history(short, "d")[0].commit.id == whole
    assert store.snapshot(store.create_branch(n.other, short).name).id == whole
    merge = store.merge(short, n.main)
    assert merge.parents[1] == whole
    assert store.revert(shorten(merge.id), n.main).removed == 1
    assert store.delete_branch(n.job, head=short) == whole
    for nothing in whole[:8] + "0" * 12, whole[:18] + ".7f", "ffffffff0000", whole[:7]:
        with pytest.raises(NotFound):
            store.snapshot(nothing)


def test_commits_that_landed_together_have_short_ids_of_their_own(store, n, fork):
    jobs = [fork(n[f"job/{at}"]) for at in range(24)]
    for job in jobs:
        job.import_rows(table([job.name]))
    with ThreadPoolExecutor(len(jobs)) as pool:
        merges = ids(pool.map(lambda job: store.merge(job.name, n.main), jobs))
    assert [store.snapshot(short_commit_id(whole)).id for whole in merges] == merges
    for whole in merges:
        if sum(other.startswith(whole[:20]) for other in merges) > 1:
            with pytest.raises(InvalidInput, match=f"could be any of .* {whole[:18]}.00"):
                store.snapshot(whole[:20])


def test_no_ref_can_hide_a_short_id_as_the_log_prints_it(store, n, main):
    with pytest.raises(InvalidInput, match="form of a commit id"):
        store.create_branch(short_commit_id(store.snapshot(n.main).id))
