"""Reads that are late must not multiply the load that made them late."""

import asyncio
from collections import Counter
from functools import partial

from replica_world import simulate

from hedgerow.cluster.replicas import catalog_file
from hedgerow.cluster.replicas.holder import Holder
from hedgerow.cluster.replicas.messages import READ, REPORT, SKIM
from hedgerow.errors import Unavailable
from hedgerow.storage.gathering import gathered
from hedgerow.storage.object_logs import HeldObjects
from hedgerow.storage.object_logs.listing import Listing
from hedgerow.storage.objects import Absent, object_name


def objects_of(numbers):
    return {object_name(1, data := b"%d" % number): data for number in numbers}


async def hold(world, objects):
    """Returns once every keeper has listed them."""
    for machine in world.machines.values():
        await machine.disk.objects.put_new(objects)
    await world.until(
        lambda: all(it.disk.progress().objects == len(it.held()) for it in world.machines.values())
    )


def holder_on(machine):
    return Holder(machine.disk, machine.objects._peers.live)


def counted(target, name, counts, weigh=lambda _: 1):
    """A setting that adds up what a function returns."""
    function = getattr(target, name)

    def count(*arguments, **named):
        counts[name] += weigh(result := function(*arguments, **named))
        return result

    return target, name, count


def test_a_report_of_one_object_does_not_read_its_whole_epoch():
    read_bytes = Counter()

    async def story(world):
        await world.start()
        await hold(world, held := objects_of(range(40_000)))
        await (machine := world.machines["a"]).crash()
        holder, absent = holder_on(machine), list(objects_of(range(-10, 0)))
        await holder.report(absent[:1], verifies=True)
        for name in [*absent, *list(held)[:10]]:
            read_bytes.clear()
            [found] = (await holder.report([name], verifies=True)).found
            assert (bool(found.sound), found.is_missed) == (name in held, False)
            assert await machine.disk.verify(name) == ("good" if name in held else "missing")
            assert read_bytes.total() < 100_000

    weighed = (
        counted(catalog_file, "_verified", read_bytes, len),
        counted(Listing, "_read_entries", read_bytes, len),
    )
    simulate(0, "a", story, weighed)


def test_what_a_holder_remembers_of_the_catalog_follows_the_keeper():
    async def story(world):
        await world.start()
        disk, listed = world.machines["a"].disk, set()
        every = dict.fromkeys(objects_of(range(200)), ())
        disk.deleted = lambda _: set()
        for step in range(40):
            if step % 19 == 18:
                await disk.delete(gone := sorted(listed)[:5])
                listed.difference_update(gone)
            await hold(world, new := objects_of(range(5 * step, 5 * step + 5)))
            await asyncio.sleep(5)
            listed.update(new)
            assert set(disk._lost(every)) == listed

    simulate(0, "a", story)


def test_a_crowd_of_questions_shares_one_look():
    looks = Counter()

    async def story(world):
        await world.start()
        await hold(world, held := objects_of(range(0, 200, 2)))
        report, names = partial(holder_on(world.machines["a"]).report, verifies=True), objects_of(range(200))
        reports = await asyncio.gather(*(report([name]) for name in names))
        assert [bool(it.found[0].sound) for it in reports] == [name in held for name in names]
        assert looks.total() == 1

    simulate(0, "a", story, [counted(HeldObjects, "look", looks)])


def test_a_file_that_fails_or_hangs_spoils_no_question_about_another():
    async def story(world):
        await world.start()
        await hold(world, held := objects_of(range(3)))
        failing, hanging, well = held
        machine = world.machines["a"]
        report, usual = partial(holder_on(machine).report, verifies=True), machine.disk.objects.look

        async def look(names, verifies):
            if failing in names:
                raise Unavailable("it cannot be read")
            await asyncio.sleep(1000 * (hanging in names))
            return await usual(names, verifies=verifies)

        machine.disk.objects.look = look
        failure, reports = await asyncio.gather(report([failing]), report([well]), return_exceptions=True)
        assert isinstance(failure, Unavailable) and reports.found[0].sound
        machine.spawn(report([hanging]))
        await asyncio.sleep(0.1)
        assert (await asyncio.wait_for(report([well]), 2)).found[0].sound

    simulate(0, "a", story)


def test_late_reads_ask_busy_holders_few_more_questions():
    async def story(world):
        await world.start()
        await hold(world, held := objects_of(range(256)))
        calls = Counter()

        async def slowly(method, handler, *arguments):
            calls[method] += 1
            await asyncio.sleep(5)
            return await handler(*arguments)

        for machine in world.machines.values():
            for method in READ.name, SKIM.name, REPORT.name:
                machine.handlers[method] = partial(slowly, method, machine.handlers[method])
        own = (objects := world.machines["a"].objects)._reader._disk.objects
        own.give, own.get_cached = partial(slowly, READ.name, own.give), lambda *_: None
        assert await asyncio.gather(*map(objects.get, held)) == list(held.values())
        assert calls[SKIM.name] + calls[REPORT.name] < calls[READ.name] / 10

    simulate(0, "a b c", story)


def test_gathered_reads_share_their_calls_but_not_their_failures():
    calls = Counter()

    async def story(world):
        await world.start()
        await hold(world, held := objects_of(range(200)))
        get = gathered(world.machines["a"].objects)
        assert await asyncio.gather(*map(get, held)) == list(held.values())
        assert calls.total() == 1
        absent, *found = await asyncio.gather(*map(get, [*objects_of([-1]), *held]), return_exceptions=True)
        assert isinstance(absent, Absent) and found == list(held.values())

    simulate(0, "a b c", story, [counted(HeldObjects, "give", calls)])


def test_upkeep_waits_once_for_a_silent_node_and_counts_it_when_it_is_back():
    async def story(world):
        await world.start()
        await hold(world, held := objects_of([0]))
        [name], objects = held, world.machines["a"].objects
        world.machines["c"].cut_until = world.loop.now + 1000
        async with asyncio.timeout(5):
            for _ in range(40):
                assert await objects.names(1) == [name]
                assert (await objects.verify_copies([name]))[name].unreachable == ["c"]
        assert objects.misses() == 40
        await asyncio.sleep(1000)
        assert (await objects.verify_copies([name]))[name].intact == ["a", "b", "c"]

    simulate(0, "a b c", story)
