"""A collection frees a bucket that takes no more objects."""

import pytest
from history import History, collect
from world import simulate

from hedgerow.collect import logparts
from hedgerow.collect.routine import Collector
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.records import LogPart, decode


def refuse(name, data):
    raise Unavailable("the bucket is at its quota")


def blocks_in_the_refs(world):
    parts = (
        decode(it.value, type=LogPart)
        for key, it in world.refs.entries.items()
        if key.startswith(records.LOG)
    )
    return [part for part in parts if not isinstance(part.entries, str) and len(part.entries) >= 7]


@pytest.mark.parametrize("are_large", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_gc_needs_no_room_and_the_log_moves_out_again_once_there_is(seed, are_large, monkeypatch):
    if are_large:  # A block has more than one transaction may.
        monkeypatch.setattr(logparts, "_EDIT_BYTES", 250)

    async def story(world):
        history = History(world, [process := await world.start()])
        collector, garbage = Collector(process.engine), set()
        await history.branch("main")
        await history.branch("junk", "main")
        for number in range(20):
            await history.add("main", {f"kept{number}": 0})
            before = set(world.objects.stored)
            await history.add("junk", {f"junk{number}": 0})
            garbage |= set(world.objects.stored) - before
            if number % 4 == 0:
                await collector.round()
        assert await logparts.objects(process.engine)
        for number in range(10):  # Their ledger is too large for the refs.
            await history.add("main", {f"late{number}": 0})
        await history.delete("junk")
        world.objects.put = refuse
        await collect(process)
        assert garbage and garbage.isdisjoint(world.objects.stored)
        assert bool(blocks_in_the_refs(world)) != are_large
        returned = len(await logparts.objects(process.engine))
        del world.objects.put
        await history.verify()
        for _ in range(2):
            await collector.round()
        assert not blocks_in_the_refs(world)
        assert len(await logparts.objects(process.engine)) > returned
        await history.verify()

    simulate(seed, story)
