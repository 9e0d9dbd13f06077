"""What `enrich` commits is what `fn` gave for that sample, and what it leaves is counted."""

import multiprocessing
import os
import signal
import sys
import threading
import time
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from enrich_rig import assert_doubled, double, ids, load, missing, once

import hedgerow
from hedgerow import EnrichmentFailed, EnrichmentReport, NotFound, Unauthorized
from hedgerow.client.session import Session


def test_fn_may_reuse_its_buffer(store, n):
    load(store, n.main, 100)
    buffer = np.zeros(100, np.int64)

    def fn(rows):
        if 41 in (x := rows["x"].to_numpy()):
            raise ValueError
        return {"id": rows["id"], "y": np.multiply(x, 2, out=buffer[: len(x)])}

    with pytest.raises(EnrichmentFailed):
        store.enrich(n.main, "p", ["y"], fn)
    assert_doubled(store, n.main, but=ids(1, 41))


@pytest.mark.parametrize("column", ["ok", "consent/ok"])
def test_a_sample_that_stops_passing_the_filter_gets_no_value(store, n, column):
    (main := store.create_branch(n.main)).import_rows({"id": ids(50), "x": range(50), "ok": [True] * 50})
    main.attach("consent", {"id": ids(50), "ok": [True] * 50})
    withdrawn = {"id": ids(50)[::7], "ok": [False] * 8}

    def withdraw():
        main.import_rows(withdrawn, replace=True) if column == "ok" else main.attach(
            "consent", withdrawn, True
        )

    report = store.enrich(n.main, "p", ["y"], once(withdraw), ["x"], where=pc.field(column), batch_size=10)

    assert (sorted(missing(store, n.main)), report.skipped) == (withdrawn["id"], 0)


@pytest.fixture
def sizes(monkeypatch):
    """Of the tables that the store answers with."""
    sizes, exchange = [], Session.exchange

    def weighing(session, request, data=None):
        answer = exchange(session, request, data)
        sizes.append(0 if answer[1] is None else answer[1].nbytes)
        return answer

    monkeypatch.setattr(Session, "exchange", weighing)
    return sizes


def test_a_filter_on_a_small_struct_reads_only_the_audio_that_passes(embedded, n, sizes):
    rows = {
        "id": ids(100),
        "x": range(100),
        "payload": [bytes(5000)] * 100,
        "s": [{"a": at} for at in range(100)],
    }
    embedded.create_branch(n.main).import_rows(rows)

    embedded.enrich(n.main, "p", ["y"], double, where=pc.field("s", "a") < 2)

    assert sum(sizes) < 20_000 and embedded.snapshot(n.main).count("p/y") == 2


def test_a_filter_on_audio_is_read_a_batch_at_a_time(embedded, n, sizes):
    clips = [bytes(1000 + number % 2) for number in range(100)]
    embedded.create_branch(n.main).import_rows({"id": ids(100), "x": range(100), "payload": clips})
    where = pc.binary_length(pc.field("payload")) > 1000
    embedded.enrich(n.main, "p", ["y"], double, ["x"], where=where, batch_bytes=10_000)

    assert max(sizes) < 15_000
    assert_doubled(embedded, n.main, but=ids(100)[::2])


def test_samples_whose_input_goes_during_the_run_are_counted(store, n):
    load(store, n.main, 50)
    (main := store.branch(n.main)).attach("in", {"id": ids(50), "k": [1] * 50})
    fn = once(lambda: main.detach("in", ids=ids(50)[::2]))

    report = store.enrich(n.main, "p", ["y"], fn, ["x", "in/k"], batch_size=10)

    assert report.skipped == len(missing(store, n.main)) == 25


def test_a_sample_whose_audio_is_corrected_is_computed_again(store, n):
    (main := store.create_branch(n.main)).import_rows({"id": ["a"], "x": [1], "payload": [b"old"]})
    fn = once(lambda: main.import_rows({"id": ["a"], "payload": [b"new"]}, replace=True))

    store.enrich(n.main, "p", ["y"], fn, ["x"])

    assert_doubled(store, n.main)


def test_the_keys_of_a_sample_are_dropped_together(store, n):
    load(store, n.main, 2)
    main = store.branch(n.main)

    def fn(rows):
        main.attach("p", {"id": ids(1), "y": [0]})
        main.detach("p", ["y"], ids(1))
        return double(rows).append_column("z", rows["x"])

    report = store.enrich(n.main, "p", ["y", "z"], fn)

    assert missing(store, n.main, "z") == missing(store, n.main) == ids(1) and report.skipped == 1


def test_a_result_that_was_read_before_a_detach_of_its_empty_cell_is_dropped(embedded, n):
    load(embedded, n.main, 3)
    (main := embedded.branch(n.main)).attach("p", {"id": ids(1), "y": [0]})

    embedded.enrich(n.main, "p", ["y"], once(lambda: main.detach("p")))

    assert missing(embedded, n.main) == ids(3)


