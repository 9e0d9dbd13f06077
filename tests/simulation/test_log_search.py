"""A commit is found by its time without walking the log, however the tree's leaves were written."""

import asyncio
from dataclasses import replace
from datetime import timedelta
from types import SimpleNamespace

import pyarrow as pa
import pytest
from world import simulate

from hedgerow.engine.graph.commits import Commits
from hedgerow.engine.reading import search
from hedgerow.format import tree
from hedgerow.service import messages

COMMITS = 600
SMALL_LEAVES = [
    (tree, "LEAF_BITS", 5),
    (tree, "LEAF_MASK", 31),
    (tree, "EMPTY_LEAF", tree.EMPTY_LEAF._replace(states=tree.EMPTY_LEAF.states[:32])),
]


@pytest.mark.parametrize("rewrites_old_leaves", [False, True])
def test_every_commit_is_found_in_few_reads(rewrites_old_leaves):
    async def story(world):
        process = await world.start()
        await process.request(messages.CreateRef("branch", "main", None, op_id="main"))
        log = []
        for at in range(COMMITS):
            is_old = rewrites_old_leaves and at % 50 == 49
            name = log[world.random.randrange(at // 50 + 1) * 50].op_id if is_old else str(at)
            rows = pa.table({"id": [name], "x": [at]})
            log.append(await process.request(messages.ImportRows("main", is_old, op_id=str(at)), rows))
        reads = []

        async def note(method, *_):
            reads[-1] += 1

        process.before_call = note
        for commit in log[::7]:
            for time, expected in (
                (commit.time, commit.id),
                (commit.time - timedelta(0, 0, 1), commit.parents[0]),
            ):
                reads.append(0)
                cold = Commits(process.engine.commits.packs, 1 << 26)
                assert (
                    await search.commit_as_of(
                        SimpleNamespace(commits=cold, now=process.engine.now), log[-1].id, time
                    )
                    == expected
                )
        assert max(reads) < COMMITS / 10

    simulate(1, story, SMALL_LEAVES)


def test_the_clock_of_the_process_that_lands_a_commit_is_not_used():
    async def story(world):
        front = await world.start()
        now = await front.engine.now()

        async def stopped():
            return now

        front.engine = replace(front.engine, now=stopped)
        await world.start(is_home=True)
        await front.request(messages.CreateRef("branch", "main", None, op_id="main"))
        await asyncio.sleep(3 * 3600)
        commit = await front.request(messages.ImportRows("main", op_id="rows"), pa.table({"id": ["a"]}))
        assert now < commit.time < now + timedelta(seconds=1)

    simulate(1, story)
