"""Runs the jobs that a store lacks, round by round, and then compares its trunk with the history."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow import Store
from hedgerow.bench.ageing.history import FIRST_BATCHES, History, Job, batches_before, history_of, rounds
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.data import Words, count_from
from hedgerow.bench.pool import say, start_processes, tick
from hedgerow.bench.settings import BenchError, Settings

_SHARD_ROWS = 1 << 18
_WORKERS = 64


class Aged(msgspec.Struct, frozen=True):
    trunk: str
    pin: str
    jobs: int
    new_jobs: int
    seconds: float
    rows: int
    keys: int
    rows_checked: int

    def __str__(self) -> str:
        return (
            f"{self.trunk} has had {self.jobs:,} jobs, the last {self.new_jobs:,} in {self.seconds:,.0f} s.\n"
            f"It has {self.rows:,} rows and {self.keys} keys. Every cell of {self.rows_checked:,} rows is right."
        )


def age(connect: Callable[[], Store], settings: Settings) -> Aged:
    store, history = connect(), history_of(settings)
    done = _prepare(store, history)
    with start_processes(connect, settings) as processes:
        began = time.monotonic()
        for whole in rounds(settings.age):
            if jobs := range(max(whole.start, done), whole.stop):
                shares = np.array_split(np.array(jobs), settings.processes)
                processes.run("jobs", _run_jobs, [(share.tolist(),) for share in shares])
                name = history.pin(jobs.stop)
                pin = persist(partial(store.pin, history.trunk, name, op_id=name))
                expect(f"the rows of {name}", pin.count(), batches_before(jobs.stop) * settings.batch_rows)
                say(f"{jobs.stop:,} jobs have ended")
        seconds = time.monotonic() - began
        count = -(-history.rows // _SHARD_ROWS)
        chosen = np.random.default_rng().permutation(count)[: int(np.ceil(count * settings.check_fraction))]
        found = processes.run("shards", _check_shard, [(shard, count) for shard in chosen.tolist()])
    numbers = np.concatenate([count_from(0, 0), *found])
    expect("distinct imported rows", len(np.unique(numbers[numbers < history.rows])), len(numbers))
    where, size = (history.trunk, history.pin(settings.age)), (history.rows, len(history.enrichments))
    return Aged(*where, settings.age, settings.age - done, seconds, *size, len(numbers))


def _prepare(store: Store, history: History) -> int:
    """Returns how many jobs are known to have ended."""
    trunk = persist(partial(store.create_branch, history.trunk, op_id=history.trunk))
    first = history.corpus.rows(count_from(0, FIRST_BATCHES * history.settings.batch_rows))
    persist(partial(trunk.import_rows, first, op_id=f"{history.trunk}/first"))
    prefix, pins = history.pin(""), persist(lambda: list(store.pins()))
    done = max((int(pin.removeprefix(prefix)) for pin in pins if pin.startswith(prefix)), default=0)
    if done > history.settings.age:
        raise BenchError(f"{history.trunk} has had {done:,} jobs already")
    return done


def _run_jobs(store: Store, settings: Settings, jobs: list[int]) -> None:
    history = history_of(settings)
    with ThreadPoolExecutor(-(-(settings.saturate or _WORKERS) // settings.processes)) as pool:
        for _ in pool.map(lambda job: Job(store, history, job).run(), jobs):
            tick()


def _check_shard(store: Store, settings: Settings, shard: int, count: int) -> Words:
    """Returns the numbers of its rows."""
    history = history_of(settings)
    found = persist(lambda: store.snapshot(history.pin(settings.age)).scan(shard=(shard, count)).read_all())
    if abs(len(found) - history.rows / count) >= 1:
        raise WrongAnswer(f"shard {shard} of {count} has {len(found):,} of {history.rows:,} rows")
    numbers = history.corpus.numbers(found["id"].combine_chunks())
    rows = history.corpus.rows(numbers)
    wanted = dict(zip(rows.column_names, rows.columns, strict=True))
    for producer, jobs in history.enrichments:
        is_absent = numbers >= producer.blocks * producer.batch_rows
        is_absent[~is_absent] = producer.places(numbers[~is_absent])[0] >= len(jobs)
        wanted[producer.column] = pa.chunked_array([pa.array(producer.values(numbers), mask=is_absent)])
    expect("the columns", sorted(found.column_names), sorted(wanted))
    if wrong := [name for name, column in wanted.items() if not found[name].cast(column.type).equals(column)]:
        raise WrongAnswer(f"shard {shard} of {count} has wrong cells in {', '.join(wrong)}")
    tick()
    return numbers
