"""What the caller gave is what is stored or asked, whatever it shares memory with."""

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from lab import scan

import hedgerow
from hedgerow.api import limits
from hedgerow.client.session import Session


@pytest.mark.parametrize("index", [range(7, 10), range(9, 6, -1), range(3), [7, 8, 11]], ids=str)
def test_a_named_index_is_a_column(store, n, index):
    def frame(name):
        return pd.DataFrame({"id": list("abc")}, pd.Index(index, name=name))

    main = store.create_branch(n.main)
    main.import_rows(frame("speaker"), op_id=n.op)
    main.attach("p", frame("rank"))

    assert scan(store, n.main).to_pydict() == {"id": list("abc"), "speaker": [*index], "p/rank": [*index]}
    with pytest.raises(hedgerow.OpIdReused):
        main.import_rows(frame("session"), op_id=n.op)


def test_a_level_that_is_a_range_is_a_column_too(store, n):
    def frame(name):
        return pd.DataFrame({"id": list("abc")}, pd.RangeIndex(7, 10, name=name)).set_index("id", append=True)

    main = store.create_branch(n.main)
    main.import_rows(frame("speaker"))
    main.attach("p", frame("rank"))
    store.enrich(n.main, "q", ["k"], lambda rows: frame("row").assign(k=1))

    expected = {"id": list("abc"), "speaker": [7, 8, 9], "p/rank": [7, 8, 9], "q/k": [1, 1, 1]}
    assert scan(store, n.main).to_pydict() == expected


def test_numpy_strings_are_not_cut_at_a_nul(store, n):
    ids, payloads = ["a", "a\0b"], [b"RIFF\0\1", b"\0x"]
    main = store.create_branch(n.main)
    main.import_rows({"id": np.array(ids), "payload": np.array(payloads)})
    main.attach("p", {"id": ids, "k": np.ma.array(np.array(["x\0y", "z"]), mask=[False, True])})

    assert scan(store, n.main).to_pydict() == {"id": ids, "payload": payloads, "p/k": ["x\0y", None]}
    assert store.snapshot(n.main).get(np.array(ids[1:]))["id"].to_pylist() == ids[1:]


def test_nor_are_they_in_other_wrappings(store, n):
    main, value = store.create_branch(n.main), b"RIFF\0\1"
    frame = pd.DataFrame({"id": ["a"], "payload": [value]}).astype({"payload": "S6"})
    main.import_rows(frame)
    main.import_rows(frame.assign(id="b").set_index("id"))
    main.import_rows({"id": ["c"], "payload": frame["payload"]})
    main.import_rows({"id": ["c"], "payload": frame["payload"].array})
    main.import_rows({"id": np.char.array(["d"]), "payload": np.char.array([value])})

    assert scan(store, n.main).to_pydict() == {"id": list("abcd"), "payload": [value] * 4}
    assert frame["payload"].dtype == "S6"


@pytest.mark.parametrize("id", ["ab", np.str_("ab"), np.array("ab")], ids=repr)
def test_one_text_is_no_column_of_its_letters(store, n, id):
    with pytest.raises(hedgerow.InvalidInput, match="single value"):
        store.create_branch(n.main).import_rows({"id": id})


@pytest.mark.parametrize(
    "k",
    [
        {"a": 1, "b": 2},
        {1, 2},
        bytearray(b"xy"),
        memoryview(b"xy"),
        pa.py_buffer(b"xy"),
        pd.DataFrame({"a": [1, 2]}),
        pd.DataFrame(np.eye(2)),
    ],
)
def test_nor_is_a_dict_one_of_its_keys(store, n, k):
    with pytest.raises(hedgerow.InvalidInput, match="a column must be a list"):
        store.create_branch(n.main).import_rows({"id": ["a", "b"], "k": k})


def test_ids_alone_may_still_be_a_set_or_a_dict(store, n):
    store.create_branch(n.main).import_rows({"id": {"a", "b"}})
    assert store.snapshot(n.main).get({"a": 1})["id"].to_pylist() == ["a"]


def test_a_set_of_ids_is_the_same_request_in_any_process(store, n):
    ids = [f"s{at:02}" for at in range(50)]
    (main := store.create_branch(n.main)).import_rows({"id": set(ids)}, op_id=n.op)
    assert main.import_rows({"id": ids}, op_id=n.op).added == 50


