"""What `Store.enrich` promises, to workers that are threads of this process."""

import itertools
import pickle
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from enrich_rig import assert_doubled, double, ids, load, until

from hedgerow import EnrichmentFailed, EnrichmentReport, InvalidInput, NotFound


class Spy:
    def __init__(self, fn=double):
        self.fn = fn
        self.batches = []

    def __call__(self, rows):
        self.batches.append(rows)
        return self.fn(rows)

    def seen(self):
        return Counter(sample for rows in self.batches for sample in rows["id"].to_pylist())


def raising_on(bad):
    def fn(rows):
        if found := set(bad) & set(rows["id"].to_pylist()):
            raise ValueError(f"cannot decode {min(found)}")
        return double(rows)

    return fn


def test_a_rerun_computes_exactly_the_missing_samples(store, n):
    load(store, n.main, 1000)
    store.branch(n.main).attach("p", pa.table({"id": ids(1000)[::3], "y": list(range(0, 2000, 6))}))
    spy = Spy()
    assert store.enrich(n.main, "p", ["y"], spy, batch_size=100) == EnrichmentReport(666, 666)
    assert spy.seen() == Counter(set(ids(1000)) - set(ids(1000)[::3]))
    assert {len(rows) for rows in spy.batches} == {100, 66}
    head = store.snapshot(n.main).id
    assert store.enrich(n.main, "p", ["y"], spy) == EnrichmentReport(0, 0)
    assert store.snapshot(n.main).id == head
    load(store, n.main, 5, start=1000)
    assert store.enrich(n.main, "p", ["y"], spy) == EnrichmentReport(5, 5)
    assert_doubled(store, n.main)
    assert n.among(store.branches()) == ["main"]


def test_workers_share_the_work_and_each_returns_when_all_is_done(store, n):
    for start in range(0, 3000, 500):
        load(store, n.main, 500, start)
    spy = Spy()

    def work(_):
        report = store.enrich(n.main, "p", ["y"], spy, batch_size=37)
        assert store.snapshot(n.main).count("p/y") == 3000
        return report

    with ThreadPoolExecutor(16) as pool:
        reports = list(pool.map(work, range(16)))
    assert spy.seen() == Counter(ids(3000))
    assert sum(it.computed for it in reports) == sum(it.committed for it in reports) == 3000
    assert_doubled(store, n.main)
    assert not [run for run in store.enrichments() if run.trunk == n.main]


def test_rows_beyond_one_survey_are_found(store, n):
    load(store, n.main, 300_000)
    missing = {0, 70_000, 299_999}
    done = [number for number in range(300_000) if number not in missing]
    store.branch(n.main).attach("p", pa.table({"id": pa.array(ids(300_000)).take(done), "y": done}))
    spy = Spy()
    store.enrich(n.main, "p", ["y"], spy)
    assert spy.seen() == Counter(f"s{number:07d}" for number in missing)


def test_rows_merged_in_below_older_ones_are_found(store, n):
    store.create_branch(n.main)
    store.create_branch(n.side, n.main)
    load(store, n.side, 10)
    load(store, n.main, 10, start=10)
    store.enrich(n.main, "p", ["y"], double)
    store.merge(n.side, n.main)
    assert store.enrich(n.main, "p", ["y"], double).computed == 10
    assert_doubled(store, n.main)


def test_a_worker_that_starts_later_covers_the_rows_that_came_in_between(store, n):
    load(store, n.main, 10)
    started, joined = threading.Event(), threading.Event()

    def waits(rows):
        started.set()
        joined.wait()
        return double(rows)

    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(store.enrich, n.main, "p", ["y"], waits)
        started.wait()
        load(store, n.main, 10, start=10)
        second = pool.submit(store.enrich, n.main, "p", ["y"], double)
        while not (runs := [run for run in store.enrichments() if run.trunk == n.main and run.workers == 2]):
            pass
        joined.set()
    assert (runs[0].producer, runs[0].keys, runs[0].leased) == ("p", ("y",), 10)
    assert (first.result().computed, second.result().computed) == (10, 10)
    assert_doubled(store, n.main)


