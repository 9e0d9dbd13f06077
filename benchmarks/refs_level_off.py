"""Show that the refs level off under load, while the oldest op ids are still replayed.

python benchmarks/refs_level_off.py FOLDER [CYCLES_A_SECOND] [SECONDS] [keep]

With `keep`, the load is jobs of one row that never delete their branches.
"""

import asyncio
import os
import subprocess
import sys
import time
import uuid
from collections import Counter
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import pyarrow as pa

import hedgerow
from hedgerow.cluster import local
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.settings import config
from hedgerow.collect import keys
from hedgerow.format import records

SAMPLE_SECONDS = 20
PROCESSES = 4
THREADS = 32


async def census(folder: Path) -> tuple[Counter[str], int]:
    """How many keys the refs hold under each prefix, and their bytes."""
    cluster = config.load(folder / "cluster.toml")
    peers = Peers(cluster, cluster.nodes[0])
    refs = JournalRefs(cluster, peers)
    counts, size_bytes = Counter[str](), 0
    for letter in "abcdefghijklmnopqrstuvwxyz":
        async for page in keys.pages(refs, letter):
            counts.update("".join(key.partition("/")[:2]) for key, _ in page)
            size_bytes += sum(len(key) + len(entry.value) for key, entry in page)
    await peers.close()
    return counts, size_bytes


def first_writes(store: hedgerow.Store) -> list[hedgerow.Commit]:
    branch = store.create_branch("first", op_id="first")
    return [branch.import_rows(pa.table({"id": [f"s{i}"]}), op_id=f"first/{i}") for i in range(100)]


def run_bench(url: str, token: str, rate: float, seconds: float) -> str:
    return subprocess.run(
        [sys.executable, "-m", "hedgerow", "bench", "--store", url, "--rate", f"{rate:g}",
         "--seconds", f"{seconds:g}", "--rows", "100000", "--batch-rows", "100", "--open-branches", "200"],
        env=os.environ | {"HEDGEROW_TOKEN": token}, capture_output=True, text=True,
    ).stdout  # fmt: skip


def run_jobs(url: str, token: str, rate: float, seconds: float) -> list[str]:
    """The names of the branches that it made and merged."""
    store, began = hedgerow.connect(url, token), time.monotonic()

    def job(number: int) -> str:
        time.sleep(max(0, began + number / rate - time.monotonic()))
        if time.monotonic() > began + seconds:
            return ""
        name = f"job/{uuid.uuid4().hex}"
        store.create_branch(name, "first").import_rows(pa.table({"id": [name]}))
        store.merge(name, into="first")
        return name

    with ThreadPoolExecutor(THREADS) as pool:
        return list(filter(None, pool.map(job, range(int(rate * seconds)))))


def watch(folder: Path, loads: list[Future[Any]]) -> None:
    print("seconds     keys  op records  log parts     refs    marks      MB")
    began = time.monotonic()
    while not all(load.done() for load in loads):
        time.sleep(SAMPLE_SECONDS)
        counts, size_bytes = asyncio.run(census(folder))
        columns = f"{counts.total():8,} {counts[records.OP]:11,} {counts[records.LOG]:10,}"
        columns += f" {counts[records.REF]:8,} {counts[records.MERGED]:8,}"
        print(f"{time.monotonic() - began:7.0f} {columns} {size_bytes / 1e6:7.1f}", flush=True)


def check_listing(store: hedgerow.Store, made: list[str]) -> None:
    began = time.monotonic()
    assert store.branches() == sorted(["first", *made])
    print(f"All {len(made):,} branches are listed, in {time.monotonic() - began:.1f} s.")
    store.delete_branch(made[0])
    print("The oldest is known to be merged.", flush=True)


def main(folder: Path, rate: str = "60", seconds: str = "240", mode: str = "") -> None:
    cluster = local.up(folder, 3, cores=2)
    try:
        store = hedgerow.connect(cluster["url"], cluster["token"])
        answers = first_writes(store)
        work, shares = (run_jobs, PROCESSES) if mode == "keep" else (run_bench, 1)
        args = cluster["url"], cluster["token"], float(rate) / shares, float(seconds)
        with ProcessPoolExecutor(shares, get_context("spawn")) as pool:
            loads: list[Future[Any]] = [pool.submit(work, *args) for _ in range(shares)]
            watch(folder, loads)
        if mode == "keep":
            check_listing(store, [name for load in loads for name in load.result()])
        else:
            print(loads[0].result())
        assert first_writes(store) == answers
        print("The first 101 op ids give their first answers.")
        began = time.monotonic()
        print(store.check(), f"in {time.monotonic() - began:.1f} s")
        print(store.gc())
    finally:
        local.down(folder)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
