"""Under a fault that lasts and steady questions, the index's calls, tasks and live bytes stay level."""

import asyncio
from contextlib import suppress
from contextvars import Context
from functools import partial

import pytest
from index_world import Network, simulator
from levels import level

from hedgerow.errors import Unavailable

simulate = pytest.fixture(simulator, name="simulate")


async def over_a_wire(call, *arguments):
    """The two ends share no context and no traceback."""
    try:
        return await asyncio.create_task(call(*arguments), context=Context())
    except Unavailable as error:
        told = type(error)(str(error))
    raise told


def kill_a_holder(network):
    network.kill("a0")


def kill_all_holders(network):
    for name in list(network.servers):
        network.kill(name)


def make_the_log_unreadable(network):
    async def fail(*_):
        network.fetches += 1
        await asyncio.sleep(0.5)
        raise Unavailable("no answer")

    network.packed_claims = network.is_lost = fail
    network.boot()


def make_the_log_hang(network):
    async def hang(*_):
        network.fetches += 1
        await asyncio.sleep(10_000)

    network.packed_claims = hang
    network.boot()


@pytest.mark.parametrize(
    "fault", [kill_a_holder, kill_all_holders, make_the_log_unreadable, make_the_log_hang]
)
def test_nothing_piles_up(simulate, fault):
    async def story(network):
        async def ask():
            with suppress(Unavailable):
                await front.probe(claims, number)

        async def keep_asking():
            while True:
                network.run(ask())
                await asyncio.sleep(0.5)

        def calls():
            return network.sent.total() + network.fetches

        network.call = partial(over_a_wire, network.call)
        measure = partial(level, 30, calls, lambda: [front, network.servers], [Network])
        await network.work([front := network.front()], writes=10)
        number, claims = await network.write(front, list(range(200)))
        network.run(keep_asking())
        fault(network)
        await asyncio.sleep(150)
        early = await measure()
        await asyncio.sleep(170)
        late = await measure()
        assert late.calls <= 1.25 * early.calls and late.tasks <= early.tasks + 10
        assert late.live_bytes - early.live_bytes < 100_000

    simulate(story, zones=(1, 1, 1))
