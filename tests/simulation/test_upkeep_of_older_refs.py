"""Older refs are put back, whose tables of refs or blocks of the log have been replaced since."""

import asyncio

import pytest
from history import collect
from test_cold_starts import run_on
from test_upkeep_of_newer_refs import (
    fill,
    replace_blocks,
    replace_tables,
    rounds,
    run_short_of_room,
    upkeep,
    verify,
)
from world import EAGER_PARKING, simulate

from hedgerow.collect import check, deletion, epochs, keys, parking, retention
from hedgerow.engine import identity
from hedgerow.errors import Unavailable, WrongStore
from hedgerow.service import messages
from hedgerow.storage.objects import Lost
from hedgerow.storage.refs import Life

USES = pytest.mark.parametrize("use", [replace_tables, replace_blocks])


async def begin(world):
    """A store that has run since it was founded, so nothing is spared."""
    history, process = await fill(world)
    run_on(process, Life(1, is_first=True))
    return history, process, await upkeep(process)


async def go_back(world, use):
    history, process, needed = await begin(world)
    older = dict(world.refs.entries)
    await use(history, process)
    await collect(process)
    assert needed - await upkeep(process)
    assert not (await check.check(process.engine)).orphaned
    await identity.stamp(process.engine.refs, process.engine.objects, process.engine.store)
    newer, world.refs.entries = world.refs.entries, older
    return await world.start(), newer


@USES
def test_they_are_accepted_and_all_that_they_hold_reads(use):
    async def story(world):
        process, _ = await go_back(world, use)
        assert await process.request(messages.AcceptRefs())
        await collect(await world.start())
        await verify(world, world.refs.entries)

    simulate(0, story, EAGER_PARKING)


@pytest.mark.parametrize(("use", "cause"), [(replace_tables, "a table"), (replace_blocks, "a block")])
def test_those_that_are_too_old_are_refused_and_the_newer_still_serve(use, cause):
    async def story(world):
        process, newer = await go_back(world, use)
        before = dict(world.refs.entries), dict(world.objects.stored), world.objects.marks()
        for _ in range(2):  # The first answer may be lost.
            with pytest.raises(WrongStore, match=f"not accepted, since the objects lack {cause}"):
                await process.request(messages.AcceptRefs(call_id="first"))
        del world.refs.entries[keys.REFUSED]
        assert (world.refs.entries, world.objects.stored, world.objects.marks()) == before
        assert await deletion.why_kept(process.engine)
        await verify(world, newer)

    simulate(0, story, [*EAGER_PARKING * (use is replace_tables), (retention, "MOST_KEPT", 0)])


def test_a_refusal_does_not_count_in_a_later_mix_up():
    async def story(world):
        process, newer = await go_back(world, replace_blocks)
        with pytest.raises(WrongStore, match="not accepted"):
            await process.request(messages.AcceptRefs(call_id="first"))
        older, world.refs.entries = world.refs.entries, newer
        engine = (await world.start()).engine
        await identity.stamp(engine.refs, engine.objects, engine.store)
        world.refs.entries = older

        process = await world.start()
        with pytest.raises(WrongStore, match="not accepted"):
            await process.request(messages.AcceptRefs(call_id="second"))
        assert await process.request(messages.AcceptRefs(call_id="third"))

    simulate(0, story, [(retention, "MOST_KEPT", 0)])


def test_a_repetition_accepts_them_and_what_is_sound_reads():
    async def story(world):
        history, process, needed = await begin(world)
        await history.pin("resident", "main")
        older = dict(world.refs.entries)
        await replace_tables(history, process)
        await collect(process)
        await identity.stamp(process.engine.refs, process.engine.objects, process.engine.store)
        assert needed - world.objects.stored.keys()
        world.refs.entries = older
        process = await world.start()
        with pytest.raises(WrongStore, match="repeat this command"):
            await process.request(messages.AcceptRefs(call_id="first"))
        assert await process.request(messages.AcceptRefs(call_id="second"))
        process = await world.start()
        assert not await deletion.why_kept(process.engine) and keys.REFUSED not in world.refs.entries
        stored = set(world.objects.stored)
        with pytest.raises(Lost):  # It cannot know what the parked refs hold.
            await collect(process)
        assert {name for name in stored if name in needed} <= world.objects.stored.keys()
        assert (await process.request(messages.Describe("resident"))).rows == 8
        assert (await check.check(process.engine)).missing

    simulate(0, story, [*EAGER_PARKING, (retention, "MOST_KEPT", 0)])


@USES
@pytest.mark.parametrize("ending", ["time", "number"])
def test_routine_rounds_free_them_in_the_end(use, ending, monkeypatch):
    async def story(world):
        history, process, needed = await begin(world)
        await use(history, process)
        old = needed - await upkeep(process)
        assert old and old <= world.objects.stored.keys()
        if ending == "time":
            await asyncio.sleep(5000)
        else:
            monkeypatch.setattr(retention, "MOST_KEPT", 0)
        await rounds(process, 3)
        assert not old & world.objects.stored.keys() and not world.refs.under(keys.REPLACED)
        await verify(world, world.refs.entries)

    simulate(0, story, [*EAGER_PARKING, (retention, "KEPT_SECONDS", 5000)])


def test_a_table_whose_replacement_failed_stays(monkeypatch):
    open_next = epochs.open_next

    async def overtaken(*arguments, **options):
        if "parked" in options:
            raise keys.Overtaken
        return await open_next(*arguments, **options)

    async def story(world):
        history, process, needed = await begin(world)
        monkeypatch.setattr(parking.epochs, "open_next", overtaken)
        await replace_tables(history, process)
        assert await retention.kept_replaced(process.engine) & needed
        await asyncio.sleep(5000)
        await rounds(process)
        await verify(world, world.refs.entries)

    simulate(0, story, [*EAGER_PARKING, (retention, "KEPT_SECONDS", 5000)])


@USES
@pytest.mark.parametrize("ending", ["time", "no room"])
def test_a_full_collection_frees_them(use, ending):
    async def story(world):
        history, process, needed = await begin(world)
        await use(history, process)
        old = needed - await upkeep(process)
        assert old and old <= world.objects.stored.keys()
        if ending == "time":
            await asyncio.sleep(5000)
        else:
            run_short_of_room(process)
        await collect(process)
        assert not old & world.objects.stored.keys() and not world.refs.under(keys.REPLACED)
        await verify(world, world.refs.entries)

    simulate(0, story, [*EAGER_PARKING, (retention, "KEPT_SECONDS", 5000)])


@pytest.mark.parametrize("has_room", [False, True])
def test_a_collection_whose_puts_fail_frees_the_old_blocks_only_for_lack_of_room(has_room):
    def refuse(*_):
        raise Unavailable("the put failed")

    async def story(world):
        history, process, needed = await begin(world)
        await history.delete("job")
        process.before_call = lambda method, *_: asyncio.sleep(0, method == "put" and refuse())
        process.engine.objects.is_short_of_room = lambda: asyncio.sleep(0, not has_room)
        await collect(process)
        old = needed - await upkeep(process)
        assert old and old & world.objects.stored.keys() == (old if has_room else set())

    simulate(0, story)
