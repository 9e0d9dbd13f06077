"""No file of the index is used with a log of which it is not true."""

import asyncio

import pytest
from test_shard import ModelLog, saved, settled, small  # noqa: F401

from hedgerow.index import checkpoints
from hedgerow.index.shard import Shard


class Twin(ModelLog):
    """The log of a copy of the store, which has other objects at the same numbers."""

    async def read(self, first, count):
        entries = await super().read(first, count)
        for entry in entries:
            entry.object = "f" + entry.object
        return entries


def filled(log, count):
    for _ in range(count):
        log.append(20)
    return log


@pytest.fixture(autouse=True)
def short_stretches(monkeypatch, small):  # noqa: F811
    monkeypatch.setattr(checkpoints, "_STRETCH", 4, raising=False)


@pytest.mark.parametrize("read_first", [0, 10], ids=["never read", "merged away"])
@pytest.mark.parametrize("collected", [[1], [5, 6, 7, 8, 9], [10]], ids=str)
def test_segments_that_come_back_from_a_collection_are_indexed(tmp_path, collected, read_first):
    log = filled(ModelLog(0), 10)

    async def main():
        index = Shard(tmp_path, log)
        await log.check(index, read_first)
        log.gone.update(collected)
        await filled(log, 20).check(index, 30)
        await settled()
        assert sum(each.size for each in saved(tmp_path)) == 20 * (30 - len(collected))
        log.gone.clear()
        await log.check(Shard(tmp_path, log), 30)
        await settled()

    asyncio.run(main())


@pytest.mark.parametrize("collected", [[3], range(20, 31), range(1, 31)], ids=str)
def test_a_collection_alone_costs_no_file(tmp_path, collected):
    log = filled(ModelLog(0), 30)

    async def main():
        log.gone.add(2)
        await log.check(Shard(tmp_path, log), 30)
        await settled()
        log.gone.update(collected)
        log.fetched.clear()
        await log.check(Shard(tmp_path, log), 30)
        await settled()

    asyncio.run(main())
    assert not log.fetched


def test_two_copies_of_a_store_may_share_a_folder_of_runs(tmp_path):
    logs = [ModelLog(0), Twin(1)]
    logs[1].keys = logs[0].keys

    async def main():
        shards = [Shard(tmp_path, log) for log in logs]
        for count in 2, 40, 15, 50:
            for log, index in zip(logs, shards, strict=True):
                await filled(log, count).check(index, len(log.segments))
                await settled()
                await log.check(index, len(log.segments))

    asyncio.run(main())