@pytest.mark.parametrize(
    "nest",
    [lambda x: x, lambda x: [None, x], lambda x: {"n": 1, "s": x}, lambda x: ({"a": {"b": [x]}},)],
    ids=["plain", "list", "struct", "deep"],
)
@pytest.mark.parametrize(
    "shape",
    [
        dict,
        pd.DataFrame,
        lambda data: data | {"tags": iter(data["tags"])},
        lambda data: dict(pd.DataFrame(data)),
    ],
    ids=["dict", "frame", "iterator", "series"],
)
def test_a_set_in_a_cell_is_the_same_value_in_any_order(store, n, nest, shape):
    main = store.create_branch(n.main)
    for tags in {16, 8, 0}, {8, 0, 16}, [0, 8, 16]:
        main.import_rows(shape({"id": ["a", "b"], "tags": [nest(tags), None]}), op_id=n.op)
    assert scan(store, n.main)["tags"].to_pylist() == pa.array([nest([0, 8, 16]), None]).to_pylist()


def test_so_is_one_whose_members_cannot_be_compared(store, n):
    main = store.create_branch(n.main)
    main.import_rows(pd.DataFrame({"id": ["a", "b"], "k": [{"b", None, "a"}, np.nan]}))
    assert scan(store, n.main)["k"].to_pylist() == [["a", "b", None], None]


FRAME = pd.DataFrame({"id": list("abc"), "k": [3, 1, 2]})
BY_ID = FRAME.set_index("id")["k"]


def grouped(frame, groups):
    return frame.groupby(np.array(list(groups)))["k"].rolling(1).sum()


@pytest.mark.parametrize(
    "data",
    [
        {"id": FRAME["id"], "k": FRAME["k"].sort_values()},
        {"id": list("abc"), "k": FRAME["k"][::-1], "j": FRAME["k"]},
        {"id": FRAME["id"][1:], "k": FRAME["k"][::2]},
        {"id": list("cba"), "k": FRAME.groupby("id")["k"].sum()},
        {"id": FRAME["id"][::-1], "k": FRAME.groupby("id")["k"].sum()},
        {"id": FRAME["id"], "k": grouped(FRAME, "xyx")},
        {"id": FRAME["id"][::-1], "k": grouped(FRAME[::-1], "xyx")},
        {"id": FRAME["id"], "k": grouped(FRAME, [2, 1, 0])},
        {"id": FRAME["id"], "k": grouped(FRAME, "xyx").rename_axis([1, None])},
        {"id": list("abc"), "k": grouped(FRAME.set_index("id"), "xyx")},
        {"id": pd.concat([FRAME[1:], FRAME[:1]], keys=["x", "y"])["id"], "k": FRAME["k"]},
        {"id": FRAME["k"].astype(str), "k": FRAME.groupby("k").size()},
        {"id": FRAME["k"].astype(str), "k": pd.Series({1: 1, 2: 2, 3: 3})},
        {"id": list("210"), "k": FRAME["k"][::-1], "j": FRAME["k"]},
        {"id": pd.Series(list("201")), "k": FRAME["k"].rename_axis("id")},
        {"id": FRAME["id"][1:], "k": pd.Series([1, 2])},
        {"id": FRAME["id"][1:], "k": pd.Series([1, 2], ["ann", "bob"])},
        {"id": list("bca"), "k": FRAME["k"].sort_values()},
        {"id": pd.Series(list("abc")), "k": grouped(FRAME.set_axis(pd.date_range("2020", periods=3)), "xyx")},
    ],
)
def test_series_with_another_index_are_refused(store, n, data):
    main = store.create_branch(n.main)
    with pytest.raises(hedgerow.InvalidInput, match=r"'k'.*to_numpy"):
        main.import_rows(data)
    assert main.import_rows({name: np.asarray(column) for name, column in data.items()}).added


@pytest.mark.parametrize(
    "data",
    [
        dict(FRAME.sort_values("k")),
        dict(FRAME.set_index(["k", "id"], drop=False)),
        {"id": list("bc"), "k": pd.Series([1, 2])},
        {"id": FRAME["id"], "k": FRAME.groupby("id")["k"].sum()},
        {"id": FRAME["id"][1:], "k": BY_ID.loc[FRAME["id"][1:]]},
        {"id": BY_ID.index, "k": BY_ID},
        {"id": FRAME["id"][::-1], "k": [2, 1, 3]},
    ],
)
def test_series_with_the_ids_or_their_index_are_paired(store, n, data):
    store.create_branch(n.main).import_rows(data)
    rows = scan(store, n.main).to_pylist()
    assert rows and all(row in FRAME.to_dict("records") for row in rows)


def test_ids_that_are_numbers_are_paired_by_position(store, n):
    store.create_branch(n.main).import_rows({"id": pd.Series(["1", "0"]), "k": pd.Series([7, 8])})
    assert sorted(zip(*scan(store, n.main).to_pydict().values(), strict=True)) == [("0", 8), ("1", 7)]


