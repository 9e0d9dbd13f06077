"""Between its rounds, the collector watches the log."""

import asyncio

from history import History
from world import simulate

from hedgerow.collect import epochs, routine
from hedgerow.errors import HedgerowError


def rounds_within(seconds, disturb):
    """How many rounds end in this time, when `disturb(history, process)` comes just after the first rest begins."""

    async def story(world):
        process = await world.start()
        history = History(world, [await world.start()])
        await history.branch("main")
        collecting = asyncio.create_task(routine.Collector(process.engine).run())
        await asyncio.sleep(1)
        await disturb(history, process)
        await asyncio.sleep(seconds - world.loop.now)
        collecting.cancel()
        return (await epochs.current(process.engine.refs)).epoch - 1

    return simulate(0, story, [(routine, "ROUND_KEYS", 20)])


def writes(count):
    async def write(history, _):
        for number in range(count):
            await history.add("main", {f"r{number}": 0})

    return write


def test_only_a_sudden_load_cuts_a_rest_short():
    assert rounds_within(10, writes(2)) == 0
    assert rounds_within(10, writes(10)) == 1


def test_an_error_during_a_rest_does_not_end_the_collector():
    async def fail_once(_, process):
        async def fail(*_):
            process.before_call = None
            raise HedgerowError("the refs are damaged")

        process.before_call = fail

    assert rounds_within(routine.ROUND_SECONDS + 5, fail_once) == 1
