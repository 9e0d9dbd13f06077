import asyncio

import pytest
from replica_rig import eventually, with_rig

from hedgerow.cluster.replicas import asking, open_objects, rounds
from hedgerow.errors import Unavailable
from hedgerow.storage import urgency
from hedgerow.storage.copies import Copies, verify_copies
from hedgerow.storage.folder import FolderObjects
from hedgerow.storage.gathering import get_many
from hedgerow.storage.object_logs import objects as logged
from hedgerow.storage.object_logs import records
from hedgerow.storage.objects import Absent, Span, object_name
from hedgerow.storage.reserve import RESERVE_BYTES, using_reserve

NEVER_STORED = object_name(1, b"never stored")


def stuck(_):
    return asyncio.Event().wait()


@pytest.mark.parametrize("nodes", ["a", "a b c", "a b c d e", "a1 a2 b1 b2 c1 c2"])
@with_rig
async def test_put_get_list_and_delete(rig, nodes):
    rig.describe(nodes)
    await rig.start()
    old, new = await rig.fill(20, epoch=1), await rig.fill(20, epoch=2)
    await rig.settled(old | new)
    for objects in rig.objects, rig.objects_on(nodes.split()[0]):
        for name, data in (old | new).items():
            assert await objects.get(name) == data
            assert await objects.get(name, Span(10, 50, data[10:60].__eq__)) == data[10:60]
        with pytest.raises(Absent):
            await objects.get(NEVER_STORED)
    assert await rig.objects.epochs() == [1, 2]
    assert await rig.objects.names(2) == sorted(new)
    await rig.objects.delete(list(old))
    assert await rig.objects.epochs() == [2]
    with pytest.raises(Absent):
        await rig.objects.get(min(old))


@with_rig
async def test_a_put_needs_a_majority_of_zones(rig):
    rig.describe("a b c")
    await rig.start("a", keeper=False)
    with pytest.raises(Unavailable, match="too few zones"):
        await rig.objects_on("a").put(object_name(1, b"x"), b"x")
    await rig.start("b", keeper=False)
    stored = await rig.fill(5)
    assert rig.held("a") >= rig.held("b") == set(stored)


@with_rig
async def test_bytes_that_do_not_match_their_name_are_refused(rig):
    rig.describe("a b c")
    await rig.start(keeper=False)
    with pytest.raises(Unavailable):
        await rig.objects.put(NEVER_STORED, b"something else")
    assert await rig.objects.epochs() == []


@with_rig
async def test_a_stuck_node_holds_up_nothing_and_is_sent_a_bounded_backlog(rig, monkeypatch):
    received = []
    monkeypatch.setattr(rounds, "BACKLOG_BYTES", 5 * rounds.LEAST_COST_BYTES)
    monkeypatch.setattr(rounds, "BACKLOG_SECONDS", 1000)
    rig.describe("a b c")
    await rig.start("a", keeper=False, read=stuck, put=lambda body: stuck(received.append(body)))
    await rig.start("b c", keeper=False)
    for _ in range(20):
        [(name, data)] = (await rig.fill(1)).items()
        assert await rig.objects.get(name) == data
    assert len(received) == 5


@with_rig
async def test_other_machines_of_a_zone_stand_in_for_dead_owners(rig):
    rig.describe("a1 a2 b1 b2 c1 c2")
    await rig.start("a2 b2 c2")
    stored = await rig.fill(40)
    assert [await rig.objects.get(name) for name in stored] == list(stored.values())
    await rig.start("a1 b1 c1")
    await rig.settled(stored)


