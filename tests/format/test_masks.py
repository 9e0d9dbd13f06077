"""A mask holds the positions that it was made from, whether few or many are asked about."""

import numpy as np
import pytest

from hedgerow.format import masks


@pytest.mark.parametrize("asked", [10, 50_000])
@pytest.mark.parametrize("end", [40_000, 1 << 16])
def test_a_mask_holds_its_positions(asked, end):
    rng = np.random.default_rng(0)
    held = (rng.random(1 << 16) < 0.5) & (np.arange(1 << 16) < end)
    positions = np.append(rng.integers(0, 1 << 16, asked), [0, end - 1, (1 << 16) - 1])
    assert np.array_equal(masks.holds(masks.cuts_of(held), positions), held[positions])
