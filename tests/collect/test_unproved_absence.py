"""While a silent machine may have last copies, nothing is `Absent`. What the collector deleted must stop no work."""

import asyncio

import pytest
from test_parked_refs import park, store  # noqa: F401

import hedgerow
from hedgerow.engine.history.descent import if_kept
from hedgerow.folder.opening import open_folder
from hedgerow.service.handlers.reading import version_at
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Absent


@pytest.fixture
def doubting(store, monkeypatch):  # noqa: F811
    async def get(objects, *arguments, get=FolderObjects.get):
        try:
            return await get(objects, *arguments)
        except Absent:
            raise hedgerow.Unavailable("no answer from a") from None

    monkeypatch.setattr(FolderObjects, "get", get)
    return store


def test_refs_are_parked_after_a_replaced_table_has_gone(doubting, tmp_path, monkeypatch):
    monkeypatch.setattr("hedgerow.collect.retention.MOST_KEPT", 0)
    for round in range(3):
        for number in range(12):
            doubting.create_branch(f"more/{round}/{number}", "main")
        park(tmp_path)
    doubting.gc()
    assert ((report := doubting.check()).findings, report.orphaned) == ([], 0)


def test_a_collected_commit_is_known_for_one_and_no_other_is(doubting, tmp_path):
    collected, kept = doubting.delete_branch("job/b", force=True), doubting.snapshot("job/c").id
    doubting.gc()
    next(tmp_path.glob(f"objects/*/{kept[:-2]}")).unlink()

    async def ask():
        engine = await open_folder(tmp_path)
        assert await if_kept(engine, collected) is None
        with pytest.raises(hedgerow.NotFound, match="was collected"):
            await version_at(engine, collected)
        for read in if_kept, version_at:
            with pytest.raises(hedgerow.Unavailable, match="no answer"):
                await read(engine, kept)

    asyncio.run(ask())


def test_the_refs_say_that_a_commit_never_existed(doubting):
    never = doubting.snapshot("main").id[:8].ljust(50, "0")
    with pytest.raises(hedgerow.NotFound):
        doubting.pin(never, "of-nothing")