def test_a_batch_does_not_land_on_another_branch_of_the_same_name(store, n):
    load(store, n.base, 5)
    store.create_branch(n.main, n.base)

    def make_anew():
        store.delete_branch(n.main)
        store.create_branch(n.main, n.base)

    with pytest.raises(NotFound):
        store.enrich(n.main, "p", ["y"], once(make_anew))
    assert store.snapshot(n.main).count("p/y") == 0


def test_a_batch_that_another_worker_cut_is_held_to_this_ones_bytes(embedded, n, monkeypatch):
    embedded.create_branch(n.main).import_rows({"id": ids(40), "x": range(40), "payload": [bytes(1000)] * 40})
    monkeypatch.setattr("hedgerow.client.enrich.worker._cut", lambda addresses, *_: [addresses])
    sizes = []

    embedded.enrich(
        n.main, "p", ["y"], lambda rows: sizes.append(len(rows)) or double(rows), batch_bytes=5500
    )

    assert max(sizes) == 5
    assert_doubled(embedded, n.main)


class Panic(BaseException):
    pass


@pytest.mark.parametrize("error", [SystemExit(1), Panic()], ids=repr)
def test_a_sample_on_which_fn_exits_is_a_failure(embedded, n, error):
    load(embedded, n.main, 50)

    def fn(rows):
        if 7 in rows["x"].to_pylist():
            raise error
        return double(rows)

    with pytest.raises(BaseException) as raised:
        embedded.enrich(n.main, "p", ["y"], fn)
    assert raised.type is EnrichmentFailed
    assert_doubled(embedded, n.main, but=ids(1, 7))


def stop_tidily(number, frame):
    del number, frame
    sys.exit(9)


def stop_once(number, _):
    signal.signal(number, signal.SIG_IGN)
    sys.exit(9)


@pytest.mark.parametrize(
    "handler",
    [lambda *_: sys.exit(9), partial(lambda status, *_: sys.exit(status), 9), stop_once, stop_tidily],
)
def test_but_the_programs_own_signal_handler_ends_the_run(embedded, n, handler):
    load(embedded, n.main, 50)
    previous = signal.signal(signal.SIGUSR1, handler)
    try:
        with pytest.raises(SystemExit, match="9"):
            embedded.enrich(n.main, "p", ["y"], once(lambda: signal.raise_signal(signal.SIGUSR1)))
    finally:
        signal.signal(signal.SIGUSR1, previous)


@pytest.mark.filterwarnings("ignore:fn has failed")
@pytest.mark.parametrize("has_worked_before", [True, False])
def test_a_rerun_reaches_a_good_sample_among_bad_ones(embedded, n, has_worked_before):
    load(embedded, n.main, 400, start=1)
    if has_worked_before:
        load(embedded, n.main, 1)
        embedded.branch(n.main).attach("p", {"id": ids(1), "y": [0]})

    def fn(rows):
        if set(rows["x"].to_pylist()) - {0, 102}:
            raise ValueError
        return double(rows)

    for _ in range(1 if has_worked_before else 2):
        with pytest.raises(EnrichmentFailed) as raised:
            embedded.enrich(n.main, "p", ["y"], fn, batch_size=100)

    assert (raised.value.total, embedded.snapshot(n.main).count("p/y")) == (399, 1 + has_worked_before)


def test_only_a_rerun_that_fails_as_an_earlier_run_did_tries_every_sample(store, n):
    load(store, n.main, 120)

    def total(fn):
        with pytest.raises(EnrichmentFailed) as raised:
            store.enrich(n.main, "p", ["y"], fn)
        return raised.value.total

    assert [total(lambda _: 1 / 0), total(lambda _: [][0])] == [48, 48]
    with pytest.warns(UserWarning, match="division by zero"):
        assert total(lambda _: 1 / 0) == 120


@pytest.mark.filterwarnings("ignore:fn has failed")
def test_such_a_rerun_stops_if_it_fails_on_what_another_worker_has_managed_since(embedded, n):
    load(embedded, n.main, 1000)
    with pytest.raises(EnrichmentFailed):
        embedded.enrich(n.main, "p", ["y"], lambda _: 1 / 0)
    calls = []

    def fn(rows):
        calls.append(rows)
        if len(calls) == 100:
            embedded.branch(n.main).attach("p", {"id": ids(1), "y": [0]})
        return 1 / 0

    with pytest.raises(EnrichmentFailed, match="stopped early"):
        embedded.enrich(n.main, "p", ["y"], fn)
    assert 100 < len(calls) < 400


@pytest.mark.parametrize("where", [None, "x < 25"])
def test_what_was_committed_and_then_detached_is_counted_but_not_what_came_later(store, n, where):
    load(store, n.main, 30)
    (main := store.branch(n.main)).attach("p", {"id": ids(2), "y": [0, 2]})
    done = []

    def fn(rows):
        if 9 in rows["x"].to_pylist():
            raise ValueError
        if not done and len(missing(store, n.main)) <= 22:
            had = sorted(set(ids(30)) - set(missing(store, n.main)))
            done.append(main.detach("p", ids=had[:6]))
            load(store, n.main, 5, start=-5)
        return double(rows)

    with pytest.raises(EnrichmentFailed) as raised:
        store.enrich(n.main, "p", ["y"], fn, where=where, batch_size=3)

    began_with = set(ids(25 if where else 30)[2:])
    assert len(began_with.intersection(missing(store, n.main))) == 5
    assert (raised.value.total, raised.value.report.skipped) == (1, 4)


