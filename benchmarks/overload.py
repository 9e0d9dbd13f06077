"""The main job from separate workers on TLS: at a cluster's capacity, at three times that, and after an outage.

python benchmarks/overload.py FOLDER [--seconds 300] [--workers 4000] [--outage 20] [--nodes-from PROGRAM]

A cycle branches, writes 10,000 samples, merges and deletes. Cycles are due at random times, whether or not earlier ones
have ended, until every worker is busy. Each worker has connections and knowledge of its own, as a separate process has.
Three nodes share the first `--node-cores` cores, and the workers the rest. To try old clients, run this with their
release, and name the new `hedgerow` in `--nodes-from`.
"""

import _thread
import argparse
import json
import multiprocessing
import os
import random
import resource
import signal
import subprocess
import sys
import threading
import time
from collections import deque
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa

import hedgerow

ROWS, BLOCKS, PRODUCERS, IMPORTS = 10_000, 50, 8, 0.1
PROCESSES, WINDOW_SECONDS, FEW_WORKERS = 12, 10, 48
BUSY, LANDED, FAILED, FAILED_EARLY, SLOW = range(5)
SLOW_SECONDS = 2


def ids(block):
    return pa.array(np.arange(block * ROWS, (block + 1) * ROWS) + 10**15).cast(pa.string())


def rows(block):
    return pa.table({"id": ids(block), "length": np.arange(ROWS, dtype=np.int16)})


def own_url(url, worker):
    """The same nodes, spelt in a way of its own. Stores of one process share what they know only under one URL."""
    hosts, more = url.removeprefix("hedgerow://").split(","), []
    while worker:
        worker, digit = divmod(worker, len(hosts))
        more.append(hosts[digit])
    return "hedgerow://" + ",".join(hosts + more)


def workers(cluster, count, rate, most_busy, slots, tally):
    threading.stack_size(512 << 10)
    pa.set_cpu_count(1)
    free, lock, blocks = deque(range(1, count + 1)), threading.Lock(), list(map(ids, range(BLOCKS)))

    def add(place, change=1):
        with lock:
            tally[place] += change

    def cycle(worker, due):
        store = hedgerow.connect(
            own_url(cluster["url"], worker), cluster["token"], ca_file=cluster["ca_file"]
        )
        weights = [1 / rank for rank in range(1, PRODUCERS + 1)]
        producer = PRODUCERS if random.random() < IMPORTS else random.choices(range(PRODUCERS), weights)[0]
        with slots.get_lock():
            slots[producer] = (slot := slots[producer]) + 1
        name, began = f"job-{producer}-{slot}", time.monotonic()
        try:
            branch = store.create_branch(name, source="main")
            began = time.monotonic()
            if producer == PRODUCERS:
                branch.import_rows(rows(slot))
            else:
                values = pa.table({"id": blocks[slot % BLOCKS], "v": np.full(ROWS, slot % 251, np.uint8)})
                branch.attach(f"p{producer}-{slot // BLOCKS}", values)
            began = time.monotonic()
            is_right = store.merge(name, into="main").added == ROWS
            add(LANDED if is_right else FAILED_EARLY)
            add(SLOW, (began := time.monotonic()) - due > SLOW_SECONDS)
            store.delete_branch(name)
        except hedgerow.HedgerowError as error:
            is_early = time.monotonic() - began < store.session.timeout
            add(FAILED_EARLY if is_early else FAILED)
            if is_early:
                print(f"after {time.monotonic() - began:.1f} s: {error}", file=sys.stderr)
        free.append(worker)
        add(BUSY, -1)

    due = time.monotonic()
    while multiprocessing.parent_process().is_alive():
        if not (each := rate.value / PROCESSES):
            time.sleep(0.05)
            due = time.monotonic()
            continue
        due += random.expovariate(each)
        time.sleep(max(0, due - time.monotonic()))
        if free and tally[BUSY] < most_busy.value / PROCESSES:
            add(BUSY)
            _thread.start_new_thread(
                cycle, (free.popleft(), due)
            )  # `Thread.start` would wait, and fall behind.


