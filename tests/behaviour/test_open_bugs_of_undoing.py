"""Known issues of merges and reverts."""

import asyncio

import pyarrow as pa
import pytest

import hedgerow
from hedgerow import Conflict
from hedgerow.engine.notes import reverted


@pytest.fixture
def store(tmp_path):
    (store := hedgerow.connect(tmp_path)).create_branch("main").import_rows({"id": ["a"]})
    return store


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an empty merge makes no plan stale")
def test_a_revert_that_the_merge_of_a_withdrawal_overtakes_is_refused(store, monkeypatch):
    store.create_branch("consent", "main").remove(["a"])
    store.create_branch("job", "consent").import_rows({"id": ["j"]})
    bad, note_revert = store.merge("job", "main"), reverted.note_revert

    async def overtaken(*arguments):
        await asyncio.to_thread(store.merge, "consent", "main", op_id="once")
        await note_revert(*arguments)

    monkeypatch.setattr(reverted, "note_revert", overtaken)
    with pytest.raises(Conflict):
        store.revert(bad.id, "main")


@pytest.mark.xfail(strict=True, raises=Conflict, reason="a replacement's name is a hash of its type too")
def test_what_replaces_a_null_replaces_its_untyped_twin(store):
    (main := store.branch("main")).attach("p", {"id": ["a"], "k": ["x"]})
    for branch, type in (store.create_branch("fork", "main"), pa.null()), (main, pa.string()):
        branch.attach("p", {"id": ["a"], "k": pa.nulls(1, type)}, replace=True)
    main.attach("p", {"id": ["a"], "k": ["y"]}, replace=True)
    assert store.merge("fork", "main").added == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells them from a user's values")
def test_a_revert_leaves_lengths_that_were_attached_as_060_did(store):
    for name in "wrong", "right":
        (job := store.create_branch(name)).import_rows({"id": ["x"], "payload": [b"X"], "text": [name]})
        job.attach("import", {"id": ["x"], "duration": [1.0]})
    store.revert(store.merge("wrong", "main").id, "main")
    assert store.snapshot(store.merge("right", "main").id).count("import/duration") == 1
