"""Repair gives way to the index on a machine that lacks processors, and only there."""

import asyncio

import pytest
from replica_world import simulate

from hedgerow.cluster.replicas import haste
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("is_starved", [False, True])
def test_repair_slows_down_for_the_index_but_never_stops(is_starved):
    times = iter([[0, 0], [10, 100 * is_starved]])

    async def story(world):
        await world.start()
        a, b = world.machines.values()
        with haste.hurrying(b.node):
            await a.disk.objects.put_new({(name := object_name(1, b"data")): b"data"})
        await asyncio.sleep(15)
        assert (name in b.held()) != is_starved
        await world.until(lambda: name in b.held(), 30)

    settings = {"_times": times.__next__, "_FRESH_SECONDS": 3600}
    simulate(0, "a b", story, [(haste, *it) for it in settings.items()])
