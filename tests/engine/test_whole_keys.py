"""Undoing a whole key, and a subset of few rows, cost what they name. tests/model checks what they mean."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow.engine.cells import value_revisions
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.landing.queue import Queues
from hedgerow.engine.reading.passing import Passing

ROWS, BATCH = 3000, 500
IDS = [f"s{n}" for n in range(ROWS)]


@pytest.fixture
def store(tmp_path):
    """The key p/k, in segments that do not follow their rows' order, waits on the branch "model"."""
    store = hedgerow.connect(tmp_path)
    store.create_branch("main").import_rows({"id": IDS, "n": range(ROWS)})
    model = store.create_branch("model", "main")
    for start in reversed(range(0, ROWS, BATCH)):
        model.attach("p", {"id": IDS[start : start + BATCH], "k": np.arange(start, start + BATCH)})
    return store


def undo(store, how, merged, branch="main"):
    return store.revert(merged.id, branch) if how == "revert" else store.branch(branch).detach("p")


def stored_bytes(path):
    return sum(each.stat().st_size for each in (path / "objects").rglob("*") if each.is_file())


@pytest.mark.parametrize("how", ["revert", "detach"])
def test_no_value_is_read_and_next_to_nothing_stored(store, tmp_path, monkeypatch, how):
    merged = store.merge("model", "main")
    store.create_branch("fix", "main")
    store.branch("main").import_rows({"id": ["new"]})
    before = stored_bytes(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(value_revisions, "read", None)
        assert undo(store, how, merged, "fix").removed == ROWS
        assert stored_bytes(tmp_path) - before < 2 * ROWS
        assert store.merge("fix", "main").removed == ROWS
    assert store.snapshot("main").schema.names == ["id", "n"]
    assert len(store.diff("model", "fix").read_all()) == ROWS
    with pytest.raises(hedgerow.Conflict) as refusal:
        store.branch("main").attach("p", {"id": IDS, "k": [n - n % 2 for n in range(ROWS)]})
    assert refusal.value.total == ROWS // 2
    assert {*refusal.value.cells["id"].to_pylist()} < {*IDS[::2]}


@pytest.mark.parametrize("how", ["revert", "detach"])
def test_all_of_it_survives_upkeep_and_returns_with_a_revert(store, tmp_path_factory, how):
    digest = store.snapshot("model").digest()
    undone = undo(store, how, store.merge("model", "main"))
    store.delete_branch("model", force=True)
    store.gc()
    checked = store.check()
    assert (checked.missing, checked.damaged) == (0, 0)
    copy = hedgerow.connect(tmp_path_factory.mktemp("copy"))
    store.pin("main", "undone")
    assert store.copy("undone", copy).digest() == store.snapshot("main").digest()
    assert store.revert(undone.id, "main").added == ROWS
    assert store.snapshot("main").digest() == digest


def overtaken(monkeypatch, overtake):
    """The ids of the proposals that come to a queue. The first waits for `overtake`, whose own are left out."""
    proposed, land = [], Queues.land

    async def land_late(queues, proposal):
        if not proposed or proposal.op_id == proposed[0]:
            proposed.append(proposal.op_id)
            if len(proposed) == 1:
                await asyncio.to_thread(overtake)
        return await land(queues, proposal)

    monkeypatch.setattr(Queues, "land", land_late)
    return proposed


@pytest.mark.parametrize("how", ["revert", "detach"])
def test_another_producers_work_does_not_spoil_the_plan(store, monkeypatch, how):
    merged = store.merge("model", "main")
    store.create_branch("job", "main").attach("q", {"id": IDS, "k": range(ROWS)})
    proposed = overtaken(monkeypatch, lambda: store.merge("job", "main"))
    assert undo(store, how, merged).removed == ROWS
    assert (len(proposed), store.snapshot("main").keys()) == (1, {"q/k": ROWS})


@pytest.mark.parametrize("late", ["a new row's value", "a hidden value", "a new key", "a merge in bulk"])
def test_but_a_detach_takes_what_its_own_producer_lands_first(store, monkeypatch, late):
    store.merge("model", "main")
    store.branch("main").import_rows({"id": ["other"]})
    job = store.create_branch("job", "main")
    job.attach("p", {"id": ["other"], "j" if late == "a new key" else "k": [1]})
    removal = store.branch("main").remove(["other"]) if late == "a hidden value" else None
    if late == "a merge in bulk":
        job.import_rows({"id": ["more"]})
        monkeypatch.setattr("hedgerow.engine.merging.bulk.LEAST_SEGMENTS", 1)
    overtaken(monkeypatch, lambda: store.merge("job", "main"))
    assert store.branch("main").detach("p").removed == ROWS + 1
    if removal:
        store.revert(removal.id, "main")
    assert not any(store.snapshot("main").keys().values())


def test_a_subset_of_few_rows_reads_no_segment_of_values_and_looks_named_ids_up(store, monkeypatch):
    wanted = store.snapshot("model").get(IDS[7::1000])
    with monkeypatch.context() as patch:
        patch.setattr(Log, "all_claims", None)
        patch.setattr(Passing, "work", None)
        made = store.pin(
            "model", "few", where=f"id in {[*IDS[7::500], 'absent']} and n in [7, 8, 1007, 2007]"
        )
    assert made.scan().read_all() == pa.table(wanted)
    assert made.keys() == {"p/k": 3}
