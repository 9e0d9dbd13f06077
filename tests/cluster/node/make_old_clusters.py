"""Writes `old_clusters/`: the folders of stopped clusters of 0.3.0, and what each had acknowledged.

Run it with the Python of a checkout of 0.3.0, whose test rig it uses:

    PYTHONPATH=OLD/tests/supervisor:OLD/tests/format OLD/.venv/bin/python -P make_old_clusters.py [NAME...]
"""

import asyncio
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import fixture_story
from hedgerow.cluster.supervisor import operator
from refs_rig import Rig, eventually

import hedgerow
from hedgerow.storage.refs import scan_prefix

HOST = "127.0.3.1"
"""The logs name their members' addresses, which etcd calls for a moment. No test listens on this one."""
WHOLE_NODES = """
import pathlib, sys
from hedgerow.cluster.supervisor.main import run_node
run_node(pathlib.Path(sys.argv[1]), sys.argv[2])
sys.exit()
"""
STUCK_AS_A_LEARNER = """
import logging
from hedgerow.cluster.supervisor.rejoin import Rejoin
async def never(*_):
    logging.warning("stuck")
    return False
Rejoin._promote = never
"""


async def keys(rig, *prefixes):
    found = [pair for prefix in prefixes for pair in await scan_prefix(rig.refs, prefix)]
    return {"keys": {key: [entry.value.hex(), entry.revision] for key, entry in found}}


async def store(rig):
    """A whole store. c missed the last writes, and `b.old` is an earlier disk of b."""
    rig.start("abc", WHOLE_NODES)
    await rig.serve()
    url = "hedgerow://" + ",".join(node.address("front") for node in rig.cluster.nodes)
    story = fixture_story.Story(hedgerow.connect(url, rig.secrets.admin_token))
    await asyncio.to_thread(story.beginning)
    rig.kill("a")
    rig.start("a", WHOLE_NODES)
    await rig.serve()
    await rig.save_live_disk("b")
    await asyncio.to_thread(story.middle)
    rig.kill("c")
    await asyncio.to_thread(story.end)
    digests = await asyncio.to_thread(fixture_story.digests, story.store)
    commits = {op_id: it["id"] for op_id, it in story.answers.items() if isinstance(it, dict) and "id" in it}
    return {"digests": digests, "commits": commits, **await keys(rig, "store", "ref/", "op/")}


async def lone(rig):
    """One member, with enough writes for a snapshot, and a compacted history."""
    await rig.serve()
    await rig.refs.commit({}, {"store": b"\x93\x01\xa1x\xc4\x01s"})
    for _ in range(5200):
        await rig.refs.commit({}, {"hot": b""})
    await asyncio.sleep(25)
    await rig.write(20)
    await rig.refs.commit({}, {"k/00000003": None, "k/é": b""})
    return await keys(rig, "store", "hot", "k/")


async def level(rig):
    """Three members that stopped at the same entry."""
    await rig.serve()
    await rig.write(30)
    await asyncio.sleep(1)
    return await keys(rig, "k/")


async def five(rig):
    """c and d missed the last writes. `a.old` and `b.old` are earlier disks."""
    await rig.serve()
    await rig.write(5)
    for name in "ab":
        await rig.save_live_disk(name)
    rig.kill("cd")
    await rig.write(30)
    return await keys(rig, "k/")


async def forked(rig):
    """The deposed leader has the longest log, and it ends in writes that were never acknowledged."""
    await rig.serve()
    await rig.write(5)
    leader = await rig.leader()
    others, alone = rig.names.replace(leader, ""), rig.alone(leader)
    await alone.get("k/")
    for name in others:
        os.killpg(rig.processes[name].pid, signal.SIGSTOP)
    doomed = (alone.commit({}, {f"k/doomed-{number}": b""}) for number in range(60))
    await asyncio.gather(*doomed, return_exceptions=True)
    rig.kill("abc")
    rig.start(others)
    for name in others:
        await rig.waits(name, "with no quorum")
    await operator.recover(rig.cluster, [leader])
    await rig.write(5)
    return {"deposed": leader, **await keys(rig, "k/")}


async def rejoining(rig):
    """c is a learner that missed the last writes."""
    await rig.serve()
    await rig.write(5)
    rig.kill("c")
    rig.start("c", STUCK_AS_A_LEARNER)
    await eventually(lambda: asyncio.sleep(0, "stuck" in rig.messages("c")))
    rig.kill("c")
    await rig.write(30)
    return await keys(rig, "k/")


CASES = {store: "abc", lone: "a", level: "abc", five: "abcde", forked: "abc", rejoining: "abc"}


async def make(case, names, folder):
    rig = Rig(folder, names)
    rig.edit("127.0.0.1", HOST)
    rig.secrets.certify([HOST])
    async with rig:
        expected = await case(rig)
    (folder / "expected.json").write_text(json.dumps(expected))
    for unused in folder.glob("*/etcd/member/wal/*.tmp"):
        unused.unlink()
    kept = sorted(path.name for path in folder.iterdir() if path.is_dir() and path.name != "secrets")
    archive = Path(__file__).parent / f"old_clusters/{case.__name__}.tar.xz"
    archive.parent.mkdir(exist_ok=True)
    tar = ["tar", "--sparse", "--hole-detection=raw", "--owner=0", "--group=0", "-cJf", archive]
    subprocess.run([*tar, "-C", folder, "expected.json", *kept], check=True)


if __name__ == "__main__":
    for case, names in CASES.items():
        if case.__name__ in sys.argv[1:] or not sys.argv[1:]:
            with tempfile.TemporaryDirectory() as scratch:
                asyncio.run(make(case, names, Path(scratch)))
