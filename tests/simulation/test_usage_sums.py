"""The sums of the log stay exact while it is counted and erased by several, through lost calls, pauses and crashes."""

import asyncio
from contextlib import suppress

import pytest
from test_random_histories import SEEDS, Story, collect
from world import simulate

from hedgerow.collect import logparts
from hedgerow.errors import Unavailable
from hedgerow.format.usage import Usage


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_the_sums_equal_a_count_of_the_whole_log(seed):
    async def story(world):
        history = (told := Story(world)).history
        told.processes += [await told.start() for _ in range(3)]
        world.loss = world.random.choice([0, 0.01, 0.03])

        async def count():
            while told.running:
                await told.rest(0.3)
                with suppress(Unavailable):
                    await logparts.count_usage(world.random.choice(told.processes).engine)

        async def work(name):
            for turn in range(6):
                await history.branch(branch := f"{name}{turn}")
                await history.add(branch, {branch: turn})
                await history.attach(branch, {branch: turn})
                await told.rest()
                if turn % 3:
                    await history.delete(branch)

        told.tasks += map(asyncio.create_task, [told.faults(), told.collect_fully(), count(), count()])
        await asyncio.gather(*map(work, "abc"))
        await asyncio.sleep(20)
        told.running, world.loss = False, 0
        await asyncio.gather(*told.tasks)
        await asyncio.sleep(60)

        await collect(process := await world.start())
        engine = process.engine
        counted = await logparts.count_usage(engine)
        log = {number: it async for number, it in logparts.entries(engine, 1, counted.upto)}
        whole = Usage().plus(it for number, it in log.items() if it and number not in counted.leaving)
        assert (counted.by_token, counted.by_producer) == (whole.by_token, whole.by_producer)
        assert None in log.values()

    simulate(seed, story)
