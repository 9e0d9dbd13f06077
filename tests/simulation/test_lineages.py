"""Each commit's lineage is the union of what it and its ancestors recorded, whatever the faults and races."""

import asyncio
from functools import partial

import pyarrow as pa
import pytest
from history import History, collect
from test_random_histories import SEEDS, Story
from world import simulate

from hedgerow.collect import check
from hedgerow.engine.graph import fact_sets
from hedgerow.filters import parse
from hedgerow.format import facts, pack, tree
from hedgerow.format.pack import Lineage
from hedgerow.service import messages
from hedgerow.service.questions import GetLineage
from hedgerow.storage.objects import Absent


async def add(history, branch, sample, *sources):
    kind = partial(messages.ImportRows, sources=sources)
    return await history.do(kind, branch, data=pa.table({"id": [sample], "x": [0]}))


async def lineage(process, commit):
    found, paths = [], [[]]
    while paths:
        page = await process.request(GetLineage(commit, paths.pop()))
        found, paths = found + facts.decode(page.facts), paths + page.rest
    assert len(found) == len(set(found))
    return set(found)


@pytest.mark.parametrize("seed", range(SEEDS // 3))
def test_a_lineage_has_the_facts_of_all_ancestors_and_no_others(seed, monkeypatch):
    monkeypatch.setattr(fact_sets, "TAIL_CHARACTERS", 20 * (seed % 4))
    monkeypatch.setattr(fact_sets, "NODES_A_PAGE", 3)
    monkeypatch.setattr(tree, "LEAF_NOTES", 2)

    async def story(world):
        history, draw, own = (told := Story(world)).history, world.random, {}
        told.processes += [await told.start() for _ in range(3)]
        await history.branch("main")
        await add(history, "main", "first")
        own[history.told["op1"].id] = {facts.Gap()}
        world.loss = draw.choice([0, 0.003, 0.01])
        told.tasks += map(asyncio.create_task, [told.faults(), told.collect_fully()])

        async def write(branch, sample):
            sources = [f"s{draw.randrange(30)}" for _ in range(draw.choice([1, 1, 3]))]
            own[(await add(history, branch, sample, *sources)).id] = set(map(facts.Import, sources))

        async def work(team):
            for name in map(f"{team}{{}}".format, range(4)):
                source = "main"
                if draw.random() < 0.2:
                    where, source = parse("x == 0").encode(), f"{name}/pin"
                    subset = await history.do(messages.CreateRef, "pin", source, "main", False, where, name)
                    own[subset.head] = name
                await history.branch(name, source)
                for number in range(draw.choice([1, 1, 2])):
                    await write(draw.choice([name] * 4 + ["main"]), f"{name}-{number}")
                if draw.random() < 0.2:
                    await history.merge("main", name)
                await history.merge(name, "main")
                await history.delete(name)

        await asyncio.gather(*map(work, "abcde"))
        told.running, world.loss = False, 0
        await asyncio.gather(*told.tasks)
        await collect(reader := await world.start())
        assert not (await check.check(reader.engine)).findings
        head, expected = (await reader.request(messages.Describe("main"))).id, {}
        for commit in (await reader.request(messages.ListCommits([head], 2000, True))).commits[::-1]:
            if isinstance(recorded := own.get(commit.id, set()), str):
                recorded = {facts.Filter((await reader.engine.commits.get(commit.id)).depth, recorded)}
            expected[commit.id] = recorded.union(*map(expected.__getitem__, commit.parents))
            assert await lineage(reader, commit.id) == expected[commit.id]
        assert len(expected[head]) > 10

    simulate(seed, story)


async def trunk_of_many_sources(world):
    history = History(world, [await world.start()])
    await history.branch("main")
    await add(history, "main", "first", *map("/corpus/{}".format, range(2000)))
    return history


def test_a_cycle_with_a_known_source_stores_no_more_and_a_reader_opens_no_history():
    async def story(world):
        history = await trunk_of_many_sources(world)
        commits = history.processes[0].engine.commits
        root = (await commits.get(history.told["op1"].id)).lineage.root
        for name in map(str, range(20)):
            await history.branch(name, "main")
            for commit in (
                await add(history, name, name, f"/corpus/{name}"),
                await history.merge(name, "main"),
            ):
                assert (await commits.get(commit.id)).lineage == Lineage((), root)

        packs, opened = (reader := await world.start()).engine.commits.packs, set()
        read = packs.read
        packs.read = lambda name: opened.add(name) or read(name)
        assert len(await lineage(reader, commit.id)) == 2000
        base = (await commits.get(commit.id)).manifest.base
        assert opened == {pack.split(each)[0] for each in (commit.id, base, root.node)}

    simulate(0, story)


def test_a_lost_tree_leaves_a_gap_and_stops_no_write():
    async def lost(pointer):
        raise Absent(pointer)

    async def story(world):
        history = await trunk_of_many_sources(world)
        await history.branch("job", "main")
        await add(history, "job", "a", "x" * 300)
        await add(history, "job", "b", "y")
        history.processes = [process := await world.start()]
        process.engine.commits.note_node = lost
        await history.merge("job", "main")
        written = await add(history, "main", "c", "z")
        assert await lineage(process, written.id) == {facts.Gap(), facts.Import("y"), facts.Import("z")}

    simulate(0, story)
