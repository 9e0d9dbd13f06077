"""Under a backlog, a batch's swap leaves before the last one's is answered."""

import asyncio
from itertools import count

import pyarrow as pa
import pytest
from history import History
from msgspec.structs import replace
from world import simulate

from hedgerow.engine import queue
from hedgerow.errors import Unavailable
from hedgerow.outcomes import Commit
from hedgerow.service import messages
from hedgerow.storage.refs import satisfies
from hedgerow.tasks import Cache

MERGES = 40
SMALL_BATCHES = [(queue, "BACKLOG", 2), (queue, "MAX_TRANSACTION_KEYS", 6)]


def land_backlog(seed, before_call, settings=()):
    """Merge many branches at once through one home, check all promises, and return the seconds that it took."""

    async def story(world):
        home = await world.start(is_home=True)
        history = History(world, [await world.start()])
        await history.branch("main")
        names = [f"b{number}" for number in range(MERGES)]
        for name in names:
            await history.branch(name, "main")
            await history.add(name, {name: 0})
        home.before_call, home.latency, began = before_call, 0.0001, world.loop.now
        outcomes = await asyncio.gather(*(history.merge(name, "main") for name in names))
        seconds, home.before_call = world.loop.now - began, None
        assert all(isinstance(outcome, Commit) for outcome in outcomes)
        await history.verify()
        return seconds

    return simulate(seed, story, [*SMALL_BATCHES, *settings])


def test_slow_swaps_overlap():
    async def slow(method, *_):
        await asyncio.sleep(method == "commit")

    batches = MERGES / 2
    assert land_backlog(0, slow) < batches / 2
    assert land_backlog(0, slow, [(queue, "MAX_FLIGHTS", 1)]) >= batches


@pytest.mark.parametrize("mishap", ["overtaken", "lost"])
@pytest.mark.parametrize("method", ["commit", "put"])
@pytest.mark.parametrize("victim", [1, 2, 5])
def test_the_chain_recovers_from_a_mishap(victim, method, mishap):
    calls, by_value = [], []

    async def before_call(called, *args):
        if called == "commit":
            by_value.append(isinstance(args[0]["ref/main"], bytes))
        calls.append(called)
        if called == method and calls.count(method) == victim:
            await asyncio.sleep(0.5)
            if mishap == "lost":
                raise Unavailable("it was lost")
        await asyncio.sleep(0.05)

    land_backlog(victim, before_call)
    assert sum(by_value[-8:]) >= 4
    assert len(by_value) <= MERGES / 2 + 2 * queue.MAX_FLIGHTS


def test_a_chain_without_its_guard_is_caught(monkeypatch):
    calls = count()

    async def before_call(method, *_):
        if method == "commit" and next(calls) == 1:
            await asyncio.sleep(0.5)
            raise Unavailable("it was lost")
        await asyncio.sleep(0.05)

    monkeypatch.setattr(
        "world.satisfies", lambda entry, guard: isinstance(guard, bytes) or satisfies(entry, guard)
    )
    with pytest.raises(AssertionError):
        land_backlog(0, before_call)


async def proposals_of(history, front, sources):
    """What merging each source into the trunk proposes, with nothing landed."""
    proposals, land = [], front.engine.homes.land

    async def catch(proposal):
        proposals.append(proposal)
        raise Unavailable("it was caught")

    front.engine.homes.land = catch
    for source in sources:
        await history.merge(source, "main", tries=1)
    front.engine.homes.land = land
    return proposals


def test_a_proposal_that_lands_after_all_holds_nothing_back():
    async def story(world):
        home, front = await world.start(is_home=True), await world.start()
        history, swaps = History(world, [front]), count()
        await history.branch("main")
        await history.add("main", {"r": 0, "q": 0, "u": 0})
        for name, rows in ("lost", "r"), ("slow", "rq"), ("other", "u"):
            await history.branch(name, "main")
            await history.attach(name, dict.fromkeys(rows, 1))
        lost, slow, other = await proposals_of(history, front, ["lost", "slow", "other"])

        async def lose_the_first(method, *_):
            if method == "commit" and not next(swaps):
                await asyncio.sleep(0.2)
                raise Unavailable("it was lost")

        home.before_call, land = lose_the_first, world.homes[0].land
        ahead = asyncio.create_task(land(lost))
        await asyncio.sleep(0.05)
        assert all(await asyncio.gather(land(replace(slow, reserve_seconds=60)), land(other)))
        with pytest.raises(Unavailable):
            await ahead
        async with asyncio.timeout(5):
            await history.do(messages.Attach, "main", "p", "replace", data=pa.table({"id": ["r"], "k": [5]}))

    simulate(0, story, [(queue, "BACKLOG", 1)])


def test_a_batch_lands_although_the_unstored_pack_ahead_has_left_the_cache():
    async def story(world):
        home, front = await world.start(is_home=True), await world.start()
        history = History(world, [front])
        await history.branch("main")
        for name in "ab":
            await history.branch(name, "main")
            await history.add(name, {name: 0})
        first, second = await proposals_of(history, front, "ab")
        home.engine.commits._packs = Cache(0)
        home.before_call = lambda method, *_: asyncio.sleep(method == "put")
        ahead = asyncio.create_task(world.homes[0].land(first))
        await asyncio.sleep(0.2)
        assert (await world.homes[0].land(second)).parents[0] == (await ahead).id

    simulate(0, story, [(queue, "BACKLOG", 1)])
