"""Every row that some ids have had, so that an export or a copy can tell whether a cut's words ever changed."""

import json
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.reading.ancestry import knows
from hedgerow.errors import NotFound
from hedgerow.format.claims import I64, POSITION_BITS, claim_ids, distinct
from hedgerow.values import as_objects

_MESSAGE_CHARACTERS = 3600  # all of a copy's


async def of(engine: Engine, versions: Sequence[Version], ids: pa.Array, names: Sequence[str]) -> pa.Table:
    """Any versions after the first are the sources of the subsets that it comes from."""
    claims, known, unknown = claim_ids(engine.store.secret, ids), [], []
    for version in versions:
        stored = await _rows_among(
            engine, (await lookup.probe_past(engine, version, claims)).spread().addresses
        )
        known.append(stored[is_known := await knows(version, stored)])
        unknown.append(stored[~is_known])
    rows = distinct(np.concatenate(known))
    rows = await _with_replaced(engine, rows, np.setdiff1d(np.concatenate(unknown), rows))
    texts = {name: np.full(len(rows), None, object) for name in names}
    async for group, found in layouts.read(engine.segments, rows, names):
        for name, column in found.items():
            if name in texts and column.type in (pa.string(), pa.large_string()):
                texts[name][group] = column.to_numpy(zero_copy_only=False)
            elif name in texts:
                texts[name][group] = [
                    None if cell is None else json.dumps(cell, default=str) for cell in as_objects(column)
                ]
    messages = [
        each.message[:_MESSAGE_CHARACTERS] if isinstance(each, Commit) else None
        for each in await writers(engine, rows)
    ]
    columns = [pa.array(each, pa.string()) for each in (messages, *texts.values())]
    return pa.table([await lookup.ids_at(engine, rows), *columns], ["id", "message", *texts])


async def _rows_among(engine: Engine, stored: I64) -> I64:
    entries = await engine.log.get(distinct(stored >> POSITION_BITS).tolist())
    return stored[np.isin(stored >> POSITION_BITS, [n for n, it in entries.items() if it.producer is None])]


async def _with_replaced(engine: Engine, rows: I64, others: I64) -> I64:
    """The merge of a subset brings a row without those that it replaced. The commit that wrote it knows them."""
    asked = rows
    while len(others) and len(asked := asked[asked >> POSITION_BITS > others.min() >> POSITION_BITS]):
        is_known = np.zeros(len(others), bool)
        for commit in {each.id for each in await writers(engine, asked) if isinstance(each, Commit)}:
            with suppress(
                NotFound
            ):  # Before format 5, a revert could bring the row of a branch that has gone.
                is_known |= await knows(await engine.commits.version(commit), others)
        asked, others = others[is_known], others[~is_known]
        rows = np.union1d(rows, asked)
    return rows
