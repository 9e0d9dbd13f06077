"""Subsets, and undoing whole keys. It uses only the public API, so any release can run it.

    python benchmarks/curating.py STORE load ROWS [--seed N]      rows with 25 keys, four of them scattered
    python benchmarks/curating.py STORE age MERGES [--seed N]     or so many jobs of about ten rows
    python benchmarks/curating.py STORE time [NAME...] [--command] [--repeats N]

STORE is a folder, or a URL with HEDGEROW_TOKEN set. `time` checks every answer, and changes no loaded ref.
With --command it times the command line. Each filter has constants that were never asked before.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import hedgerow

ORDERED, SCATTERED = ("vad", "snr", "lid", "pitch", "asr"), ("mos", "diar")
SPEAKER_ROWS, BATCH_ROWS, WITHDRAWN_ROWS = 200, 10_000, 1000
RANDOM = np.random.default_rng()
OPERATIONS = {}


def mix(numbers, salt):
    x = (np.asarray(numbers).astype(np.uint64) + np.uint64(salt << 40)) * np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ x >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)
    return x ^ x >> np.uint64(29)


def ids(numbers):
    return pa.array(np.frombuffer(mix(numbers, 1).tobytes().hex().encode(), "S16")).cast(pa.string())


def rows(numbers):
    speakers = (np.asarray(numbers) // SPEAKER_ROWS).astype(np.int32)
    return pa.table({"id": ids(numbers), "number": numbers, "speaker": speakers})


def key(producer, name, numbers):
    salt = 10 + 4 * (ORDERED + SCATTERED).index(producer) + "abcd".index(name)
    return (mix(numbers, salt) % 1_000_000).astype(np.int32)


def batches(count, typical, seed):
    """Uneven ranges: a tenth of them are over three times the median."""
    sizes = np.random.default_rng(seed).lognormal(np.log(typical) - 0.4, 0.9, 2 * count // typical + 9)
    stops = np.unique(np.cumsum(sizes.clip(1, 6 * typical).astype(np.int64)).clip(0, count)).tolist()
    return list(zip([0, *stops], stops, strict=False))


def job(store, count, item):
    producer, (start, stop) = item
    numbers = np.arange(start, stop)
    if producer in SCATTERED:  # A stride that is prime to the count visits every row once.
        stride = next(each for each in range(int(count * 0.618), count) if np.gcd(each, count) == 1)
        numbers = (numbers * stride + 7919 * SCATTERED.index(producer)) % count
    work = store.create_branch(f"job/{producer}-{start}", "main")
    if producer:
        names = "abcd" if producer in ORDERED else "ab"
        work.attach(producer, {"id": ids(numbers)} | {name: key(producer, name, numbers) for name in names})
    else:
        work.import_rows(rows(numbers))
    store.merge(work.name, into="main")
    store.delete_branch(work.name)


def share(url, count, items):
    store = hedgerow.connect(url, timeout=600)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(partial(job, store, count), items))


def spread(url, count, items):
    processes = min(8, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        pool.map(partial(share, url, count), [items[at::processes] for at in range(processes)])


def doubled(batch):
    return pa.table({"id": batch["id"], "x": pc.multiply(batch["snr/a"], 2)})


def load(store, url, count, seed):
    store.create_branch("main")
    spread(url, count, [("", each) for each in batches(count, BATCH_ROWS, seed)])
    for at, producer in enumerate(ORDERED + SCATTERED):
        spread(url, count, [(producer, each) for each in batches(count, BATCH_ROWS, [seed, at])])
    store.pin("main", "before")
    store.enrich("main", "bad", ["x"], doubled, ["snr/a"], batch_size=BATCH_ROWS)
    store.pin("main", "base")


def age(store, url, merges, seed):
    """Every other job attaches keys."""
    store.create_branch("main")
    ranges = batches(10 * merges, 10, seed)[: merges // 2]
    for producer in "", "snr":
        spread(url, 0, [(producer, each) for each in ranges])
    store.pin("main", "base")


class Bench:
    def __init__(self, store, url, by_command):
        self.store, self.url, self.by_command, self.branches = store, url, by_command, []
        self.rows = len(store.snapshot("base"))
        self.figures = {}

    def fork(self, source="base"):
        self.branches.append(name := f"timed/{os.urandom(6).hex()}")
        return self.store.create_branch(name, source)

    def timed(self, figure, call, *words):
        """The words say the same to the command line."""
        began = time.perf_counter()
        if self.by_command:
            command = [sys.executable, "-m", "hedgerow", *words]
            subprocess.run(
                command, env=os.environ | {"HEDGEROW_STORE": self.url}, check=True, capture_output=True
            )
        else:
            call()
        self.figures.setdefault(figure, []).append(time.perf_counter() - began)

    def last(self, branch):
        return next(self.store.log(branch.name))

    def merge(self, figure, source, into):
        self.timed(figure, lambda: self.store.merge(source, into.name), "merge", source, "--into", into.name)
        return self.last(into)

    def revert(self, figure, commit, on):
        self.timed(
            figure, lambda: self.store.revert(commit.id, on.name), "revert", commit.id, "--on", on.name
        )
        return self.last(on)

    def detach(self, figure, branch, producer):
        self.timed(figure, lambda: branch.detach(producer), "detach", producer, "--from", branch.name)
        return self.last(branch)

    def subset(self, figure, where, numbers):
        name = f"subset/{os.urandom(6).hex()}"
        pin = partial(self.store.pin, "base", name, where=where)
        self.timed(figure, pin, "pin", "base", name, "--where", where)
        made = self.store.snapshot(name)
        table = made.scan(["number", "snr/d", *{"mos/b"} & {*made.schema.names}]).read_all().sort_by("number")
        assert np.array_equal(table["number"], np.sort(numbers))
        for column in table.column_names[1:]:
            assert np.array_equal(table[column], key(*column.split("/"), np.sort(numbers)))
            assert made.count(column) == len(numbers)

    def with_bad_key(self):
        """A trunk that has moved on, and its merge of the key."""
        trunk = self.fork("before")
        trunk.import_rows(rows(np.arange(self.rows, self.rows + 10)))
        merged = self.merge("merge of a key", "base", trunk)
        assert merged.added == self.rows
        return trunk, merged

    def beside_jobs(self, figure, trunk, work):
        """Jobs attach another producer's key meanwhile, and for a moment after."""
        waits, ended = [], threading.Event()

        def jobs():
            store = hedgerow.connect(self.url, timeout=600)
            while not ended.wait(0.02):
                began, numbers = time.perf_counter(), np.arange(10) + 10 * len(waits)
                branch = store.create_branch(f"{trunk.name}-{len(waits)}", trunk.name)
                branch.attach("other", {"id": ids(numbers), "x": numbers})
                store.merge(branch.name, into=trunk.name)
                store.delete_branch(branch.name)
                waits.append(time.perf_counter() - began)

        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(jobs)
            while len(waits) < 3 and not running.done():
                time.sleep(0.01)
            try:
                found = work()
                time.sleep(0.2)
            finally:
                ended.set()
            running.result()
        assert self.store.snapshot(trunk.name).count("other/x") == 10 * len(waits)
        self.figures.setdefault(figure, []).append(max(waits[3:]))
        return found

    def assert_gone(self, branch, commit, column, count):
        assert commit.removed == count, commit
        assert column not in self.store.snapshot(branch.name).schema.names


