"""Older refs replace tables of refs and blocks of the log, which the newer refs need when they are put back."""

import asyncio
from itertools import product

import pyarrow as pa
import pytest
from history import History, collect
from test_cold_starts import run_on
from world import EAGER_PARKING, NO_INLINE_PACKS, simulate

from hedgerow.collect import check, epochs, full, logparts, retention, sparing
from hedgerow.collect.parking import Parker
from hedgerow.collect.routine import Collector
from hedgerow.engine import identity
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.service import messages
from hedgerow.storage.refs import Life

LIMITS = pytest.mark.parametrize("most_kept", [retention.MOST_KEPT, 0])
"""With the second, more was replaced than is kept for older refs, so only sparing can save it."""


async def rounds(process, count=6):
    for _ in range(count):
        await Collector(process.engine).round()
        await Parker(process.engine).round()


async def upkeep(process):
    return {*await directory.objects(process.engine), *await logparts.objects(process.engine)}


async def fill(world, settled=6):
    history = History(world, [process := await world.start()])
    for name in "main", "job":
        await history.branch(name)
    for number in range(8):
        for name in "main", "job":
            await history.add(name, {f"{name}{number}": number})
    for number in range(3):
        await history.pin(f"pin{number}", "main")
    await rounds(process, settled)
    return history, process


async def start_cold(world, refs, is_folder=False):
    world.refs.entries = dict(refs)
    await asyncio.sleep(10)
    process = await world.start()
    process.engine.commits.packs.may_inline = not is_folder
    run_on(process, Life(1), Life(2), Life(3))
    return process


def run_short_of_room(process):
    process.engine.objects.is_short_of_room = lambda: asyncio.sleep(0, True)


async def replace_tables(history, process):
    for number in range(8):
        await history.pin(f"later{number}", "main", on=process)
    await rounds(process)


async def replace_blocks(history, process):
    await history.delete("job", on=process)
    await collect(process)
    await rounds(process)


async def verify(world, newer):
    """The job's own objects may be gone, as it was deleted by force."""
    world.refs.entries = newer
    process = await world.start()
    assert await upkeep(process) <= world.objects.stored.keys()
    assert [each async for each in logparts.entries(process.engine, 1)]
    for ref in await process.request(messages.ListRefs("", False)):
        if ref.name != "job":
            found = await process.request(messages.Get(ref.head, ["x"]), pa.table({"id": ["main7"]}))
            assert found["x"].to_pylist() == [7]


@pytest.mark.parametrize("use", [replace_tables, replace_blocks])
@pytest.mark.parametrize(
    ("is_folder", "lost", "most_kept"),
    [
        *product([False, True], ["rows", "pin"], [retention.MOST_KEPT]),
        *[(False, "rows", 0), (False, "pin", 0), (True, "rows", 0)],
    ],
)
def test_what_both_refs_named_outlasts_its_replacement(use, is_folder, lost, most_kept):
    async def story(world):
        history, process = await fill(world)
        older, needed = dict(world.refs.entries), await upkeep(process)
        await (history.add("main", {"lost": 0}) if lost == "rows" else history.pin("lost", "main"))
        newer, process = world.refs.entries, await start_cold(world, older, is_folder)
        await use(history, process)
        await collect(process)
        for name in needed:
            world.objects.get(name)
        assert needed - await upkeep(process)
        assert not (await check.check(process.engine)).orphaned
        await verify(world, newer)

    simulate(0, story, [*EAGER_PARKING, *NO_INLINE_PACKS * is_folder, (retention, "MOST_KEPT", most_kept)])


@pytest.mark.parametrize("use", [replace_tables, replace_blocks])
@pytest.mark.parametrize("lost", ["pin", "branch", "delete"])
def test_a_folder_knows_that_its_refs_lack_what_left_no_object(use, lost):
    async def story(world):
        history, process = await fill(world)
        process.is_embedded, older = True, dict(world.refs.entries)
        await (history.delete("job") if lost == "delete" else getattr(history, lost)("lost", "main"))
        newer, process = world.refs.entries, await start_cold(world, older, is_folder=True)
        assert (
            await identity.survey(process.engine.refs, process.engine.objects, process.engine.store)
        ).is_torn
        await use(history, process)
        await collect(process)
        await verify(world, newer)

    simulate(0, story, [*EAGER_PARKING, *NO_INLINE_PACKS, (retention, "MOST_KEPT", 0)])


