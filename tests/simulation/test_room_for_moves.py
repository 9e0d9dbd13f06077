"""Moves and repairs on disks that are full, or that fail."""

import asyncio
import errno
import shutil

import numpy as np
import pytest
from replica_world import SMALL_PIECES, simulate
from test_restarts import NO_SCRUB, put, restart, with_and_without
from test_traps_of_moves import FIVE, filled

from hedgerow.cluster.map.record import SLOTS
from hedgerow.cluster.replicas import names
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import FETCH
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair import catalog, census, mover, placing
from hedgerow.cluster.replicas.repair.messages import GIVE
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import epoch_of

SMALL_DISKS = [
    *SMALL_PIECES,
    NO_SCRUB,
    (placing, "reserve_bytes", lambda _: 1000),
    (placing, "LEAST_ROOM_BYTES", 600),
]


def traffic(world):
    return sum(it.received.get(method.name, 0) for it in world.machines.values() for method in (FETCH, GIVE))


def test_new_machines_relieve_full_disks():
    async def story(world):
        storm = await filled(world, 30)
        for machine in (old := storm.machines):
            machine.capacity_bytes = machine.stored_bytes()
        await world.add("d e")
        await storm.until(lambda: world.has_moved() and storm.is_settled())
        assert all(it.stored_bytes() < 0.7 * it.capacity_bytes for it in old)

    simulate(0, "a b c", story, SMALL_DISKS)


def test_a_move_that_can_drop_nothing_leaves_room_for_puts_and_waits_without_reading():
    async def story(world):
        storm = await filled(world, 40)
        for machine in (old := storm.machines):
            machine.capacity_bytes = machine.stored_bytes() + 2000
        await old[-1].crash()
        await world.add("f g")
        await asyncio.sleep(20)
        before = traffic(world)
        await asyncio.sleep(30)
        assert traffic(world) == before and not world.has_moved()
        assert any(it.disk.progress().crowded for it in old)
        assert min(it.disk.objects.room() for it in old) > 300
        await storm.put(old[0])
        old[-1].start()
        await storm.until(lambda: world.has_moved() and storm.is_settled())

    simulate(0, FIVE, story, SMALL_DISKS, is_coded=True)


def test_a_machine_that_stores_no_gift_holds_up_only_its_own_objects():
    async def refuse(_):
        raise Unavailable("the disk fails")

    async def story(world):
        storm, a = await filled(world, 30), world.machines["a"]
        await world.add("a2 a3")
        world.machines["a2"].handlers[GIVE.name] = refuse
        theirs = {it for it in storm.acknowledged if world.map.layout.row(slot_of(it)) == ["a3"]}
        await storm.until(lambda: a.held() == storm.acknowledged.keys() - theirs, 20)
        assert theirs and not world.has_moved()

    def all_for_one(layout, team, id):
        return np.full(SLOTS, id == "a")

    simulate(0, "a", story, [(names, "BATCH_BYTES", 20_000), (mover, "share_of", all_for_one)])


def test_an_object_that_a_disk_refuses_holds_up_no_later_one_of_the_feed():
    async def story(world):
        await world.start()
        a, _, c = world.machines.values()
        await c.crash()
        first, later = [await put(a, epoch) for epoch in (1, 2)], []
        await asyncio.sleep(2)
        later.append(await put(a, 3))
        await asyncio.sleep(10)
        c.start()
        await world.until(lambda: c.held() == {first[1], *later}, 20)
        await world.until(lambda: c.disk.progress().missing == 1, 5)

    async def put_fetched(disk, objects, real=Disk.put_fetched, **how):
        if 1 in map(epoch_of, objects):
            raise Unavailable("a folder of the disk is damaged")
        await real(disk, objects, **how)

    simulate(0, "a b c", story, [(census, "PAGE_NAMES", 1), (Disk, "put_fetched", put_fetched)])


def test_a_keeper_that_runs_out_of_descriptors_keeps_its_catalog():
    errors, begun = [], []

    def weigh(self, real=catalog.Catalog._weigh):
        if errors:
            raise errors.pop()
        real(self)

    def begin(self, real=catalog.Catalog._begin):
        begun.append(self)
        return real(self)

    async def story(world):
        await filled(world)
        errors.append(OSError(errno.EMFILE, "too many open files"))
        await asyncio.sleep(5)
        assert not errors and len(begun) == 1 and world.machines["a"].is_whole()

    simulate(0, "a", story, [(catalog.Catalog, "_weigh", weigh), (catalog.Catalog, "_begin", begin)])


def test_a_node_that_lost_objects_says_so_until_it_is_whole_however_often_it_starts():
    async def story(world):
        await filled(world)
        a, b, c = world.machines.values()
        world.watch = lambda: None
        await a.crash()
        for loses in True, False:
            for machine in b, c:
                await machine.crash()
            if loses:
                b.lose_disk(to_old=False)
            b.start(), c.start()
            await asyncio.sleep(10)
            assert [it.disk.progress().has_kept_its_disk for it in (b, c)] == [False, True]
        a.start()
        await world.until(lambda: b.disk.progress().has_kept_its_disk)

    simulate(0, "a b c", story)


@pytest.mark.parametrize("listed_epoch", [1, 2])
def test_a_disk_from_before_receipts_has_lost_nothing_if_it_has_the_epochs_that_it_listed(listed_epoch):
    async def story(world):
        await filled(world)
        world.watch, a = lambda: None, world.machines["a"]
        for machine in world.machines.values():
            await machine.crash()
        for folder in a.disk.notes, a.disk.objects.path / "changed":
            shutil.rmtree(folder)
        (a.disk.notes / "catalog").mkdir(parents=True)
        (a.disk.notes / f"catalog/{listed_epoch:08}").touch()
        (a.disk.notes / "whole").touch()
        a.start()
        await world.until(lambda: a.disk.progress().version)
        assert a.disk.progress().has_kept_its_disk == (listed_epoch == 1)

    simulate(0, "a b c", story)


@with_and_without(catalog, "RELISTED_ENTRIES", 1000)
def test_a_large_epoch_is_not_listed_for_every_batch_that_is_fetched(faults, outcome):
    listings = []

    def listed(self, epoch, real=catalog.Catalog._list):
        listings.append(self._id)
        real(self, epoch)

    async def story(world):
        await world.start()
        stored, c = {await put(world.machines["a"], 1) for _ in range(100)}, world.machines["c"]
        await restart(c, lambda: (c.lose_disk(to_old=False), listings.clear()))
        assert c.held() == stored and listings.count("c") < 25

    settings = [
        (names, "BATCH_BYTES", 1),
        (catalog, "RELISTED_ENTRIES", 3),
        (catalog.Catalog, "_list", listed),
    ]
    with outcome:
        simulate(0, "a b c", story, settings + faults)
