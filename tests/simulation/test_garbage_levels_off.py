"""Full collections rest in proportion to their length, and garbage makes them longer. That must not feed on itself."""

import asyncio

from history import History
from world import simulate

from hedgerow.collect import full
from hedgerow.collect.routine import Collector
from hedgerow.format import records

BRANCHES = 600


def test_garbage_levels_off_under_steady_forced_deletes():
    async def story(world):
        collecting, history = await world.start(), History(world, [await world.start()])
        await history.branch("main")
        running, unheld = asyncio.create_task(Collector(collecting.engine, 5).run()), []

        async def slow_to_free(method, *args):
            if method == "commit":
                await asyncio.sleep(
                    0.2 * sum(key.startswith(records.GONE) for key in args[1] if args[1][key] == b"")
                )

        collecting.before_call = slow_to_free
        for number in range(BRANCHES):
            await history.branch(name := f"job{number}", "main")
            await history.add(name, {"row": number})
            await history.delete(name)
            await asyncio.sleep(1)
            unheld.append(len(world.refs.under(records.UNHELD)))
        running.cancel()
        assert max(unheld) < BRANCHES / 6

    simulate(0, story, [(full, "DUE_BRANCHES", 1), (full, "_PACKS_A_READ", 3)])