@pytest.mark.parametrize("most_named", [4096, 0])
@pytest.mark.parametrize("lost", ["rows", "nothing else"])
@LIMITS
def test_a_block_that_only_the_newer_refs_had_made_is_kept(most_named, lost, most_kept):
    """The older refs make it again, under the same name, and then replace it."""

    async def story(world):
        history, process = await fill(world, settled=0)
        await collect(process)
        older = dict(world.refs.entries)
        await epochs.open_next(process.engine.refs)
        await logparts.move_out(process.engine, 16)
        made = await upkeep(process)
        if lost == "rows":
            await history.add("main", {"lost": 0})
        newer, process = world.refs.entries, await start_cold(world, older)
        await Collector(process.engine).round()
        assert made and made <= await upkeep(process)
        await replace_blocks(history, process)
        assert not made & await upkeep(process)
        await verify(world, newer)

    simulate(0, story, [(retention, "MOST_KEPT", most_kept), (sparing, "_MOST_NAMED", most_named)])


@LIMITS
def test_a_table_that_only_the_newer_refs_had_made_is_kept(most_kept):
    async def story(world):
        _, process = await fill(world, settled=1)
        await Collector(process.engine).round()
        older = dict(world.refs.entries)
        await Parker(process.engine).round()
        assert await directory.objects(process.engine)
        newer, process = world.refs.entries, await start_cold(world, older)
        await collect(process)
        await verify(world, newer)

    simulate(0, story, [*EAGER_PARKING, (retention, "MOST_KEPT", most_kept)])


@LIMITS
def test_no_table_is_replaced_before_the_look(most_kept):
    async def story(world):
        history, process = await fill(world)
        for number in range(8):
            await history.pin(f"later{number}", "main")
        await rounds(process, 1)
        await Collector(process.engine).round()
        older = dict(world.refs.entries)
        await history.add("main", {"lost": 0})
        newer, process = world.refs.entries, await start_cold(world, older)
        await Parker(process.engine).round()
        await rounds(process)
        await verify(world, newer)

    simulate(0, story, [*EAGER_PARKING, (retention, "MOST_KEPT", most_kept)])


@pytest.mark.parametrize("ending", ["a week", "accept-refs and no room"])
def test_they_are_freed_in_the_end(ending):
    async def story(world):
        history, process = await fill(world)
        needed, process = await upkeep(process), await start_cold(world, world.refs.entries)
        await replace_tables(history, process)
        await replace_blocks(history, process)
        old = needed - await upkeep(process)
        assert old and old <= world.objects.stored.keys()
        if ending == "a week":
            await asyncio.sleep(5000)
            await full.collect_if_due(process.engine)
        else:
            run_short_of_room(process)
            await collect(process)
            assert old <= world.objects.stored.keys()
            await process.request(messages.AcceptRefs())
            await collect(process)
        assert not old & world.objects.stored.keys()
        assert not world.refs.under(sparing.SPARED + "/")
        checked = await check.check(process.engine)
        assert not (checked.findings or checked.orphaned)

    simulate(0, story, [*EAGER_PARKING, (retention, "KEPT_SECONDS", 5000), (sparing, "SPARED_SECONDS", 5000)])


def test_a_store_that_was_started_cold_spares_none_that_it_made_later():
    async def story(world):
        await world.start()
        process = await start_cold(world, world.refs.entries)
        await rounds(process, 2)
        history, _ = await fill(world)
        needed = await upkeep(process)
        await replace_tables(history, process)
        await replace_blocks(history, process)
        old = needed - await upkeep(process)
        assert old and old <= await retention.kept_replaced(process.engine)
        await asyncio.sleep(5000)
        await rounds(process, 3)
        assert not old & world.objects.stored.keys()
        assert not world.refs.under(records.RETIRED)

    simulate(0, story, [*EAGER_PARKING, (retention, "KEPT_SECONDS", 5000)])
