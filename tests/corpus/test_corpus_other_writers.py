"""Files as Spark, pandas and Arrow write them by default."""

import io
import json
from datetime import datetime

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from corpora import write

from hedgerow import InvalidInput

NEVER, SOON, UNKNOWN = datetime(9999, 12, 31), datetime(2030, 1, 1, 0, 0, 0, 5), datetime(1, 1, 1)


def saved(table):
    pq.write_table(table, file := io.BytesIO(), use_deprecated_int96_timestamps=True, store_schema=False)
    return file.getvalue()


@pytest.mark.parametrize("time", [NEVER, UNKNOWN, SOON])
@pytest.mark.parametrize("nest", [lambda x: x, lambda x: [x, None], lambda x: {"n": 1, "at": x}])
def test_old_timestamps_keep_their_dates(lab, time, nest):
    table = pa.table({"id": ["a", "b", "c"], "until": [nest(time), nest(SOON), None]})
    rows = lab.load({"t.parquet": saved(table)})
    assert [rows[each]["until"] for each in "abc"] == table["until"].to_pylist()
    assert ("[ns]" in lab.report.columns["until"]) == (time is SOON)


def test_old_timestamps_that_no_unit_holds_are_refused(lab):
    table = pa.table({"id": ["a"], "until": [NEVER], "made": pa.array([1], pa.timestamp("ns"))})
    with pytest.raises(InvalidInput, match="--type until=skip"):
        lab.load({"t.parquet": saved(table)})
    assert lab.load({}, types={"until": "skip"})["a"]["made"].value == 1


def test_shards_whose_old_timestamps_need_two_units_write_nothing(lab):
    files = {
        f"{n}.parquet": saved(pa.table({"id": [str(n)], "until": [time]}))
        for n, time in enumerate([SOON, NEVER])
    }
    with pytest.raises(InvalidInput, match="until"):
        lab.load(files)
    assert not lab.store.branches()


def test_a_repeated_column_of_parquet_is_refused(lab):
    with pytest.raises(InvalidInput, match="two columns are named 'text'"):
        lab.load({"t.parquet": saved(pa.table([["a"], ["x"], ["y"]], ["id", "text", "text"]))})


@pytest.mark.parametrize("column", ["text", "speaker", "path", "duration"])
def test_an_object_for_each_column_is_refused_whatever_the_index(lab, column):
    frame = pd.DataFrame({column: ["1", "2"], "other": ["x", "y"]}, ["utt1", "utt2"])
    with pytest.raises(InvalidInput, match="orient"):
        lab.load({"t.json": frame.to_json()}, "t.json")
    assert sorted(lab.load({"t.json": frame.to_json(orient="index")}, "t.json", audio=False)) == [
        "utt1",
        "utt2",
    ]


def test_a_sample_may_be_named_like_a_column(lab):
    assert lab.load({"t.json": json.dumps({"path": {"text": "x"}})}, "t.json") == {"path": {"text": "x"}}
    files = {"t.json": json.dumps({"path": {"votes": 1}})}
    assert lab.load(files, "t.json", into="named", id_column="id") == {"path": {"votes": 1}}


@pytest.mark.parametrize(
    "log",
    [
        "_delta_log/0.json",
        "_delta_log/9.checkpoint.parquet",
        ".hoodie/hoodie.properties",
        "metadata/v1.metadata.json",
        "metadata/00001-9c12d441-03fe-4693-9a96-a0705ddf69c1.gz.metadata.json",
    ],
)
@pytest.mark.parametrize("named", ["", "t", "t/data"])
def test_a_table_whose_log_says_which_files_count_is_refused(lab, log, named):
    files = {f"t/{log}": "{}", "t/data/n=1/0.parquet": saved(pa.table({"id": ["a"], "text": ["x"]}))}
    with pytest.raises(InvalidInput, match=f"deleted rows.* --skip {(skip := log.partition('/')[0])}"):
        lab.load(files, named)
    assert list(lab.load({}, named, skip=[skip])) == ["a"]
    assert list(lab.load({}, "t/data/n=1/0.parquet", "named")) == ["a"]


@pytest.mark.parametrize(("link", "target"), [("view", "t/n=1"), ("view/0.parquet", "t/n=1/0.parquet")])
def test_a_symbolic_link_hides_no_log(lab, link, target):
    write(lab.folder, {"t/_delta_log/0.json": "{}", "t/n=1/0.parquet": saved(pa.table({"id": ["a"]}))})
    (lab.folder / link).parent.mkdir(exist_ok=True)
    (lab.folder / link).symlink_to(lab.folder / target)
    with pytest.raises(InvalidInput, match="a table of Delta Lake"):
        lab.load({}, "view")
    assert list(lab.load({}, "view", skip=["_delta_log"])) == ["a"]


@pytest.mark.parametrize("log", [".hoodie/hoodie.properties", "metadata/v1.metadata.json"])
def test_a_pattern_skips_only_the_logs_that_it_fits(lab, log):
    files = {log: "{}", "_SUCCESS": "", "data/0.parquet": saved(pa.table({"id": ["a"]}))}
    with pytest.raises(InvalidInput, match="deleted rows"):
        lab.load(files, skip=["_*"])
    assert list(lab.load({}, "data", skip=["_delta_log"])) == ["a"]


def test_other_metadata_above_a_folder_is_no_log(lab):
    files = {"metadata/run.metadata.json": "{}", "t/0.parquet": saved(pa.table({"id": ["a"], "text": ["x"]}))}
    assert list(lab.load(files, "t")) == ["a"]


@pytest.mark.parametrize("is_apart", [False, True])
def test_many_objects_with_varying_keys_are_refused_before_they_are_widened(lab, is_apart):
    many = json.dumps({"id": "a", "units": [{"k0": 1.5}] * 40_000}) + "\n"
    wide = json.dumps({"id": "b", "units": [{f"k{n}": 1.5} for n in range(1000)]}) + "\n"
    with pytest.raises(InvalidInput, match="--type units=json"):
        lab.load({"0.jsonl": many, "1.jsonl": wide} if is_apart else {"0.jsonl": many + wide})
    assert sorted(lab.load({}, types={"units": "json"})) == ["a", "b"]
