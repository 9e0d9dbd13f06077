"""`bucket(column, n, seed)` and `'word' in text`."""

import pyarrow as pa
import pytest
from xxhash import xxh64_intdigest

from hedgerow import InvalidInput
from hedgerow.filters.filter import Filter


def passing(where, column):
    """As a store would judge it."""
    return Filter.decode(Filter(where).encode()).mask(pa.table({"id": column, "x": column})).tolist()


def test_the_hash_never_changes():
    """These are XXH64's own test vectors, modulo a prime."""
    for value, seed, digest in ("", 0, 0xEF46DB3751D8E999), ("xxhash", 20141025, 0xB559B98D844E0635):
        assert passing(f"bucket(x, 1000003, {seed}) == {digest % 1000003}", [value]) == [True]


@pytest.mark.parametrize(
    "column",
    [
        pa.array(["7", "-12", None, "7"]),
        pa.array(["7", "-12", None, "7"], pa.large_string()),
        pa.array([b"7", b"-12", None, b"7"]),
        pa.array([7, -12, None, 7], pa.int8()),
    ],
    ids=lambda column: str(column.type),
)
def test_text_bytes_and_integers_agree_and_a_null_has_no_bucket(column):
    seven = xxh64_intdigest(b"7", 3) % 1000
    assert passing(f"bucket(x, 1000, seed=3) == {seven}", column) == [True, False, False, True]
    assert passing(f"bucket(field('x'), n=1000, seed=3) not in [{seven}]", column) == [
        False,
        True,
        False,
        False,
    ]
    assert passing("bucket(x, 1000) is None", column) == [False, False, True, False]


def test_buckets_agree_with_the_documented_formula_in_many_chunks():
    names = [f"spéaker {number % 977}" for number in range(70_000)]
    column = pa.chunked_array([names[:1], [], names[1:]], pa.string())
    assert passing("bucket(x, 100) < 90", column) == [xxh64_intdigest(it.encode()) % 100 < 90 for it in names]


def test_a_column_of_nulls_passes_nothing():
    assert passing("bucket(x, 1) == 0", pa.nulls(2)) == [False, False]


@pytest.mark.parametrize(
    "where, column, cause",
    [
        ("bucket(x, 0) == 0", ["a"], "n from 1"),
        ("bucket(x, 2.0) == 0", ["a"], "whole numbers"),
        ("bucket(x, True) == 0", ["a"], "whole numbers"),
        ("bucket(x, 2, -1) == 0", ["a"], "seed from 0"),
        (f"bucket(x, {2**63}) == 0", ["a"], "below"),
        ("bucket(x, x) == 0", [1], "cannot read"),
        ("bucket(x) == 0", ["a"], "cannot read"),
        ("bucket(x, 2, salt=1) == 0", ["a"], "cannot read"),
        ("bucket('x', 2) == 0", ["a"], "names no column"),
        ("bucket(x, 2) == 0", [1.5], "text, bytes or integers"),
        ("bucket(x, 2)", ["a"], "true or false"),
        ("'a' in 'x'", ["a"], "names no column"),
        ("'a' in x", [1], "cannot apply"),
        ("'a' in x", [["a"]], "cannot apply"),
        ("x in 'abc'", ["a"], "cannot read"),
    ],
)
def test_a_mistake_is_named(where, column, cause):
    with pytest.raises(InvalidInput, match=cause):
        passing(where, column)


def test_a_column_may_be_called_bucket():
    assert Filter("bucket == 1").mask(pa.table({"bucket": [1, 2]})).tolist() == [True, False]


@pytest.mark.parametrize("word", ["", "a.c", "%", "é", "C", "\0"])
def test_a_substring_is_plain_text_and_a_null_passes_neither_test(word):
    texts = ["abc", "a.c", "100%", "café", "", "a\0b"]
    assert passing(f"{word!r} in x", [*texts, None]) == [word in it for it in texts] + [False]
    assert passing(f"{word!r} not in x", [*texts, None]) == [word not in it for it in texts] + [False]
