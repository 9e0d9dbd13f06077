"""Moves beside what the map and the collector know."""

import asyncio
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from replica_storm import spoil
from replica_world import SMALL_PIECES, Peers, simulate
from test_restarts import NO_SCRUB, put, restart
from test_traps_of_moves import FIVE, filled

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import machine_of
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import PUT
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import census, fetching, mover
from hedgerow.cluster.replicas.repair.catalog import CatalogThread
from hedgerow.cluster.replicas.repair.making import Maker
from hedgerow.cluster.replicas.repair.messages import FEED, GIVE, Receipt
from hedgerow.errors import Unavailable
from hedgerow.storage.coding import fragments
from hedgerow.storage.coding.fragments import Held, held_of, key_of
from hedgerow.storage.objects import Lost, Span, object_name

NO_MOVER = mover.Mover, "run", lambda *_: asyncio.sleep(0)


@pytest.mark.parametrize(("seed", "is_retired"), [(2, False), (4, True)])
def test_a_later_move_takes_away_nothing_that_a_dead_machine_could_complete(seed, is_retired):
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        leaving, dead, *robbed = (world.machines[it.id] for it in world.placement.owners(name, 2))
        await dead.crash()
        world.watch = lambda: None
        for machine in robbed:
            machine.disk.objects.remove(list(machine.held_keys()))
        world.change(changes.marked, dead.node.id, is_dead=True)
        await world.until(world.has_moved, 60)
        await world.add("f")
        world.retire(leaving.node.id)
        await asyncio.sleep(20)
        if is_retired:
            world.retire(dead.node.id)
        else:
            world.change(changes.marked, dead.node.id, is_dead=False)
        await asyncio.sleep(20)  # It was back only for a moment.
        dead.start()
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await dead.objects.get(name) == data

    simulate(seed, FIVE, story, SMALL_PIECES, is_coded=True)


def test_a_move_does_not_pass_a_pack_that_is_stored_and_about_to_stop_riding():
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        world.inline.add(name)
        b = world.make_machine("b")
        world.change(changes.reshaped, [machine_of(b.node)], ["a"])
        b.start()
        handlers, b.handlers = b.handlers, b.handlers | GIVE.served_by(lambda _: asyncio.sleep(0, Receipt()))
        await asyncio.sleep(20)
        world.inline.clear()
        b.handlers = handlers
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await b.objects.get(name) == data

    simulate(0, "a", story)


def test_a_machine_catches_up_while_the_zones_of_an_earlier_release_are_parted():
    async def story(world):
        storm = await filled(world, 0)
        world.watch = lambda: None
        world.stored.map = replace(world.map, zones_are_declared=False)
        world.change(changes.reshaped)
        await asyncio.sleep(3)
        for _ in range(20):
            await storm.put(world.machines["a"])
        await restart(a := world.machines["a"], lambda: a.lose_disk(to_old=False))
        assert max(held_of(key).number for key in a.held_keys()) < 6
        assert not a.disk.wanted()

    simulate(0, "a a2 b b2 c c2", story, [*SMALL_PIECES, NO_MOVER])


@pytest.mark.parametrize(("old", "new"), [("a", "b"), ("a b c", "d e f")])
def test_the_sound_pages_of_a_damaged_object_outlast_all_its_holders(old, new):
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        world.watch, pages = lambda: None, []
        for at, machine in zip(range(0, 300, 100), world.machines.values(), strict=False):
            pages.append(Span(at, 100, data[at : at + 100].__eq__))
            log = Path(machine.disk.objects.log_file(1))
            log.write_bytes(log.read_bytes().replace(data, bytes(at) + data[at : at + 100] + bytes(200 - at)))
        await world.add(new)
        world.retire(old)
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        for page in pages:
            assert page.verify(await world.machines[new[0]].objects.get(name, page))
        await world.until(lambda: world.machines[new[0]].disk.progress().beyond_repair)

    simulate(0, old, story)


