"""What a snapshot must hold, given the attempts that landed in it, and the scan that checks it."""

from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow import Snapshot, Store
from hedgerow.bench.calls import WrongAnswer, expect, persist
from hedgerow.bench.data import Producer, Words, count_from
from hedgerow.bench.plan import Indices, Kind, Plan, plan_of, with_changes
from hedgerow.bench.pool import tick
from hedgerow.bench.settings import MOST_ATTEMPTS, Settings, Version
from hedgerow.errors import HedgerowError, Unavailable

GET_ROWS = 1_000
ABSENT = -1


class Target(msgspec.Struct, frozen=True):
    """A snapshot to check."""

    name: str
    commit: str
    landed: bytes
    """The merged attempts, as 32-bit keys: the job times `MOST_ATTEMPTS`, plus the attempt."""


class Shard(msgspec.Struct, frozen=True):
    target: int
    index: int
    count: int


class Finding(msgspec.Struct, frozen=True):
    """The result of scanning a shard."""

    target: int
    rows: int = 0
    checksum: int = 0
    """The sum of the squares of the row numbers. It shows a row read twice in place of another."""
    problem: str | None = None


def _sum_of_squares(first: int, count: int) -> int:
    def below(n: int) -> int:
        return (n - 1) * n * (2 * n - 1) // 6

    return below(first + count) - below(first)


def _pieces(plan: Plan, jobs: Indices, attempts: Indices) -> tuple[Indices, Indices]:
    """Edges that cut the places into pieces, and the version that each held before any replace, or `ABSENT`."""
    size, firsts = plan.settings.batch_rows, jobs * plan.stride
    starts = firsts + plan.offsets(jobs, attempts)
    wrapped = np.maximum(0, starts + size - firsts - plan.batches[jobs] * size)
    spans = np.array([[starts, firsts], [starts + size - wrapped, firsts + wrapped]])
    edges = np.union1d(spans, [0])
    held = np.full(len(edges), ABSENT)
    for version in (Version.FIRST, Version.CLASHING):
        chosen = spans[:, :, plan.versions(jobs, attempts) == version].reshape(2, -1)
        begun, ended = (np.searchsorted(np.sort(each), edges, side="right") for each in chosen)
        held[begun > ended] = version
    return edges, held


