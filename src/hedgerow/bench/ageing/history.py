"""What each job of a history does. A longer history begins with every shorter one, so a store can be aged in steps."""

from collections.abc import Iterator
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from hedgerow.bench.data import Producer, Words, count_from, seed_of
from hedgerow.bench.plan import Indices, corpus_of, draw, zipf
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
