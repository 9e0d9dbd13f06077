"""Merges with clashing types race for a row column that has only nulls."""

import asyncio

import pyarrow as pa
from history import History
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.service import messages

COLUMNS = {"main": pa.nulls(1, pa.int64()), "numbers": [1], "texts": ["x"], "nulls": pa.nulls(1, pa.bool_())}


def test_the_first_value_to_land_decides_the_type():
    winners = set()

    async def story(world):
        history = History(world, [await world.start(), await world.start()])
        for name, column in COLUMNS.items():
            await history.branch(name, "main" if name == "numbers" else None)
            await history.do(messages.ImportRows, name, data=pa.table({"id": [name], "x": column}))

        async def merge(name):
            await asyncio.sleep(world.random.uniform(0, 0.02))
            return name if isinstance(await history.merge(name, "main"), Commit) else None

        *valued, nulls = await asyncio.gather(*map(merge, ["numbers", "texts", "nulls"]))
        (winner,) = filter(None, valued)
        reader = await world.start()
        head = await reader.request(messages.Describe("main"))
        table = await reader.request(messages.Get(head.id, ["x"]), pa.table({"id": [winner, nulls, "main"]}))
        assert (head.rows, table["x"].to_pylist()) == (3, [*COLUMNS[winner], None, None])
        winners.add(winner)

    for seed in range(40):
        simulate(seed, story)
    assert winners == {"numbers", "texts"}
