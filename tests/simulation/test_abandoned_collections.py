"""A commit that a dead collection put in doubt can soon be named again, unless that collection had begun to decide."""

import asyncio
from contextlib import suppress

import pytest
from history import collect
from test_collector_races import Lab
from test_rival_collections import until
from world import simulate

from hedgerow.collect import keys
from hedgerow.collect.routine import ROUND_SECONDS, Collector
from hedgerow.engine.coordination.lease import LAPSE_SECONDS, Lease
from hedgerow.errors import NotFound, Unavailable
from hedgerow.format import records
from hedgerow.service import messages


async def crash_a_collection(lab, when):
    async def crash(*_):
        lab.subject.alive = lab.subject.alive and not when()

    lab.subject.before_call = crash
    with suppress(Unavailable):
        await collect(lab.subject)
    with pytest.raises((Unavailable, NotFound)):
        await lab.other.request(messages.Describe(lab.dropped[1]))


def any_condemned(world):
    return bool(world.refs.under(records.CONDEMNED))


def test_a_successor_withdraws_them_before_it_waits_for_slow_operations():
    async def story(world):
        lab = await Lab.open(world)
        await crash_a_collection(lab, lambda: any_condemned(world))
        async with Lease(lab.other.engine.refs) as slow:
            slow.hold(1)
            successor = asyncio.create_task(collect(lab.other))
            await asyncio.sleep(1.5 * LAPSE_SECONDS)
            await lab.history.pin("pin", lab.dropped[1], tries=1)
            assert not successor.done()
        await successor
        assert (await lab.other.request(messages.Describe("pin"))).id == lab.dropped[1]
        await lab.history.verify()

    simulate(0, story)


def test_any_keeper_takes_over_without_waiting_for_its_turn():
    async def story(world):
        lab = await Lab.open(world)
        await Collector(lab.subject.engine).round()
        lab.running = asyncio.create_task(Collector(lab.other.engine).run(rank=1))
        await crash_a_collection(lab, lambda: any_condemned(world))
        await asyncio.wait_for(until(lambda: not any_condemned(world)), ROUND_SECONDS + 1.5 * LAPSE_SECONDS)

    simulate(0, story)


def test_packs_stay_condemned_once_some_are_gone(monkeypatch):
    """Otherwise a commit could be pinned whose parent is gone."""
    monkeypatch.setattr(keys, "BULK_KEYS", 2)

    async def story(world):
        lab = await Lab.open(world)
        await crash_a_collection(lab, lambda: bool(world.refs.under(records.GONE)))
        assert any_condemned(world)
        async with Lease(lab.other.engine.refs) as slow:
            slow.hold(1)
            successor = asyncio.create_task(collect(lab.other))
            await asyncio.sleep(1.5 * LAPSE_SECONDS)
            for commit in lab.dropped:
                with pytest.raises((Unavailable, NotFound)):
                    await lab.other.request(messages.Describe(commit))
        await successor
        await lab.history.verify()

    simulate(0, story)


def test_a_withdrawal_that_arrives_late_leaves_new_condemnations():
    async def story(world):
        lab, changes, repeats = await Lab.open(world), [], []
        await crash_a_collection(lab, lambda: any_condemned(world))
        successor = await world.start()

        async def repeat_once_condemned_again(method, *args):
            if len(changes) > 1 and any_condemned(world) and not repeats:
                repeats.append(await lab.other.engine.refs.commit(*changes[0]))
            elif method == "commit" and any(key.startswith(records.CONDEMNED) for key in args[1]):
                changes.append(args)

        successor.before_call = repeat_once_condemned_again
        await collect(successor)
        assert set(changes[0][1].values()) == {None}
        assert repeats == [None]

    simulate(0, story)


def test_a_lost_reply_after_the_decision_does_not_restart_the_collection():
    async def story(world):
        lab, lost = await Lab.open(world), []

        async def lose(method, *args):
            if method == "commit" and not lost and is_decided(world):
                lost.append(world.refs.commit(*args))
                raise Unavailable("the reply was lost")

        lab.subject.before_call = lose
        assert (await collect(lab.subject)).packs == 2
        assert lost

    simulate(0, story)


def test_the_successor_of_one_that_had_decided_leaves_condemnations_that_can_be_withdrawn():
    async def story(world):
        lab = await Lab.open(world)
        await crash_a_collection(lab, lambda: is_decided(world))
        [head] = [
            ref.head for ref in await lab.other.request(messages.ListRefs("", False)) if ref.name == "z"
        ]
        await lab.history.delete("z")
        lab.subject = await world.start()
        await crash_a_collection(lab, lambda: any_condemned(world))
        async with Lease(lab.other.engine.refs) as slow:
            slow.hold(1)
            successor = asyncio.create_task(collect(lab.other))
            await asyncio.sleep(1.5 * LAPSE_SECONDS)
            assert (await lab.other.request(messages.Describe(head))).id == head
        await successor

    simulate(0, story)


def is_decided(world):
    return bool(world.refs.under(records.GONE)) and not any_condemned(world)
