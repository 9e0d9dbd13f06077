"""Refs that lack only their last moments, whatever was done in those and whatever the clock says."""

import asyncio
import shutil
import sqlite3
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from test_folder_mix_ups import (  # noqa: F401
    accept,
    assert_reads,
    lacking_the_last_write,
    objects,
    put_refs,
    rows,
    small_runs,
    start,
    stop,
)

import hedgerow
from hedgerow.api.limits import short_commit_id
from hedgerow.engine import identity
from hedgerow.folder import opening as folders
from hedgerow.format import VERSION, records
from hedgerow.storage.folder_refs import sqlite


@pytest.mark.parametrize(
    "hold",
    [
        lambda store, commit: store.pin(commit, "run"),
        lambda store, commit: store.create_branch("run", short_commit_id(commit)),
        lambda store, commit: store.merge(commit, into="main"),
    ],
    ids=["pin", "branch", "merge"],
)
def test_refs_that_lack_the_only_hold_on_a_commit_are_refused(tmp_path, monkeypatch, hold):
    monkeypatch.setattr(folders, "STAMP_SECONDS", 3600)
    (store := start(path := tmp_path / "store")).create_branch("main")
    commit = store.create_branch("job", "main").import_rows(rows("job", 0))
    store.delete_branch("job", force=True)
    with closing(sqlite3.connect(path / "refs.sqlite")) as db:
        db.execute("VACUUM INTO ?", [str(tmp_path / "refs.sqlite")])
    hold(store, commit.id)
    put_refs(tmp_path, path)
    with pytest.raises(hedgerow.WrongStore, match="the refs are older than the objects"):
        start(path).gc()


@pytest.mark.parametrize(
    "change",
    [
        lambda store: store.pin("main", "run"),
        lambda store: store.create_branch("run", "main"),
        lambda store: store.delete_branch("job"),
        lambda store: store.protect("main"),
    ],
    ids=["pin", "branch", "delete", "protect"],
)
def test_so_are_those_that_lack_any_change_which_left_no_object(tmp_path, monkeypatch, change):
    monkeypatch.setattr(folders, "STAMP_SECONDS", 3600)
    (store := start(path := tmp_path / "store")).create_branch("main").import_rows(rows("main", 0))
    store.create_branch("job", "main")
    with closing(sqlite3.connect(path / "refs.sqlite")) as db:
        db.execute("VACUUM INTO ?", [str(tmp_path / "refs.sqlite")])
    change(store)
    put_refs(tmp_path, path)
    with pytest.raises(hedgerow.WrongStore, match="the refs are older than the objects"):
        start(path).branches()


def test_a_stamp_that_loses_to_one_whose_process_is_killed_still_leaves_a_mark(tmp_path):
    async def main():
        engine = await folders.open_folder(tmp_path)
        refs, objects = engine.refs, engine.objects

        async def lose(guards, changes):
            assert await refs.commit(guards, changes)

        await identity.stamp(
            SimpleNamespace(get=refs.get, scan=refs.scan, commit=lose), objects, engine.store
        )
        assert (await identity.read(refs)).history.mark.name in await objects.marks()

    asyncio.run(main())


@pytest.mark.parametrize("behind", [300, "just before the write", -300])
def test_a_lost_write_is_kept_by_any_clock(lacking_the_last_write, monkeypatch, behind):  # noqa: F811
    path, lost = lacking_the_last_write
    written = min(file.stat().st_mtime for file in path.glob("objects/0*/*") if file.name in lost)
    now = written + 1 if isinstance(behind, str) else time.time() - behind
    monkeypatch.setattr(time, "time", lambda: now)
    start(path).gc()
    assert lost <= objects(path)


def test_a_lost_write_is_kept_though_it_is_dated_before_the_last_accept(tmp_path, monkeypatch):
    monkeypatch.setattr(folders, "STAMP_SECONDS", 3600)
    start(path := tmp_path / "store").create_branch("main")
    hedgerow.accept_refs(path)
    monkeypatch.setattr(time, "time", lambda now=time.time: now() - 3600)
    (store := start(path)).branch("main").import_rows(rows("kept", 0))
    with closing(sqlite3.connect(path / "refs.sqlite")) as db:
        db.execute("VACUUM INTO ?", [str(tmp_path / "refs.sqlite")])
    before = objects(path)
    store.branch("main").import_rows(rows("lost", 0))
    lost = objects(path) - before
    put_refs(tmp_path, path)
    monkeypatch.undo()
    start(path).gc()
    assert lost and lost <= objects(path)


def test_a_process_that_slept_while_the_store_went_back_and_caught_up_forgets_it(tmp_path, monkeypatch):
    async def stamp(path, times):
        engine = await folders.open_folder(path)
        for _ in range(times):
            await identity.stamp(engine.refs, engine.objects, engine.store)
        return await identity.read(engine.refs)

    start(tmp_path / "store").create_branch("main")
    stop()
    shutil.copytree(tmp_path / "store", tmp_path / "put back")
    seen = asyncio.run(stamp(tmp_path / "store", 1))
    monkeypatch.setattr(time, "monotonic", lambda now=time.monotonic: now() + 60)
    assert asyncio.run(stamp(tmp_path / "store", 5)).continues(seen)
    assert not asyncio.run(stamp(tmp_path / "put back", 40)).continues(seen)


def test_an_open_process_stops_once_a_later_release_has_written(tmp_path):
    async def main():
        engine = await folders.open_folder(tmp_path)
        later = records.encode(replace(engine.store, version=VERSION + 1))
        await engine.refs.commit({}, {records.STORE: later})
        with pytest.raises(hedgerow.HedgerowError, match="format"):
            await engine.refs.get(records.EPOCH)
        assert await engine.refs.commit({}, {"key": b""}) is None

    asyncio.run(main())


def test_refused_refs_are_closed_where_no_fork_can_come_between(tmp_path, monkeypatch):
    start(tmp_path).create_branch("main").import_rows(rows("a", 0))
    stop()
    shutil.rmtree(tmp_path / "objects")
    (tmp_path / "objects").mkdir()

    def noting(refs, disconnect=sqlite.SqliteRefs.disconnect):
        was_locked.append(sqlite._in_use.locked())
        disconnect(refs)

    was_locked = []
    monkeypatch.setattr(sqlite.SqliteRefs, "disconnect", noting)
    with pytest.raises(hedgerow.WrongStore):
        asyncio.run(folders.open_folder(tmp_path))
    assert was_locked and all(was_locked)
