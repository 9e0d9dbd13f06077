"""Cells, ids and times that another library or the shell would take for something else."""

import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from click.testing import CliRunner

import hedgerow
from hedgerow import InvalidInput, cli

MONTHS = pd.Series(pd.period_range("2024-01", periods=2, freq="M"))


@pytest.fixture
def store(tmp_path):
    (store := hedgerow.connect(tmp_path)).create_branch("main")
    return store


def holding(store, cell):
    return store.snapshot(store.branch("main").import_rows({"id": ["a"], "v": cell}).id)


def in_a_list(cells):
    return pa.ListArray.from_arrays(range(len(cells) + 1), cells)


@pytest.mark.parametrize(
    "cells",
    [MONTHS, MONTHS.astype("category"), pd.Series(pd.interval_range(0, 2)), pd.cut(pd.Series([1, 5]), 2)],
)
@pytest.mark.parametrize(
    "form", [dict, pd.DataFrame, pa.table, lambda data: data | {"v": in_a_list(pa.array(data["v"]))}]
)
def test_periods_and_intervals_of_pandas_are_refused(store, cells, form):
    with pytest.raises(InvalidInput, match=r"'v' has a pandas\.(period|interval)"):
        store.branch("main").import_rows(form({"id": ["a", "b"], "v": cells}))
    assert store.snapshot("main").count() == 0


def test_an_index_of_periods_that_is_not_stored_is_no_fault(store):
    assert store.branch("main").import_rows(pd.DataFrame({"id": ["a", "b"]}, index=MONTHS)).added == 2


@pytest.mark.parametrize("type", [pa.timestamp("s"), pa.timestamp("s", "+05:30"), pa.duration("s")], ids=str)
@pytest.mark.parametrize("shape", [pa.array, in_a_list])
def test_seconds_that_polars_cannot_hold_are_refused(store, type, shape):
    frame = holding(store, shape(pa.array([2**62], type))).to_polars()
    with pytest.raises((InvalidInput, pl.exceptions.ComputeError), match="'v'"):
        frame.collect()
    assert frame.select("id").collect().rows() == [("a",)]


def test_other_seconds_reach_polars(store):
    far = datetime(9999, 12, 31)
    assert holding(store, pa.array([far], pa.timestamp("s"))).to_polars().collect().rows() == [("a", far)]


def test_a_span_that_duckdb_would_cut_is_refused_to_it_but_not_to_arrow(store):
    samples = holding(store, span := pa.array([1500], pa.duration("ns"))).to_dataset()
    with duckdb.connect() as connection, pytest.raises(duckdb.Error, match="cut to microseconds"):
        connection.from_arrow(samples).fetchall()
    assert samples.to_table()["v"].chunk(0) == span


def test_the_ids_that_head_prints_can_be_pasted_into_a_shell(store, tmp_path):
    ids = ["plain", "a b", "a\tb", "a\nb", "$HOME", "`true`", 'it\'s "so"', "a\\n", "\x1b1"]
    store.branch("main").import_rows({"id": ids})
    printed = CliRunner().invoke(cli.main, ["head", "main", "--store", str(tmp_path)]).output.splitlines()[1:]
    given = subprocess.check_output(["bash", "-c", f"printf '%s\\0' {' '.join(printed)}"], text=True)
    assert given.split("\0")[:-1] == ids


def test_the_last_time_of_all_has_yet_to_come(store):
    with pytest.raises(InvalidInput, match="has yet to come"):
        store.snapshot("main", at=datetime.max.replace(tzinfo=UTC))


def test_the_cells_of_a_series_of_records_are_checked(store):
    cells = [{"id": "a", "at": date(2024, 1, 1)}, {"id": "b", "at": datetime(2024, 1, 1, 9)}]
    with pytest.raises(InvalidInput):
        store.branch("main").import_rows(pd.Series(cells))
    store.branch("main").import_rows(pd.Series(cells[1:]))
    assert store.snapshot("main").head().to_pylist() == cells[1:]


@pytest.mark.parametrize(
    ("where", "ids"),
    [
        ("x == 1.000000000000000001", "a"),
        ("x in [1.000000000000000001, 0.5, 7, None]", "a"),
        ("x > -1.000000000000000001", "ab"),
        ("y == 1.000000000000000001", "ab"),
        ("n == 9007199254740993.0", "a"),
        ("y < 1e999 and y > 1e-999", "ab"),
        ("x == y", "b"),
        ("y < x", "a"),
    ],
)
def test_a_filter_rounds_no_number_for_an_exact_column(store, where, ids):
    x = pa.array([Decimal("1.000000000000000001"), 1], pa.decimal128(38, 18))
    store.branch("main").import_rows({"id": ["a", "b"], "x": x, "y": [1.0, 1.0], "n": [2**53 + 1, 2**53]})
    assert store.snapshot("main").head(where=where)["id"].to_pylist() == list(ids)


def test_dots_after_a_link_lead_above_its_target(tmp_path):
    (tmp_path / "real/inner").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "real/inner")
    hedgerow.connect(tmp_path / "real/store").create_branch("main")
    assert hedgerow.connect(f"{tmp_path}/link/../store").branches() == ["main"]
