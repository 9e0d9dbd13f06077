"""An operator salvages the refs. A disk with writes that this gave up may come back, and holds up no restart."""

import asyncio
import signal
import subprocess
import sys
from functools import partial

import pytest
from refs_rig import eventually, with_rig
from test_refs_recovery import NO_QUORUM, NOT_INTACT, gives_up_soon

from hedgerow.cluster.node import operator
from hedgerow.errors import Unavailable


@pytest.mark.parametrize("later_terms", [0, 8])
@with_rig("abc")
async def test_a_disk_from_before_a_salvage_comes_back(rig, later_terms):
    await rig.serve()
    await rig.write(5)
    await rig.check()
    await rig.save_live_disk("a")
    kept, term = dict(rig.acknowledged), (await rig.member("a")).term
    while (await rig.member("c")).term < term + later_terms:
        leader = await rig.leader()
        rig.signal(leader, signal.SIGSTOP)
        await rig.write()
        rig.signal(leader, signal.SIGCONT)
        await rig.write()
        await rig.serve()
    await rig.write(500)
    rig.kill("abc")
    rig.restore_disk("a")
    rig.wipe("b")
    rig.start("ab")
    await rig.waits("a", NO_QUORUM)
    await eventually(lambda: rig.status("b"))
    await operator.recover(rig.cluster, ["c"], salvage=True)
    rig.acknowledged = kept
    await rig.serve("ab")
    await rig.write(5)
    rig.kill("ab")
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_the_command_asks_before_it_salvages(rig):
    def recover(answer):
        command = [sys.executable, "-m", "hedgerow", "cluster", "recover", rig.file, "--salvage"]
        return subprocess.run(command, input=answer, text=True, capture_output=True, check=False)

    await rig.serve()
    await rig.write(5)
    await rig.check()
    rig.kill("abc")
    rig.wipe("ab")
    rig.start("abc")
    await rig.waits("c", NOT_INTACT)
    assert (await asyncio.to_thread(recover, "n\n")).returncode
    await rig.waits("c", NOT_INTACT)
    assert "serving again" in (await asyncio.to_thread(recover, "y\n")).stdout
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_blank_member_is_nothing_to_salvage_from(rig):
    await rig.serve()
    await rig.write(5)
    await rig.check()
    rig.kill("abc")
    rig.save_disk("a")
    for name in "abc":
        rig.spoil(name, "unreadable")
    rig.start("abc")
    for name in "abc":
        await eventually(partial(rig.status, name))
    with gives_up_soon(), pytest.raises(Unavailable, match="intact"):
        await operator.recover(rig.cluster, [], salvage=True)
    rig.kill("a")
    rig.restore_disk("a")
    rig.start("a")
    await eventually(lambda: rig.status("a"))
    await operator.recover(rig.cluster, [], salvage=True)
    await rig.serve()
    await rig.check()
