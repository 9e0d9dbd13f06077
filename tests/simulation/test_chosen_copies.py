"""Where writers who choose their names put the bytes."""

import asyncio

import pytest
from replica_world import simulate

from hedgerow.cluster.replicas.disk import Disk
from hedgerow.storage.naming import named

NINE = "a1 a2 a3 b1 b2 b3 c1 c2 c3"
FIVE = "a b c d e"
SIZE = 40_000


async def write(world, writers, seconds, workers=1):
    """The names that were stored. Each worker puts one after another."""
    names, end = [], world.loop.now + seconds

    async def work(machine):
        while world.loop.now < end:
            name, data = named(machine.objects, 1, [world.random.randbytes(8), bytes(SIZE)])
            await machine.objects.put(name, data)
            names.append(name)

    await asyncio.gather(*(work(world.machines[name]) for name in writers for _ in range(workers)))
    return names


async def start(world, bytes_a_second=1e6):
    for machine in world.machines.values():
        machine.bytes_a_second = bytes_a_second
    await world.start()


@pytest.mark.parametrize("layout", [NINE, FIVE])
def test_a_writer_keeps_a_copy_and_no_copy_travels_twice(layout):
    async def story(world):
        await start(world)
        names = await write(world, layout.split(), 4)
        await asyncio.sleep(6)
        machines = world.machines.values()
        assert sum(machine.received["put"] for machine in machines) < 2.15 * SIZE * len(names)
        assert not any({"fetch", "read"} & set(machine.received) for machine in machines)

    simulate(0, layout, story)


@pytest.mark.parametrize("layout", [NINE, FIVE])
@pytest.mark.parametrize("fault", ["slow", "paused", "dead"])
def test_one_machine_in_trouble_costs_no_more_than_its_share(layout, fault):
    *writers, last = layout.split()

    async def story(world):
        await start(world)
        before = len(await write(world, writers, 4))
        if fault == "slow":
            world.machines[last].bytes_a_second /= 10
        elif fault == "paused":
            world.machines[last].paused_until = world.loop.now + 100
        else:
            await world.machines[last].crash()
        assert len(await write(world, writers, 4)) > 0.7 * before

    simulate(0, layout, story)


@pytest.mark.parametrize("layout", [NINE, FIVE])
@pytest.mark.parametrize("heeds_room", [True, False])
def test_disks_fill_evenly_though_one_machine_takes_every_write(layout, heeds_room):
    def stored(disk):
        return sum(log.stat().st_size for log in disk.objects.path.glob("*/log"))

    async def story(world):
        await start(world, 4e6)
        await write(world, layout.split()[:1], 5, workers=2)
        sizes = [stored(machine.disk) for machine in world.machines.values()]
        assert (max(sizes) < 1.25 * min(sizes)) == heeds_room

    share = (lambda disk: 1 - stored(disk) / 30e6) if heeds_room else (lambda disk: 0.5)
    simulate(0, layout, story, [(Disk, "free_share", share)])
