"""A node that starts goes on from its saved catalog. That costs the same at any age, and hides no loss."""

import asyncio
import shutil
from collections import Counter
from contextlib import nullcontext
from functools import partial

import pytest
from replica_world import simulate, stamp_of_contents

from hedgerow.cluster.replicas.messages import FETCH, READ
from hedgerow.cluster.replicas.repair import catalog, census, following, keeper
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs.changes import Changes
from hedgerow.storage.objects import Lost, object_name

SHORT_PATROL = [(catalog, "PATROLLED_AT_ONCE", 2), (catalog, "NOTES_LEFT", 1)]
NO_PATROL = [(catalog.Catalog, "_patrol", lambda _: None), (catalog, "NOTES_LEFT", 1)]
NO_SCRUB = keeper.Keeper, "_scrub", lambda _: asyncio.sleep(0)
"""It would find a loss that these stories need to stay hidden."""


async def put(machine, epoch, is_wanted=lambda _: True):
    while not is_wanted(name := object_name(epoch, data := machine.world.random.randbytes(100))):
        pass
    await machine.objects.put(name, data)
    return name


async def age(world, epochs):
    await world.start()
    names = [await put(world.machines["b"], epoch) for epoch in range(1, epochs + 1) for _ in range(3)]
    await asyncio.sleep(6)
    return names


async def restart(machine, meanwhile=lambda: None):
    await machine.crash()
    meanwhile()
    machine.start()
    await machine.world.until(machine.is_whole)


def hold_up_reads(machines):
    """Until the event is set, no repair can fetch from them, so a loss stays one though the scrub finds it."""

    async def later(handler, body):
        await goes_on.wait()
        return await handler(body)

    goes_on = asyncio.Event()
    for machine in machines:
        machine.handlers |= {it.name: partial(later, machine.handlers[it.name]) for it in (FETCH, READ)}
    return goes_on


def with_and_without(*planted):
    """The story must pass, and must fail with this fault planted."""
    cases = [([], nullcontext()), ([planted], pytest.raises(AssertionError))]
    return pytest.mark.parametrize("faults, outcome", cases, ids=["sound", "planted"])


@pytest.mark.parametrize("layout", ["a b c", "a b c d e"])
def test_a_restart_looks_at_no_more_of_an_older_store(layout):
    def cost(epochs):
        looks, offered, real_read = Counter(), [], census.Feed.read

        def read(self, request):
            offered.append((page := real_read(self, request)).entries)
            return page

        def stamp(catalog, epoch):
            looks[catalog._disk.notes.parent.name] += 1
            return stamp_of_contents(catalog, epoch)

        async def story(world):
            await age(world, epochs)
            looks.clear()
            offered.clear()
            await restart(world.machines["a"])
            assert offered and not any(offered)
            return looks["a"]

        return simulate(
            0, layout, story, [*SHORT_PATROL, (catalog.Catalog, "_stamp", stamp), (census.Feed, "read", read)]
        )

    assert cost(80) <= 1.5 * cost(10) < 80


@pytest.mark.parametrize("scrubs", [False, True])
def test_a_copy_of_an_old_epoch_that_goes_while_its_node_is_down_is_never_denied_and_comes_back(scrubs):
    async def story(world):
        first, *_ = names = await age(world, 40)
        a = world.machines["a"]
        await a.crash()
        shutil.rmtree(a.disk.objects.epoch_folder(1))
        is_seen = hold_up_reads([world.machines["b"], world.machines["c"]] * scrubs)
        a.start()
        await world.until(a.is_whole)
        assert first not in a.held()

        def is_back():
            assert first in a.held() or not a.is_whole() or a.disk.missed({first: []}) != set()
            return a.held() == set(names) and a.is_whole()

        assert not is_back()
        is_seen.set()
        await world.until(is_back)

    simulate(0, "a b c", story, SHORT_PATROL + [NO_SCRUB] * (not scrubs))


