"""One node's disk hangs on reads, but takes writes, so it is not paused. The two others have everything."""

import asyncio
from functools import partial

import pytest
from replica_world import simulate

from hedgerow.cluster.replicas.messages import FETCH, PUT, READ, REPORT, SKIM
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair.messages import FEED
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent, Partial, object_name

NAME = object_name(1, b"data")


async def hang(*_):
    await asyncio.Event().wait()


async def start(world):
    await world.start()
    await world.machines["a"].objects.put(NAME, b"data")
    await world.until(lambda: all(NAME in machine.held() for machine in world.machines.values()))
    return world.machines["a"].objects


def test_a_front_reads_from_the_others_when_its_own_disk_hangs():
    async def story(world):
        objects = await start(world)
        own = objects._reader._disk.objects
        own.give, own.get_cached = hang, lambda *_: None
        for _ in range(200):
            assert await asyncio.wait_for(objects.get(NAME), 30) == b"data"

    simulate(0, "a b c", story)


def test_a_listing_goes_on_without_a_node_whose_disk_hangs():
    async def story(world):
        objects, hung = await start(world), world.machines["c"]
        hung.handlers = dict.fromkeys(hung.handlers, hang)
        assert await asyncio.wait_for(objects.names(1), 60) == [NAME]

    simulate(0, "a b c", story)


def slow_down(machine, seconds):
    async def later(handler, body):
        await asyncio.sleep(seconds)
        return await handler(body)

    machine.handlers = {method: partial(later, handler) for method, handler in machine.handlers.items()}


def test_few_reads_wait_for_the_own_disk():
    async def story(world):
        objects, asked = await start(world), []
        own = objects._reader._disk.objects
        own.give = lambda *_: asked.append(1) or hang()
        own.get_cached = lambda *_: None
        for _ in range(200):
            assert await asyncio.wait_for(objects.get_many([(NAME, None)]), 30) == [b"data"]
        assert 0 < len(asked) < 10

    simulate(0, "a b c", story)


def test_reads_go_on_when_a_hung_node_has_used_up_the_races():
    async def story(world):
        objects = await start(world)
        objects._reader._disk.objects.get_cached = lambda *_: None
        objects._reader._asker.nearness = lambda: "cba".index
        slow_down(world.machines["c"], 10**6)
        for _ in range(200):
            assert await asyncio.wait_for(objects.get(NAME), 30) == b"data"

    simulate(0, "a b c", story)


@pytest.mark.parametrize("names", ["a b c", "a a2 b b2 c c2"])
def test_the_others_prove_that_an_object_is_absent(names):
    async def story(world):
        await world.start()
        for name in names.split():
            if name.startswith("c"):
                slow_down(world.machines[name], 10**6)
        with pytest.raises(Absent):
            await asyncio.wait_for(world.machines["a"].objects.get(NAME), 60)

    simulate(0, names, story)


def test_upkeep_waits_once_for_a_hung_node_and_says_that_it_missed_it():
    async def story(world):
        objects = await start(world)
        slow_down(hung := world.machines["c"], 100)
        async with asyncio.timeout(30):
            for _ in range(10):
                copies = (await objects.verify_copies([NAME]))[NAME]
                assert (copies.intact, copies.unreachable) == (["a", "b"], ["c"])
                await objects.delete([object_name(1, b"other")])
        assert objects.misses() == 10
        hung.handlers = {method: handler.args[0] for method, handler in hung.handlers.items()}
        await asyncio.sleep(100)
        slow_down(hung, 1)
        assert (await objects.verify_copies([NAME]))[NAME].intact == ["a", "b", "c"]

    simulate(0, "a b c", story)


def test_nodes_are_waited_for_if_all_are_slow():
    async def story(world):
        objects = await start(world)
        for name, seconds in ("a", 20), ("b", 30), ("c", 200):
            slow_down(world.machines[name], seconds)
        assert (await objects.verify_copies([NAME]))[NAME].intact == ["a", "b", "c"]

    simulate(0, "a b c", story)


def test_a_slow_node_is_waited_for_if_it_is_needed():
    async def story(world):
        objects = await start(world)
        await world.machines["b"].crash()
        slow_down(world.machines["c"], 100)
        assert (names := await objects.names(1)) == [NAME] and not isinstance(names, Partial)

    simulate(0, "a b c", story)


