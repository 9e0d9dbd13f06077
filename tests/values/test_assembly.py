"""An array assembled from pages has the same bytes as Arrow's own `take`, made canonical."""

import random
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest
from arrow_cases import lay_out, logical_types, read, value
from hypothesis import given, settings
from hypothesis import strategies as st

from hedgerow.values import as_page, assemble, canonical


def runs_of(*runs):
    return tuple(np.array(runs, np.int64).reshape(-1, 3).T)


def buffers(array):
    return [bytes(buffer or b"") for buffer in array.buffers()]


@settings(max_examples=1000, derandomize=True, deadline=None, database=None)
@given(t=logical_types, rng=st.integers(0, 2**32).map(random.Random), n=st.integers(1, 60))
def test_runs_of_pages_make_the_canonical_array(t, rng, n):
    nullable = rng.random() < 0.5
    items = [value(rng, t, nullable) for _ in range(n)]
    whole, pages = canonical(lay_out(rng, t, items)), []
    for start, stop in pairwise(sorted({0, n, *rng.choices(range(n), k=3)})):
        absent = rng.random() < 0.1
        items[start:stop] = [None] * (stop - start) if absent else items[start:stop]
        pages.append((1000 + start, 1000 + stop, None if absent else as_page(whole[start:stop])))
    runs, expected = [], []
    for _ in range(rng.randrange(5)):
        expected += [None] * rng.choice([0, 0, 1, 11])
        start = rng.randrange(n)
        stop = rng.randint(start, n)
        runs.append((len(expected), 1000 + start, stop - start))
        expected += items[start:stop]
    expected += [None] * rng.choice([0, 0, 3])

    result = assemble(t, pages, runs_of(*runs), len(expected))
    result.validate(full=True)
    assert result.type == t
    assert read(result) == expected
    assert buffers(result) == buffers(canonical(lay_out(rng, t, expected)))


@pytest.mark.parametrize(
    "runs", [[(0, 9, 1)], [(0, 12, 2)], [(0, 13, 1)], [(3, 10, 2)], [(1, 10, 1), (0, 11, 1)], [(0, 10, -1)]]
)
def test_runs_that_are_off_the_pages_or_out_of_order_are_refused(runs):
    with pytest.raises(ValueError, match="does not hold"):
        assemble(pa.int64(), [(10, 13, as_page(pa.array([1, 2, 3])))], runs_of(*runs), 4)


def test_a_short_page_is_refused():
    array = pa.array([[{"a": "text", "b": True}], [], [{"a": "more text", "b": False}]])
    page = as_page(array).to_pybytes()
    for size in range(len(page)):
        try:
            result = assemble(array.type, [(0, 3, page[:size])], runs_of((0, 0, 3)), 3)
        except ValueError:
            continue
        assert size > len(page) - 8  # Only padding was cut.
        assert result.equals(array)