@pytest.mark.parametrize("scrubs", [False, True])
def test_nor_is_it_denied_by_a_node_that_was_refilled_from_that_one(scrubs):
    async def story(world):
        await world.start()
        a, b, c, d, _ = world.machines.values()
        owners = {a.node, b.node, c.node}
        name, _ = [await put(a, at, lambda it: set(world.placement.owners(it, 1)) == owners) for at in (1, 2)]
        await asyncio.sleep(6)
        is_seen = hold_up_reads([a, c] * scrubs)
        await restart(b, lambda: shutil.rmtree(b.disk.objects.epoch_folder(1)))
        await c.crash()
        await restart(a, lambda: a.lose_disk(to_old=False))
        is_seen.set()
        with pytest.raises(Unavailable) as raised:
            await d.objects.get(name)
        assert not isinstance(raised.value, Lost)
        c.start()
        await world.until(lambda: name in a.held() & b.held())

    simulate(0, "a b c d e", story, NO_PATROL + [NO_SCRUB] * (not scrubs))


def test_a_loss_in_a_new_epoch_has_all_of_them_checked_before_the_node_is_whole():
    async def story(world):
        names, a = await age(world, 40), world.machines["a"]
        await restart(a, lambda: [shutil.rmtree(a.disk.objects.epoch_folder(epoch)) for epoch in (1, 39)])
        assert a.held() == set(names)

    simulate(0, "a b c", story, SHORT_PATROL)


@with_and_without(Changes, "note", lambda *_: None)
def test_a_put_into_an_old_epoch_is_offered_to_a_node_that_lost_it(faults, outcome):
    async def story(world):
        await age(world, 4)
        a, b, c = world.machines.values()
        a.save_disk()
        c.puts_wait_until = 1e4
        name = await put(b, 1)
        await restart(a, lambda: a.lose_disk(to_old=True))
        assert name in a.held()

    with outcome:
        simulate(0, "a b c", story, NO_PATROL + faults)


@with_and_without(census, "position_in", lambda summary, cursor: min(cursor.position, summary.end))
def test_a_follower_goes_back_with_a_feed_that_went_back(faults, outcome):
    async def story(world):
        await age(world, 2)
        a, b, c = world.machines.values()
        b.save_disk()
        await age_on(b)
        await a.crash()
        await b.crash()
        b.lose_disk(to_old=True)
        data = b"only b has this, where a has passed its old feed"
        await b.disk.objects.put(name := object_name(1, data), data)
        await c.crash()
        b.start()
        await asyncio.sleep(2)
        a.start()
        await world.until(lambda: name in a.held(), 20)

    async def age_on(machine):
        for epoch in range(3, 9):
            await put(machine, epoch)
        await asyncio.sleep(6)

    with outcome:
        simulate(0, "a b c", story, NO_PATROL + faults)


@with_and_without(following.Follower, "_to_keep", lambda self, kept, page: page.cursor)
def test_a_spare_fetches_a_copy_that_it_took_after_its_cursors_were_saved(faults, outcome):
    async def story(world):
        await age(world, 2)
        a, b, c, d, e = world.machines.values()
        await c.crash()
        d.puts_wait_until, e.puts_wait_until = world.loop.now + 8, 1e4
        owners = {a.node, b.node, c.node}
        putting = a.spawn(put(a, 2, lambda name: set(world.placement.owners(name, 1)) == owners))
        await asyncio.sleep(7)
        d.save_disk()
        name = await putting
        assert name in d.held()
        await d.crash()
        d.lose_disk(to_old=True)
        d.start()
        await world.until(d.is_whole)
        assert name in d.held()

    with outcome:
        simulate(0, "a b c d e", story, NO_PATROL + faults)


@pytest.mark.parametrize("part", ["objects", "repair"])
def test_the_catalog_is_made_anew_if_only_it_or_only_the_objects_went_back(part):
    async def story(world):
        names = await age(world, 2)
        a, b, c = world.machines.values()
        a.save_disk()
        for epoch in 3, 1, 4, 5, 6:
            names.append(await put(b, epoch))
            await asyncio.sleep(1)
        await asyncio.sleep(6)

        def put_back():
            shutil.rmtree(a.folder / part)
            shutil.copytree(a.folder.with_suffix(".old") / part, a.folder / part)

        await b.crash()
        await c.crash()
        await a.crash()
        put_back()
        a.start()
        await asyncio.sleep(2)
        assert a.disk.progress().objects == len(a.held())
        b.start()
        await restart(c)
        await world.until(a.is_whole)
        assert a.held() == set(names)

    simulate(0, "a b c", story, NO_PATROL)
