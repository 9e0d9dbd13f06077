"""A busy front's puts share their calls, and each still has its own outcome."""

import asyncio
import os
from collections import Counter
from functools import partial
from statistics import median

import pytest
from replica_storm import Storm
from replica_world import SMALL_PIECES, simulate
from test_coded_objects import FIFTEEN, FIVE, NINE, without_repair

from hedgerow.cluster.replicas import rounds, writing
from hedgerow.cluster.replicas.messages import PUT, SKIM
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import object_name
from hedgerow.storage.urgency import putting_in_background, putting_urgently
from hedgerow.util.tasks import pace

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 2))


def count_calls(world, method):
    calls = Counter()

    def counted(id, handler, body):
        calls[id] += 1
        return handler(body)

    for id, machine in world.machines.items():
        machine.handlers[method.name] = partial(counted, id, machine.handlers[method.name])
    return calls


async def put(world, after_seconds=0.0):
    """How long it took."""
    await asyncio.sleep(after_seconds)
    data, began = world.random.randbytes(3000), world.loop.now
    await world.machines["a"].objects.put(name := object_name(1, data), data)
    world.published[name] = data
    return world.loop.now - began


@pytest.mark.parametrize(("crowd", "most_calls", "usual_seconds"), [(30, 25, 0.02), (1000, 12, 0.04)])
def test_a_crowds_puts_share_calls_and_wait_little(crowd, most_calls, usual_seconds):
    async def story(world):
        await world.start()
        world.patch(pace, "quick", crowd)
        calls = count_calls(world, PUT)
        took = await asyncio.gather(*(put(world, number / 500) for number in range(200)))
        assert 0 < max(calls.values()) <= most_calls
        assert median(took) < usual_seconds and max(took) < 9 * rounds.SECONDS_A_HOLDER
        for name, data in world.published.items():
            assert await world.machines["b"].objects.get(name) == data

    without_repair(0, NINE, story)


def test_a_lone_writer_waits_for_no_round_among_a_crowd_of_readers():
    async def story(world):
        await world.start()
        world.patch(pace, "quick", 1000)
        assert max([await put(world) for _ in range(30)]) < 0.02

    without_repair(0, NINE, story)


def test_an_urgent_put_takes_its_round_along_at_once():
    async def story(world):
        await world.start()
        world.patch(pace, "quick", 1000)
        await asyncio.gather(put(world), put(world))
        waiting = asyncio.ensure_future(put(world))
        await asyncio.sleep(0.05)
        assert not waiting.done()
        with putting_urgently():
            assert await put(world) < 0.02
        assert await waiting < 0.07

    without_repair(0, NINE, story)


def test_background_puts_wait_for_their_round_however_many_they_are():
    async def story(world):
        await world.start()
        world.patch(pace, "quick", 1000)
        await asyncio.gather(put(world), put(world))
        with putting_in_background():
            took = await asyncio.gather(*(put(world) for _ in range(2 * rounds.ENOUGH_PUTS)))
        assert 0.1 < min(took) <= max(took) < 0.2

    without_repair(0, NINE, story)


def test_a_put_of_wrong_bytes_or_one_that_is_cancelled_spoils_no_other_of_its_round():
    async def story(world):
        await world.start()
        wrong = world.machines["a"].objects.put(name := object_name(1, b"right"), b"wrong")
        puts = list(map(asyncio.ensure_future, [wrong, *(put(world) for _ in range(5))]))
        await asyncio.sleep(0)
        puts[1].cancel()
        outcomes = await asyncio.gather(*puts, return_exceptions=True)
        assert list(map(type, outcomes)) == [Unavailable, asyncio.CancelledError, *[float] * 4]
        assert not any(name in it.held() for id, it in world.machines.items() if id != "a")

    without_repair(0, FIVE, story)


def test_a_fragment_whose_key_was_damaged_on_its_way_does_not_count():
    async def story(world):
        def garbled(handler, body):
            return handler(bytes(body).replace(name.encode(), other.encode()))

        await world.start()
        name, other = object_name(1, data := world.random.randbytes(3000)), object_name(1, b"other")
        for machine in world.machines.values():
            machine.handlers[PUT.name] = partial(garbled, machine.handlers[PUT.name])
        with pytest.raises(Unavailable):
            await world.machines["a"].objects.put(name, data)

    without_repair(0, FIVE, story)


def test_the_puts_of_a_slow_round_are_confirmed_together():
    async def story(world):
        await world.start()
        calls = count_calls(world, SKIM)
        for machine in world.machines.values():
            machine.puts_wait_until = world.loop.now + 2 * writing.RESTART_SECONDS
        await asyncio.gather(*(put(world) for _ in range(100)))
        assert 0 < max(calls.values()) <= 10

    without_repair(0, FIVE, story)


@pytest.mark.parametrize("paused", [1, 2, 7])
@pytest.mark.parametrize("has_haste", [True, False])
def test_no_put_beside_paused_holders_takes_a_second(paused, has_haste):
    async def story(world):
        await world.start()
        world.patch(pace, "quick", 1000)
        world.patch(writing, "HASTY_BURST_BYTES", writing.HASTY_BURST_BYTES * has_haste)
        puts = asyncio.gather(*(put(world, number / 50) for number in range(150)))
        await asyncio.sleep(0.5)
        for machine in list(world.machines.values())[-paused:]:
            machine.paused_until = world.loop.now + 100
        assert max(await puts) < 1
        for name, data in world.published.items():
            assert await world.machines["b"].objects.get(name) == data

    without_repair(0, FIFTEEN, story)


class StormOfRounds(Storm):
    def use(self, machine):
        super().use(machine)
        for _ in range(self.random.randrange(4) if machine.handlers else 0):
            machine.spawn(self.put_soon(machine))

    async def put_soon(self, machine):
        await asyncio.sleep(self.random.uniform(0, 0.3))
        await self.try_put(machine)


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("layout", ["a b c", FIVE, "a1 a2 b c d1 d2 e"])
def test_no_object_of_a_round_is_lost_or_denied_in_a_storm(layout, seed):
    long_rounds = [(pace, "quick", 100), (rounds, "SECONDS_A_HOLDER", 1), (rounds, "COMPANY_SECONDS", 100)]
    story = lambda world: StormOfRounds(world, sizes=(40, 400)).run(20)  # noqa: E731
    simulate(seed, layout, story, SMALL_PIECES + long_rounds, is_coded=True)