class Load:
    def __init__(self, cluster, count):
        context = multiprocessing.get_context("spawn")
        self.count, self.rate, self.most_busy = count, context.RawValue("d"), context.RawValue("d")
        self.slots = context.Array("q", [0] * PRODUCERS + [BLOCKS])
        self.tallies = [context.RawArray("q", 5) for _ in range(PROCESSES)]
        self.nodes = [psutil.Process(node["pid"]) for node in cluster["nodes"]]
        self.servers = [child for node in self.nodes for child in node.children(recursive=True)]
        for tally in self.tallies:
            arguments = cluster, -(-count // PROCESSES), self.rate, self.most_busy, self.slots, tally
            context.Process(target=workers, args=arguments, daemon=True).start()

    def offer(self, rate, most_busy=None):
        self.rate.value, self.most_busy.value = rate, most_busy or self.count

    def busy(self):
        return sum(tally[BUSY] for tally in self.tallies)

    def cpu_seconds(self):
        return sum(sum(server.cpu_times()[:2]) for server in self.servers)

    def watch(self, label, seconds, until=bool):
        """Prints a line, and returns the cycles landed and the seconds taken."""
        began, before, cpu = time.monotonic(), np.sum(self.tallies, axis=0), self.cpu_seconds()
        while time.monotonic() < began + seconds and not until():
            time.sleep(0.05)
        seconds, counts = time.monotonic() - began, np.sum(self.tallies, axis=0) - before
        cpu, memory = self.cpu_seconds() - cpu, sum(server.memory_info().rss for server in self.servers)
        print(
            f"{label}, {seconds:.0f} s: {counts[LANDED] / seconds:.1f} cycles/s, {counts[SLOW]} over {SLOW_SECONDS} s, "
            f"{counts[FAILED]} timed out, {counts[FAILED_EARLY]} failed otherwise, {self.busy()} busy; "
            f"servers {cpu / seconds:.2f} cores, {memory >> 20} MB",
            flush=True,
        )
        return counts[LANDED], seconds

    def capacity(self):
        rates = []
        for count in FEW_WORKERS, 4 * FEW_WORKERS:
            self.offer(2000, count)
            self.watch("warming", WINDOW_SECONDS / 3)
            landed, seconds = self.watch(f"{count} workers", WINDOW_SECONDS)
            rates.append(landed / seconds)
        return max(rates)

    def outlast(self, label, capacity, rate, seconds):
        """Offers `rate` for so long, and then little until the backlog has gone. Returns the capacity afterwards."""

        def has_caught_up():
            return self.busy() < FEW_WORKERS

        self.offer(rate)
        windows = [self.watch(label, WINDOW_SECONDS) for _ in range(seconds // WINDOW_SECONDS)]
        self.offer(capacity / 5)
        for _ in range(30):
            if not has_caught_up():
                windows.append(self.watch("backlog", WINDOW_SECONDS, has_caught_up))
        self.watch("settling", WINDOW_SECONDS)
        self.watch("afterwards", WINDOW_SECONDS)
        later = self.capacity()  # It falls as the store grows.
        rates = [count / taken for count, taken in windows if taken >= WINDOW_SECONDS]
        (landed, taken), mean = np.sum(windows, axis=0), (capacity + later) / 2
        print(
            f"== {label}: {landed / taken:.1f} cycles/s for {taken:.0f} s, which is {landed / taken / mean:.0%} of the "
            f"capacity ({capacity:.0f} before, {later:.0f} after). Worst: {min(rates, default=np.nan) / mean:.0%}"
        )
        return later

    def signal(self, number):
        for node in self.nodes:
            os.killpg(node.pid, number)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--workers", type=int, default=4000)
    parser.add_argument("--outage", type=int, default=20)
    parser.add_argument("--node-cores", type=int, default=2)
    parser.add_argument("--nodes-from", default=Path(sys.executable).with_name("hedgerow"))
    given = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores, command = sorted(os.sched_getaffinity(0)), [given.nodes_from, "cluster"]
    try:
        os.sched_setaffinity(0, cores[: given.node_cores])
        up = [*command, "up", given.folder, "--nodes", "3", "--cores", "1", "--host", "127.0.0.1"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        os.sched_setaffinity(0, cores[given.node_cores :])
        cluster = json.loads((given.folder / "cluster.json").read_text())
        trunk = hedgerow.connect(cluster["url"], cluster["token"], ca_file=cluster["ca_file"]).create_branch(
            "main"
        )
        for block in range(BLOCKS):
            trunk.import_rows(rows(block))
        load = Load(cluster, given.workers)
        capacity = load.capacity()
        if given.seconds:
            capacity = load.outlast("three times the capacity", capacity, 3 * capacity, given.seconds)
        if given.outage:
            load.signal(signal.SIGSTOP)
            try:
                load.offer(4 * given.workers / given.outage)
                load.watch("outage", given.outage)
            finally:
                load.signal(signal.SIGCONT)
            load.outlast("all return", capacity, 0, 0)
    finally:
        for process in multiprocessing.active_children():
            process.kill()
        subprocess.run([*command, "down", given.folder], check=False, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
