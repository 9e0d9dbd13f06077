"""A check runs once, however many fronts its client turns to, and not for long after that has gone."""

import asyncio
from copy import copy
from itertools import cycle

import pytest
from world import simulate

from hedgerow.api.outcomes import Checked, Finding
from hedgerow.collect import check
from hedgerow.engine.coordination.answers import MemoryBoard
from hedgerow.errors import Unavailable
from hedgerow.service import messages
from hedgerow.service.handlers import maintenance

SECONDS, REPORT = 300, Checked(objects=7, missing=1, findings=[Finding("missing", "it", "why")])


class Fronts:
    def __init__(self):
        self.begun, self.running, self.failing = [], 0, None

    def run(self, story):
        async def start(world):
            self.all, board = [await world.start() for _ in range(3)], MemoryBoard(1 << 20)
            for each in self.all:
                each.engine.answers.board = board
            await story(world)

        simulate(0, start, [(check, "check", self._check), (maintenance, "_jobs", {})])

    async def _check(self, engine):
        self.begun.append(engine)
        self.running += 1
        try:
            for _ in range(SECONDS):
                await asyncio.sleep(1)
                if engine is self.failing:
                    raise Unavailable("it is cut off")
        finally:
            self.running -= 1
        return REPORT


async def poll(front, seconds, name="it"):
    for _ in range(2 * seconds):
        if answer := await front.request(messages.Check(name)):
            return answer


@pytest.mark.parametrize("seconds", [1, 20, 200])
def test_a_client_that_moves_on_starts_no_second_check(seconds):
    async def story(world):
        for front in cycle(fronts.all):
            if answer := await poll(front, seconds):
                break
        assert answer == REPORT and len(fronts.begun) == 1 and world.loop.now < SECONDS + 5
        assert await poll(front, 5, "another") is None and len(fronts.begun) == 2

    (fronts := Fronts()).run(story)


def test_one_that_nobody_asks_about_is_dropped_and_begins_again_if_asked():
    async def story(world):
        for front in fronts.all:
            await poll(front, 5)
        await asyncio.sleep(100)
        assert not fronts.running
        assert await poll(fronts.all[0], SECONDS + 5) == REPORT and len(fronts.begun) == 2

    (fronts := Fronts()).run(story)


@pytest.mark.parametrize(("fault", "seconds"), [("fails", 5), ("falls silent", 50)])
def test_another_front_takes_over(fault, seconds):
    async def story(world):
        first, second, _ = fronts.all
        await poll(first, 100)
        if fault == "fails":
            fronts.failing = first.engine
        else:
            second.engine.answers.board = copy(first.engine.answers.board)
            first.engine.answers.board.put = lambda *_: asyncio.Event().wait()
        assert await poll(second, SECONDS + seconds) == REPORT
        assert any(each is second.engine for each in fronts.begun)

    (fronts := Fronts()).run(story)
