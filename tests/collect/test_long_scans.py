"""A scan in pages gives every key once, and makes the ref store walk each only once."""

import asyncio
import random

import pytest

from hedgerow.cluster.journal.consensus.key_map import KeyMap
from hedgerow.collect import keys
from hedgerow.storage.refs import Entry

NAMES = {
    "random": lambda rng, _: rng.randbytes(16).hex(),
    "numbered": lambda _, number: f"run/job-{number // 4}/{'abcd'[number % 4]}",
    "odd": lambda rng, _: "".join(rng.choices("\0a\x7f\x80\ud7ff\U0010ffff", k=rng.randrange(12))),
}


class WalkedRefs:
    """The journal's own map, with a count of the calls and of the keys that they give."""

    def __init__(self, names):
        self._table = KeyMap(dict.fromkeys(names, (b"", 1)))
        self.calls = self.walked = 0

    async def scan(self, start, end, *limits):
        assert start.encode() < end.encode()
        self.calls += 1
        found = self._table.scan(start, end, *limits)
        self.walked += len(found)
        return [(name, Entry(*row)) for name, row in found]


@pytest.mark.parametrize("kind", NAMES)
def test_a_long_scan_is_whole_and_cheap(kind, monkeypatch):
    monkeypatch.setattr(keys, "_PAGE_KEYS", 100)
    rng = random.Random(0)
    wanted = sorted({"op/" + NAMES[kind](rng, number) for number in range(50_000)})
    refs = WalkedRefs([*wanted, "op", "op.", "op0", "open/1"])

    async def scan():
        return [name async for page in keys.pages(refs, "op/") for name, _ in page]

    assert asyncio.run(scan()) == wanted
    assert refs.walked == len(wanted)
    assert refs.calls <= len(wanted) / keys._PAGE_KEYS + 2
