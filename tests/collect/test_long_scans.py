"""A scan in pages gives every key once."""

import asyncio
import random
from bisect import bisect_left

import pytest

from hedgerow.collect import keys
from hedgerow.storage.refs import Entry

NAMES = {
    "random": lambda rng, _: rng.randbytes(16).hex(),
    "numbered": lambda _, number: f"run/job-{number // 4}/{'abcd'[number % 4]}",
    "odd": lambda rng, _: "".join(rng.choices("\0a\x7f\x80\ud7ff\U0010ffff", k=rng.randrange(12))),
}


class SortedRefs:
    def __init__(self, names):
        self.names = sorted(names)

    async def scan(self, start, end, limit):
        assert start.encode() < end.encode()
        first, last = bisect_left(self.names, start), bisect_left(self.names, end)
        return [(name, Entry(b"", 1)) for name in self.names[first : min(last, first + limit)]]


@pytest.mark.parametrize("kind", NAMES)
def test_a_long_scan_is_whole(kind, monkeypatch):
    monkeypatch.setattr(keys, "_PAGE_KEYS", 100)
    rng = random.Random(0)
    wanted = sorted({"op/" + NAMES[kind](rng, number) for number in range(50_000)})
    refs = SortedRefs([*wanted, "op", "op.", "op0", "open/1"])

    async def scan():
        return [name async for page in keys.pages(refs, "op/") for name, _ in page]

    assert asyncio.run(scan()) == wanted
