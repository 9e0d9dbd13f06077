"""The refs are put back, while all is stopped, to just before a write whose pack still rode in them."""

import asyncio
from dataclasses import replace

import pyarrow as pa
from history import History, collect
from world import simulate

from hedgerow.collect import check, routine, sparing
from hedgerow.format import records
from hedgerow.service import messages


async def lose_the_last_write(world):
    """Returns a process that has started on the older refs, the newer refs, and the write's object."""
    history = History(world, [await world.start()])
    await history.branch("main")
    await history.add("main", {"a": 0})
    older, stored, marks = dict(world.refs.entries), set(world.objects.stored), world.objects.marks()
    await history.add("main", {"b": 0})
    [lost] = set(world.objects.stored) - stored  # The segment is the only sign.
    assert world.objects.marks() == marks and world.refs.under(records.PACK)
    newer, world.refs.entries = world.refs.entries, older
    await asyncio.sleep(10)
    started, process = world.loop.now, await world.start()

    async def uptime():
        return world.loop.now - started

    process.engine = replace(process.engine, uptime=uptime)
    return process, newer, lost


def test_the_write_outlasts_collections_and_comes_back_with_the_newer_refs():
    async def story(world):
        process, newer, lost = await lose_the_last_write(world)
        for _ in range(4):
            await routine.Collector(process.engine).round()
        await collect(process)
        assert lost in world.objects.stored
        world.refs.entries = newer
        process = await world.start()
        head = records.ref_in(*world.refs.get(records.REF + "main")).head
        assert (await process.request(messages.Get(head, ["x"]), pa.table({"id": ["b"]}))).num_rows == 1
        assert (await check.check(process.engine)).findings == []

    simulate(0, story)


def test_it_is_collected_when_its_time_is_up():
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        await collect(process)
        assert lost in world.objects.stored
        await asyncio.sleep(1000)
        await collect(process)
        assert lost not in world.objects.stored

    simulate(0, story, [(sparing, "SPARED_SECONDS", 1000)])
