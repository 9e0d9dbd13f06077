"""What the rows of overlap.py share: checkable data, client processes, and scales. Only the public API."""

import binascii
import contextlib
import multiprocessing
import os
import secrets
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np
import pyarrow as pa

import hedgerow

PRODUCER, KEY, COLUMN = "p", "v", "p/v"
SETUP_THREADS = 4
COPIES = 3
RECOUNT_SECONDS = 6
"""A node counts its objects in the background, at least every 5 s."""


def expect(what, got, wanted):
    if got != wanted:
        raise SystemExit(f"WRONG ANSWER: {what}: got {got}, expected {wanted}")


def counts(commit):
    return commit.added, commit.unchanged


def timed(call, *arguments, **options):
    began = time.monotonic()
    answer = call(*arguments, **options)
    return time.monotonic() - began, answer


def typical(call, repeats=7):
    return statistics.median(timed(call)[0] for _ in range(repeats))


def fresh_name():
    return f"overlap/{secrets.token_hex(8)}"


@dataclass(frozen=True)
class Trunk:
    """A branch, and the samples that belong on it, by number. No two trunks share an id."""

    name: str
    salt: int

    @classmethod
    def create(cls, store):
        trunk = cls(fresh_name(), secrets.randbits(63))
        store.create_branch(trunk.name)
        return trunk

    def ids(self, numbers):
        """32 hex digits, in no order."""
        words = np.empty((len(numbers), 2), ">u8")
        words[:, 0] = (np.asarray(numbers).astype(np.uint64) + self.salt) * 0x9E3779B97F4A7C15
        words[:, 1] = (words[:, 0] ^ (words[:, 0] >> 29)) * 0xBF58476D1CE4E5B9
        buffers = np.arange(len(words) + 1, dtype=np.int32) * 32, binascii.hexlify(words.tobytes())
        return pa.StringArray.from_buffers(len(words), *map(pa.py_buffer, buffers))

    def table(self, numbers, version=None):
        """Rows, or with a `version`, values of the key."""
        ids = self.ids(numbers)
        if version is None:
            return pa.table({"id": ids, "payload": ids.cast(pa.binary()), "number": numbers})
        return pa.table({"id": ids, KEY: value_of(np.asarray(numbers), version)})

    def check(self, store, numbers, versions=None):
        """The trunk must hold just these rows, each once. `versions` are the key's: one, or one for each."""
        got = store.snapshot(self.name).scan()
        found, values = [], []
        for batch in got:
            found.append(batch["number"].to_numpy())
            rows = self.table(found[-1])
            expect("the rows' cells", batch.select(rows.column_names).equals(rows.to_batches()[0]), True)
            if versions is not None:
                values.append(batch[COLUMN].to_numpy(zero_copy_only=False))
        order, wanted = np.argsort(np.concatenate(found)), np.argsort(numbers)
        expect("the rows held", np.array_equal(np.concatenate(found)[order], numbers[wanted]), True)
        if versions is not None:
            same = np.array_equal(np.concatenate(values)[order], value_of(numbers, versions)[wanted], True)
            expect("the values held", same, True)


def value_of(numbers, version):
    """Floats that do not compress. The version NaN stands for no value."""
    return np.sqrt(numbers + 2.0) + version


def write(branch, table, replace=False, op_id=None):
    if KEY in table.column_names:
        return branch.attach(PRODUCER, table, replace=replace, op_id=op_id)
    return branch.import_rows(table, op_id=op_id)


def patiently(call, *arguments, **options):
    """Resubmits, as a job would, whenever the client's timeout passes. The report counts those."""
    op_id = fresh_name()
    while True:
        try:
            return call(*arguments, **options, op_id=op_id)
        except hedgerow.Unavailable:
            with _timeouts.get_lock():
                _timeouts.value += 1


def stage(store, source, table, replace=False):
    """Writes to a new branch, and returns its name."""
    branch = patiently(store.create_branch, name := fresh_name(), source=source)
    patiently(write, branch, table, replace)
    return name


def cycle(store, trunk, table, source=None):
    """Returns how long the merge took, and its counts."""
    name = stage(store, source or trunk.name, table)
    seconds, commit = timed(patiently, store.merge, name, into=trunk.name)
    patiently(store.delete_branch, name)
    return seconds, counts(commit)


