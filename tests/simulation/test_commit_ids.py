"""An id names a commit exactly if that was published, whatever lies among the objects or is missing from a listing."""

import asyncio

import pytest
from history import History, collect
from world import NO_INLINE_PACKS, simulate

from hedgerow.api import limits
from hedgerow.api.outcomes import Failure
from hedgerow.collect.routine import Collector
from hedgerow.errors import InvalidInput, NotFound, Unavailable
from hedgerow.format import pack
from hedgerow.service import messages


async def open_history(world):
    history = History(world, [await world.start()])
    await history.branch("main")
    return history, await history.add("main", {"a": 0})


async def sweep(world):
    collector = Collector((await world.start()).engine)
    for _ in range(4):
        await collector.round()


async def never_landed(world, history):
    """The id of a commit whose writer crashed just before its swap."""
    writer, put = await world.start(), []

    async def crash(method, *args):
        put.extend(args[:1] if method == "put" else ())
        writer.alive &= not (method == "commit" and "ref/main" in args[1])

    writer.before_call = crash
    assert await history.add("main", {"b": 1}, on=writer, tries=1) is None
    assert pack.decode(put[-1], world.objects.stored[put[-1]]).commits
    return pack.pointer(put[-1], 0)


@pytest.mark.parametrize("form", [str, limits.short_commit_id])
@pytest.mark.parametrize("then", ["nothing", "a resubmission", "a sweep that misses it"])
def test_a_commit_that_never_landed_cannot_be_named(form, then):
    async def story(world):
        history, _ = await open_history(world)
        ghost = await never_landed(world, history)
        if then == "a resubmission":
            assert (await history.processes[0].request(*history.asked["op2"])).id != ghost
        elif then == "a sweep that misses it":
            world.objects.unlisted.add(pack.split(ghost)[0])
            await sweep(world)
            world.objects.unlisted.clear()
        for outcome in (
            await history.pin("pin", form(ghost)),
            await history.branch("fork", form(ghost)),
            await history.merge(form(ghost), "main"),
        ):
            assert isinstance(outcome, Failure)
            assert outcome.error == "NotFound"
        with pytest.raises(NotFound):
            await history.processes[0].request(messages.Describe(form(ghost)))
        await history.verify()

    simulate(0, story, NO_INLINE_PACKS)


@pytest.mark.parametrize("is_swept", [False, True])
def test_a_short_id_is_found_though_no_listing_has_its_pack(is_swept):
    async def story(world):
        history, commit = await open_history(world)
        if is_swept:
            await sweep(world)
        world.objects.unlisted.add(pack.split(commit.id)[0])
        assert (await history.pin("pin", limits.short_commit_id(commit.id))).head == commit.id

    simulate(0, story, NO_INLINE_PACKS)


def test_a_short_id_is_found_though_its_record_is_archived_during_the_search():
    async def story(world):
        _, commit = await open_history(world)
        reader = await world.start()

        async def sweep_first(method, *_):
            if method == "scan":
                reader.before_call = None
                await sweep(world)
                assert not world.refs.under("op/")

        reader.before_call = sweep_first
        assert (await reader.request(messages.Describe(limits.short_commit_id(commit.id)))).id == commit.id
        assert reader.before_call is None

    simulate(0, story, NO_INLINE_PACKS)


@pytest.mark.parametrize("form", [str, limits.short_commit_id])
def test_no_refusal_is_saved_for_a_commit_whose_pack_is_lost(form):
    async def story(world):
        _, commit = await open_history(world)
        name, reader = pack.split(commit.id)[0], await world.start()
        request = messages.CreateRef("pin", "pin", form(commit.id), op_id="pin")
        data = world.objects.stored.pop(name)
        with pytest.raises(Unavailable):
            await reader.request(request)
        world.objects.put(name, data)
        assert (await reader.request(request)).head == commit.id

    simulate(0, story, NO_INLINE_PACKS)


def test_a_collected_commit_makes_no_prefix_ambiguous():
    async def story(world):
        history = History(world, [process := await world.start()])
        root = await history.branch("main")
        await history.branch("job", "main")
        await history.add("job", {"a": 0})
        await history.delete("job")
        await collect(process)
        assert (await process.request(messages.Describe(root.head[:8]))).id == root.head

    simulate(0, story, NO_INLINE_PACKS)


@pytest.mark.parametrize("digits", [8, 18, 48])
def test_a_short_head_that_fits_an_earlier_commit_too_deletes_nothing(digits):
    async def story(world):
        history = History(world, [process := await world.start()])
        await history.branch("main")
        await history.branch("job", "main")
        await asyncio.gather(*(history.add("job", {f"r{n}": n}) for n in range(12)))
        landed = await asyncio.gather(*(history.add("job", {f"s{n}": n}) for n in range(12)))
        *_, before, head = sorted(landed, key=lambda commit: commit.time)
        assert before.id[:digits] == head.id[:digits]
        with pytest.raises(InvalidInput):
            await process.request(messages.DeleteBranch("job", True, before.id[:digits], op_id="early"))
        deleted = await history.do(messages.DeleteBranch, "job", True, limits.short_commit_id(head.id))
        assert deleted.head == head.id

    simulate(0, story)


@pytest.mark.parametrize("name", ["00000001", "000000012", "0000002a", "001234567890123"])
def test_a_number_that_could_be_a_short_id_is_no_new_name(name):
    async def story(world):
        history = History(world, [await world.start()])
        with pytest.raises(InvalidInput, match="short commit id"):
            await history.branch(name)
        for other in f"job-{name}", name[1:8], "20240101", "0a1b2c3d", "00a1b2c3":
            assert (await history.branch(other)).name == other

    simulate(0, story)


def test_such_a_branch_of_an_earlier_release_works_and_is_not_found_once_deleted():
    async def story(world):
        history = History(world, [await world.start()])
        root = await history.branch("main")
        name = root.head[:8]
        world.refs.commit({}, {f"ref/{name}": world.refs.entries["ref/main"].value})
        assert (await history.do(messages.CreateRef, "branch", name, "main", True)).head == root.head
        await history.delete(name)
        await sweep(world)
        assert (await history.pin("pin", name)).error == "NotFound"

    simulate(0, story)
