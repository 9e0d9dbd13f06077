"""Each story passes, and fails with the fault that it is about."""

import asyncio
from functools import partial

import pytest
from replica_storm import Storm
from replica_world import SMALL_PIECES, simulate
from test_hung_reads import delay
from test_restarts import NO_SCRUB, restart, with_and_without

from hedgerow.cluster.map import changes, coverage
from hedgerow.cluster.map.cluster_file import machine_of
from hedgerow.cluster.replicas import names
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import catalog, fetching, following, keeper, placing, plans
from hedgerow.cluster.replicas.repair.making import Maker
from hedgerow.cluster.replicas.repair.messages import DROP, GIVE, Receipt
from hedgerow.errors import Unavailable
from hedgerow.format.marks import Mark
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import held_of
from hedgerow.storage.copies import secure
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Absent, Lost, object_name

FIVE = "a b c d e"


async def filled(world, count=10):
    await world.start()
    storm = Storm(world, sizes=[300])
    world.watch = storm.watch
    for _ in range(count):
        await storm.put(world.machines["a"])
    await asyncio.sleep(1)
    return storm


@with_and_without(placing.Placer, "_read_back", lambda *_: asyncio.sleep(0, {}))
def test_nothing_is_dropped_before_the_new_layout_is_read_back(faults, outcome):
    async def story(world):
        storm, forgetful = await filled(world), world.machines["d"]
        forgetful.handlers |= GIVE.served_by(lambda _: asyncio.sleep(0, Receipt()))
        world.change(changes.reshaped)
        end = world.loop.now + 10
        await storm.until(lambda: world.loop.now > end)
        await restart(forgetful)
        await storm.until(storm.is_settled)

    with outcome:
        simulate(0, FIVE, story, SMALL_PIECES + faults)


@with_and_without(placing, "decoded", lambda *_: b"")
def test_nor_for_parity_that_was_wrongly_made_and_passes_its_checksum(faults, outcome):
    stored, errs = fragments.stored, [True]

    def wrongly(name, data, wanted):
        return [stored(name, data[::-1] if errs and it.number >= it.k else data, [it])[0] for it in wanted]

    async def story(world):
        storm = await filled(world)
        world.change(changes.reshaped)
        await asyncio.sleep(10)
        errs.clear()
        await storm.until(storm.is_settled)
        for id in "ab":
            await world.machines[id].crash()
        read = await asyncio.gather(
            *map(world.machines["c"].objects.get, storm.acknowledged), return_exceptions=True
        )
        assert read == list(storm.acknowledged.values())

    with outcome:
        simulate(0, FIVE, story, [*SMALL_PIECES, (fragments, "stored", wrongly), *faults])


@with_and_without(catalog, "is_current", lambda *_: True)
def test_a_late_order_drops_nothing_that_a_newer_map_counts_on(faults, outcome):
    async def story(world):
        storm, a, late = await filled(world), world.machines["a"], []
        take_order = a.handlers[DROP.name]
        a.handlers |= {DROP.name: lambda body: asyncio.sleep(0, late.append(body) or b"\xc0")}
        await world.add("a2")
        await storm.until(world.has_moved)
        world.retire("a2")
        await storm.until(world.has_moved)
        await take_order(late[0])
        await asyncio.sleep(2)
        storm.check()

    with outcome:
        simulate(0, "a", story, faults)


@with_and_without(Disk, "set_fence", lambda *_: None)
def test_no_put_for_an_old_layout_counts_once_the_mover_has_passed(faults, outcome):
    async def story(world):
        world.map_lag = 1e4
        storm = await filled(world)
        await world.add("b c")
        await storm.until(world.has_moved)
        await storm.put(world.machines["a"])
        storm.check()

    with outcome:
        simulate(0, "a", story, faults)


@with_and_without(coverage, "_spare_failures", lambda sound, _: sum(map(bool, sound.values())) - 1)
def test_an_object_on_a_majority_is_stored_again_if_those_are_fragments(faults, outcome):
    async def story(world):
        storm = await filled(world, 1)
        [name] = storm.acknowledged
        away, asker, *_ = (world.machines[it.id] for it in world.placement.owners(name, 2))
        await away.crash()
        away.lose_disk(to_old=False)
        await secure(asker.objects, [name])
        storm.check()

    with outcome:
        simulate(0, FIVE, story, SMALL_PIECES + faults, is_coded=True)


