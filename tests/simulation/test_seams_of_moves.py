"""Moves beside what the map and the collector know."""

import asyncio

import pytest
from msgspec.structs import replace
from replica_world import SMALL_PIECES, simulate
from test_restarts import restart
from test_traps_of_moves import FIVE, filled

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.first import machine_of
from hedgerow.cluster.replicas.repair import mover
from hedgerow.cluster.replicas.repair.messages import GIVE
from hedgerow.storage.coding.keys import held_of


@pytest.mark.parametrize(("seed", "is_retired"), [(2, False), (4, True)])
def test_a_later_move_takes_away_nothing_that_a_dead_machine_could_complete(seed, is_retired):
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        leaving, dead, *robbed = (world.machines[it.id] for it in world.placement.owners(name, 2))
        await dead.crash()
        world.watch = lambda: None
        for machine in robbed:
            machine.disk.objects.remove(list(machine.held_keys()))
        world.change(changes.marked, dead.node.id, is_dead=True)
        await world.until(world.has_moved, 60)
        await world.add("f")
        world.retire(leaving.node.id)
        await asyncio.sleep(20)
        if is_retired:
            world.retire(dead.node.id)
        else:
            world.change(changes.marked, dead.node.id, is_dead=False)
        await asyncio.sleep(20)  # It was back only for a moment.
        dead.start()
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await dead.objects.get(name) == data

    simulate(seed, FIVE, story, SMALL_PIECES, is_coded=True)


def test_a_move_does_not_pass_a_pack_that_is_stored_and_about_to_stop_riding():
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        world.riding.add(name)
        b = world.make_machine("b")
        world.change(changes.reshaped, [machine_of(b.node)], ["a"])
        b.start()
        handlers, b.handlers = b.handlers, b.handlers | GIVE.served_by(lambda _: asyncio.sleep(0, False))
        await asyncio.sleep(20)
        world.riding.clear()
        b.handlers = handlers
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await b.objects.get(name) == data

    simulate(0, "a", story)


def test_a_machine_catches_up_while_the_zones_of_an_earlier_release_are_parted():
    async def story(world):
        storm = await filled(world, 0)
        world.watch = lambda: None
        world.stored.map = replace(world.map, zones_are_declared=False)
        world.change(changes.reshaped)
        await asyncio.sleep(3)
        for _ in range(20):
            await storm.put(world.machines["a"])
        await restart(a := world.machines["a"], lambda: a.lose_disk(to_old=False))
        assert max(held_of(key).number for key in a.held_keys()) < 6
        assert not a.disk.wanted()

    simulate(0, "a a2 b b2 c c2", story, [*SMALL_PIECES, (mover.Mover, "run", lambda *_: asyncio.sleep(0))])
