"""On a protected branch, a writer with no right to replace can neither bar nor overrule another's work."""

import os
import subprocess
import sys

import pyarrow as pa
import pytest
from lab import table

import hedgerow
from hedgerow import Unauthorized

pytestmark = pytest.mark.parametrize("address", ["cluster"], indirect=True)


@pytest.fixture
def plain(address, store, n, main):
    store.protect(n.main)
    command = [sys.executable, "-m", "hedgerow", "token", "create", n.prefix.strip("/"), "--access", "write"]
    env = os.environ | {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
    return hedgerow.connect(address[0], subprocess.check_output(command, env=env, text=True).strip())


@pytest.fixture(params=["row", "value"])
def write(request):
    def write(branch, text):
        if request.param == "row":
            return branch.import_rows(table("x", text=[text]), replace=True)
        return branch.attach("p", table("a", k=[text]), replace=True)

    return write


def test_it_cannot_bar_a_source_or_lift_a_bar(store, n, fork, plain):
    fork(n.staging), fork(n.idle), fork(n.job).import_rows(table("x"))
    with pytest.raises(hedgerow.InvalidInput, match="needs its whole commit"):
        plain.revert(store.merge(n.job, n.staging).id, n.main)
    assert plain.merge(n.job, n.main).added == 1

    empty = plain.merge(n.idle, n.main)
    fork(n.undo)
    plain.revert(empty.id, n.undo)
    for barring in lambda: plain.revert(empty.id, n.main), lambda: plain.merge(n.undo, n.main):
        with pytest.raises(Unauthorized):
            barring()
    revert = store.revert(empty.id, n.main)
    fork(n.redo)
    plain.revert(revert.id, n.redo)
    for lifting in lambda: plain.revert(revert.id, n.main), lambda: plain.merge(n.redo, n.main):
        with pytest.raises(Unauthorized):
            lifting()


def test_it_cannot_overrule_by_prefer(store, n, fork, plain, write):
    write(fork(n.team), "good"), write(mine := plain.create_branch(n.mine, n.main), "bad")
    plain.merge(n.team, n.mine, prefer="into")
    for _ in range(2):
        with pytest.raises(Unauthorized):
            plain.merge(n.mine, n.main)
        write(mine, "worse")
    write(plain.create_branch(n.first, n.main), "bad")
    plain.merge(n.first, n.main)
    with pytest.raises(Unauthorized):
        plain.merge(n.team, n.main, prefer="into")


def test_it_cannot_bring_its_correction_of_anothers_work(store, n, fork, plain, write):
    write(fork(n.team), "good")
    write(plain.create_branch(n.mine, n.team), "bad")
    with pytest.raises(Unauthorized):
        plain.merge(n.mine, n.main)
    assert plain.merge(n.team, n.main).added == 1


@pytest.mark.parametrize("begun_by", ["itself", "its fork", "a colleague"])
def test_a_job_corrects_its_own_work_and_a_twin_of_that_is_told_that_it_lost(
    store, n, fork, plain, write, begun_by
):
    write(fork(n.team), "first")
    job = plain.create_branch(n.job, n.main)
    write(store.branch(n.job) if begun_by == "a colleague" else job, "first")
    write(job := plain.create_branch(n.onward, n.job) if begun_by == "its fork" else job, "second")
    assert plain.merge(job.name, n.main).added == 1
    merges = [plain.merge(n.team, n.main) for _ in range(2)]
    assert [(each.unchanged, each.suppressed) for each in merges] == [(0, 1), (0, 0)]


def test_it_cannot_hide_anothers_work_behind_a_twin_of_its_own(store, n, fork, plain, write):
    write(fork(n.team), "first"), write(job := plain.create_branch(n.job, n.main), "first")
    plain.merge(n.team, n.job)
    write(job, "second")
    with pytest.raises(Unauthorized):
        plain.merge(n.job, n.main)


def test_it_may_yield_to_anothers_work_and_is_told_what_lost(store, n, fork, plain, write):
    write(fork(n.team), "good"), write(plain.create_branch(n.mine, n.main), "bad")
    store.merge(n.team, n.main)
    assert plain.merge(n.mine, n.main, prefer="into").suppressed == 1


def test_one_write_cannot_give_its_extension_to_values_that_came_since_its_fork(store, n, fork, plain):
    fork(n.team).attach("p", table("a", k=pa.array([2], pa.int8())))
    mine = plain.create_branch(n.mine, n.main)
    mine.attach("p", table("b", k=pa.bool8().wrap_array(pa.array([1], pa.int8()))))
    plain.merge(n.team, n.main)
    with pytest.raises(Unauthorized):
        plain.merge(n.mine, n.main)
    assert store.merge(n.mine, n.main).added == 1


def test_enrich_cannot_give_its_extension_to_others_values(store, n, fork, plain):
    fork(n.team).attach("p", table("a", k=pa.array([5], pa.int8())))
    plain.merge(n.team, n.main)

    def ones(kind):
        return lambda rows: {"id": rows["id"], "k": pa.array([1] * len(rows), pa.int8()).cast(kind)}

    with pytest.raises(Unauthorized):
        plain.enrich(n.main, "p", ["k"], ones(pa.bool8()))
    assert store.snapshot(n.main).get(["a"])["p/k"].to_pylist() == [5]
    assert plain.enrich(n.main, "p", ["k"], ones(pa.int8())).committed

    fork(n.undo).detach("p", ids=["b"])
    store.merge(n.undo, n.main)
    assert plain.enrich(n.main, "p", ["k"], ones(pa.int8())).committed == 1


def test_what_enrich_restored_on_a_job_takes_the_right_to_replace(store, n, fork, plain):
    fork(n.team).attach("p", table("a", k=[1]))
    store.merge(n.team, n.main)
    store.branch(n.team).detach("p")
    store.merge(n.team, n.main)
    plain.create_branch(n.mine, n.main)
    plain.enrich(n.mine, "p", ["k"], lambda rows: {"id": rows["id"], "k": [1]}, where="id == 'a'")
    with pytest.raises(Unauthorized):
        plain.merge(n.mine, n.main)
