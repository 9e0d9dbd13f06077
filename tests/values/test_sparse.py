"""A table is the same, byte for byte, after its sparse columns have been thinned and restored."""

import random

import pyarrow as pa
from arrow_cases import lay_out, logical_types, value
from hypothesis import given, settings
from hypothesis import strategies as st

from hedgerow.values import canonical, restore, thin

ROWS = 70_000


def stream(table):
    return [table.schema.serialize(), *(batch.serialize() for batch in table.to_batches())]


@settings(max_examples=150, derandomize=True, deadline=None, database=None)
@given(t=logical_types, rng=st.integers(0, 2**32).map(random.Random))
def test_restoring_undoes_thinning(t, rng):
    few = canonical(lay_out(rng, t, [value(rng, t) for _ in range(9)]))
    gap, nulls = rng.randrange(ROWS - 18), canonical(pa.nulls(ROWS), t)
    sparse = canonical(pa.chunked_array([nulls[:gap], few, nulls[gap + 18 :], few]))
    table = pa.table({"a": sparse, "dense": pa.repeat(1, ROWS), "b": nulls, "c": nulls})

    taken, rest = thin(table)
    assert len(taken) == 3 or pa.types.is_nested(t)
    assert rest["dense"].equals(table["dense"])
    assert stream(restore(taken, rest)) == stream(table)


def test_only_columns_that_are_mostly_room_for_nulls_are_thinned():
    large = pa.array([bytes(1 << 20)] + [None] * (ROWS - 1))
    table = pa.table({"large": large, "half": [1.5, None] * (ROWS // 2), "rare": [1.5] + [None] * (ROWS - 1)})
    taken, rest = thin(table)
    assert rest.schema.types == [pa.binary(), pa.float64(), pa.null()]
    assert sum(len(part) for each in taken for part in each) < ROWS // 4
