"""More than a minority of an object's copies or fragments are damaged, each in another place."""

import asyncio

import pytest
from replica_storm import spoil
from replica_world import simulate

from hedgerow.storage.objects import Damaged, object_name


async def damaged_object(world, places):
    await world.start()
    data = world.random.randbytes(100_000)
    await world.machines["a"].objects.put(name := object_name(1, data), data)
    await asyncio.sleep(1)
    held = [(it, key) for it in world.machines.values() for key in it.held_keys()]
    for place, (machine, key) in zip(places, held, strict=False):
        spoil(machine, key, bytes(await machine.disk.objects.get(key))[place:][:100])
    return name, data


@pytest.mark.parametrize(("names", "count"), [("a b c d e", 3), ("a b c d e", 4), ("a b c", 3)])
def test_the_object_is_pieced_together_and_then_mended(names, count):
    async def story(world):
        name, data = await damaged_object(world, [5_000 * at for at in range(1, count + 1)])
        objects = world.machines["a"].objects
        assert await objects.get(name) == data
        await asyncio.sleep(30)
        copies = (await objects.verify_copies([name]))[name]
        assert copies.is_covered and not copies.damaged and not copies.missing

    simulate(0, names, story, is_coded=True)


def test_damage_in_one_place_is_still_called_so():
    async def story(world):
        name, _ = await damaged_object(world, [5_000] * 3)
        with pytest.raises(Damaged):
            await world.machines["a"].objects.get(name)

    simulate(0, "a b c d e", story, is_coded=True)
