"""One worker. `fn` runs in the caller's thread, while other threads read the next batch and save the last."""

import pickle
import signal
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager
from time import monotonic
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3

from hedgerow import values
from hedgerow.api.report import EnrichmentReport
from hedgerow.client.enrich.compute import Computed, Computer
from hedgerow.client.enrich.link import Link
from hedgerow.client.enrich.order import Order
from hedgerow.client.op_ids import signed
from hedgerow.client.session import Session
from hedgerow.client.snapshot import Snapshot
from hedgerow.enrich import protocol
from hedgerow.enrich.protocol import ADDRESS, READ_AT, READY, SIZE, Batch, Done, Job, Samples, Scope, Survey
from hedgerow.errors import EnrichmentFailed, InvalidInput, NotFound
from hedgerow.format.claims import I64
from hedgerow.service import messages, wire
from hedgerow.util.threads import Pool

_CHUNK_ROWS = 4096
"""A survey reports its finds in lots of about this many, which the coordinator cuts into batches."""
_WORTH_OVERLAPPING = 4
"""If saving takes this many times as long as `fn`, computing ahead gains little, and only risks more work."""
_MOST_REPEATS = 3
"""A sample whose inputs change under one worker more often than this is left for a later run."""
_LISTED = 10
_REPLACED = "fn failed on a row that has since been replaced"


class _Reading(NamedTuple):
    """What `fn` was given. Workers that share a run may differ in their columns."""

    commit: str
    columns: tuple[str, ...]


class _Loaded(NamedTuple):
    task: int
    rows: pa.Table
    addresses: I64
    gaps: int
    reading: _Reading


def enrich(session: Session, order: Order) -> EnrichmentReport:
    keys = tuple(sorted(order.keys))
    start = session.call(protocol.GetScope(order.trunk, order.producer, keys))
    if not start.gaps:
        return EnrichmentReport(0, 0)
    where = blake3(pickle.dumps(order.filter.expression)).digest(16) if order.filter else b""
    snapshot = Snapshot(session, start.commit)
    job = Job(order.trunk, start.line, order.producer, keys, where, order.input_keys(snapshot))
    return _Worker(snapshot, order, job, start).run()