@with_and_without(fetching.Fetcher, "_leave_traces", lambda *_: asyncio.sleep(0))
def test_a_node_that_cannot_rebuild_an_object_does_not_deny_it(faults, outcome):
    async def story(world):
        storm = await filled(world, 1)
        [name], storm.may_harm = storm.acknowledged, lambda _: True
        asker, *others = (world.machines[it.id] for it in world.placement.owners(name, 2))
        for machine in others:
            storm.rot(machine)
        for machine in others[:2]:
            await restart(machine, lambda it=machine: it.lose_disk(to_old=False))
        with pytest.raises(Lost) as raised:
            await asker.objects.get(name)
        assert not isinstance(raised.value, Absent)

    with outcome:
        simulate(0, FIVE, story, [*SMALL_PIECES, NO_SCRUB, *faults], is_coded=True)


@with_and_without(plans, "_presumed", lambda *_: {})
def test_to_replace_one_of_three_dead_machines_recodes_nothing(faults, outcome):
    async def story(world):
        storm = await filled(world)
        await storm.destroy("a b c")
        world.replace("a", "a2")
        await storm.until(world.has_moved)
        assert {held_of(key).k for it in storm.machines for key in it.held_keys()} == {3}

    with outcome:
        simulate(0, "a b c d e f g", story, SMALL_PIECES + faults, is_coded=True)


def test_a_torn_put_holds_up_no_move_and_is_missed_by_nobody():
    async def story(world):
        storm = await filled(world, 0)
        for id in "bcde":
            world.machines[id].puts_wait_until = 1e4
        for _ in range(5):
            world.machines["a"].spawn(storm.put(world.machines["a"]))
        await asyncio.sleep(0.05)
        await restart(world.machines["a"])
        assert world.machines["a"].held() and not storm.acknowledged
        await asyncio.sleep(10)
        assert not any(it.disk.progress().missing for it in storm.machines)
        world.retire("a")
        await storm.until(world.has_moved, 5)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_what_the_collector_deletes_during_a_move_does_not_come_back():
    async def story(world):
        storm = await filled(world)
        is_read, is_deleted = asyncio.Event(), asyncio.Event()
        for machine in storm.machines:

            async def late(body, give=machine.handlers[GIVE.name]):
                is_read.set()
                await is_deleted.wait()
                return await give(body)

            machine.handlers |= {GIVE.name: late}
        world.change(changes.reshaped)
        await is_read.wait()
        await world.machines["a"].objects.delete(list(storm.acknowledged))
        is_deleted.set()
        await world.until(world.has_moved, 5)
        await asyncio.sleep(20)
        assert not any(it.held() for it in storm.machines)

    simulate(0, FIVE, story, SMALL_PIECES)


@with_and_without(following, "GONE_SECONDS", 1e4)
@pytest.mark.parametrize("layout", ["a b c", "a a3 b c", FIVE])
def test_a_dead_machine_is_made_good_though_all_the_others_have_restarted(layout, faults, outcome):
    async def story(world):
        storm = await filled(world)
        await storm.destroy("a")
        for machine in storm.machines[1:]:
            await machine.crash()
            machine.start()
        if layout == FIVE:
            world.change(changes.marked, "a", is_dead=True)
        elif layout == "a b c":
            world.replace("a", "a2")
        else:
            world.retire("a")
            await asyncio.sleep(10)
            world.change(changes.given_up, ["a"])
        await storm.until(world.has_moved, 40)
        storm.harmed.clear()
        storm.check()

    with outcome:
        simulate(0, layout, story, SMALL_PIECES + faults, is_coded=True)


def test_the_marks_outlast_every_machine_that_had_them():
    mark = Mark("0" * 16, "0" * 16, 1, "0" * 16).name

    async def story(world):
        await world.start()
        await world.machines["a"].objects.put_mark(mark)
        await world.add("b")
        world.retire("a")
        await world.until(world.has_moved)
        assert await world.machines["b"].disk.objects.marks() == [mark]

    simulate(0, "a", story)


