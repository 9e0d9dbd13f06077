"""DuckDB and Polars read only what a query needs, and give what they would for a table in memory."""

import json
import pickle
import subprocess
import sys
from decimal import Decimal

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from click.testing import CliRunner

from hedgerow import values
from hedgerow.cli import main
from hedgerow.client.reading import streams
from hedgerow.client.session import Session

ROWS, CLIP_BYTES = 2000, 2000
TABLE = pa.table(
    {
        "id": [f"s{i}" for i in range(ROWS)],
        "payload": [bytes([i % 256]) * CLIP_BYTES for i in range(ROWS)],
        "lang": ["en", "de", "fr", None] * (ROWS // 4),
        "n": range(ROWS),
        "p/f": [1.0, float("nan"), None, -1.0] + [None] * (ROWS - 4),
    }
)
NO_AUDIO, LOOK_UP = 80_000, 3 * CLIP_BYTES


@pytest.fixture
def pin(store, n):
    branch = store.create_branch(n.main)
    branch.import_rows(TABLE.drop_columns("p/f"))
    branch.attach("p", {"id": TABLE["id"][:4], "f": TABLE["p/f"][:4]})
    return store.pin(n.main, n.pin)


@pytest.fixture
def moved(monkeypatch):
    """The sizes of the answers."""
    sizes, exchange = [], Session.exchange

    def weighing(session, request, data=None):
        answer = exchange(session, request, data)
        sizes.append(0 if answer[1] is None else answer[1].nbytes)
        return answer

    monkeypatch.setattr(Session, "exchange", weighing)
    return sizes


@pytest.mark.parametrize("dictionaries", [False, True])
def test_duckdb(pin, moved, dictionaries):
    pushed, plain = duckdb.connect(), duckdb.connect()
    pushed.register("samples", pin.to_dataset(dictionaries=dictionaries))
    plain.register("samples", TABLE)
    for query, most_bytes in [
        ("select lang, count(*) from samples group by all order by all", NO_AUDIO),
        ("select count(*) from samples a join samples b using (id)", NO_AUDIO),
        ("select * from samples where id = 's77'", LOOK_UP),
        ("select * from samples where id in ('s77', 's1999', 'nope') and lang is not null", LOOK_UP),
        ("select payload from samples where n < 10 and lang = 'en'", NO_AUDIO),
        ("select n from samples where lang not in ('en', 'de')", NO_AUDIO),
        ('select id from samples where "p/f" > 0', NO_AUDIO),
        ("select * from samples where n < 0", 0),
        ("select payload from samples limit 3", NO_AUDIO),
    ]:
        moved.clear()
        assert pushed.sql(query).fetchall() == plain.sql(query).fetchall(), query
        assert sum(moved) <= most_bytes, query


def test_dictionaries_that_differ_in_each_batch(store, n, monkeypatch):
    monkeypatch.setattr(streams, "WINDOW_ROWS", 1)
    branch, rng, parts = store.create_branch(n.main), np.random.default_rng(5), []
    for part, distinct in enumerate([3, 3, 1, 40, 100_000, 3, 3, 3]):
        words = [
            None if it == 1 else "é" * (it % 7) + str(it + part) for it in rng.integers(distinct, size=6000)
        ]
        parts.append(
            pa.table({"id": [f"{part}-{at}" for at in range(6000)], "word": words, "n": range(6000)})
        )
        branch.import_rows(parts[-1])
    dataset, table = store.snapshot(n.main).to_dataset(dictionaries=True), pa.concat_tables(parts)
    assert dataset.schema.types == [pa.string(), pa.int64(), pa.dictionary(pa.int32(), pa.string())]
    assert dataset.to_table().select(table.column_names).cast(table.schema) == table
    narrowed = pickle.loads(pickle.dumps(dataset.filter(pc.field("word") == "0")))
    assert narrowed.schema == dataset.schema
    assert narrowed.count_rows() == table["word"].to_pylist().count("0")
    for threads in 1, 4:
        pushed, plain = (duckdb.connect(config={"threads": threads}) for _ in range(2))
        pushed.register("samples", dataset)
        plain.register("samples", table)
        for query in [
            "select word, count(*), sum(n) from samples group by all",
            "select id, word, typeof(word), length(word) from samples",
            "select id from samples where word is null or word > 'é'",
            "select word from samples where word in ('0', 'éé7') or word like '%99'",
            "select word, count(*) from samples a join (from samples where n < 3) b using (word) group by all",
        ]:
            query += " order by all"
            assert pushed.sql(query).fetchall() == plain.sql(query).fetchall(), query


@pytest.mark.parametrize("distinct", [1, 300, 4096, 4097, 20_000])
def test_text_as_a_dictionary(distinct):
    rng = np.random.default_rng(distinct)
    words = [
        "\0" * (at % 19) + str(at // 19) * (at >= 19) + "x" * 8 * (at % 3 == 2) for at in range(distinct)
    ]
    text = pa.array(words).take(np.append(np.arange(distinct), rng.integers(distinct, size=9000)))
    assert len(values.as_dictionary(text).dictionary) == (distinct if distinct <= 4096 else len(text))
    with_nulls = pc.if_else(rng.random(len(text)) < 0.2, None, text)
    for each in text, with_nulls, text[5:-3], with_nulls[13:], text[:0], pa.nulls(3, pa.string()):
        (found := values.as_dictionary(each)).validate(full=True)
        assert found.dictionary_decode() == each


def test_polars(pin, moved):
    pushed, plain, id, n = pin.to_polars(), pl.LazyFrame(TABLE), pl.col("id"), pl.col("n")
    for query, most_bytes in [
        (lambda rows: rows.group_by("lang").len().sort("lang"), NO_AUDIO),
        (lambda rows: rows.select(pl.len()), NO_AUDIO),
        (lambda rows: rows.filter(id == "s77"), LOOK_UP),
        (lambda rows: rows.filter((id == "s77") | (pl.lit("s5") == id), n > 5), LOOK_UP),
        (lambda rows: rows.filter(id.is_in([f"s{i}" for i in range(1998, 3000)])), LOOK_UP),
        (lambda rows: rows.filter((id == "s77") | (n == 5)), NO_AUDIO),
        (lambda rows: rows.filter(~id.is_in(["s1"])).select(n.sum()), NO_AUDIO),
        (lambda rows: rows.filter(pl.col("p/f") > 0), NO_AUDIO),
        (lambda rows: rows.filter(id.str.contains("^s199")), NO_AUDIO),
        (lambda rows: rows.filter(n > 100).select("lang"), NO_AUDIO),
        (lambda rows: rows.filter(n < 0), NO_AUDIO),
        (lambda rows: rows.head(2), LOOK_UP),
        (lambda rows: rows.head(2).filter(id.is_in(["s1", "s9"])), LOOK_UP),
        (lambda rows: rows.filter(n > 1990).head(2), NO_AUDIO),
    ]:
        moved.clear()
        found, wanted = query(pushed).collect(), query(plain).collect()
        assert found.equals(wanted) and found.schema == wanted.schema, query(plain).explain()
        assert sum(moved) <= most_bytes, query(plain).explain()


def test_names_that_differ_only_in_case_are_never_taken_for_each_other(store, address, n):
    store.create_branch(n.main).import_rows(
        {"id": ["a", "b"], "who": ["x", "y"], "Who": ["y", "x"], "WHO#1": [1, 2], "s": [{"k": 1, "K": 2}] * 2}
    )
    snapshot, sql = store.snapshot(n.main), duckdb.connect()
    sql.register("samples", snapshot.to_dataset())
    for name in "who", '"Who"', "s.k":
        with pytest.raises(duckdb.BinderException):
            sql.sql(f"select {name} from samples")
    query = (
        """select id, "Who#2", "WHO#1", s."k#2", s."K#1" from samples where "who#3" = 'x' and s."k#2" = 1"""
    )
    assert sql.sql(query).fetchall() == [("a", "y", 1, 1, 2)]
    assert snapshot.to_polars().filter(pl.col("who") == "x").collect()["Who"].to_list() == ["y"]
    environment = {"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
    refused = CliRunner().invoke(main, ["sql", n.main, "select who from samples"], env=environment)
    assert refused.exit_code == 1 and "differ only in case" in refused.output


def test_types_that_duckdb_or_polars_lacks(store, n):
    half, wide = pa.array(np.array([0.5, 0.9], np.float16)), Decimal(10**45)
    columns = {
        "half": (half, 0.5),
        "vector": (pa.FixedSizeListArray.from_arrays(half, 1), (0.5,)),
        "tensor": (pa.FixedShapeTensorArray.from_numpy_ndarray(half.to_numpy().reshape(2, 1, 1)), (0.5,)),
        "deep": (
            pa.ListArray.from_arrays([0, 1, 2], pa.StructArray.from_arrays([half], ["h"])),
            [{"h": 0.5}],
        ),
        "mapped": (pa.MapArray.from_arrays([0, 1, 2], ["k", "k"], half), {"k": 0.5}),
        "roomy": (pa.array([1, 2], pa.decimal256(20, 2)), 1),
        "hundreds": (pa.array([Decimal(100), None], pa.decimal128(3, -2)), 100),
        "wide": (pa.array([wide, None], pa.decimal256(50)), str(wide)),
    }
    table = {name: array for name, (array, _) in columns.items()}
    table["gap"] = pa.array([(1, 2, 3000), None], pa.month_day_nano_interval())
    table["at"] = pa.array([0, 1], pa.timestamp("s", "+05:30"))
    store.create_branch(n.main).import_rows({"id": ["a", "b"], **table})
    snapshot, sql = store.snapshot(n.main), duckdb.connect()
    sql.register("samples", snapshot.to_dataset())
    sql.execute("create table plain as from samples")
    found = sql.sql(f"select {', '.join(columns)} from samples where half < 0.6 and roomy = 1").fetchall()
    assert found == [tuple(first for _, first in columns.values())]
    for test in "half = 0.9", "half < 0.9", f"wide = '{wide}'", "hundreds < 101", "gap > interval 1 day":
        pushed, plain = (
            sql.sql(f"select id from {each} where {test}").fetchall() for each in ("samples", "plain")
        )
        assert pushed == plain, test
    frame = snapshot.to_polars().filter(pl.col("half") < 0.6).collect()
    assert frame.select("id", "roomy", "hundreds", "wide").rows() == [("a", 1, 100, str(wide))]


def test_a_dataset_reads_as_arrows_own_do(pin):
    dataset, n = pickle.loads(pickle.dumps(pin.to_dataset().filter(pc.field("n") >= 10))), pc.field("n")
    assert pin.to_dataset().to_table(columns=["n", "id"]) == TABLE.select(["n", "id"])
    assert dataset.to_table(columns={"m": n + 1}, filter=n < 12).to_pydict() == {"m": [11, 12]}
    assert (dataset.count_rows(), len(dataset.to_table(columns=[]))) == (ROWS - 10, ROWS - 10)
    assert dataset.head(1, columns=["n"]) == dataset.take([0], columns=["n"]) == pa.table({"n": [10]})
    assert max(map(len, dataset.to_batches(columns=["n"], batch_size=7))) == 7
    with pytest.raises(OSError, match="has no files"):
        dataset.sort_by("n")


def test_a_snapshot_has_a_length_and_a_display(store, n, moved):
    branch = store.create_branch(n.main)
    empty = store.snapshot(n.main)
    assert empty and len(empty) == 0 and "0 rows" in empty._repr_html_()
    far = pa.array([2**60], pa.timestamp("s"))
    payload = bytes((1 << 20) + 1)  # The least that gets no player, and so is not read.
    branch.import_rows(
        {"id": ["<script>\u202e" + "x" * 900], "payload": [payload], "<b>": [{"<i>": 1}], "t": far}
    )
    snapshot = store.snapshot(n.main)
    shown = snapshot._repr_html_()
    assert len(snapshot) == 1 and "&lt;script&gt;" in shown and "&lt;b&gt;" in shown
    assert not any(text in shown for text in ("<script>", "<b>", "<i>", "\u202e", "x" * 100))
    assert sum(moved) < 9999
    branch.import_rows({"id": ["<script>\u202e" + "y" * 900], "payload": [bytes(9999)], "<b>": [{"<i>": 1}]})
    moved.clear()
    shown = store.snapshot(n.main)._repr_html_()
    assert shown.count("&lt;script&gt;") >= 2
    assert shown.count("<audio") == 1 and sum(moved) < 2 * 9999  # Only the player's clip is read, and once.
    assert not any(text in shown for text in ("<script>", "<b>", "<i>", "\u202e", "y" * 100))


def test_the_commands(pin, address, n):
    def run(*arguments, status=0):
        result = CliRunner().invoke(
            main, arguments, env={"HEDGEROW_STORE": address[0], "HEDGEROW_TOKEN": address[1]}
        )
        assert result.exit_code == status, result.output
        return result.output.splitlines()

    query = "select lang, count(*) as n from samples where n < 5 and lang < 'f' group by all order by all"
    assert run("sql", n.pin, query) == ["lang  n", '"de"  1', '"en"  2']
    assert list(map(json.loads, run("sql", n.pin, query, "--json"))) == [
        {"lang": "de", "n": 1},
        {"lang": "en", "n": 2},
    ]
    assert "nope" in "".join(run("sql", n.pin, "select nope from samples", status=1))
    assert len(run("head", n.pin)) == 11 and "2,000 bytes" in run("head", n.pin, "-n", "1")[1]
    assert run("head", n.pin, "-n", "1", "-c", "n", "--where", "lang == 'fr'", "--json") == [
        '{"id": "s2", "n": 2}'
    ]
    assert "500 rows" in run("pin", n.pin, n.french, "--where", "lang == 'fr'")[0]
    assert f"subset of {n.pin}" in "".join(run("log", n.french, "-n", "1", "--oneline"))
    assert "cannot read" in "".join(run("head", n.pin, "--where", "lang = 'fr'", status=1))


def test_a_process_ends_cleanly_in_the_middle_of_a_scan(pin, address):
    script = (
        "import sys, duckdb, hedgerow\n"
        "pin = hedgerow.connect(*sys.argv[2:]).snapshot(sys.argv[1])\n"
        "samples = pin.to_dataset()\n"
        "print(len(duckdb.sql('from samples limit 100').fetchall()), len(pin.to_polars().head(100).collect()))"
    )
    ended = subprocess.run(
        [sys.executable, "-c", script, pin.id, *filter(None, address)], capture_output=True
    )
    assert (ended.returncode, ended.stdout, ended.stderr) == (0, b"100 100\n", b"")


@pytest.mark.filterwarnings("ignore::polars.exceptions.PolarsInefficientMapWarning")
def test_a_polars_filter_may_call_python(pin):
    pytest.importorskip("cloudpickle")
    passes = pl.col("n").map_elements(lambda n: n % 1000 == 7, pl.Boolean)
    assert pin.to_polars().filter(passes).select("id").collect()["id"].to_list() == ["s7", "s1007"]


def test_a_dataset_keeps_the_nanoseconds_of_a_span_and_refuses_it_to_duckdb(store, n):
    table = pa.table({"id": ["a", "b"], "span": pa.array([1500, 1000], pa.duration("ns"))})
    store.create_branch(n.main).import_rows(table)
    dataset = store.snapshot(n.main).to_dataset()
    assert dataset.to_table() == table
    with pytest.raises(duckdb.Error, match="cut to microseconds"):
        duckdb.from_arrow(dataset).fetchall()
    assert duckdb.from_arrow(dataset).filter("id = 'b'").fetchall() == [("b", table["span"][1].as_py())]
