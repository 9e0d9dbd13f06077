"""A filter is evaluated once, by the store, and a reader fetches only what its shard needs."""

import pickle
import subprocess
import sys
from collections import Counter
from datetime import date
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import hedgerow
from hedgerow import InvalidInput
from hedgerow.client.reading import filters
from hedgerow.client.session import Session
from hedgerow.engine.reading.passing import Passing
from hedgerow.filters import parse
from hedgerow.folder import coordination
from hedgerow.service import questions

ROWS = 21_000
TABLE = pa.table(
    {
        "id": [f"s{i}" for i in range(ROWS)],
        "payload": [b"x" * (i % 5) for i in range(ROWS)],
        "day": pa.array(np.arange(ROWS, dtype=np.int32) % 9).view(pa.date32()),
        "n": range(ROWS),
        "price": [Decimal(i % 7) / 4 for i in range(ROWS)],
        "x": pa.array(np.arange(ROWS) % 10 / 10, pa.float32(), mask=np.arange(ROWS) % 11 == 0),
    }
)
N, SIZE = pc.field("n"), pc.binary_length(pc.field("payload"))
WIDE = (SIZE > 1) & ((N < 5000) | (N > 13_000))
"""A filter on the payload has short spans, so there are six here, and one has no row that passes."""


@pytest.fixture
def pin(store, n):
    main = store.create_branch(n.main)
    for start in range(0, ROWS, 7000):
        main.import_rows(TABLE[start : start + 7000])
    return store.pin(n.main, n.pin)


@pytest.fixture
def asked(monkeypatch):
    """Each request from now on, with its answer's table."""
    seen, exchange = [], Session.exchange

    def noting(session, request, data=None):
        answer = exchange(session, request, data)
        seen.append((request, answer[1]))
        return answer

    monkeypatch.setattr(Session, "exchange", noting)
    return seen


def test_every_kind_of_filter_gives_what_arrow_does(pin, store, monkeypatch):
    monkeypatch.setattr(filters, "_KEPT_SPANS", 2)
    for where in [
        WIDE,
        N < 0,
        pc.bit_wise_and(N, 63) == 0,
        pc.field("x") == pa.scalar(0.1, pa.float32()),
        pc.field("x") >= 0.5,
        pc.field("day") == date(1970, 1, 3),
        pc.field("price") > Decimal("0.75"),
        pc.ends_with(pc.field("id"), "7"),
        pc.field("id").isin(["s20999", "s3", "nope", "s3", None, ""]) & (N > 3),
        (pc.field("id") == "s8") | (pc.field("id") == "s7000"),
        (pc.field("id") == "s8") | (N == 9),
        pc.field("id") == "nope",
        ~pc.field("id").isin(["s1"]),
        pc.utf8_reverse(pc.field("id")) < "3",
        pc.round(pc.field("x")) == SIZE,
    ]:
        wanted, snapshot = TABLE.filter(where), store.snapshot(pin.id)
        assert snapshot.scan(where=where).read_all() == wanted
        assert snapshot.count(where=where) == len(wanted)
        for columns in ["n", "id"], ["payload"]:
            shards = [snapshot.scan(columns, (i, 3), where=where).read_all() for i in range(3)]
            assert pa.concat_tables(shards) == wanted.select(columns)
        at = np.random.default_rng(0).integers(0, len(wanted) or 1, min(len(wanted), 50))
        assert pickle.loads(pickle.dumps(snapshot)).take(at, where=where) == wanted.take(at)


def test_a_later_reader_in_another_process_reads_only_its_own_rows(pin, address, store, asked):
    script = (
        "import sys, hedgerow, pyarrow.compute as pc\n"
        "print(hedgerow.connect(*sys.argv[2:]).snapshot(sys.argv[1]).count(where=\"payload > b'x'\"))"
    )
    first = subprocess.run(
        [sys.executable, "-c", script, pin.id, *filter(None, address)], capture_output=True
    )
    assert int(first.stdout) == ROWS * 3 // 5
    shard = pin.scan(["n"], (63, 64), where="payload > b'x'").read_all()
    assert shard == TABLE.filter(SIZE > 1).select(["n"])[-len(shard) :]
    assert [request.parts for request, _ in asked if isinstance(request, questions.Tally)] == [[]]
    assert sum(len(table) for _, table in asked if table is not None) == len(shard)


