"""The exhaustive search of the rules, as deep as takes a few seconds."""

import pytest
import search


@pytest.mark.parametrize(("depth", "values", "is_row"), [(6, 2, False), (6, 3, False), (6, 2, True)])
def test_every_short_history_obeys_the_laws(depth, values, is_row):
    taken, _ = search.search(search.START, depth, values, is_row)
    assert taken > 10_000
