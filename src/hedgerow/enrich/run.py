"""The coordinator's rules for one run, and its state as bytes. There is no I/O here.

A *pass* covers one commit. Workers survey it, newest rows first, and what they find is leased out in batches.
Its stale rows are found meanwhile, one page after another.
A lease lasts while its worker is heard from. Any of this state may be lost: the next coordinator waits for the
workers to list their leases, and then starts another pass around them.
If the branch undid anything during a pass, its surveys are made again at the end, to count what is still missing.
"""

import io
import pickle
from bisect import bisect_left, bisect_right, insort
from collections import OrderedDict, deque
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Any

import numpy as np
from msgspec.structs import replace

from hedgerow.enrich.dead_links import DeadLinks
from hedgerow.enrich.lease_clock import LeaseClock
from hedgerow.enrich.protocol import (
    DEAD_LINK,
    LEASE_SECONDS,
    SURVEY_ROWS,
    Batch,
    Done,
    Job,
    Reply,
    RunInfo,
    Samples,
    Scope,
    Survey,
    Sync,
    Task,
    Verdict,
)
from hedgerow.format.claims import I64

# ------------------------------------------------------------------------------------------------------------
# The coordinator's rules for one run. There is no I/O here, and the state can be pickled.

MAX_ERRORS = 3
"""How often `fn` may raise on a sample that it is given alone."""
SUSPECT_DEATHS = 2
"""A batch that has lost this many workers is split, and each part runs with no other lease beside it."""
MAX_DEATHS = 4
SPLIT_PARTS = 64
MAX_REASONS = 1000
SURVEYS_AT_ONCE = 16
FORGET_SECONDS = 86400
_DIED = "the worker died each time that it computed this sample"


@dataclass
class _Worker:
    start: Scope
    joined: float
    heard: float
    token: str
    number: int = -1
    leases: dict[int, Task] = field(default_factory=dict)
    verdict: Verdict | None = None


