"""One cycle: branch, write, merge and delete, with each answer checked as it comes."""

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np
import pyarrow as pa

from hedgerow import Branch, Commit, Store
from hedgerow.bench.calls import WrongAnswer, as_team, expect, persist, token_name
from hedgerow.bench.data import KEY, seed_of
from hedgerow.bench.plan import Indices, Kind, Plan
from hedgerow.bench.records import CYCLE, Account, Meter, Outcome
from hedgerow.bench.settings import Attempt, Fate, Twist, Version
from hedgerow.errors import Conflict, HedgerowError, Unavailable

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# The answers that a job's writes and merges must get. Jobs share no cell, so each is judged alone.


def _as_set(positions: Indices) -> int:
    return int.from_bytes(np.packbits(np.bincount(positions), bitorder="little").tobytes(), "little")


class Rules:
    """Attempts are known by their numbers in the script. A set of samples is an integer, with a bit each."""

    def __init__(self, plan: Plan, job: int) -> None:
        self._script = plan.script(job)
        self._size = plan.settings.batch_rows
        self._spans = [(1 << self._size) - 1] * len(self._script)
        if plan.batches[job] > 1:
            self._spans = [_as_set(plan.positions(job, n)) for n in range(len(self._script))]

    def earlier(self, attempt: int) -> list[int]:
        """The merges that had landed when its wave began."""
        return [n for n, other in self._merges() if other.wave < self._script[attempt].wave]

    def races(self, attempt: int) -> bool:
        return sum(other.wave == self._script[attempt].wave for _, other in self._merges()) > 1

    def write_counts(self, attempt: int) -> tuple[int, int]:
        added = self._brought(attempt).bit_count()
        return added, self._size - added

    def rivals(self, attempt: int) -> list[int]:
        """The attempts that it conflicts with."""
        clashing = self._script[attempt].version == Version.CLASHING
        return [n for n, other in self._merges() if (other.version == Version.CLASHING) != clashing]

    def check_merge(self, attempt: int, landed: list[int], counts: tuple[int, int]) -> None:
        """Checks the `added` and `unchanged` of a merge that came right after those in `landed`."""
        if set(landed) & set(self.rivals(attempt)):
            raise WrongAnswer("merged despite a conflict")
        brought = self._brought(attempt)
        added = (brought & ~self._matched(attempt, landed)).bit_count()
        expect("the merge's added and unchanged", counts, (added, brought.bit_count() - added))

    def _merges(self) -> list[tuple[int, Attempt]]:
        return [(n, attempt) for n, attempt in enumerate(self._script) if attempt.fate == Fate.MERGE]

    def _brought(self, attempt: int) -> int:
        """What its write adds to its own branch."""
        seen = self.earlier(attempt) if self._script[attempt].branches_late else []
        return self._spans[attempt] & ~self._matched(attempt, seen)

    def _matched(self, attempt: int, landed: Iterable[int]) -> int:
        """The samples for which those attempts wrote a value equal to this one's, or one that wins."""
        samples = 0
        for other in landed:
            if self._script[other].version >= self._script[attempt].version:
                samples |= self._spans[other]
        return samples


# ------------------------------------------------------------------------------------------------------------
# One cycle: branch, write, merge and delete, with each answer checked as it comes.

LEAST_CONFLICT_CELLS = 1_000


@dataclass
class Session:
    """What the threads of one driver share."""

    store: Store
    plan: Plan
    origin: float
    """The run's start, on the monotonic clock."""
    meter: Meter = field(default_factory=Meter)
    account: Account = field(default_factory=Account)

    def now(self) -> float:
        return time.monotonic() - self.origin

    def sleep_until(self, moment: float) -> None:
        time.sleep(max(0.0, moment - self.now()))

    def seconds_left(self) -> float:
        """Until the driver gives up on whatever is unfinished."""
        return self.plan.settings.window[1] + self.plan.settings.grace_seconds - self.now()

    def store_of(self, trunk: int) -> Store:
        return as_team(self.store, self.plan.settings, trunk)

    def note_step(self, kind: str, began: float, size: int = 0) -> None:
        self.account.steps.setdefault(kind, []).append((began, self.now(), size))

    def call(self, call: Callable[[], T]) -> T:
        return persist(call, self.seconds_left())

    @contextlib.contextmanager
    def checking(self, what: str) -> Iterator[None]:
        """Ends the block at a wrong answer, which is written down, or when the store is silent."""
        try:
            yield
        except (WrongAnswer, HedgerowError) as error:
            if type(error) is not Unavailable:
                self.account.complain(f"{what}: {type(error).__name__}: {error}")


