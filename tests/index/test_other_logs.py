"""No file of the index is used with a log of which it is not true."""

import asyncio

import pytest
from test_shard import ModelLog, saved, settled, small  # noqa: F401

from hedgerow.index import feed, histories, twins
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
    monkeypatch.setattr(feed, "_STRETCH", 4, raising=False)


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


async def with_holes_everywhere(folder, log, count):
    index = Shard(folder, log)
    for number in range(1, count + 50):
        log.append(20)
        if number % 7 == 0 and number < count:
            log.gone.add(number)
        await index.reach(number)
        await settled()
    return index


def test_a_start_reads_as_little_of_an_old_log_as_of_a_young_one(tmp_path, monkeypatch):
    monkeypatch.setattr(histories, "PROOF_SEGMENTS", 2)
    monkeypatch.setattr(feed, "KEPT", 5)
    monkeypatch.setattr(twins, "KEPT_HOLDERS", 5)
    log, reads = ModelLog(0), []
    asyncio.run(with_holes_everywhere(tmp_path, log, 600))
    read, runs = log.read, saved(tmp_path)
    log.read = lambda *args: reads.append(args) or read(*args)

    async def main():
        await (index := Shard(tmp_path, log)).advance()
        assert index.position == 640
        assert len(reads) <= 2 * len(runs) + 1 < 20
        await log.check(index, 649)
        await settled()

    asyncio.run(main())
    assert {(len(each.checkpoints.numbers), len(each.roster.halves)) for each in runs} == {(5, 5)}


@pytest.mark.parametrize("stays_open", [False, True])
def test_a_witness_does_not_speak_for_a_store_that_was_put_back(tmp_path, monkeypatch, stays_open):
    """It goes back to before a collection, after the proof was written or just before."""
    monkeypatch.setattr(histories, "PROOF_SEGMENTS", 2)
    log = filled(ModelLog(0), 20)
    read = log.read

    async def with_other_objects(first, count):
        entries = await read(first, count)
        for entry in entries[max(0, 21 - first) :]:
            entry.object = "f" + entry.object
        return entries

    async def main():
        log.gone.add(7)
        await log.check(index := Shard(tmp_path, log), 20)
        await settled()
        if stays_open:
            log.gone.clear()
        filled(log, 8)
        await index.reach(28)
        await settled()
        assert (tmp_path / histories.PROOF_FILE).exists()
        if not stays_open:
            log.gone, log.read = set(), with_other_objects
        await log.check(Shard(tmp_path, log), 28)
        await settled()

    asyncio.run(main())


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


@pytest.mark.parametrize("size", [20, 5], ids=["another holder", "no holder"])
def test_a_rerun_does_not_rely_on_a_file_of_a_log_that_parted_among_collected_segments(tmp_path, size):
    """Nothing in the log tells that file from its own, since both histories' tenth segments are gone."""
    log, other = filled(ModelLog(0), 10), filled(ModelLog(0), 9)
    other.random.seed(1)
    other.append(size)
    log.repeat(10)

    async def main():
        for name, each in ("ours", filled(log, 9)), ("theirs", other):
            await Shard(tmp_path / name, each).reach(len(each.segments))
            await settled()
        (theirs,) = saved(tmp_path / "theirs")
        theirs.path.rename(tmp_path / "ours" / theirs.path.name)
        log.gone.add(10)
        await log.check(Shard(tmp_path / "ours", log), 20)
        await settled()

    asyncio.run(main())
