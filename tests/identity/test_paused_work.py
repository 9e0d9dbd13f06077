"""Work that was prepared for one store, or one history of it, and resumes in another."""

import asyncio
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import hedgerow
from hedgerow.collect import epochs
from hedgerow.collect.routine import Collector
from hedgerow.engine import identity
from hedgerow.engine.identity import Replaced
from hedgerow.folder.opening import open_folder
from hedgerow.service.handlers import imports


def back_up_one_row(tmp_path):
    (old := hedgerow.connect(tmp_path / "old")).create_branch("main").import_rows({"id": ["a"]})
    old.backup(tmp_path / "backup")


def test_a_write_that_is_paused_across_a_restore_is_made_again(tmp_path, monkeypatch):
    async def pausing(data):
        paused.set()
        await asyncio.to_thread(resumed.wait)
        return await weigh(data)

    back_up_one_row(tmp_path)
    paused, resumed, weigh = threading.Event(), threading.Event(), imports.weigh
    monkeypatch.setattr(imports, "weigh", pausing)
    store = hedgerow.connect(tmp_path / "new")
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(hedgerow.Branch(store, "main").import_rows, {"id": ["a", "b"]})
        try:
            assert paused.wait(60)
            hedgerow.restore(tmp_path / "backup", tmp_path / "new")
        finally:
            resumed.set()
        assert (writing.result().added, writing.result().unchanged) == (1, 1)
    assert store.snapshot("main").get(["a", "b"]).num_rows == store.snapshot("main").count() == 2
    assert store.check().findings == []


async def restore(tmp_path):
    await asyncio.to_thread(hedgerow.restore, tmp_path / "backup", tmp_path / "new")


async def start_a_history(tmp_path):
    other = await open_folder(tmp_path / "new")
    await identity.stamp(other.refs, other.objects, other.store, accept=True, salvaged=True)


async def found_another(tmp_path):
    shutil.rmtree(tmp_path / "new")
    await open_folder(tmp_path / "new")


@pytest.mark.parametrize("change", [restore, start_a_history, found_another])
def test_an_earlier_process_changes_nothing(tmp_path, change):
    async def main():
        stale = await open_folder(tmp_path / "new")
        fence = await epochs.current(stale.refs)
        await change(tmp_path)
        fresh = await open_folder(tmp_path / "new")
        before = await fresh.refs.scan("", "~", 1000)
        assert await stale.refs.commit(fence.guard(), {"ref/late": b""}) is None
        assert await stale.refs.commit({}, dict.fromkeys(fence.guard())) is None
        for work in Collector(stale).round(), stale.read([], []):
            with pytest.raises(hedgerow.Unavailable):
                await work
        with pytest.raises(Replaced):
            await stale.refs.get()
        assert await fresh.refs.scan("", "~", 1000) == before

    back_up_one_row(tmp_path)
    asyncio.run(main())
