"""Full collections count links. Here a plain mark of all history says what they should have kept, and freed."""

import asyncio
import os
from contextlib import suppress
from dataclasses import replace

import pytest
from history import History, collect
from msgspec import structs
from test_backups import FolderRefs, back_up, beside
from test_random_histories import assert_no_surprises
from test_uploads import SMALL_PARTS, Lab
from world import EAGER_PARKING, simulate

from hedgerow.api.outcomes import Commit
from hedgerow.collect import check, deletion, epochs, full, keys, logparts, mark, tally
from hedgerow.collect.mark import gone
from hedgerow.collect.routine import Collector
from hedgerow.collect.sweep import Swept
from hedgerow.engine import sorted_tables
from hedgerow.errors import HedgerowError
from hedgerow.filters import parse
from hedgerow.format import pack, records
from hedgerow.service import messages
from hedgerow.storage.refs import Life

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 12))
SMALL_TABLES = [(sorted_tables, "LEAF_KEYS", 8), (sorted_tables, "FAN_OUT", 3)]


async def reached(engine, heads):
    """The packs, and the objects of the segments and parts. It fails if any is not there."""
    log = {number: entry async for number, entry in logparts.entries(engine, 1)}
    packs, segments, waiting = set(), set(), list(heads)
    while waiting:
        if (name := waiting.pop()) not in packs:
            packs.add(name)
            for commit in await mark.read_commits(engine, name):
                waiting += [*commit.packs, *(pack.split(parent)[0] for parent in commit.parents)]
                assert all(log[number] for number in commit.segments), "a held segment was erased"
                numbers = [each for number in commit.segments for each in (number, *log[number].parts)]
                assert all(log[number] for number in numbers), "a held part was erased"
                segments.update(log[number].object for number in numbers)
    assert not await gone(engine, packs | segments), "something that is held was collected"
    for name in segments:
        await engine.objects.get(name)
    return packs, segments


async def published(engine):
    """The packs of all swept epochs, and the segments and parts that are still in the log."""
    swept, _ = await keys.load(engine.refs, keys.SWEPT, Swept())
    packs = {
        name async for each in epochs.read_ledgers(engine, range(1, swept.epoch + 1)) for name in each.packs()
    }
    entries = [entry async for _, entry in logparts.entries(engine, 1) if entry]
    return packs, {it.object for it in entries if it.producer != records.ARCHIVE_PRODUCER}


