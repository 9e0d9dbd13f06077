"""Requests that show what changed."""

import pyarrow as pa

from hedgerow.api.differences import Origin, Part
from hedgerow.engine.core import Engine
from hedgerow.engine.reading import difference, provenance
from hedgerow.service.changes import Compare, GetHistory, ListParts
from hedgerow.service.handlers.reading import version_at
from hedgerow.service.registry import handler


@handler
async def list_parts(engine: Engine, request: ListParts) -> list[Part]:
    old, new = await version_at(engine, request.old), await version_at(engine, request.new)
    return await difference.parts(engine, old, new, request.after)


@handler
async def compare(engine: Engine, request: Compare) -> pa.Table:
    old, new = await version_at(engine, request.old), await version_at(engine, request.new)
    return await difference.compare(engine, old, new, request.parts)


@handler
async def get_history(engine: Engine, request: GetHistory) -> tuple[list[Origin], pa.Table]:
    version = await version_at(engine, request.commit)
    found = await provenance.history(engine, request.commit, version, request.id)
    return [origin for origin, _ in found], pa.table({str(at): value for at, (_, value) in enumerate(found)})