def test_a_put_for_the_old_layout_that_can_still_end_is_not_taken_for_torn():
    async def story(world):
        await world.start()
        name = object_name(1, data := world.random.randbytes(300))
        first, second, *late, asker = (world.machines[it.id] for it in world.placement.row(name))
        unfenced.extend(it.disk.notes for it in late)
        for number, machine in enumerate([first, second]):
            [kept] = fragments.stored(name, data, [Held(2, number)])
            await machine.disk.objects.put(key_of(name, Held(2, number)), kept)
        await second.crash()
        world.change(changes.reshaped)
        await asyncio.sleep(3)
        sighting = (await Maker(asker.disk, Peers(world, asker)).look(world.map, [name]))[name]
        assert not sighting.is_leftover(world.map, name)
        with pytest.raises(Unavailable) as raised:
            await asker.objects.get(name)
        assert not isinstance(raised.value, Lost)

    def set_fence(disk, since, set_fence=Disk.set_fence):
        return disk.notes in unfenced or set_fence(disk, since)

    unfenced = []
    settings = [(Disk, "set_fence", set_fence), NO_MOVER]
    simulate(0, FIVE, story, SMALL_PIECES + settings, is_coded=True)


async def put_zeros(disk, objects, put=Disk.put_fetched, **how):
    await put(disk, {key: bytes(len(it)) for key, it in objects.items()}, **how)


def test_no_copies_are_dropped_for_fragments_that_an_earlier_try_left():
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        with patch.object(Disk, "put_fetched", put_zeros):
            world.change(changes.reshaped)
            await asyncio.sleep(5)
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await world.machines["a"].objects.get(name) == data

    simulate(0, FIVE, story, [*SMALL_PIECES, NO_SCRUB])


def test_every_object_is_covered_again_in_rows_that_are_too_short_for_its_k_and_then_rests():
    async def story(world):
        storm = await filled(world, 20)
        await storm.destroy("a b")
        for id in "ab":
            world.change(changes.marked, id, is_dead=True)
            await world.until(world.has_moved)
        left = [world.machines[id] for id in "cde"]
        assert all(it.held_keys() >= storm.acknowledged.keys() for it in left)
        await world.until(lambda: not any(it.disk.progress().misplaced for it in left), 30)

    simulate(0, FIVE, story, SMALL_PIECES, is_coded=True)


@pytest.mark.parametrize(
    ("layout", "k", "is_one_away"),
    [("a b c", 1, False), ("a b c d e f g", 3, False), (FIVE, 1, True)],
)
def test_a_silent_machine_is_not_let_go_for_fragments_that_are_merely_listed(layout, k, is_one_away):
    """It has the last fragment, which the lower f does without. So the others look as if nothing had to move."""

    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        *staying, leaving = (world.machines[it.id] for it in world.placement.owners(name, k))
        world.watch = lambda: None
        for machine in staying[: max(k, 2)]:
            [key] = machine.held_keys()
            spoil(machine, key, *fragments.stored(name, data, [held_of(key)]))
        for machine in [leaving, world.machines[world.placement.row(name)[-1].id]][: 1 + is_one_away]:
            machine.cut_until = world.loop.now + 40
        world.retire(leaving.node.id)
        await asyncio.sleep(39)
        assert not world.has_moved()
        await world.until(world.has_moved)
        await leaving.crash()
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await staying[0].objects.get(name) == data

    simulate(0, layout, story, [*SMALL_PIECES, NO_SCRUB], is_coded=k > 1)


async def refuse(_):
    raise Unavailable("it refuses")


def hold_up(machine, method):
    """Calls wait until the second event is set. The first is set when one has come."""

    async def later(body, handler=machine.handlers[method.name]):
        has_come.set()
        await goes_on.wait()
        return await handler(body)

    has_come, goes_on = asyncio.Event(), asyncio.Event()
    machine.handlers[method.name] = later
    return has_come, goes_on


def test_no_gift_for_an_old_layout_counts_once_the_taker_has_listed_its_disk_for_a_new_one():
    async def story(world):
        [(name, data)] = (await filled(world, 1)).acknowledged.items()
        b, c = new = list(map(world.make_machine, "bc"))
        world.change(changes.invited, [machine_of(it.node) for it in new])
        for machine in new:
            await restart(machine)
        is_sent, arrives = hold_up(b, GIVE)
        world.change(changes.admitted, ["b"])
        world.retire("a")
        await world.until(is_sent.is_set)
        stalled_until["a"] = world.loop.now + 4
        await asyncio.sleep(0.5)
        world.change(changes.admitted, ["c"])
        world.retire("b")
        await world.until(lambda: b.disk.progress().version == world.map.version)
        stalled_until["b"] = world.loop.now + 10
        arrives.set()
        await world.until(world.has_moved)
        await asyncio.sleep(2 * world.map_lag + 0.1)
        assert await c.objects.get(name) == data

    async def call(thread, *arguments, call=CatalogThread.call):
        await asyncio.sleep(stalled_until.get(thread._catalog._id, 0) - asyncio.get_running_loop().time())
        return await call(thread, *arguments)

    stalled_until = {}
    simulate(0, "a", story, [(CatalogThread, "call", call)])


