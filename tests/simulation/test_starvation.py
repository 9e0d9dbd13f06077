"""A slow merge lands although quick writers keep changing what it rests on."""

import asyncio
import time
from itertools import count, pairwise
from types import SimpleNamespace

import pyarrow as pa
import pytest
from history import History
from msgspec.structs import replace
from world import simulate

from hedgerow.api.outcomes import Commit
from hedgerow.engine.coordination.lease import LAPSE_SECONDS
from hedgerow.engine.landing.reservation import Reservations
from hedgerow.errors import Unavailable
from hedgerow.format.change import Change, Counts, Plan, Premises
from hedgerow.service import messages

ROWS = [f"r{number}" for number in range(2000)]


async def story(world):
    quick, slow = await world.start(is_home=True), await world.start()
    history = History(world, [quick])
    await history.branch("main")
    await history.add("main", dict.fromkeys(ROWS, 0))
    await history.branch("large", "main")
    await history.attach("large", dict.fromkeys(ROWS, 1))
    rows, landed, merging = iter(ROWS), count(), True

    async def small_merges():
        while merging and (row := next(rows, None)):
            await history.branch(row, "main")
            await history.attach(row, {row: 1})
            assert isinstance(await history.merge(row, "main"), Commit)
            next(landed)

    slow.latency = 0.05
    writers = [asyncio.create_task(small_merges()) for _ in range(2)]
    try:
        async with asyncio.timeout(30):
            outcome = await history.merge("large", "main", on=slow, tries=1)
    finally:
        merging = False
        await asyncio.gather(*writers)
    assert outcome.added + outcome.unchanged == len(ROWS)
    assert next(landed) > 10


@pytest.mark.parametrize("seed", range(3))
def test_a_large_merge_is_not_starved(seed):
    simulate(seed, story)


def test_it_would_be_without_a_reservation(monkeypatch):
    monkeypatch.setattr(Reservations, "request", lambda *_: None)
    with pytest.raises(TimeoutError):
        simulate(0, story)


def test_reruns_that_have_nothing_left_to_add_do_not_wait_for_their_turns():
    """In some orders a rerun still adds rows after its try at once, and it rightly waits."""

    async def story(world):
        history, names = History(world, [await world.start(is_home=True)]), []
        await history.branch("main")
        for run in range(8):
            for part, ends in enumerate(pairwise([0, 10 + 2 * run, 50 - 3 * run, 60])):
                names.append(name := f"b{run}.{part}")
                await history.branch(name, "main")
                await history.add(name, {f"s{at}": 1 for at in range(*ends)})
        await asyncio.gather(*(history.merge(name, "main") for name in names))

    async def noting(self, stale, turn=Reservations.turn):
        began = time.monotonic()
        await turn(self, stale)
        waits.append(time.monotonic() - began)
        if waits[-1] and not (stale.op_id in asked and stale.plan.counts.added):
            needless.append(stale.op_id)
        if stale.reserve_seconds:
            asked.add(stale.op_id)

    waits, needless = [], []
    for seed in range(20):
        asked = set()
        simulate(seed, story, [(Reservations, "turn", noting)])
    assert len(waits) > 20 * 8 and not needless
    assert sum(map(bool, waits)) < len(waits) / 20


def test_quick_retries_cannot_keep_the_reservation_from_a_slow_one():
    def stale(op_id, *segments):
        plan = Plan(Change(shadows=list(segments)), Premises(dict.fromkeys(segments, 0)), Counts())
        return SimpleNamespace(op_id=op_id, plan=plan, reserve_seconds=100, rests_on_history=False)

    async def main():
        reservations = Reservations(None, lambda: None)
        quick, slow, other, apart = (
            stale("quick", 1),
            stale("slow", 1, 2),
            stale("other", 2),
            stale("apart", 3),
        )
        for proposal in quick, slow, other, apart:
            reservations.request(proposal)
        assert [reservations.holds_back(each, reservations.grants) for each in (quick, slow, apart)] == [
            False,
            True,
            False,
        ]
        reservations.release("quick")
        reservations.request(quick)
        assert [reservations.holds_back(each, reservations.grants) for each in (quick, slow, other)] == [
            True,
            False,
            True,
        ]
        assert not reservations.holds_back(other, 0)  # It came before any was granted.

    asyncio.run(main())


@pytest.mark.parametrize(
    "fate, least, most",
    [
        ("a twin lands", 0, 1),
        ("it gives up", 3, 4),
        ("its process dies", 0, LAPSE_SECONDS + 1),
        ("it works on", 19, 21),
        ("it renews late", 19, 29),
    ],
)
def test_a_reservation_lasts_only_while_its_operation_does(fate, least, most):
    async def story(world):
        await world.start(is_home=True)
        quick, slow = await world.start(), await world.start()
        history = History(world, [quick])
        await history.branch("main")
        await history.add("main", {"r": 0, "s": 0})
        for name, rows in ("large", "rs"), ("first", "r"), ("second", "s"):
            await history.branch(name, "main")
            await history.attach(name, dict.fromkeys(rows, 1))
        land, was_stale = slow.engine.committer.land, asyncio.Event()
        merge = messages.Merge("large", "main", "merge", op_id="large", author="", message="")

        async def overtaken(proposal):
            await history.merge("first", "main")
            assert await land(replace(proposal, reserve_seconds=100)) is None
            was_stale.set()
            await asyncio.sleep(3 if fate == "it gives up" else 20)
            raise Unavailable("it gave up")

        slow.engine.committer.land = overtaken
        merging = asyncio.create_task(slow.request(merge))
        await was_stale.wait()
        slow.alive = fate != "its process dies"
        if fate == "it renews late":
            slow.before_call = lambda *_: asyncio.sleep(world.random.uniform(0, 4))
        if fate == "a twin lands":  # Through another home.
            homes, world.homes = world.homes, []
            await quick.request(merge)
            world.homes = homes
        began = world.loop.now
        await history.do(messages.Attach, "main", "p", "replace", data=pa.table({"id": ["s"], "k": [2]}))
        seconds = world.loop.now - began
        if fate == "a twin lands":  # An attempt ends once its op id has an outcome.
            assert await merging == await quick.request(merge)
        else:
            with pytest.raises(Unavailable):
                await merging
        return seconds

    assert least < simulate(0, story) < most
