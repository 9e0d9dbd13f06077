"""A put is acknowledged only while a majority still hold it."""

import asyncio

import pytest
from msgspec import msgpack
from replica_rig import eventually, with_rig

from hedgerow.cluster.replicas import blob_handlers, writing
from hedgerow.cluster.replicas.messages import Taken
from hedgerow.cluster.replicas.repair import following
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import object_name


@pytest.mark.parametrize("writer", ["outsider", "a"])
@pytest.mark.parametrize("rolled_back", [False, True])
@with_rig
async def test_a_copy_that_is_lost_before_the_next_is_stored_does_not_count(rig, rolled_back, writer):
    rig.describe("a b c")
    name, go = object_name(1, b"data"), asyncio.Event()

    async def held_put(body):
        await go.wait()
        return await blob_handlers(rig.new_peers(rig.cluster.node("b")))["put"](body)

    async def is_on_a():
        return name in rig.held("a")

    await rig.start("a", keeper=False)
    await rig.start("b", keeper=False, put=held_put)
    objects = rig.objects_on("a") if writer == "a" else rig.objects
    put = asyncio.create_task(objects.put(name, b"data"))
    await eventually(is_on_a)
    await asyncio.sleep(writing.RESTART_SECONDS)
    if rolled_back:
        rig.harm("a", b"data", "remove")
    go.set()
    [outcome] = await asyncio.gather(put, return_exceptions=True)
    assert isinstance(outcome, Unavailable) if rolled_back else outcome is None


@with_rig
async def test_a_lost_copy_does_not_count_because_its_answer_came_last(rig):
    rig.describe("a b c")

    async def forgetful_put(body):
        await asyncio.sleep(writing.RESTART_SECONDS)
        return msgpack.encode(Taken(0, 0.5))

    await rig.start("a", keeper=False, put=forgetful_put)
    await rig.start("b", keeper=False)
    with pytest.raises(Unavailable, match="a lost object"):
        await rig.fill(1)


@with_rig
async def test_no_node_becomes_whole_while_a_quick_put_may_be_under_way(rig, monkeypatch):
    rig.describe("a b c")
    await rig.start("a")
    await rig.until("a", lambda status: status.waiting_for)
    monkeypatch.setattr(following, "RESTART_SECONDS", 1000)
    await rig.start("b c")
    await rig.until("a", lambda status: status.whole)
    await asyncio.sleep(1)
    assert [status.whole for status in (await rig.status()).values()] == [True, False, False]
