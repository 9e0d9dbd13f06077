"""A page of keys is bounded in bytes, so that no scan holds the journal's loop."""

import asyncio
import random
from itertools import chain

import pytest
from history import History
from world import EAGER_PARKING, simulate

from hedgerow.cluster.journal.consensus import key_map
from hedgerow.cluster.journal.consensus.files import Image
from hedgerow.cluster.journal.consensus.key_map import PIECE_BYTES, KeyMap
from hedgerow.collect import keys
from hedgerow.collect.routine import Collector
from hedgerow.engine.operations.directory import Listing
from hedgerow.storage.folder_refs.sqlite import SqliteRefs
from hedgerow.storage.refs import Entry, bytes_in

COMMIT, CONFLICT = bytes(100), bytes(240_000)
ROWS = {f"op/{n:05}": (COMMIT if n < 3000 else CONFLICT, 1) for n in range(6000)}


class MapRefs(KeyMap):
    async def scan(self, *bounds):
        return [(name, Entry(*row)) for name, row in super().scan(*bounds)]


class ViewRefs(KeyMap):
    """As a leader answers a long scan."""

    async def scan(self, start, end, limit, most_bytes):
        rows = chain.from_iterable(map(dict.items, self.view(start, end, limit, most_bytes)))
        return [(name, Entry(*row)) for name, row in sorted(rows)[:limit]]


async def check_pages(refs, prefix, names, most_bytes):
    pages = [page async for page in keys.pages(refs, prefix)]
    assert [name for page in pages for name, _ in page] == names
    assert all(bytes_in(page[:-1]) < most_bytes for page in pages)


@pytest.mark.parametrize("kind", [MapRefs, ViewRefs])
def test_a_page_stays_small_when_large_records_follow_small_ones(kind):
    asyncio.run(check_pages(kind(ROWS), "op/", list(ROWS), keys._PAGE_BYTES))


@pytest.mark.parametrize("kind", [MapRefs, ViewRefs, SqliteRefs])
@pytest.mark.parametrize("most_bytes", [1, 10, 100, 1000])
def test_a_page_that_its_bytes_cut_short_does_not_end_the_scan(kind, most_bytes, tmp_path, monkeypatch):
    monkeypatch.setattr(keys, "_PAGE_BYTES", most_bytes)
    monkeypatch.setattr(key_map, "PAGE_ROWS", 8)
    draw = random.Random(most_bytes)
    values = {f"op/{n:03}": bytes(draw.choice([0, 1, 10, 100])) for n in range(300)}

    async def main():
        if kind is not SqliteRefs:
            refs = kind({name: (value, 1) for name, value in values.items()})
            return await check_pages(refs, "op/", list(values), most_bytes)
        await (refs := SqliteRefs(tmp_path / "refs.db")).commit({}, values)
        await check_pages(refs, "op/", list(values), most_bytes)
        await refs.close()

    asyncio.run(main())


@pytest.mark.parametrize("most_bytes", [1, 200, 1000])
def test_nor_does_it_among_parked_and_deleted_refs(most_bytes):
    async def story(world):
        history = History(world, [process := await world.start()])
        names = [f"b{number:02}" for number in range(30)]
        for name in names[::2]:
            await history.branch(name)
        collector = Collector(process.engine)
        for _ in range(4):
            await collector.round()
            await collector.park()
        assert len(world.refs.under("ref/")) < 15
        for name in names[1::2]:
            await history.branch(name)
        for name in names[::3]:
            await history.delete(name)
        left = [f"ref/{name}" for name in names if name not in names[::3]]
        await check_pages(Listing(process.engine), "ref/", left, most_bytes)

    simulate(0, story, [*EAGER_PARKING, (keys, "_PAGE_BYTES", most_bytes)])


def test_checkpoints_and_long_answers_are_encoded_in_small_pieces():
    pieces = list(KeyMap(ROWS).view())
    assert max(sum(len(value) for value, _ in it.values()) for it in pieces) < PIECE_BYTES + len(CONFLICT)
    assert sorted(chain.from_iterable(pieces)) == list(ROWS)
    assert max(map(len, Image.of(ROWS).pages)) < 2 * PIECE_BYTES
