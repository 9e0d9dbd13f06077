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


@pytest.mark.parametrize("then", ["erase", "move out"])
@pytest.mark.parametrize("pieces", [1, 2])
def test_what_the_pieces_of_a_stopped_return_erased_stays_erased(pieces, then, monkeypatch):
    monkeypatch.setattr(logparts, "_EDIT_BYTES", 250)
    return_all = logparts._return

    async def return_some(engine, leading, *rest):
        await return_all(engine, leading[:pieces], *rest)
        raise InterruptedError

    async def story(world):
        history = History(world, [process := await world.start()])
        engine, block = process.engine, logparts.BLOCK

        async def erased():
            return [number async for number, entry in logparts.entries(engine, 1) if entry is None]

        await history.branch("main")
        for number in range(block + 1):
            await history.add("main", {f"row{number}": 0})
        await logparts.move_out(engine, block)
        world.objects.put = refuse
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(logparts, "_return", return_some)
            await logparts.erase(engine, [1, block - 1])
        assert await erased() == [1]

        if then == "erase":
            await logparts.erase(engine, [block - 1])
        del world.objects.put
        await logparts.move_out(engine, block)
        assert await erased() == ([1, block - 1] if then == "erase" else [1])
        assert len(await engine.refs.scan(records.log_key(1), records.log_key(block), block)) == 1

    simulate(0, story)