TALK = FRAME.assign(speaker=list("xyx"), lang=list("eee"), t=[10, 20, 30])
BY_SPEAKER = TALK.sort_values("speaker", ignore_index=True)
DAYS = pd.to_datetime(["2020-01-01", "2020-01-01", "2020-01-02"])


def rolled(frame, by="speaker", on=None):
    return frame.groupby(by).rolling(1, on=on)["k"].sum()


@pytest.mark.parametrize(
    ("ids", "k"),
    [
        (list("abc"), rolled(TALK)),
        (list("abc"), rolled(TALK, ["lang", "speaker"])),
        (list("abc"), rolled(TALK.assign(speaker=list("zyx")))),
        (list("abc"), rolled(TALK.set_axis(list("uuv")))),
        (list("abc"), rolled(TALK.rename(columns={"speaker": 1}), 1)),
        (list("abc"), rolled(TALK.rename(columns={"speaker": 0}), 0)),
        (["1-a", "12-b", "2-c"], rolled(TALK.assign(speaker=[1, 2, 1]))),
        (list("abc"), rolled(TALK.set_axis([0, 0, 1]))),
        (list("abc"), rolled(BY_SPEAKER.sort_values("t"))),
        (list("abc"), TALK.groupby("speaker")["k"].expanding().max()),
        (["x-a", "y-b", "x-c"], rolled(TALK)),
        (["e-a", "e-b", "e-c"], rolled(TALK, ["lang", "speaker"])),
        (list("abc"), rolled(TALK).droplevel(0)),
        (list("abc"), rolled(TALK, np.array(list("xyx")))),
        (list("abc"), rolled(TALK, on="t")),
        (list("abc"), rolled(TALK.set_index("t"))),
        (TALK["id"], rolled(TALK, on="t")),
        (TALK["id"], rolled(TALK, np.array(list("xyx")), on="t")),
        (TALK["id"], rolled(TALK.assign(t=DAYS.date), on="t")),
        (TALK["id"], rolled(TALK.assign(t=DAYS.to_period("D")), on="t")),
    ],
)
def test_a_rolling_result_does_not_land_under_other_ids(store, n, ids, k):
    main = store.create_branch(n.main)
    with pytest.raises(hedgerow.InvalidInput, match=r"'k'.*to_numpy"):
        main.import_rows({"id": ids, "k": k})
    assert main.import_rows({"id": ids, "k": k.to_numpy()}).added == 3


@pytest.mark.parametrize("kind", [pl.Datetime("ns"), pl.Duration("ns"), pl.Time])
def test_a_series_of_polars_loses_no_nanoseconds_and_has_one_type(store, n, kind):
    fine, whole = (pl.Series("t", [ticks]).cast(kind) for ticks in (1001, 1000))
    branch = store.create_branch(n.main)
    for column in fine, fine.implode().to_frame().to_struct():
        with pytest.raises(hedgerow.InvalidInput, match=r"nanoseconds.*DataFrame"):
            branch.import_rows({"id": ["a"], "fine": column})
    branch.import_rows(pl.DataFrame({"id": ["a"], "fine": fine}))
    branch.import_rows({"id": ["b"], "whole": whole})
    table = scan(store, n.main)
    assert table["fine"][0].value == 1001
    assert table["whole"].type.unit == "us"


class Rows(list):
    """As a dataset of HDF5 is."""

    ndim = 2


@pytest.mark.parametrize("kind", [Rows, pl.Series, lambda rows: pl.Series(rows, dtype=pl.Array(pl.Int64, 2))])
def test_a_sequence_of_rows_is_a_column_of_lists(store, n, kind):
    store.create_branch(n.main).import_rows({"id": ["a", "b"], "k": kind([[1, 2], [3, 4]])})
    assert scan(store, n.main)["k"].to_pylist() == [[1, 2], [3, 4]]


def test_python_objects_in_polars_are_not_stored_as_their_addresses(store, n):
    main, objects = store.create_branch(n.main), pl.Series("o", [object()], dtype=pl.Object)
    for data in pl.DataFrame({"id": ["a"], "o": objects}), {"id": ["a"], "o": objects}:
        with pytest.raises(hedgerow.InvalidInput, match="'o' holds Python objects"):
            main.import_rows(data)


