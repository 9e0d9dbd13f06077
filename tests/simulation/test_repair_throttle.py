"""Repair gives way to the index on a machine that lacks processors, and only there."""

import asyncio

import pytest
from replica_world import Peers, simulate

from hedgerow.cluster.replicas import throttle
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("is_starved", [False, True])
def test_repair_slows_down_for_the_index_but_never_stops(is_starved):
    times = iter([[0, 0], [10, 100 * is_starved]])

    async def story(world):
        await world.start()
        a, b = world.machines.values()
        with throttle.hurrying(b.node):
            await a.disk.objects.put_new({(name := object_name(1, b"data")): b"data"})
        await asyncio.sleep(15)
        assert (name in b.held()) != is_starved
        await world.until(lambda: name in b.held(), 30)

    settings = {"_times": times.__next__, "_FRESH_SECONDS": 3600}
    simulate(0, "a b", story, [(throttle, *it) for it in settings.items()])


@pytest.mark.parametrize("emptied", ["e", "de"])
def test_a_refill_does_not_give_way_while_no_further_failure_is_allowed(emptied):
    async def story(world):
        await world.start()
        for number in range(20):
            await world.machines["a"].objects.put(object_name(1, data := bytes([number])), data)
        for machine in (machines := [world.machines[id] for id in emptied]):
            await machine.crash()
            machine.lose_disk(to_old=False)
        world.patch(throttle, "_is_hurried", lambda node: True)
        for machine in machines:
            machine.start()
        await asyncio.sleep(10)
        assert [it.is_whole() for it in machines] == ([False] if emptied == "e" else [True, True])

    simulate(0, "a b c d e", story)


def test_even_that_refill_pauses_for_a_share_of_the_index_but_never_stops():
    async def story(world):
        await world.start()
        for number in range(20):
            await world.machines["a"].objects.put(object_name(1, data := bytes([number])), data)
        for machine in (machines := [world.machines[id] for id in "de"]):
            await machine.crash()
            machine.lose_disk(to_old=False)
            machine.start()
        await asyncio.sleep(0.1)
        await throttle.MAKE_WAY.each(Peers(world, world.machines["a"]), [it.node for it in machines], None)
        await asyncio.sleep(10)
        assert not any(it.is_whole() for it in machines)
        await world.until(lambda: all(it.is_whole() for it in machines), 60)

    simulate(0, "a b c d e", story, [(throttle, "_WAY_SECONDS", 3600)])
