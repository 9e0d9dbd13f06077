"""A view shows the map of one instant, however that changes while it is read."""

import random

import pytest

from hedgerow.metadata import key_map
from hedgerow.metadata.key_map import KeyMap


@pytest.mark.parametrize("seed", range(40))
def test_a_view_is_of_the_instant_when_it_was_made(seed, monkeypatch):
    monkeypatch.setattr(key_map, "PAGE_ROWS", 3)
    draw, table, revisions = random.Random(seed), KeyMap({}), iter(range(10**6))

    def change(count):
        for _ in range(count):
            changes = {f"{draw.randrange(60):02}": draw.choice([None, b"", b"a", b"b"]) for _ in range(3)}
            table.apply_all([changes], next(revisions))

    change(30)
    start, end, limit = draw.choice([("", None, 99), ("10", "45", 99), ("10", "45", 7), ("", None, 1)])
    expected, view, rows = table.scan(start, end, limit), table.view(start, end, limit), []
    change(draw.randrange(4))
    for page in view:
        rows += page
        change(draw.randrange(6))

    assert sorted(rows)[:limit] == expected
