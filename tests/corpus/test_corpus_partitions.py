"""A partitioned table has columns in the names of its folders."""

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from hedgerow.corpus import attach_file, import_corpus

ROWS = {
    "a": {"text": "x", "split": "train", "fold": 1, "speaker": "007"},
    "b": {"text": "y", "split": "a/b = 100% é", "fold": 2, "speaker": "8"},
    "c": {"text": "z", "split": None, "fold": None, "speaker": "8"},
}
TABLE = pa.Table.from_pylist([{"id": sample} | row for sample, row in ROWS.items()])
BY = ["split", "fold", "speaker"]
SPLITS = {"split=train/t.csv": "id,text\na,x\n", "split=test/t.csv": "id,text\nb,y\n"}


def save(tool, folder):
    if tool == "arrow":
        pq.write_to_dataset(TABLE, folder, BY)
    elif tool == "polars":  # which keeps the columns in the files too
        pl.from_arrow(TABLE).write_parquet(folder, partition_by=BY)
    else:
        duckdb.from_arrow(TABLE).query(
            "t", f"copy t to '{folder}' (format {tool}, partition_by ({','.join(BY)}))"
        )


@pytest.mark.parametrize("tool", ["arrow", "polars", "parquet", "csv"])
def test_partitions_are_columns(lab, tool):
    save(tool, lab.folder)
    assert lab.load({}) == ROWS
    assert lab.load({}) == ROWS
    assert (lab.report.unchanged, lab.report.left_out) == (3, 0)


def test_partitions_are_attached(lab, tmp_path):
    lab.load({"t.csv": "id\na\nb\nc\n"})
    save("arrow", tmp_path / "keys")
    attach_file(lab.store, tmp_path / "keys", "main", "p")
    assert lab.rows() == {sample: {f"p/{name}": row[name] for name in row} for sample, row in ROWS.items()}


def test_a_partition_takes_a_type_and_another_name(lab):
    files = {"n=1/a%2Fb=2/t.jsonl": '{"id": "a", "text": "x"}\n'}
    assert lab.load(files, types={"n": "text"}) == {"a": {"text": "x", "n": "1", "a.b": 2}}


def test_files_that_are_named_get_the_partitions_that_part_them(lab):
    lab.load({f"run=5/{name}": text for name, text in SPLITS.items()}, "run=5/split=test/t.csv", into="one")
    assert lab.rows("one") == {"b": {"text": "y"}}
    assert any("'split=test' gave no column" in note for note in lab.report.notes)
    import_corpus(lab.store, lab.folder.glob("*/*/*.csv"), "main")
    assert lab.rows() == {"a": {"text": "x", "split": "train"}, "b": {"text": "y", "split": "test"}}


def test_rows_that_were_imported_without_their_partitions_change_only_when_asked(lab):
    bare = {"a": {"text": "x"}, "b": {"text": "y"}}
    assert lab.load(SPLITS, types={"split": "skip"}) == bare
    assert lab.load({}) == bare
    assert lab.report.left_out == 2
    assert any("--type split=skip" in note for note in lab.report.notes)
    assert lab.load({}, replace=True)["b"] == {"text": "y", "split": "test"}
