"""Slow shared work lets quick work by, and ends when the last of its callers has gone."""

import asyncio
from collections import Counter

import pytest

from hedgerow import Unavailable
from hedgerow.engine.coordination import scheduling
from hedgerow.engine.coordination.answers import Answers, MemoryBoard, Part


class Bench:
    """Time passes only by steps of work, each as long as a turn."""

    def __init__(self, monkeypatch):
        self.answers, self.steps, self.gone = Answers(MemoryBoard(1 << 20), 1 << 20), Counter(), set()
        monkeypatch.setattr(scheduling, "monotonic", lambda: self.steps.total() * 0.25)

    def ask(self, caller, question, steps, number=0):
        async def work(_):
            for _ in range(steps):
                if (turn := scheduling.current_turn.get()).is_over():
                    await turn.renew()
                self.steps[question] += 1
                await asyncio.sleep(0)
            return Part(steps, b"")

        async def call():
            scheduling.caller_waits.set(lambda: caller not in self.gone)
            return (await self.answers.part(question, number, work)).tally

        return asyncio.create_task(call())

    async def until(self, steps):
        while self.steps.total() < steps:
            await asyncio.sleep(0)


def test_quick_work_passes_a_crowd_of_slow_parts(monkeypatch):
    async def run():
        bench = Bench(monkeypatch)
        slow = [bench.ask("a", f"slow {at % 3}", 50, at) for at in range(24)]
        await bench.until(100)
        assert await bench.ask("b", "quick", 1) == 1
        assert bench.steps.total() < 112
        assert await asyncio.gather(*slow) == [50] * 24

    asyncio.run(run())


@pytest.mark.parametrize("by_cancelling", [False, True])
def test_work_ends_with_its_last_caller(monkeypatch, by_cancelling):
    async def run():
        bench = Bench(monkeypatch)
        first, second = (bench.ask(caller, "slow", 1000) for caller in "ab")
        for caller, task, steps in ("a", first, 10), ("b", second, 100):
            await bench.until(steps)
            task.cancel() if by_cancelling else bench.gone.add(caller)
        ended = await asyncio.gather(first, second, return_exceptions=True)
        assert all(isinstance(each, Unavailable | asyncio.CancelledError) for each in ended)
        assert await bench.ask("c", "slow", 7) == 7
        assert bench.steps.total() < 112

    asyncio.run(run())
