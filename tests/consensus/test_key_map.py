"""The map is held to a plain dictionary while its pages split and go, and a view to the instant when it was made."""

import random

import pytest

from hedgerow.cluster.journal.consensus import key_map
from hedgerow.cluster.journal.consensus.key_map import KeyMap

KEYS = [f"{number:02}" for number in range(60)]


class Twins:
    def __init__(self, seed):
        self.draw, self.revision = random.Random(seed), 1
        self.model = dict.fromkeys(self.draw.sample(KEYS, self.draw.choice([0, 1, 8, 31])), (b"", 1))
        self.table = KeyMap(self.model)

    def change(self, count):
        values = self.draw.choice([[None], [None, b"", b"a", b"b"]])
        for _ in range(count):
            changes = {self.draw.choice(KEYS): self.draw.choice(values) for _ in range(3)}
            self.table.apply_all([changes], self.revision)
            self.revision += 1
            self.model |= {key: (value, self.revision) for key, value in changes.items()}
            self.model = {key: row for key, row in self.model.items() if row[0] is not None}

    def any_range(self):
        start, end = self.draw.choices(["", *KEYS, "~"], k=2)
        limit = self.draw.choice([0, 1, 7, 99])
        return (start, end, limit), sorted(it for it in self.model.items() if start <= it[0] < end)[:limit]


@pytest.fixture(params=range(20))
def twins(request, monkeypatch):
    monkeypatch.setattr(key_map, "PAGE_ROWS", 4)
    return Twins(request.param)


def test_it_reads_as_a_sorted_dictionary(twins):
    for _ in range(40):
        bounds, expected = twins.any_range()
        assert twins.table.scan(*bounds) == expected
        assert list(map(twins.table.get, KEYS)) == list(map(twins.model.get, KEYS))
        assert twins.table.rows() == twins.model and len(twins.table) == len(twins.model)
        twins.change(twins.draw.choice([1, 10, 100]))


def test_a_view_is_of_the_instant_when_it_was_made(twins):
    for _ in range(20):
        twins.change(10)
        (start, end, limit), expected = twins.any_range()
        view, rows = twins.table.view(start, end, limit), []
        whole, everything = twins.table.view(), sorted(twins.model.items())
        twins.change(twins.draw.randrange(4))
        for page in view:
            rows += page.items()
            twins.change(twins.draw.randrange(6))

        assert sorted(rows)[:limit] == expected and len(rows) <= limit + key_map.PAGE_ROWS
        assert all(start <= key < end for key, _ in rows)
        assert sorted(item for page in whole for item in page.items()) == everything


def test_a_scan_sorts_only_the_pages_that_it_needs(monkeypatch):
    table, sizes = KeyMap({f"{number:06}": (b"", 1) for number in range(20_000)}), []
    monkeypatch.setattr(
        key_map, "sorted", lambda page: sizes.append(len(page)) or sorted(page), raising=False
    )
    assert len(table.scan("001", "~", 100)) == 100
    assert 100 <= sum(sizes) <= 2 * key_map.PAGE_ROWS
