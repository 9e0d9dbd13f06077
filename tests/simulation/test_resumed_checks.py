"""A check that is interrupted goes on where it stopped, and still meets everything."""

import asyncio
from contextlib import suppress
from itertools import count
from unittest import mock

import pytest
from history import collect
from test_uploads import SMALL_PARTS, Lab, clip
from world import simulate

from hedgerow.client.uploads import as_part
from hedgerow.collect import check, epochs, inspection, keys
from hedgerow.engine.payloads import parts
from hedgerow.errors import Unavailable
from hedgerow.service.audio import PutPart
from hedgerow.storage.objects import epoch_of

SETTINGS = [*SMALL_PARTS, (inspection, "SAVE_SECONDS", 0), (check, "_PACKS_A_STEP", 2)]


@pytest.fixture
def verified(monkeypatch):
    names, verify = [], check.verify_copies

    async def noting(objects, some):
        found = await verify(objects, some)
        names.extend(name for name in found if found[name].is_readable)
        return found

    monkeypatch.setattr(check, "verify_copies", noting)
    return names


async def aged(world):
    """Its newest commit names the oldest audio, and each epoch has a branch of its own."""
    lab = await Lab.open(world)
    for step in range(6):
        await lab.history.add("main", {f"m{step}": step})
        await lab.history.branch(f"side{step}", "main")
        await lab.history.add(f"side{step}", {"s": step})
        await lab.rounds(1)
    await lab.upload(lab.other, "main", "ce")
    await collect(lab.other)
    return lab


async def interrupt(lab, calls):
    counted = count()

    async def die(*_):
        lab.subject.alive = next(counted) < calls

    lab.subject.before_call = die
    with suppress(Unavailable):
        await check.check(lab.subject.engine)
    return not lab.subject.alive


def test_the_two_runs_verify_just_what_one_does(verified):
    async def story(world, calls):
        lab = await aged(world)
        verified.clear()
        whole, names = await check.check(lab.other.engine), set(verified)
        verified.clear()
        if not await interrupt(lab, calls):
            return None
        first = len(verified)
        report = await check.check(lab.other.engine)
        assert (report.objects, report.orphaned, report.findings) == (whole.objects, 0, [])
        assert set(verified) == names
        assert len(verified) - first == len(names) - report.resumed
        assert keys.CHECKING not in world.refs.entries
        return report.resumed

    runs = (simulate(0, lambda world, calls=calls: story(world, calls), SETTINGS) for calls in count(0, 25))
    assert len(set(iter(runs.__next__, None))) >= 5


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_lost_part_that_is_newer_than_the_commit_that_names_it_is_not_missed(is_lost):
    async def story(world, calls):
        lab = await aged(world)
        await lab.history.branch("slow")
        early = await epochs.current(lab.other.engine.refs)
        slow, resume = await world.start(), asyncio.Event()
        find = parts.find

        async def late(engine, *args, **named):
            if engine is slow.engine:
                await resume.wait()
            return await find(engine, *args, **named)

        with mock.patch.object(parts, "find", late):
            writing = asyncio.create_task(lab.upload(slow, "slow", "gh"))
            await asyncio.sleep(0.3)
            await epochs.open_next(lab.other.engine.refs)
            before = set(world.objects.stored)
            await lab.other.request(PutPart("main"), as_part(map(clip, "gh")))
            (part,) = world.objects.stored.keys() - before
            resume.set()
            assert epoch_of((await writing).id) == early.epoch < epoch_of(part)
        for step in range(2):
            await lab.history.add("main", {f"n{step}": step})
        await collect(lab.other)
        assert (await check.check(lab.other.engine)).orphaned == 0
        if is_lost:
            del world.objects.stored[part]
        if not await interrupt(lab, calls):
            return None
        report = await check.check(lab.other.engine)
        assert ([it.object for it in report.findings], report.orphaned) == ([part] * is_lost, 0)
        return report.resumed

    runs = (simulate(0, lambda world, calls=calls: story(world, calls), SETTINGS) for calls in count(0, 40))
    assert any(set(iter(runs.__next__, None)))


@pytest.mark.parametrize("meanwhile", ["merged and lost", "collected", "a day passes"])
def test_what_happens_between_the_runs_is_not_missed(meanwhile):
    async def story(world):
        lab = await aged(world)

        async def die_once_saved(*_):
            lab.subject.alive = keys.CHECKING not in world.refs.entries

        lab.subject.before_call = die_once_saved
        with pytest.raises(Unavailable):
            await check.check(lab.subject.engine)
        lost = []
        if meanwhile == "merged and lost":
            lost.append((await lab.history.merge("side0", "main")).parents[1][:48])
        await lab.history.delete("side0")
        if meanwhile == "collected":
            for name in "main", *(f"side{step}" for step in range(1, 6)):
                await lab.history.delete(name)
            await collect(lab.other)
        for name in lost:
            del world.objects.stored[name]
        await asyncio.sleep(inspection.FRESH_SECONDS * (meanwhile == "a day passes"))
        report = await check.check((await world.start()).engine)
        assert [it.object for it in report.findings] == lost
        assert bool(report.resumed) == (meanwhile != "a day passes")

    simulate(0, story, SETTINGS)
