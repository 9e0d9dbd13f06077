"""What heavy requests cost their neighbours, and what reruns of 128 KB clips cost, on a local cluster.

python benchmarks/neighbours.py [--tls] CASE...

    uploads=WRITERS,CLIPS,MBIT   clean cycles beside uploads, each on a link of its own (0 is not capped)
    readers=READERS,MBIT         a scan, and one clip by id, beside slow scans
    reruns=CLIPS                 what a rerun, a correction and a rerun after a crash send and store
    stalled=SCANS                small cycles beside filtered scans whose clients take no answer
    counts=SOURCES               small cycles beside `Batches.count`
    patterns=FILTERS             a plain filter beside slow patterns
    casts=DEPTH                  a front's memory under one filter of nested casts

Each case has a new cluster under TMPDIR: three nodes of two cores, or for the last four one front, which all share.
journal/neighbours-measured.md has the results.
"""

import argparse
import multiprocessing
import os
import random
import socket
import ssl
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow
from hedgerow.bench.neighbours import slow_link
from hedgerow.client.session import Session
from hedgerow.cluster import local
from hedgerow.service import wire
from hedgerow.service.audio import PutPart
from hedgerow.service.questions import Sift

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


def cycle(store, count):
    table = rows(name := os.urandom(8).hex(), count, 32)

    def run():
        store.create_branch(name, source="main").import_rows(table)
        assert store.merge(name, into="main").added == count
        store.delete_branch(name)

    return run


def compare(timed, began, ended):
    timed = [each for worker in timed for each in worker]
    quiet = [seconds for at, seconds in timed if began - QUIET_SECONDS < at < began - 0.2]
    busy = [seconds for at, seconds in timed if began <= at < ended]
    (quiet50, quiet99), (p50, p99) = (np.percentile(each, [50, 99]) * 1e3 for each in (quiet, busy))
    return f"p50 {quiet50:.1f} > {p50:.1f} ms, p99 {quiet99:.1f} > {p99:.1f} (x{p99 / quiet99:.1f}, of {len(busy)})"