def test_keys_that_are_there_stay_and_the_missing_ones_come_from_one_result(store, n):
    load(store, n.main, 4)
    trunk, counter = store.branch(n.main), itertools.count(100)
    trunk.attach("p", pa.table({"id": ids(1), "a": [-1]}))

    def fn(rows):
        trunk.attach("p", pa.table({"id": ids(1, 1), "a": [-2], "b": [-2]}))
        drawn = [next(counter) for _ in range(len(rows))]
        return pa.table({"b": drawn, "a": drawn, "id": rows["id"]}).take([3, 2, 1, 0])

    assert store.enrich(n.main, "p", ["a", "b"], fn) == EnrichmentReport(4, 3)
    found = store.snapshot(n.main).scan(["p/a", "p/b"]).read_all().to_pydict()
    assert found == {"p/a": [-1, -2, 102, 103], "p/b": [100, -2, 102, 103]}


def test_the_next_batch_is_leased_and_the_last_is_saved_while_fn_runs(store, n):
    load(store, n.main, 30)

    def fn(rows):
        if rows["x"][0].as_py() == 10:
            until(lambda: store.snapshot(n.main).count("p/y") == 10)
            until(lambda: [run.leased for run in store.enrichments() if run.trunk == n.main] == [20])
        return double(rows)

    assert store.enrich(n.main, "p", ["y"], fn, batch_size=10).committed == 30


def test_a_null_result_is_done(store, n):
    load(store, n.main, 5)
    spy = Spy(lambda rows: {"id": rows["id"], "y": [None] * len(rows)})
    for _ in range(2):
        store.enrich(n.main, "p", ["y"], spy)
    assert spy.seen() == Counter(ids(5))


def test_where_selects_by_row_columns_and_keys(store, n):
    load(store, n.main, 100)
    store.branch(n.main).attach("vad", pa.table({"id": ids(50), "speech": [True, False] * 25}))
    spy, where = Spy(), pc.field("vad/speech") & (pc.field("x") >= 10)
    for _ in range(2):
        store.enrich(n.main, "p", ["y"], spy, ["x"], where=where, batch_size=8)
    assert spy.seen() == Counter(ids(50)[10::2])
    assert [(len(rows), rows.column_names) for rows in spy.batches] == [
        (size, ["id", "x"]) for size in (8, 8, 4)
    ]


def test_batches_are_bounded_in_bytes(store, n):
    payloads = [bytes([number]) * 100_000 for number in range(20)]
    store.create_branch(n.main).import_rows(pa.table({"id": ids(20), "payload": payloads}))
    spy = Spy(
        lambda rows: pa.table({"id": rows["id"], "y": [clip[0] for clip in rows["payload"].to_pylist()]})
    )
    store.enrich(n.main, "p", ["y"], spy, batch_bytes=450_000)
    assert [len(rows) for rows in spy.batches] == [4] * 5
    assert store.snapshot(n.main).scan(["p/y"]).read_all()["p/y"].to_pylist() == list(range(20))


def test_a_bound_in_bytes_that_batches_do_not_reach_shortens_none(store, n):
    store.create_branch(n.main).import_rows({"id": ids(40), "x": range(40), "payload": [bytes(100_000)] * 40})
    store.enrich(n.main, "p", ["y"], spy := Spy(double), batch_size=4, batch_bytes=1_050_000)
    assert [len(rows) for rows in spy.batches] == [4] * 10


