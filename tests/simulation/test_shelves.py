"""The records of the log's old blocks leave the refs, and the log reads, erases and backs up as before."""

import asyncio
from contextlib import suppress

import pytest
from history import History, collect
from stopping import stop_at_every_call
from test_backups import FolderRefs, back_up, beside, restore
from test_cold_starts import run_on
from test_gc_without_room import refuse
from world import simulate

from hedgerow.collect import check, logparts
from hedgerow.collect.routine import Collector
from hedgerow.engine import identity
from hedgerow.errors import Unavailable
from hedgerow.format import records, shelves
from hedgerow.format.records import LogPart, decode, encode
from hedgerow.service import messages
from hedgerow.storage.refs import Life


async def aged(world, writes=48):
    """Every other segment is of the branch "junk"."""
    history = History(world, [process := await world.start()])
    await history.branch("main")
    await history.branch("junk", "main")
    for number in range(writes):
        for name in "main", "junk":
            await history.add(name, {f"{name}{number}": 0})
    await settle(process)
    return history, process


async def settle(process):
    collector = Collector(process.engine)
    for _ in range(4):
        await collector.round()


def shelf_objects(world):
    stored = (world.refs.entries[key].value for key in world.refs.under(shelves.SHELF))
    return [decode(value, type=shelves.Shelf).objects[0] for value in stored]


def assert_few_keys(world):
    assert len(world.refs.under(records.LOG)) <= 2 * shelves.ENTRIES // logparts.BLOCK + logparts.BLOCK
    assert min(world.refs.under(records.LOG)) > records.log_key(4 * shelves.ENTRIES)


@pytest.mark.parametrize("has_room", [True, False])
def test_a_collection_erases_shelved_entries_and_they_are_shelved_again(has_room):
    async def story(world):
        history, process = await aged(world)
        assert_few_keys(world)
        await back_up(lambda: process, folder := beside(world, FolderRefs))
        first = shelf_objects(world)
        await history.delete("junk")
        if not has_room:
            world.objects.put = refuse
        assert (await collect(process)).segments == 48
        vars(world.objects).pop("put", None)
        for _ in range(2):
            await back_up(lambda: process, folder)
            await settle(process)
        assert_few_keys(world)
        assert set(first).isdisjoint([*world.objects.stored, *folder.objects.stored])
        await restore(folder, restored := beside(world))
        for each in world, folder, restored:
            report = await check.check((await each.start()).engine)
            assert not (report.findings or report.orphaned)
        await history.verify()

    simulate(0, story)


@pytest.mark.parametrize("seed", range(6))
def test_no_erasure_is_lost_and_no_reader_misled_beside_rival_shelvers(seed):
    async def story(world):
        _, process = await aged(world, 24)
        log = {number: entry async for number, entry in logparts.entries(process.engine, 1)}
        dead, erased = world.random.sample(sorted(log), 12), set()

        async def erase(engine, numbers):
            for number in numbers:
                while number not in erased:
                    with suppress(Unavailable):
                        await logparts.erase(engine, [number])
                        erased.add(number)

        async def shelve(engine):
            while len(erased) < len(dead):
                with suppress(Unavailable):
                    await logparts.move_out(engine, len(log))
                    await logparts.shelve(engine, len(log))

        async def read(engine):
            while len(erased) < len(dead):
                with suppress(Unavailable):
                    before = set(erased)
                    async for number, entry in logparts.entries(engine, 1):
                        assert (entry == log[number] and number not in before) or (
                            not entry and number in dead
                        )

        one, two, three, four, five = [(await world.start()).engine for _ in range(5)]
        world.loss = 0.02
        await asyncio.gather(
            erase(one, dead[:6]), erase(two, dead[6:]), shelve(three), shelve(four), read(five)
        )
        world.loss = 0
        expected = {number: entry for number, entry in log.items() if number not in dead}
        assert {number: it async for number, it in logparts.entries(five, 1) if it} == expected
        for number in log:
            assert (await one.log.get([number])).get(number) == expected.get(number)

    simulate(seed, story)


class Lab:
    """A store with shelves and their backup, from which half the entries are about to be erased."""

    @classmethod
    async def open(cls, world):
        self = cls()
        self.history, self.other = await aged(world, 17)
        self.world, self.subject, self.folder = world, await world.start(), beside(world, FolderRefs)
        assert shelf_objects(world)
        await self.back_up()
        await self.history.delete("junk")
        return self

    async def reshelve(self, process=None):
        await collect(process or self.other)
        await logparts.shelve((process or self.other).engine, 48)

    async def back_up(self, process=None):
        await back_up(lambda: process or self.other, self.folder)
        assert not (await check.check((await self.folder.start()).engine)).findings

    async def verify(self):
        await self.reshelve()
        await self.back_up()
        await self.history.verify()


@pytest.mark.parametrize("crash", [False, True])
def test_a_backup_is_whole_wherever_erasing_and_shelving_stop(crash):
    stop_at_every_call(Lab.open, lambda lab: lab.reshelve(lab.subject), Lab.back_up, crash, stride=37)


def test_a_backup_is_whole_wherever_they_overtake_it():
    stop_at_every_call(Lab.open, lambda lab: lab.back_up(lab.subject), Lab.reshelve, least_stops=0)


def test_older_refs_read_by_their_own_shelves():
    async def story(world):
        lab = await Lab.open(world)
        run_on(lab.other, Life(1, is_first=True))
        older, first = dict(world.refs.entries), shelf_objects(world)
        await lab.reshelve()
        await collect(lab.other)
        assert set(first).isdisjoint(shelf_objects(world))
        await identity.stamp(lab.other.engine.refs, lab.other.engine.objects, lab.other.engine.store)
        world.refs.entries = older
        assert await (await world.start()).request(messages.AcceptRefs())
        await collect(process := await world.start())
        await settle(process)
        await lab.history.verify()

    simulate(0, story)


def test_a_backup_with_little_new_reads_no_old_shelf():
    async def story(world):
        history, process = await aged(world)
        await back_up(lambda: process, folder := beside(world, FolderRefs))
        await history.add("main", {"new": 0})
        for name in shelf_objects(world):
            del world.objects.stored[name]
            folder.objects.stored[name] = None
        await back_up(lambda: process, folder)

    simulate(0, story)


def test_a_part_that_a_backup_amended_is_shelved_again():
    async def story(world):
        _, process = await aged(world)
        entries = [None, *(await process.engine.log.read(9, 7))[:7]]
        world.refs.commit({}, {records.log_key(15): encode(LogPart(8, entries))})
        await settle(process)
        assert_few_keys(world)
        assert await process.engine.log.read(8, 8) == entries

    simulate(0, story)


def test_check_names_a_lost_shelf():
    async def story(world):
        await aged(world)
        del world.objects.stored[name := shelf_objects(world)[1]]
        report = await check.check((await world.start()).engine)
        assert report.missing and any(name in each.object + each.detail for each in report.findings)

    simulate(0, story)