@pytest.mark.usefixtures("either_layout")
@with_rig
async def test_damaged_copies_are_skipped_and_found(rig):
    rig.describe("a b c")
    await rig.start(keeper=False)
    [(name, data)] = (await rig.fill(1)).items()

    async def everywhere():
        return all(rig.held(node) for node in "abc")

    await eventually(everywhere)
    rig.harm("a", data, "flip" if records.LARGEST_BYTES else "cut")  # A record that is cut is missing.
    rig.harm("b", data, "zero")
    for objects in rig.objects, rig.objects_on("a"), rig.objects_on("b"):
        assert await objects.get(name) == data
        assert await objects.get(name, Span(400, 200, data[400:600].__eq__)) == data[400:600]
    await rig.stop("c")
    with pytest.raises(Unavailable, match="damaged"):
        await rig.objects.get(name)
    assert await verify_copies(
        open_objects(rig.cluster, rig.cluster.nodes[0], rig.peers), [name, NEVER_STORED]
    ) == {
        name: Copies("unknown", damaged=["a", "b"], unreachable=["c"]),
        NEVER_STORED: Copies("unknown", missing=["a", "b"], unreachable=["c"]),
    }


@pytest.mark.usefixtures("either_layout")
@pytest.mark.parametrize("nodes", ["a b c", "a1 a2 b1 b2 c1 c2"])
@with_rig
async def test_many_reads_take_a_call_to_each_machine_and_pass_over_bad_copies(rig, nodes, monkeypatch):
    rig.describe(nodes)
    await rig.start()
    stored = await rig.fill(60, epoch=1) | await rig.fill(60, epoch=2)
    await rig.settled(stored)
    await rig.start(keeper=False)
    wanted = [(name, None) for name in stored]
    wanted += [(name, Span(10, 50, data[10:60].__eq__)) for name, data in stored.items()]
    expected = [*stored.values(), *(data[10:60] for data in stored.values())]
    with monkeypatch.context() as patch:
        patch.setattr(asking, "HEDGE_SECONDS", 1000)
        asked, call = [], asking.Asker._call
        patch.setattr(
            asking.Asker, "_call", lambda self, id, reads: asked.append(id) or call(self, id, reads)
        )
        assert await get_many(rig.objects, wanted) == expected
        assert len(asked) == len(set(asked))
    monkeypatch.setattr(logged, "BYTES_A_READ", 20_000)
    first = nodes.split()[0]
    rig.harm(first, stored[min(rig.held(first))], "flip")
    await rig.stop(nodes.split()[-1])
    for objects in rig.objects, rig.objects_on(first):
        assert await get_many(objects, wanted) == expected
        with pytest.raises(Unavailable):
            await get_many(objects, [*wanted, (NEVER_STORED, None)])


@pytest.mark.usefixtures("either_layout")
@with_rig
async def test_full_disks_take_only_the_puts_that_may_use_the_reserve(rig, monkeypatch):
    monkeypatch.setattr(FolderObjects, "room", lambda self: -1)
    rig.describe("a b c")
    await rig.start(keeper=False)
    objects = rig.objects_on("a")

    async def put(data, uses_reserve):
        with using_reserve(uses_reserve):
            await objects.put(object_name(1, data), data)

    puts = [put(bytes([number]), number % 2 == 1) for number in range(8)]
    outcomes = await asyncio.gather(*puts, return_exceptions=True)
    assert [type(outcome) for outcome in outcomes] == [Unavailable, type(None)] * 4
    monkeypatch.setattr(FolderObjects, "room", lambda self: -RESERVE_BYTES // 2)
    with pytest.raises(Unavailable, match="full"):
        await put(b"more", True)


@pytest.mark.parametrize("is_cold", [True, False])
@with_rig
async def test_an_object_is_cold_on_every_disk_or_on_none(rig, monkeypatch, is_cold):
    direct, write_start = [], urgency.write_start
    monkeypatch.setattr(urgency, "write_start", lambda *given: direct.append(1) or write_start(*given))
    rig.describe("a b c")
    await rig.start(keeper=False)
    name = object_name(1, data := b"audio" * records.LARGEST_BYTES)
    with urgency.putting_cold(is_cold):
        await rig.objects_on("a").put(name, data)

    async def is_everywhere():
        return all(name in rig.held(node) for node in "abc")

    await eventually(is_everywhere)
    assert len(direct) == 3 * is_cold
    assert await rig.objects.get(name) == data
