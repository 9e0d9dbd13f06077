"""Rows and keys of any ordinary Arrow type keep their values, and compare by their bits."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from lab import counts, places, refused, scan, table

from hedgerow import Conflict, InvalidInput
from hedgerow.values import equal

NAN = float("nan")
WORD = pa.struct([("text", pa.string()), ("span", pa.list_(pa.float32(), 2))])
PAIRS = [
    pa.array([False, True]),
    pa.array([2**64 - 1, 0], pa.uint64()),
    pa.array([0.0, -0.0]),
    pa.array(np.array([np.nan, 1], np.float16)),
    pa.array(np.array([0x7FC00000, 0x7FC00001], np.uint32).view(np.float32)),
    pa.array([Decimal("1.50"), Decimal("-1.50")]),
    pa.array([1, 2], pa.timestamp("ns", "UTC")),
    pa.array([1, 2], pa.date32()),
    pa.array(["", "é"]),
    pa.array([b"", b"\0"]),
    pa.array([b"ab", b"ac"], pa.binary(2)),
    pa.array([[], [None]], pa.list_(pa.int8())),
    pa.array([[[NAN], []], [[], [NAN]]]),
    pa.array([[NAN, 0.0], [NAN, -0.0]], pa.list_(pa.float32(), 2)),
    pa.array([[{"text": None, "span": None}], [{"text": "a", "span": [0, NAN]}]], pa.list_(WORD)),
    pa.array([{"text": None, "span": None}, {"text": "", "span": None}], WORD),
    pa.array([[("k", 1)], [("k", None)]], pa.map_(pa.string(), pa.int8())),
]


@pytest.mark.parametrize("pair", PAIRS, ids=lambda pair: str(pair.type))
def test_a_type_through_writes_merges_and_reads(store, n, main, fork, pair):
    def pick(*picks):
        return pair.take(pa.array(picks, pa.int8()))

    work = fork(n.work)
    work.import_rows(table("def", x=pick(0, 1, None)))
    main.import_rows(table("fd", x=pick(None, 0)))
    with pytest.raises(Conflict):
        main.import_rows(table("d", x=pick(1)))
    work.attach("p", table("abde", k=pick(0, 1, None, 0)))
    main.attach("p", table("abd", k=pick(0, 0, 0)))
    assert places(refused(store, n.work, n.main)) == {("b", "p", "k"), ("d", "p", "k")}
    assert counts(work.attach("p", table("ad", k=pick(0, 0)), replace=True)) == (1, 1)
    assert store.merge(n.work, into=n.main, prefer="source").added == 3

    snapshot = store.snapshot(n.main)
    for found in (snapshot.get(list("abcdef")), snapshot.scan().read_all().sort_by("id")):
        assert found["x"].type == found["p/k"].type == pair.type
        assert equal(found["x"], pick(None, None, None, 0, 1, None)).all()
        assert equal(found["p/k"], pick(0, 1, None, 0, 0, None)).all()


@pytest.mark.parametrize(
    "encode",
    [
        lambda array: array.dictionary_encode(),
        lambda array: array.cast(pa.large_string()),
        lambda array: array.cast(pa.string_view()),
        lambda array: pa.RunEndEncodedArray.from_arrays([1, 2, 3], array),
        lambda array: pa.chunked_array([array[:1], array[1:1], array[1:]]),
    ],
)
def test_an_encoding_is_not_part_of_a_value(store, n, main, encode):
    words = pa.array(["x", None, "z"])
    assert counts(main.attach("p", pa.table({"id": encode(pa.array("abc")), "k": encode(words)}))) == (3, 0)
    assert counts(main.attach("p", table("abc", k=words))) == (0, 3)
    assert scan(store, n.main, ["p/k"]) == pa.table({"p/k": words})


def test_a_null_column_takes_any_type_once(store, n, main):
    main.import_rows(table("d", x=pa.nulls(1), payload=pa.nulls(1)))
    old = main.attach("p", table("ab", k=[[], None]))
    main.import_rows(table("e", x=[1.5]))
    assert counts(main.attach("p", table("abc", k=[[], None, ["w"]]))) == (1, 2)
    assert counts(main.attach("p", table("d", k=pa.nulls(1)))) == (1, 0)
    with pytest.raises(InvalidInput):
        main.attach("p", table("e", k=[[1]]))
    expected = pa.table({"x": [None, None, None, None, 1.5], "p/k": [[], None, ["w"], None, None]})
    assert scan(store, n.main, ["x", "p/k"]) == expected
    assert store.snapshot(old.id).schema.field("p/k").type == pa.list_(pa.null())


def test_a_replaced_null_is_superseded_whatever_its_type_was(store, n, main, fork):
    fork(n.work).attach("p", table("a", k=pa.nulls(1)))
    main.attach("p", table("a", k=pa.nulls(1, pa.int64())))
    main.attach("p", table("a", k=[1]), replace=True)
    store.merge(n.main, into=n.work)
    assert scan(store, n.work, ["p/k"])["p/k"].to_pylist() == [1, None, None]


def test_branches_may_give_one_name_different_types(store, n, main, fork):
    for name, value in ((n.x, 1), (n.y, "one")):
        branch = fork(name)
        branch.import_rows(table("d", x=[value]))
        branch.attach("p", table("a", k=[value]))
        assert store.snapshot(name).get(list("ad"), ["x", "p/k"]).to_pydict() == {
            "x": [None, value],
            "p/k": [value, None],
        }


def test_keys_may_be_named_like_anything_else(store, n, main):
    names = ["payload", "lang", "a/b", "address", "names", "past", "_id", "é è"]
    main.attach("lang", table("a", **{name: [0] for name in names}))
    main.attach("lang", table("a", **{name: [i] for i, name in enumerate(names)}), replace=True)
    [row] = store.snapshot(n.main).get(["a"]).to_pylist()
    assert row == {"id": "a", "payload": b"A", "lang": "en"} | {
        f"lang/{name}": i for i, name in enumerate(names)
    }


def test_a_merge_brings_the_type_of_a_value_that_replaced_a_null(store, n):
    main = store.create_branch(n.main)
    main.import_rows({"id": ["a"]})
    main.attach("p", {"id": ["a"], "k": [None]})
    store.create_branch(n.job, n.main).attach("p", {"id": ["a"], "k": ["x"]}, replace=True)
    store.merge(n.job, n.main)
    assert store.snapshot(n.main).scan(["p/k"]).read_all()["p/k"].to_pylist() == ["x"]