def test_committed_counts_samples_whichever_keys_they_lacked(store, n):
    load(store, n.main, 10)
    (main := store.branch(n.main)).attach("p", {"id": ids(5), "y": [0] * 5, "z": [0] * 5})

    def fn(rows):
        main.attach("p", {"id": ids(4, 5), "y": [0] * 4, "z": [0] * 4, "w": [0] * 4})
        return {"id": rows["id"]} | dict.fromkeys("wyz", rows["x"])

    assert store.enrich(n.main, "p", ["w", "y", "z"], fn) == EnrichmentReport(10, 6)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_that_fn_forks_dies_of_sigterm(embedded, n):
    load(embedded, n.main, 1)

    def fn(rows):
        child = multiprocessing.get_context("fork").Process(
            target=lambda: os.kill(os.getpid(), signal.SIGTERM)
        )
        child.start()
        child.join()
        return pa.table({"id": rows["id"], "y": [child.exitcode]})

    embedded.enrich(n.main, "p", ["y"], fn)

    assert embedded.snapshot(n.main).get(ids(1))["p/y"].to_pylist() == [-signal.SIGTERM]


def test_a_filter_whose_columns_have_no_size_is_still_surveyed(embedded, n, monkeypatch):
    embedded.create_branch(n.main).import_rows({"id": ids(3), "x": range(3), "marks": [[1], [2], None]})

    async def nothing(_, __, addresses, ___):
        return np.zeros(len(addresses), np.int64)

    monkeypatch.setattr(
        "hedgerow.service.handlers.enrich.row_sizes", nothing
    )  # As for a column that was freed.
    embedded.enrich(n.main, "p", ["y"], double, where=pc.field("marks").is_null())

    assert missing(embedded, n.main) == ids(2)


@pytest.mark.filterwarnings("ignore:fn has failed")
@pytest.mark.parametrize("works", [True, False])
def test_an_early_stop_is_forgotten_once_a_run_has_tried_every_sample(store, n, works):
    load(store, n.main, 120)

    def total():
        with pytest.raises(EnrichmentFailed) as raised:
            store.enrich(n.main, "p", ["y"], lambda _: 1 / 0)
        return raised.value.total

    assert total() == 48
    if works:
        store.enrich(n.main, "p", ["y"], double)
        store.branch(n.main).detach("p")
    else:
        assert total() == 120
    assert total() == 48


def test_fn_gets_a_batch_only_once_the_last_is_committed(store, n, monkeypatch):
    """So a death costs one batch, however long a commit takes."""
    load(store, n.main, 30)
    operate, saved = Session.operate, []

    def slowly(session, request, data=None):
        time.sleep(0.2)
        return operate(session, request, data)

    def fn(rows):
        saved.append(store.snapshot(n.main).count("p/y"))
        return double(rows)

    monkeypatch.setattr(Session, "operate", slowly)
    store.enrich(n.main, "p", ["y"], fn, batch_size=10, overlap=False)
    assert saved == [0, 10, 20]


def test_with_overlap_fn_works_beside_the_last_commit_and_no_earlier_one(store, n, monkeypatch):
    load(store, n.main, 50)
    operate, saved, begun = Session.operate, [], threading.Semaphore(0)

    def once_fn_has_the_next(session, request, data=None):
        assert begun.acquire(timeout=60)
        return operate(session, request, data)

    def fn(rows):
        saved.append(store.snapshot(n.main).count("p/y"))
        for _ in range((len(saved) > 1) + (len(saved) == 5)):
            begun.release()
        return double(rows)

    monkeypatch.setattr(Session, "operate", once_fn_has_the_next)
    monkeypatch.setattr(time, "thread_time", lambda: 0)  # On a slow machine, `fn` would count as computing.
    assert store.enrich(n.main, "p", ["y"], fn, batch_size=10).committed == 50
    assert saved == [0, 0, 10, 20, 30]
    assert_doubled(store, n.main)


def test_in_a_folder_no_commit_runs_behind_a_fn_that_computes(tmp_path, monkeypatch):
    load(store := hedgerow.connect(tmp_path), "main", 30)
    saved = []

    def fn(rows):
        saved.append(store.snapshot("main").count("p/y"))
        return double(rows)

    monkeypatch.setattr(time, "thread_time", lambda: 1000 * len(saved))
    store.enrich("main", "p", ["y"], fn, batch_size=10)
    assert saved == [0, 10, 20]


@pytest.mark.parametrize("count", [10, 50])
def test_a_commit_that_fails_behind_fn_ends_the_call(store, n, monkeypatch, count):
    load(store, n.main, count)
    given = []

    def refuse(*_):
        raise Unauthorized("no more")

    monkeypatch.setattr(Session, "operate", refuse)
    with pytest.raises(Unauthorized, match="no more"):
        store.enrich(n.main, "p", ["y"], lambda rows: given.append(rows) or double(rows), batch_size=10)
    assert len(given) <= 2
