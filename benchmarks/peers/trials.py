"""The measurements. Each runs in fresh processes, so that no store warms or burdens another."""

import itertools
import multiprocessing
import random
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from benchmarks.peers.peer import PRODUCERS, Peer, make
from hedgerow.bench.data import KEY, Corpus, Ids, Producer, count_from, seed_of

BATCH_ROWS = 10_000
LOAD_ROWS = 250_000
MIX = (None, PRODUCERS[0], None, PRODUCERS[1])
"""The producer of each job in turn. None imports rows."""
MOST_JOBS = 1_000_000
READ_SECONDS = 1.0
DRAIN_SECONDS = 2.5
START_SECONDS = 120.0

SPAWN = multiprocessing.get_context("spawn")


@dataclass(frozen=True)
class Case:
    name: str
    ids: Ids
    rows: int
    folder: Path

    @property
    def corpus(self) -> Corpus:
        return Corpus(seed_of("peers"), self.ids, payload_bytes=32)

    def peer(self) -> Peer:
        return make(self.name, self.folder)


@dataclass(frozen=True)
class Reads:
    scanned_per_second: float
    get_one_ms: float
    get_thousand_ms: float


@dataclass(frozen=True)
class Writes:
    writers: int
    per_second: float
    p99_ms: float


def load(case: Case) -> None:
    case.folder.mkdir()
    firsts = range(0, case.rows, LOAD_ROWS)
    peer = case.peer()
    with peer.serving():
        peer.load(case.corpus.rows(count_from(n, min(LOAD_ROWS, case.rows - n))) for n in firsts)


def read(case: Case) -> Reads:
    """Warm figures: the better of two scans, and the median of gets that each ask for other ids."""
    peer, draws = case.peer(), np.random.default_rng(0)
    peer.open()

    def scan() -> float:
        began, rows = time.perf_counter(), 0
        for size in peer.scan():
            rows += size
            if time.perf_counter() > began + READ_SECONDS:
                break
        else:
            _require(rows == case.rows, f"a scan gave {rows} rows")
        return rows / (time.perf_counter() - began)

    def get(count: int) -> float:
        seconds: list[float] = []
        while len(seconds) < 3 or (sum(seconds) < READ_SECONDS / 2 and len(seconds) < 500):
            ids = case.corpus.ids(draws.choice(case.rows, count, replace=False).astype(np.uint64)).to_pylist()
            began = time.perf_counter()
            found = peer.get(ids)
            seconds.append(time.perf_counter() - began)
            _require(found == count, f"a get of {count} ids found {found}")
        return 1e3 * statistics.median(seconds)

    scanned, thousand = max(scan(), scan()), get(1000)
    return Reads(scanned, get(1), thousand)


class Ledger:
    """When each job began and ended, shared by the writers of all of a case's trials."""

    def __init__(self) -> None:
        self.taken = SPAWN.RawValue("q")
        self.began = SPAWN.RawArray("d", MOST_JOBS)
        self.ended = SPAWN.RawArray("d", MOST_JOBS)


def write(case: Case, ledger: Ledger, writers: int, seconds: float) -> Writes:
    """Writers run jobs back to back. Any that are still stuck soon after the end are killed."""
    first, barrier = ledger.taken.value, SPAWN.Barrier(writers + 1)
    arguments = case, ledger, SPAWN.Lock(), barrier, seconds
    threads = [writers] if case.peer().one_process else [1] * writers
    processes = [SPAWN.Process(target=_writers, args=(count, *arguments)) for count in threads]
    try:
        for process in processes:
            process.start()
        barrier.wait(START_SECONDS)
        start = time.monotonic()
        for process in processes:
            process.join(max(0.0, start + seconds + DRAIN_SECONDS - time.monotonic()))
        _require(not any(process.exitcode for process in processes), "a writer failed")
    finally:
        for process in processes:
            if process.is_alive():
                process.kill()
                process.join()
    began, ended = (np.array(times[first : ledger.taken.value]) for times in (ledger.began, ledger.ended))
    rate = ((ended > 0) & (ended <= start + seconds)).sum() / seconds
    if ended.all():  # A slow store is not charged for the part of a write that it did in the window.
        rate = max(rate, len(ended) / (ended.max() - start))
    delays = np.where(ended > 0, ended, start + seconds + DRAIN_SECONDS) - began
    return Writes(writers, float(rate), 1e3 * float(np.percentile(delays, 99, method="higher")))


def _writers(count: int, *arguments: Any) -> None:
    with ThreadPoolExecutor(count) as threads:
        for writer in [threads.submit(_writer, *arguments) for _ in range(count)]:
            writer.result()


def _writer(case: Case, ledger: Ledger, lock: Any, barrier: Barrier, seconds: float) -> None:
    peer = case.peer()
    peer.open()
    producers = {
        name: Producer(name, name == "scattered", case.rows // BATCH_ROWS, BATCH_ROWS) for name in PRODUCERS
    }
    case.corpus.rows(count_from(0, 1))
    barrier.wait()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with lock:
            job = ledger.taken.value
            ledger.taken.value += 1
        if name := MIX[job % len(MIX)]:
            version, slot = divmod(job // len(MIX), producers[name].blocks)
            numbers = producers[name].numbers(slot)
            table = pa.table({"id": case.corpus.ids(numbers), KEY: producers[name].values(numbers)})
            commit = partial(peer.attach, name, version, table)
        else:
            table = case.corpus.rows(count_from(case.rows + job * BATCH_ROWS, BATCH_ROWS))
            commit = partial(peer.import_rows, table)
        ledger.began[job] = time.monotonic()
        _retry(peer, commit)
        ledger.ended[job] = time.monotonic()


def _retry(peer: Peer, commit: Callable[[], None]) -> None:
    for attempt in itertools.count():
        try:
            return commit()
        except Exception as error:
            if not peer.lost_a_race(error):
                raise
            time.sleep(random.uniform(0, 0.02 * 2 ** min(attempt, 5)))


def count(case: Case) -> tuple[int, int]:
    peer = case.peer()
    peer.open()
    return peer.counts()


def check(case: Case, ledger: Ledger, rows: int, values: int) -> None:
    """Every acknowledged job must be there. A job whose writer was killed may be, whole."""
    jobs = np.arange(ledger.taken.value)
    acknowledged = np.array(ledger.ended[: len(jobs)]) > 0
    imports = np.array([producer is None for producer in MIX])[jobs % len(MIX)]
    first_versions = ~imports & (jobs // len(MIX) < case.rows // BATCH_ROWS)
    for what, got, chosen in (("new rows", rows - case.rows, imports), ("values", values, first_versions)):
        least, most = (chosen & acknowledged).sum() * BATCH_ROWS, chosen.sum() * BATCH_ROWS
        _require(got in range(least, most + 1, BATCH_ROWS), f"{got} {what}, not {least} to {most}")


def _require(condition: bool, problem: str) -> None:
    if not condition:
        raise RuntimeError(problem)
