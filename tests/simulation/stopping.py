"""Stopping one party at each of its calls to storage in turn, while another acts."""

import asyncio
from contextlib import suppress
from itertools import count

from world import simulate

from hedgerow.collect import full
from hedgerow.errors import Unavailable


def stop_at_every_call(
    open_lab, subject, meanwhile, crash=False, stride=1, settings=(), prepare=None, least_stops=4
):
    """Stop `subject(lab)` before each of its calls in turn. It goes on once `meanwhile(lab)` ends, or waits long."""

    async def story(world, stop_at):
        lab, calls, acted = await open_lab(world), count(), []
        if prepare:
            await prepare(lab)

        async def stop(*_):
            if next(calls) == stop_at:
                lab.subject.alive, lab.subject.paused_until = not crash, 0 if crash else world.loop.now + 60
                acted.append(asyncio.create_task(meanwhile(lab)))

        lab.subject.before_call = stop
        with suppress(Unavailable):
            await subject(lab)
        if acted:
            if crash:  # What a crashed collector left is cleared by the next, with no operator.
                await asyncio.sleep(1)
                await full.collect_if_due(lab.other.engine)
            await acted[0]
            await lab.verify()
        return bool(acted)

    stops = next(
        at for at in count(0, stride) if not simulate(at, lambda world, at=at: story(world, at), settings)
    )
    assert stops > least_stops
