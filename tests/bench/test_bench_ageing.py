"""Ageing goes on from any interruption, and catches each planted wrong answer."""

from functools import partial

import pyarrow as pa
import pytest
from lying_store import LyingSnapshot, Wrapper, altered
from msgspec.structs import replace

import hedgerow
from hedgerow.bench.ageing.history import Course, History, Job
from hedgerow.bench.ageing.run import age
from hedgerow.bench.calls import WrongAnswer
from hedgerow.bench.settings import BenchError, Settings

SMALL = Settings(run="r", base="b", rows=10, batch_rows=2, age=20, processes=1, saturate=2)


class Liar(Wrapper):
    def __init__(self, folder, lie):
        super().__init__(hedgerow.connect(folder), lie)

    def merge(self, *arguments, **options):
        commit = self._inner.merge(*arguments, **options)
        return altered(commit, added=commit.added + (self._lie == "miscount a merge"))

    def snapshot(self, ref):
        return Lies(self._inner.snapshot(ref), self._lie)


class Lies(LyingSnapshot):
    def get(self, ids, columns):
        return self._inner.get(ids[::-1] if self._lie == "mix up inputs" else ids, columns)

    def scan(self, shard):
        return pa.Table.from_batches(super().scan(shard)).to_reader()


def test_a_longer_history_begins_with_a_shorter_and_completes_its_keys():
    short, long = History(replace(SMALL, age=3001)), History(replace(SMALL, age=40_000))
    for job in range(3001):
        (ours, our_rows), (theirs, their_rows) = short.work(job), long.work(job)
        assert (ours, our_rows.tolist(), short.course(job)) == (theirs, their_rows.tolist(), long.course(job))
    producer, jobs = long.enrichments[1]
    assert sorted(row for job in jobs for row in long.work(job)[1]) == list(range(2 * producer.blocks))


def test_jobs_of_every_course_can_be_run_again(tmp_path):
    connect, settings = partial(hedgerow.connect, str(tmp_path)), replace(SMALL, base="b6", age=250)
    age(connect, replace(settings, age=1))
    history = History(settings)
    for course in Course:
        Job(connect(), history, [history.course(job) for job in range(250)].index(course)).run()
    aged = age(connect, settings)
    assert (aged.new_jobs, aged.rows_checked) == (249, connect().snapshot(aged.trunk).count())
    with pytest.raises(BenchError, match="250 jobs already"):
        age(connect, replace(settings, age=100))


@pytest.mark.parametrize(
    "lie",
    ["miscount a merge", "mix up inputs", "drop a row", "repeat a row", "drop a value", "invent a value"],
)
def test_a_lie_is_caught(tmp_path, lie):
    with pytest.raises(WrongAnswer):
        age(partial(Liar, str(tmp_path), lie), SMALL)
