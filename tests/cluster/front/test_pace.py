"""Heavy work shares a front's loop, and a client asks ahead only for what its link can take."""

import asyncio
from functools import partial

import pytest

from hedgerow.client.reading import streams
from hedgerow.util.tasks import Pace


@pytest.mark.parametrize("is_wanted, most_in_a_turn", [(False, 8), (True, 1)])
def test_heavy_steps_go_one_to_a_turn_only_beside_a_quick_request(is_wanted, most_in_a_turn):
    pace, steps, seen = Pace(), [], []

    async def heavy():
        for _ in range(10):
            await pace.give_way()
            steps.append(None)

    async def main():
        work = asyncio.gather(*(heavy() for _ in range(8)))
        if is_wanted:
            pace.__enter__()
        while not work.done():
            before = len(steps)
            await pace.give_way()  # A quick request gives way to nobody.
            seen.append(len(steps) - before)

    asyncio.run(main())
    assert (len(steps), max(seen)) == (80, most_in_a_turn)


@pytest.mark.parametrize("seconds, deepest", [(0.1, 8), (5, 2)])
def test_a_stream_asks_ahead_only_as_far_as_its_link_keeps_up(monkeypatch, seconds, deepest):
    monkeypatch.setattr(streams, "_AHEAD_SECONDS", 2 - seconds)
    depth, asked = streams.Depth(), []
    items = (asked.append(n) or n for n in range(50))
    stream = streams.prefetch(partial(depth.timed, int), items, allowed=lambda: depth.answers)
    found = [(n, len(asked) - n) for n in stream]
    assert [n for n, _ in found] == list(range(50))
    assert max(ahead for _, ahead in found) == deepest
