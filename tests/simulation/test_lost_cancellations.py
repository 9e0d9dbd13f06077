"""A task that is cancelled just as one of its calls fails sees only the failure. The keeper must end it even so."""

import asyncio
from contextlib import suppress

import pytest
from replica_world import Peers, simulate

from hedgerow.cluster.replicas.repair.following import Follower
from hedgerow.cluster.replicas.repair.keeper import Keeper
from hedgerow.cluster.replicas.repair.mover import Mover
from hedgerow.errors import Unavailable


def fail_as_cancelled(world, kind, step):
    """Gives the task that next takes the step, and waits there."""
    caught, real = world.loop.create_future(), getattr(kind, step)

    async def take(*arguments):
        if caught.done():
            return await real(*arguments)
        caught.set_result(asyncio.current_task())
        try:
            await asyncio.Event().wait()
        finally:
            raise Unavailable("a call failed in the same turn of the loop")

    world.patch(kind, step, take)
    return caught


@pytest.mark.parametrize(("kind", "step"), [(Follower, "_take_page"), (Mover, "_tidy"), (Keeper, "_scan")])
def test_a_keeper_that_is_cancelled_once_ends(kind, step):
    async def story(world):
        await world.start()
        caught = await fail_as_cancelled(world, kind, step)
        for machine in world.machines.values():
            await machine.crash()
        await asyncio.sleep(10)
        assert caught.done()
        assert "keep" not in {task.get_coro().__name__ for task in asyncio.all_tasks()}

    simulate(0, "a b c", story)


def test_no_follower_of_the_old_machines_outlasts_a_change():
    async def story(world):
        await world.start()
        caught = await fail_as_cancelled(world, Follower, "_take_page")
        await world.add("d")
        await world.until(lambda: world.has_moved() and caught.done())

    simulate(0, "a b c", story)


def test_a_job_of_the_old_map_gives_way_to_that_of_the_new():
    async def story(world):
        async def job(count):
            begun.append(count)
            with suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            await asyncio.Event().wait()

        await world.start()
        begun, live = [], Peers(world, world.machines["a"]).live
        world.spawn(live.run_with(lambda: len(live.nodes), job))
        await world.until(lambda: begun)
        await world.add("d")
        await live.fresh()
        await world.until(lambda: begun == [3, 4])

    simulate(0, "a b c", story)
