"""The rows whose `duration` is left over from other audio: they were measured, and then given another payload."""

from collections.abc import Sequence

import numpy as np

from hedgerow.api.limits import IMPORTER
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading.scan_order import addresses_at
from hedgerow.format.claims import I64, claim_ids

_NAME = "duration"  # of both the column and the key


async def first(engine: Engine, versions: Sequence[Version], positions: I64) -> str | None:
    """The positions ascend in the first version. Any others are the sources of the subsets that it comes from."""
    if not (measured := [each for each in versions if IMPORTER in each.keys_by_producer()]):
        return None
    ids = await lookup.ids_at(engine, rows := await addresses_at(versions[0], positions))
    claims = claim_ids(engine.store.secret, ids)
    for version in measured:
        found = await lookup.find(version, await lookup.probe(engine, version, claims), len(ids))
        revised = np.flatnonzero(found.revisions)
        anchors = await row_revisions.anchors_of(engine.segments, found.take(revised))
        pairs = [
            (at, anchor)
            for at, own in zip(revised.tolist(), anchors, strict=True)
            for anchor in own.values()
            if anchor not in (found.rows[at], rows[at])
        ]
        at, earlier = np.array(pairs, np.int64).reshape(-1, 2).T
        is_measured = (await lookup.find_values(engine, version, IMPORTER, [_NAME], earlier))[_NAME] != 0
        at, earlier = at[is_measured], earlier[is_measured]
        for left in at[await _durations(engine, earlier) == await _durations(engine, rows[at])][:1]:
            return str(ids[left])
    return None


async def _durations(engine: Engine, rows: I64) -> np.ndarray:
    cells = np.full(len(rows), None)
    async for group, found in layouts.read(engine.segments, rows, [_NAME]):
        cells[group] = found[_NAME].to_pylist() if _NAME in found else None
    return cells
