"""A backup beside jobs that are deleted by force, and collected, as fast as they are written."""

import asyncio
from itertools import count

import pytest
from history import History, collect
from test_backups import FolderRefs, back_up, beside
from world import Process, simulate

from hedgerow.backup import passes
from hedgerow.errors import Unavailable


def back_up_beside_deletes(put_seconds):
    async def story(world):
        process, folder = await world.start(), beside(world, FolderRefs)
        history, runner = History(world, [process]), Process(folder)
        await history.branch("main")

        async def churn():
            for number in count():
                await history.branch(f"job{number}", "main")
                await history.add(f"job{number}", {f"r{number}": number})
                if number >= 20:
                    await history.delete(f"job{number - 20}")
                await asyncio.sleep(5)

        async def collect_often():
            while True:
                await asyncio.sleep(60)
                await collect(process)

        running = [asyncio.create_task(each) for each in (churn(), collect_often())]
        await asyncio.sleep(120)
        runner.before_call = lambda method, *_: asyncio.sleep(put_seconds * (method == "put"))
        try:
            assert (await back_up(lambda: process, folder, runner)).objects
        finally:
            assert all(task.cancel() for task in running)

    simulate(0, story, [(passes, "CALLS_AT_ONCE", 1), (passes, "_MAX_PASSES", 3)])


def test_one_that_keeps_up_ends():
    back_up_beside_deletes(2)


@pytest.mark.xfail(
    strict=True, raises=Unavailable, reason="a pass holds the collector back for 120 s at most"
)
def test_one_that_is_slower_than_the_writers_ends():
    back_up_beside_deletes(20)
