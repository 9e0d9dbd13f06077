"""Worked examples, limits, and the golden hashes of docs/reference/digest.md."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from blake3 import blake3

from hedgerow.errors import InvalidInput
from hedgerow.values import (
    Hasher,
    as_text,
    canonical,
    equal,
    length_range,
    logical_type,
    row_bytes,
    table_hash,
    unify,
    value_names,
)

POINT = pa.struct([("x", pa.float32()), ("é", pa.list_(pa.string()))])
EVERY_TYPE = {
    "null": pa.nulls(2),
    "bool": pa.array([True, None]),
    "int8": pa.array([-1, None], pa.int8()),
    "uint64": pa.array([2**64 - 1, None], pa.uint64()),
    "float16": pa.array(np.array([-0.0, np.nan], np.float16)),
    "float64": pa.array([float("nan"), None]),
    "decimal128(20,2)": pa.array([Decimal("-1.25"), None], pa.decimal128(20, 2)),
    "date32": pa.array([1, None], pa.date32()),
    "date64": pa.array([86_400_000, None], pa.date64()),
    "time(ms)": pa.array([1, None], pa.time32("ms")),
    "duration(s)": pa.array([1, None], pa.duration("s")),
    "timestamp(us,3:UTC)": pa.array([1, None], pa.timestamp("us", "UTC")),
    "timestamp(ns,0:)": pa.array([1, None], pa.timestamp("ns")),
    "interval": pa.array([(1, 2, 3), None], pa.month_day_nano_interval()),
    "string": pa.array(["é", None]),
    "binary": pa.array([b"\0", None]),
    "bytes(2)": pa.array([b"ab", None], pa.binary(2)),
    "list(int64)": pa.array([[1, None], None]),
    "vector(2,float32)": pa.array([[1, None], None], pa.list_(pa.float32(), 2)),
    "map(string,int8)": pa.array([[("k", 1)], None], pa.map_(pa.string(), pa.int8())),
    "struct(1:x=float32;2:é=list(string);)": pa.array([{"x": 1.5, "é": ["a"]}, None], POINT),
}


def digest(table):
    hasher = Hasher(table.schema)
    hasher.update(table)
    return hasher.hexdigest()


def by_hand(rows, field, *streams):
    head = b"hedgerow table 1\n" + rows.to_bytes(8, "little") + field
    return blake3(head + b"".join(blake3(stream).digest() for stream in streams)).hexdigest()


def test_digests_follow_the_specification():
    assert digest(pa.table({"n": pa.array([7, None], pa.int16())})) == by_hand(
        2, b"1:n=int16;", b"\1\0", b"\7\0\0\0"
    )
    lists = pa.table({"w": [["ab", None], None]})
    lengths = np.array([2, 0], "<u8").tobytes()
    assert digest(lists) == by_hand(2, b"1:w=list(string);", b"\1\0", lengths, b"\1\0", lengths, b"ab")


def test_golden_hashes_never_change():
    table = pa.table(EVERY_TYPE)
    names = b"".join(name for column in table.columns for name in value_names(column).to_pylist())
    assert digest(table) == "5c912586de0c676e2b5549a65026e74c0f2ea27d50ab404e02b7cafc969d4e12"
    assert blake3(names).hexdigest() == "9163311fa0b2207266ddaf5edbdeebd6bd63bdd4accb6ac8456093229890c851"


def test_a_digest_sees_names_types_order_and_boundaries():
    tables = [
        pa.table({"a": ["x", "yz"]}),
        pa.table({"b": ["x", "yz"]}),
        pa.table({"a": ["xy", "z"]}),
        pa.table({"a": ["yz", "x"]}),
        pa.table({"a": [b"x", b"yz"]}),
        pa.table({"a": ["x", "yz"], "b": [None, None]}),
        pa.table({"b": [None, None], "a": ["x", "yz"]}),
        *(pa.table({"a": pa.array([], column.type)}) for column in EVERY_TYPE.values()),
    ]
    assert len({digest(table) for table in tables}) == len(tables)


def test_floats_are_equal_by_their_bits():
    other_nan = np.array([0x7FF8_0000_0000_0001], np.uint64).view(np.float64)[0]
    a = pa.array([np.nan, np.nan, 0.0, None, None])
    b = pa.array([np.nan, other_nan, -0.0, None, 0.0])
    assert equal(a, b).tolist() == [True, False, False, True, False]
    assert as_text(b, 30).to_pylist() == ["nan", "nan(0x7ff8000000000001)", "-0.0", None, "0.0"]


@pytest.mark.parametrize(
    ("a", "b"),
    [
        (pa.int32(), pa.int64()),
        (pa.string(), pa.binary()),
        (pa.timestamp("us"), pa.timestamp("us", "UTC")),
        (pa.list_(pa.int8()), pa.list_(pa.int8(), 2)),
        (pa.list_(pa.null(), 3), pa.list_(pa.int8(), 2)),
        (pa.list_(pa.int8()), pa.list_(pa.uint8())),
        (pa.struct([("a", pa.null())]), pa.struct([("b", pa.int8())])),
        (pa.struct([]), pa.struct([("b", pa.int8())])),
    ],
)
def test_types_that_clash(a, b):
    assert unify(a, b) is None
    assert unify(b, a) is None


def test_each_side_fills_the_others_null_types():
    a, b = pa.struct([("x", pa.null()), ("y", pa.int8())]), pa.struct([("x", pa.string()), ("y", pa.null())])
    assert unify(a, b) == pa.struct([("x", pa.string()), ("y", pa.int8())])


def test_constraints_are_dropped():
    strict = pa.struct(
        [pa.field("a", pa.map_(pa.large_string(), pa.int8(), keys_sorted=True), nullable=False)]
    )
    assert logical_type(strict) == pa.struct([("a", pa.map_(pa.string(), pa.int8()))])


def test_unions_and_absurd_nesting_are_refused():
    with pytest.raises(InvalidInput, match="union"):
        logical_type(pa.list_(pa.dense_union([pa.field("a", pa.int8())])))
    deep = pa.int8()
    for _ in range(24):
        deep = pa.map_(pa.string(), deep)
    schema = pa.schema([("a", logical_type(deep))])
    assert pa.ipc.read_schema(schema.serialize()) == schema
    with pytest.raises(InvalidInput, match="nested"):
        logical_type(pa.list_(deep))


def test_what_would_overflow_is_refused_before_it_is_built():
    megabyte = pa.array([bytes(2**20)])
    for array in (
        pa.DictionaryArray.from_arrays(np.zeros(10**6, np.int8), megabyte),
        pa.RunEndEncodedArray.from_arrays([10**6], megabyte),
        pa.RunEndEncodedArray.from_arrays([2**40], [1]),
        pa.ListViewArray.from_arrays(
            np.zeros(10**6, np.int32), np.full(10**6, 10**6, np.int32), np.zeros(10**6)
        ),
        pa.chunked_array([megabyte] * 3000),
    ):
        with pytest.raises(InvalidInput, match="2 GiB"):
            canonical(array)


def test_plain_arrays_are_not_copied():
    for array in (pa.array(["a", "bc"]), pa.array([1.5, 2.5])):
        assert canonical(pa.chunked_array([array])).buffers()[-1].address == array.buffers()[-1].address


def test_no_chunks_make_an_empty_array():
    assert canonical(pa.chunked_array([], pa.large_list(pa.large_string()))) == pa.array(
        [], pa.list_(pa.string())
    )


def test_row_bytes_count_nested_values():
    assert row_bytes(pa.array([b"abc", None])).tolist() == [7, 4]
    assert row_bytes(pa.array([[1.0, 2.0], []])).tolist() == [20, 4]
    assert row_bytes(pa.array([{"x": 1, "é": ["ab"]}], POINT)).tolist() == [15]


def test_text_is_readable_and_cut_at_the_limit():
    assert as_text(pa.array([{"x": 0.1, "é": ["a", None]}], POINT), 80).to_pylist() == [
        '{x: 0.1, é: ["a", null]}'
    ]
    assert as_text(pa.array(["éèêë", "éèêëe"]), 4).to_pylist() == ["éèêë", "éèê…"]
    assert as_text(pa.array([bytes(10**6)]), 7).to_pylist() == ["0x0000…"]
    assert as_text(pa.array([np.arange(10**6)]), 9).to_pylist() == ["[0, 1, 2…"]
    assert as_text(pa.array([1], pa.timestamp("s", "No/Where")), 9).to_pylist() == ["1"]


@pytest.mark.parametrize(
    "items", [["ab", "cd"], ["a", "bcd"], ["", ""], [b"x"], [0.5, -0.0], [1, None], [[1], []]]
)
def test_a_table_hashed_at_once_has_the_hash_of_its_parts(items):
    whole = pa.array(items * 3)
    for array in whole, whole[1:], whole[:-1]:
        hasher = Hasher(pa.schema([("k", array.type)]))
        hasher.update(pa.table({"k": array}))
        assert table_hash({"k": array}, [array.type]) == hasher.hexdigest()


def test_the_range_of_lengths_is_that_of_the_slice():
    texts = pa.array(["", "é", "abc", "d" * 70_000])
    ranges = [length_range(each) for each in (texts, texts[1:3], texts[3:], texts[:1])]
    assert ranges == [(0, 70_000), (2, 3), (70_000, 70_000), (0, 0)]