@pytest.mark.parametrize("bad", [ids(1, 0), ids(600)[5::50], ids(200, 0)], ids=["first", "spread", "stretch"])
def test_bad_samples_are_isolated_listed_and_tried_by_the_next_run(store, n, bad):
    load(store, n.main, 600)
    spy = Spy(raising_on(bad))
    with pytest.raises(EnrichmentFailed, match="cannot decode") as caught:
        store.enrich(n.main, "p", ["y"], spy, batch_size=128)
    error = pickle.loads(pickle.dumps(caught.value))
    assert error.failures == {sample: f"ValueError: cannot decode {sample}" for sample in bad}
    assert (error.total, error.report) == (len(bad), EnrichmentReport(600 - len(bad), 600 - len(bad)))
    alone = Counter(rows["id"][0].as_py() for rows in spy.batches if len(rows) == 1)
    assert {alone[sample] for sample in bad} == {3}
    assert_doubled(store, n.main, but=bad)
    assert store.enrich(n.main, "p", ["y"], double).computed == len(bad)
    assert_doubled(store, n.main)


def test_a_passing_failure_is_retried(store, n):
    load(store, n.main, 1)
    attempts = itertools.count()
    store.enrich(n.main, "p", ["y"], lambda rows: double(rows) if next(attempts) else 1 / 0)
    assert_doubled(store, n.main)


@pytest.mark.parametrize("good_calls", [0, 2])
def test_a_function_that_fails_on_everything_stops_early(store, n, good_calls):
    load(store, n.main, 20_000)
    spy = Spy(lambda rows: double(rows) if len(spy.batches) <= good_calls else 1 / 0)
    with pytest.raises(EnrichmentFailed, match=r"stopped early.*division by zero") as caught:
        store.enrich(n.main, "p", ["y"], spy)
    assert isinstance(caught.value.__cause__, ZeroDivisionError)
    assert len(spy.batches) < 120
    assert store.enrich(n.main, "p", ["y"], double).computed == 20_000 - 1024 * good_calls
    assert_doubled(store, n.main)


@pytest.mark.parametrize(
    ("result", "message"),
    [
        ({"id": ids(2), "y": [0, 0]}, r"ids: 1 missing \('s0000002'\)"),
        ({"id": ids(4), "y": [0] * 4}, r"ids: 1 extra \('s0000003'\)"),
        ({"id": [*ids(2), ids(1)[0]], "y": [0] * 3}, r"1 missing \('s0000002'\); 1 repeated \('s0000000'\)"),
        ({"id": [0, 1, 2], "y": [0] * 3}, "3 missing"),
        ({"id": ids(3), "z": [0] * 3}, r"columns: 1 missing \('y'\); 1 extra \('z'\)"),
        (None, "must return a table"),
    ],
)
def test_a_wrong_result_is_refused_by_name(store, n, result, message):
    load(store, n.main, 3)
    with pytest.raises(InvalidInput, match=message):
        store.enrich(n.main, "p", ["y"], lambda _: result)
    assert store.snapshot(n.main).count("p/y") == 0


def test_a_result_of_another_type_ends_the_run(store, n):
    load(store, n.main, 30)
    store.branch(n.main).attach("p", pa.table({"id": ids(1), "y": ["text"]}))
    with pytest.raises(InvalidInput, match="p/y"):
        store.enrich(n.main, "p", ["y"], double, batch_size=10)


def test_bad_arguments_are_refused(store, n):
    load(store, n.main, 3)
    store.pin(n.main, n.pin)
    good = {"trunk": n.main, "producer": "p", "keys": ["y"], "fn": double}
    for wrong in (
        {"trunk": n.pin},
        {"producer": "a/b"},
        {"keys": "y"},
        {"keys": ["id"]},
        {"keys": ["y", "y"]},
        {"fn": None},
        {"batch_size": 0},
        {"batch_bytes": 0},
        {"where": "x >"},
    ):
        with pytest.raises(InvalidInput):
            store.enrich(**good | wrong)
    for absent in ({"trunk": n.nothing}, {"columns": ["nothing"]}):
        with pytest.raises(NotFound):
            store.enrich(**good | absent)
