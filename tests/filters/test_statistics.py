"""Statistics never rule out a segment in which a row passes, whatever the types of the column and the constants."""

import operator
import os
import random
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from math import inf, nan

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from hedgerow import InvalidInput
from hedgerow.filters import parse, statistics

FLOATS = [nan, -nan, -inf, inf, -0.0, 0.0, 0.1, 0.9, -1.5, 3.0, 65504.0]
TEXTS = ["", "a", "ab", "b", "a\0", "é", "\U0001f600", "\uffff", "x" * 200, "x" * 200 + "y", "Z"]
MOMENTS = [datetime(1960, 1, 1), datetime(2024, 1, 31), datetime(2024, 1, 31, 0, 0, 1)]
POOLS = {
    pa.int8(): [-128, -1, 0, 1, 3, 127],
    pa.int32(): [-(2**31), -1, 0, 3, 2**24 + 1, 2**31 - 1],
    pa.int64(): [-(2**63), -1, 0, 3, 2**32, 2**32 + 1, 2**53 + 1, 2**63 - 1],
    pa.uint64(): [0, 1, 3, 2**63, 2**64 - 1],
    pa.float16(): FLOATS,
    pa.float32(): [*FLOATS, 2.0**24, 1e-45],
    pa.float64(): [*FLOATS, 2.0**53, 1e300],
    pa.decimal128(9, 2): [Decimal("-1.5"), Decimal("0.1"), Decimal(0), Decimal(3)],
    pa.bool_(): [False, True],
    pa.string(): TEXTS,
    pa.binary(2): [b"\0\0", b"ab", b"\xff\0"],
    pa.date32(): [date(1960, 1, 1), date(2024, 1, 31)],
    pa.timestamp("s"): MOMENTS,
    pa.timestamp("us", "UTC"): [each.replace(tzinfo=UTC) for each in MOMENTS],
    pa.time64("us"): [time(0), time(9, 30)],
    pa.duration("ms"): [timedelta(-1), timedelta(0), timedelta(seconds=1)],
    pa.null(): [None],
}
COMPARISONS = operator.eq, operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge


def array(values, type):
    return pa.array(values, pa.float32()).cast(type) if type == pa.float16() else pa.array(values, type)


def condition(rng, type, depth):
    if depth and rng.random() < 0.4:
        left, right = (condition(rng, type, depth - 1) for _ in range(2))
        return rng.choice([left & right, left | right, ~left, left & ~right])
    kind = type if rng.random() < 0.5 else rng.choice([*POOLS, *list(POOLS)[:8]])
    values = array(rng.choices([*POOLS[kind] * 3, None], k=rng.randint(1, 3)), kind)
    column, compare = pc.field("x"), rng.choice(COMPARISONS)
    tests = [column.isin(values), column.is_null(), pc.scalar(rng.random() < 0.5)]
    return rng.choice(tests + [compare(column, values[0]), compare(pc.scalar(values[0]), column)] * 3)


def may_pass(filter, segments):
    known = pa.concat_batches(list(map(statistics.summary, segments)))
    return filter.skipping(pa.schema({"x": segments[0].type})).may_pass({"x": known}, len(segments))


@pytest.mark.parametrize("type", POOLS, ids=str)
@pytest.mark.parametrize("seed", range(int(os.environ.get("HEDGEROW_MODEL_SEEDS", "1"))))
def test_no_row_that_passes_is_ruled_out(type, seed):
    rng, skipped = random.Random(f"{seed} {type}"), 0
    pools = [rng.choices([*POOLS[type], None], k=rng.randint(1, 3)) for _ in range(20)]
    segments = [array(pool * rng.choice([1, 16]), type) for pool in pools]
    table = pa.table({"id": pa.nulls(sum(map(len, segments))), "x": pa.concat_arrays(segments)})
    for _ in range(120):
        try:
            passed = (filter := parse(condition(rng, type, 2))).mask(table)
        except InvalidInput:
            continue
        have_any = np.logical_or.reduceat(passed, np.cumsum([0, *map(len, segments[:-1])]))
        kept = may_pass(filter, segments)
        assert not (have_any & ~kept).any(), (filter.expression, pools)
        skipped += np.count_nonzero(~kept)
    assert skipped


@pytest.mark.parametrize(
    ("where", "segments", "kept"),
    [
        ("x == 5", [[1, 4], [1, 9], [6, 9], [1, 9] * 16, [1, 5] * 16], [1, 4]),
        ("x in [5, 7]", [[1, 9] * 16, [7] * 16, [1, 9]], [1, 2]),
        ("x == 'm'", [["a", "z"] * 16, ["a", "m"] * 16, ["a", "z"], ["a" * 99]], [1, 2, 3]),
        ("x >= 0", [[-1.0, nan], [-0.0], [nan, 2.0]], [1, 2]),
        ("2 < x < 5 or x == 9", [[0, 2], [3], [5, 8], [9]], [1, 3]),
        ("x > 5 and y == 1", [[0, 2], [6]], [1]),
        ("x > 5 or y == 1", [[0, 2], [6]], [0, 1]),
        ((pc.field("x") > 5) & (pc.scalar(1) / pc.field("x") > 0), [[0], [6]], [0, 1]),
    ],
)
def test_what_is_ruled_out(where, segments, kept):
    assert np.flatnonzero(may_pass(parse(where), list(map(pa.array, segments)))).tolist() == kept
