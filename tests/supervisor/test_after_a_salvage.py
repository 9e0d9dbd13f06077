"""An operator salvages the refs. A disk with writes that this gave up may come back, and holds up no restart."""

import asyncio
import subprocess
import sys
from contextlib import suppress
from functools import partial

import pytest
from refs_rig import eventually, with_rig
from test_damage_spread import lead
from test_salvage_race import restart_with_one_copy

from hedgerow.cluster.supervisor import operator
from hedgerow.cluster.supervisor.wal import Identity, create, read_log
from hedgerow.errors import Unavailable


@pytest.mark.parametrize("later_terms", [0, 8])
@with_rig("abc")
async def test_a_disk_from_before_a_salvage_comes_back(rig, later_terms):
    await rig.serve()
    await rig.write(5, rig.alone("a"))
    await rig.save_live_disk("a")
    kept, (term, _) = dict(rig.acknowledged), read_log(rig.folder / "a.old/etcd").position
    while (await rig.member("c")).header.raft_term < term + later_terms:
        with suppress(Unavailable):
            await lead(rig, "c" if await rig.leader() == "b" else "b")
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
async def test_the_command_asks_before_it_salvages(rig):
    def recover(answer):
        command = [sys.executable, "-m", "hedgerow", "cluster", "recover", rig.file, "--salvage"]
        return subprocess.run(command, input=answer, text=True, capture_output=True, check=False)

    await restart_with_one_copy(rig)
    await rig.waits("b", "only c can show one")
    assert (await asyncio.to_thread(recover, "n\n")).returncode
    await rig.waits("b", "only c can show one")
    assert "serving again" in (await asyncio.to_thread(recover, "y\n")).stdout
    await rig.serve()
    await rig.check()


@with_rig("abc")
async def test_a_blank_member_is_nothing_to_salvage_from(rig):
    await rig.serve()
    await rig.write(5)
    rig.kill("abc")
    rig.save_disk("a")
    for name in "abc":
        rig.spoil(name, "unreadable")
    (rig.folder / "a/etcd/member").mkdir()
    create(rig.folder / "a/etcd", Identity(1, 2))
    rig.start("abc")
    for name in "abc":
        await eventually(partial(rig.status, name))
    with pytest.raises(Unavailable, match="an intact copy"):
        await operator.recover(rig.cluster, [], salvage=True)
    rig.kill("a")
    rig.restore_disk("a")
    rig.start("a")
    await eventually(lambda: rig.status("a"))
    await operator.recover(rig.cluster, [], salvage=True)
    await rig.serve()
    await rig.check()
