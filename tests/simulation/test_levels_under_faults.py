"""Under a fault that lasts and a steady load, the storage nodes' calls, tasks and live bytes stay level."""

import asyncio
from contextlib import suppress
from functools import partial

import pytest
from levels import level
from replica_world import SMALL_PIECES, Machine, Peers, World, simulate

from hedgerow.cluster.replicas.repair import mover
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import object_name

PAYLOAD_BYTES, FOR_EVER = 50_000, 10_000


async def fill(world, machine):
    machine.capacity_bytes = 1


async def cut_off(world, machine):
    machine.cut_until = FOR_EVER


async def pause(world, machine):
    machine.paused_until = FOR_EVER


async def kill(world, machine):
    await machine.crash()


async def kill_and_empty_another(world, machine):
    await machine.crash()
    await (other := world.machines["b"]).crash()
    other.lose_disk(to_old=False)
    other.start()


async def kill_most(world, machine):
    for other in list(world.machines.values())[1:]:
        await other.crash()


def in_a_move(fault):
    async def strike(world, _):
        await world.add("x y")
        await fault(world, world.machines["x"])

    return strike


FAULTS = {it.__name__: it for it in (fill, cut_off, pause, kill, kill_and_empty_another, kill_most)}
FAULTS |= {f"{it.__name__} in a move": in_a_move(it) for it in (fill, kill)}


async def use(world, machine):
    async def put_and_get():
        name = object_name(1 + int(world.loop.now) // 30, data := world.random.randbytes(PAYLOAD_BYTES))
        with suppress(Unavailable):
            await machine.objects.put(name, data)
            world.published[name] = data
        with suppress(Unavailable):
            name, data = world.random.choice(list(world.published.items()))
            assert await machine.objects.get(name) == data

    while True:
        machine.spawn(put_and_get())
        await asyncio.sleep(2)


@pytest.mark.parametrize(
    ("fault", "names"), [*((it, "a b c") for it in FAULTS), *((it, "a b c d e") for it in ("fill", "kill"))]
)
def test_nothing_piles_up(fault, names):
    calls, start = [0], Peers.start

    def counted(*arguments):
        calls[0] += 1
        return start(*arguments)

    async def story(world):
        def held():
            return [(it.handlers, it.objects) for it in world.machines.values()]

        measure = partial(
            level, 30, lambda: calls[0], held, (World, Machine), lambda it: it not in world._tasks
        )
        await world.start()
        world.spawn(use(world, world.machines["a"]))
        await asyncio.sleep(20)
        await FAULTS[fault](world, world.machines["c"])
        await asyncio.sleep(30)
        early = await measure()
        await asyncio.sleep(90)
        late = await measure()
        assert late.calls <= 1.25 * early.calls and late.calls / 30 / len(world.machines) < 20
        assert late.tasks <= early.tasks + 10
        assert late.live_bytes - early.live_bytes < 10 * PAYLOAD_BYTES  # Sixty were put.

    settings = (Peers, "start", counted), (mover, "POLL_SECONDS", 2), *SMALL_PIECES
    simulate(0, names, story, settings, is_coded=len(names) > 5)
