"""The collector goes by the store's time, whatever its own machine's clock says."""

import asyncio
import time
from dataclasses import replace
from datetime import UTC, datetime
from unittest.mock import patch

from history import History
from world import START, simulate

from hedgerow.collect import full, keys
from hedgerow.collect.routine import ROUND_SECONDS, Collector, Turn


def with_true_time(world, engine):
    async def now():
        return datetime.fromtimestamp(START + world.loop.now, UTC)

    return replace(engine, now=now)


def test_a_fast_clock_hastens_no_full_collection():
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("work")
        await history.add("work", {"a": 0})
        await history.delete("work", force=True)
        engine = with_true_time(world, process.engine)
        with patch.object(time, "time", lambda: START + 2 * full.DUE_SECONDS):
            await full.collect_if_due(engine)
            assert await engine.refs.get(keys.FULL_REPORT) == [None]
            await asyncio.sleep(full.DUE_SECONDS + 1)
            await full.collect_if_due(engine)
            assert await engine.refs.get(keys.FULL_REPORT) != [None]

    simulate(0, story)


def test_a_fast_clock_takes_no_turn_that_another_keeps():
    async def story(world):
        engines = [with_true_time(world, (await world.start()).engine) for _ in range(2)]
        first, second = map(Collector, engines)
        await first.round()
        with patch.object(time, "time", lambda: START + 7200):
            await asyncio.wait([asyncio.create_task(second.run(1))], timeout=ROUND_SECONDS)
        assert (await keys.load(engines[0].refs, keys.TURN, Turn()))[0].collector == first._name

    simulate(0, story)