class Run:
    def __init__(self, job: Job, now: float, first_id: int, inherited: bool) -> None:
        """`first_id` must be far from that of any other coordinator. An `inherited` run may have leases out."""
        self.job = job
        self.heard = now
        self._timing = LeaseClock(inherited)
        self._next_id = first_id
        self._workers: OrderedDict[str, _Worker] = OrderedDict()
        """The one that has been silent longest comes first."""
        self._pass: Scope | None = None
        self._unsurveyed = self._unfound = self._surveying = self._leased = 0
        self._skipped = 0
        self._is_recounting = False
        self._surveys: list[Survey] = []
        self._ready: deque[Batch] = deque()
        self._ready_rows = 0
        self._last: list[tuple[int, Samples]] = []
        self._foreign: list[tuple[int, int, int]] = []
        """The first address, last address and id of each foreign lease, in order."""
        self._blocked: dict[int, list[Batch]] = {}
        self._dead_links = DeadLinks()
        self._failed: dict[int, str] = {}
        self._failed_at: dict[int, float] = {}
        self._crashed_at = 0.0
        """When a suspect batch last lost its worker. The next worker is then a restart, with the same `fn`."""

    def is_over(self, now: float) -> bool:
        return not self._workers or abs(now - self.heard) > FORGET_SECONDS

    def info(self, now: float) -> RunInfo | None:
        if abs(now - self.heard) > LEASE_SECONDS:
            return None
        tasks = (task for worker in self._workers.values() for task in worker.leases.values())
        leased = sum(task.samples.count for task in tasks if isinstance(task, Batch))
        job = self.job
        return RunInfo(
            job.trunk, job.producer, job.keys, bool(job.where), len(self._workers), leased, len(self._failed)
        )

    def sync(self, message: Sync, now: float) -> Reply:
        worker = self._hear(message, now)
        reply = Reply(workers=len(self._workers))
        if message.number > worker.number:
            worker.number = message.number
            self._update(worker, message)
            if message.leaving:
                self._dismiss(message.worker, died=False)
            elif message.want and not self._timing.in_grace:
                before = self._pass
                reply.needs_scope = self._advance(worker, message.current)
                reply.has_ended_pass = bool(before and not self._pass)
                reply.task = None if worker.verdict else self._grant(worker, message)
        elif message.want:
            known = {task.id for task in message.holding}
            reply.task = next((task for task in worker.leases.values() if task.id not in known), None)
        reply.verdict = worker.verdict
        return reply

    def _hear(self, message: Sync, now: float) -> _Worker:
        timing, silence, self.heard = self._timing, abs(now - self.heard), now
        timing.advance(silence)
        if worker := self._workers.get(message.worker):
            if silence <= LEASE_SECONDS:
                timing.heard_again(worker.heard)
            worker.heard = timing.clock
            self._workers.move_to_end(message.worker)
        else:
            worker = self._workers[message.worker] = _Worker(
                message.start, timing.clock, timing.clock, message.token
            )
            if message.holding:
                timing.heard_of_leases()
            if self._pass is None:
                self._failed, self._failed_at = {}, {}
            if (
                dead := self._workers.get(message.succeeds, worker)
            ) is not worker and dead.token == worker.token:
                self._dismiss(message.succeeds, died=True)
        while timing.clock - self._workers[name := next(iter(self._workers))].heard > timing.lease_seconds:
            self._dismiss(name, died=True)
        return worker

    def _give_up(self, address: int, reason: str) -> None:
        self._failed[address], self._failed_at[address] = reason, self._timing.clock

    def _try_again(self, worker: _Worker) -> bool:
        """Queue what was given up before any live worker joined, since `fn` may have been mended. True if any was."""
        since = min(other.joined for other in self._workers.values() if other.heard >= worker.joined)
        for address in [address for address, at in self._failed_at.items() if at < since]:
            has_killed = self._failed[address] == _DIED
            if not (has_killed and self._crashed_at >= since):
                del self._failed[address], self._failed_at[address]
                self._push(self._batch(np.array([address]), deaths=(MAX_DEATHS - 1) * has_killed))
        return bool(self._ready)

    def _update(self, worker: _Worker, message: Sync) -> None:
        for done in message.done:
            if done.task in worker.leases:
                self._finish(self._release(worker, done.task), done, message.worker)
        holding = {task.id: task for task in message.holding}
        for unheard_of in worker.leases.keys() - holding.keys():
            self._return(self._release(worker, unheard_of))
        for task in holding.values():
            if isinstance(task, Batch) and task.id not in worker.leases:
                self._lease(worker, Batch(task.id, task.samples, foreign=True))

    def _finish(self, task: Task, done: Done, worker: str) -> None:
        if isinstance(task, Survey):
            self._unfound -= done.gaps
            self._last = sorted(self._last + done.last, key=lambda each: each[0]) if done.last else self._last
            if done.rest is not None:
                self._surveys.append(replace(task, id=self._new_id(), start=done.rest))
        elif task.foreign:
            return
        self._skipped += done.skipped
        self._dead_links.finish(task.id, worker, done.unread)
        errors = task.errors if isinstance(task, Batch) else 0
        for samples in done.todo:
            if isinstance(task, Survey) and task.recounts:
                self._skipped += len(set(samples.addresses().tolist()).difference(self._failed))
            elif not self._failed:
                self._push(Batch(self._new_id(), samples, errors))
            elif addresses := [a for a in samples.addresses().tolist() if a not in self._failed]:
                self._push(self._batch(np.array(addresses), errors))
        if errors + 1 >= MAX_ERRORS:
            for address, reason in done.failed.items():
                self._give_up(address, reason if len(self._failed) < MAX_REASONS else "")
        elif done.failed:  # A worker splits them again.
            self._push(self._batch(np.array(sorted(done.failed)), errors + 1))

    def _dismiss(self, name: str, died: bool) -> None:
        worker = self._workers.pop(name)
        if died and _holds_a_suspect(worker):
            self._crashed_at = self._timing.clock
        for task in [self._release(worker, task_id) for task_id in list(worker.leases)]:
            if isinstance(task, Survey) or not died:
                self._return(task)
            elif task.foreign or task.deaths + 1 < SUSPECT_DEATHS:
                task.deaths += 1
                self._return(task)
            elif task.samples.count == 1 and task.deaths + 1 >= MAX_DEATHS:
                self._give_up(task.samples.first, _DIED)
            else:
                for part in np.array_split(task.samples.addresses(), min(SPLIT_PARTS, task.samples.count)):
                    self._push(self._batch(part, task.errors, task.deaths + 1), first=True)

    def _return(self, task: Task) -> None:
        """Offer a task again, under a new id, since its last worker may come back with the old one."""
        if isinstance(task, Survey):
            self._surveys.append(replace(task, id=self._new_id()))
        elif not task.foreign:
            task.id = self._new_id()
            self._push(task, first=True)

    def _advance(self, worker: _Worker, current: Scope | None) -> bool:
        """End a pass that is complete, and start one if the worker needs it. True if that takes a scope."""
        if self._pass and not (self._has_work() or self._try_again(worker)):
            for address in self._dead_links.drain():
                self._give_up(address, DEAD_LINK)
            if not self._is_recounting:
                if not current:
                    return True
                if (current.gaps or current.may_be_stale) and current.removals != self._pass.removals:
                    self._begin_surveys(self._pass, recounts=True)
                    return False
            verdict = Verdict(
                len(self._failed), dict(islice(self._failed.items(), MAX_REASONS)), self._skipped
            )
            for other in self._workers.values():
                if not other.verdict and self._pass.covers(other.start, self.job):
                    other.verdict = verdict
            self._pass = None
        if self._pass or worker.verdict:
            return False
        if current:
            self._begin_surveys(current, recounts=False)
        return not current

    def _has_work(self) -> bool:
        return bool(self._can_survey() or self._leased or self._ready or self._blocked or self._last) or any(
            self._dead_links.await_a_try(name) for name, it in self._workers.items() if not it.verdict
        )

    def _begin_surveys(self, scope: Scope, recounts: bool) -> None:
        self._pass, self._unsurveyed, self._unfound = scope, scope.rows, scope.gaps
        self._skipped, self._is_recounting = 0, recounts
        if scope.may_be_stale:
            self._surveys.append(Survey(self._new_id(), scope.commit, 0, 0, recounts, of_stale=True))

    def _grant(self, worker: _Worker, message: Sync) -> Task | None:
        if _holds_a_suspect(worker):
            return None
        if self._last and not (self._ready_rows or self._can_survey() or self._surveying):
            self._push(Batch(self._new_id(), self._last.pop()[1]))
        scarce = self._ready_rows <= (len(self._workers) - 1) * message.batch_size
        task: Task | None = None
        if scarce and self._can_survey() and self._surveying < SURVEYS_AT_ONCE:
            task = self._next_survey()
        elif not (scarce and worker.leases):  # Reading ahead must not leave another worker idle.
            if not self._ready and self._dead_links.await_a_try(message.worker):
                again = self._dead_links.offer(task_id := self._new_id(), message.worker, message.batch_size)
                self._push(Batch(task_id, again))
            elif message.want == "elsewhere":
                # Samples that have failed soon outnumber the batches, and the last was likely just handed back.
                places = [place for place, batch in enumerate(self._ready) if not batch.errors]
                places = places[:-1] or places or [0]
                self._ready.rotate(-places[self._next_id * 2654435761 % len(places)])
            task = self._next_batch(message.batch_size, worker)
        if task:
            self._lease(worker, task)
        return task

    def _can_survey(self) -> bool:
        return bool(self._surveys) or (self._unsurveyed > 0 and self._unfound > 0)

    def _next_survey(self) -> Survey:
        assert self._pass
        if self._surveys:
            return self._surveys.pop()
        stop, self._unsurveyed = self._unsurveyed, max(0, self._unsurveyed - SURVEY_ROWS)
        return Survey(self._new_id(), self._pass.commit, self._unsurveyed, stop, self._is_recounting)

    def _next_batch(self, size: int, worker: _Worker) -> Batch | None:
        while self._ready and (not worker.leases or self._ready[0].deaths < SUSPECT_DEATHS):
            batch = self._ready.popleft()
            self._ready_rows -= batch.samples.count
            if batch.samples.count > size:
                addresses = batch.samples.addresses()
                self._push(self._batch(addresses[size:], batch.errors, batch.deaths), first=True)
                batch.samples = Samples.of(addresses[:size])
            after = bisect_right(self._foreign, batch.samples.last, key=lambda lease: lease[0])
            if not after or self._foreign[after - 1][1] < batch.samples.first:
                return batch
            self._blocked.setdefault(self._foreign[after - 1][2], []).append(batch)
        return None

    def _lease(self, worker: _Worker, task: Task) -> None:
        worker.leases[task.id] = task
        self._count(task, 1)
        if isinstance(task, Batch) and task.foreign:
            insort(self._foreign, (task.samples.first, task.samples.last, task.id))

    def _release(self, worker: _Worker, task_id: int) -> Task:
        task = worker.leases.pop(task_id)
        self._count(task, -1)
        if isinstance(task, Batch) and task.foreign:
            del self._foreign[bisect_left(self._foreign, (task.samples.first, task.samples.last, task.id))]
            for batch in self._blocked.pop(task.id, []):
                self._push(batch, first=True)
        return task

    def _count(self, task: Task, sign: int) -> None:
        if isinstance(task, Survey):
            self._surveying += sign
            self._leased += sign
        else:
            self._leased += sign * (not task.foreign)

    def _push(self, batch: Batch, first: bool = False) -> None:
        (self._ready.appendleft if first else self._ready.append)(batch)
        self._ready_rows += batch.samples.count

    def _batch(self, addresses: I64, errors: int = 0, deaths: int = 0) -> Batch:
        return Batch(self._new_id(), Samples.of(addresses), errors, deaths)

    def _new_id(self) -> int:
        self._next_id += 1
        return self._next_id


