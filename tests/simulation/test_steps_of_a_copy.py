"""The writes that only a copy makes, under random faults and collections: a branch without some ids, and moves."""

import asyncio
from functools import partial

import pyarrow as pa
import pytest
from history import collect
from test_random_histories import SEEDS, Story, assert_no_surprises
from world import simulate

from hedgerow.collect import check
from hedgerow.service import messages, questions

IDS = [f"s{number}" for number in range(8)]


class Copying(Story):
    async def run(self):
        world = self.world
        self.processes += [await self.start() for _ in range(3)]
        world.loss = self.random.choice([0, 0.01, 0.02])
        self.tasks += map(asyncio.create_task, [self.faults(), self.collect_fully()])
        wanted = await asyncio.gather(*map(self.worker, "ab"))
        self.running, world.loss = False, 0
        await asyncio.gather(*self.tasks)
        await asyncio.sleep(100)
        await collect(process := await world.start())
        assert not (await check.check(process.engine)).findings
        for name, (order, removed) in zip("ab", wanted, strict=True):
            head = await process.request(messages.Describe(name))
            positions = pa.table({"position": range(head.rows)})
            rows = await process.request(messages.Take(head.id, ["id", "p/k"]), positions)
            assert rows.to_pylist() == [{"id": id, "p/k": IDS.index(id)} for id in order]
            listed = await process.request(questions.FindRemoved(head.id), pa.table({"id": IDS}))
            assert listed["id"].to_pylist() == removed

    async def worker(self, name):
        """Returns the rows that its branch must show, and the ids that it must have removed."""
        history, twin, less = self.history, f"{name}-twin", f"{name}-less"
        numbers = {id: IDS.index(id) for id in IDS}
        removed, dropped = self.random.sample(IDS, 3), self.random.sample(IDS, 3)
        await history.branch(twin)
        await history.add(twin, numbers)
        await history.attach(twin, numbers)
        await history.do(messages.Remove, twin, data=pa.table({"id": removed}))
        await history.do(messages.BranchWithout, less, twin, data=pa.table({"id": dropped}))
        await history.delete(twin)
        await self.rest()
        await history.branch(name)
        await history.merge(less, name)
        await history.delete(less)
        shown = [id for id in IDS if id not in removed + dropped]
        moved = self.random.sample(shown, 2)
        rows = pa.table({"id": moved, "x": [numbers[id] for id in moved]})
        commit = await history.do(partial(messages.ImportRows, restore=True, moves=True), name, data=rows)
        assert (commit.added, commit.unchanged, commit.removed) == (0, 2, 0)
        return [id for id in shown if id not in moved] + moved, sorted(set(removed) - set(dropped))


@pytest.mark.parametrize("seed", range(SEEDS // 2))
def test_they_leave_the_rows_the_keys_and_the_other_removals(seed, caplog):
    simulate(seed, lambda world: Copying(world).run())
    assert_no_surprises(caplog)
