"""Holds each short cut for whole segments to the long way, wherever it is taken, and counts how often that is.

`pytest -p whole_segments` does so under any tests that run the engine in their own process.
"""

import math
from collections import Counter
from contextvars import ContextVar

import numpy as np
import pyarrow as pa
import pytest

from hedgerow import values
from hedgerow.engine.branching import subsets
from hedgerow.engine.branching.subsets import GrowingTree
from hedgerow.engine.cells import lookup
from hedgerow.engine.merging import merges
from hedgerow.engine.notes import revert_screen
from hedgerow.engine.undoing import erasing
from hedgerow.format import states
from hedgerow.format.claims import POSITION_BITS, claimed_addresses
from hedgerow.format.segment import LINK, addresses_of

_goes_the_long_way = ContextVar("_goes_the_long_way", default=False)


async def _long_way(work, *args):
    token = _goes_the_long_way.set(True)
    try:
        return await work(*args)
    finally:
        _goes_the_long_way.reset(token)


def _is_unrivalled(found):
    return states.is_unrivalled(found) & (not _goes_the_long_way.get())


def _verb(eraser):
    return "revert" if eraser.new_since else "detach"


def watch(monkeypatch, taken: Counter) -> None:
    async def erase_whole(eraser, producer, keys, rows, sizes, work=erasing.Eraser._erase_whole):
        stored = np.concatenate(
            [np.arange(size) + (number << POSITION_BITS) for number, size in sizes.items()]
        )
        assert (
            await eraser._are_erasable(erasing.Values(producer, keys, False, rows.addresses, stored))
        ).all()
        taken[f"{_verb(eraser)} of whole segments"] += 1
        taken[f"{_verb(eraser)} of several at once"] += len(sizes) > 1
        await work(eraser, producer, keys, rows, sizes)

    async def erase_some(eraser, erased, work=erasing.Eraser._erase_some):
        taken[f"{_verb(eraser)} of contested segments"] += 1
        await work(eraser, erased)

    async def erased_by(planner, number, segment, work=merges._Planner._erased_by):
        if len(firsts := await work(planner, number, segment)):
            taken["merge of a removal"] += 1
            engine, stored = planner._engine, addresses_of(number, segment)
            rows = claimed_addresses(segment.producer, await engine.segments.claims(segment))
            for key in segment.keys:
                (links,) = (await engine.segments.read(segment, {key + LINK: pa.int64()})).values()
                for side, expected in (planner._source, stored), (planner._after, links.to_numpy()):
                    found = await lookup.find_values(
                        engine, side, segment.producer, [key], rows, with_removals=True
                    )
                    assert np.array_equal(found[key], expected)
        return firsts

    async def sole_revisions(*args, work=revert_screen._sole_revisions):
        firsts, others = await work(*args)
        taken["reach of a revert"] += bool(firsts)
        return firsts, others

    async def reaches(*args, work=revert_screen._reaches):
        quick = await work(*args)
        assert min(quick, default=np.inf) <= min(await _long_way(work, *args), default=np.inf)
        return quick

    async def build(subset, grown, work=subsets._Subset.build, **how):
        quick = await work(subset, grown, **how)
        taken["subset by the index" if subset._few else "subset by all segments"] += 1
        if subset._few and subset._source.manifest.last:
            again = subsets._Subset(subset._engine, subset._source, (subset._chosen, subset._forgotten))
            slow = await work(await _long_way(again.prepared), GrowingTree(None, 0, math.inf))
            assert (quick.manifest.rows, quick.manifest.counts) == (slow.manifest.rows, slow.manifest.counts)
            numbers = np.arange(subset._source.manifest.last + 1)
            found = await quick.states(numbers)
            assert np.array_equal(found, await slow.states(numbers))
            for number in numbers[found & states.MASKED != 0].tolist():
                assert np.array_equal(await quick.cuts(number), await slow.cuts(number))
        revising = {each.number for each in await subset._revising()}
        async for numbers, _ in subset._source.live():
            for number, each in (await subset._engine.segments.entries(numbers.tolist())).items():
                assert (number in revising) == (each.producer == subsets.ROW_PRODUCER)
        return quick

    def are_few(*args, work=subsets._are_few):
        return work(*args) and not _goes_the_long_way.get()

    def counting_pages(column, work=values.counting_pages):
        taken["counting pages"] += bool(pages := work(column))
        return pages

    monkeypatch.setattr(revert_screen, "is_unrivalled", _is_unrivalled)
    monkeypatch.setattr(erasing.Eraser, "_erase_whole", erase_whole)
    monkeypatch.setattr(erasing.Eraser, "_erase_some", erase_some)
    monkeypatch.setattr(merges._Planner, "_erased_by", erased_by)
    monkeypatch.setattr(revert_screen, "_sole_revisions", sole_revisions)
    monkeypatch.setattr(revert_screen, "_reaches", reaches)
    monkeypatch.setattr(subsets._Subset, "build", build)
    monkeypatch.setattr(subsets, "_are_few", are_few)
    monkeypatch.setattr(values, "counting_pages", counting_pages)
    monkeypatch.setattr(values.light, "_LEAST_COUNTED", 1)


@pytest.fixture(autouse=True)
def watched(monkeypatch, record_property):
    watch(monkeypatch, taken := Counter())
    yield taken
    for name, count in taken.items():
        record_property(name, count)
