"""A node that is rejoining has no vote. A minority of bad disks just then still needs no operator."""

import shutil
import signal

import pytest
from refs_rig import eventually, with_rig
from test_damage_spread import outrun_the_log

from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.wal import read_log
from hedgerow.errors import Unavailable

NEVER_PROMOTED = """
from hedgerow.cluster.supervisor.rejoin import Rejoin
async def refused(*_):
    return False
Rejoin._promote = refused
"""


async def hold_in_a_rejoin(rig, name):
    """Restart a node, which then stays a learner with a whole copy."""
    rig.kill(name)
    rig.start(name, prelude=NEVER_PROMOTED)

    async def is_learning():
        status = await rig.etcds.to(rig.cluster.node(name)).gateway.status()
        return status and status.is_learner

    await eventually(is_learning)


def spoil(rig, name, disk):
    member = rig.folder / name / "etcd/member"
    if disk == "empty":
        rig.wipe(name)
    elif disk == "old":
        rig.restore_disk(name)
    elif disk == "log":
        with next(member.glob("wal/*.wal")).open("r+b") as file:
            file.write(b"\xff" * 512)
    else:
        (member / "snap/db").write_bytes(b"\xff" * 65536)


async def start_with_an_old_disk(rig, names):
    """Each of these nodes has a saved disk from before its latest member."""
    await rig.serve()
    await rig.write(5)
    for name in names:
        rig.kill(name)
        rig.save_disk(name)
        await rig.serve()


@pytest.mark.parametrize("disk", ["empty", "old", "log", "pages"])
@with_rig("abc")
async def test_a_voter_of_three_loses_its_disk(rig, disk):
    await start_with_an_old_disk(rig, "b")
    await hold_in_a_rejoin(rig, "c")
    await rig.write(20)
    rig.kill("bc")
    spoil(rig, "b", disk)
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
