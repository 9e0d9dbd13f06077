"""What uploads and readers of 128 KB clips cost their neighbours, on three local nodes of two cores.

python benchmarks/neighbours.py [--tls] CASE...

    uploads=WRITERS,CLIPS,MBIT   clean cycles beside uploads, each on a link of its own (0 is not capped)
    readers=READERS,MBIT         a scan, and one clip by id, beside slow scans

Each case has a new cluster under TMPDIR. journal/neighbours-measured.md has the results.
"""

import argparse
import multiprocessing
import os
import random
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

import hedgerow
from hedgerow.bench.slow_link import slow_link
from hedgerow.cluster import local

CLIP_BYTES = 128 << 10
CYCLES_A_SECOND, CYCLE_WORKERS, CYCLE_ROWS = 33, 16, 10_000
QUIET_SECONDS, SPREAD_SECONDS, READ_SECONDS = 6, 2, 8
READ_CLIPS = 4000
CONTEXT = multiprocessing.get_context("fork")


def rows(tag, count, size):
    data = np.random.default_rng().integers(0, 2**63, count * size // 8)
    buffers = [None, pa.py_buffer(np.arange(count + 1, dtype=np.int32) * size), pa.py_buffer(data)]
    ids = pa.array([f"{tag}-{number}" for number in range(count)])
    return pa.table({"id": ids, "payload": pa.Array.from_buffers(pa.binary(), count, buffers)})


def link(store, mbit):
    return slow_link(store, mbit * 125e3, float("inf")) if mbit else nullcontext(store)


def start(work, processes, threads=1):
    """Run `work(number)` in each thread of each process. The function returned waits for all the results."""
    results = CONTEXT.SimpleQueue()

    def run(first):
        with ThreadPoolExecutor(threads) as pool:
            found = [pool.submit(work, number) for number in range(first, first + threads)]
        results.put([each.exception() or each.result() for each in found])

    def wait():
        found = [each for _ in range(processes) for each in results.get()]
        if errors := [each for each in found if isinstance(each, BaseException)]:
            raise errors[0]
        return found

    for number in range(processes):
        CONTEXT.Process(target=run, args=[number * threads], daemon=True).start()
    return wait


def repeat(prepare, gap_seconds, stop):
    """Time the call that `prepare` returns, once in each gap. Gives each one's start and seconds."""
    timed = []
    stop.wait(random.uniform(0, gap_seconds))
    while not stop.is_set():
        call, began = prepare(), time.monotonic()
        call()
        timed.append((began, time.monotonic() - began))
        stop.wait(began + gap_seconds - time.monotonic())
    return timed


def compare(timed, began, ended):
    timed = [each for worker in timed for each in worker]
    quiet = [seconds for at, seconds in timed if began - QUIET_SECONDS < at < began - 0.2]
    beside = [seconds for at, seconds in timed if began <= at < ended]
    (quiet50, quiet99), (p50, p99) = (np.percentile(each, [50, 99]) * 1e3 for each in (quiet, beside))
    return f"p50 {quiet50:.1f} > {p50:.1f} ms, p99 {quiet99:.1f} > {p99:.1f} (x{p99 / quiet99:.1f}, of {len(beside)})"


@contextmanager
def metered(cluster):
    """Each role's CPU seconds, and the most memory of its own that a front had."""
    servers = {
        child: child.cmdline()[-1] if "hedgerow.cluster.worker" in child.cmdline() else "etcd"
        for node in cluster["nodes"]
        for child in psutil.Process(node["pid"]).children()
    }
    seconds, peak, stop = Counter(), [0], threading.Event()

    def count(sign):
        for process, role in servers.items():
            seconds[role] += sign * sum(process.cpu_times()[:2])

    def watch():
        while not stop.wait(0.05):
            fronts = (process.memory_info() for process, role in servers.items() if role == "front")
            peak[0] = max(peak[0], *(each.rss - each.shared for each in fronts))

    count(-1)
    threading.Thread(target=watch).start()
    try:
        yield seconds, peak
    finally:
        stop.set()
    count(1)


def uploads(cluster, connect, writers, clips, mbit):
    ready, go, stop = CONTEXT.Barrier(writers + 1), CONTEXT.Event(), CONTEXT.Event()

    def upload(number):
        table = rows(f"u{number}", clips, CLIP_BYTES)
        with link(connect(), mbit) as store:
            branch = store.create_branch(f"upload{number}")
            ready.wait()
            go.wait()
            time.sleep(SPREAD_SECONDS * number / writers * bool(mbit))
            began = time.monotonic()
            assert branch.import_rows(table).added == clips
            return time.monotonic() - began

    def cycles(_):
        store = connect()

        def prepare():
            table = rows(name := os.urandom(8).hex(), CYCLE_ROWS, 32)

            def cycle():
                store.create_branch(name, source="main").import_rows(table)
                assert store.merge(name, into="main").added == CYCLE_ROWS
                store.delete_branch(name)

            return cycle

        return repeat(prepare, CYCLE_WORKERS / CYCLES_A_SECOND, stop)

    processes = max(count for count in range(1, 17) if writers % count == 0)
    uploaded = start(upload, processes, writers // processes)
    ready.wait()
    cycled = start(cycles, CYCLE_WORKERS // 2, 2) if mbit else None
    time.sleep(2 + QUIET_SECONDS * bool(mbit))
    with metered(cluster) as (seconds, peak):
        began = time.monotonic()
        go.set()
        slowest = max(uploaded())
        ended = time.monotonic()
    stop.set()
    gb = writers * clips * CLIP_BYTES / 1e9
    roles = ", ".join(f"{role} {each / gb:.1f}" for role, each in seconds.most_common(2))
    return (
        f"{gb * 1e3 / (ended - began):.0f} MB/s, slowest {slowest:.1f} s, {seconds.total() / gb:.1f} s/GB ({roles}), "
        f"front {peak[0] / 1e6:.0f} MB" + (f"; cycles {compare(cycled(), began, ended)}" if cycled else "")
    )


def readers(cluster, connect, count, mbit):
    go, stop = CONTEXT.Event(), CONTEXT.Event()

    def load(_):
        for number in range(READ_CLIPS // 1000):
            connect().branch("main").import_rows(rows(f"c{number}", 1000, CLIP_BYTES))

    def slow(_):
        with link(connect(), mbit) as store:
            go.wait()
            for _ in store.snapshot("main").scan(["id", "payload"]):
                if stop.is_set():
                    break

    def scan(seconds):
        def run(_):
            snapshot, began, size = connect().snapshot("main"), time.monotonic(), 0
            while not size or time.monotonic() < began + seconds:
                size += sum(batch.nbytes for batch in snapshot.scan(["id", "payload"]))
            return size / 1e6 / (time.monotonic() - began)

        return start(run, 1)()[0]

    def get(_):
        snapshot = connect().snapshot("main")

        def one():
            assert (
                len(snapshot.get([f"c{random.randrange(READ_CLIPS // 1000)}-{random.randrange(1000)}"])) == 1
            )

        return repeat(lambda: one, 0.02, stop)

    start(load, 1)()
    first = scan(0)
    scan(3)  # Each node's copy comes into its cache.
    got, slowed = start(get, 2), start(slow, count // 2, 2)
    alone = scan(QUIET_SECONDS)
    with metered(cluster) as (_, peak):
        began = time.monotonic()
        go.set()
        beside = scan(READ_SECONDS)
    stop.set()
    by_id = compare(got(), began, time.monotonic())
    slowed()
    return (
        f"scan {first:.0f} MB/s at first, {alone:.0f} > {beside:.0f} ({beside / alone:.0%}), "
        f"front {peak[0] / 1e6:.0f} MB; by id {by_id}"
    )


def measure(case, has_tls):
    name, _, sizes = case.partition("=")
    with tempfile.TemporaryDirectory() as folder:
        try:
            cluster = local.up(folder, 3, cores=2)
            if has_tls:
                local.down(folder)
                file = Path(folder, "cluster.toml")
                file.write_text("tls = true\n" + file.read_text())
                cluster = local.up(folder)

            def connect():
                ca_file = f"{folder}/secrets/ca.pem" if has_tls else None
                return hedgerow.connect(cluster["url"], cluster["token"], ca_file=ca_file)

            connect().create_branch("main")
            run = {"uploads": uploads, "readers": readers}[name]
            print(f"{case}: {run(cluster, connect, *map(int, sizes.split(',')))}", flush=True)
        finally:
            local.down(folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("cases", nargs="+")
    options = parser.parse_args()
    for each in options.cases:
        measure(each, options.tls)
