"""What the nodes that answer do not list may still be there."""

import asyncio
from contextlib import suppress
from copy import deepcopy

import pyarrow as pa
import pytest
from history import collect
from replica_world import simulate
from test_cold_starts import lose_the_last_write
from world import MemoryRefs
from world import simulate as simulate_engine

from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.collect import epochs, keys
from hedgerow.collect.routine import Collector
from hedgerow.collect.sweep import Swept
from hedgerow.engine import identity
from hedgerow.errors import Unavailable
from hedgerow.service import messages
from hedgerow.storage.copies import misses
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.objects import Lagging, Partial, complete, epoch_of, object_name

NAME = object_name(1, b"data")


class Refs:
    def __init__(self):
        self._refs = MemoryRefs()

    async def get(self, *keys):
        return self._refs.get(*keys)

    async def scan(self, *args):
        return self._refs.scan(*args)

    async def commit(self, *args):
        return self._refs.commit(*args)


@pytest.mark.parametrize(
    "names, down, is_complete",
    [
        ("a1 a2", "", True),
        ("a1 a2", "a2", False),
        ("a b c", "c", True),
        ("a b c", "b c", False),
        ("a1 a2 b1 b2 c1 c2", "c1 c2", True),
        ("a1 a2 b1 b2 c1 c2", "b2 c2", False),
    ],
)
def test_a_listing_is_complete_if_all_of_most_zones_answer(names, down, is_complete):
    async def story(world):
        await world.start()
        objects = next(iter(world.machines.values())).objects
        await objects.put(NAME, b"data")
        for name in down.split():
            await world.machines[name].crash()
        for listing, expected in (await objects.epochs(), [1]), (await objects.names(1), [NAME]):
            if is_complete:
                assert complete(listing) == expected
            else:
                with pytest.raises(Unavailable):
                    complete(listing)
        assert misses(objects) == (2 if down else 0)

    simulate(0, names, story)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_the_marks_of_a_returning_machine_alone_show_no_mix_up(disk):
    async def story(world):
        await world.start()
        (stayed, returning), refs = world.machines.values(), Refs()
        store = (await identity.open_store(refs, stayed.objects)).store
        await returning.crash()
        if disk == "empty":
            returning.lose_disk(to_old=False)
        for _ in range(40):
            await identity.stamp(refs, stayed.objects, store)
        await stayed.crash()
        returning.start()
        with pytest.raises(Unavailable):
            await identity.stamp(refs, returning.objects, store)
        stayed.start()
        await asyncio.sleep(1)
        assert not (await identity.stamp(refs, returning.objects, store)).kept
        assert not (await identity.read(refs)).history.ended

    simulate(0, "a1 a2", story)


def test_a_listing_of_marks_that_lags_shows_no_mix_up(tmp_path):
    class Bucket(FolderObjects, Lagging):
        shown = None

        async def marks(self):
            return self.shown or await super().marks()

        async def has_mark(self, name):
            return name in await super().marks()

    async def main():
        refs, bucket = Refs(), Bucket(tmp_path)
        store = (await identity.open_store(refs, bucket)).store
        bucket.shown = await bucket.marks()
        for _ in range(40):
            assert not (await identity.stamp(refs, bucket, store)).kept
        assert not (await identity.read(refs)).history.ended

    asyncio.run(main())


def test_an_object_is_not_lost_while_the_machine_that_stood_in_is_down():
    async def story(world):
        await world.start()
        owner = world.machines[world.map.layout.row(slot_of(NAME))[0]]
        (other,) = (machine for machine in world.machines.values() if machine is not owner)
        await owner.crash()
        await other.objects.put(NAME, b"data")
        await other.crash()
        owner.start()
        copies = (await owner.objects.verify_copies([NAME]))[NAME]
        assert (copies.missing, copies.unreachable) == ([owner.node.name], [other.node.name])

    simulate(0, "a1 a2", story)


def test_no_sweep_follows_a_cold_start_until_all_that_may_be_a_lost_write_is_listed():
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        names = world.objects.names
        world.objects.names = lambda epoch: Partial(set(names(epoch)) - {lost})
        collector = Collector(process.engine)
        for _ in range(3):
            with suppress(Unavailable):
                await collector.round()
        world.objects.names = names
        for _ in range(4):
            await collector.round()
        assert lost in world.objects.stored

    simulate_engine(0, story)


def test_the_copy_that_a_stand_in_lost_comes_to_its_owner():
    async def story(world):
        await world.start()
        *away, stayed = (world.machines[id] for id in world.map.layout.owners(slot_of(NAME), 1))
        for owner in away:
            await owner.crash()
        await stayed.objects.put(NAME, b"data")
        (stand_in,) = (it for it in world.machines.values() if it is not stayed and NAME in it.held())
        await stand_in.crash()
        stand_in.lose_disk(to_old=False)
        stand_in.start()
        await asyncio.sleep(30)
        whole = {name for name, it in world.machines.items() if it.is_whole()}
        zones = world.map.zones()
        assert set(zones.values()) - {zones[id] for id in zones if id not in whole} == {stayed.node.zone}
        for owner in away:
            owner.start()
            await world.until(lambda owner=owner: owner.is_whole() or NAME in owner.held())
            assert NAME in owner.held()

    simulate(0, "a1 a2 b1 b2 c1 c2", story)


