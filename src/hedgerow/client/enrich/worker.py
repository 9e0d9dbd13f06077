"""One worker. `fn` runs in the caller's thread, while other threads read the next batches and commit the last.

A result is committed before `fn` gets the batch after next, so a death costs two batches. Without `overlap`, and after
a batch on which `fn` failed, it is committed at once.
"""

import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from itertools import chain, pairwise, repeat
from typing import Generic, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from blake3 import blake3
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.limits import is_key_column, key_column
from hedgerow.api.outcomes import Commit
from hedgerow.api.report import EnrichmentReport
from hedgerow.client import lineage
from hedgerow.client.enrich import compute
from hedgerow.client.enrich.compute import PROBES, Computed, Computer, copied
from hedgerow.client.enrich.leases import Leases
from hedgerow.client.enrich.order import Order
from hedgerow.client.enrich.sigterm import stopping_on_sigterm
from hedgerow.client.links.fetching import fetch, listed
from hedgerow.client.links.sources import Retries
from hedgerow.client.reading import questions
from hedgerow.client.session import Session, signed
from hedgerow.client.snapshot import Snapshot
from hedgerow.enrich import protocol
from hedgerow.enrich.protocol import ADDRESS, READY, SIZE, Done, Job, Samples, Scope, Survey
from hedgerow.errors import Conflict, EnrichmentFailed, InvalidInput, NotFound, SourceChanged, Unavailable
from hedgerow.filters.bits import are_narrow
from hedgerow.format.claims import I64, Mask
from hedgerow.format.payloads import LINK
from hedgerow.service import messages
from hedgerow.util.threads import Pool

T = TypeVar("T")
_CHUNK_ROWS = 4096
"""A survey reports its finds in lots of about this many, which the coordinator cuts into batches."""
_MOST_REPEATS = 3
"""A sample whose inputs change under one worker more often than this is left for a later run."""
_MOST_AHEAD = 3
_LISTED = 10
_REPLACED = "fn failed on a row that has since been replaced"


class _Reading(NamedTuple):
    """What `fn` was given, and what the filter read. Workers that share a run may differ in their columns."""

    commit: str
    columns: tuple[str, ...]
    tested: tuple[str, ...]
    """Those of the columns that only the filter read."""
    removals: int


class _Loaded(NamedTuple):
    task: int
    rows: pa.Table
    addresses: I64
    reading: _Reading
    left: list[I64]
    """Those of the task that were not read, since they did not fit."""
    skipped: int


def enrich(session: Session, order: Order) -> EnrichmentReport:
    keys = tuple(sorted(order.keys))
    start = session.call(protocol.GetScope(order.trunk, order.producer, keys))
    if not (start.gaps or _has_stale(session, start, order.producer, keys)):
        return EnrichmentReport(0, 0)
    where = blake3(order.filter.identity()).digest(16) if order.filter else b""
    snapshot = Snapshot(session, start.commit)
    job = Job(
        order.trunk, start.line, order.producer, keys, where, order.input_keys(snapshot, start.known_inputs)
    )
    return _Worker(snapshot, order, job, start).run()


def filled_by(session: Session, trunk: str, producer: str, keys: Sequence[str], op_id: str) -> int:
    """How many samples a worker's commit gave their keys, if it has landed."""
    if not isinstance(commit := session.call(messages.GetResult(op_id)), Commit):
        return 0
    return session.call(protocol.CountFilled(Job(trunk, "", producer, tuple(sorted(keys)), b""), commit.id))


def _has_stale(session: Session, scope: Scope, producer: str, keys: tuple[str, ...]) -> bool:
    return scope.may_be_stale and any(
        len(rows) for _, rows in questions.stale_pages(session, scope.commit, producer, keys, is_run=True)
    )