class Oracle:
    def __init__(self, settings: Settings, target: Target) -> None:
        self._settings = settings
        self._plan = plan = plan_of(settings)
        jobs, attempts = np.divmod(np.frombuffer(target.landed, np.uint32).astype(np.intp), MOST_ATTEMPTS)
        self._edges, self._held = _pieces(plan, jobs, attempts)
        replaces = plan.versions(jobs, attempts) == Version.REPLACING
        self._replaced_batches = np.zeros(plan.size, np.uint8)
        """For each job, a bit for each of the batches into which its samples are dealt."""
        for job, attempt in zip(jobs[replaces], attempts[replaces], strict=True):
            self._replaced_batches[job] |= 1 << plan.script(job)[attempt].batch
        pieces = np.flatnonzero(self._held != ABSENT)
        starts, sizes = self._edges[pieces], np.diff(self._edges)[pieces]
        jobs = starts // plan.stride
        imported = plan.kind[jobs] == Kind.IMPORT
        self._imports = starts[imported], sizes[imported]
        self.rows = settings.rows + int(sizes[imported].sum())
        self.gained = int(sizes.sum())
        """Rows and values, beyond the loaded rows."""
        self.replaced = int(replaces.sum()) * settings.batch_rows
        self._counts: dict[Producer, int] = {}
        self._slot_places: dict[Producer, Indices] = {}
        """The place at which each slot begins, or `ABSENT`."""
        codes = plan.producer_code[jobs]
        for code in np.unique(codes[~imported]):
            mine = np.unique(jobs[codes == code])
            self._counts[plan.producer(mine[0])] = int(sizes[codes == code].sum())
            places = self._slot_places[plan.producer(mine[0])] = np.full(settings.blocks, ABSENT)
            for batch in range(settings.job_batches):
                mine = mine[plan.batches[mine] > batch]
                places[plan.slot[mine] + batch] = mine * plan.stride + batch * settings.batch_rows

    def checksum(self) -> int:
        pieces = zip(*(each.tolist() for each in self._imports), strict=True)
        imported = sum(_sum_of_squares(self._plan.first_import + start, size) for start, size in pieces)
        return (_sum_of_squares(0, self._settings.rows) + imported) % 2**64

    def check_totals(self, snapshot: Snapshot) -> None:
        """Checks the columns, the counts, and one `get` that spans the loaded rows."""
        columns = self._plan.corpus.rows(count_from(0, 1)).column_names
        columns += [producer.column for producer in self._counts]
        expect("columns on one side only", set(snapshot.schema.names) ^ set(columns), set())
        expect("count()", snapshot.count(), self.rows)
        for producer, wanted in self._counts.items():
            expect(f"count({producer.column})", snapshot.count(producer.column), wanted)
        numbers = np.unique(np.linspace(0, self._settings.rows - 1, GET_ROWS).astype(np.uint64))[::-1]
        got = snapshot.get(self._plan.corpus.ids(numbers).to_pylist())
        read = [number for batch in got.to_batches() for number in self.check_rows(batch).tolist()]
        expect("get gave the rows asked for, in order", read == numbers.tolist(), True)

    def check_rows(self, batch: pa.RecordBatch) -> Words:
        """Checks every cell, absent ones too, and returns the row numbers."""
        try:
            numbers = self._plan.corpus.numbers(batch["id"])
        except ValueError as error:
            raise WrongAnswer(f"an id that was never written: {error}") from error
        plan, loaded = self._plan, numbers < self._settings.rows
        places = numbers[~loaded] - np.uint64(plan.first_import)
        if (places >= plan.size * plan.stride).any():
            raise WrongAnswer("a row that no merge brought")
        imports = places.astype(np.intp)
        versions = self._versions(imports)
        if (versions == ABSENT).any() or (plan.kind[imports // plan.stride] != Kind.IMPORT).any():
            raise WrongAnswer("a row that no merge brought")
        changes = np.zeros(len(numbers), bool)
        changes[~loaded] = plan.changes(imports, versions)
        wanted = with_changes(plan.corpus.rows(numbers), "duration", changes)
        for name in wanted.column_names:
            _expect_column(batch, name, wanted[name].chunk(0))
        rows = np.flatnonzero(loaded)
        for producer in self._counts:
            _expect_column(batch, producer.column, self._values(producer, numbers, rows))
        return numbers

    def _values(self, producer: Producer, numbers: Words, loaded: Indices) -> pa.Array:
        """The producer's column for these rows, of which those at `loaded` may have a value."""
        slots, positions = producer.places(numbers[loaded])
        firsts = self._slot_places[producer][slots]
        taken = firsts != ABSENT
        rows, places = loaded[taken], firsts[taken] + positions[taken]
        versions = self._versions(places)
        values, absent = np.zeros(len(numbers)), np.ones(len(numbers), bool)
        values[rows] = producer.values(numbers[rows]) + self._plan.changes(places, versions)
        absent[rows] = versions == ABSENT
        return pa.array(values, mask=absent)

    def _versions(self, places: Indices) -> Indices:
        jobs, positions = np.divmod(places, self._plan.stride)
        replaced = self._replaced_batches[jobs] >> (positions % self._plan.batches[jobs]) & 1
        return np.where(
            replaced, Version.REPLACING, self._held[np.searchsorted(self._edges, places, "right") - 1]
        )


def _expect_column(batch: pa.RecordBatch, name: str, wanted: pa.Array) -> None:
    if name not in batch.schema.names:
        raise WrongAnswer(f"no column {name}")
    got = batch[name].cast(wanted.type)
    if not got.equals(wanted):
        row = next(row for row in range(len(got)) if not got[row].equals(wanted[row]))
        expect(f"{name} of {batch['id'][row]}", repr(got[row].as_py()), repr(wanted[row].as_py()))


@lru_cache(maxsize=2)
def oracle_of(settings: Settings, target: Target) -> Oracle:
    return Oracle(settings, target)


def scan_shard(store: Store, settings: Settings, target: Target, shard: Shard) -> Finding:
    oracle = oracle_of(settings, target)

    def scan() -> Finding:
        rows = checksum = 0
        for batch in store.snapshot(target.commit).scan(shard=(shard.index, shard.count)):
            if len(batch):
                numbers = oracle.check_rows(batch)
                rows += len(numbers)
                checksum += int((numbers * numbers).sum())
        if rows not in (oracle.rows // shard.count, -(-oracle.rows // shard.count)):
            raise WrongAnswer(f"{rows} rows of {oracle.rows}")
        return Finding(shard.target, rows, checksum % 2**64)

    try:
        return persist(scan)
    except Unavailable:
        raise
    except (WrongAnswer, HedgerowError) as error:
        return Finding(shard.target, problem=f"{target.name}, shard {shard.index}/{shard.count}: {error}")
    finally:
        tick()
