"""With one machine of three dead, another node, or its journal's process, ends and starts again."""

import os
import shutil
import signal

import pytest
from refs_rig import eventually, with_rig

from hedgerow.cluster.journal.messaging import has_ended


async def restart_the_journal(rig, name):
    before = rig.pid(name, "journal")
    os.kill(before, signal.SIGKILL)

    async def is_back():
        return rig.pid(name, "journal") not in (None, before) and await rig.member(name)

    return await eventually(is_back)


@with_rig("abc")
async def test_the_two_serve_on(rig):
    await rig.serve()
    rig.kill("c")
    for name in "aba":
        await rig.write(5)
        assert (await restart_the_journal(rig, name)).is_voter
    await rig.write(5)
    await rig.check("ab")


@pytest.mark.parametrize("restarted, ended", [("a", "node"), ("ab", "node"), ("a", "journal")])
@with_rig("abc", is_steady=True)
async def test_whole_nodes_restart_beside_one_that_has_ended(rig, restarted, ended):
    await rig.serve()
    if ended == "node":
        rig.kill("c")
    else:  # To the others, this is as a journal that fails at each start.
        rig.signal("c", signal.SIGSTOP)
        os.kill(rig.pid("c", "journal"), signal.SIGKILL)

    async def know_that_it_is_away():
        return all([(await rig.member(name)).away == ["c"] for name in "ab"])

    await eventually(know_that_it_is_away)
    await rig.write(5)
    rig.kill(restarted)
    await rig.serve("ab")
    await rig.write(5)
    rig.kill(rig.processes.keys() & {"c"})
    await rig.serve()
    await rig.check()


@with_rig("a")
async def test_a_member_has_not_ended_while_it_is_paused_or_may_be_restarting(rig):
    await rig.serve()
    rig.signal("a", signal.SIGSTOP)
    node = rig.cluster.node("a")
    assert not await has_ended(node, 20)
    os.kill(rig.pid("a", "journal"), signal.SIGKILL)
    await eventually(lambda: has_ended(node, 20))
    assert not await has_ended(node, 2)
    rig.kill("a")
    assert await has_ended(node, 0)


@with_rig("abc")
async def test_a_disk_that_was_put_back_meanwhile_does_not_vote(rig):
    await rig.serve()
    await rig.save_live_disk("a")
    rig.kill("c")
    await rig.write(5)
    rig.signal("a", signal.SIGSTOP)
    shutil.rmtree(rig.folder / "a/journal")
    shutil.copytree(rig.folder / "a.old/journal", rig.folder / "a/journal")
    os.kill(rig.pid("a", "journal"), signal.SIGKILL)
    rig.signal("a", signal.SIGCONT)
    await rig.waits("a", "no quorum")
    assert not (await rig.member("a")).is_voter
    await rig.serve()
    await rig.check()
