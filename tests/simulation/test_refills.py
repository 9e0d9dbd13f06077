"""Several empty disks are refilled at once."""

import asyncio

from replica_world import SMALL_PIECES, simulate
from test_coded_objects import NINE

from hedgerow.cluster.replicas import names
from hedgerow.cluster.replicas.messages import FETCH, READ
from hedgerow.storage.objects import object_name

OBJECTS, OBJECT_BYTES = 300, 8000


def bytes_read_to_refill(emptied):
    async def story(world):
        await world.start()
        for _ in range(OBJECTS):
            data = world.random.randbytes(OBJECT_BYTES)
            await world.machines["a"].objects.put(object_name(1, data), data)
        machines = [world.machines[id] for id in emptied]
        before = [it.held_keys() for it in machines]
        for machine in machines:
            await machine.crash()
            machine.lose_disk(to_old=False)
        for machine in machines:
            machine.start()
        await world.until(lambda: all(it.is_whole() for it in machines))
        assert [it.held_keys() for it in machines] == before
        assert sum(it.stored_bytes() for it in machines) < 1.25 * sum(map(len, before)) * OBJECT_BYTES / 4
        return sum(it.received.get(FETCH.name, 0) for it in world.machines.values())

    return simulate(0, NINE, story, [*SMALL_PIECES, (names, "BATCH_BYTES", OBJECT_BYTES // 4)], is_coded=True)


def test_an_object_is_read_about_once_for_all_who_lack_a_fragment():
    assert bytes_read_to_refill("fghi") < 1.6 * bytes_read_to_refill("i")


def test_reads_go_round_empty_disks_and_return_to_them_once_they_are_refilled():
    async def story(world):
        async def asked_of_the_empty():
            before = sum(it.received.get(READ.name, 0) for it in machines)
            for name, data in stored.items():
                assert await objects.get(name) == data
            return sum(it.received.get(READ.name, 0) for it in machines) - before

        await world.start()
        objects, machines = world.machines["a"].objects, [world.machines[id] for id in "fghi"]
        stored = {object_name(1, it): it for it in map(world.random.randbytes, [OBJECT_BYTES] * 100)}
        for name, data in stored.items():
            await objects.put(name, data)
        await asked_of_the_empty()
        usual, keep, world.keep = await asked_of_the_empty(), world.keep, lambda *_: asyncio.Event().wait()
        for machine in machines:
            await machine.crash()
            machine.lose_disk(to_old=False)
            machine.start()
        assert await asked_of_the_empty() < usual / 3
        world.keep = keep
        for machine in machines:
            await machine.crash()
            machine.start()
        await world.until(lambda: all(it.is_whole() for it in machines))
        await asyncio.sleep(3)
        assert await asked_of_the_empty() > 0.9 * usual

    simulate(0, NINE, story, SMALL_PIECES, is_coded=True)
