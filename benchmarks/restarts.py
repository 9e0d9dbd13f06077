"""How long a restart stops the main job, on a cluster on this machine. It runs against any release from 0.8.0.

`all` stops every node beside a load of cycles, and times the first cycle and merge from the nodes' start.
`rolling` restarts one node at a time beside `enrich`, and times the gaps between its batches.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count, pairwise
from pathlib import Path

import psutil
import pyarrow as pa

import hedgerow

WORKERS = 4
STALL_SECONDS = 0.5


def cluster(*words: object) -> None:
    subprocess.run(
        [sys.executable, "-m", "hedgerow", "cluster", *map(str, words)], check=True, stdout=subprocess.DEVNULL
    )


def described(folder: Path) -> dict:
    return json.loads((folder / "cluster.json").read_text())


def stalls(times: list[float]) -> list[float]:
    return [round(b - a, 1) for a, b in pairwise(sorted(times)) if b - a > STALL_SECONDS]


def restart_all(folder: Path, store: hedgerow.Store, rounds: int) -> None:
    merged: list[float] = []
    over, names = threading.Event(), count()

    def work() -> None:
        while not over.wait(random.uniform(0, 0.2)):
            branch = store.create_branch(name := f"job-{next(names)}", source="main")
            branch.import_rows({"id": [f"{name}-{row}" for row in range(100)]})
            store.merge(name, into="main")
            merged.append(time.time())

    with ThreadPoolExecutor(WORKERS) as pool:
        jobs = [pool.submit(work) for _ in range(WORKERS)]
        try:
            for _ in range(rounds):
                time.sleep(8)
                cluster("down", folder)
                cluster("up", folder)
                returned = time.time()
                nodes = [psutil.Process(it["pid"]) for it in described(folder)["nodes"]]
                processes = [it for node in nodes for it in (node, *node.children())]
                cpu = sum(sum(it.cpu_times()[:2]) for it in processes)
                megabytes = sum(it.memory_full_info().pss for it in processes) >> 20
                uptime = time.clock_gettime(time.CLOCK_BOOTTIME)
                ticks = min(int(Path(f"/proc/{it.pid}/stat").read_text().split()[21]) for it in nodes)
                began = time.time() - uptime + ticks / os.sysconf("SC_CLK_TCK")
                time.sleep(6)
                since = sorted(it - began for it in merged if it > began)
                print(
                    f"first merge {since[0]:.1f} s, every worker's second {since[2 * WORKERS]:.1f} s, "
                    f"later stalls {stalls(since)}, `up` {returned - began:.1f} s, CPU {cpu:.1f} s, {megabytes} MB"
                )
        finally:
            over.set()
    for job in jobs:
        job.result()
    assert store.snapshot("main").count() == 100 * len(merged)


def restart_in_turn(folder: Path, store: hedgerow.Store, rounds: int) -> None:
    begun: list[float] = []
    rows, hurry = 40_000 * rounds, threading.Event()
    store.branch("main").import_rows({"id": [str(it) for it in range(rows)]})

    def compute(batch: pa.Table) -> pa.Table:
        begun.append(time.time())
        hurry.wait(0.3)
        return pa.table({"id": batch["id"], "k": [1] * len(batch)})

    with ThreadPoolExecutor(WORKERS) as pool:
        jobs = [pool.submit(store.enrich, "main", "p", ["k"], compute, batch_size=40) for _ in range(WORKERS)]
        try:
            for _ in range(rounds):
                time.sleep(3)
                began = time.time()
                for node in described(folder)["nodes"]:
                    os.kill(node["pid"], signal.SIGTERM)
                    psutil.Process(node["pid"]).wait()
                    cluster("start", folder, node["name"])
                    while store.status()["spare_failures"] < 1:
                        time.sleep(0.1)
                took = time.time() - began
                while time.time() - begun[-1] > STALL_SECONDS:
                    time.sleep(0.1)
                time.sleep(1)
                print(
                    f"it took {took:.1f} s, and enrich stalled for {stalls([it for it in begun if it > began - 1])}"
                )
        finally:
            hurry.set()
    print(f"computed again: {sum(job.result().computed for job in jobs) - rows} rows")
    assert store.snapshot("main").count("p/k") == rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["all", "rolling"])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        cluster("up", folder := Path(temporary), "--nodes", arguments.nodes, "--cores", 1)
        try:
            store = hedgerow.connect(described(folder)["url"], described(folder)["token"])
            store.create_branch("main")
            (restart_all if arguments.case == "all" else restart_in_turn)(folder, store, arguments.rounds)
        finally:
            cluster("down", folder)


if __name__ == "__main__":
    main()
