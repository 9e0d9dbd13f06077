"""The operator's commands, on simulated machines."""

import asyncio

import pytest
from replica_cluster import Operator
from replica_disks import Disks
from replica_world import simulate
from test_last_copies import rob
from test_traps_of_moves import filled

from hedgerow.cluster import machines
from hedgerow.cluster.map import changes, record
from hedgerow.cluster.replicas.repair.messages import GIVE
from hedgerow.errors import InvalidInput, Unavailable
from hedgerow.storage.objects import object_name


def joining(world):
    return [it.name for it in world.map.machines if it.state == "joining"]


async def replace(operator, name):
    world = operator.world
    await world.machine(world.map.named(name).id).crash()
    await operator.commands().replace(name, None)
    world.machine(world.map.named(name).id).start()
    await world.until(lambda: not joining(world))


def test_a_silent_machine_is_given_up_in_the_very_version_that_retires_it():
    async def story(world):
        await world.start()
        await world.machines["a2"].crash()
        seen = []
        world.watch = lambda: seen.append(world.map.machine("a2"))
        await Operator(world).commands().retire(["a2"], False)
        assert {it.is_given_up for it in seen if it.state == "retiring"} == {True}

    simulate(0, "a1 a2 b c", story)


def test_retiring_a_successor_that_has_not_come_says_what_is_left_to_do():
    async def story(world):
        await world.start()
        await world.machines["a2"].crash()
        await (operator := Operator(world)).commands().replace("a2", None)
        await operator.commands().retire(["a2"], False)
        assert any("To retire a2 itself, run this again" in it for it in operator.said)
        assert (world.map.named("a2").id, joining(world)) == ("a2", [])
        await operator.commands(waits=True).retire(["a2"], False)
        assert not world.map.named("a2")

    simulate(0, "a1 a2 b c", story)


async def interrupt(command):
    await asyncio.sleep(1)
    assert command.cancel()
    await asyncio.wait([command])


def test_the_same_count_of_nodes_is_refused_beside_a_running_command_and_resumes_an_interrupted_one():
    async def story(world):
        await world.start()
        operator = Operator(world)
        world.patch(
            machines.Machines, "_draw_local", lambda it, *_: it._draw([next(it._unused_names())], "a")
        )
        first = asyncio.create_task(operator.commands(waits=True).add([], 1))
        await world.until(lambda: joining(world))
        with pytest.raises(InvalidInput, match="still running"):
            await operator.commands().add([], 1)
        await interrupt(first)
        for expected in ["node1"], ["node1", "node2"]:
            await operator.commands().add([], 1)
            assert joining(world) == expected

    simulate(0, "a b c", story)


def test_nodes_that_would_fill_the_operators_own_disk_are_refused_before_they_are_recorded():
    async def story(world):
        Disks(world)
        await filled(world, 30)
        await asyncio.sleep(2)
        world.machines["a"].capacity_bytes = 2 * world.machines["a"].stored_bytes()
        world.patch(machines, "disk_of", lambda _: str(world.machines["a"].disk.objects.path))
        world.patch(
            machines.Machines, "_draw_local", lambda it, *_: it._draw(["b"], "b") + it._draw(["c"], "c")
        )
        with pytest.raises(InvalidInput, match="no room for the data on b, c"):
            await Operator(world).commands().add([], 2)
        assert not joining(world)

    simulate(0, "a", story)


def test_a_resumed_command_adds_all_its_hosts_though_one_was_retired_since():
    async def story(world):
        await world.start()
        operator = Operator(world)
        await interrupt(asyncio.create_task(operator.commands(waits=True).add(["x", "y"], zone="a")))
        await operator.commands().retire(["y"], False)
        await operator.commands().add(["x", "y"], zone="a")
        assert joining(world) == ["x", "y"]

    simulate(0, "a b c", story)


def test_status_does_not_call_a_disk_full_because_a_call_failed():
    async def refuse(_):
        raise Unavailable("it is too busy")

    async def story(world):
        await filled(world, 30)
        operator = Operator(world)
        await world.add("d")
        world.machines["d"].handlers[GIVE.name] = refuse
        await asyncio.sleep(8)
        said = await operator.progress()
        assert "calls to d failed" in said and "take no more" not in said

    simulate(0, "a b c", story)


@pytest.mark.parametrize("most_named", [2, 256])
def test_a_loss_is_accepted_once_and_that_covers_nothing_else(most_named):
    async def story(world):
        async def put(data):
            await world.machines["b"].objects.put(name := object_name(1, data), data)
            world.published[name] = data
            await asyncio.sleep(8)

        async def lose_all():
            await rob(everyone := [world.machines[id] for id in world.map.zones()])
            await world.until(lambda: all(it.is_whole() for it in everyone))

        async def accepted():
            await replace(operator, "a")
            await world.until(world.stranded)
            await operator.commands().accept_loss((asked := []).append)
            await asyncio.sleep(3)
            return int(asked[0].split()[0])

        await world.start()
        operator = Operator(world)
        lost = sorted([b"one", b"two", b"three"], key=lambda data: object_name(1, data))
        await asyncio.gather(*map(put, lost))
        await lose_all()
        assert await accepted() == 3
        await replace(operator, "c")
        await world.until(world.has_moved, 30)
        await asyncio.gather(put(lost[0]), put(b"new"))
        await lose_all()
        assert await accepted() == (2 if most_named > 2 else 3)

    simulate(0, "a b c", story, [(record, "MOST_NAMED", most_named)])


@pytest.mark.parametrize("moment", ["before the command", "while it asks"])
def test_a_loss_is_accepted_though_a_new_map_has_it_counted_again(moment):
    async def story(world):
        await world.start()
        await world.machines["b"].objects.put(name := object_name(1, b"lost"), b"lost")
        world.published[name] = b"lost"
        await asyncio.sleep(8)
        await rob(everyone := list(world.machines.values()))
        await world.until(lambda: all(it.is_whole() for it in everyone))
        await replace(operator := Operator(world), "a")
        await world.until(world.stranded)
        asked = []

        def confirm(question):
            asked.append(question)
            if moment == "while it asks":
                world.change(changes.renewed)

        if moment == "before the command":
            world.change(changes.renewed)
            await world.until(lambda: not world.stranded())
        await operator.commands().accept_loss(confirm)
        assert len(asked) == 1 and world.map.forfeited.names == (name,)

    simulate(0, "a b c", story)


def test_an_index_that_waits_for_an_accepted_loss_holds_up_no_move():
    async def story(world):
        await world.start()
        world.published[name := object_name(1, b"lost")] = b"lost"
        world.change(changes.forfeited, record.Loss.of([name]))
        await world.machines["a"].crash()
        world.replace("a", "a2")
        world.stored.map = changes.with_index(world.map, [record.Share(1, ("a", "b", "c"))])
        await world.until(world.has_moved, 30)

    simulate(0, "a b c", story)
