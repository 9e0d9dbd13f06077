"""Merges in bulk and prepared trees, beside crashes, lost calls, racing writers and the collector."""

import pytest
import test_random_histories as plain
import test_undoing_races as undoing
from in_bulk import IN_BULK


@pytest.mark.parametrize("story", [plain, undoing], ids=["plain", "undoing"])
@pytest.mark.parametrize("seed", range(plain.SEEDS // 4))
def test_promises_hold(story, seed, caplog):
    story.run(seed, IN_BULK)
    plain.assert_no_surprises(caplog)