def test_a_stand_in_whose_old_disk_had_passed_over_a_copy_fetches_it_again():
    async def story(world):
        storm = await filled(world, 0)
        name = object_name(1, data := world.random.randbytes(300))
        holder, absent, _ = (world.machines[it.id] for it in world.placement.row(name))
        [stand_in] = (world.machines[it.id] for it in world.placement.stand_ins(name, absent.node))
        for machine in set(storm.machines) - {holder, stand_in}:
            if machine.node.zone != holder.node.zone:
                machine.handlers[PUT.name] = refuse
                full.append(machine.disk.notes)
        await holder.disk.objects.put(name, data)  # A first try got no further.
        await asyncio.sleep(5)
        stand_in.save_disk()
        await holder.objects.put(name, data)
        storm.acknowledged[name] = data
        await restart(stand_in, lambda: stand_in.lose_disk(to_old=True))
        storm.check()

    full = []
    simulate(0, "a1 a2 b1 b2 c1 c2", story, [(fetching, "is_full", lambda disk: disk.notes in full)])


def test_a_move_does_not_count_on_a_number_that_its_holder_would_not_make_again():
    """Two moves leave one machine at the position whose number another has."""

    async def story(world):
        storm = await filled(world, 0)
        await world.add("h")
        await world.until(world.has_moved)
        for id in "gh":
            await world.machines[id].crash()
        while len(storm.acknowledged) < 8:
            name = object_name(1, data := world.random.randbytes(300))
            if (row := world.map.layout.row(slot_of(name)))[6] == "g" and row[7] != "h":
                await world.machines["a"].objects.put(name, data)
                storm.acknowledged[name] = data
        await restart(world.machines["g"])
        world.retire("g")
        await world.until(world.has_moved)
        await world.add("i")
        await world.machines["i"].crash()
        await world.until(world.has_moved)
        rows = [world.map.layout.row(slot_of(name)) for name in storm.acknowledged]
        last = next(row[7] for row in rows if "i" in row[:6] and "h" in row[:6])
        await restart(spare := world.machines[last], lambda: spare.lose_disk(to_old=False))
        storm.check()

    simulate(0, "a b c d e f g", story, SMALL_PIECES, is_coded=True)


def test_a_move_saves_its_progress_though_a_keeper_keeps_starting_again():
    async def story(world):
        await world.start()
        for epoch in range(1, 31):
            await put(world.machines["a"], epoch)
        await world.add("a2")
        for _ in range(8):
            await asyncio.sleep(25)
            world.change(changes.renewed)
        assert world.has_moved()

    async def slowly(*arguments, real=mover.Mover._census):
        await asyncio.sleep(3)
        return await real(*arguments)

    simulate(0, "a", story, [(census, "PAGE_ENTRIES", 1), (mover.Mover, "_census", slowly)])


def test_a_spare_fetches_its_copy_again_if_the_owner_has_only_the_start_of_a_recoding():
    async def story(world):
        storm = await filled(world, 0)
        name = object_name(1, data := world.random.randbytes(300))
        first, second, owner, other, spare = (world.machines[it.id] for it in world.placement.row(name))
        for machine in owner, other:
            await machine.crash()
        for machine in first, second, spare:
            await machine.disk.objects.put(name, data)
        storm.acknowledged[name] = data
        await owner.disk.objects.put(key_of(name, Held(2, 2)), *fragments.stored(name, data, [Held(2, 2)]))
        for machine in owner, other:
            machine.start()
        owner.handlers[FEED.name] = refuse
        await world.until(lambda: owner.is_whole() and other.is_whole())
        await asyncio.sleep(5)
        await owner.crash()
        await restart(spare, lambda: spare.lose_disk(to_old=False))
        storm.check()

    simulate(0, FIVE, story, [*SMALL_PIECES, NO_MOVER], is_coded=True)
