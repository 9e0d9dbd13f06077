"""No minority of clocks decides the time that a front gives to commits."""

import asyncio
import time
from datetime import UTC, datetime
from itertools import permutations
from unittest.mock import patch

import pytest
from world import START, simulate

from hedgerow.cluster.front.clock import Clock
from hedgerow.errors import Unavailable

HOURS = 3 * 3600
DEAD, SILENT = "dead", "silent"


def clock_of(world, errors):
    """The voters answer in their order. The list may be changed later."""

    def voter(at):
        async def tell():
            await asyncio.sleep(1000 if errors[at] == SILENT else 0.01 * at)
            if errors[at] == DEAD:
                raise Unavailable("it is down")
            return START + world.loop.now + errors[at]

        return tell

    return Clock(lambda: [voter(at) for at in range(len(errors))])


async def error_of(world, clock):
    return (await clock.now()).timestamp() - START - world.loop.now


@pytest.mark.parametrize("own", [0, HOURS, -HOURS])
@pytest.mark.parametrize(
    "errors",
    [
        (HOURS, 0, 0),
        (-HOURS, 0, 0),
        (0, 0, DEAD),
        (0, 0, SILENT),
        (HOURS, HOURS, 0, 0, 0),
        (HOURS, -HOURS, 0, 0, 0),
        (-HOURS, 0, 0, 0, DEAD),
        (HOURS, 0, 0, 0, SILENT),
    ],
)
def test_wrong_clocks_are_outvoted(own, errors):
    async def story(world):
        with patch.object(time, "time", lambda: START + world.loop.now + own):
            for order in dict.fromkeys(permutations(errors)):
                assert abs(await error_of(world, clock_of(world, order))) < 0.1

    simulate(0, story)


@pytest.mark.parametrize("error", [HOURS, -HOURS, -2.1])
@pytest.mark.parametrize("absent", [DEAD, SILENT])
@pytest.mark.parametrize("minority", [1, 2])
def test_a_new_front_gives_no_time_until_it_can_tell_which_clock_is_right(error, absent, minority):
    async def story(world):
        for order in dict.fromkeys(permutations([error] * minority + [0] + [absent] * minority)):
            clock = clock_of(world, errors := list(order))
            keeping = asyncio.create_task(clock.keep_forever())
            for _ in range(3):
                with pytest.raises(Unavailable, match="clocks of the nodes that answer differ"):
                    await clock.now()
                await asyncio.sleep(30)
            errors[:] = [0 if each == absent else each for each in errors]
            await asyncio.sleep(3)
            assert abs(await error_of(world, clock)) < 0.1
            keeping.cancel()

    simulate(0, story)


def test_clocks_that_agree_with_their_median_are_never_refused():
    async def story(world):
        for order in permutations([-0.95, 0, 0.95, DEAD, SILENT]):
            assert abs(await error_of(world, clock_of(world, order))) < 1

    simulate(0, story)


@pytest.mark.parametrize("clocks", [["time"], ["time", "monotonic"]])
def test_a_front_whose_clock_leaps_for_a_while_keeps_the_time(clocks):
    async def story(world):
        errors = [0, 0, 0]
        clock = clock_of(world, errors)
        keeping = asyncio.create_task(clock.keep_forever())
        right = {name: getattr(time, name) for name in clocks}
        for leap in 0, HOURS, 0:
            errors[0] = leap
            with patch.multiple(time, **{n: lambda n=n, by=leap: right[n]() + by for n in clocks}):
                for _ in range(20):
                    assert abs(await error_of(world, clock)) < 0.1
                    await asyncio.sleep(1)
        keeping.cancel()

    simulate(0, story)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("error", [HOURS, -HOURS])
def test_wrong_clocks_do_not_win_while_right_ones_are_down(size, error):
    async def story(world):
        minority = size // 2
        errors = [error] * minority + [0] * (size - minority)
        clock = clock_of(world, errors)
        keeping = asyncio.create_task(clock.keep_forever())
        await clock.now()
        errors[-minority:] = [DEAD] * minority
        for _ in range(20):
            await asyncio.sleep(7)
            assert abs(await error_of(world, clock)) < 0.1
        keeping.cancel()

    simulate(0, story)


def test_a_new_front_that_cannot_tell_which_clock_is_right_lets_no_expired_token_in():
    async def story(world):
        errors = [-HOURS, 0, DEAD]
        clock = clock_of(world, errors)
        keeping = asyncio.create_task(clock.keep_forever())
        long_past, past, future = (datetime.fromtimestamp(START + s, UTC) for s in (-2 * HOURS, -60, 60))
        assert long_past < await clock.now_against(long_past)
        assert await clock.now_against(future) < future
        with pytest.raises(Unavailable):
            await clock.now_against(past)
        errors[2] = 0
        await asyncio.sleep(2)
        assert past < await clock.now_against(past)
        keeping.cancel()

    simulate(0, story)


def test_a_front_needs_a_majority_once_and_then_waits_for_nobody():
    async def story(world):
        errors = [HOURS, DEAD, DEAD]
        clock = clock_of(world, errors)
        with pytest.raises(Unavailable):
            await clock.now()
        errors[:2] = 0, 0
        keeping = asyncio.create_task(clock.keep_forever())
        await clock.now()
        errors[:] = HOURS, SILENT, SILENT
        for _ in range(50):
            asked = await asyncio.sleep(7) or world.loop.now
            assert abs(await error_of(world, clock)) < 0.1
            assert world.loop.now == asked
        keeping.cancel()

    simulate(0, story)