def test_a_listing_asks_again_a_node_that_was_restarting():
    async def story(world):
        objects = await start(world)
        await world.machines["b"].crash()
        slow_down(world.machines["c"], 10**6)
        listing = asyncio.ensure_future(objects.names(1))
        await asyncio.sleep(20)
        assert not listing.done()
        world.machines["b"].start()
        assert (names := await asyncio.wait_for(listing, 30)) == [NAME]
        assert isinstance(names, Partial)  # Without c, b cannot tell that its disk is not an old one.

    simulate(0, "a b c", story)


def test_asking_a_node_again_completes_a_listing():
    async def story(world):
        objects, cut_off = await start(world), world.machines["b"]
        cut_off.cut_until = world.loop.now + 20
        slow_down(world.machines["c"], 10**6)
        listing = asyncio.ensure_future(objects.names(1))
        await asyncio.sleep(19)
        assert not listing.done()
        assert (names := await asyncio.wait_for(listing, 30)) == [NAME] and not isinstance(names, Partial)

    simulate(0, "a b c", story)


def test_a_listing_ends_as_partial_if_the_others_stay_down():
    async def story(world):
        objects = await start(world)
        await world.machines["b"].crash()
        slow_down(world.machines["c"], 10**6)
        listing = asyncio.ensure_future(objects.names(1))
        await asyncio.sleep(20)
        await world.machines["c"].crash()
        assert isinstance(await asyncio.wait_for(listing, 400), Partial)

    simulate(0, "a b c", story)


def hang_reads(machine):
    machine.handlers = machine.handlers | {method.name: hang for method in (READ, FETCH, REPORT, SKIM)}


async def begin_slow_put(world):
    """Its holders are a and c, and c hangs on reads."""
    delay(world.machines["b"], PUT, 3)
    delay(world.machines["c"], PUT, 2)
    hang_reads(world.machines["c"])
    return asyncio.ensure_future(world.machines["a"].objects.put(NAME, b"data"))


def test_a_slow_put_is_confirmed_without_a_holder_that_hangs():
    async def story(world):
        await world.start()
        await asyncio.wait_for(await begin_slow_put(world), 30)
        assert all(NAME in world.machines[name].held() for name in "ab")

    simulate(0, "a b c", story)


def test_a_slow_put_is_not_confirmed_by_one_zone():
    async def story(world):
        await world.start()
        putting = await begin_slow_put(world)
        await world.machines["b"].crash()
        with pytest.raises((Unavailable, TimeoutError)):
            await asyncio.wait_for(putting, 400)

    simulate(0, "a b c", story)


def delay(machine, method, seconds):
    quick = machine.handlers
    slow_down(machine, seconds)
    machine.handlers = quick | {method.name: machine.handlers[method.name]}


async def empty_disk(world):
    await start(world)
    await (emptied := world.machines["b"]).crash()
    emptied.lose_disk(to_old=False)
    return emptied


def test_repair_goes_round_a_node_that_hangs():
    async def story(world):
        emptied = await empty_disk(world)
        hang_reads(world.machines["c"])
        delay(world.machines["a"], FEED, 1)  # So c is the first to offer it.
        emptied.start()
        await world.until(emptied.is_whole, 60)
        assert NAME in emptied.held()

    simulate(0, "a b c", story)


def test_repair_goes_round_a_node_that_fails_a_read_and_then_hangs():
    async def story(world):
        emptied = await empty_disk(world)
        hang_reads(hung := world.machines["c"])
        hung.handlers |= FETCH.served_by(lambda reads: asyncio.sleep(0, [None] * len(reads)))
        delay(world.machines["a"], FEED, 1)
        emptied.start()
        await world.until(emptied.is_whole, 60)
        assert NAME in emptied.held()

    simulate(0, "a b c", story)


def test_copies_are_handed_over_to_the_owners_that_do_not_hang():
    async def story(world):
        await world.start()
        names = {object_name(1, bytes([it])): bytes([it]) for it in range(30)}
        hung, well, holder = (world.machines[name] for name in ("a1", "a2", "a3"))
        hang_reads(hung)
        await holder.disk.objects.put_new(names)
        theirs = {it for it in names if world.map.layout.row(slot_of(it)) == [well.node.id]}
        assert theirs
        await world.until(lambda: theirs.isdisjoint(holder.held()), 100)
        assert holder.held() == names.keys() - theirs

    simulate(0, "a1 a2 a3", story)


def test_repair_ends_if_every_node_is_slow():
    async def story(world):
        emptied = await empty_disk(world)
        for name in "ac":
            delay(world.machines[name], FETCH, 40)
        emptied.start()
        await world.until(emptied.is_whole, 200)
        assert NAME in emptied.held()

    simulate(0, "a b c", story)
