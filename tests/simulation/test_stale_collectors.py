"""A founder runs a stale store from an old disk. What is garbage there may be pinned in the true one."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace
from replica_world import Peers, simulate
from test_traps_of_moves import filled

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.live import MemorySource
from hedgerow.cluster.replicas.repair.making import Maker
from hedgerow.cluster.replicas.repair.placing import Placer
from hedgerow.cluster.replicas.store import ReplicatedObjects
from hedgerow.errors import Unavailable


class Parted(Exception):
    """A real process ends as soon as it hears from the true journal."""


@pytest.mark.parametrize("hears_of_the_true_map", [False, True])
def test_its_deletions_reach_no_machine_of_the_true_store(hears_of_the_true_map):
    async def part(_):
        raise Parted

    async def story(world):
        storm = await filled(world)
        await world.machines["b"].objects.put_mark("mark")
        stale = Peers(world, world.machines["a"])
        stale.live.source = MemorySource(world.map)
        world.stored.map = changes.with_voters(world.map, world.map.voters, term=7)
        await asyncio.sleep(3)
        if hears_of_the_true_map:
            stale.live.offer(world.map)
            stale.live.source.read = part
        with suppress(Parted, Unavailable):
            await ReplicatedObjects(stale).delete(list(storm.acknowledged))
        with suppress(Parted, Unavailable):
            await ReplicatedObjects(stale).delete_marks(["mark"])
        ahead = replace(world.map, version=99, voters_term=0)
        await Placer(stale, Maker(world.machines["a"].disk, stale))._drop(
            ahead, {"b": list(storm.acknowledged)}
        )
        await asyncio.sleep(1)
        storm.check()
        assert world.machines["b"].held() == storm.acknowledged.keys()
        assert await world.machines["b"].objects.marks() == ["mark"]

    simulate(0, "a b c", story)
