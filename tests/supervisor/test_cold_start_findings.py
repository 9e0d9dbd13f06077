"""Cold starts that must neither stall nor lose a write, since the bad disks are a minority."""

import asyncio
import signal
import socket

from refs_rig import eventually, with_rig
from test_damage_spread import outrun_the_log
from test_disk_lost_in_a_rejoin import hold_in_a_rejoin, promote, spoil

from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.wal import read_log
from hedgerow.storage.etcd_channel import messages

NEVER_REMOVES = """
import asyncio
from hedgerow.cluster.supervisor.rejoin import Rejoin
Rejoin._confirm_turn = lambda *_: asyncio.Event().wait()
"""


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


@with_rig("abcde")
async def test_the_only_member_that_knows_of_its_promotion_has_a_damaged_database(rig):
    await rig.serve()
    await hold_in_a_rejoin(rig, "e")
    await rig.write(5)
    learner, leader = await rig.member("e"), await rig.leader()
    followers = "abcd".replace(leader, "")
    rig.signal(followers, signal.SIGSTOP)
    promoting = asyncio.create_task(promote(rig, learner, leader))

    async def has_heard():
        return read_log(rig.folder / "e/etcd").promotion

    await eventually(has_heard)
    promoting.cancel()
    rig.kill("abcde")
    rig.wipe(leader)
    spoil(rig, "e", "pages")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_disk_from_before_a_salvage_comes_back(rig):
    await rig.serve()
    rig.kill("abc")
    await rig.serve()
    await rig.write(5)
    await rig.save_live_disk("a")
    kept = dict(rig.acknowledged)
    await rig.write(500)
    rig.kill("abc")
    rig.restore_disk("a")
    rig.wipe("b")
    rig.start("ab")
    await rig.waits("a", "c: with no quorum")
    await eventually(lambda: rig.status("b"))
    await operator.recover(rig.cluster, ["c"], salvage=True)
    rig.acknowledged = kept
    await rig.serve("ab")
    await rig.write(5)
    rig.kill("ab")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_disk_from_before_a_salvage_comes_back_with_a_later_term(rig):
    await rig.serve()
    await rig.write(5)
    await rig.save_live_disk("a")
    kept = dict(rig.acknowledged)
    for _ in range(8):
        leader = await rig.leader()
        heir = await rig.member("c" if leader == "b" else "b")
        request = messages.MoveLeaderRequest(targetID=heir.header.member_id)
        await rig.alone(leader).gateway.call(request, repeatable=False)
    await rig.write(100)
    rig.kill("abc")
    rig.restore_disk("a")
    rig.wipe("b")
    rig.start("ab")
    await rig.waits("a", "c: with no quorum")
    await eventually(lambda: rig.status("b"))
    await operator.recover(rig.cluster, ["c"], salvage=True)
    rig.acknowledged = kept
    await rig.serve("ab")
    await rig.write(5)
    rig.kill("ab")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_sound_voter_cannot_start_for_a_moment_and_the_other_is_damaged(rig):
    await rig.serve()
    await rig.write(5)
    await outrun_the_log(rig, "a")
    await hold_in_a_rejoin(rig, "c")
    rig.kill("abc")
    database = rig.folder / "a/etcd/member/snap/db"
    database.write_bytes(database.read_bytes().replace(b"k/00000003", b"j/00000003"))
    with socket.create_server(("127.0.0.1", rig.cluster.node("b").ports["etcd_trial"])):
        rig.start("abc")

        async def has_failed_three_times():
            return sum("cold start with" in message for message in rig.messages("a")) > 3

        await eventually(has_failed_three_times)
    await rig.serve()
    await rig.check("bc")