class _Worker:
    def __init__(self, snapshot: Snapshot, order: Order, job: Job, start: Scope) -> None:
        self._session = snapshot.session
        self._schema = snapshot.schema
        self._order = order
        self._job = job
        self._columns = order.input_columns(snapshot)
        self._filter = order.filter
        if self._filter:
            self._filter.check(snapshot.schema)
        self._link = Link(snapshot.session, job, start, order.batch_size)
        self._computer = Computer(order.fn, job.keys)
        self._computed = 0
        self._committed: list[int] = [0, 0]
        """By the thread that saves this worker's results, and by the one that saves those of dead workers."""
        self._save_seconds = 0.0
        self._repeats = Counter[str]()

    def run(self) -> EnrichmentReport:
        with _stopping_on_sigterm(self._stop), self._link, Pool(2, "hedgerow-enrich") as pool:
            try:
                self._work(pool)
            finally:
                self._link.stop()
        verdict = self._link.verdict
        report = EnrichmentReport(self._computed, sum(self._committed), verdict.skipped if verdict else 0)
        self._raise_failures(report)
        return report

    def _stop(self) -> None:
        self._computer.stopping = True
        threading.Thread(target=self._link.stop).start()  # The interrupted code may hold the link's lock.

    def _work(self, pool: Pool) -> None:
        upcoming = pool.submit(self._load)
        saving: Future[None] | None = None
        while not self._computer.broken and (loaded := upcoming.result()) and not self._computer.stopping:
            upcoming = pool.submit(self._load)
            began = monotonic()
            computed = self._computer.compute(loaded.rows)
            fn_seconds = monotonic() - began
            if saving:
                saving.result()
            overlap = self._save_seconds < _WORTH_OVERLAPPING * fn_seconds
            result = _joined(computed.parts)
            self._computed += len(result)
            saving = pool.submit(self._save, loaded, computed, result)
            # The next batch starts only once this result would survive us, so a death costs one batch.
            safe = [saving]
            if overlap and 0 < result.nbytes <= protocol.MAX_DEPOSIT_BYTES:
                safe.append(self._link.deposit(loaded.task, bytes(wire.encode(loaded.reading, result))))
            wait(safe, return_when=FIRST_COMPLETED)
        if saving:
            saving.result()

    def _load(self) -> _Loaded | None:
        """The next rows for `fn`. Tasks that do not need it are done on the way."""
        while task := self._link.take(elsewhere=bool(self._computer.streak)):
            if isinstance(task, Survey):
                self._link.finish(self._survey(task))
            elif loaded := self._read(task):
                return loaded
            else:
                self._link.finish(Done(task.id))
        return None

    def _survey(self, survey: Survey) -> Done:
        order = self._order
        tested = self._filter.columns if self._filter else []
        gaps, found = self._session.exchange(protocol.FindGaps(self._job, survey, tested, self._columns))
        if not gaps or found is None:
            return Done(survey.id)
        wanted = self._filter.mask(self._select(found, tested)) if self._filter else np.ones(len(found), bool)
        ready = found[READY].to_numpy()
        addresses, sizes = (found[name].to_numpy()[wanted & ready] for name in (ADDRESS, SIZE))
        lot = order.batch_size * max(1, _CHUNK_ROWS // order.batch_size)
        todo = list(map(Samples.of, _cut(addresses, sizes, lot, order.batch_bytes)))
        return Done(survey.id, todo, gaps, skipped=int(np.count_nonzero(wanted & ~ready)))

    def _read(self, batch: Batch) -> _Loaded | None:
        if batch.deposit:
            reading, result = wire.decode(batch.deposit, _Reading)
            assert result is not None
            added, is_whole = self._fill(result, reading)
            self._committed[1] += added // len(self._job.keys)
            if is_whole and len(result) == batch.samples.count:
                return None
        return self._read_gaps(batch.id, batch.samples)

    def _read_gaps(self, task: int, samples: Samples) -> _Loaded | None:
        gaps, rows = self._session.exchange(protocol.ReadGaps(self._job, samples, self._columns))
        assert rows is not None
        if not gaps:
            return None
        reading = _Reading(rows.schema.metadata[READ_AT].decode(), tuple(self._columns))
        return _Loaded(task, self._select(rows, self._columns), rows[ADDRESS].to_numpy(), gaps, reading)

    def _select(self, rows: pa.Table, names: list[str]) -> pa.Table:
        """A column that has left the trunk since the start reads as null."""
        for name in set(names) - set(rows.column_names):
            rows = rows.append_column(name, pa.nulls(len(rows), self._schema.field(name).type))
        return rows.select(names).replace_schema_metadata()

    def _save(self, loaded: _Loaded, computed: Computed, result: pa.Table) -> None:
        todo = [loaded.addresses[sorted(computed.untried)]]
        try:
            if len(result):
                began = monotonic()
                added, is_whole = self._fill(result, loaded.reading)
                self._committed[0] += min(len(result), round(added * len(loaded.rows) / loaded.gaps))
                self._save_seconds = monotonic() - began
                if not is_whole:
                    todo.append(self._with_new_inputs(loaded, result["id"]))
        except BaseException as error:
            self._link.stop(error)
            raise
        failed = {int(loaded.addresses[position]): reason for position, reason in computed.failed.items()}
        self._link.finish(Done(loaded.task, list(map(Samples.of, filter(len, todo))), failed=failed))

    def _fill(self, result: pa.Table, reading: _Reading) -> tuple[int, bool]:
        """How many values were added, and whether none was dropped as outdated."""
        request = messages.Attach(self._job.trunk, self._job.producer, "fill", *reading, **signed(None))
        commit = self._session.operate(request, result)
        return commit.added, commit.added + commit.unchanged == len(result) * len(self._job.keys)

    def _with_new_inputs(self, loaded: _Loaded, ids: pa.ChunkedArray) -> I64:
        """Those of these samples that are still missing, and now have other inputs. They are computed again."""
        read = pc.is_in(loaded.rows["id"], ids.combine_chunks()).to_numpy()
        try:
            now = self._read_gaps(loaded.task, Samples.of(loaded.addresses[read]))
        except NotFound:  # The branch was deleted.
            now = None
        if now is None:
            return loaded.addresses[:0]
        then = loaded.rows.take(pc.index_in(now.rows["id"], loaded.rows["id"].combine_chunks()))
        differs = [values.differ(*map(values.canonical, (then[c], now.rows[c]))) for c in self._columns]
        at = np.flatnonzero(np.logical_or.reduce(differs))
        self._repeats.update(changed := now.rows["id"].take(at).to_pylist())
        again: I64 = now.addresses[at[[self._repeats[each] <= _MOST_REPEATS for each in changed]]]
        return again

    def _raise_failures(self, report: EnrichmentReport) -> None:
        computer, verdict = self._computer, self._link.verdict
        if computer.broken:
            failures, total = computer.streak, len(computer.streak)
            summary = f"stopped early, because fn failed on all of the last {total} samples"
        elif verdict and verdict.failed:
            samples = Samples.of(np.array(sorted(verdict.reasons)))
            rows = self._session.fetch(protocol.ReadGaps(self._job, samples, ["id"]))
            failures = {row["id"]: verdict.reasons.get(row[ADDRESS], _REPLACED) for row in rows.to_pylist()}
            total = verdict.failed - len(verdict.reasons) + len(failures)
            summary = f"fn failed on {total:,} of the samples, which stay missing"
        else:
            return
        if total:
            listed = [f"{sample!r} ({reason})" for sample, reason in list(failures.items())[:_LISTED]]
            message = f"{summary}: {', '.join(listed)}{', ...' * (total > len(listed))}"
            raise EnrichmentFailed(message, total, failures, report) from computer.last_error


def _cut(addresses: I64, sizes: I64, max_rows: int, max_bytes: int) -> Iterator[I64]:
    """Divide addresses into lots within both limits. A sample over `max_bytes` goes alone."""
    ends, start = np.cumsum(sizes), 0
    while start < len(addresses):
        fitting = int(np.searchsorted(ends, ends[start] - sizes[start] + max_bytes, "right"))
        stop = min(max(fitting, start + 1), start + max_rows)
        yield addresses[start:stop]
        start = stop


def _joined(parts: list[pa.Table]) -> pa.Table:
    try:
        return pa.concat_tables(parts, promote_options="permissive") if parts else pa.table({})
    except pa.ArrowException as error:
        raise InvalidInput(f"fn returned different types for parts of one batch: {error}") from None


@contextmanager
def _stopping_on_sigterm(stop: Callable[[], None]) -> Iterator[None]:
    """SIGTERM calls `stop`, and exits after the block, so that the caller never takes the run for complete."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    received = []

    def on_sigterm(*arguments: Any) -> None:
        received.append(arguments)
        stop()

    previous = signal.signal(signal.SIGTERM, on_sigterm)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL if previous is None else previous)
    if received:
        if callable(previous):
            previous(*received[0])
        raise SystemExit(128 + signal.SIGTERM)