class Cycle:
    """An attempt of a job. One that its script abandons stops after the write."""

    def __init__(self, session: Session, job: int, number: int, start: float) -> None:
        self.session = session
        self.job = job
        self.number = number
        self.attempt = session.plan.script(job)[number]
        self.twist = Twist(session.plan.twist[job])
        self.name = session.plan.settings.name(f"job-{job}-{number}" if number else f"job-{job}")
        self.done = False
        """Set once it has gone as far as its script asks, with no wrong answer."""
        trunk = int(session.plan.trunk[job])
        self.trunk, self.store = session.plan.settings.trunk(trunk), session.store_of(trunk)
        self.token = token_name(session.store, session.plan.settings, trunk)
        self.branch: Branch | None = None
        """Set while the branch exists."""
        self.record = np.zeros((), CYCLE)
        self.record["job"], self.record["attempt"] = job, number
        self.record["overlaps"] = self.attempt.overlaps
        self.record["due"] = start + session.plan.settings.wait

    def open(self) -> None:
        store = self.store
        self.branch = self._step(
            "branch", lambda: store.create_branch(self.name, source=self.trunk, op_id=f"{self.name}/branch")
        )

    def finish(self, rules: Rules, excused: float) -> None:
        """Everything after the wait. `excused` is the time that it spent waiting for its turn."""
        session = self.session
        with session.meter.generating():
            table = session.plan.table(self.job, self.number)
        self.record["arrow_bytes"] = table.nbytes

        written = self._step("write", lambda: self._write(table))
        counts = written.added, written.unchanged
        expect("the write's added and unchanged", counts, rules.write_counts(self.number))
        if self.twist == Twist.RESUBMIT:
            _expect_replay("write", session.call(lambda: self._write(table)), written)

        if self.attempt.fate == Fate.MERGE:
            self._land(rules, table, written, excused)
        elif self.attempt.fate == Fate.DISCARD:
            session.call(lambda: self.delete(force=True))
        self.done = True

    def _land(self, rules: Rules, table: pa.Table, written: Commit, excused: float) -> None:
        session = self.session
        self.record["outcome"], self.record["sent"] = Outcome.IN_DOUBT, session.now()
        merged = self._step("merge_call", self._merge)
        self.record["answered"] = session.now()
        self.record["merge"] = self.record["late"] + self.record["merge_call"]
        if isinstance(merged, Conflict):
            self.record["outcome"] = Outcome.REFUSED
            self._check_refusal(rules, merged, table)
        else:
            self.note_merge(merged)
            # The counts of a merge that races others depend on their order, which the review reads in the log.
            if not rules.races(self.number):
                rules.check_merge(self.number, rules.earlier(self.number), (merged.added, merged.unchanged))
            self.check_merge(merged, written)

        self._step("delete", lambda: self.delete(force=isinstance(merged, Conflict)))
        self.record["cycle"] = session.now() - self.record["due"] - excused
        if self.twist == Twist.RESUBMIT:
            _expect_replay("merge", session.call(self._merge), merged)

    def delete(self, force: bool) -> None:
        op_id = f"{self.name}/{'discard' if force else 'delete'}"
        store = self.session.store if force else self.store  # Only an administrator may force.
        store.delete_branch(self.name, force=force, op_id=op_id)
        self.branch = None

    def _step(self, step: str, call: Callable[[], T]) -> T:
        began = self.session.now()
        answer = self.session.call(call)
        self.record[step] = self.session.now() - began
        return answer

    def _write(self, table: pa.Table) -> Commit:
        assert self.branch is not None
        plan, op_id = self.session.plan, f"{self.name}/write"
        if plan.kind[self.job] == Kind.IMPORT:
            return self.branch.import_rows(table, op_id=op_id)
        replace = self.attempt.version == Version.REPLACING
        return self.branch.attach(plan.producer(self.job).name, table, replace=replace, op_id=op_id)

    def _merge(self) -> Commit | Conflict:
        try:
            return self.store.merge(self.name, into=self.trunk, op_id=f"{self.name}/merge")
        except Conflict as conflict:
            return conflict

    def note_merge(self, merged: Commit) -> None:
        self.record["outcome"], self.record["commit"] = Outcome.MERGED, seed_of(merged.id)
        self.record["added"], self.record["unchanged"] = merged.added, merged.unchanged

    def check_merge(self, merged: Commit, written: Commit) -> None:
        expect("the merge's op id", merged.op_id, f"{self.name}/merge")
        expect("the merge's parents after the first", list(merged.parents[1:]), [written.id])
        if self.token:
            expect("the merge's token", merged.token, self.token)

    def _check_refusal(self, rules: Rules, conflict: Conflict, table: pa.Table) -> None:
        if not rules.rivals(self.number):
            raise WrongAnswer(f"refused a clean merge: {conflict}")
        plan, cells = self.session.plan, conflict.cells
        clashes = table["id"].filter(plan.clashes(plan.places(self.job, self.number)))
        expect("the conflict's total", conflict.total, len(clashes))
        named = set(cells["id"].to_pylist()) & set(clashes.to_pylist())
        expect("distinct true conflicts among those listed", len(named), len(cells))
        if len(cells) < min(len(clashes), LEAST_CONFLICT_CELLS):
            raise WrongAnswer(f"listed only {len(cells)} of {len(clashes)} conflicts")
        where = [None, None] if plan.kind[self.job] == Kind.IMPORT else [plan.producer(self.job).name, KEY]
        listed = [*cells["producer"].unique().to_pylist(), *cells["key"].unique().to_pylist()]
        expect("the conflict's producer and key", listed, where)


def _expect_replay(what: str, again: Commit | Conflict, first: Commit | Conflict) -> None:
    def essence(answer: Commit | Conflict) -> object:
        return answer if isinstance(answer, Conflict) else (answer.id, answer.added, answer.unchanged)

    expect(f"the resubmitted {what}", essence(again), essence(first))
