"""A merge counts as suppressed what is new to its target, and never what the target has had."""

import asyncio

import pyarrow as pa
import pytest

from hedgerow.engine.drafting import overruling
from hedgerow.service import messages


def write(branch, cell, value, replace=False):
    if cell == "row":
        return branch.import_rows({"id": ["y"], "a": [value]}, replace=replace)
    return branch.attach("p", {"id": ["x"], "a": [value]}, replace=replace)


@pytest.fixture(params=["row", "detached", "hidden"])
def cell(request, store, n):
    store.create_branch(n.base).import_rows({"id": ["x"], "payload": [b"x"]})
    return request.param


def leave_out(branch, cell):
    return branch.detach("p") if cell == "detached" else branch.remove(["y" if cell == "row" else "x"])


def take_back(branch, cell):
    """A removal that yields to any other row or value."""
    if cell != "row":
        return branch.detach("p")
    request = messages.Remove(branch.name, withdraws=False, op_id=f"{branch.name}/removal")
    return branch.store.session.call(request, pa.table({"id": ["y"]}))


def counts(commit):
    return commit.added, commit.removed, commit.suppressed


@pytest.mark.parametrize("gathered", ["twin", "removal"])
def test_it_is_not_counted_again_when_its_source_gathers_something_else(store, n, cell, gathered):
    for name, value in (n.left, 1), (n.right, 1), (n.rival, 0), (n.removal, 2):
        write(store.create_branch(name, source=n.base), cell, value)
    store.pin(n.right, n.twin)
    take_back(store.branch(n.removal), cell)
    store.merge(n.rival, into=n.left, prefer="source")
    store.merge(n.left, into=n.right)
    leave_out(store.branch(n.right), cell)

    store.merge(getattr(n, gathered), into=n.left)
    assert counts(store.merge(n.left, into=n.right)) == (0, 0, 0)


@pytest.mark.parametrize("order", [("twin", "main"), ("main", "twin")])
def test_a_twin_is_counted_once_though_its_source_has_gathered_something_else(store, n, cell, order):
    write(store.branch(n.base), cell, 0)
    for name in order:
        write(store.create_branch(getattr(n, name), source=n.base), cell, 1, replace=True)
    leave_out(store.branch(n.main), cell)
    for value, expected in (2, 1), (3, 0):
        write(other := store.create_branch(f"{n.other}-{value}", source=n.base), cell, value, replace=True)
        take_back(other, cell)
        store.merge(other.name, into=n.twin)
        assert counts(store.merge(n.twin, into=n.main)) == (0, 0, expected)


def test_what_a_subset_brought_is_not_counted_when_it_is_merged_again(store, n, cell):
    write(store.create_branch(n.source, source=n.base), cell, 1)
    store.pin(n.source, n.subset, where="id != 'z'")
    main = store.create_branch(n.main, source=n.base)
    assert counts(store.merge(n.subset, n.main)) == (1, 0, 0)
    leave_out(main, cell)
    assert counts(store.merge(n.subset, n.main)) == (0, 0, 0)


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_twin_is_not_counted_by_a_merge_that_another_of_it_overtakes(store, n, cell, monkeypatch):
    for name in n.twin, n.main:
        write(store.create_branch(name, source=n.base), cell, 1)
    leave_out(store.branch(n.main), cell)
    write(other := store.create_branch(n.other, source=n.base), cell, 2)
    take_back(other, cell)
    store.merge(n.other, into=n.main)
    store.merge(n.twin, into=n.other)
    news, merges = overruling.suppressed_news, []

    async def overtaken(*args):
        monkeypatch.undo()
        found = await news(*args)
        merges.append(await asyncio.to_thread(store.merge, n.twin, n.main))
        return found

    monkeypatch.setattr(overruling, "suppressed_news", overtaken)
    merges.append(store.merge(n.other, into=n.main))
    assert [merge.suppressed for merge in merges] == [1, 0]
