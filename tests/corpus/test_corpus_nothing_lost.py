"""Every row, column and value that is read is stored as it is, or reported."""

import io
import json
import math
import tarfile
from decimal import Decimal

import pyarrow.parquet as pq
import pytest
from corpora import jsonl, parquet, wav, write

from hedgerow import InvalidInput
from hedgerow.corpus import attach_file, export_snapshot, import_corpus
from hedgerow.corpus.names import UNFINISHED


def load_all(lab, files):
    write(lab.folder, files)
    import_corpus(lab.store, [lab.folder / name for name in files], "main")
    return lab.rows()


@pytest.mark.parametrize(("cell", "value"), [("", 34), ("", True), ("", [1.5]), ("", {"k": 1}), ("2", 1.5)])
def test_a_csv_column_does_not_decide_for_another_file(lab, cell, value):
    rows = load_all(lab, {"a.csv": f"id,x\na,{cell}\n", "b.jsonl": jsonl({"id": "b", "x": value})})
    assert rows == {"a": {"x": float(cell) if cell else None}, "b": {"x": value}}


@pytest.mark.parametrize(
    ("name", "first", "second"),
    [
        ("a.csv", "id,x\na,true\n", 0.2),
        ("a.csv", f"id,x\na,{2**53 + 1}\n", 0.2),
        ("a.parquet", parquet(id=["a"], x=["hi"]), b"\xff"),
        ("a.parquet", parquet(id=["a"], x=[[Decimal("1234567890.123456789012")]]), [0.5]),
    ],
    ids=range(4),
)
def test_no_type_is_widened_at_a_loss(lab, name, first, second):
    with pytest.raises(InvalidInput, match="--type x="):
        load_all(lab, {name: first, "b.parquet": parquet(id=["b"], x=[second])})
    assert lab.store.branches() == []


def test_an_object_with_a_list_of_nulls_widens(lab):
    a, b = {"f": [None, None], "n": 1}, {"f": [None], "n": 0.5, "room": "x"}
    files = {"a.jsonl": jsonl(*({"id": n, "m": a} for n in "ab")), "b.jsonl": jsonl({"id": "c", "m": b})}
    assert [row["m"] for row in load_all(lab, files).values()] == [a | {"room": None}] * 2 + [b]


@pytest.mark.parametrize("kind", ["text", "float"])
def test_a_new_column_of_only_nan_needs_its_type(lab, kind):
    with pytest.raises(InvalidInput, match="--type iso=text or --type iso=float"):
        lab.load({"1.csv": "id,iso\na,nan\nb,\n"})
    lab.load({}, types={"iso": kind})
    rows = lab.load({"2.csv": "id,iso\nc,nan\n"}, "2.csv")
    assert [repr(rows[n]["iso"]) for n in "ac"] == ["'nan'" if kind == "text" else "nan"] * 2


def test_a_first_file_with_no_values_does_not_make_numbers_text(lab):
    lab.load({"1.csv": "id,f0\na,nan\n"}, types={"f0": "float"})
    rows = lab.load({"2.csv": "id,f0\nb,1.5\n"}, "2.csv")
    assert math.isnan(rows["a"]["f0"]) and rows["b"]["f0"] == 1.5
    lab.load({"1.csv": "id,f0\na,NA\n"}, "1.csv", "na")
    with pytest.raises(InvalidInput, match="--type f0=text"):
        lab.load({}, "2.csv", "na")


@pytest.fixture
def exported(lab):
    lab.load({"t.csv": "id,wav,said,n\na,a.wav,helo,3\n", "a.wav": wav()})

    def exported(format, **options):
        export_snapshot(lab.store.snapshot("main"), lab.folder / "out", format, **options)
        return next((lab.folder / "out").glob("*0.*"))

    return exported


@pytest.mark.parametrize("text_column", [None, "said"])
def test_edits_to_a_parquet_export_are_imported(lab, exported, text_column):
    table = pq.read_table(path := exported("parquet", text_column=text_column))
    table = table.drop_columns(["n", "text"] if text_column else ["n"])
    pq.write_table(table.append_column("n", [[1.7]]).append_column("text", [["hello"]]), path)
    assert lab.load({}, path, "edited")["a"].items() >= {"n": 1.7, "text": "hello", "said": "helo"}.items()