class Rig:
    """A store, and client processes that run tasks on it. A task's first argument is its process's store."""

    def __init__(self, target, processes, batch_rows, seconds):
        self.target, self.processes, self.batch_rows, self.seconds = target, processes, batch_rows, seconds
        context = multiprocessing.get_context("spawn")
        self._stop, self.timeouts = context.Event(), context.Value("q")
        shared = target, context.Barrier(processes), self._stop, self.timeouts
        self.store = _join(*shared)
        self._pool = ProcessPoolExecutor(processes, context, _join, shared)

    def close(self):
        self._stop.set()
        self._pool.shutdown(cancel_futures=True)

    def batch(self, number):
        return np.arange(number * self.batch_rows, (number + 1) * self.batch_rows)

    def each(self, task, arguments):
        """Untimed work, a few at a time. The results are in the order of the arguments."""
        return self._gather(self._share(_each, task, arguments))

    def at_once(self, prepare, arguments):
        """`prepare` returns a call. All calls start together, each in a thread. Returns seconds and results."""
        results = self._gather(self._share(_at_once, prepare, arguments))
        began, ended, answers = zip(*results, strict=True)
        return max(ended) - min(began), answers

    @contextlib.contextmanager
    def beside(self, step, arguments):
        """Workers repeat `step` during the block. The list then holds each one's start, end and result."""
        self._stop.clear()
        self.at_once(_idle, [()] * self.processes)
        futures, steps = self._share(_repeat, step, arguments), []
        try:
            yield steps
        finally:
            self._stop.set()
            steps += [each for worker in self._gather(futures) for each in worker]

    def stored(self, lag=RECOUNT_SECONDS):
        """The bytes in one copy of the store."""
        if self.store.status()["nodes"]:
            time.sleep(lag)
            nodes = self.store.status()["nodes"]
            return sum(node["stored_bytes"] or 0 for node in nodes) / min(COPIES, len(nodes))
        total = 0
        for folder, _, names in os.walk(self.target):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    # SQLite's write-ahead log is a buffer of a fixed size.
                    total += 0 if name.endswith("-wal") else os.stat(f"{folder}/{name}").st_size
        return total

    @contextlib.contextmanager
    def watching_memory(self):
        """The list gets the memory of every node, twice a second."""
        readings, done = [], threading.Event()

        def watch():
            while not done.wait(0.5):
                with contextlib.suppress(hedgerow.Unavailable):
                    readings.extend(node["rss_bytes"] or 0 for node in self.store.status()["nodes"])

        with ThreadPoolExecutor(1) as thread:
            watcher = thread.submit(watch)
            try:
                yield readings
            finally:
                done.set()
        watcher.result()

    def _share(self, how, task, arguments):
        return [self._pool.submit(how, task, arguments[n :: self.processes]) for n in range(self.processes)]

    def _gather(self, futures):
        parts = [future.result() for future in futures]
        return [parts[n % len(parts)][n // len(parts)] for n in range(sum(map(len, parts)))]


def _join(target, barrier, stop, timeouts):
    global _store, _barrier, _stop, _timeouts
    threading.stack_size(1 << 20)
    _store, _barrier, _stop, _timeouts = hedgerow.connect(target), barrier, stop, timeouts
    return _store


def _idle(store):
    return store.pins


def _each(task, arguments):
    with ThreadPoolExecutor(SETUP_THREADS) as threads:
        return list(threads.map(lambda each: task(_store, *each), arguments))


def _at_once(prepare, arguments):
    go = threading.Event()

    def run(call):
        go.wait()
        began, answer = time.monotonic(), call()
        return began, time.monotonic(), answer

    with ThreadPoolExecutor(max(1, len(arguments))) as threads:
        try:
            running = [threads.submit(run, prepare(_store, *each)) for each in arguments]
        finally:
            _barrier.wait()
            go.set()
    return [each.result() for each in running]


def _repeat(step, arguments):
    def prepare(store, *each):
        return partial(loop, partial(step, store, *each))

    def loop(call):
        steps = []
        while not _stop.is_set():
            began, answer = time.monotonic(), call()
            steps.append((began, time.monotonic(), answer))
        return steps

    return [steps for _, _, steps in _at_once(prepare, arguments)]
