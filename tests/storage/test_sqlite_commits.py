"""Commits that share one SQL statement give what they would one after another."""

import asyncio
import random

import pytest

from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.refs import Entry, satisfies

KEYS = ["a", "b", "1", "01", "it's", "é\0;--", "'); DROP TABLE refs; --"]
VALUES = [b"", b"1", b"\0", b"'", bytes(range(256))]


@pytest.mark.parametrize("seed", range(3))
def test_batches_agree_with_a_dictionary(tmp_path, seed):
    rng, refs = random.Random(seed), SqliteRefs(tmp_path / "refs.sqlite")
    model, clock = {}, 0

    def guard(key):
        return rng.choice([0, 1, rng.choice(VALUES), *model.get(key, [0]) * 4])

    async def check():
        nonlocal clock
        for size in [1, 2, 700, 3, *rng.choices(range(1, 9), k=30)]:
            calls, expected = [], []
            for _ in range(size):
                guards = {key: guard(key) for key in rng.sample(KEYS, rng.randrange(3))}
                changes = {key: rng.choice([None, *VALUES]) for key in rng.sample(KEYS, rng.randrange(4))}
                calls.append(refs.commit(guards, changes))
                holds = all(satisfies(model.get(key), each) for key, each in guards.items())
                expected.append((clock := clock + 1) if holds else None)
                for key, value in changes.items() if holds else ():
                    model.pop(key, None)
                    model.update({} if value is None else {key: Entry(value, clock)})
            assert await asyncio.gather(*calls) == expected
            assert await refs.get(*KEYS) == [model.get(key) for key in KEYS]
            assert (
                await refs.scan("", "\uffff", 100)
                == await refs.scan("", "\uffff", 10**6)
                == sorted(model.items())
            )
        await refs.close()

    asyncio.run(check())
