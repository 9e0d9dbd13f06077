"""The command line drops no column for its name, or for how pandas wrote it."""

import json

import pandas as pd
from click.testing import CliRunner

import hedgerow
from hedgerow.cli import main


def run(store, *words):
    return CliRunner().invoke(main, [*map(str, words), "--store", str(store)])


def test_json_refuses_two_columns_of_one_name(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a", "b"]})
    query = "select x.id, y.id {} from samples x, samples y where x.id < y.id"

    refused, renamed = (
        run(tmp_path, "sql", "main", query.format(name), "--json") for name in ("", "as other")
    )

    assert refused.exit_code == 1 and "two columns named 'id'" in refused.output
    assert json.loads(renamed.output) == {"id": "a", "other": "b"}


def test_a_named_range_that_pandas_wrote_to_parquet_is_imported(tmp_path):
    frame = pd.DataFrame({"id": list("abc"), "text": list("xyz")}, pd.RangeIndex(9, 3, -2, name="speaker"))
    frame.to_parquet(tmp_path / "rows.parquet")

    done = run(tmp_path / "store", "import", tmp_path / "rows.parquet", "--into", "main")

    assert done.exit_code == 0, done.output
    assert hedgerow.connect(tmp_path / "store").snapshot("main").get(list("abc"))["speaker"].to_pylist() == [
        9,
        7,
        5,
    ]


def test_a_long_answer_has_one_header(tmp_path):
    hedgerow.connect(tmp_path).create_branch("main").import_rows({"id": ["a"]})

    done = run(tmp_path, "sql", "main", "select range as n from range(20001)")

    assert done.output.split() == ["n", *map(str, range(20001))]
