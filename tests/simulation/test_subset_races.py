"""Teams follow a trunk by its subsets while it withdraws samples, under random faults. And a token's merge races."""

import asyncio

import pyarrow as pa
import pytest
from history import History
from test_random_histories import SEEDS, Story
from world import simulate

from hedgerow.api.access import Caller
from hedgerow.api.outcomes import Commit
from hedgerow.errors import InvalidInput, Unauthorized
from hedgerow.filters import parse
from hedgerow.service import messages
from hedgerow.service.registry import serve

TEAMS = {"low": "x < 4", "high": "x >= 4"}


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_a_team_has_what_its_last_subset_shows_and_reverts_only_whole_commits(seed):
    async def story(world):
        history = (told := Story(world)).history
        told.processes += [await told.start() for _ in range(3)]
        await history.branch("main")
        imported = await history.add("main", {f"s{i}": i for i in range(8)})
        world.loss = world.random.choice([0, 0.003, 0.01])
        told.tasks += map(asyncio.create_task, [told.faults(), told.collect_fully()])
        subsets = []

        async def withdraw():
            for i in world.random.sample(range(1, 7), 4):  # Each team keeps a row that the other lacks.
                await told.rest()
                await history.do(messages.Remove, "main", data=pa.table({"id": [f"s{i}"]}))

        async def follow(team):
            await history.branch(team)
            for turn in range(4):
                await told.rest()
                name, where = f"{team}{turn}", parse(TEAMS[team]).encode()
                subset = await history.do(messages.CreateRef, "pin", name, "main", False, where)
                subsets.append((subset.head, (await history.merge(name, team)).id))
                with pytest.raises(InvalidInput, match="whole commit"):
                    await history.do(messages.Revert, imported.id, team)

        await asyncio.gather(withdraw(), *map(follow, TEAMS))
        await history.merge("high", "low")
        assert isinstance(await history.do(messages.Revert, imported.id, "low"), Commit)
        told.running, world.loss = False, 0
        await asyncio.gather(*told.tasks)
        reader = await world.start()
        for pair in subsets:
            shown, had = [(await reader.request(messages.Describe(each))).rows for each in pair]
            assert shown == had
        assert (await reader.request(messages.Describe("low"))).rows == 0

    simulate(seed, story)


def test_a_tokens_removal_hides_no_value_of_another_producer_that_overtakes_it():
    outcomes = set()

    async def story(world):
        history = History(world, [await world.start(), await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        for name in "team", "other":
            await history.branch(name, "main")
        await history.do(messages.Remove, "team", data=pa.table({"id": ["a"]}))
        await history.attach("other", {"a": 1})
        await history.do(messages.Protect, "main", True)

        async def remove():
            await asyncio.sleep(world.random.uniform(0, 0.02))
            caller = Caller("team", "write", can_replace=True, producers=("q",))
            request = messages.Merge("team", "main", "merge", op_id="removal")
            try:
                return (await serve(history.processes[0].engine, None, caller, request, None))[0].removed
            except Unauthorized:
                return "refused"

        async def fill():
            await asyncio.sleep(world.random.uniform(0, 0.02))
            await history.merge("other", "main", on=history.processes[1])

        outcomes.add((await asyncio.gather(remove(), fill()))[0])

    for seed in range(24):
        simulate(seed, story)
    assert outcomes == {1, "refused"}