@contextmanager
def metered(cluster):
    """Each role's CPU seconds, and the most memory of its own that a front had."""
    servers = {
        child: child.cmdline()[-1]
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
        return repeat(partial(cycle, connect(), CYCLE_ROWS), CYCLE_WORKERS / CYCLES_A_SECOND, stop)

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
        shared = scan(READ_SECONDS)
    stop.set()
    by_id = compare(got(), began, time.monotonic())
    slowed()
    return (
        f"scan {first:.0f} MB/s at first, {alone:.0f} > {shared:.0f} ({shared / alone:.0%}), "
        f"front {peak[0] / 1e6:.0f} MB; by id {by_id}"
    )


def reruns(cluster, connect, clips):
    store, sent, call = connect(), [], Session.call
    table = rows("r", clips, CLIP_BYTES).append_column("text", pa.repeat("helo", clips))
    fixed = table.set_column(2, "text", pa.repeat("hello", clips))

    def stored():
        files = Path(cluster["nodes"][0]["data"], "objects").rglob("*")
        return sum(file.stat().st_blocks * 512 for file in files if file.is_file())

    def counting(session, request, data=None, **options):
        if isinstance(request, PutPart) and sum(sent) >= crash_bytes:
            raise InterruptedError
        sent.append(data.nbytes if data else 0)
        return call(session, request, data, **options)

    def job(name, data, size, **options):
        before = stored()
        sent.clear()
        branch = store.create_branch(name, source="main", exist_ok=True)
        with mock.patch.object(Session, "call", counting), suppress(InterruptedError):
            for batch in data.to_batches(size):
                branch.import_rows(batch, **options)
            store.merge(name, into="main")
        time.sleep(1)  # For the third copy.
        return (
            f"{name} sent {sum(sent) / table.nbytes:.2%} and stored {(stored() - before) / table.nbytes:.2%}"
        )

    store.create_branch("rerun", source="main")
    crash_bytes = table.nbytes / 2
    found = [job("crashed", table, clips)]
    crash_bytes = float("inf")
    found += [job("resumed", table, clips // 2), job("rerun", table, clips // 3)]
    return ", ".join([*found, job("correction", fixed, clips, replace=True)])


def beside(cluster, prepare, disturb):
    """Compare a repeated call alone, and while `disturb(stop)` runs in another process."""
    go, stop = CONTEXT.Event(), CONTEXT.Event()
    timed, disturbed = (
        start(lambda _: repeat(prepare(), 0.02, stop), 1),
        start(lambda _: go.wait() and disturb(stop), 1),
    )
    time.sleep(1 + QUIET_SECONDS)
    with metered(cluster) as (_, peak):
        began = time.monotonic()
        go.set()
        time.sleep(READ_SECONDS)
    stop.set()
    found = compare(timed(), began, time.monotonic())
    disturbed()
    return f"{found}, front {peak[0] / 1e6:.0f} MB"


def in_background(calls, stop):
    def persist(call):
        while not stop.is_set():
            with suppress(hedgerow.HedgerowError):
                call()

    for call in calls:
        threading.Thread(target=persist, args=[call], daemon=True).start()
    stop.wait()


def stalled(cluster, connect, count):
    store, size = connect(), 60_000
    store.create_branch("long").import_rows({"id": [f"{number:0120}" for number in range(size)]})
    body = bytes(wire.encode_request(Sift(store.snapshot("long").id, 0, b"\xff" * (size // 8), ["id"]), None))
    head = f"POST {wire.PATH}Sift HTTP/1.1\r\nAuthorization: Bearer {cluster['token']}\r\n"
    url, ca_file = urlsplit(cluster["url"]), store.session.ca_file
    tls = ca_file and ssl.create_default_context(cafile=ca_file)

    def ask(stop):
        with ExitStack() as stack:
            for _ in range(count):
                connection = socket.create_connection((url.hostname, url.port))
                if tls:
                    connection = tls.wrap_socket(connection, server_hostname=url.hostname)
                stack.enter_context(connection).sendall(
                    f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body
                )
            stop.wait()

    return beside(cluster, lambda: partial(cycle, connect(), 100), ask)


def counts(cluster, connect, sources):
    from hedgerow.torch import Batches

    table = rows("s", 3000, 8).append_column("duration", pa.array(1.0 + np.arange(3000) % 9))
    connect().create_branch("source").import_rows(table)

    def count():
        weighted = [(connect().snapshot("source"), random.uniform(1, 2))] * sources  # No answer is cached.
        Batches(weighted, ["id"], max_duration=600, order=2).count()

    return beside(cluster, lambda: partial(cycle, connect(), 100), partial(in_background, [count]))


def patterns(cluster, connect, count):
    connect().branch("main").import_rows(rows("p", 1000, 32_000))

    def slow():
        pattern = rf"[\x00-\x7f].{{1000}}[\x00-\x7f].{{1000}}{os.urandom(4).hex()}"
        connect().snapshot("main").count(where=pc.match_substring_regex(pc.field("payload"), pattern))

    def plain(snapshot):
        def run():
            assert snapshot.count(where=f"id != '{os.urandom(4).hex()}'") == 1000

        return run

    return beside(
        cluster, lambda: partial(plain, connect().snapshot("main")), partial(in_background, [slow] * count)
    )


def casts(cluster, connect, depth):
    connect().branch("main").import_rows(rows("c", 1000, 32_000))
    where, copied = (
        pc.field("payload").is_valid(),
        pc.field("payload").cast(pa.binary_view()).cast(pa.binary()),
    )
    for _ in range(depth):
        where = copied == where.cast(pa.string()).cast(pa.binary())
    with metered(cluster) as (_, peak):
        try:
            answer = connect().snapshot("main").count(where=where)
        except hedgerow.InvalidInput as error:
            answer = error
        time.sleep(0.1)
    return f"{answer}; front {peak[0] / 1e6:.0f} MB"


SHAPES = {uploads: (3, 2), readers: (3, 2), reruns: (3, 2)} | dict.fromkeys(
    [stalled, counts, patterns, casts], (1, 1)
)
"""Each case's nodes and cores."""


def measure(case, has_tls):
    name, _, sizes = case.partition("=")
    run = {each.__name__: each for each in SHAPES}[name]
    with tempfile.TemporaryDirectory() as folder:
        try:
            cluster = local.up(folder, *SHAPES[run])
            if has_tls:
                local.down(folder)
                file = Path(folder, "cluster.toml")
                file.write_text("tls = true\n" + file.read_text())
                cluster = local.up(folder)

            def connect():
                ca_file = f"{folder}/secrets/ca.pem" if has_tls else None
                return hedgerow.connect(cluster["url"], cluster["token"], ca_file=ca_file)

            connect().create_branch("main")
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
