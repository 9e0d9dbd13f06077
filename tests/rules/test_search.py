"""The exhaustive search of the rules, as deep as takes a few seconds."""

import pytest
import search


@pytest.mark.parametrize(("depth", "values"), [(6, 2), (6, 3)])
def test_every_short_history_obeys_the_laws(depth, values):
    taken, _ = search.search(search.START, depth, values)
    assert taken > 10_000
