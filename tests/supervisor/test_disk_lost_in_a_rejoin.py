"""A node that is rejoining has no vote. A minority of bad disks just then still needs no operator."""

import shutil
import signal
import socket
from contextlib import suppress

import pytest
from refs_rig import eventually, with_rig
from test_damage_spread import outrun_the_log

from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.wal import commit, read_log
from hedgerow.errors import Unavailable
from hedgerow.storage.etcd_channel import messages

ASKS_NO_PROMOTION = """
from hedgerow.cluster.supervisor.rejoin import Rejoin
async def watch(self, member_id):
    return any(each.id == member_id and not each.learner for each in await self._members())
Rejoin._promote = watch
"""
NEVER_REMOVES = """
import asyncio
from hedgerow.cluster.supervisor.rejoin import Rejoin
Rejoin._confirm_turn = lambda *_: asyncio.Event().wait()
"""


async def hold_in_a_rejoin(rig, name):
    """Restart a node, which then stays a learner with a whole copy."""
    rig.kill(name)
    rig.start(name, prelude=ASKS_NO_PROMOTION)

    async def is_learning():
        status = await rig.etcds.to(rig.cluster.node(name)).gateway.status()
        return status and status.is_learner

    await eventually(is_learning)


async def start_with_an_old_disk(rig, names):
    """Each of these nodes has a saved disk from before its latest member."""
    await rig.serve()
    await rig.write(5)
    for name in names:
        rig.kill(name)
        rig.save_disk(name)
        await rig.serve()


@pytest.mark.parametrize("disk", ["empty", "old", "log", "database"])
@with_rig("abc")
async def test_a_voter_of_three_loses_its_disk(rig, disk):
    await start_with_an_old_disk(rig, "b")
    await hold_in_a_rejoin(rig, "c")
    await rig.write(20)
    rig.kill("bc")
    rig.spoil("b", disk)
    await rig.serve()
    await rig.write(5)
    await rig.check()


@with_rig("abc")
async def test_the_lost_voter_needs_the_leaders_database(rig):
    await start_with_an_old_disk(rig, "a")
    await outrun_the_log(rig, "a")
    await hold_in_a_rejoin(rig, "b")
    await rig.write(20)
    rig.kill("abc")
    rig.wipe("a")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_the_rejoining_node_was_killed_between_its_two_folders(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "c")
    await rig.write(20)
    rig.kill("abc")
    shutil.rmtree(rig.folder / "c/etcd")
    rig.wipe("b")
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_two_voters_of_five_lose_their_disks_and_one_other_has_the_last_writes(rig):
    await start_with_an_old_disk(rig, "a")
    await hold_in_a_rejoin(rig, "e")
    await rig.write(5)
    rig.signal("c", signal.SIGSTOP)
    await rig.write(20)
    rig.kill("abcde")
    rig.restore_disk("a")
    rig.wipe("b")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_two_empty_disks_of_three_still_wait(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "c")
    await rig.write(5)
    rig.kill("abc")
    rig.wipe("bc")
    rig.start("abc")
    await rig.waits("a", "only a can show one")


@with_rig("abc")
async def test_a_learner_that_is_ahead_shows_that_the_last_voter_is_old_too(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "c")
    await rig.save_live_disk("a")
    await rig.write(20)
    await eventually(lambda: has_applied(rig, "c"))
    rig.kill("abc")
    rig.save_disk("b")
    rig.restore_disk("a")
    rig.wipe("b")
    rig.start("abc")
    await rig.waits("a", "the newest log")
    assert read_log(rig.folder / "b/etcd") is None
    with pytest.raises(Unavailable, match="the newest log"):
        await operator.recover(rig.cluster, [])
    rig.kill("b")
    rig.restore_disk("b")
    await rig.serve()
    await rig.check()


async def has_applied(rig, name):
    ours, theirs = await rig.member(name), await rig.member("a")
    return ours.header.revision >= theirs.header.revision


async def promote(rig, learner, voter):
    request = messages.MemberPromoteRequest(ID=learner.header.member_id)

    async def promoted():
        with suppress(Unavailable):
            await rig.alone(voter).gateway.call(request, repeatable=False)
        listed = await rig.alone(voter).gateway.call(messages.MemberListRequest(), repeatable=True)
        return not any(member.isLearner for member in listed.members)

    await eventually(promoted)


@with_rig("abc")
async def test_the_new_member_has_not_heard_of_its_promotion(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "c")
    learner = await rig.member("c")
    rig.kill("c")
    await promote(rig, learner, "a")
    await rig.write(20)
    rig.kill("ab")
    assert read_log(rig.folder / "c/etcd").learner
    rig.wipe("a")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_only_the_new_member_has_the_last_writes_and_does_not_know_that_they_are_committed(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "c")
    await rig.write(5)
    await rig.save_live_disk("b")
    await promote(rig, await rig.member("c"), "a")
    await rig.serve()
    rig.kill("b")
    await rig.write(20)
    rig.kill("ac")
    # As if the promotion and all after it had been on their way to b when the power failed.
    rig.restore_disk("b")
    commit(rig.folder / "c/etcd", read_log(rig.folder / "b/etcd").position[1])
    rig.wipe("a")
    await rig.serve()
    await rig.check()


@with_rig("abcde")
async def test_the_only_member_that_knows_of_its_promotion_has_a_damaged_database(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "e")
    await rig.write(5)
    for name in "bcd":
        await rig.save_live_disk(name)
    await promote(rig, await rig.member("e"), "a")
    await rig.serve()
    rig.kill("abcde")
    # As if the promotion had been on its way to these when the power failed.
    for name in "bcd":
        rig.restore_disk(name)
    commit(rig.folder / "e/etcd", read_log(rig.folder / "b/etcd").committed)
    assert read_log(rig.folder / "e/etcd").promotion
    rig.wipe("a")
    rig.spoil("e", "database")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_member_that_was_about_to_be_removed_serves_again(rig):
    await rig.serve()
    rig.kill("c")
    rig.start("c", prelude=NEVER_REMOVES)

    async def is_doomed():
        [turn] = await rig.etcds.to(rig.cluster.node("a")).get("turn")
        return turn and b"zone3" in turn.value

    await eventually(is_doomed)
    await rig.write(5)
    rig.kill("abc")
    rig.wipe("b")
    await rig.serve()
    await rig.check()


async def stop_in_a_rejoin_with_a_damaged_voter(rig):
    """c is a learner, and a has lost a key that its log is too short to bring back."""
    await rig.serve()
    await rig.write(5)
    await outrun_the_log(rig, "a")
    await hold_in_a_rejoin(rig, "c")
    rig.kill("abc")
    database = rig.folder / "a/etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"k/00000003", b"j/00000003"))


@with_rig("abc")
async def test_a_sound_voter_cannot_start_for_a_moment_and_the_other_is_damaged(rig):
    await stop_in_a_rejoin_with_a_damaged_voter(rig)
    with socket.create_server(("127.0.0.1", rig.cluster.node("b").ports["journal"])):
        rig.start("abc")

        async def has_failed_three_times():
            return sum("cold start with" in message for message in rig.messages("a")) > 3

        await eventually(has_failed_three_times)
    await rig.serve()
    await rig.check("bc")


@with_rig("abc")
async def test_the_last_voter_is_not_believed_if_it_contradicts_itself(rig):
    await stop_in_a_rejoin_with_a_damaged_voter(rig)
    rig.save_disk("b")
    rig.wipe("b")
    rig.start("abc")
    await rig.waits("a", "the only one, on a, is damaged")
    rig.kill("abc")
    rig.restore_disk("b")
    await rig.serve()
    await rig.check("bc")
