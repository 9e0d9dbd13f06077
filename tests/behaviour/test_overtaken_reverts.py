"""A merge that changes no cell still gives the branch a withdrawal by a second route."""

import asyncio
from itertools import count

import pytest

import hedgerow
from hedgerow.engine.drafting.draft import Draft


@pytest.fixture
def store(tmp_path):
    (store := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["a"]})
    store.create_branch("consent", "main").remove(["a"])
    store.create_branch("job", "consent").import_rows({"id": ["j"]})
    store.revert(store.merge("job", "main", op_id="bad").id, store.create_branch("fix", "main").name)
    return store


@pytest.fixture(params=["revert", "merge of a revert"])
def undo(request, store):
    bad = store.result("bad").id
    return lambda: store.revert(bad, "main") if request.param == "revert" else store.merge("fix", "main")


def overtake(monkeypatch, call):
    land, turns = Draft.land, count()

    async def overtaken(*arguments):
        if not next(turns):
            await asyncio.to_thread(call)
        return await land(*arguments)

    monkeypatch.setattr(Draft, "land", overtaken)


def test_a_revert_that_the_merge_of_a_withdrawal_overtakes_is_refused(store, undo, monkeypatch):
    overtake(monkeypatch, lambda: store.merge("consent", "main"))
    with pytest.raises(hedgerow.Conflict, match="'a' was withdrawn"):
        undo()


def test_one_that_other_work_overtakes_lands(store, undo, monkeypatch):
    overtake(monkeypatch, lambda: store.branch("main").import_rows({"id": ["b"]}))
    assert store.snapshot(undo().id).scan().read_all()["id"].to_pylist() == ["a", "b"]
