"""`gc` outlasts an outage that any other call would."""

import asyncio

import pytest
from world import simulate

from hedgerow.api.outcomes import Collected, Failure
from hedgerow.collect import deletion
from hedgerow.errors import Unavailable
from hedgerow.service import messages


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