def _holds_a_suspect(worker: _Worker) -> bool:
    return any(isinstance(task, Batch) and task.deaths >= SUSPECT_DEATHS for task in worker.leases.values())


# ------------------------------------------------------------------------------------------------------------
# A run's state as bytes, for a folder's file or for the node that takes the run over.

STATE_VERSION = 2
"""It rises when a run's state changes shape, so that two releases leave each other's states alone."""
_STATE_CLASSES = {
    Run.__module__: ("Run", "_Worker"),
    DeadLinks.__module__: ("DeadLinks", "Misses"),
    LeaseClock.__module__: ("LeaseClock",),
    Sync.__module__: ("Job", "Scope", "Samples", "Survey", "Batch", "Verdict"),
    "collections": ("OrderedDict", "deque"),
    "datetime": ("datetime", "timedelta", "timezone"),
}
"""Only leases are kept, so a state that names a class which has since moved just starts its run afresh."""


class _StateOnly(pickle.Unpickler):
    """Whoever can write a state must not be able to run code in its readers."""

    def find_class(self, module: str, name: str) -> Any:
        if name not in _STATE_CLASSES.get(module, ()):
            raise pickle.UnpicklingError(f"{module}.{name} is not part of a run")
        return super().find_class(module, name)


def save(run: Run) -> bytes:
    return pickle.dumps(run)


def restore(state: bytes) -> Run | None:
    """None for anything but a whole state."""
    with suppress(Exception):
        if isinstance(run := _StateOnly(io.BytesIO(state)).load(), Run):
            return run
    return None
