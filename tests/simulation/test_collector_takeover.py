"""Collection goes on within seconds of its process's death."""

import asyncio
from itertools import pairwise

import pytest
from history import History, collect
from test_rival_collections import until
from world import simulate

from hedgerow.collect import keys
from hedgerow.collect.routine import ROUND_SECONDS, SILENT_CALLS, TAKEOVER_ROUNDS, Collector
from hedgerow.engine.coordination import lease
from hedgerow.engine.coordination.lease import LAPSE_SECONDS, Lease
from hedgerow.format import records


async def start_collectors(world, count, answers):
    """Returns their processes, and a list that gets the time and the rank of each turn that is taken."""
    processes, turns = [await world.start() for _ in range(count)], []
    for rank, process in enumerate(processes):

        async def note(method, *args, rank=rank, process=process):
            if method == "commit" and keys.TURN in args[1] and process.alive:
                turns.append((world.loop.now, rank))

        process.before_call = note
        collector = Collector(process.engine, name=str(rank))
        process.collecting = asyncio.create_task(collector.run(rank, answers=answers))
        await asyncio.sleep(1)
    return processes, turns


@pytest.mark.parametrize("dead", [1, 3])
@pytest.mark.parametrize("seconds", [41, 57, 64])
def test_one_other_takes_the_turn_of_a_silent_machine(dead, seconds):
    async def story(world):
        async def answers(name):
            return processes[int(name)].alive if processes else True

        processes = []
        processes, turns = await start_collectors(world, 6, answers)
        await asyncio.sleep(seconds)
        assert {rank for _, rank in turns} == {0}
        for process in processes[:dead]:
            process.alive = False
        turns.clear()
        died = world.loop.now
        await asyncio.sleep(5 * ROUND_SECONDS)
        assert SILENT_CALLS <= turns[0][0] - died < SILENT_CALLS + 4
        assert len({rank for at, rank in turns if at > turns[0][0] + 2}) == 1

    simulate(0, story)


@pytest.mark.parametrize("is_cut", [False, True])
def test_short_silences_move_no_turn_and_a_cut_link_moves_it_seldom(is_cut):
    async def story(world):
        async def answers(_):
            return not is_cut and world.loop.now % SILENT_CALLS < 1.5

        _, turns = await start_collectors(world, 2, answers)
        await asyncio.sleep(10 * TAKEOVER_ROUNDS * ROUND_SECONDS)
        moves = sum(first != second for (_, first), (_, second) in pairwise(turns))
        assert 0 < moves <= 2 * 10 if is_cut else not moves

    simulate(0, story)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_full_collection_waits_once_for_a_killed_one_and_not_for_a_stopped_one(is_killed, monkeypatch):
    async def story(world):
        first, second = await world.start(), await world.start()
        history = History(world, [second])
        await history.branch("main")
        await history.add("main", {"a": 1})
        (slow := Lease(first.engine.refs)).hold(1)
        await asyncio.sleep(1)
        ended = asyncio.create_task(collect(first))
        await until(lambda: keys.FULL in world.refs.entries)
        await asyncio.sleep(3)
        assert world.refs.under(records.LEASE) == [slow.key] and not ended.done()
        if not is_killed:

            async def only_delete(method, *args):
                if method != "commit" or any(it is not None for it in args[1].values()):
                    await asyncio.Event().wait()

            first.before_call = only_delete
            await lease.release_all()
        first.alive, began = False, world.loop.now
        await collect(second)
        assert (world.loop.now - began) // (LAPSE_SECONDS * 0.8) == is_killed
        ended.cancel()
        await asyncio.gather(ended, return_exceptions=True)
        await history.verify()

    monkeypatch.setattr(lease, "_written", type(lease._written)())
    simulate(0, story)
