"""`restrict` races the making of refs under its prefix, through lost calls, pauses and crashes."""

import asyncio
from contextlib import suppress

from test_random_histories import SEEDS, Story
from world import simulate

from hedgerow.engine.branching import naming
from hedgerow.engine.operations import directory
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.format import records, restrictions
from hedgerow.service.tokens import Restrict


def test_once_a_prefix_is_restricted_all_under_it_is_marked():
    endings = set()

    async def story(world):
        history = (told := Story(world)).history
        told.processes += [await told.start() for _ in range(3)]
        await history.branch("main")
        world.loss = world.random.choice([0, 0.01, 0.05])
        told.tasks.append(asyncio.create_task(told.faults()))

        async def restrict():
            await told.rest(0.05)
            while True:
                with suppress(Unavailable):
                    try:
                        return await world.random.choice(told.processes).request(Restrict("ldc/")) is None
                    except InvalidInput:
                        return False

        async def work(name):
            await told.rest(world.random.choice([0.05, 3]))
            while True:
                with suppress(InvalidInput):
                    await history.branch(name, "main")
                    return await history.add(name, {name: 1})
                await told.rest()

        *answers, one, other = await asyncio.gather(restrict(), restrict(), work("ldc/a"), work("ldc/b"))
        told.running, world.loss = False, 0
        await asyncio.gather(*told.tasks)
        engine = (await world.start()).engine
        rules, _ = await naming.read(engine.refs)
        assert (answers, rules.pending) == ([bool(rules.prefixes)] * 2, ())
        endings.add(prefix := "".join(rules.prefixes))
        for name, commit in ("ldc/a", one), ("ldc/b", other):
            (stored,) = await engine.read_settled([records.OP + commit.op_id])
            assert restrictions.of_request(records.decode(stored, type=records.OpRecord).request) == prefix
            assert restrictions.of_line((await directory.get(engine, name)).line) == prefix
            assert restrictions.of_line((await engine.commits.get(commit.id)).line) == prefix

    for seed in range(SEEDS):
        simulate(seed, story)
    assert endings == {"", "ldc/"}
