"""A system upgrade replaces etcd with a release that nodes refuse. No node gives up its refs for it."""

import os
import signal

from refs_rig import with_rig

from hedgerow.cluster.etcd_version import find_etcd
from hedgerow.cluster.supervisor.wal import read_log


@with_rig("abc")
async def test_a_node_keeps_its_refs_and_says_why_it_waits(rig):
    program, sound = rig.folder / "etcd", find_etcd()
    program.symlink_to(sound)
    prelude = f"import sys; sys.executable = '{rig.folder}/python'"
    rig.start("a", prelude)
    await rig.serve()
    await rig.write(5)
    member_id = read_log(rig.folder / "a/etcd").member_id
    program.unlink()
    program.write_text("#!/bin/sh\necho 'etcd Version: 3.4.16'\n")
    program.chmod(0o755)

    os.kill(rig.etcd_pid("a"), signal.SIGKILL)
    await rig.waits("a", "etcd 3.4.16, which can lose")
    rig.kill("a")
    rig.start("a", prelude)
    assert rig.processes.pop("a").wait()
    assert (rig.folder / "a.log").read_text().endswith("on the PATH\n")
    assert read_log(rig.folder / "a/etcd").member_id == member_id