class Garden:
    """Bursts of work beside collections, rounds and backups that crash. The oracle looks between them."""

    def __init__(self, world):
        self.world, self.random = world, world.random
        self.branches, self.commits, self.sent, self.ids = ["main"], {}, [], []
        self.folder = beside(world, FolderRefs)
        self.logged = set()

    async def run(self):
        world, loss = self.world, self.random.choice([0, 0, 0.004])
        self.history = History(world, [await world.start()])
        self.ids.append((await self.history.branch("main")).head)
        for _ in range(5):
            helpers = [await world.start() for _ in range(4)]
            keeping, world.loss = asyncio.create_task(self.keep()), loss
            await asyncio.gather(self.work(), self.work(), *map(self.upkeep, helpers))
            keeping.cancel()
            world.loss = 0
            await asyncio.sleep(100)
            await self.compare(await world.start(), has_late_puts=bool(loss))

    async def keep(self):
        while True:
            await asyncio.sleep(30)
            with suppress(HedgerowError):
                await full.resume_if_abandoned(self.history.processes[0].engine)

    async def work(self):
        for _ in range(9):
            await asyncio.sleep(self.random.expovariate(4))
            with suppress(HedgerowError):
                if isinstance(outcome := await self.act(), Commit):
                    self.ids.append(outcome.id)

    async def act(self):
        history, choice = self.history, self.random.choice
        branch, new = choice(self.branches), f"ref{len(history.asked)}"
        commit = choice(choice([self.ids, self.ids[-5:]]))
        match choice("bbbuuuaammdddpsr"):
            case "b":
                self.branches.append(new)
                return await history.branch(new, choice([branch, branch, commit, None]))
            case "u":
                return await Lab.upload(
                    self, history.processes[0], branch, self.random.sample("abcdefghX", 2)
                )
            case "a":
                return await history.add(branch, {new: choice([0, 1])})
            case "m":
                return await history.merge(choice([choice(self.branches), commit]), branch)
            case "d" if len(self.branches) > 1:
                self.branches.remove(branch)
                return await history.delete(branch)
            case "p":
                return await history.pin(new, commit)
            case "s":
                self.branches.append(new)
                return await history.do(
                    messages.CreateRef, "branch", new, branch, False, parse("x < 1").encode()
                )
            case "r":
                return await history.do(messages.Revert, commit, branch)

    async def upkeep(self, process):
        left = self.random.choice([10**9, self.random.randrange(400)])
        dies_at = self.random.choice([None, records.GONE, keys.COUNTS, keys.LOG_MOVED])

        async def die_in_time(method, *args):
            nonlocal left
            if method == "commit" and dies_at and any(key.startswith(dies_at) for key in args[1]):
                left = min(left, self.random.randrange(1, 6))
            process.alive = (left := left - 1) > 0

        process.before_call = die_in_time
        await asyncio.sleep(self.random.expovariate(1))
        with suppress(HedgerowError, keys.Overtaken):
            match self.random.choice("ccrb"):
                case "c":
                    await collect(process)
                case "r":
                    await (collector := Collector(process.engine)).round()
                    await collector.park()
                case "b" if not hasattr(self.folder, "is_taken"):
                    self.folder.is_taken = True
                    await back_up(lambda: process, self.folder)

    async def compare(self, process, has_late_puts):
        engine, stored = process.engine, self.world.objects.stored
        packs, logged = await published(engine)
        self.logged |= logged
        condemned = await keys.suffixes(engine.refs, records.CONDEMNED)
        await reached(engine, packs - await gone(engine, packs) - condemned.keys())  # Any may be pinned.
        if has_late_puts:  # Only a check finds garbage that has come back.
            await check.check(engine)
        await collect(process)
        held_packs, held_segments = await reached(engine, await mark.heads(engine))
        packs, logged = await published(engine)
        assert packs - await gone(engine, packs) == held_packs == packs & stored.keys()
        assert logged == held_segments == (self.logged | logged) & stored.keys()
        vars(self.folder).pop("is_taken", None)
        await back_up(lambda: process, self.folder)
        copied = (packs | self.logged | logged) & self.folder.objects.stored.keys()
        assert copied == held_packs | held_segments
        await back_up(lambda: process, fresh := beside(self.world, FolderRefs))
        assert self.folder.objects.stored.keys() == fresh.objects.stored.keys()


def run(seed):
    turns = [(full, "_PACKS_A_TURN", 2)] * (seed % 4 == 1)
    parking = EAGER_PARKING * (seed % 4 == 2)
    no_patrol = [(full.Tidier, "_patrol", _nothing)] * (seed % 3 != 0)  # It would hide a missing note.
    settings = [*SMALL_PARTS, *parking, *SMALL_TABLES, *turns, *no_patrol]
    simulate(seed, lambda world: Garden(world).run(), settings)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_collection_leaves_just_what_a_mark_reaches(seed, caplog):
    run(seed)
    assert_no_surprises(caplog)
    assert "reads all history" not in caplog.text


@pytest.mark.parametrize("collections_between", [0, 1])
def test_a_part_that_was_appended_twice_goes_with_its_last_row(collections_between):
    async def story(world):
        lab = await Lab.open(world)
        committer = lab.subject.engine.committer
        append = committer.append

        async def twice(*args):
            await append(*args)
            return await append(*args)

        committer.append = twice
        await lab.history.branch("job")
        await lab.upload(lab.subject, "job", "gh")
        for _ in range(collections_between):
            await collect(lab.other)
            assert lab.stored() == set("abgh")
        await lab.history.delete("job")
        await collect(lab.other)
        assert lab.stored() == set("ab")
        await lab.verify()

    simulate(0, story, SMALL_PARTS)


