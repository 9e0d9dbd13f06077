import numpy as np
import pytest

from hedgerow.util.sorting import ascending_order


@pytest.mark.parametrize("count", [0, 1, 255, 256, 4096, 70_000])
@pytest.mark.parametrize("span_bits", [0, 1, 12, 13, 24, 25, 37, 47, 51, 55, 56, 62])
@pytest.mark.parametrize("least", [0, 5 << 16, -(1 << 40)])
def test_the_order_is_that_of_a_stable_sort(count, span_bits, least):
    rng = np.random.default_rng(count)
    numbers = least + rng.choice(rng.integers(0, 1 << span_bits, count + 1), count)  # Many come twice.
    assert np.array_equal(ascending_order(numbers), np.argsort(numbers, kind="stable"))


def test_it_takes_the_widest_numbers_and_any_step():
    numbers = np.tile(np.array([2**63 - 1, 7, -(2**63), 3]), 400)
    for some in numbers, numbers[1::2], numbers[::-1]:
        assert np.array_equal(ascending_order(some), np.argsort(some, kind="stable"))
