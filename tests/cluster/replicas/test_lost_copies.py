"""A reader says that an object is lost once every node has shown that it has no intact copy, and no sooner."""

import asyncio
import shutil

import pytest
from replica_rig import eventually, with_rig

from hedgerow.backup.passes import read_some
from hedgerow.cluster.replicas import keep
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.repair import keeper
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs import records
from hedgerow.storage.objects import Absent, Damaged, Lost, Span


async def with_all_copies_damaged(rig, nodes, count=1):
    rig.describe(nodes)
    await rig.start()
    stored = await rig.fill(count)
    await rig.settled(stored)
    await rig.start(keeper=False)  # A keeper would mend the first from the others.
    for node in nodes.split():
        for name in rig.held(node):
            rig.harm(node, stored[name], "flip")
    await rig.start()
    await rig.settled()
    return stored


async def assert_unknown(objects, name):
    with pytest.raises(Unavailable) as raised:
        await objects.get(name)
    assert not isinstance(raised.value, Lost)


@pytest.mark.usefixtures("either_layout")
@pytest.mark.parametrize("nodes", ["a", "a b c", "a b c d e", "a1 a2 b c"])
@with_rig
async def test_an_object_whose_copies_are_all_damaged_is_damaged(rig, nodes):
    [(name, data)] = (await with_all_copies_damaged(rig, nodes)).items()
    [(other, intact)] = (await rig.fill(1, epoch=2)).items()
    for objects in rig.objects, rig.objects_on(nodes.split()[0]):
        for span in None, Span(400, 200, data[400:600].__eq__):
            with pytest.raises(Damaged):
                await objects.get(name, span)
        assert await objects.get(name, Span(0, 100, data[:100].__eq__)) == data[:100]
        assert await read_some(objects, [name, other]) == [None, intact]


@with_rig
async def test_it_is_not_lost_while_a_node_is_silent_catching_up_or_new(rig):
    [name] = await with_all_copies_damaged(rig, "a b c")
    await rig.stop("c")
    await assert_unknown(rig.objects, name)
    await rig.start("c", keeper=False)
    await assert_unknown(rig.objects_on("a"), name)
    await rig.start("c")
    await rig.settled()
    with pytest.raises(Damaged):
        await rig.objects_on("a").get(name)
    rig.describe("a b c c1")
    await assert_unknown(rig.objects, name)


@with_rig
async def test_it_is_not_lost_while_a_node_fails_to_give_its_good_copy(rig):
    async def refuse(_):
        raise Unavailable("too much work is waiting")

    rig.describe("a")
    await rig.start(read=refuse, fetch=refuse)
    [name] = await rig.fill(1)
    await rig.settled([name])
    await assert_unknown(rig.objects, name)


@with_rig
async def test_nodes_stop_waiting_for_each_other_to_give_what_none_has(rig, monkeypatch):
    monkeypatch.setattr(records, "LARGEST_BYTES", 0)
    rig.describe("a b c")
    await rig.start()
    [(name, data)] = (await rig.fill(1)).items()
    await rig.settled([name])
    await rig.stop("a b c")
    for disk, node in zip(disks := list(map(Disk, rig.cluster.nodes)), "abc", strict=True):
        rig.harm(node, data, "remove")
        disk.want(name)
    await rig.start()
    await eventually(lambda: asyncio.sleep(0, not any(disk.wanted() for disk in disks)))
    with pytest.raises(Absent):
        await rig.objects.get(name)


@with_rig
async def test_only_a_lost_object_that_was_never_published_is_not_counted_as_missing(rig, monkeypatch):
    monkeypatch.setattr(keeper, "TORN_RETRY_SECONDS", 0)
    torn, held = stored = await with_all_copies_damaged(rig, "a", 2)
    await rig.start(keeper=False)
    [node], asked = rig.cluster.nodes, []

    async def is_unpublished(name):
        asked.append(name)
        return name == torn

    for name in stored:
        Disk(node).want(name)
    keeping = asyncio.create_task(keep(rig.new_peers(node), is_unpublished))
    try:
        await eventually(lambda: asyncio.sleep(0, asked.count(held) > 1))
        await rig.until("a", lambda status: status.missing == status.beyond_repair == 1)
        await rig.objects.put(held, stored[held])
        await rig.until("a", lambda status: status.missing == status.beyond_repair == 0)
        assert Disk(node).wanted() == [torn]
        await rig.objects.delete([torn])
        await eventually(lambda: asyncio.sleep(0, not Disk(node).wanted()))
    finally:
        keeping.cancel()
        await asyncio.wait([keeping])


