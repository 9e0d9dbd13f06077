"""The jobs of a history. A longer history begins with every shorter one, so a store can be aged in steps."""

from collections.abc import Iterator
from enum import IntEnum
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import Branch, Commit, Store
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.data import KEY, Producer, Words, count_from, seed_of
from hedgerow.bench.plan import Indices, corpus_of, draw, with_changes, zipf
from hedgerow.bench.settings import LAB_TEAMS, Settings

FIRST_BATCHES = 256
"""The trunk starts with these."""
_MOST_ROUND_JOBS = 8192


class Course(IntEnum):
    """Each job ends by merging its right rows or values. All but a clean one first write wrong ones."""

    CLEAN = 0
    ABANDONED = 1
    DISCARDED = 2
    REVERTED = 3
    DETACHED = 4


_COURSE_WEIGHTS = 976, 1, 2, 1, 20
"""Of a thousand. Only an attach can detach, so that is one job in a hundred."""


class Enrichment(NamedTuple):
    """A producer's way through the rows that the trunk had when it began. Its team then starts another."""

    producer: Producer
    jobs: Indices


def rounds(jobs: int) -> Iterator[range]:
    """The jobs of a round run in any order, and use only the rows of earlier rounds."""
    start = 0
    while start < jobs:
        stop = start + min(max(start, FIRST_BATCHES), _MOST_ROUND_JOBS)
        yield range(start, min(stop, jobs))
        start = stop


def batches_before(job: int) -> int:
    """The even jobs import."""
    return FIRST_BATCHES + (job + 1) // 2


class History:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.corpus = corpus_of(settings)
        self.trunk = (
            f"bench/aged/{settings.base}-{settings.ids}-{settings.payload_bytes}-{settings.batch_rows}"
        )
        self.rows = batches_before(settings.age) * settings.batch_rows
        self._courses = draw(seed_of(f"{self.trunk}/course"), settings.age, _COURSE_WEIGHTS)
        self.enrichments: list[Enrichment] = []
        self._enrichment_of = np.zeros(settings.age, np.int32)
        teams = draw(seed_of(f"{self.trunk}/team"), settings.age // 2, zipf(LAB_TEAMS))
        starts = np.array([each.start for each in rounds(settings.age)])
        for team in range(LAB_TEAMS):
            jobs = 2 * np.flatnonzero(teams == team) + 1
            while len(jobs):
                batches = batches_before(int(starts[starts.searchsorted(jobs[0], "right") - 1]))
                producer = Producer(f"team{team}-from{jobs[0]}", team % 3 != 1, batches, settings.batch_rows)
                self._enrichment_of[jobs[:batches]] = len(self.enrichments)
                self.enrichments.append(Enrichment(producer, jobs[:batches]))
                jobs = jobs[batches:]

    def pin(self, jobs: int | str) -> str:
        """It is made once that many jobs have ended."""
        return f"{self.trunk}-after-{jobs}"

    def course(self, job: int) -> Course:
        course = Course(self._courses[job])
        return Course.CLEAN if course == Course.DETACHED and job % 2 == 0 else course

    def work(self, job: int) -> tuple[Producer | None, Words]:
        """The producer, unless it imports, and the numbers of its rows."""
        if job % 2 == 0:
            return None, count_from(batches_before(job) * self.settings.batch_rows, self.settings.batch_rows)
        producer, jobs = self.enrichments[self._enrichment_of[job]]
        return producer, producer.numbers(int(jobs.searchsorted(job)))


@lru_cache(maxsize=1)
def history_of(settings: Settings) -> History:
    return History(settings)


# ------------------------------------------------------------------------------------------------------------
# One job of a history. Every call has a fixed op id, so a job that was cut short is simply run again.

_STRAY_KEY = "stray"


class Job:
    def __init__(self, store: Store, history: History, number: int) -> None:
        self._store = store
        self._trunk = history.trunk
        self._name = f"{history.trunk}-job-{number}"
        self._course = history.course(number)
        self._producer, numbers = history.work(number)
        self._rows = self._table = history.corpus.rows(numbers)
        if self._producer:
            self._table = pa.table({"id": self._rows["id"], KEY: self._producer.values(numbers)})

    def run(self) -> None:
        if self._course in (Course.ABANDONED, Course.DISCARDED, Course.REVERTED):
            self._go_wrong(self._branch(f"{self._name}-wrong"))
        branch = self._branch(self._name)
        if self._producer and self._course == Course.DETACHED:
            self._write(branch, self._table.rename_columns(["id", _STRAY_KEY]), "stray")
            detach = partial(branch.detach, self._producer.name, [_STRAY_KEY], self._rows["id"].to_pylist())
            self._expect_removed(persist(partial(detach, op_id=f"{self._name}/detach")))
        written = self._write(branch, self._table)
        if self._producer:
            self._read_inputs(written.parents[0])
        self._merge(branch, written)

    def _go_wrong(self, branch: Branch) -> None:
        wrong = with_changes(
            self._table, KEY if self._producer else "duration", np.ones(len(self._rows), bool)
        )
        written, store, op_id = self._write(branch, wrong), self._store, f"{branch.name}/undo"
        if self._course == Course.DISCARDED:
            persist(partial(store.delete_branch, branch.name, force=True, op_id=op_id))
        elif self._course == Course.REVERTED:
            merged = self._merge(branch, written)
            self._expect_removed(persist(partial(store.revert, merged.id, self._trunk, op_id)))

    def _branch(self, name: str) -> Branch:
        return persist(partial(self._store.create_branch, name, self._trunk, op_id=f"{name}/branch"))

    def _read_inputs(self, commit_id: str) -> None:
        """At the commit that the branch had, since the branch itself may be gone when the job is run again."""
        ids = self._rows["id"].to_pylist()
        found = persist(lambda: self._store.snapshot(commit_id).get(ids, self._rows.column_names))
        if not found.cast(self._rows.schema).equals(self._rows):
            raise WrongAnswer(f"{self._name}: commit {commit_id} gave other rows than were imported")

    def _write(self, branch: Branch, table: pa.Table, step: str = "write") -> Commit:
        write = partial(branch.attach, self._producer.name) if self._producer else partial(branch.import_rows)
        return self._counted(persist(partial(write, table, op_id=f"{branch.name}/{step}")))

    def _merge(self, branch: Branch, written: Commit) -> Commit:
        name, store = branch.name, self._store
        merged = self._counted(persist(partial(store.merge, name, into=self._trunk, op_id=f"{name}/merge")))
        expect(f"{name}: the merge's parents after the first", list(merged.parents[1:]), [written.id])
        persist(partial(store.delete_branch, name, op_id=f"{name}/delete"))
        return merged

    def _counted(self, commit: Commit) -> Commit:
        expect(f"{commit.op_id}: added and unchanged", (commit.added, commit.unchanged), (len(self._rows), 0))
        return commit

    def _expect_removed(self, commit: Commit) -> None:
        expect(f"{commit.op_id}: removed", commit.removed, len(self._rows))
