"""The jobs of a run, which every process works out for itself from the settings.

A job owns some samples, and makes the attempts at them that its script lists. Most make one: a clean cycle.
"""

import math
from enum import IntEnum
from functools import lru_cache
from typing import TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from hedgerow.bench.data import KEY, Corpus, Producer, Words, count_from, fractions, scramble, seed_of
from hedgerow.bench.settings import BAD_DAY, MOST_ATTEMPTS, SCRIPTS, Attempt, Fate, Settings, Twist, Version

Indices: TypeAlias = npt.NDArray[np.intp]

FAMILIES = 8
"""Producers of each kind of attach. One that has covered the loaded rows goes on under a new version."""
MOST_CLASHES = 2_000
MOST_SATURATING_JOBS_PER_DRIVER_SECOND = 500
RUN_ROW_BITS = 40
"""A run's imports take their row numbers from a range of this many bits, chosen by its name."""


class Kind(IntEnum):
    IMPORT = 0
    CONTIGUOUS = 1
    SCATTERED = 2


_KIND_WEIGHTS = {"imports": (1, 0, 0), "contiguous": (0, 1, 0), "scattered": (0, 0, 1)}
_MIXED_KINDS = (2, 1, 1)
_SCRIPTS = [SCRIPTS[twist] for twist in Twist]
_CYCLES = np.array([sum(attempt.fate == Fate.MERGE for attempt in script) for script in _SCRIPTS])
_BATCHES = np.array([1 + max(attempt.batch for attempt in script) for script in _SCRIPTS])
_BATCH, _CUT, _VERSION = np.array(
    [
        [(a.batch, a.cut, a.version) for a in script + [Attempt()] * (MOST_ATTEMPTS - len(script))]
        for script in _SCRIPTS
    ]
).transpose(2, 0, 1)
"""Each is indexed by twist and attempt."""


def zipf(count: int) -> npt.NDArray[np.float64]:
    return 1 / np.arange(1.0, count + 1) ** 1.2


def draw(seed: np.uint64, count: int, weights: npt.ArrayLike) -> Indices:
    """Choices by these weights. More of them begin with the same ones."""
    bounds = np.cumsum(weights)
    return np.searchsorted(bounds / bounds[-1], fractions(count_from(0, count), seed), side="right")


def _sum_before_in_group(groups: Indices, sizes: Indices) -> Indices:
    order = np.argsort(groups, kind="stable")
    before = np.cumsum(sizes[order]) - sizes[order]
    sums = np.empty_like(order)
    sums[order] = before - before[np.searchsorted(groups[order], groups[order])]
    return sums


def _twist_weights(settings: Settings) -> list[float]:
    if settings.mix == "bad-day":
        return [BAD_DAY.get(twist, 0) for twist in Twist]
    return [1 - 3 * settings.twist_share] + 3 * [settings.twist_share]


def corpus_of(settings: Settings) -> Corpus:
    return Corpus(seed_of(settings.base_branch), settings.ids, settings.payload_bytes)