def operation(work):
    OPERATIONS[work.__name__] = work
    return work


@operation
def subset_of_ids(bench):
    numbers = RANDOM.choice(bench.rows, 100, replace=False)
    bench.subset("subset of 100 ids", f"id in {ids(numbers).to_pylist()}", numbers)


@operation
def subset_of_a_speaker(bench):
    for figure in "subset of 200 rows", "the same, after a count":
        speaker = int(RANDOM.integers(bench.rows // SPEAKER_ROWS))
        if "count" in figure:  # The store keeps the filter's answer, so this leaves the subset's own cost.
            assert bench.store.snapshot("base").count(where=f"speaker == {speaker}") == SPEAKER_ROWS
        bench.subset(figure, f"speaker == {speaker}", np.arange(SPEAKER_ROWS) + speaker * SPEAKER_ROWS)


@operation
def large_subsets(bench):
    for figure, bound in ("subset of 1%", 10_000), ("subset of 90%", 900_000):
        bound += int(RANDOM.integers(1000))
        numbers = np.flatnonzero(key("snr", "b", np.arange(bench.rows)) < bound)
        bench.subset(figure, f"field('snr/b') < {bound}", numbers)


@operation
def revert(bench):
    trunk, merged = bench.with_bad_key()
    bench.assert_gone(trunk, bench.revert("revert", merged, trunk), "bad/x", bench.rows)


@operation
def revert_after_removals(bench):
    """The key's segments then have values for rows that are gone."""
    trunk, merged = bench.with_bad_key()
    trunk.remove(ids(RANDOM.choice(bench.rows, WITHDRAWN_ROWS, replace=False)).to_pylist())
    bench.assert_gone(trunk, bench.revert("revert after removals", merged, trunk), "bad/x", bench.rows)


@operation
def detach(bench):
    work, trunk = bench.fork(), bench.fork()
    bench.assert_gone(work, bench.detach("detach", work, "bad"), "bad/x", bench.rows)
    trunk.import_rows(rows(np.arange(bench.rows, bench.rows + 10)))
    bench.assert_gone(trunk, bench.merge("merge of that detach", work.name, trunk), "bad/x", bench.rows)


@operation
def detach_scattered(bench):
    work = bench.fork()
    bench.assert_gone(
        work, bench.detach("detach of two scattered keys", work, "diar"), "diar/a", 2 * bench.rows
    )


@operation
def revert_beside_jobs(bench):
    trunk, merged = bench.with_bad_key()
    work = partial(bench.revert, "revert beside jobs", merged, trunk)
    bench.beside_jobs("slowest job beside a revert", trunk, work)
    assert "bad/x" not in bench.store.snapshot(trunk.name).schema.names


@operation
def detach_beside_jobs(bench):
    trunk = bench.fork()
    work = partial(bench.detach, "detach beside jobs", trunk, "diar")
    bench.beside_jobs("slowest job beside a detach", trunk, work)
    assert "diar/a" not in bench.store.snapshot(trunk.name).schema.names


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("store")
    parser.add_argument("verb", choices=["load", "age", "time"])
    parser.add_argument("words", nargs="*")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--command", action="store_true")
    options = parser.parse_intermixed_args()
    store = hedgerow.connect(options.store, timeout=600)
    if options.verb != "time":
        return {"load": load, "age": age}[options.verb](
            store, options.store, int(options.words[0]), options.seed
        )
    bench = Bench(store, options.store, options.command)
    has_keys = "before" in store.pins()
    for name in options.words or (OPERATIONS if has_keys else ["subset_of_ids"]):
        for _ in range(options.repeats):
            OPERATIONS[name](bench)
        while bench.branches:
            store.delete_branch(bench.branches.pop(), force=True)
        for figure, seconds in bench.figures.items():
            runs = json.dumps([round(each, 3) for each in seconds])
            print(f"{figure}: {statistics.median(seconds):.3f} s, of {runs}", flush=True)
        bench.figures.clear()


if __name__ == "__main__":
    main()
