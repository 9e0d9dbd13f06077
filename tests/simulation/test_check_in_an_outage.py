"""An outage is neither a clean check nor a loss."""

from itertools import count

import pytest
from history import History
from world import EAGER_PARKING, NO_INLINE_PACKS, simulate

from hedgerow.collect import check
from hedgerow.collect.routine import Collector
from hedgerow.errors import Unavailable
from hedgerow.storage.copies import Copies, verify_copies


async def fill(world):
    """A store with an archive, blocks of the log and new commits. Returns the object of its first rows."""
    history = History(world, [process := await world.start()])
    await history.branch("main")
    collector = Collector(process.engine)
    for step in range(12):
        await history.add("main", {f"r{step}": step})
        if step in (7, 8, 9, 10):
            await collector.round()
            await collector.park()
    return (await process.engine.segments.entries([1]))[1].object


@pytest.mark.parametrize("settings", [[], NO_INLINE_PACKS + EAGER_PARKING], ids=["inline", "parked"])
@pytest.mark.parametrize("calls_lost", [1, 2, 4])
@pytest.mark.parametrize("has_loss", [False, True])
def test_an_outage_from_each_call_on(has_loss, calls_lost, settings):
    async def story(world):
        first = await fill(world)
        if has_loss:
            del world.objects.stored[first]
        lost = [finding.object for finding in (await check.check((await world.start()).engine)).findings]
        assert first in lost if has_loss else not lost
        refused = 0
        for start in count():
            process, calls = await world.start(), count()

            async def fail(*_, start=start, calls=calls):
                if start <= next(calls) < start + calls_lost:
                    raise Unavailable("there is an outage")

            process.before_call = fail
            try:
                report = await check.check(process.engine)
            except Unavailable:
                refused += 1
            else:
                assert [finding.object for finding in report.findings] == lost
            if next(calls) <= start:
                break
        assert refused > 20

    simulate(0, story, settings)


def test_a_pack_that_seems_damaged_only_once_hides_no_loss_behind_it():
    async def story(world):
        del world.objects.stored[await fill(world)]
        process = await world.start()
        (head,) = await check.mark.heads(process.engine)
        data = world.objects.stored[head]
        world.objects.stored[head] = b""

        async def mend(method, *args):
            if method == "scan" and args[0].startswith("pack/"):  # Between following and verifying.
                world.objects.stored[head] = data

        process.before_call = mend
        with pytest.raises(Unavailable):
            await check.check(process.engine)
        assert (await check.check(process.engine)).missing

    simulate(0, story, NO_INLINE_PACKS)


@pytest.mark.parametrize(
    ("copies", "short", "verdicts"),
    [
        (Copies("readable", intact=["a", "b", "c"]), 1, []),
        (Copies("unknown", intact=["a"], damaged=["b"], unreachable=["c", "d"]), 0, []),
        (Copies("lost", intact=["a"], damaged=["b", "c", "d"]), 0, ["lost"]),
    ],
    ids=["owners have fragments of two ks", "machines are away", "lost"],
)
def test_the_state_of_an_object_decides_and_not_its_holders(copies, short, verdicts, monkeypatch):
    async def story(world):
        async def verify(objects, names):
            return await verify_copies(objects, names) | dict.fromkeys({first} & {*names}, copies)

        first = await fill(world)
        monkeypatch.setattr(check, "verify_copies", verify)
        checking = check._Check((await world.start()).engine)
        assert (await checking.run()).short_of_copies == short
        assert list((await checking.verdicts(set())).values()) == verdicts

    simulate(0, story)
