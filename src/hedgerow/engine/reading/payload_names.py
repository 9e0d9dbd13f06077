"""The value names of rows' payloads, which are known even if a large payload's bytes are lost."""

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import claim_ids


async def of(engine: Engine, version: Version, ids: pa.Array) -> pa.Table:
    matches = await lookup.probe(engine, version, claim_ids(engine.store.secret, ids))
    rows = (await lookup.find(version, matches, len(ids))).rows
    _, names = await row_revisions.names_at(engine.segments, rows[rows != 0], with_places=False)
    found = pa.table({"id": ids.filter(rows != 0), "name": names.cast(pa.binary())})
    return found.filter(pc.field("name") != row_revisions.NO_PAYLOAD)