def test_an_object_is_recoded_though_only_its_holders_have_noted_a_deletion():
    async def story(world):
        storm = await filled(world)
        for machine in storm.machines:
            machine.disk._deletions.note(sorted(machine.held()))
        world.change(changes.reshaped)
        await storm.until(storm.is_settled, 30)

    simulate(0, FIVE, story, SMALL_PIECES)


@pytest.mark.parametrize("asks", ["get", "names"])
def test_a_machine_that_has_yet_to_hear_of_newcomers_denies_nothing_that_only_they_hold(asks):
    async def story(world):
        world.map_lag, a = 1e4, world.machines["a"]
        storm = await filled(world, 0)
        await world.add("b c")
        a.puts_wait_until = 1e4
        await restart(world.machines["b"])
        await storm.put(world.machines["b"])
        [(name, data)] = storm.acknowledged.items()
        assert await a.objects.get(name) == data if asks == "get" else await a.objects.names(1) == [name]

    simulate(0, "a", story, [(Disk, "set_fence", lambda *_: None)])  # Its keeper has not heard either.


def test_a_move_slows_down_while_users_put():
    async def story(world, is_used):
        storm = await filled(world, 60)
        for machine in storm.machines:
            delay(machine, GIVE, 0.5)
        began = world.loop.now
        world.change(changes.reshaped)
        while not world.has_moved():
            await asyncio.sleep(0.2)
            if is_used:
                await storm.put(world.machines["a"])
        return world.loop.now - began

    settings = [*SMALL_PIECES, (names, "BATCH_BYTES", 1)]
    idle, used = (simulate(0, FIVE, partial(story, is_used=it), settings) for it in (False, True))
    assert used > 2 * idle


def test_the_others_walk_the_slots_of_a_keeper_that_stops_though_its_node_answers():
    scan, stopped = keeper.Keeper._scan, []

    async def scan_once_more(self):
        if self._live.me.id == "a" and self._disk.progress().scans:
            stopped.append(self)
            await asyncio.Event().wait()
        return await scan(self)

    async def story(world):
        storm = await filled(world)
        world.retire("e")
        await storm.until(world.has_moved, 40)
        assert stopped

    simulate(0, FIVE, story, [*SMALL_PIECES, (keeper.Keeper, "_scan", scan_once_more)])


def test_a_full_owner_keeps_no_other_from_being_given_its_copies():
    async def story(world):
        await world.start()
        stored, holder = {object_name(1, bytes([it])): bytes([it]) for it in range(30)}, world.machines["a3"]
        await holder.disk.objects.put_new(stored)
        theirs = {name for name in stored if world.placement.owners(name, 1)[0].id == "a2"}
        assert theirs
        await world.until(lambda: holder.held() == stored.keys() - theirs, 20)

    def room(objects):
        return -1 if objects.path.parent.name == "a1" else 1 << 40

    simulate(0, "a1 a2 a3", story, [(FolderObjects, "room", room)])


async def beyond_reach(world):
    """Of one object's four holders, one loses its fragment while two others are down. Returns those two."""
    storm = await filled(world, 1)
    [(name, data)] = storm.acknowledged.items()
    rotten, _, *down = (world.machines[it.id] for it in world.placement.owners(name, 2))
    for machine in down:
        await machine.crash()
    storm.rot(rotten)
    return name, data, down


