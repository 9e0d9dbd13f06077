"""A slow operation lands although quick writers in other processes, with queues of their own, keep overtaking it."""

import asyncio
import time

import pytest
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.coordination.lease import LAPSE_SECONDS
from hedgerow.engine.landing import reservation

ROWS = [f"r{number}" for number in range(2000)]


async def story(world):
    quick, slow = await world.start(), await world.start()
    history = History(world, [quick])
    await history.branch("main")
    await history.add("main", dict.fromkeys(ROWS, 0))
    await history.branch("large", "main")
    await history.attach("large", dict.fromkeys(ROWS, 1))
    rows, landed, merging = iter(ROWS), [], True

    async def small_writes():
        while merging and (row := next(rows, None)):
            landed.append(await history.attach("main", {row: 1}))

    slow.latency = 0.05
    writer = asyncio.create_task(small_writes())
    try:
        async with asyncio.timeout(30):
            outcome = await history.merge("large", "main", on=slow, tries=1)
    finally:
        merging = False
        await writer
    assert outcome.added + outcome.unchanged == len(ROWS) > len(landed) > 10
    assert all(isinstance(each, Commit) for each in landed)
    assert await quick.engine.refs.get(reservation.RESERVED + "main") == [None]


@pytest.mark.parametrize("seed", range(3))
def test_a_large_merge_is_not_starved(seed):
    simulate(seed, story)


def test_it_would_be_without_a_notice(monkeypatch):
    async def nothing(*_):
        pass

    monkeypatch.setattr(reservation, "post_notice", nothing)
    with pytest.raises((TimeoutError, AssertionError)):
        simulate(0, story)


def test_the_notice_of_a_dead_process_lapses():
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await reservation.post_notice(
            process.engine.refs, "main", reservation.Notice("dead", "lease/dead", 3600)
        )
        began = time.monotonic()
        assert isinstance(await history.add("main", {"a": 0}), Commit)
        assert time.monotonic() - began < LAPSE_SECONDS + 1
        assert await process.engine.refs.get(reservation.RESERVED + "main") == [None]

    simulate(0, story)
