"""Healthy members always compare as equal."""

import asyncio
import signal
from contextlib import suppress
from itertools import count

from refs_rig import eventually, with_rig

from hedgerow.cluster.supervisor import etcd
from hedgerow.cluster.supervisor.agreement import Comparer
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd_channel import messages


async def compact(rig):
    with suppress(Unavailable):
        revision = await rig.refs.commit({}, {"last": b""})
        await rig.refs.gateway.call(messages.CompactionRequest(revision=revision), repeatable=False)


@with_rig("abc")
async def test_members_agree_under_writes_deletions_and_compactions(rig):
    await rig.serve()

    async def churn():
        for n in count():
            with suppress(Unavailable):
                await rig.refs.commit({}, {f"k{n % 50}": b"%d" % n, f"k{(n + 7) % 50}": None})
            if n % 40 == 0:
                await compact(rig)

    async def all_compared():
        groups = await Comparer(rig.etcds, "test").alike(rig.cluster.members())
        assert len(groups) <= 1
        return groups == [set(rig.cluster.members())]

    writers = [asyncio.create_task(churn()) for _ in range(2)]
    try:
        for _ in range(30):
            await eventually(all_compared)
    finally:
        for writer in writers:
            writer.cancel()
        await asyncio.wait(writers)
    await compact(rig)
    await eventually(all_compared)


@with_rig("a")
async def test_a_slow_hash_is_waited_for_and_that_of_a_silent_member_is_not(rig, monkeypatch):
    await rig.serve()
    node, revision = rig.cluster.node("a"), await rig.refs.commit({}, {"x": b""})
    wait = asyncio.wait

    async def slow_once(tasks, timeout):
        monkeypatch.setattr(asyncio, "wait", wait)
        return set(), set(tasks)

    monkeypatch.setattr(asyncio, "wait", slow_once)
    assert await rig.etcds.hash(node, revision)
    monkeypatch.setattr(etcd, "_HASH_S", 10_000)
    rig.signal("a", signal.SIGSTOP)
    assert await rig.etcds.hash(node, revision) is None
