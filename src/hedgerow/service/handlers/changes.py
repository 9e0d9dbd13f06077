"""Requests that show what changed."""

import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.differences import Merging, Origin, Part
from hedgerow.api.outcomes import Failure
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.merging.rehearsal import Rehearsal, rehearse
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.commit_ids import resolve_commit
from hedgerow.engine.reading import difference, provenance
from hedgerow.errors import Conflict
from hedgerow.format.change import Counts
from hedgerow.format.records import ref_in
from hedgerow.service.changes import Compare, GetChanged, GetHistory, ListParts, Reviewed, ReviewMerge
from hedgerow.service.handlers.reading import column_of, version_at
from hedgerow.service.registry import handler


async def _sides(engine: Engine, request: ListParts | Compare | GetChanged) -> tuple[Version, Rehearsal]:
    old, new = await version_at(engine, request.old), await version_at(engine, request.new)
    if request.merging is None:
        return old, Rehearsal(engine, new)
    return old, await rehearse(engine, request.old, request.new, request.merging)


@handler
async def list_parts(engine: Engine, request: ListParts) -> list[Part]:
    old, new = await _sides(engine, request)
    return await difference.parts(new.engine, old, new.result, request.after, new.published())


@handler
async def compare(engine: Engine, request: Compare) -> pa.Table:
    old, new = await _sides(engine, request)
    numbers = {alias: number for number, alias in new.published().items()}
    parts = [part._replace(segment=numbers.get(part.segment, part.segment)) for part in request.parts]
    return await difference.compare(new.engine, old, new.result, parts)


@handler
async def get_changed(engine: Engine, request: GetChanged, data: pa.Table) -> pa.Table:
    _, new = await _sides(engine, request)
    return await difference.shown(new.engine, new.result, await column_of(data, "id"), request.columns)


@handler
async def review_merge(engine: Engine, request: ReviewMerge) -> Reviewed:
    """Beside its conflicts, it shows what a merge would change that left those cells as they are."""
    for name in (names := (request.source, request.into)):
        limits.check_ref_name(name)
    entries = (await directory.read(engine, names)).entries
    target = directory.require_branch(request.into, ref_in(entries[request.into]))
    source, conflict = ref_in(entries[request.source]), None
    source_id = source.head if source else await resolve_commit(engine, request.source)
    asked = Merging(*names, request.policy, target.protected)
    for merging in [asked, asked._replace(policy="into")] if request.policy == "merge" else [asked]:
        try:
            made = await rehearse(engine, target.head, source_id, merging)
        except Conflict as refusal:
            conflict = conflict or Failure.of(refusal)
        else:
            return Reviewed(
                target.head, source_id, made.counts, merging._replace(signature=made.signature), conflict
            )
    return Reviewed(target.head, source_id, Counts(), None, conflict)


@handler
async def get_history(engine: Engine, request: GetHistory) -> tuple[list[Origin], pa.Table]:
    version = await version_at(engine, request.commit)
    found = await provenance.history(engine, request.commit, version, request.id)
    return [origin for origin, _ in found], pa.table({str(at): value for at, (_, value) in enumerate(found)})
