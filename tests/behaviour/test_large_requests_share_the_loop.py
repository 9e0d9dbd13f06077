"""A front whose loop stands still gives no sign of life, so its clients leave it, and start again on the next."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest

import hedgerow
from hedgerow import values
from hedgerow.engine.cells import lookup
from hedgerow.engine.reading import provenance
from hedgerow.format import _scattered

WIDTH = 300


def most_in_a_turn(monkeypatch, owner, name, weigh=lambda *_: 1):
    """Add up a function's calls on the loop. The list gets a sum for each of the loop's turns that has any."""
    function, sums, is_open = getattr(owner, name), [0], []

    def counted(*args, **options):
        if loop := asyncio._get_running_loop():
            if not is_open:
                is_open.append(True)
                sums.append(0)
                loop.call_soon(is_open.clear)
            sums[-1] += weigh(*args)
        return function(*args, **options)

    monkeypatch.setattr(owner, name, counted)
    return sums


def wide(value):
    return {"id": ["a"], **{f"c{number}": [value] for number in range(WIDTH)}}


@pytest.fixture
def store(tmp_path):
    return hedgerow.connect(str(tmp_path / "store"))


@pytest.fixture
def job(store):
    main = store.create_branch("main")
    main.import_rows(wide(1))
    main.attach("p", wide(1))
    return store.create_branch("job", "main")


def test_replacing_and_merging_many_keys(store, job, monkeypatch):
    sums = most_in_a_turn(monkeypatch, values, "differ")
    job.attach("p", wide(2), replace=True)
    store.merge("job", "main")
    assert store.snapshot("main").get(["a"])[f"p/c{WIDTH - 1}"].to_pylist() == [2]
    assert sum(sums) >= WIDTH and max(sums) < WIDTH / 2


@pytest.mark.parametrize("replaces_row", [False, True])
def test_a_diff_of_many_keys(store, job, monkeypatch, replaces_row):
    job.attach("p", wide(2), replace=True)
    if replaces_row:
        job.import_rows(wide(2), replace=True)
    sums = most_in_a_turn(monkeypatch, values, "differ")
    assert store.diff("main", "job").read_all().num_rows == WIDTH + replaces_row
    assert sum(sums) >= WIDTH and max(sums) < WIDTH / 2


def test_a_history_of_many_keys(store, job, monkeypatch):
    job.attach("p", wide(2), replace=True)
    sums = most_in_a_turn(monkeypatch, provenance._Sample, "origins")
    assert len(store.history("job", "a")) == 1 + 2 * WIDTH
    assert sum(sums) >= WIDTH and max(sums) < WIDTH / 2


def test_a_shuffled_attach(store, monkeypatch):
    count, main = 600_000, store.create_branch("main")
    main.import_rows(pa.table({"id": pa.array(np.arange(count)).cast(pa.string())}))
    monkeypatch.setattr(lookup, "_MATCHES_A_STEP", 50_000, raising=False)
    looked_up = most_in_a_turn(monkeypatch, _scattered, "note_held", lambda queries, *_: len(queries))
    in_order = most_in_a_turn(monkeypatch, np, "argsort", len)
    numbers = np.random.default_rng(0).permutation(count)
    main.attach("p", pa.table({"id": pa.array(numbers).cast(pa.string()), "k": numbers}))
    assert sum(looked_up) >= count and max(looked_up) < count / 2 and max(in_order) < count / 2
    ids = ["0", "77777", str(count - 1)]
    assert store.snapshot("main").get(ids)["p/k"].to_pylist() == list(map(int, ids))


def test_a_refusal_does_not_record_a_huge_name(store, job):
    """It would go through the journal, and stay in every member's memory."""
    with pytest.raises(hedgerow.NotFound, match="there is no column 'p/kkk"):
        job.detach("p", ["k" * 30_000_000], op_id="huge")
    assert len(str(store.result("huge"))) < 20_000
