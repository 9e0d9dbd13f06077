"""The refs are put back, while all is stopped, to just before a write whose pack was still inline in them."""

import asyncio
from dataclasses import replace

import pyarrow as pa
import pytest
from history import History, collect
from world import simulate

from hedgerow.api.outcomes import Collected
from hedgerow.cluster.worker.roles import needs_no_copy
from hedgerow.collect import check, epochs, full, keys, routine, sparing
from hedgerow.collect.sweep import Swept
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.service import messages
from hedgerow.storage.objects import epoch_of, object_name
from hedgerow.storage.refs import Life


async def lose_the_last_write(world):
    """Returns a process that has started on the older refs, the newer refs, and the write's object."""
    history = History(world, [await world.start()])
    await history.branch("main")
    await history.add("main", {"a": 0})
    older, stored, marks = dict(world.refs.entries), set(world.objects.stored), world.objects.marks()
    await history.add("main", {"b": 0})
    [lost] = set(world.objects.stored) - stored  # The segment is the only sign.
    assert world.objects.marks() == marks and world.refs.under(records.PACK)
    newer, world.refs.entries = world.refs.entries, older
    await asyncio.sleep(10)
    process = await world.start()
    run_on(process, Life(1), Life(2), Life(3))
    return process, newer, lost


def run_on(process, *lives):
    process.engine = replace(process.engine, lives=lambda: asyncio.sleep(0, list(lives)))


def test_the_write_outlasts_collections_and_comes_back_with_the_newer_refs():
    async def story(world):
        process, newer, lost = await lose_the_last_write(world)
        for _ in range(4):
            await routine.Collector(process.engine).round()
        await collect(process)
        assert lost in world.objects.stored
        world.refs.entries = newer
        process = await world.start()
        head = records.ref_in(*world.refs.get(records.REF + "main")).head
        assert (await process.request(messages.Get(head, ["x"]), pa.table({"id": ["b"]}))).num_rows == 1
        assert (await check.check(process.engine)).findings == []

    simulate(0, story)


FIRST = [Life(id, is_first=True) for id in (1, 2, 3)]


@pytest.mark.parametrize(
    ("rounds", "is_kept"),
    [
        ([FIRST], False),
        ([[FIRST[0], None, FIRST[2]]], False),
        ([[FIRST[0], Life(4), Life(5)]], True),
        ([[Life(1), Life(2), Life(3)]] * 2, False),
        ([FIRST, [Life(4), *FIRST[1:]], [Life(4), Life(5), FIRST[2]], [Life(4), Life(5), Life(6)]], False),
        ([[Life(1), Life(2), Life(3)], [Life(1), None, Life(4)]], True),
        ([[Life(1), Life(2), Life(3)], [Life(4), Life(5), Life(6)]], True),
    ],
)
def test_nothing_is_spared_while_a_majority_has_run_without_a_break(rounds, is_kept):
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        data = await process.engine.objects.get(lost)
        await process.engine.objects.delete([lost])
        for lives in rounds[:-1]:
            run_on(process, *lives)
            await collect(process)
        orphan = object_name((await epochs.current(process.engine.refs)).epoch, data)
        await process.engine.objects.put(orphan, data)
        run_on(process, *rounds[-1])
        await collect(process)
        assert (orphan in world.objects.stored) == is_kept

    simulate(0, story)


@pytest.mark.parametrize("most_named", [4096, 0])
def test_it_is_collected_when_its_time_is_up(most_named):
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        await collect(process)
        assert lost in world.objects.stored
        await asyncio.sleep(1000)
        await collect(process)
        assert lost not in world.objects.stored

    simulate(0, story, [(sparing, "SPARED_SECONDS", 1000), (sparing, "_MOST_NAMED", most_named)])


def test_a_full_collection_that_had_to_spare_is_repeated_once_when_the_time_is_up():
    async def story(world):
        process, _, _ = await lose_the_last_write(world)
        epoch = (await collect(process)).epoch
        for seconds, is_due in (500, False), (600, True), (1000, False):
            await asyncio.sleep(seconds)
            await full.collect_if_due(process.engine)
            last, _ = await keys.load(process.engine.refs, keys.FULL_REPORT, Collected())
            assert (last.epoch > epoch) == is_due
            epoch = last.epoch

    simulate(0, story, [(sparing, "SPARED_SECONDS", 1000)])


def test_an_unpublished_object_that_cannot_be_read_is_spared_and_stops_no_round():
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        get = process.engine.objects.get

        async def failing(name, *span):
            if name == lost:
                raise Unavailable("its copy here is damaged, and another node is down")
            return await get(name, *span)

        process.engine = replace(process.engine, objects=Replacing(process.engine.objects, get=failing))
        for _ in range(4):
            await routine.Collector(process.engine).round()
        assert (await keys.load(process.engine.refs, keys.SWEPT, Swept()))[0].epoch >= epoch_of(lost)
        assert lost in world.objects.stored
        for name in world.objects.stored:
            assert await sparing.was_unpublished(process.engine.refs, name) == (name == lost)

    simulate(0, story)


def test_a_part_that_is_spared_does_not_pass_for_unpublished():
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        before = set(world.objects.stored)
        rows = pa.table({"id": ["clip"], "payload": [bytes(range(256)) * 100]})

        async def look_first(method, *args):
            if method == "commit" and records.OP + "import" in args[1]:
                process.before_call = None
                await routine.Collector(process.engine).round()

        process.before_call = look_first
        await process.request(messages.ImportRows("main", op_id="import"), rows)
        await collect(process)
        record, _ = await keys.load(process.engine.refs, sparing.SPARED, sparing.Spared())
        assert (set(world.objects.stored) - before) & record.until.keys()
        for name in world.objects.stored:
            assert await sparing.was_unpublished(process.engine.refs, name) == (name == lost)

    simulate(0, story)


def test_no_keeper_misses_a_pack_until_it_has_stopped_riding():
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.add("main", {"a": 0})
        engine = process.engine
        inline = await engine.commits.packs.inline(range(1, 2))
        assert inline
        assert all([await needs_no_copy(engine.refs, engine, name) for name in inline])
        await engine.commits.packs.move(inline)
        assert not any([await needs_no_copy(engine.refs, engine, name) for name in inline])

    simulate(0, story)


class Replacing:
    def __init__(self, target, **methods):
        vars(self).update(methods, _target=target)

    def __getattr__(self, name):
        return getattr(self._target, name)