def test_edits_to_an_exported_tar_are_imported_or_refused(lab, exported):
    def edit(change):
        with tarfile.open(path) as old:
            members, headers = [(each, change(old.extractfile(each).read())) for each in old], old.pax_headers
        with tarfile.open(path, "w", pax_headers=headers) as new:
            for member, data in members:
                member.size = len(data)
                new.addfile(member, io.BytesIO(data))

    path = exported("webdataset", text_column="said")
    edit(lambda data: b"hello" if data == b"helo" else data)
    assert lab.load({}, path, "edited")["a"]["txt"] == "hello"
    edit(lambda data: data.replace(b'"n": 3', b'"n": 1.7'))
    with pytest.raises(InvalidInput, match="--type n=float"):
        lab.load({}, path, "cut")
    assert lab.load({}, path, "asked", types={"n": "float"})["a"]["n"] == 1.7


NESTED = {"id": "r", "recording_id": "own 1", "audio": "r.wav"}
NESTED["parts"] = [{"id": 7, "segment_id": "own 2", "start": 0.0, "end": 0.05, "text": "x"}]


@pytest.mark.parametrize(
    ("name", "data", "wanted"),
    [
        (
            "t.parquet",
            parquet(id=["a"], audio=[{"bytes": b"1", "path": "p"}], audio_path=["own"]),
            {"p", "own"},
        ),
        ("t.json", json.dumps({"a": {"id": "x", "source_id": "own", "wav": "r.wav"}}), {"x", "own"}),
        ("t.jsonl", jsonl(NESTED), {"r", "own 1", "own 2", 7}),
    ],
    ids=range(3),
)
def test_a_name_that_is_made_up_overwrites_no_column(lab, name, data, wanted):
    [(sample, row)] = lab.load({name: data, "r.wav": wav()}, name).items()
    assert wanted <= {sample, *row.values()}


@pytest.mark.parametrize("path", ["", "out", "out/part-00000.parquet"])
def test_an_export_that_has_not_finished_is_refused(lab, path):
    with pytest.raises(InvalidInput, match="has not finished"):
        lab.load({"out/part-00000.parquet": parquet(id=["a"]), f"out/{UNFINISHED}": ""}, path)


def test_a_duration_that_the_named_times_overrule_is_not_left_to_describe_the_part(lab):
    files = {"t.csv": "id,wav,start,end,duration\na,r.wav,0.5,1.5,3\nb,r.wav,2,3,1\n", "r.wav": wav(0, 4)}
    rows = lab.load(files, time_columns=["start", "end"], whole_recordings=True)
    assert [row["payload_duration"] for row in rows.values()] == [1, None]


def test_what_lies_beside_embedded_audio_is_kept(lab):
    rows = lab.load({"t.parquet": parquet(id=["a"], audio=[{"bytes": b"1", "rate": 8000, "path": "p"}])})
    assert rows == {"a": {"payload": b"1", "audio_rate": 8000, "audio_path": "p"}}


def test_an_object_for_each_column_is_not_read_as_rows(lab):
    with pytest.raises(InvalidInput, match="orient"):
        lab.load({"t.json": json.dumps({"id": {"0": "a"}, "text": {"0": "hello"}})}, "t.json")


def test_attach_reports_the_tables_that_it_passes_by(lab):
    lab.load({"t.csv": "id\na\nb\nc\n"})
    files = {
        "k/0.csv": "id,n\na,1\n",
        "k/job/1.csv": "id,n\nb,1\n",
        "k/2.out": "id,n\nc,1\n",
        "k/log": "done\n",
    }
    report = attach_file(lab.store, write(lab.folder, files) / "k", "main", "p")
    assert [each.file.rpartition("/")[2] for each in report.problems] == ["2.out", "1.csv"]
    assert "k/log" in str(report.notes)


def test_import_reports_a_table_of_other_rows_that_it_passes_by(lab):
    files = {"t.csv": "id,text\na,x\n", "more/t.csv": "id,text\nb,y\n", "old/copy.csv": "id,text\na,x\n"}
    lab.load(files | {"more/t.jsonl": jsonl({"id": "c", "text": "z"})})
    assert lab.left_out() == [("t.csv", 0), ("t.jsonl", 0)]
    lab.load({}, skip=["more"])
    assert lab.left_out() == []


@pytest.mark.parametrize(
    "pattern", ["test/*", "test/", "corpus/en/test/", "./corpus/*/test", "{}/en/test/a.wav"]
)
def test_a_pattern_may_be_a_path(lab, monkeypatch, pattern):
    monkeypatch.chdir(lab.folder.parent)
    rows = lab.load({"en/train/a.wav": "1", "en/test/a.wav": "2"}, skip=[pattern.format(lab.folder)])
    assert (list(rows), lab.report.left_out) == (["en/train/a.wav"], 0)


def test_a_pattern_does_not_match_the_folders_above_the_corpus(lab):
    assert list(lab.load({"test/x/a.wav": "1"}, "test/x", skip=["test/*"])) == ["a.wav"]