async def return_without(world, disk):
    """Only b and c acknowledge an object and a mark. Then c dies, and b returns without them."""
    await world.start()
    a, b, c = world.machines.values()
    await a.objects.put_mark("earlier")
    b.save_disk()
    await a.crash()
    await b.objects.put(NAME, b"data")
    await b.objects.put_mark("later")
    await b.crash()
    await c.crash()
    b.lose_disk(to_old=disk == "old")
    a.start()
    b.start()
    await asyncio.sleep(30)
    return a.objects


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_node_that_has_not_caught_up_makes_no_listing_complete(disk):
    async def story(world):
        objects = await return_without(world, disk)
        for listing in await objects.epochs(), await objects.names(1), await objects.marks():
            assert isinstance(listing, Partial)
        world.machines["c"].start()
        assert not any(machine.is_whole() for machine in world.machines.values())
        assert complete(await objects.names(1)) == [NAME]  # No more than a minority has lost it.
        await world.until(lambda: all(machine.is_whole() for machine in world.machines.values()))
        await world.machines["c"].crash()
        assert complete(await objects.names(1)) == [NAME]

    simulate(0, "a b c", story)


def test_older_refs_open_and_are_noticed_though_no_node_can_catch_up():
    async def story(world):
        await world.start()
        (a, b, c), refs = world.machines.values(), Refs()
        store = (await identity.open_store(refs, a.objects)).store
        older = deepcopy(refs)
        await identity.stamp(refs, a.objects, store)
        for machine in a, b, c:
            await machine.crash()
        a.start()
        b.start()
        assert "older" in (await identity.stamp(older, a.objects, store)).kept

    simulate(0, "a b c", story)


@pytest.mark.parametrize("hides_epochs", [False, True])
def test_sweeps_go_on_if_listings_stay_partial_and_spare_what_they_may_lack(hides_epochs):
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        names, listed = world.objects.names, world.objects.epochs
        world.objects.names = lambda epoch: Partial(set(names(epoch)) - {lost})
        if hides_epochs:
            world.objects.epochs = Partial
        collector = Collector(process.engine)
        with pytest.raises(Unavailable):
            await collector.round()
        await asyncio.sleep(100)
        for _ in range(4):
            await collector.round()
        assert (await keys.load(process.engine.refs, keys.SWEPT, Swept()))[0].epoch >= epoch_of(lost)
        world.objects.names, world.objects.epochs = names, listed
        for _ in range(20):
            await collector.round()
        assert lost in world.objects.stored

    simulate_engine(0, story)


def test_work_that_was_published_after_a_partial_look_is_freed_though_its_epoch_is_spared():
    async def story(world):
        process, _, lost = await lose_the_last_write(world)
        names = world.objects.names
        world.objects.names = lambda epoch: Partial(set(names(epoch)) - {lost})
        with pytest.raises(Unavailable):
            await Collector(process.engine).round()
        await asyncio.sleep(100)
        await collect(process)
        world.objects.names = names
        epoch = (await epochs.current(process.engine.refs)).epoch
        for ahead in range(2):  # The lost refs had opened these epochs too.
            world.objects.put(object_name(epoch + ahead, b"lost"), b"lost")
        spared = {name for name in world.objects.stored if world.objects.stored[name] == b"lost"} | {lost}

        await process.request(messages.CreateRef("branch", "job", None, op_id="create"))
        before = set(world.objects.stored)
        rows = pa.table({"id": ["clip"], "payload": [bytes(range(256)) * 100]})
        await process.request(messages.ImportRows("job", op_id="import"), rows)
        job = set(world.objects.stored) - before
        await process.request(messages.DeleteBranch("job", True, op_id="delete"))
        await collect(process)

        assert len(job) > 1 and job.isdisjoint(world.objects.stored)
        assert len(spared) == 3 and spared <= set(world.objects.stored)

    simulate_engine(0, story)


def test_a_partial_look_spares_the_epochs_that_collections_in_a_row_can_open_between_two_stamps():
    async def story(world):
        process, _, _ = await lose_the_last_write(world)
        names = world.objects.names
        epoch = (await epochs.current(process.engine.refs)).epoch
        world.objects.put(lost := object_name(epoch + 100, b"lost"), b"lost")
        world.objects.names = lambda epoch: Partial(set(names(epoch)) - {lost})
        with pytest.raises(Unavailable):
            await Collector(process.engine).round()
        await asyncio.sleep(100)
        await Collector(process.engine).round()
        world.objects.names = names
        await collect(process)
        assert lost in world.objects.stored

    simulate_engine(0, story)
