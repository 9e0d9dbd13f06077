"""Damage to one member's database is never copied into a second that serves, and is repaired."""

import asyncio
import signal

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.supervisor import operator
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd import COMPARE_KEY, SUPERVISOR_PREFIX
from hedgerow.storage.etcd_channel import messages
from hedgerow.storage.refs import Entry

PAST_THE_LOG = 10_500
"""After this many entries, the first are gone from the leader's log, and it sends its database in their place."""


async def start(rig):
    """The leader and the others."""
    await rig.serve()
    await rig.write(5)
    leader = await rig.leader()
    return leader, rig.names.replace(leader, "")


async def outrun_the_log(rig, name):
    refs = rig.alone(name)

    async def fill():
        for _ in range(PAST_THE_LOG // 50):
            await eventually(put)

    async def put():
        try:
            return await refs.commit({}, {"filler": b""})
        except Unavailable:
            return None

    await asyncio.gather(*(fill() for _ in range(50)))


async def lead(rig, name):
    """Make this member the leader, if there was an election."""
    request = messages.MoveLeaderRequest(targetID=(await rig.member(name)).header.member_id)
    for other in rig.processes:
        gateway = rig.alone(other).gateway
        if other != name and (status := await gateway.status()) and status.leader == status.header.member_id:
            await gateway.call(request, repeatable=False)


async def leave_behind(rig, leader, name):
    rig.signal(name, signal.SIGSTOP)
    await asyncio.sleep(6)  # until the leader gives up its connections, and what is queued in them
    await outrun_the_log(rig, leader)
    await lead(rig, leader)


async def damage(rig, name, key="x"):
    """Flip a key's revision in one member, and return the right one."""
    revision = await rig.alone(name).commit({}, {key: b"1"})
    await rig.flip_revision(name, key, revision)
    return revision


async def hide_damage(rig, name, revision):
    """Make the damaged member go its own way, and leave it no record that contradicts itself."""
    refs = rig.alone(name)
    assert await refs.commit({"x": revision ^ 1}, {"x": b"only here"})
    request = messages.CompactionRequest(revision=await refs.commit({}, {"last": b""}), physical=True)
    await refs.gateway.call(request, repeatable=False)


async def repaired(rig, damaged, expected):
    """Wait until every member is right. Meanwhile, no other member may give the damaged ones' answers."""
    members = {name: rig.alone(name) for name in rig.names}

    async def is_right(name):
        if not await members[name].gateway.status():
            return False
        try:  # as a worker confirms an answer, which a learner would serve too
            ranges = [{"key": b"hedgerow/" + key.encode(), "serializable": True} for key in expected]
            found = [
                await members[name].gateway.call(messages.RangeRequest(**each), repeatable=False)
                for each in ranges
            ]
        except Unavailable:
            return False
        if not all(each.kvs for each in found):
            return False
        right = [each.kvs[0].mod_revision for each in found] == list(expected.values())
        assert right or name in damaged, f"the damage has spread to {name}"
        return right

    async def all_right():
        return all(await asyncio.gather(*map(is_right, rig.names)))

    await eventually(all_right)
    await rig.serve()
    await rig.check()
    assert await rig.refs.get(*expected) == [Entry(b"1", revision) for revision in expected.values()]


def cold_starts(rig):
    return sum("cold start with" in line for name in rig.names for line in rig.messages(name))


@pytest.mark.parametrize("disk", ["kept", "empty"])
@with_rig("abc")
async def test_a_restart_while_the_leader_is_damaged(rig, disk):
    leader, others = await start(rig)
    await outrun_the_log(rig, leader)
    await lead(rig, leader)
    revision = await damage(rig, leader)
    rig.kill(others[0])
    if disk == "empty":
        rig.wipe(others[0])
    rig.start(others[0])
    await repaired(rig, leader, {"x": revision})
    assert cold_starts(rig) == 0


@with_rig("abcde")
async def test_a_restart_while_the_leader_and_another_are_damaged(rig):
    leader, others = await start(rig)
    await outrun_the_log(rig, leader)
    await lead(rig, leader)
    expected = {"x": await damage(rig, leader), "y": await damage(rig, others[0], "y")}
    rig.kill(others[1])
    rig.start(others[1])
    await repaired(rig, leader + others[0], expected)
    assert cold_starts(rig) == 0


@with_rig("abc")
async def test_the_old_folder_breaks_a_tie_that_nothing_else_can(rig):
    leader, others = await start(rig)
    revision = await damage(rig, leader)
    rig.kill(others[0])
    await hide_damage(rig, leader, revision)
    rig.start(others[0])
    await repaired(rig, leader, {"x": revision})
    assert cold_starts(rig) > 0


@with_rig("abc")
async def test_a_tie_with_no_third_folder_waits_for_an_operator(rig):
    leader, others = await start(rig)
    revision = await damage(rig, leader)
    rig.kill(others[0])
    rig.wipe(others[0])
    await hide_damage(rig, leader, revision)
    rig.start(others[0])
    await rig.waits(others[0], "which copy of the refs is damaged")
    await rig.write(5)
    rig.kill(leader)
    rig.wipe(leader)
    rig.start(leader)
    await rig.waits(leader, f"only {others[1]} can show one")
    await operator.recover(rig.cluster, [], salvage=True)
    await repaired(rig, "", {"x": revision})


@with_rig("abc")
async def test_a_paused_member_does_not_take_the_damaged_leaders_database(rig):
    leader, others = await start(rig)
    await leave_behind(rig, leader, others[0])
    revision = await damage(rig, leader)
    rig.signal(others[0], signal.SIGCONT)
    await repaired(rig, leader, {"x": revision})
    assert any("sent the leader's database" in line for line in rig.messages(others[0]))


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_a_member_that_is_far_behind_restores_the_quorum(tmp_path, names):
    @with_rig(names)
    async def test(rig):
        leader, others = await start(rig)
        sleeper, *failing = others[: len(names) // 2 + 1]
        before = (await rig.member(sleeper)).header.member_id
        await leave_behind(rig, leader, sleeper)
        rig.signal(failing, signal.SIGSTOP)
        rig.signal(sleeper, signal.SIGCONT)
        await rig.write(5, rig.connect(leader))
        await eventually(
            lambda: asyncio.sleep(0, rig.messages(sleeper).count("the etcd member is voting") == 2)
        )
        await rig.check(sleeper)
        assert (await rig.member(sleeper)).header.member_id == before

    test(tmp_path)


@with_rig("abc")
async def test_a_member_that_is_far_behind_refuses_damage_even_from_its_only_witness(rig):
    leader, (sleeper, failing) = await start(rig)
    await leave_behind(rig, leader, sleeper)
    revision = await damage(rig, leader)
    rig.signal(failing, signal.SIGSTOP)
    rig.signal(sleeper, signal.SIGCONT)
    await eventually(lambda: asyncio.sleep(0, any("not shown" in line for line in rig.messages(sleeper))))
    rig.signal(failing, signal.SIGCONT)
    await repaired(rig, leader, {"x": revision})


async def cold_start_with_laggards(rig, laggards):
    await start(rig)
    rig.kill(laggards)
    await outrun_the_log(rig, "a")
    await lead(rig, "a")
    revision = await damage(rig, "a")
    await rig.write(5)
    rig.kill(list(rig.processes))
    rig.start(rig.names)
    await repaired(rig, "a", {"x": revision})


@with_rig("abc")
async def test_a_cold_start_of_three_in_which_one_needs_the_leaders_database(rig):
    await cold_start_with_laggards(rig, "c")


@with_rig("abcde")
async def test_a_cold_start_of_five_in_which_two_need_the_leaders_database(rig):
    await cold_start_with_laggards(rig, "de")


@with_rig("abc")
async def test_a_rejoin_while_one_member_has_a_damaged_turn(rig):
    leader, others = await start(rig)
    supervisors = rig.etcds.to(rig.cluster.node(leader))
    revision = await rig.refs.commit({}, {"x": b"1"})
    await rig.flip_revision(leader, "turn", await supervisors.commit({}, {"turn": b"{}"}), SUPERVISOR_PREFIX)
    rig.kill(others[0])
    rig.start(others[0])
    await eventually(lambda: asyncio.sleep(0, rig.messages(leader).count("the etcd member is voting") == 2))
    await repaired(rig, "", {"x": revision})


@with_rig("abc")
async def test_a_request_starts_one_comparison_on_each_member(rig):
    await start(rig)
    nodes = rig.cluster.members()

    async def comparisons():
        return [await rig.etcds.peek(nodes[0], f"compared/{node.zone}") for node in nodes]

    request = await rig.etcds.to(nodes[0]).commit({}, {COMPARE_KEY: b""})
    for _ in range(200):  # fewer polls than pass before the first comparison by the clock
        if all(stamp.mod_revision > request for stamp in await comparisons()):
            return
        await asyncio.sleep(0.1)
    raise AssertionError("some member did not compare")


@with_rig("abc")
async def test_defragmenting_replaces_no_member(rig):
    await start(rig)
    for name in rig.names:
        await rig.alone(name).gateway.call(messages.DefragmentRequest(), repeatable=False)
    await rig.write(5)
    await rig.check()
    assert [rig.messages(name).count("the etcd member is voting") for name in rig.names] == [1, 1, 1]