class _Worker:
    def __init__(self, snapshot: Snapshot, order: Order, job: Job, start: Scope) -> None:
        self._session = snapshot.session
        self._snapshot = snapshot
        self._order = order
        self._job = job
        self._columns = order.input_columns(snapshot, start.known_inputs)
        self._filter = order.filter
        if self._filter:
            self._filter.check(snapshot.schema)
        for key, theirs in self._stored_types(snapshot).items():
            if values.unify(ours := order.key_types.get(key, theirs), theirs) is None:
                raise InvalidInput(
                    f"types gives {ours} for {key!r}, whose values are {theirs}; detach them first"
                )
        self._tested = self._filter.columns if self._filter else []
        self._inputs = list(dict.fromkeys(self._columns + self._tested))
        self._stops = self._session.call(protocol.GetStops(job))
        self._suspect: I64 | None = None
        """The batch in which `fn` began to fail, if it has not worked since."""
        fn = order.make_fn()
        self._computer = Computer(
            lambda rows: compute.with_own_integers(fn(rows), order.key_types),
            job.keys,
            self._managed,
            self._stops,
            order.on_spoiled is not None,
        )
        self._link = Leases(snapshot.session, job, start, order.batch_size, order.life, self._computer)
        self._computed = self._committed = 0
        self._repeats = Counter[str]()
        self._taking = threading.Lock()

    def run(self) -> EnrichmentReport:
        with stopping_on_sigterm(self._stop), self._link, Pool(_MOST_AHEAD + 1, "hedgerow-enrich") as pool:
            try:
                self._work(pool)
            finally:
                self._link.stop()
        verdict = self._link.verdict
        report = EnrichmentReport(self._computed, self._committed, verdict.skipped if verdict else 0)
        with suppress(Unavailable, NotFound):
            self._note_end(bool(verdict) and not self._computer.broken)
        if self._link.has_ended_pass:
            self._check()
        self._raise_failures(report)
        return report

    def _note_end(self, has_tried_all: bool) -> None:
        """Only the command can replace a spoiled worker. A run may also end before enough have failed to stop it."""
        computer, notes = self._computer, list[str | None]([None] * has_tried_all)
        may_be_spoiled = len(computer.streak) > 1 and not (self._order.on_spoiled or computer.stopping)
        if (
            may_be_spoiled
            and self._suspect is not None
            and (computer.broken or not computer.works_on_a_success())
        ):
            notes += [*compute.among(self._stops) * has_tried_all, compute.note(self._suspect)]
        for each in notes:
            self._session.call(protocol.NoteStop(self._job, each))

    def _check(self) -> None:
        """Search for stale values once more. The store notes the result, so no later search goes over this run."""
        job = self._job
        with suppress(Unavailable, NotFound):
            if (end := self._session.call(protocol.GetScope(job.trunk, job.producer, job.keys))).may_be_stale:
                for _ in questions.stale_pages(
                    self._session, end.commit, job.producer, job.keys, is_run=True
                ):
                    pass

    def _stop(self) -> None:
        self._computer.stopping = True
        threading.Thread(target=self._link.stop).start()  # The interrupted code may hold the link's lock.

    def _work(self, pool: Pool) -> None:
        order, computer = self._order, self._computer
        batches = ReadAhead(pool, self._prepare, _MOST_AHEAD if order.overlap else 1)
        # It holds a batch first, so that each death which follows a proof narrows one down.
        if order.life.is_doubted and batches.wait() and computer.works_on_a_success():
            order.on_proof()
        saving: Future[None] | None = None
        while not computer.broken and (batch := batches.take()) and not computer.stopping:
            if saving and saving.done():
                saving.result()
            batches.go_on()
            (loaded, given, copy), batch = batch, None
            began = time.monotonic(), time.thread_time()
            computed = computer.compute(given, copy)
            overlaps = order.overlap and (self._session.is_remote or not _was_busy_since(*began))
            del given, copy
            result = compute.joined(
                self._job.producer, [compute.with_types(it, order.key_types) for it in computed.parts]
            )
            if computed.parts or self._suspect is None:
                self._suspect = loaded.addresses if computer.streak else None
            self._computed += len(result)
            order.progress(len(result), 0)
            if saving:
                saving.result()  # Signals land here, and not in it.
            saving = pool.submit(self._save, loaded, computed, result, not self._must_restart())
            if not overlaps or len(result) < len(loaded.rows) or self._must_restart():
                saving.result()
            if order.on_spoiled and computer.last_error and self._must_restart():
                order.on_spoiled(computer.last_error)
        if saving:
            saving.result()

    def _must_restart(self) -> bool:
        """The first batch may have spoiled `fn`. A successor tries an earlier success before any batch."""
        computer, order = self._computer, self._order
        is_open = computer.broken and not (computer.unproven_stop or order.life.is_doubted)
        return computer.seems_spoiled or (is_open and order.on_spoiled is not None)

    def _prepare(self) -> tuple[_Loaded, pa.Table, pa.Table | None] | None:
        """The next batch, the columns for `fn`, and with `overlap` a copy of those."""
        try:
            if not (loaded := self._load()):
                return None
        except BaseException as error:
            self._link.stop(error)  # Its lease will never end, and another thread may be waiting for that.
            raise
        given = loaded.rows.select(self._columns)
        return loaded, given, copied(given) if self._order.overlap else None

    def _take(self) -> protocol.Task | None:
        with self._taking:
            return self._link.take(elsewhere=self._is_in_doubt())

    def _load(self) -> _Loaded | None:
        """The next rows for `fn`. Tasks that do not need it are done on the way."""
        while task := self._take():
            if isinstance(outcome := self._computer.beside(partial(self._begin, task)), _Loaded):
                return outcome
            is_search = isinstance(task, Survey) and not task.recounts
            self._link.finish(compute.put_off(outcome, self._stops) if is_search else outcome)
        return None

    def _begin(self, task: protocol.Task) -> _Loaded | Done:
        if isinstance(task, Survey) and task.of_stale:
            return self._survey_stale(task)
        if isinstance(task, Survey):
            return self._recount(task) if task.recounts else self._survey(task)
        try:
            loaded = self._read_gaps(task.id, task.samples)
        except SourceChanged:
            return self._without_dead_links(task)
        if len(loaded.rows):
            return loaded
        return Done(task.id, list(map(Samples.of, loaded.left)), skipped=loaded.skipped)

    def _without_dead_links(self, batch: protocol.Batch) -> Done:
        """Those samples are left to other workers, and the rest are handed back."""
        request = protocol.ReadGaps(self._job, batch.samples, ["payload"], self._order.batch_bytes)
        gaps, found = self._session.exchange_links(request)
        assert found is not None
        dead = []
        if LINK in found.column_names:
            linked = found.filter(found[LINK].is_valid())
            clips = fetch(listed(linked[LINK]), Retries(self._session.timeout))
            fetched = zip(linked[ADDRESS].to_pylist(), clips, strict=True)
            dead = sorted(address for address, each in fetched if isinstance(each, SourceChanged))
        others = np.setdiff1d(found[ADDRESS].to_numpy(), dead)
        todo = [*([Samples.of(others)] if len(others) else []), *filter(None, [gaps.rest])]
        return Done(batch.id, todo, unread=Samples.of(np.array(dead)) if dead else None)

    def _is_in_doubt(self) -> bool:
        return bool(self._computer.streak) or (self._order.life.is_doubted and not self._computed)

    def _survey(self, survey: Survey) -> Done:
        order, gaps, skipped = self._order, 0, 0
        parts = [np.zeros((2, 0), np.int64)]
        for part in self._fitting(survey):
            more, found = self._session.exchange(
                protocol.FindGaps(self._job, part, self._tested, self._inputs)
            )
            if more and found is not None:
                wanted, unready = self._wanted(found)
                parts.append(np.stack([found[name].to_numpy()[wanted] for name in (ADDRESS, SIZE)]))
                gaps, skipped = gaps + more, skipped + unready
        addresses, sizes = np.hstack(parts)
        lot = order.batch_size * max(1, _CHUNK_ROWS // order.batch_size)
        todo = list(map(Samples.of, _cut(addresses, sizes, lot, order.batch_bytes, order.batch_size)))
        return Done(survey.id, todo, gaps, skipped=skipped)

    def _survey_stale(self, survey: Survey) -> Done:
        """The other surveys find the rows that also lack a key."""
        job = self._job
        page, found = self._session.exchange(
            protocol.FindStale(survey.commit, job.producer, job.keys, survey.start, may_note=True)
        )
        assert found is not None
        addresses = found[ADDRESS].filter(found[protocol.WHOLE]).to_numpy()
        todo = [Samples.of(addresses)] if len(addresses) else []
        if survey.recounts or self._filter:
            todo = [each for samples in todo for each in self._still_missing(samples)]
        return Done(survey.id, todo, rest=page.rest)

    def _recount(self, survey: Survey) -> Done:
        gaps, missing = 0, list[Samples]()
        for part in self._fitting(survey):
            more, found = self._session.exchange(protocol.FindGaps(self._job, part, self._tested, []))
            if more and found is not None:
                gaps, began = gaps + more, found[ADDRESS].to_numpy()[self._passing(found)]
                for start in range(0, len(began), protocol.MAX_BATCH_ROWS):
                    missing += self._still_missing(Samples.of(began[start : start + protocol.MAX_BATCH_ROWS]))
        return Done(survey.id, missing, gaps)

    def _still_missing(self, samples: Samples | None) -> Iterator[Samples]:
        while samples:
            request = protocol.ReadGaps(self._job, samples, self._tested, self._order.batch_bytes)
            gaps, found = self._session.exchange(request)
            assert found is not None
            if len(addresses := found[ADDRESS].to_numpy()[self._passing(found)]):
                yield Samples.of(addresses)
            samples = gaps.rest

    def _fitting(self, survey: Survey) -> Iterator[Survey]:
        """Its parts, in each of which the filter's columns fit a batch. They may hold audio or the like."""
        count = 1
        if not are_narrow(map(self._snapshot.schema.field, self._tested)):
            gaps, found = self._session.exchange(protocol.FindGaps(self._job, survey, [], self._tested))
            size_bytes = max(int(found[SIZE].to_numpy().sum()), 1) if gaps and found is not None else 0
            count = min(-(-size_bytes // self._order.batch_bytes), survey.stop - survey.start)
        if count == 1:
            yield survey
        elif count:
            bounds = (survey.start + (survey.stop - survey.start) * at // count for at in range(count + 1))
            for start, stop in pairwise(bounds):
                yield from self._fitting(replace(survey, start=start, stop=stop))

    def _wanted(self, found: pa.Table) -> tuple[Mask, int]:
        """Which pass the filter and have their inputs, and how many pass it and lack one."""
        passes, ready = self._passing(found), found[READY].to_numpy()
        return passes & ready, int(np.count_nonzero(passes & ~ready))

    def _passing(self, found: pa.Table) -> Mask:
        if self._filter and len(found):
            return self._filter.mask(self._select(found, self._tested))
        return np.ones(len(found), bool)

    def _read_gaps(self, task: int, samples: Samples) -> _Loaded:
        request = protocol.ReadGaps(self._job, samples, self._inputs, self._order.batch_bytes)
        gaps, found = self._session.exchange(request)
        assert found is not None
        wanted, skipped = self._wanted(found)
        rows = found if wanted.all() else found.filter(wanted)
        tested = tuple(name for name in self._tested if name not in self._columns)
        reading = _Reading(gaps.commit, tuple(self._inputs), tested, gaps.removals)
        left = [gaps.rest.addresses()] if gaps.rest else []
        return _Loaded(
            task, self._select(rows, self._inputs), rows[ADDRESS].to_numpy(), reading, left, skipped
        )

    def _managed(self) -> list[pa.Table]:
        """A few samples, each alone, whose values of the job's keys are there and fresh. Null is a value."""
        now = Snapshot.at(self._session, self._job.trunk)
        has_keys = all(now.count(key_column(self._job.producer, key)) for key in self._job.keys)
        for stop in range(now.count() * has_keys, 0, -protocol.MAX_BATCH_ROWS):
            window = Survey(0, now.id, max(stop - protocol.MAX_BATCH_ROWS, 0), stop, of_managed=True)
            for part in self._fitting(window):
                request = protocol.FindGaps(self._job, part, list({"id", *self._tested}), [])
                count, found = self._session.exchange(request)
                if count and found is not None and len(ids := found["id"].filter(self._wanted(found)[0])):
                    present = [name for name in self._columns if name in now.schema.names]
                    chosen = ids[:: -(-len(ids) // PROBES)].to_pylist()
                    return [self._select(now.get([id], present), self._columns) for id in chosen]
        return []

    def _select(self, rows: pa.Table, names: list[str]) -> pa.Table:
        """A column that has left the trunk since the start reads as null."""
        schema = self._snapshot.schema
        for name in set(names) - set(rows.column_names):
            type = schema.field(name).type if name in schema.names else pa.null()
            rows = rows.append_column(name, pa.nulls(len(rows), type))
        return rows.select(names).replace_schema_metadata()

    def _save(self, loaded: _Loaded, computed: Computed, result: pa.Table, ends_lease: bool) -> None:
        """A worker that must restart keeps the lease, so that its death counts against what is left of the batch."""
        try:
            done = self._commit(loaded, computed, result)
        except BaseException as error:
            self._link.stop(error)
            raise
        if ends_lease:
            self._link.finish(done)

    def _commit(self, loaded: _Loaded, computed: Computed, result: pa.Table) -> Done:
        todo, skipped = [loaded.addresses[sorted(computed.untried)], *loaded.left], loaded.skipped
        if len(result):
            filled, is_whole = self._fill(result, loaded.reading)
            self._committed += filled
            if not is_whole:
                again, dropped = self._computer.beside(partial(self._overtaken, loaded, result["id"]))
                todo, skipped = todo + again, skipped + dropped
        failed = {int(loaded.addresses[position]): reason for position, reason in computed.failed.items()}
        lots = list(map(Samples.of, filter(len, todo)))
        return Done(loaded.task, lots, failed=failed, skipped=skipped)

    def _fill(self, result: pa.Table, reading: _Reading) -> tuple[int, bool]:
        """How many samples got values, and whether none was dropped as outdated."""
        job, read = self._job, (reading.commit, reading.columns)
        function, signature = lineage.function_name(self._order.fn), signed(None, self._order.message)
        request = messages.Attach(
            job.trunk, job.producer, "fill", *read, job.line, reading.tested, function, **signature
        )
        self._order.on_commit(request.op_id)
        # An op id that is given as plain text may have had an earlier try, which a refusal then bars.
        tries = chain([request], repeat(replace(request, op_id=str(request.op_id))))
        beside = self._computer.beside
        try:
            commit = beside(lambda: self._session.operate(next(tries), result))
        except (InvalidInput, Conflict):  # Another worker may give a key its type at any moment.
            stored = self._stored_types(beside(partial(Snapshot.at, self._session, job.trunk)))
            if (retyped := compute.beside(job.producer, result, stored)).schema == result.schema:
                raise
            return self._fill(retyped, reading)
        offered, filled = len(result) * len(job.keys), commit.added // len(job.keys)
        # Some may have had one of the keys, or a stale value that was equal.
        if commit.added < offered and commit.added + commit.unchanged:
            filled = beside(partial(self._session.call, protocol.CountFilled(job, commit.id)))
        self._order.progress(0, filled)
        return filled, commit.added + commit.unchanged == offered

    def _stored_types(self, snapshot: Snapshot) -> dict[str, pa.DataType]:
        schema = snapshot.schema
        columns = {key: key_column(self._job.producer, key) for key in self._job.keys}
        return {key: schema.field(name).type for key, name in columns.items() if name in schema.names}

    def _overtaken(self, loaded: _Loaded, ids: pa.ChunkedArray) -> tuple[list[I64], int]:
        """Of these samples that are still missing, those to compute again, and how many wait for a later run.

        The first have another row or other inputs now, as all must have if nothing was undone. A sample whose key was
        detached is among the others.
        """
        read = pc.is_in(loaded.rows["id"], ids.combine_chunks()).to_numpy()
        try:
            now = self._read_gaps(loaded.task, Samples.of(loaded.addresses[read]))
        except NotFound:  # The branch was deleted.
            return [], 0
        if not len(now.rows):
            return now.left, now.skipped
        then = loaded.rows.take(pc.index_in(now.rows["id"], loaded.rows["id"].combine_chunks()))
        differs = ~np.isin(now.addresses, loaded.addresses) | (
            now.reading.removals == loaded.reading.removals
        )
        for name in self._inputs:
            old, new = values.canonical(then[name]), values.canonical(now.rows[name])
            differs |= values.differ(old, new, is_key_column(name))
        at = np.flatnonzero(differs)
        self._repeats.update(changed := now.rows["id"].take(at).to_pylist())
        again = now.addresses[at[[self._repeats[each] <= _MOST_REPEATS for each in changed]]]
        return [again, *now.left], now.skipped + len(now.rows) - len(again)

    def _raise_failures(self, report: EnrichmentReport) -> None:
        computer, verdict = self._computer, self._link.verdict
        if computer.broken:
            failures, total = computer.streak, len(computer.streak)
            summary = f"stopped early, because fn failed on all of the last {total} samples"
            if computer.unproven_stop:
                with suppress(Unavailable):
                    self._session.call(protocol.NoteStop(self._job, computer.unproven_stop))
                    summary += " (a rerun that fails in this way tries all the others)"
        elif verdict and verdict.failed:
            samples = Samples.of(np.array(sorted(verdict.reasons)))
            rows = self._session.fetch(protocol.ReadGaps(self._job, samples, ["id"]))
            rows = rows.filter(rows[READY])
            failures = {row["id"]: verdict.reasons.get(row[ADDRESS], _REPLACED) for row in rows.to_pylist()}
            if dead := [
                at for at in rows[ADDRESS].to_pylist() if verdict.reasons.get(at) == protocol.DEAD_LINK
            ]:
                self._read_gaps(0, Samples.of(np.array(dead[:1])))  # It raises, unless the source is back.
            total = verdict.failed - len(verdict.reasons) + len(failures)
            summary = f"fn failed on {total:,} of the samples, which stay missing"
        else:
            return
        if total:
            named = [f"{sample!r} ({reason})" for sample, reason in list(failures.items())[:_LISTED]]
            message = f"{summary}: {', '.join(named)}{', ...' * (total > len(named))}"
            raise EnrichmentFailed(message, total, failures, report) from computer.last_error


def _was_busy_since(wall: float, cpu: float) -> bool:
    """Whether this thread may have kept the interpreter from others.

    A folder's commit runs in this process. Behind such an `fn` it would crawl, while it holds up all other writers.
    """
    return time.thread_time() - cpu > max(sys.getswitchinterval(), (time.monotonic() - wall) / 3)


def _cut(addresses: I64, sizes: I64, max_rows: int, max_bytes: int, batch_size: int) -> Iterator[I64]:
    """Divide addresses into lots within both limits. A sample over `max_bytes` goes alone.

    A lot of several batches has only whole ones, since `fn` would finish a short one before the last was committed.
    """
    ends, start = np.cumsum(sizes), 0
    while start < len(addresses):
        fitting = int(np.searchsorted(ends, ends[start] - sizes[start] + max_bytes, "right"))
        stop = min(max(fitting, start + 1), start + max_rows)
        if stop - start > batch_size and stop < len(addresses):
            stop -= (stop - start) % batch_size
        yield addresses[start:stop]
        start = stop


# ------------------------------------------------------------------------------------------------------------
# The batches that a worker reads while `fn` works.


class ReadAhead(Generic[T]):
    """It reads one batch ahead, and one more each time that the caller has to wait, up to `most`.

    Each holds a lease, so a slow `fn`, which never waits, keeps no more work from other workers than it must.
    """

    def __init__(self, pool: Pool, load: Callable[[], T | None], most: int) -> None:
        """`load` gives None once there is no more work."""
        self._pool = pool
        self._load = load
        self._most = most
        self._loads = [pool.submit(load)]
        self._depth = 0

    def wait(self) -> T | None:
        """The batch that `take` will give. Any may come first, since the lease of another may wait for its end."""
        while self._loads:
            futures.wait(self._loads, return_when=futures.FIRST_COMPLETED)
            self._loads.sort(key=lambda load: not load.done())
            if (batch := self._loads[0].result()) is not None:
                return batch
            del self._loads[0]
        return None

    def take(self) -> T | None:
        if not (self._depth and any(load.done() for load in self._loads)):
            self._depth = min(self._depth + 1, self._most)
        if (batch := self.wait()) is not None:
            del self._loads[0]
        return batch

    def go_on(self) -> None:
        self._loads += [self._pool.submit(self._load) for _ in range(self._depth - len(self._loads))]
