"""A commit is earlier or later than another as a whole, however their segments lie in the log."""

import asyncio
from contextvars import ContextVar

import pytest
from lab import ids, table

from hedgerow import Conflict
from hedgerow.engine.cells import reruns
from hedgerow.engine.core import LocalCommitter

pytestmark = pytest.mark.parametrize("address", ["folder"], indirect=True)
VALUES = table("abc", j=[1, 2, 3], k=[4, 5, 6])


@pytest.fixture
def amid(monkeypatch):
    """Runs one call after the first segment of another has joined the log, and before its second does."""

    def run(outer, inner):
        append, turn, appended = LocalCommitter.append, asyncio.Lock(), []
        is_inner = ContextVar("is_inner", default=False)

        def run_inner():
            is_inner.set(True)
            inner()

        async def in_turn(committer, segment, fence):
            if is_inner.get():
                return await append(committer, segment, fence)
            async with turn:
                number = await append(committer, segment, fence)
                if not appended:
                    await asyncio.to_thread(run_inner)
                appended.append(number)
                return number

        with monkeypatch.context() as patch:
            patch.setattr(LocalCommitter, "append", in_turn)
            outer()
        assert len(appended) > 1, "the outer call must store several segments"

    return run


def fate(store, source, into):
    """How many cells a merge refuses, and how many it suppresses or removes once it prefers the target."""
    try:
        store.merge(source, into, dry_run=True)
    except Conflict as conflict:
        refused = conflict.total
    else:
        refused = 0
    commit = store.merge(source, into, prefer="into")
    return refused, commit.removed


def test_a_detach_of_all_keys_takes_one_that_lands_just_before_it(store, n, main, monkeypatch):
    main.attach("p", table("ab", j=[1, 2]))
    land, overtakers = LocalCommitter.land, []

    async def overtaken(*args):
        monkeypatch.undo()
        overtakers.append(await asyncio.to_thread(main.attach, "p", table("ab", k=[3, 4])))
        return await land(*args)

    monkeypatch.setattr(LocalCommitter, "land", overtaken)
    detach = main.detach("p", ids=["a", "b"])
    assert (detach.parents[0], detach.removed) == (overtakers[0].id, 4)
    assert not any(store.snapshot(n.main).keys().values())


def test_a_revert_is_on_one_side_of_an_attach_for_all_its_keys(store, n, fork, amid):
    one, two = fork(n.one), fork(n.two)
    attach = one.attach("p", VALUES)
    amid(lambda: store.revert(attach.id, n.one), lambda: two.attach("p", VALUES))
    assert fate(store, n.one, n.two) == (0, 6)


def test_a_removal_in_parts_is_on_one_side_of_an_import(store, n, fork, amid, monkeypatch):
    one, two = fork(n.one), fork(n.two)
    one.import_rows(table("xy"))
    monkeypatch.setattr("hedgerow.engine.undoing.undo.MAX_ROWS", 1)
    monkeypatch.setattr("hedgerow.engine.undoing.erasing.MAX_ROWS", 1)
    amid(lambda: one.remove(["x", "y"]), lambda: two.import_rows(table("xy")))
    assert fate(store, n.one, n.two) == (0, 2)


@pytest.mark.parametrize("of_rows", [False, True])
@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_write_in_parts_is_on_one_side_of_a_removal(store, n, fork, amid, monkeypatch, of_rows, is_rerun):
    def write(branch):
        return branch.import_rows(table("xy")) if of_rows else branch.attach("p", table("ab", k=[1, 2]))

    one, two = fork(n.one), fork(n.two)
    write(one)
    fork(n.trunk, n.one if is_rerun else n.main)
    monkeypatch.setattr("hedgerow.format.segment.MAX_ROWS", 1)
    amid(lambda: write(two), lambda: one.remove(["x", "y"]) if of_rows else one.detach("p"))
    store.merge(n.two, n.trunk)
    assert fate(store, n.one, n.trunk) == (2, 0)
    assert ids(store, n.trunk) == ids(store, n.two)


@pytest.mark.parametrize("most_scanned", [0, 2048])
def test_a_rerun_is_later_than_all_of_a_revert_that_straddles_the_first_run(
    store, n, fork, amid, monkeypatch, most_scanned
):
    monkeypatch.setattr(reruns, "_MOST_SCANNED", most_scanned)
    one, trunk, rerun = fork(n.one), fork(n.trunk), fork(n.rerun)
    attach = one.attach("p", VALUES)
    amid(lambda: store.revert(attach.id, n.one), lambda: trunk.attach("p", VALUES))
    rerun.attach("p", VALUES)
    store.merge(n.rerun, n.trunk)
    assert fate(store, n.one, n.trunk) == (6, 0)


def test_a_rerun_that_is_merged_amid_a_revert_is_earlier_than_all_of_it(store, n, fork, amid):
    one, rerun = fork(n.one), fork(n.rerun)
    attach = one.attach("p", VALUES)
    fork(n.trunk, n.one)
    amid(
        lambda: store.revert(attach.id, n.one),
        lambda: (rerun.attach("p", VALUES), store.merge(n.rerun, n.trunk)),
    )
    assert fate(store, n.one, n.trunk) == (0, 6)
