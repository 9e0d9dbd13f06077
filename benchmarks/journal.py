"""The ceiling of the journal's leader: the calls that a cycle makes to it, with none of the cycle's other work.

Local nodes, with TLS, run all but their fronts. Each worker repeats a read, three commits, an append to the
log and a real merge into one trunk. The segments are made up and claim nothing. The collector runs.

    python benchmarks/journal.py FOLDER [--nodes 3] [--processes 3] [--fronts 3] [--workers 128] [--seconds 10]
"""

import argparse
import asyncio
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

import hedgerow
from hedgerow.api.outcomes import RefOutcome
from hedgerow.cluster import journal, local
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal.homes import ClusterCommitter
from hedgerow.cluster.settings import config, setup
from hedgerow.collect.keys import TURN
from hedgerow.collect.routine import Turn
from hedgerow.engine import identity
from hedgerow.engine.core import LocalCommitter
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.identity import BoundRefs
from hedgerow.engine.landing.batch import Proposal
from hedgerow.format import records, states
from hedgerow.format.change import Change, Counts, Plan, Premises
from hedgerow.format.records import Epoch, OpRecord, decode, encode
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import LEADER_TERM

NODE = """
import pathlib, sys
from hedgerow.cluster.node.supervisor import run_node
roles = lambda node: ["blobs", "home", "keeper", *["index"] * node.index]
run_node(pathlib.Path(sys.argv[1]), sys.argv[2], roles=roles)
"""
SEGMENT = Segment(
    "0" * 40, 100, None, ("id", "payload"), 9000, bytes(256), 9900, 300, 2**60, bytes(16), bytes(16)
)
PACK = bytes(700)


async def cycle(refs, homes):
    name = os.urandom(8).hex()
    branch, trunk, op = records.REF + name, records.REF + "main", records.OP + name
    epoch, entry, *_ = await refs.get(
        records.EPOCH, trunk, branch, op, LEADER_TERM, records.HEAD_PACK + "main"
    )
    fence, ref = Fence(decode(epoch.value, type=Epoch).number, epoch.revision), records.ref_in(entry)
    outcome = RefOutcome("branch", name, ref.head)

    async def swap(step, revision, changes, *segments):
        changes[op + step] = encode(OpRecord(bytes(16), outcome, segments))
        return await refs.commit({branch: revision, op + step: 0, **fence.guard()}, changes)

    revision = await swap("/branch", 0, {branch: entry.value})
    number = await homes.append(replace(SEGMENT, object=f"{fence.epoch:08x}{name:0>40}"), fence)
    revision = await swap("/write", revision, {branch: entry.value, records.PACK + name: PACK}, number)
    change = Change({number: states.LIVE | states.SEEN | 100}, {"payload": 100})
    plan = Plan(change, Premises({number: 0}), Counts(100))
    proposal = Proposal(
        "main", ref, entry.revision, fence, name + "/merge", bytes(16), "worker", "", datetime.now(UTC),
        plan, {}, source=ref.head, merged={name: 1}, guesses={branch: revision},
    )  # fmt: skip
    ending = {branch: None, records.MERGED + name: None, records.PACK + name: None}
    if not (await homes.land(proposal) and await swap("/delete", revision, ending)):
        raise SystemExit("WRONG ANSWER: a cycle was refused")


