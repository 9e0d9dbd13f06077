"""A slow merge lands although quick writers keep changing what it rests on."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest
from history import History
from world import simulate

from hedgerow.engine import queue
from hedgerow.outcomes import Commit

ROWS = [f"r{number}" for number in range(2000)]


async def story(world):
    quick, slow = await world.start(is_home=True), await world.start()
    history = History(world, [quick])
    await history.branch("main")
    await history.add("main", dict.fromkeys(ROWS, 0))
    await history.branch("large", "main")
    await history.attach("large", dict.fromkeys(ROWS, 1))
    rows, landed, merging = iter(ROWS), count(), True

    async def small_merges():
        while merging and (row := next(rows, None)):
            await history.branch(row, "main")
            await history.attach(row, {row: 1})
            assert isinstance(await history.merge(row, "main"), Commit)
            next(landed)

    slow.latency = 0.05
    writers = [asyncio.create_task(small_merges()) for _ in range(2)]
    try:
        async with asyncio.timeout(30):
            outcome = await history.merge("large", "main", on=slow, tries=1)
    finally:
        merging = False
        await asyncio.gather(*writers)
    assert outcome.added + outcome.unchanged == len(ROWS)
    assert next(landed) > 10


@pytest.mark.parametrize("backlog", [1, queue.BACKLOG])
@pytest.mark.parametrize("seed", range(3))
def test_a_large_merge_is_not_starved(seed, backlog):
    simulate(seed, story, [(queue, "BACKLOG", backlog)])


def test_it_would_be_without_a_reservation(monkeypatch):
    monkeypatch.setattr(queue._Queue, "is_reserved", lambda _: False)
    with pytest.raises(TimeoutError):
        simulate(0, story)


def test_quick_retries_cannot_keep_the_reservation_from_a_slow_one():
    branch = queue._Queue()
    quick, slow, as_slow = (SimpleNamespace(reserve_seconds=seconds) for seconds in (100, 1000, 1100))
    for stale in quick, slow, quick, as_slow:
        branch.reserve(stale)
    assert branch.reserved_for is slow