class Plan:
    """Arrays with an entry for each job. No two jobs write the same row or cell, even on two trunks.

    The samples of all jobs are numbered by **place**: those of job j begin at `j * stride`.
    """

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.corpus = corpus_of(settings)
        self.first_import = (int(seed_of(settings.run)) % 2**23 + 1) << RUN_ROW_BITS
        """An imported row's number is this plus its place."""
        self.stride = settings.job_batches * settings.batch_rows

        saturating_rate = (
            settings.drivers * MOST_SATURATING_JOBS_PER_DRIVER_SECOND * (5 if settings.lean else 1)
        )
        rate = saturating_rate if settings.saturate else settings.rate
        self.size = math.ceil(rate * settings.window[1])
        self.kind = self._draw("kind", _KIND_WEIGHTS.get(settings.mix, _MIXED_KINDS))
        trunks = settings.teams or range(settings.trunks)
        self.trunk = trunks.start + self._draw("trunk", zipf(len(trunks)))
        self.twist = self._draw("twist", _twist_weights(settings))
        self.kind = np.where(self.twist == Twist.REPLACES, self._draw("key", (0, 1, 1)), self.kind)
        self.cycles = _CYCLES[self.twist]
        self.batches = _BATCHES[self.twist]
        self.start = (np.cumsum(self.cycles) - self.cycles) / rate
        """When the job should branch, in an open loop."""

        family = self._draw("family", zipf(FAMILIES)) * len(Kind) + self.kind
        first_slots = settings.blocks - settings.job_batches + 1  # so that a job has one producer
        version, self.slot = np.divmod(_sum_before_in_group(family, self.batches), first_slots)
        self.producer_code = version * FAMILIES * len(Kind) + family
        self._producers: dict[int, Producer] = {}

    def _draw(self, what: str, weights: npt.ArrayLike) -> Indices:
        return draw(seed_of(self.settings.name(what)), self.size, weights)

    def producer(self, job: int) -> Producer:
        code = int(self.producer_code[job])
        if code not in self._producers:
            settings, kind = self.settings, Kind(self.kind[job])
            version, family = divmod(code // len(Kind), FAMILIES)
            name = f"{settings.run}-{kind.name.lower()}{family}-v{version}"
            self._producers[code] = Producer(
                name, kind == Kind.SCATTERED, settings.blocks, settings.batch_rows
            )
        return self._producers[code]

    def script(self, job: int) -> list[Attempt]:
        return SCRIPTS[self.twist[job]]

    def versions(self, jobs: Indices, attempts: Indices) -> Indices:
        versions: Indices = _VERSION[self.twist[jobs], attempts]
        return versions

    def offsets(self, jobs: Indices, attempts: Indices) -> Indices:
        """Where each attempt's batch begins among its job's samples, unless it replaces."""
        size, twists = self.settings.batch_rows, self.twist[jobs]
        cuts = _CUT[twists, attempts]
        shifts = self._noise("cut", jobs * MOST_ATTEMPTS + cuts, size) * (cuts > 0)
        offsets: Indices = _BATCH[twists, attempts] * size + shifts
        return offsets

    def clashes(self, places: Indices) -> npt.NDArray[np.bool_]:
        """Whether a clashing attempt changes each value. It changes at least one."""
        size, (jobs, positions) = self.settings.batch_rows, np.divmod(places, self.stride)
        some = self._noise("clash", places, size) < self._noise("clashes", jobs, MOST_CLASHES)
        clashes: npt.NDArray[np.bool_] = some | (positions == self._noise("sure clash", jobs, size))
        return clashes

    def changes(self, places: Indices, versions: Indices) -> npt.NDArray[np.bool_]:
        """What is added to the first value at each place: a row's duration, or the key."""
        changes: npt.NDArray[np.bool_] = versions == Version.REPLACING
        clashing = versions == Version.CLASHING
        changes[clashing] = self.clashes(places[clashing])
        return changes

    def positions(self, job: int, attempt: int) -> Indices:
        """Which of its job's samples an attempt writes."""
        size, batches, script = self.settings.batch_rows, int(self.batches[job]), self.script(job)[attempt]
        if script.version == Version.REPLACING:
            return np.arange(script.batch, batches * size, batches)
        if not script.cut:
            return np.arange(script.batch * size, (script.batch + 1) * size)
        positions: Indices = np.arange(size) + self.offsets(np.array([job]), np.array([attempt]))
        return positions % (batches * size)

    def places(self, job: int, attempt: int) -> Indices:
        return job * self.stride + self.positions(job, attempt)

    def numbers(self, job: int, attempt: int = 0) -> Words:
        if self.kind[job] == Kind.IMPORT:
            return self.places(job, attempt).astype(np.uint64) + np.uint64(self.first_import)
        if self.batches[job] == 1:
            return self.producer(job).numbers(int(self.slot[job]))
        batches, positions = np.divmod(self.positions(job, attempt), self.settings.batch_rows)
        return self.producer(job).numbers_at(self.slot[job] + batches, positions)

    def table(self, job: int, attempt: int = 0) -> pa.Table:
        numbers, version = self.numbers(job, attempt), self.script(job)[attempt].version
        table, name = self._first(job, numbers), "duration" if self.kind[job] == Kind.IMPORT else KEY
        if version == Version.FIRST:
            return table
        return with_changes(
            table, name, self.changes(self.places(job, attempt), np.full(len(table), version))
        )

    def first_tables(self, jobs: Indices) -> dict[int, pa.Table]:
        """What each of these jobs writes if it has no twist. Those of one producer are made together."""
        size, tables = self.settings.batch_rows, {}
        codes = np.where(self.kind[jobs] == Kind.IMPORT, -1, self.producer_code[jobs])
        for code in np.unique(codes).tolist():
            own = jobs[codes == code]
            each, positions = np.repeat(own, size), np.tile(np.arange(size), len(own))
            if code < 0:
                numbers = (each * self.stride + positions).astype(np.uint64) + np.uint64(self.first_import)
            else:
                numbers = self.producer(own[0]).numbers_at(self.slot[each], positions)
            table = self._first(own[0], numbers)
            tables.update({job: table.slice(at * size, size) for at, job in enumerate(own.tolist())})
        return tables

    def _first(self, job: int, numbers: Words) -> pa.Table:
        if self.kind[job] == Kind.IMPORT:
            return self.corpus.rows(numbers)
        return pa.table({"id": self.corpus.ids(numbers), KEY: self.producer(job).values(numbers)})

    def _noise(self, what: str, numbers: Indices, bound: int) -> Indices:
        words = scramble(numbers.astype(np.uint64) ^ seed_of(self.settings.name(what)))
        return (words % np.uint64(bound)).astype(np.intp)


def with_changes(table: pa.Table, name: str, changes: npt.NDArray[np.bool_]) -> pa.Table:
    return table.set_column(table.column_names.index(name), name, pa.array(table[name].to_numpy() + changes))


@lru_cache(maxsize=1)
def plan_of(settings: Settings) -> Plan:
    return Plan(settings)
