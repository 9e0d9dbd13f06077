"""A costly filter is evaluated a little at a time, or else refused."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import InvalidInput
from hedgerow.filters import parse
from hedgerow.filters.fitting import pattern_size

PAYLOAD = pc.field("payload")


def nested(levels):
    where = PAYLOAD.is_valid()
    for _ in range(levels):
        where = PAYLOAD.cast(pa.binary_view()).cast(pa.binary()) != where.cast(pa.string()).cast(pa.binary())
    return parse(where)


def test_nested_copies_are_made_of_few_rows_at_once():
    masks = list(nested(50).masks(pa.table({"payload": [bytes(32_000), None] * 500})))
    assert [each for mask in masks for each in mask] == [True, False] * 500
    assert 50 * 16_000 * max(map(len, masks)) < 64 << 20


@pytest.mark.parametrize(
    "filter", [nested(50), parse(pc.match_substring_regex(PAYLOAD, "a.{1000}b"))], ids=["copies", "pattern"]
)
def test_too_much_work_on_one_row_is_refused(filter):
    table = pa.table({"payload": [b"", bytes(6 << 20)]})
    with pytest.raises(InvalidInput, match="too much with a row of 6,291,"):
        filter.mask(table)
    assert parse(pc.match_substring_regex(PAYLOAD, "^RIFF....WAVE")).mask(table).tolist() == [False] * 2


def test_a_pattern_on_spelled_numbers_is_sliced_too():
    where = pc.match_substring_regex(pc.field("n").cast(pa.string()), "(1?){1000}2")
    assert len(next(parse(where).masks(pa.table({"n": range(100_000)})))) < 1000


@pytest.mark.parametrize(
    ("regex", "least", "most"),
    [
        ("^cv/[a-z]+$", 5, 10),
        ("[0-9a-f]{64}", 64, 70),
        ("(abc){2,100}", 300, 310),
        ("((ab){10}c){10,}", 210, 230),
        (r"(a[)]\)b){100}", 400, 410),
        ("(a[]()]b[[:alpha:])]){100}", 400, 410),
        (r"(abc\Q)\E){100}", 400, 410),
        ("(abcd)(?i){100}", 400, 410),
        (r"\x{100}\{100}", 2, 10),
    ],
)
def test_a_patterns_size_counts_its_repeats(regex, least, most):
    assert least <= pattern_size(regex) <= most
