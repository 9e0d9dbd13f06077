"""A full collection that was overtaken leaves its successor's lease alone."""

import asyncio

import pytest
from history import History, collect
from world import simulate

from hedgerow.collect import keys
from hedgerow.engine.coordination.lease import LAPSE_SECONDS

TAKEN = keys.FULL, keys.FULL_LEASE
"""Only the start of a collection writes both."""


async def until(check):
    while not check():
        await asyncio.sleep(0.001)


async def overtake(world):
    """Pause one collection until a second has taken over. Returns the processes and their tasks."""
    first, second = await world.start(), await world.start()
    history = History(world, [first])
    await history.branch("main")
    for step in range(20):
        await history.add("main", {f"m{step}": step})
    await history.branch("dropped", "main")
    await history.add("dropped", {"d": 1})
    await history.delete("dropped")
    awake = asyncio.Event()
    tasks = [asyncio.create_task(collect(first))]
    await until(lambda: keys.FULL in world.refs.entries)
    owner = world.refs.entries[keys.FULL]
    await asyncio.sleep(world.random.uniform(0.02, 0.2))
    first.before_call = lambda *_: awake.wait()
    tasks.append(asyncio.create_task(collect(second)))
    await until(lambda: world.refs.entries[keys.FULL] != owner)
    await asyncio.sleep(world.random.uniform(0, 0.1))
    awake.set()
    return history, (first, second), tasks


@pytest.mark.parametrize("seed", range(10))
def test_it_waits_for_its_successor(seed):
    async def story(world):
        history, processes, tasks = await overtake(world)
        takeovers = []

        async def note(method, *args):
            if method == "commit" and all(args[1].get(key) is not None for key in TAKEN):
                takeovers.append(args)

        for process in processes:
            process.before_call = note
        await asyncio.wait_for(asyncio.gather(*tasks), 10 * LAPSE_SECONDS)
        assert not takeovers
        assert not world.refs.under(keys.FULL_LEASE)
        await history.verify()

    simulate(seed, story)


def test_it_does_not_keep_a_dead_successor_alive():
    async def story(world):
        _, (first, second), tasks = await overtake(world)
        second.alive = False

        async def read_slowly(method, *_):
            await asyncio.sleep(0 if method == "commit" else 100)

        first.before_call = read_slowly
        await asyncio.sleep(1)
        lease = world.refs.entries[keys.FULL_LEASE]
        await asyncio.sleep(LAPSE_SECONDS)
        assert world.refs.entries[keys.FULL_LEASE] == lease
        first.before_call = None
        await asyncio.gather(*tasks, return_exceptions=True)
        assert keys.FULL not in world.refs.entries

    simulate(0, story)
