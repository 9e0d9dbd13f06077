"""A backlog of merges into one branch lands in few swaps, and lands whole whatever befalls them."""

import asyncio

import pytest
from history import History
from world import NO_INLINE_PACKS, simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.landing import queue
from hedgerow.errors import Unavailable


def land_backlog(seed, merges, before_call, settings=(), flights=1):
    """Merge many branches at once through one home, and check all promises."""

    async def story(world):
        home = await world.start(is_home=True)
        world.homes[0].queues.most_flights = flights
        history = History(world, [await world.start()])
        await history.branch("main")
        names = [f"b{number}" for number in range(merges)]
        for name in names:
            await history.branch(name, "main")
            await history.add(name, {name: 0})
        home.before_call, home.latency = before_call, 0.0001
        outcomes = await asyncio.gather(*(history.merge(name, "main") for name in names))
        home.before_call = None
        assert all(isinstance(outcome, Commit) for outcome in outcomes)
        await history.verify()

    simulate(seed, story, settings)


def test_all_that_gathers_behind_a_slow_swap_lands_in_the_next():
    calls = []

    async def slow(method, *_):
        calls.append(method)
        await asyncio.sleep(method == "commit")

    land_backlog(0, 80, slow)
    assert calls.count("commit") == 2


@pytest.mark.parametrize("lost", [None, 1, 5])
def test_swaps_overlap_and_do_so_again_after_one_is_lost(lost):
    sent = []

    async def in_order(method, *_):
        if method == "commit":
            sent.append(asyncio.get_running_loop().time())
            if len(sent) == lost:
                raise Unavailable("it was lost")
            await asyncio.sleep(1 + len(sent) / 100)

    land_backlog(0, 60, in_order, [(queue, "MAX_BATCH", 2)], flights=3)
    assert sent[-1] - sent[0] < 20 and 29 <= len(sent) <= 36  # One at a time they would take 35 s.


@pytest.mark.parametrize("mishap", ["slow", "lost"])
@pytest.mark.parametrize("method", ["commit", "put"])
@pytest.mark.parametrize("victim", [1, 2, 5])
def test_the_queue_recovers_from_a_mishap(victim, method, mishap):
    calls = []

    async def before_call(called, *_):
        calls.append(called)
        if called == method and calls.count(method) == victim:
            await asyncio.sleep(0.5)
            if mishap == "lost":
                raise Unavailable("it was lost")
        await asyncio.sleep(0.05)

    land_backlog(
        victim, 40, before_call, [(queue, "MAX_BATCH", 2), *(NO_INLINE_PACKS if method == "put" else [])]
    )
    assert 20 <= calls.count("commit") <= 23
