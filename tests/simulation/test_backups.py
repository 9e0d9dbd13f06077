"""Backups and restores beside writers, collectors and parking, under random faults, and stopped at each call."""

import asyncio
import os
from contextlib import suppress
from itertools import count, pairwise

import pytest
from history import collect
from test_collector_races import Lab
from test_random_histories import Story, assert_no_surprises
from world import EAGER_PARKING, MemoryRefs, Process, World, _Link, simulate

from hedgerow.api.access import OWNER
from hedgerow.api.outcomes import Commit, RefOutcome
from hedgerow.backup import contents, cut, increments, passes, restoring, saving
from hedgerow.collect import check
from hedgerow.collect.routine import Collector
from hedgerow.collect.sweep import Swept
from hedgerow.errors import HedgerowError, NotFound, Unavailable, WrongStore
from hedgerow.format import records
from hedgerow.service import messages
from hedgerow.service.registry import serve
from hedgerow.storage.refs import Entry

SEEDS = int(os.environ.get("HEDGEROW_SEEDS", 8))


class FolderRefs(MemoryRefs):
    def commit(self, guards, changes):
        """A folder takes a transaction of any size."""
        revision = super().commit(guards, {})
        for name, value in changes.items() if revision else ():
            self.entries.pop(name, None)
            if value is not None:
                self.entries[name] = Entry(value, revision)
        return revision


def beside(world, refs=MemoryRefs):
    """Other storage, on the same clock."""
    other = World(world.random.random(), world._folder / world.random.randbytes(4).hex())
    other.loop.close()
    other._folder.mkdir()
    other.loop, other.refs = world.loop, refs()
    return other


def exchange(process):
    async def send(request, data):
        for _ in range(20):
            with suppress(Unavailable):
                return await serve(process().engine, None, OWNER, request, data)
            await asyncio.sleep(0.1)
        raise Unavailable("no answer")

    return send


async def back_up(source, folder, runner=None):
    runner = runner or Process(folder)

    async def absent(names):
        return [name for name in names if name not in folder.objects.stored]

    links = _Link(runner, folder.refs), _Link(runner, folder.objects)
    return await saving.save(exchange(source), *links, absent, lambda: asyncio.sleep(0, True), lambda _: None)


async def restore(folder, target, fronts=None):
    fronts, reader = fronts or [await target.start()], await folder.start()

    async def reopen():
        fronts.append(await target.start())
        fronts[-1].before_call = fronts[0].before_call

    objects = _Link(reader, folder.objects)
    await restoring.restore(
        exchange(lambda: reader), objects, exchange(lambda: fronts[-1]), reopen, lambda _: None
    )


async def verify(history, folder, told_before):
    """Restore the backup. It must hold all that was acknowledged before it began, and be a state that the store had."""
    target = beside(folder)
    await restore(folder, target)
    process, restored, heads = await target.start(), type(history)(target, []), {}
    for op_id, asked in list(history.asked.items()):
        if (outcome := await process.request(messages.GetResult(op_id))) is None:
            assert op_id not in told_before, "an acknowledged operation is not in the backup"
            continue
        assert history.told.get(op_id, outcome) == outcome
        restored.asked[op_id], restored.told[op_id] = asked, outcome
    restored.times = history.times
    order = {op_id: at for op_id, at in history.world.refs.order.items() if op_id in history.asked}
    landed = sorted(restored.told, key=order.get)
    assert landed == sorted(order, key=order.get)[: len(landed)], (
        "the operations are not those of one instant"
    )
    for op_id in landed:
        match restored.asked[op_id][0], restored.told[op_id]:
            case _, RefOutcome("delete", name):
                del heads[name]
            case _, RefOutcome(_, name, head):
                heads[name] = head
            case request, Commit(id=head):
                heads[request.into if isinstance(request, messages.Merge) else request.branch] = head
    assert {ref.name: ref.head for ref in await process.request(messages.ListRefs("", False))} == heads
    assert not (await check.check((await folder.start()).engine)).findings
    for _ in range(3):
        await Collector(process.engine).round()
    await restored.verify()


class OrderedRefs(MemoryRefs):
    def __init__(self):
        super().__init__()
        self.order = {}

    def commit(self, guards, changes):
        if revision := super().commit(guards, changes):
            for name in changes:
                if name.startswith(records.OP):
                    self.order.setdefault(name.removeprefix(records.OP), len(self.order))
        return revision


def copy_of(folder):
    copied = beside(folder, FolderRefs)
    copied.refs.entries, copied.refs.revision = dict(folder.refs.entries), folder.refs.revision
    copied.objects.stored, copied.objects.marked = dict(folder.objects.stored), set(folder.objects.marked)
    return copied


def run(seed, settings=(), spare_the_first=True, kind=Story):
    async def tale(world):
        world.refs = OrderedRefs()
        story, folder, made = kind(world), beside(world, FolderRefs), []

        async def back_up_often():
            while story.running and not running.done():
                await story.rest(2)
                runner, told = Process(folder), set(story.history.told)
                # A spared run is not killed, nor so slow that it outlasts the story's processes.
                spared = spare_the_first and not made
                runner.latency = world.random.choice([0.001, 0.02] if spared else [0.001, 0.02, 0.3])
                if not spared and world.random.random() < 0.3:
                    world.loop.call_later(world.random.expovariate(1), setattr, runner, "alive", False)
                with suppress(Unavailable):
                    await back_up(lambda: world.random.choice(story.processes), folder, runner)
                    made.append((copy_of(folder), told))

        running = asyncio.create_task(story.run())
        while not (story.tasks[3:] or running.done()):
            await asyncio.sleep(0.1)
        await back_up_often()
        await running
        last = await world.start()
        await back_up(lambda: last, folder)
        assert made or not spare_the_first
        for each, told in [*world.random.sample(made, min(2, len(made))), (folder, set(story.history.told))]:
            await verify(story.history, each, told)

    simulate(seed, tale, settings)