@with_rig
async def test_an_object_with_no_copy_at_all_stays_missing(rig):
    rig.describe("a")
    await rig.start()
    [(name, data)] = (await rig.fill(1)).items()
    await rig.start(keeper=False)
    rig.harm("a", data, "remove")
    disk = Disk(rig.cluster.nodes[0])
    disk.want(name)
    await rig.start()
    await rig.settled()
    await eventually(lambda: asyncio.sleep(0, not disk.wanted()))
    await rig.fill(2, epoch=2)  # A report that counts these is newer than that.
    await rig.until("a", lambda status: status.objects >= 2)
    assert (await rig.status())["a"].missing


async def count(rig, expected):
    """Wait until every node is whole, and has that many objects beyond repair and no other missing."""

    async def reached():
        statuses = (await rig.status()).values()
        return all(it.whole and it.missing == it.beyond_repair == expected for it in statuses)

    await eventually(reached)


@pytest.mark.parametrize("nodes", ["a", "a b c"])
@pytest.mark.parametrize("gone", ["epochs", "epochs while it runs", "all"])
@with_rig
async def test_copies_that_vanish_everywhere_are_counted_until_they_are_back_or_deleted(rig, nodes, gone):
    rig.describe(nodes)
    await rig.start()
    (back, data), (deleted, _) = ({**await rig.fill(1), **await rig.fill(1, epoch=2)}).items()
    for node in nodes.split():
        await rig.until(node, lambda status: status.whole and status.objects == 2)
    if gone != "epochs while it runs":
        await rig.stop(nodes)
    for folder in list(rig.folder.glob("?/objects" if gone == "all" else "?/objects/0000000[12]")):
        shutil.rmtree(folder)
    if gone != "epochs while it runs":
        await rig.start()

    await count(rig, 2)
    with pytest.raises(Absent):
        await rig.objects.get(back)
    await rig.objects.put(back, data)
    await count(rig, 1)
    await rig.objects.delete([deleted])
    await count(rig, 0)


@with_rig
async def test_a_copy_that_vanishes_on_a_node_that_missed_its_deletion_is_no_loss(rig):
    rig.describe("a b c")
    await rig.start()
    [name] = await rig.fill(1)
    await rig.until("c", lambda status: status.objects == 1)
    await rig.stop("c")
    await rig.objects.delete([name])
    shutil.rmtree(rig.folder / "c/objects/00000001")
    (disk := Disk(rig.cluster.node("c"))).want(name)
    await rig.start("c")

    await rig.settled()
    await eventually(lambda: asyncio.sleep(0, not disk.wanted()))
    assert not disk.losses.names()


@with_rig
async def test_a_spare_stops_counting_a_loss_once_the_owners_have_the_object(rig):
    rig.describe("a1 a2 b c")
    await rig.start()
    (name, data), (gone, _) = ({**await rig.fill(1), **await rig.fill(1, epoch=2)}).items()
    await rig.settled([name, gone])
    await rig.stop("a1 a2 b c")
    for folder in list(rig.folder.glob("*/objects/0000000[12]")):
        shutil.rmtree(folder)
    [spare] = [it for it in rig.cluster.nodes if it.id not in rig.owners(name)]
    for each in name, gone:
        Disk(spare).want(each)
    await rig.start()
    await eventually(lambda: asyncio.sleep(0, len(Disk(spare).losses.names()) == 2))

    await rig.objects.put(name, data)

    await eventually(lambda: asyncio.sleep(0, Disk(spare).losses.names() == [gone]))
