"""The map is held to a plain dictionary while its pages split and go, and a view to the instant when it was made."""

import random
from contextlib import suppress

import pytest
from msgspec.msgpack import encode

from hedgerow.cluster.journal.consensus import key_map
from hedgerow.cluster.journal.consensus.chain import Batch, Position
from hedgerow.cluster.journal.consensus.key_map import KeyMap

KEYS = [f"{number:02}" for number in range(60)]


def batch_of(body, after=0):
    return Batch.make(Position(1, after, b""), 1, after + 1, body)


class Twins:
    def __init__(self, seed):
        self.draw, self.revision = random.Random(seed), 1
        self.model = dict.fromkeys(self.draw.sample(KEYS, self.draw.choice([0, 1, 8, 31])), (b"", 1))
        self.table = KeyMap(self.model)

    def change(self, count):
        values = self.draw.choice([[None], [None, b"", b"a", b"b"]])
        for _ in range(count):
            changes = {self.draw.choice(KEYS): self.draw.choice(values) for _ in range(3)}
            self.table.apply(batch_of(encode([changes]), self.revision))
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

        assert rows == expected
        assert all(start <= key < end for key, _ in rows)
        assert sorted(item for page in whole for item in page.items()) == everything


@pytest.mark.parametrize("size", [0, 15, 16, 31, 32, 255, 256, 65535, 65536])
def test_every_form_of_a_length_is_read(size):
    transactions = [{"é" * size: b"x"}, {"k" * size: bytes(size)}, dict.fromkeys(map(str, range(size)), b"")]
    transactions += [*[{}] * size, {"last": b""}]
    (table := KeyMap({})).apply(batch_of(encode(transactions), 1 << 40))
    numbered = enumerate(transactions, (1 << 40) + 1)
    expected = {key: (value, at) for at, changes in numbered for key, value in changes.items()}
    assert list(table.rows().items()) == sorted(expected.items())


def test_a_body_that_is_cut_or_garbled_is_refused_or_read_within_its_bounds():
    draw, body = random.Random(0), encode([{"a" * 40: bytes(300), "b": None}, {"c": b"d"}])
    for size in range(1, len(body)):
        with pytest.raises(ValueError, match="not a list of changes"):
            KeyMap({}).apply(batch_of(body[:size]))
    for _ in range(3000):
        garbled = bytearray(body)
        garbled[draw.choice([1, 2, 3, 44, 45, 46, *range(-9, 0)])] = draw.randrange(256)
        with suppress(ValueError):
            (table := KeyMap({})).apply(batch_of(bytes(garbled)))
            assert sum(len(value) for value, _ in table.rows().values()) < len(body)