def test_a_filter_on_ids_is_a_look_up(pin, store, n, asked):
    store.branch(n.main).remove(["s0", "s7001", "s7002"])
    snapshot = store.snapshot(n.main)
    asked.clear()
    found = snapshot.scan(["n"], where="id in ['s7003', 's7001', 's20000', 's1'] and n < 10000").read_all()
    assert found["n"].to_pylist() == [1, 7003]
    assert Counter(type(request).__name__ for request, _ in asked) == {"Locate": 1, "Take": 2}


def test_an_error_in_evaluating_is_refused_and_not_kept(pin):
    for _ in range(2):
        with pytest.raises(InvalidInput, match="divide by zero"):
            pin.count(where=pc.scalar(1) / N > 0)


def test_a_filter_is_sent_as_it_was_written_so_that_old_pins_are_replayed():
    """Its bytes are part of the fingerprint. These are 0.4.0's, which took the second filter too."""
    assert parse("x >= 0.9").encode().hex() == (
        "9392a6636f6c756d6e91a17893a8636f6e7374616e7493a6646f75626c65a092000091cb3feccccccccccccd"
        "93a463616c6cad677265617465725f657175616c80"
    )
    assert parse('"split" != "test"').encode().hex() == (
        "9393a8636f6e7374616e7493a6737472696e67a092000091a573706c697493a8636f6e7374616e7493a6737472696e67a092000091"
        "a47465737493a463616c6ca96e6f745f657175616c80"
    )


@pytest.mark.parametrize("address", ["cluster"], indirect=True)
def test_slow_filters_that_were_given_up_stop_no_other(store, address, n):
    rng = np.random.default_rng(0)
    store.create_branch(n.main).import_rows(
        {"id": list(map(str, range(500))), "payload": [rng.bytes(32_000) for _ in range(500)]}
    )
    impatient = hedgerow.connect(*address, timeout=0.5).snapshot(n.main)
    for end in "yz":
        slow = pc.match_substring_regex(pc.field("payload"), r"[\x00-\x7f].{1000}" * 2 + end * 5)
        with pytest.raises(hedgerow.Unavailable):
            impatient.count(where=slow)
    assert hedgerow.connect(*address, timeout=20).snapshot(n.main).count(where="id < '1'") == 1


def test_a_node_judges_a_filter_for_itself(pin):
    for where in b"", b"\xc1", parse("n").encode(), parse("n > 'a'").encode():
        with pytest.raises(InvalidInput, match="where"):
            pin.session.call(questions.Tally(questions.Passes(pin.id, where), [0]))


@pytest.mark.parametrize("address", ["folder"], indirect=True)
def test_a_folder_mends_damaged_answers_and_keeps_few(pin, tmp_path, monkeypatch):
    worked, names, work = [], set(), Passing.work
    monkeypatch.setattr(Passing, "work", lambda it, n: names.add(it.name) or worked.append(n) or work(it, n))
    monkeypatch.setattr(coordination, "CLAIM_SECONDS", 0.05)
    monkeypatch.setattr(coordination, "KEPT_QUESTIONS", 3)

    def read_through(name):
        """Another path to the folder is opened anew."""
        (tmp_path / name).symlink_to(tmp_path / "store")
        assert (
            hedgerow.connect(tmp_path / name).snapshot(pin.id).scan(where=WIDE, start=1).read_all() == wanted
        )

    wanted = TABLE.filter(WIDE)[1:]
    read_through("a")
    read_through("b")
    assert sorted(worked) == list(range(6))
    (question,) = (tmp_path / "store/answers" / name for name in names)
    for name in "0", "tallies":
        (question / name).write_bytes(b"\7" + (question / name).read_bytes()[1:-1] + b"\7")
    (question / "3").write_bytes(b"")
    read_through("c")
    assert sorted(worked[6:]) == [0, 3]
    assert [pin.count(where=f"n < {limit}") for limit in range(5)] == list(range(5))
    assert len(list(question.parent.iterdir())) == 3
