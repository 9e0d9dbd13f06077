"""Which rows a subset holds."""

import asyncio
from typing import NamedTuple

import numpy as np

from hedgerow.engine.cells import lookup
from hedgerow.engine.coordination import helpers
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import AddressSet
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading.passing import Passing
from hedgerow.engine.reading.scan_order import addresses_at, held_positions
from hedgerow.filters.filter import Filter
from hedgerow.format.claims import POSITION_BITS, Claims
from hedgerow.format.pack import Pointer
from hedgerow.format.segment import MAX_ROWS
from hedgerow.format.states import ROWS


class Choice(NamedTuple):
    chosen: AddressSet
    forgotten: AddressSet
    """The rows and revisions of the ids whose removals it leaves out too."""


async def by_filter(engine: Engine, commit_id: Pointer, source: Version, where: bytes) -> Choice:
    passing, chosen = await Passing.of(engine, commit_id, source, where), AddressSet()
    is_named = Filter.decode(where).ids is not None
    with helpers.helping(helpers.Task("filter", commit_id, where), 0 if is_named else passing.parts):
        async for positions in passing.positions():
            await chosen.add(await addresses_at(source, positions))
    return Choice(chosen, AddressSet())


async def all_but(engine: Engine, source: Version, claims: Claims) -> Choice:
    """The rows of all but these ids."""
    found, (chosen, forgotten) = [np.zeros(0, np.int64)], (AddressSet(), AddressSet())
    for start in range(0, len(claims.keys), MAX_ROWS):
        part = claims.take(slice(start, start + MAX_ROWS))
        found += await lookup.find(source, await lookup.probe(engine, source, part), len(part.keys))
    await forgotten.add(np.setdiff1d(np.concatenate(found), 0))
    async for numbers, states in source.live():
        for number in numbers[states & ROWS != 0].tolist():
            addresses = number << POSITION_BITS | await held_positions(source, number)
            await chosen.add(addresses[~forgotten.has(addresses)])
        await asyncio.sleep(0)
    return Choice(chosen, forgotten)
