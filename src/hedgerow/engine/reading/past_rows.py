"""Every row that some ids have had, so that an export can tell which words a correction replaced."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.reading.ancestry import knows
from hedgerow.format.claims import POSITION_BITS, claim_ids, distinct

_MESSAGE_CHARACTERS = 32


async def of(engine: Engine, versions: Sequence[Version], ids: pa.Array, names: Sequence[str]) -> pa.Table:
    """Any versions after the first are the sources of the subsets that it comes from."""
    claims, known = claim_ids(engine.store.secret, ids), []
    for version in versions:
        stored = (await lookup.probe_past(engine, version, claims)).spread().addresses
        known.append(stored[await knows(version, stored)])
    rows = distinct(np.concatenate(known))
    entries = await engine.log.get(distinct(rows >> POSITION_BITS).tolist())
    rows = rows[np.isin(rows >> POSITION_BITS, [n for n, each in entries.items() if each.producer is None])]
    texts: list[list[str]] = [[] for _ in rows]
    async for group, found in layouts.read(engine.segments, rows, names):
        for column in (each for each in found.values() if each.type in (pa.string(), pa.large_string())):
            for at, cell in zip(group.tolist(), column.to_pylist(), strict=True):
                texts[at] += [cell] if cell else []
    messages = [
        each.message[:_MESSAGE_CHARACTERS] if isinstance(each, Commit) else None
        for each in await writers(engine, rows)
    ]
    columns = pa.array(map(" ".join, texts), pa.string()), pa.array(messages, pa.string())
    return pa.table([await lookup.ids_at(engine, rows), *columns], ["id", "text", "message"])
