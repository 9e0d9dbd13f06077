"""Parked refs in a real store."""

import asyncio
import os

import pyarrow as pa
import pytest

import hedgerow
from hedgerow.collect import parking
from hedgerow.collect.routine import Collector
from hedgerow.engine import sorted_tables
from hedgerow.engine.branching import naming
from hedgerow.engine.operations import directory
from hedgerow.folder.opening import open_folder
from hedgerow.format import records
from hedgerow.storage.refs import scan_prefix

JOBS = [f"job/{letter}" for letter in "aZé日🌿bcdefgh"]


def park(folder):
    """Park every ref, and return the objects of the tables."""

    async def rounds():
        engine = await open_folder(folder)
        collector = Collector(engine)
        for _ in range(3):
            await collector.round()
            await collector.park()
        assert not await scan_prefix(engine.refs, records.REF)
        assert not await scan_prefix(engine.refs, records.MERGED)
        return await directory.objects(engine)

    return asyncio.run(rounds())


@pytest.fixture
def store(tmp_path, monkeypatch):
    async def stand_by(*_, **__):
        pass

    monkeypatch.setattr(Collector, "run", stand_by)
    monkeypatch.setattr(parking, "MAX_RESIDENT", 0)
    monkeypatch.setattr(parking, "IDLE_SECONDS", 0)
    monkeypatch.setattr(sorted_tables, "LEAF_KEYS", 3)
    monkeypatch.setattr(sorted_tables, "FAN_OUT", 2)
    monkeypatch.setattr(naming, "PAGE", 4)
    store = hedgerow.connect(tmp_path)
    store.create_branch("main")
    for name in JOBS:
        store.create_branch(name, "main").import_rows(pa.table({"id": [name]}))
    for name in JOBS[:3]:
        store.merge(name, into="main")
    store.pin("main", "pin")
    return store


def test_parked_refs_list_and_read_as_before_across_a_collection(store, tmp_path):
    before = store.refs()
    park(tmp_path)
    assert store.gc().packs == 0
    assert store.refs() == before
    assert (store.branches(), store.pins()) == (sorted([*JOBS, "main"]), ["pin"])
    assert store.snapshot(JOBS[5]).scan().read_all()["id"].to_pylist() == [JOBS[5]]
    report = store.check()
    assert (report.findings, report.orphaned) == ([], 0)


def test_parked_names_stay_taken_and_deleted_ones_stay_gone(store, tmp_path):
    park(tmp_path)
    with pytest.raises(hedgerow.AlreadyExists):
        store.create_branch("pin")
    with pytest.raises(hedgerow.NotMerged):
        store.delete_branch(JOBS[3])
    store.delete_branch(JOBS[0])
    lost = store.delete_branch(JOBS[3], force=True)
    park(tmp_path)
    assert store.gc().packs == 1
    assert store.branches() == sorted({*JOBS, "main"} - {JOBS[0], JOBS[3]})
    with pytest.raises(hedgerow.NotFound):
        store.snapshot(lost)
    assert store.create_branch(JOBS[3], "pin").import_rows(pa.table({"id": JOBS[2:4]})).added == 1


@pytest.mark.parametrize("which", [0, -1], ids=["leaf", "root"])
def test_a_lost_table_fails_check_and_gc(store, tmp_path, monkeypatch, which):
    monkeypatch.setattr("hedgerow.service.handlers.maintenance._TRIES", 1)
    [path] = tmp_path.glob(f"objects/*/{park(tmp_path)[which]}")
    os.remove(path)
    before = set(tmp_path.glob("objects/0*/*"))
    assert store.check().missing
    with pytest.raises(hedgerow.Unavailable):
        store.gc()
    assert set(tmp_path.glob("objects/0*/*")) == before
