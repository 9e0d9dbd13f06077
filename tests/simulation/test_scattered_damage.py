"""More than a minority of an object's fragments are damaged, each in another place. No promise covers that."""

import asyncio

import pytest
from replica_storm import spoil
from replica_world import simulate

from hedgerow.storage.objects import Damaged, object_name


@pytest.mark.xfail(strict=True, raises=Damaged, reason="a fragment has one checksum")
def test_the_object_is_pieced_together():
    async def story(world):
        await world.start()
        objects, data = world.machines["a"].objects, world.random.randbytes(100_000)
        await objects.put(name := object_name(1, data), data)
        await asyncio.sleep(1)
        held = [(it, key) for it in world.machines.values() for key in it.held_keys()]
        for at, (machine, key) in enumerate(held[:3], 1):
            spoil(machine, key, bytes(await machine.disk.objects.get(key))[10_000 * at :][:100])
        assert await objects.get(name) == data

    simulate(0, "a b c d e", story, is_coded=True)
