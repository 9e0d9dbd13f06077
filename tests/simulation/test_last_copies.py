"""A largest minority loses its disks beside a dead machine. That breaks the promise, but must bring no wrong answer."""

import asyncio
import shutil

import pytest
from replica_storm import spoil
from replica_world import SMALL_PIECES, simulate

from hedgerow.cluster.map import changes
from hedgerow.cluster.replicas.repair.mover import Mover
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent, Partial, object_name
from hedgerow.storage.reachability import probe

FIVE = "a b c d e"
NEVER_PUT = object_name(1, b"never put")


async def end_move(world):
    await world.until(world.has_moved)
    await asyncio.sleep(2 * world.map_lag + 0.1)


async def rob(machines):
    for machine in machines:
        await machine.crash()
        machine.lose_disk(to_old=False)
    for machine in machines:
        machine.start()


async def strand(world, size_bytes):
    """An object that cannot be read without a dead machine."""
    await world.start()
    name = object_name(1, data := world.random.randbytes(size_bytes))
    dead, *others = (world.machines[it.id] for it in world.placement.row(name))
    await dead.objects.put(name, data)
    world.published[name] = data
    await dead.crash()
    await rob(others[: world.map.f])
    world.change(changes.marked, dead.node.id, is_dead=True)
    await world.until(lambda: all(it.is_whole() for it in others))
    return name, data, dead, others


async def assert_unknown(objects, name):
    with pytest.raises(Unavailable, match="no answer from"):
        await objects.get(name)
    assert (await objects.verify_copies([name]))[name].state == "unknown"
    assert isinstance(await objects.names(1), Partial)


@pytest.mark.parametrize("size_bytes", [40, 300])
def test_nothing_is_absent_until_the_dead_machine_is_back(size_bytes):
    async def story(world):
        name, data, dead, others = await strand(world, size_bytes)
        await assert_unknown(objects := others[-1].objects, name)
        await end_move(world)
        await assert_unknown(objects, name)
        await rob(others[:2])  # Any note of theirs is gone too.
        await world.until(lambda: all(it.is_whole() for it in others))
        await assert_unknown(objects, name)
        dead.start()
        world.change(changes.marked, dead.node.id, is_dead=False)
        await end_move(world)
        await dead.crash()
        assert await objects.get(name) == data
        with pytest.raises(Absent):
            await objects.get(NEVER_PUT)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


@pytest.mark.parametrize("unanswered", ["list", "skim report read fetch"])
def test_a_return_counts_only_once_the_others_have_what_it_held(unanswered):
    idle = set()

    async def move_unless_idle(mover, run=Mover.run):
        await (asyncio.Event().wait() if mover._live.me.id in idle else run(mover))

    async def refuse(_):
        raise Unavailable("it is going down again")

    async def story(world):
        name, _, dead, others = await strand(world, 40)
        await end_move(world)
        world.change(changes.marked, dead.node.id, is_dead=False)
        idle.add(dead.node.id)
        dead.start()
        dead.handlers |= dict.fromkeys([*unanswered.split(), "feed", "status"], refuse)
        await asyncio.sleep(40)
        await dead.crash()
        assert (await others[-1].objects.verify_copies([name]))[name].state == "unknown"

    simulate(0, FIVE, story, [*SMALL_PIECES, (Mover, "run", move_unless_idle)], is_coded=True)


@pytest.mark.parametrize(("layout", "size_bytes"), [("a b c", 40), (FIVE, 40), (FIVE, 300)])
def test_a_move_ends_without_an_excused_minority_whose_last_copies_count_when_it_returns(layout, size_bytes):
    async def story(world):
        await world.start()
        name, f = object_name(1, data := world.random.randbytes(size_bytes)), world.map.f
        *holders, leaving = (world.machines[it.id] for it in world.placement.row(name))
        await leaving.crash()
        await holders[0].objects.put(name, data)
        for machine in holders[:f]:
            await machine.crash()
        await rob([*holders[f:], leaving])
        await world.add("x")
        world.retire(leaving.node.id)
        await asyncio.sleep(40)
        assert not world.has_moved()
        world.change(changes.excused, [it.node.id for it in holders[:f]])
        await end_move(world)
        await assert_unknown(objects := world.machines["x"].objects, name)
        for machine in holders[:f]:
            machine.start()
            world.change(changes.returned, machine.node.id)
        await end_move(world)
        for machine in holders[:f]:
            await machine.crash()
        assert await objects.get(name) == data

    simulate(0, layout, story, SMALL_PIECES, is_coded=True)


def test_but_what_was_deleted_is_absent_and_a_probe_gets_its_answer():
    async def story(world):
        *_, others = await strand(world, 40)
        await end_move(world)
        await (objects := others[-1].objects).put(name := object_name(1, b"garbage"), b"garbage")
        await objects.delete([name])
        with pytest.raises(Absent):
            await objects.get(name)
        await probe(objects)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_an_operator_can_give_it_up():
    async def story(world):
        _, _, dead, others = await strand(world, 40)
        world.replace(dead.node.id, dead.node.id + "2")
        await world.until(world.stranded)
        world.accept_loss()
        await end_move(world)
        with pytest.raises(Absent):
            await others[-1].objects.get(NEVER_PUT)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_within_the_promise_a_dead_machine_leaves_no_doubt():
    async def story(world):
        await world.start()
        await world.machines["a"].crash()
        await rob([world.machines["b"]])
        world.change(changes.marked, "a", is_dead=True)
        await end_move(world)
        with pytest.raises(Absent):
            await world.machines["e"].objects.get(NEVER_PUT)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


@pytest.mark.parametrize("comes_back", ["itself", "its objects"])
@pytest.mark.parametrize(("layout", "size_bytes"), [("a b c", 40), (FIVE, 40), (FIVE, 300)])
def test_a_disk_fails_just_after_a_replacement_and_the_old_folders_bring_all_back(
    layout, size_bytes, comes_back
):
    """Of a small object, no machine that answers has a trace."""

    async def story(world):
        await world.start()
        name, f = object_name(1, data := world.random.randbytes(size_bytes)), world.map.f
        *holders, last = (world.machines[it.id] for it in world.placement.row(name))
        await last.crash()
        await holders[0].objects.put(name, data)
        world.published[name] = data
        for machine in holders[:f]:
            await machine.crash()
        await rob([holders[f]])
        last.start()
        for machine in holders[:f]:
            world.replace(machine.node.id, machine.node.id + "2")
        await world.until(world.stranded)
        await asyncio.sleep(40)
        assert not world.has_moved()
        for machine in holders[:f]:
            if comes_back == "its objects":
                successor = world.machines[machine.node.id + "2"]
                await successor.crash()
                shutil.rmtree(successor.disk.objects.path)
                machine.disk.objects.path.rename(successor.disk.objects.path)
                machine = successor
            machine.start()
        await end_move(world)
        assert await last.objects.get(name) == data

    simulate(0, layout, story, SMALL_PIECES, is_coded=True)


def test_a_cluster_does_not_shrink_by_itself_below_the_copies_that_have_a_damaged_objects_pages():
    async def story(world):
        await world.start()
        await world.machines["a"].objects.put(
            name := object_name(1, data := world.random.randbytes(300)), data
        )
        world.published[name] = data
        await asyncio.sleep(5)
        for at, machine in enumerate(world.machines.values()):
            for page in {0, 100, 200} - {100 * at}:  # Each is sound on one machine, so no vote finds it.
                spoil(machine, name, data[page : page + 100])
        world.retire("a b")
        await world.until(world.stranded)
        assert not world.has_moved()

    simulate(0, "a b c", story)