def test_an_object_that_only_replaced_machines_could_complete_is_lost_once_an_operator_accepts_that():
    async def story(world):
        name, _, down = await beyond_reach(world)
        for machine in down:
            world.replace(machine.node.id, new := machine.node.id + "2")
        await world.until(world.stranded, 60)
        await asyncio.sleep(60)
        assert world.stranded() == 1 and not world.has_moved()
        world.accept_loss()
        await asyncio.sleep(2 * world.map_lag + 0.1)
        with pytest.raises(Lost):
            await world.machines[new].objects.get(name)
        await world.until(lambda: any(it.disk.progress().beyond_repair for it in world.machines.values()))

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_but_a_move_waits_for_a_retiring_machine_that_may_come_back_with_it():
    async def story(world):
        name, data, down = await beyond_reach(world)
        await world.add("f g")
        world.retire(" ".join(it.node.id for it in down))
        await asyncio.sleep(60)
        assert not world.has_moved() and any(it.disk.progress().stuck for it in world.machines.values())
        down[0].start()
        await world.until(world.has_moved)
        assert await world.machines["f"].objects.get(name) == data

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_what_a_node_could_not_rebuild_counts_as_missing_as_soon_as_it_is_whole():
    async def story(world):
        storm, counts = await filled(world, 1), []
        emptied = world.machines[world.placement.owners(*storm.acknowledged, 2)[0].id]
        world.watch = lambda: counts.append(emptied.disk.progress().missing)
        await restart(emptied, lambda: emptied.lose_disk(to_old=False))
        assert counts[0] == 1

    async def scan_unless_catching_up(self, scan=keeper.Keeper._scan_forever):
        if asyncio.get_running_loop().time() > 1:
            await self._whole.wait()
        await asyncio.sleep(0.1)
        await scan(self)

    faults = [
        (keeper.Keeper, "_scan_forever", scan_unless_catching_up),
        (keeper.Keeper, "_mend", lambda _: asyncio.sleep(0)),
        (Maker, "make", lambda *_: asyncio.sleep(0, {})),
    ]
    simulate(0, FIVE, story, SMALL_PIECES + faults, is_coded=True)


def test_a_machine_that_was_retired_alive_is_not_taken_for_empty_when_it_is_cut_off():
    async def story(world):
        storm, (a, b, c) = await filled(world, 0), world.machines.values()
        await c.crash()
        await storm.put(a)
        [(name, data)], d = storm.acknowledged.items(), world.make_machine("d")
        world.change(changes.reshaped, [machine_of(d.node)], ["a"])
        a.cut_until = world.loop.now + 60
        storm.bring_down(b, "empty", 0)
        await asyncio.sleep(0.1)
        for machine in c, d:
            machine.start()
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await d.objects.get(name) == data

    simulate(0, "a b c", story)


def test_a_move_passes_what_only_a_dead_machine_could_complete_and_its_return_mends_that():
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        asker, dead, *robbed = (world.machines[it.id] for it in world.placement.owners(name, 2))
        await dead.crash()
        world.watch = lambda: None
        for machine in robbed:
            machine.disk.objects.remove(list(machine.held_keys()))
        world.change(changes.marked, dead.node.id, is_dead=True)
        await world.until(world.has_moved, 60)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        with pytest.raises(Unavailable, match="no answer from"):
            await asker.objects.get(name)
        dead.start()
        world.change(changes.marked, dead.node.id, is_dead=False)
        await world.until(lambda: all(it.held() for it in robbed))
        assert await asker.objects.get(name) == data

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


def test_a_stand_in_for_one_silent_machine_vouches_for_no_other():
    async def story(world):
        await world.start()
        while True:
            name = object_name(1, data := world.random.randbytes(300))
            first, second, *_, spare = world.map.layout.row(slot_of(name))
            if first == "a":
                break
        for id in first, second:
            await world.machines[id].crash()
        await world.machines["a2"].objects.put(name, data)
        assert world.machines["a2"].held() and world.machines[spare].held()
        await world.machines[spare].crash()
        new = world.make_machine(spare + "2")
        world.change(changes.succeeded, spare, machine_of(new.node))
        new.start()
        await world.until(new.is_whole)
        world.change(changes.admitted, [new.node.id])
        await world.until(world.has_moved)
        await asyncio.sleep(20)
        held = {id: coverage.Report([*map(held_of, it.held_keys())]) for id, it in world.machines.items()}
        assert coverage.coverage(world.map, 1, held).state == "covered"

    simulate(0, "a a2 b c d e f g", story, SMALL_PIECES, is_coded=True)


def test_a_machine_is_replaced_beside_a_dead_one_though_all_the_others_have_restarted():
    async def story(world):
        storm = await filled(world, 2)
        await storm.destroy("a b")
        for machine in storm.machines[2:]:
            await machine.crash()
            machine.start()
        world.change(changes.marked, "a", is_dead=True)
        world.replace("b", "b2")
        await world.until(world.has_moved, 40)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)
