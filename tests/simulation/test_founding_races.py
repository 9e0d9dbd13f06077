"""Processes found and stamp stores at the same time, while calls are lost, late and slow."""

import asyncio
from contextlib import suppress

import pytest
from world import MemoryObjects, MemoryRefs, Process, _Link, simulate

from hedgerow.engine import identity
from hedgerow.errors import Unavailable, WrongStore


async def open_and_stamp(world, refs, objects, stamps=1):
    """What the process last found, or None if it was refused."""
    process = Process(world)
    links = _Link(process, refs), _Link(process, objects)
    while True:
        try:
            store = (await identity.open_store(*links)).store
            for _ in range(stamps):
                with suppress(Unavailable):
                    await identity.stamp(*links, store)
            return await identity.survey(*links, store)
        except Unavailable:
            pass
        except WrongStore:
            return None


@pytest.mark.parametrize("seed", range(40))
def test_the_processes_of_one_store_raise_no_alarm(seed):
    async def story(world):
        world.loss = 0.1
        found = await asyncio.gather(
            *(open_and_stamp(world, world.refs, world.objects, 30) for _ in range(5))
        )
        assert len({each.identity.store.id for each in found}) == 1
        assert {(each.kept, each.is_torn) for each in found} == {("", False)}

    simulate(seed, story)


@pytest.mark.parametrize("seed", range(40))
def test_of_two_clusters_with_one_set_of_refs_exactly_one_serves(seed):
    async def story(world):
        world.loss = 0.1
        disks = [world.objects, MemoryObjects()] * 2
        found = await asyncio.gather(*(open_and_stamp(world, world.refs, each) for each in disks))
        assert [bool(each) for each in found] in ([True, False] * 2, [False, True] * 2)

    simulate(seed, story)


@pytest.mark.parametrize("seed", range(40))
def test_of_two_clusters_with_one_bucket_neither_may_delete_if_both_serve(seed):
    async def story(world):
        world.loss = 0.1
        both = world.refs, MemoryRefs()
        await asyncio.gather(*(open_and_stamp(world, each, world.objects) for each in both))
        world.loss = 0
        found = [await open_and_stamp(world, each, world.objects) for each in both]
        assert any(found)
        assert not all(found) or all(each.kept for each in found)

    simulate(seed, story)
