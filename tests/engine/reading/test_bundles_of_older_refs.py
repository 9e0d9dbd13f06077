"""Older refs list bundles that the newer have merged and freed."""

import asyncio

import pyarrow as pa
from history import History, collect
from world import simulate

from hedgerow.collect import check, keys
from hedgerow.engine import identity
from hedgerow.engine.reading import bundler
from hedgerow.format import records
from hedgerow.format.bundle import BundleList
from hedgerow.service import messages


def test_accepted_refs_forget_only_the_freed_ones():
    async def story(world):
        history = History(world, [process := await world.start()])
        ids = [f"s{number}" for number in range(100)]

        async def attach(numbers):
            for number in numbers:
                await history.attach("main", {ids[number]: number})
                await asyncio.sleep(0.1)
                await bundler.Bundler(process.engine, "test").round()

        async def listed():
            return set((await keys.load(process.engine.refs, records.BUNDLE + "p", BundleList()))[0].objects)

        await history.branch("main")
        await history.add("main", dict.fromkeys(ids, 0))
        await attach(range(72))
        older, parts = dict(world.refs.entries), await listed()
        await attach(range(72, 84))
        for _ in range(2):
            await collect(process)
        assert (sound := parts & world.objects.stored.keys()) and parts - sound
        await identity.stamp(process.engine.refs, process.engine.objects, process.engine.store)
        world.refs.entries = older
        assert await (await world.start()).request(messages.AcceptRefs())
        process = await world.start()
        assert not (await check.check(process.engine)).findings
        assert await listed() == sound
        head = (await process.request(messages.Describe("main"))).id
        found = await process.request(messages.Get(head, ["p/k"]), pa.table({"id": ids}))
        assert found["p/k"].to_pylist() == [*range(72), *[None] * 28]

    simulate(0, story, [(bundler, "FAN_IN", 4)])
