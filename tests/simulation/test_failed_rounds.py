"""A collector whose round fails tries again, and another takes over only if it keeps failing."""

import asyncio

import pytest
from history import History
from world import simulate

from hedgerow.collect import keys
from hedgerow.collect.routine import ROUND_SECONDS, TAKEOVER_ROUNDS, Collector
from hedgerow.engine.core import Engine
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.format import records


def rounds_tried(ranks, failing, count, error=Unavailable):
    """The rank that tries a round in each of `count` intervals. Rank 0 fails in those that are `failing`."""
    tried = [[] for _ in range(count)]

    async def collect(world, rank):
        process = await world.start()

        async def watch(method, *args):
            interval = round(world.loop.now / ROUND_SECONDS) - 1
            if method == "commit" and keys.TURN in args[1] and interval >= 0:
                tried[interval].append(rank)
            elif method == "scan" and rank == 0 and interval in failing:
                raise error("the round fails")

        process.before_call = watch
        await Collector(process.engine).run(rank)

    async def story(world):
        await world.start()
        running = [asyncio.create_task(collect(world, rank)) for rank in range(ranks)]
        await asyncio.wait(running, timeout=(count + 0.4) * ROUND_SECONDS)
        return tried

    return simulate(0, story)


@pytest.mark.parametrize("error", [Unavailable, HedgerowError])
@pytest.mark.parametrize("ranks", [1, 2])
def test_a_failed_round_is_tried_again_at_the_next_interval(ranks, error):
    assert rounds_tried(ranks, {1, 4, 7}, 10, error) == [[0]] * 10


def test_another_takes_over_from_a_collector_that_keeps_failing():
    tried = rounds_tried(2, range(1, 12), 12)
    assert all(tried)
    assert tried[: TAKEOVER_ROUNDS + 1] == [[0]] * (TAKEOVER_ROUNDS + 1)
    assert tried[TAKEOVER_ROUNDS + 2 :] == [[1]] * (10 - TAKEOVER_ROUNDS)


def test_keys_leave_the_refs_while_every_look_in_the_archive_fails(monkeypatch):
    async def lag(*_):
        raise Unavailable("the index is behind")

    async def story(world):
        process = await world.start()
        history = History(world, [await world.start()])
        await history.branch("main")
        for number in range(20):
            await history.add("main", {f"r{number}": 0})
        assert len(world.refs.under(records.OP)) == 21
        monkeypatch.setattr(Engine, "read_settled", lag)
        collector = Collector(process.engine)
        for _ in range(4):
            with pytest.raises(Unavailable, match="behind"):
                await collector.round()
        assert not world.refs.under(records.OP)
        monkeypatch.undo()
        await history.verify()

    simulate(0, story)
