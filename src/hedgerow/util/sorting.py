"""Sorting integers faster than `argsort` does. See `journal/loops-on-two-processors.md`."""

import numpy as np
from numpy.typing import NDArray

from hedgerow.util import _sorting

_FEW = 256
"""Fewer numbers are sorted sooner than a radix sort clears its counters."""


def ascending_order(numbers: NDArray[np.int64]) -> NDArray[np.int64]:
    """A stable `argsort`."""
    order = np.empty(len(numbers), np.int64)
    if len(numbers) >= _FEW and _sorting.find_order(np.ascontiguousarray(numbers, np.int64), order):
        return order
    return np.argsort(numbers, kind="stable")
