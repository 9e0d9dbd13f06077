"""Other processes help to make a large subset. However they fail or stall, it comes out as one process makes it."""

import asyncio
from collections import Counter

import pyarrow as pa
import pytest
from history import History
from test_random_histories import SEEDS
from world import simulate

from hedgerow.engine.branching import subsets
from hedgerow.engine.coordination import helpers
from hedgerow.engine.coordination.answers import MemoryBoard
from hedgerow.errors import Unavailable
from hedgerow.filters import filter, parse
from hedgerow.service import messages
from hedgerow.service.questions import task_request

MANY_PARTS = [
    (subsets, "MAX_ROWS", 0),
    (subsets, "_POSITIONS_A_PART", 1),
    (subsets, "_SEGMENTS_AT_ONCE", 2),
    (subsets, "PACK_BYTES", 5000),
    (filter, "SPAN_ROWS", 8),
    (helpers, "_ALONE_SECONDS", 0),
]


async def divide(world, worked: Counter, is_troubled: bool):
    maker, alone, *others = processes = [await world.start() for _ in range(5)]
    history, random, board = History(world, [alone]), world.random, MemoryBoard(1 << 20)
    await history.branch("main")
    for start in range(0, 48, 6):
        await history.add("main", {f"s{n}": n for n in range(start, start + 6)})
    for ids in (random.sample(range(first, 48, 6), 5) for first in range(6)):
        await history.attach("main", {f"s{n}": n for n in ids})
    await history.do(messages.Remove, "main", data=pa.table({"id": ["s7", "s40"]}))
    for each in maker, *others:
        is_forgetful = is_troubled and random.random() < 0.3
        each.engine.answers.board = MemoryBoard(0) if is_forgetful else board

    maker.latency *= 1 if is_troubled else 10  # So that sound helpers get ahead of it.

    def helper(process):
        async def ask(task, part):
            if is_troubled and random.random() < 0.15:
                raise Unavailable("it is down")
            if is_troubled and random.random() < 0.15:
                process.paused_until = world.loop.now + 60
            await process.request(task_request(task, part))
            worked[task.answer] += 1

        return ask

    where, began = parse(f"x < {random.randint(9, 20)} or x > 30").encode(), world.loop.now
    request = messages.CreateRef("pin", "divided", "main", False, where, op_id="divided")
    token = helpers.available.set(
        [helper(each) for each in (maker, *others) if not is_troubled or each is not maker]
    )
    divided = await maker.request(request)
    helpers.available.reset(token)
    assert world.loop.now - began < 60, "it waited for a helper"
    expected = await history.do(messages.CreateRef, "pin", "whole", "main", False, where)
    ours, theirs = [await alone.engine.commits.version(each.head) for each in (divided, expected)]
    assert (ours.manifest.rows, ours.count("p/k")) == (theirs.manifest.rows, theirs.count("p/k"))
    for number in range(theirs.manifest.last + 1):
        assert await ours.state(number) == await theirs.state(number)
        assert (await ours.cuts(number)).tolist() == (await theirs.cuts(number)).tolist()
    await asyncio.sleep(max(each.paused_until for each in processes) - world.loop.now + 1)


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_a_divided_subset_is_the_same(seed):
    worked = Counter()
    simulate(seed, lambda world: divide(world, worked, is_troubled=seed % 4 != 0), MANY_PARTS)
    assert seed % 4 or min(worked["filter"], worked["subset"]) > 2