def test_text_in_the_place_of_a_flag_is_refused(store, n):
    (main := store.create_branch(n.main)).import_rows({"id": ["a"]})
    head = main.attach("p", {"id": ["a"], "k": [1]}).id
    for call in (
        lambda: store.delete_branch(n.main, n.op),
        lambda: store.create_branch(n.main, None, n.op),
        lambda: main.attach("p", {"id": ["a"], "k": [2]}, n.op),
        lambda: main.import_rows({"id": ["a"], "n": [2]}, replace="False"),
        lambda: store.merge(n.main, n.main, dry_run="no"),
    ):
        with pytest.raises(hedgerow.InvalidInput, match="must be True or False"):
            call()
    assert store.snapshot(n.main).id == head
    assert main.import_rows({"id": ["a"], "n": [2]}, replace=np.True_).added


def test_an_op_id_that_stored_no_index_is_not_answered_as_if_it_had(store, n):
    (main := store.create_branch(n.main)).import_rows({"id": ["a"]}, op_id=n.op)
    with pytest.raises(hedgerow.OpIdReused):
        main.import_rows(pd.DataFrame({"id": ["a"]}, pd.RangeIndex(1, name="row")), op_id=n.op)


def test_a_frame_whose_index_an_earlier_release_dropped_is_not_written_twice(tmp_path):
    store, frame = hedgerow.connect(tmp_path), pd.DataFrame({"id": ["a"]}, pd.RangeIndex(1, name="row"))
    first = store.create_branch("main").import_rows(pa.table(frame), op_id="op")
    with pytest.raises(hedgerow.OpIdReused):
        store.branch("main").import_rows(frame, op_id="op")
    assert store.result("op") == first == next(store.log("main"))


@pytest.mark.parametrize("name", ["row", "k"])
@pytest.mark.parametrize("index", [range(3), [7, 8, 11]], ids=str)
def test_the_index_of_a_result_of_enrich_counts_only_if_it_is_a_key(store, n, name, index):
    def compute(rows):
        frame = pd.DataFrame({"id": sorted(rows["id"].to_pylist())}, pd.Index(index, name=name))
        return frame if name == "k" else frame.assign(k=list(index))

    store.create_branch(n.main).import_rows({"id": list("abc")})
    store.enrich(n.main, "p", ["k"], compute)
    assert scan(store, n.main).to_pydict() == {"id": list("abc"), "p/k": [*index]}


def test_an_index_with_no_name_of_its_own_is_none(store, n):
    main = store.create_branch(n.main)
    for id, name in ("a", None), ("b", "id"):
        main.import_rows(pd.DataFrame({"id": [id]}, pd.RangeIndex(5, 6, name=name)))
    assert scan(store, n.main).to_pydict() == {"id": ["a", "b"]}


def test_a_filter_is_not_taken_for_the_last_one_whose_array_has_changed(store, n):
    store.create_branch(n.main).import_rows({"id": list("abcd"), "speaker": [0, 1, 2, 3]})
    snapshot, speakers = store.snapshot(n.main), np.array([0, 1])

    def where():
        return pc.field("speaker").isin(speakers)

    first, dataset = snapshot.scan(["id"], where=where()), snapshot.to_dataset().filter(where())
    speakers += 2

    assert snapshot.scan(["id"], where=where()).read_all()["id"].to_pylist() == ["c", "d"]
    assert first.read_all()["id"].to_pylist() == dataset.to_table()["id"].to_pylist() == ["a", "b"]


@pytest.mark.parametrize("is_nested", [False, True])
def test_chunks_whose_dictionaries_differ_only_in_their_bits_keep_them(store, n, is_nested):
    chunks = [pa.DictionaryArray.from_arrays([0], [zero]) for zero in (0.0, -0.0)]
    if is_nested:
        chunks = [pa.ListArray.from_arrays([0, 1], chunk) for chunk in chunks]

    store.create_branch(n.main).import_rows(pa.table({"id": ["a", "b"], "x": pa.chunked_array(chunks)}))

    assert repr(scan(store, n.main)["x"].to_pylist()) == ("[[0.0], [-0.0]]" if is_nested else "[0.0, -0.0]")


def test_a_slice_of_views_costs_what_it_holds(store, n, monkeypatch):
    ids = [f"a long id, so that it is no part of its view: {number}" for number in range(5000)]
    frame = pl.DataFrame({"id": ids, "text": ids, "words": [[each] for each in ids]})
    sizes, exchange = [], Session.exchange

    def weighing(session, request, data=None):
        sizes.append(0 if data is None else data.get_total_buffer_size())
        return exchange(session, request, data)

    monkeypatch.setattr(Session, "exchange", weighing)
    monkeypatch.setattr(limits, "MAX_WRITE_BYTES", 100_000)

    store.create_branch(n.main).import_rows(frame[10:13])

    got = store.snapshot(n.main).get(pa.array(ids, pa.string_view())[10:13])
    assert got.to_pylist() == frame[10:13].to_dicts()
    assert max(sizes) < 1000
