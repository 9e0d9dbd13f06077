"""A leader whose machine gives it little time makes way, and no other does."""

import asyncio
import signal
from types import SimpleNamespace

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.journal.stalls import LEAST_SHARE, Starvation, calm_seconds, should_resign


@pytest.mark.parametrize(
    "looks, is_starved",
    [([(0.1, 0.025)] * 10, True), ([(0.1, 0.1)] * 10, False), ([(4, 0.025)], False)],
    ids=["slowed", "busy", "paused once"],
)
def test_what_counts_as_starved(looks, is_starved):
    starvation = Starvation()
    for look in looks:
        starvation.note(*look)
    assert (starvation.share > LEAST_SHARE) == is_starved


@pytest.mark.parametrize(
    "looks, is_grave",
    [
        ([(0.05, 0.025, 0.02)] * 12, True),
        ([(0.1, 0.025, 0.015)] * 6, True),
        ([(0.035, 0.025, 0.02)] * 100, False),
        ([(0.5, 0.025, 0.025)] * 2, False),
    ],
    ids=["5 ms in 50", "10 ms in 100", "a busy machine", "two stalls"],
)
def test_a_tenfold_slowing_shows_within_a_second_even_to_a_new_leader(looks, is_grave):
    starvation = Starvation()
    for look in looks:
        starvation.note(*look)
    assert (calm_seconds(starvation.share) == calm_seconds(1)) == is_grave


@pytest.mark.parametrize(
    "own, others, resigns",
    [
        (0.7, [0.6, 0.1], True),
        (0.7, [0.6, 0.5], False),
        (0.1, [0, 0], False),
        (0.7, [0, None], False),
        (0.37, [0.13, 0.17], False),
        (0.37, [0.05, 0.17], True),
    ],
)
def test_it_resigns_only_if_the_others_can_do_better_without_it(own, others, resigns):
    statuses = [
        SimpleNamespace(state="catching up" if share is None else "following", starved_share=share)
        for share in others
    ]
    assert should_resign(own, statuses, 2) == resigns


@with_rig("abc")
async def test_a_leader_that_is_slowed_tenfold_is_replaced_and_nothing_is_lost(rig):
    await rig.serve()
    victim = await rig.leader()

    async def slow():
        while True:
            rig.signal(victim, signal.SIGSTOP)
            try:
                await asyncio.sleep(0.09)
            finally:
                rig.signal(victim, signal.SIGCONT)
            await asyncio.sleep(0.01)

    async def is_replaced():
        await rig.write()
        return await rig.leader() != victim

    slowing = asyncio.create_task(slow())
    await eventually(is_replaced)
    slowing.cancel()
    await rig.check()
