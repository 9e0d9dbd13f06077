"""One member's running database is damaged, and every answer is still right."""

import asyncio
import re

import pytest
from refs_rig import eventually, with_rig

from hedgerow.storage.etcd import COMPARE_KEY
from hedgerow.storage.refs import Entry

MOD_REVISION = 0x18
"""The field's tag in a stored record, which has the key, the revision of its creation, and then this."""


async def flip_revision(rig, name, key, revision):
    """Flip the lowest bit of a key's revision in one member's file, until that member gives the flipped one."""
    stored = b"hedgerow/" + key.encode()
    record = re.compile(re.escape(stored) + b"\x10." + re.escape(bytes([MOD_REVISION, revision])), re.DOTALL)
    [path] = (rig.folder / name).rglob("snap/db")
    alone = rig.alone(name)

    async def flipped():
        with path.open("r+b", buffering=0) as file:
            for found in record.finditer(file.read()):
                file.seek(found.end() - 1)
                file.write(bytes([revision ^ 1]))
        return (await alone.get(key))[0].revision == revision ^ 1

    await eventually(flipped)


async def damaged(rig, role):
    """Refs that prefer a member in which the key x has the wrong revision, that member, and the right revision."""
    await rig.serve()
    leader = await rig.leader()
    name = leader if role == "leader" else rig.names.replace(leader, "")[0]
    revision = await rig.refs.commit({}, {"x": b"1"})
    await flip_revision(rig, name, "x", revision)
    return rig.connect(name), name, revision


roles = pytest.mark.parametrize("role", ["leader", "follower"])


@roles
@with_rig("abc")
async def test_a_flipped_revision_is_never_returned_and_is_reported(rig, role):
    refs, name, revision = await damaged(rig, role)
    assert await refs.get("x") == [Entry(b"1", revision)]
    assert await rig.connect(name).scan("x", "y", 5) == [("x", Entry(b"1", revision))]
    supervisors = rig.etcds.to(rig.cluster.node(rig.names.replace(name, "")[0]))

    async def reported():
        return (await supervisors.get(COMPARE_KEY))[0]

    await eventually(reported)


@roles
@with_rig("abc")
async def test_a_write_that_only_the_damaged_member_applies_is_refused_and_never_read(rig, role):
    refs, name, revision = await damaged(rig, role)
    assert await refs.commit({"x": revision ^ 1}, {"x": b"2", "y": b""}) is None
    assert await rig.connect(name).get("x", "y") == [Entry(b"1", revision), None]


@roles
@with_rig("abc")
async def test_a_write_that_only_the_damaged_member_refuses_is_acknowledged_and_read(rig, role):
    refs, name, revision = await damaged(rig, role)
    written = await refs.commit({"x": revision}, {"x": b"2", "y": b""})
    assert await rig.connect(name).get("x", "y") == [Entry(b"2", written), Entry(b"", written)]


@with_rig("abc")
async def test_reads_of_a_key_that_keeps_changing_are_current(rig):
    await rig.serve()
    acknowledged = 0

    async def write():
        nonlocal acknowledged
        for count in range(1, 200):
            await rig.refs.commit({}, {"x": b"%d" % count, "y": b"%d" % count})
            acknowledged = count

    async def read(refs):
        while not writing.done():
            least = acknowledged
            x, y = await refs.get("x", "y")
            assert x == y
            assert (int(x.value) if x else 0) >= least

    writing = asyncio.create_task(write())
    await asyncio.gather(writing, *(read(rig.connect(name)) for name in rig.names))
    assert await rig.etcds.to(rig.cluster.node("a")).get(COMPARE_KEY) == [None]