@pytest.mark.parametrize("parking", [(), EAGER_PARKING], ids=["plain", "parked"])
@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_backup_is_one_whole_instant(seed, parking, caplog):
    run(seed, parking)
    assert_no_surprises(caplog)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_so_is_one_that_follows_a_first_run_which_was_killed_or_slow(seed, caplog):
    run(seed, EAGER_PARKING if seed % 2 else (), spare_the_first=False)
    assert_no_surprises(caplog)


@pytest.mark.parametrize("seed", range(SEEDS))
def test_so_is_one_that_builds_on_the_last_since_no_full_collection_came_between(seed, caplog):
    run(seed, [*(EAGER_PARKING if seed % 2 else ()), (Story, "collect_fully", lambda _: asyncio.sleep(0))])
    assert_no_surprises(caplog)


async def _read_in_pages(refs):
    ranges = pairwise(["", "m", "p", "~"])
    return {key: entry.value for start, end in ranges for key, entry in await refs.scan(start, end, 10**6)}


@pytest.mark.parametrize(
    "planted",
    [
        pytest.param([(cut, "read_all", _read_in_pages)], id="many scans"),
        pytest.param(
            [
                (Story, "collect_fully", lambda _: asyncio.sleep(0)),  # Alone, this passes: see above.
                (cut.Cut, "swept", lambda self: Swept(self.epoch.number)),
                (increments, "dropped", lambda *_: asyncio.sleep(0, set())),
                (passes._Pass, "is_new", lambda *_: False),
            ],
            id="skips open epochs",
        ),
        pytest.param([(contents.Walk, "_note", lambda *_: None)], id="no packs"),
    ],
)
def test_a_planted_bug_is_caught(planted, monkeypatch):
    for each in planted:
        monkeypatch.setattr(*each)
    with pytest.raises((AssertionError, HedgerowError, KeyError)):
        for seed in range(20):
            run(seed)


def at_every_call(story, stride=1):
    stops = next(
        at
        for at in count(0, stride)
        if not simulate(at, lambda world, at=at: story(world, at), EAGER_PARKING)
    )
    assert stops > 10


async def churn(lab):
    await lab.history.delete("z")
    await lab.history.add("main", {"late": 1})
    await lab.rounds(4)
    await collect(lab.other)


@pytest.mark.parametrize("crash", [False, True])
def test_a_second_backup_stops_while_all_that_it_wanted_is_collected(crash):
    async def story(world, stop_at):
        world.refs = OrderedRefs()
        lab, folder, calls, acted = await Lab.open(world), beside(world, FolderRefs), count(), []
        await lab.rounds(3)
        await back_up(lambda: lab.subject, folder)
        first, runner = set(lab.history.told), Process(folder)
        await lab.history.add("z", {"more": 1})
        await lab.history.pin("pin", "main")
        await lab.rounds(3)
        second = set(lab.history.told)

        async def stop(*_):
            if next(calls) == stop_at:
                runner.alive, runner.paused_until = not crash, 0 if crash else world.loop.now + 60
                lab.subject.paused_until = runner.paused_until
                acted.append(asyncio.create_task(churn(lab)))

        runner.before_call = lab.subject.before_call = stop
        with suppress(Unavailable):
            await back_up(lambda: lab.subject, folder, runner)
        runner.before_call = lab.subject.before_call = None
        await asyncio.gather(*acted)
        await verify(lab.history, copy_of(folder), first if crash else second)
        await back_up(lambda: lab.other, folder)
        assert set(folder.objects.stored) <= set(world.objects.stored), "the backup keeps garbage"
        await verify(lab.history, folder, set(lab.history.told))
        return bool(acted)

    at_every_call(story, stride=5)


def test_a_restore_stops_beside_the_empty_stores_collector_and_writer():
    async def story(world, stop_at):
        lab, folder, target, calls = await Lab.open(world), beside(world, FolderRefs), beside(world), count()
        await lab.rounds(3)
        await back_up(lambda: lab.subject, folder)
        old, fronts, stopped = await target.start(), [await target.start()], []
        collecting = asyncio.create_task(
            Collector(old.engine, round_seconds=0.05).run(wanted=lambda: old.alive)
        )
        await asyncio.sleep(0.3)

        async def stop(*_):
            if stopped or next(calls) == stop_at:
                stopped.append(True)
                raise asyncio.CancelledError

        fronts[0].before_call = stop
        await asyncio.wait([asyncio.create_task(restore(folder, target, fronts))])
        await asyncio.sleep(1)
        with suppress(WrongStore):
            listed = await (await target.start()).request(messages.ListRefs("", False))
            assert [ref.name for ref in listed] in ([], ["main", "z"])
        if target.refs.get(records.ROLE)[0]:
            with pytest.raises((Unavailable, NotFound)):
                await old.request(messages.CreateRef("branch", "late", None, op_id="late"))
        await restore(folder, target)
        await asyncio.sleep(1)
        old.alive = False
        await collecting
        lab.history.world = target
        await lab.history.verify()
        return bool(stopped)

    at_every_call(story, stride=7)
