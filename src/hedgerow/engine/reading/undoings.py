"""Whether a commit made a removal in one cell. That tells a revert from a replacement, which no diff does."""

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, row_revisions, rulings, value_revisions
from hedgerow.engine.cells.merge_rules import Cell, Namer
from hedgerow.engine.cells.rulings import Step
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import claim_ids


async def made_removal(
    engine: Engine, before: Version, after: Version, id: str, producer: str | None, key: str
) -> bool:
    """In the row's cell, if there is no producer."""
    matches = await lookup.probe(engine, after, claim_ids(engine.store.secret, pa.array([id])))

    async def steps(version: Version) -> list[Step]:
        found = await lookup.find(version, matches, 1)
        if producer is None:
            return (await row_revisions.read(engine, found)).steps
        if not found.rows.any() or key not in version.keys_by_producer().get(producer, ()):
            return []
        stored = await lookup.find_values(engine, version, producer, [key], found.rows, with_removals=True)
        [revisions] = [each async for _, each in value_revisions.read(engine.segments, [key], stored[key])]
        return (await value_revisions.steps(engine, key, revisions[key]))[0]

    def work(earlier: Cell, later: Cell, _: Namer) -> tuple[int, bytes]:
        return bool(later.removals.keys() - earlier.removals.keys()), b""

    return bool(rulings.for_each(work, await steps(before), await steps(after), np.arange(1), 1)[0][0])