@pytest.mark.parametrize(("budget", "collections"), [(1000, 1), (8, 40), (0, 0)])
def test_garbage_that_comes_back_goes_again_with_no_check(budget, collections):
    async def story(world):
        lab = await Lab.open(world)
        await lab.rounds(3)
        before = dict(world.objects.stored)
        for _ in range(3):
            await collect(lab.other)
        back = before.keys() - world.objects.stored.keys()
        assert pack.split(lab.dropped.id)[0] in back
        world.objects.stored |= before
        for _ in range(collections):
            await collect(lab.other)
        if not budget:  # A machine has started.
            lab.other.engine = replace(lab.other.engine, lives=lambda: asyncio.sleep(0, [Life(7, True)]))
            await collect(lab.other)
        assert back.isdisjoint(world.objects.stored)
        await lab.verify()

    simulate(0, story, [*SMALL_PARTS, (full, "PATROLLED_ENTRIES", budget)])


def test_after_a_restart_each_collection_lists_only_some_old_epochs_and_calls_for_the_next():
    async def story(world):
        lab = await Lab.open(world)
        await lab.rounds(3)
        before = dict(world.objects.stored)
        for _ in range(3):
            await collect(lab.other)
        back, runs = before.keys() - world.objects.stored.keys(), 0
        world.objects.stored |= before
        lab.other.engine = replace(lab.other.engine, lives=lambda: asyncio.sleep(0, [Life(7, True)]))
        await collect(lab.other)
        assert pack.split(lab.dropped.id)[0] in world.objects.stored
        while keys.UNFREED in world.refs.entries and (runs := runs + 1) < 20:
            await asyncio.sleep(3600)
            await full.collect_if_due(lab.other.engine)
        assert 1 < runs < 20 and back.isdisjoint(world.objects.stored)
        await lab.verify()

    small = (full, "PATROLLED_ENTRIES", 0), (full, "DOUBTED_ENTRIES", 1), (deletion, "_EPOCHS_A_NOTE", 3)
    simulate(0, story, [*SMALL_PARTS, *small])


async def _nothing(*_):
    pass


def _without(field):
    by = tally.Linked.by
    return lambda name, commits: structs.replace(by(name, commits), **{field: ()})


async def _without_parts(self, packs):
    return [tally._segment(number) for linked in packs for number in linked.segments]


def _once_for_many(add):
    return lambda self, changes: add(self, {node: min(count, 0) for node, count in changes.items()})


def _twice(release):
    async def twice(self, garbage):
        await self._add({node: -count for node, count in garbage.dropped.items()})
        await release(self, garbage)

    return twice


def _never(release):
    return lambda self, garbage: garbage.dropped.clear() or release(self, garbage)


@pytest.mark.parametrize(
    "planted",
    [
        pytest.param((tally.Linked, "by", _without("segments")), id="no links to segments"),
        pytest.param((tally.Tally, "_segment_links", _without_parts), id="no links to parts"),
        pytest.param(
            (tally.Tally, "_add", _once_for_many(tally.Tally._add)), id="second links are not counted"
        ),
        pytest.param((tally.Tally, "release", _twice(tally.Tally.release)), id="links are taken off twice"),
        pytest.param((tally.Tally, "release", _never(tally.Tally.release)), id="links are never taken off"),
        pytest.param((full.Tidier, "_find_upkeep", _nothing), id="the collector's own objects go"),
        pytest.param((deletion, "_notes", lambda *_: {}), id="a crash leaves no note"),
    ],
)
def test_a_planted_bug_is_caught(planted, monkeypatch):
    monkeypatch.setattr(*planted)
    with pytest.raises((AssertionError, HedgerowError)):
        for seed in range(40):
            run(seed)
