"""Sorting integers faster than `argsort` does."""

import numpy as np
from numpy.typing import NDArray


def ascending_order(numbers: NDArray[np.int64]) -> NDArray[np.int64]:
    """A stable `argsort` of numbers from 0. It sorts them with their places in their low bits."""
    bits = len(numbers).bit_length()
    if numbers.max(initial=0) >> 63 - bits:
        return np.argsort(numbers, kind="stable")
    order = numbers << bits
    order |= np.arange(len(numbers))
    order.sort()
    order &= (1 << bits) - 1
    return order
