"""`gc` outlasts an outage that any other call would."""

import asyncio
from contextlib import suppress

import pytest
from world import simulate

from hedgerow.api.outcomes import Collected, Failure
from hedgerow.collect import deletion
from hedgerow.errors import Unavailable
from hedgerow.service import messages
from hedgerow.service.handlers import maintenance


@pytest.mark.parametrize("seconds, outcome", [(50, Collected), (200, Failure)])
def test_gc_waits_for_a_cold_start_but_not_for_ever(seconds, outcome, monkeypatch):
    why_kept = deletion.why_kept

    async def main(world):
        async def when_back(engine):
            if world.loop.now < back:
                raise Unavailable("too few zones can be reached")
            return await why_kept(engine)

        process, back = await world.start(), world.loop.now + seconds
        monkeypatch.setattr(deletion, "why_kept", when_back)
        request = messages.Collect(await process.request(messages.GetEpoch()))
        while (answer := await process.request(request)) is None:
            await asyncio.sleep(0)
        assert isinstance(answer, outcome)

    simulate(0, main)


def test_each_outage_has_its_own_time(monkeypatch):
    why_kept = deletion.why_kept

    async def main(world):
        async def probe(_):
            if world.loop.now % 100 >= 50 and world.loop.now < 500:
                raise Unavailable("the bucket does not answer")

        async def slowly(engine):
            for _ in range(80):
                await probe(await asyncio.sleep(1))
            return await why_kept(engine)

        process, answer = await world.start(), None
        monkeypatch.setattr(deletion, "why_kept", slowly)
        monkeypatch.setattr(maintenance, "probe", probe)
        request = messages.Collect(await process.request(messages.GetEpoch()))
        while answer is None:
            with suppress(Unavailable):
                answer = await process.request(request)
        assert isinstance(answer, Collected)

    simulate(0, main)


def test_work_is_tried_again_though_no_object_can_be_proved_absent(monkeypatch):
    why_kept, failures = deletion.why_kept, [Unavailable("a listing was partial")]

    async def probe(_):
        raise Unavailable("a machine that may have it is silent")

    async def fails_once(engine):
        if failures:
            raise failures.pop()
        return await why_kept(engine)

    async def main(world):
        process, answer = await world.start(), None
        monkeypatch.setattr(deletion, "why_kept", fails_once)
        monkeypatch.setattr(maintenance, "probe", probe)
        request = messages.Collect(await process.request(messages.GetEpoch()))
        while answer is None:
            with suppress(Unavailable):
                answer = await process.request(request)
        assert isinstance(answer, Collected)

    simulate(0, main)