async def watch(file, end):
    """The members' keys, and the longest hold of their loops, every five seconds."""
    cluster = config.load(file)
    peers = Peers(cluster, cluster.nodes[0])
    keys, held = [], 0.0
    while (left := end - time.monotonic()) > 0:
        await asyncio.sleep(min(left, 5))
        statuses = [await journal.ask_status(peers, node) for node in cluster.nodes]
        keys.append(max(status.keys for status in statuses) // 1000)
        held = max(status.held_seconds for status in statuses)
    await peers.close()
    return f"thousands of keys, every 5 s: {keys}; the longest hold {held * 1e3:.0f} ms"


async def work(file, number, workers, begin, end):
    """As one front. The seconds that each cycle took, of those that ended between two times."""
    cluster = config.load(file)
    peers = Peers(cluster, me := cluster.nodes[number % len(cluster.nodes)])
    refs = journal.JournalRefs(cluster, peers, me)
    refs.calls_in_rounds = True
    await asyncio.sleep(begin - 2 - time.monotonic())  # The other processes are still starting.
    bound = BoundRefs(refs, (await identity.read(refs)).record)
    await refs.commit({}, {TURN: encode(Turn("", 0))})  # The collector that founded the store is long gone.
    homes, taken = ClusterCommitter(refs, LocalCommitter(bound, None)), []

    async def repeat():
        while (began := time.monotonic()) < end:
            await cycle(refs, homes)
            if begin < time.monotonic() < end:
                taken.append(time.monotonic() - began)

    await asyncio.gather(*(repeat() for _ in range(workers)))
    await peers.close()
    return taken


def run(file, numbers, *arguments):
    async def fronts():
        return await asyncio.gather(*(work(file, number, *arguments) for number in numbers))

    return [seconds for each in uvloop.run(fronts()) for seconds in each]


def make_store(folder, nodes):
    """Found a cluster with a trunk, and stop it."""
    try:
        described = local.up(folder, nodes, cores=1)
        hedgerow.connect(described["url"], described["token"]).create_branch("main")
    finally:
        local.down(folder)


def system_calls(process):
    return sum(process.io_counters()[:2])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--fronts", type=int, default=3, help="callers with connections of their own")
    parser.add_argument("--workers", type=int, default=128, help="in each front")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    folder = options.folder.absolute()
    folder.mkdir()
    make_store(folder, count := options.nodes)
    file = folder / setup.CLUSTER_FILE
    cores = max(options.processes // 3, 1)
    file.write_text("tls = true\n" + file.read_text().replace("cores = 1", f"cores = {cores}"))
    nodes = [
        subprocess.Popen(
            [sys.executable, "-c", NODE, file, node.name],
            stderr=subprocess.DEVNULL,
        )
        for node in config.load(file).nodes
    ]
    try:
        members = []
        while len(members) < 3 * count:
            time.sleep(1)
            assert all(node.poll() is None for node in nodes), "a node has stopped"
            children = [child for node in nodes for child in psutil.Process(node.pid).children()]
            members = [
                it for role in ("journal", "home", "keeper") for it in children if role in it.cmdline()[-1:]
            ]
        time.sleep(2)
        begin = time.monotonic() + 3 + options.processes / 8
        with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as pool:
            arguments = options.workers, begin, begin + options.seconds
            shares = [range(first, options.fronts, options.processes) for first in range(options.processes)]
            runs = [pool.submit(run, file, numbers, *arguments) for numbers in shares]
            time.sleep(begin - time.monotonic())
            before = [sum(member.cpu_times()[:2]) for member in members]
            calls = [system_calls(member) for member in members]
            watched = asyncio.run(watch(file, begin + options.seconds))
            memory = max(member.memory_info().rss for member in members[:count]) / 1e6
            calls = [system_calls(member) - then for member, then in zip(members, calls, strict=True)]
            used = [sum(member.cpu_times()[:2]) - then for member, then in zip(members, before, strict=True)]
            taken = [seconds for each in runs for seconds in each.result()]
    finally:
        for node in nodes:
            node.terminate()
            node.wait()
        shutil.rmtree(folder)
    costs = [seconds * 1e6 / len(taken) for seconds in used]
    *followers, leader = sorted(costs[:count])
    percentiles = statistics.quantiles(taken, n=100)
    print(
        f"{len(taken) / options.seconds:,.0f} cycles a second; a cycle takes {percentiles[49] * 1e3:.1f} ms,",
        f"p99 {percentiles[98] * 1e3:.1f}; CPU a cycle: leader {leader:.0f} µs, all followers {sum(followers):.0f},",
        f"the queue {max(costs[count : 2 * count]):.0f}, the collector {max(costs[2 * count :]):.0f};",
        f"the leader reads or writes {max(calls[:count]) / len(taken):.1f} times a cycle",
    )
    print(f"{watched}; the largest member ends with {memory:,.0f} MB")


if __name__ == "__main__":
    main()
