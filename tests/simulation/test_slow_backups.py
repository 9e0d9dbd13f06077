"""A backup beside jobs that are deleted by force, and collected, as fast as they are written."""

import asyncio
from contextlib import asynccontextmanager
from itertools import count

import pytest
from history import History, collect
from test_backups import FolderRefs, OrderedRefs, back_up, beside, verify
from world import Process, simulate

from hedgerow.backup import passes, protocol
from hedgerow.collect import check, full, keys, retention
from hedgerow.collect.routine import Collector
from hedgerow.errors import Unauthorized, Unavailable
from hedgerow.format import records
from hedgerow.storage.objects import epoch_of

FEW_PASSES = [(passes, "CALLS_AT_ONCE", 1), (passes, "_MAX_PASSES", 3)]


@asynccontextmanager
async def churning(history, process):
    """Yields, for each collection, how long it took and how many op records it left in the refs."""
    world, collections, is_over = history.world, [], False

    async def churn():
        for number in count():
            await history.branch(f"job{number}", "main")
            await history.add(f"job{number}", {f"r{number}": number})
            if number >= 20:
                await history.delete(f"job{number - 20}")
            await asyncio.sleep(5)
            if is_over:
                return

    async def collect_often():
        collector = Collector(process.engine)
        while not is_over:
            await asyncio.sleep(60)
            began = world.loop.now
            await collector.round()
            await collect(process)
            collections.append((world.loop.now - began, len(world.refs.under(records.OP))))

    await history.branch("main")
    running = [asyncio.create_task(each) for each in (churn(), collect_often())]
    await asyncio.sleep(120)
    try:
        yield collections
    finally:
        is_over = True
        await asyncio.gather(*running)


def back_up_beside_deletes(put_seconds):
    async def story(world):
        world.refs = OrderedRefs()
        process, folder = await world.start(), beside(world, FolderRefs)
        history, runner = History(world, [process]), Process(folder)
        runner.before_call = lambda method, *_: asyncio.sleep(put_seconds * (method == "put"))
        async with churning(history, process) as collections:
            told = set(history.told)
            assert (await back_up(lambda: process, folder, runner)).objects
        assert not world.refs.under(keys.HOLD)
        await verify(history, folder, told)
        return collections

    return simulate(0, story, FEW_PASSES)


def test_one_that_keeps_up_ends():
    back_up_beside_deletes(2)


def test_one_that_is_slower_than_the_writers_ends_and_holds_up_no_collection():
    collections = back_up_beside_deletes(20)
    assert len(collections) > 20
    assert all(seconds < 15 and op_records < 200 for seconds, op_records in collections)


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="it cannot tell the collector of itself")
def test_so_does_one_that_may_not_write_to_the_store(monkeypatch):
    async def refuse(*_):
        raise Unauthorized("this process has no right to write")

    monkeypatch.setattr(retention, "renew_hold", refuse)
    back_up_beside_deletes(20)


@pytest.mark.parametrize("ending", ["given up", "silent"])
def test_a_hold_keeps_only_its_own_instant_and_only_while_it_lasts(ending):
    async def story(world):
        history = History(world, [process := await world.start()])
        for name in "main", "early":
            await history.branch(name)
            await history.add(name, {name: 0})
        epoch, held = (await collect(process)).epoch, set(world.objects.stored)

        async def renew():
            while True:
                await process.request(protocol.HoldObjects("0" * 16, epoch))
                await asyncio.sleep(2)

        renewing = asyncio.create_task(renew())
        await history.branch("late")
        await history.add("late", {"late": 0})
        for name in "early", "late":
            await history.delete(name)
        later = {name for name in world.objects.stored if epoch_of(name) > epoch}
        assert (await collect(process)).kept_for_backup
        assert held <= set(world.objects.stored) and later - set(world.objects.stored)
        await asyncio.sleep(600)
        last = world.refs.get(keys.FULL_REPORT)
        await full.collect_if_due(process.engine)
        assert world.refs.get(keys.FULL_REPORT) == last

        renewing.cancel()
        if ending == "given up":
            await process.request(protocol.HoldObjects("0" * 16, 0))
        else:
            await Collector(process.engine).round()
        await full.collect_if_due(process.engine)
        assert held - set(world.objects.stored) and not world.refs.under(keys.WITHHELD)
        checked = await check.check(process.engine)
        assert not (checked.findings or checked.orphaned)

    simulate(0, story)
