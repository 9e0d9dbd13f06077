"""A partitioned table has columns in the names of its folders."""

from datetime import date, datetime

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import wav

from hedgerow import InvalidInput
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


@pytest.mark.parametrize(("column", "chosen"), [("id", None), ("utt_id", None), ("name", "name")])
def test_a_partition_by_the_ids_adds_no_column(lab, column, chosen):
    pl.DataFrame({column: ["a", "b"], "text": ["x", "y"]}).write_parquet(lab.folder, partition_by=column)
    assert lab.load({}, id_column=chosen) == {"a": {"text": "x"}, "b": {"text": "y"}}
    attach_file(lab.store, lab.folder, "main", "p", id_column=chosen)
    assert lab.rows()["a"] == {"text": "x", "p/text": "x"}


@pytest.mark.parametrize("folder", ["dGVzdDE=", "watch?v=abc", "overlap=50%ea"])
def test_a_folder_that_no_tool_names_so_is_no_partition(lab, folder):
    lab.load({f"{folder}/t.csv": "id,text\na,x\n"})
    assert lab.store.snapshot("main").scan().read_all().column_names == ["id", "text"]


def test_an_empty_partition_clears_its_column(lab):
    lab.load({"t.csv": "id,split\na,train\n"})
    assert lab.load({"f/split=/t.csv": "id,text\na,x\n"}, "f", replace=True)["a"].get("split") is None


@pytest.mark.parametrize(
    ("name", "value"), [("day", date(2024, 1, 2)), ("at", datetime(2024, 1, 2, 3)), ("speaker_id", 7)]
)
def test_a_partition_takes_the_type_of_the_branch(lab, name, value):
    lab.store.create_branch("main").import_rows({"id": ["a"], name: [value]})
    pq.write_to_dataset(pa.table({"id": ["b", "c"], name: [value, None]}), lab.folder, [name])
    assert [row[name] for _, row in sorted(lab.load({}).items())] == [value, value, None]


def test_a_zero_before_a_number_is_dropped_but_not_one_before_a_name(lab):
    lab.store.create_branch("main").import_rows({"id": ["a"], "month": [10], "speaker": [7]})
    assert lab.load({"m/month=09/t.csv": "id,text\nb,x\n"}, "m")["b"]["month"] == 9
    with pytest.raises(InvalidInput, match="--type speaker="):
        lab.load({"s/speaker=007/t.csv": "id,text\nc,x\n"}, "s")


@pytest.mark.parametrize(
    ("name", "table"),
    [("duration", "start,end\na,r.wav,0.5,2"), ("end", "offset\na,r.wav,0.5"), ("start", "end\na,r.wav,4")],
)
def test_a_time_in_a_folder_that_would_not_place_its_rows_is_refused(lab, name, table):
    files = {f"{name}=3/t.csv": f"id,path,{table}\n", f"{name}=3/r.wav": wav(0, 4)}
    with pytest.raises(InvalidInput, match=f"--type {name}=skip"):
        lab.load(files, whole_recordings=True)
    assert name not in lab.load({}, whole_recordings=True, types={name: "skip"})["a"]


@pytest.mark.parametrize("table", ["start,end\na,r.wav,0.5,3.5", "text\na,r.wav,x"])
def test_a_duration_that_contradicts_no_times_is_a_column(lab, table):
    files = {"duration=3/t.csv": f"id,path,{table}\n", "duration=3/r.wav": wav(0, 4)}
    assert lab.load(files)["a"]["duration"] == 3


@pytest.mark.parametrize(("name", "other"), [("label", "x"), ("label", ""), ("tag", "x")])
def test_an_empty_partition_is_attached(lab, name, other):
    lab.store.create_branch("main").import_rows({"id": ["a", "b"]})
    pq.write_to_dataset(pa.table({"id": ["a", "b"], name: ["", other]}), lab.folder, [name])
    assert attach_file(lab.store, lab.folder, "main", "p").added == 2


@pytest.mark.parametrize(
    ("old", "path", "table"),
    [
        (1, "n=0x1F/t.csv", "id,text\nb,x\n"),
        (1.5, f"n={2**60 + 1}/t.csv", "id,text\nb,x\n"),
        (1.5, f"n={2**53 + 1}/t.csv", "id,text\nb,x\n"),
        (1.5, "t.csv", f"id,n\nb,{2**53 + 1}\n"),
    ],
)
def test_a_value_does_not_become_another_to_fit_the_branch(lab, old, path, table):
    lab.store.create_branch("main").import_rows({"id": ["a"], "n": [old]})
    with pytest.raises(InvalidInput, match="--type n="):
        lab.load({path: table})


@pytest.mark.parametrize(
    ("folder", "name"), [("start_time=1", "duration"), ("start_ms=1000/end_ms=3000", "n")]
)
def test_a_start_of_any_name_in_a_folder_is_refused(lab, folder, name):
    with pytest.raises(InvalidInput, match=r"--type start_\w+=skip"):
        lab.load({f"{folder}/t.csv": f"id,path,{name}\na,r.wav,2\n", f"{folder}/r.wav": wav(0, 4)})


def test_a_start_that_is_no_clips_can_be_kept(lab):
    files = {
        "start_ts=1700000000/t.csv": "id,path,duration\na,r.wav,4\n",
        "start_ts=1700000000/r.wav": wav(0, 4),
    }
    with pytest.raises(InvalidInput, match="--times ignore"):
        lab.load(files)
    lab.load(files, times="ignore")
    assert lab.store.snapshot("main").get(["a"])["start_ts"].to_pylist() == [1700000000]
