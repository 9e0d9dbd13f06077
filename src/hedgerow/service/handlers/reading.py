"""Requests that read refs, commits, their content and their differences."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from typing import TypeAlias

import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.access import Caller
from hedgerow.api.differences import Merging, Origin, Part
from hedgerow.api.limits import is_key_column
from hedgerow.api.outcomes import Commit, Failure, RefInfo, RefKind
from hedgerow.engine.branching import naming
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.merging.rehearsal import Rehearsal, rehearse
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.engine.operations.operation import resolve
from hedgerow.engine.reading import ancestry, difference, provenance, reads, search
from hedgerow.engine.reading.scan_order import View
from hedgerow.errors import Conflict, InvalidInput, Unavailable
from hedgerow.format.change import Counts
from hedgerow.format.payloads import APART, LINK
from hedgerow.format.records import ref_in
from hedgerow.service import messages
from hedgerow.service.changes import Compare, GetChanged, GetHistory, ListParts, Reviewed, ReviewMerge
from hedgerow.service.registry import handler
from hedgerow.service.wire import weigh
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# Requests that read refs, commits and their content.

_Rows: TypeAlias = tuple[list[messages.Sparse] | None, pa.Table]


async def version_at(engine: Engine, commit_id: str) -> Version:
    async with _expecting(engine, [commit_id]):
        return await View.at(engine, commit_id)


@handler
async def get_ref(engine: Engine, request: messages.GetRef) -> RefKind | None:
    ref = await directory.get(engine, request.name)
    return ref.kind if ref else None


@handler
async def list_refs(engine: Engine, caller: Caller, request: messages.ListRefs) -> list[RefInfo]:
    if request.after:
        limits.check_name("the name", request.after)
    listed = await naming.list_refs(engine, request.after, request.with_state)
    return [replace(ref, message="") if ref.name.startswith(caller.barred) else ref for ref in listed]


@handler
async def describe(engine: Engine, request: messages.Describe) -> messages.Description:
    commit_id = await resolve(engine, request.ref)
    version = await engine.commits.version(commit_id)
    counts = {column: version.count(column) for column in sorted(version.types) if is_key_column(column)}
    return messages.Description(
        commit_id, version.manifest.rows, counts, version.schema().serialize().to_pybytes()
    )


@handler
async def list_commits(engine: Engine, request: messages.ListCommits) -> messages.LogPage:
    async with _expecting(engine, request.frontier):
        page = await ancestry.walk(engine.commits, request.frontier, request.limit, request.merged)
    return messages.LogPage(*page)


@handler
async def find_commit(engine: Engine, request: messages.FindCommit) -> str | None:
    head = await search.sealed_head(engine, request.ref, request.at, request.now)
    return await search.commit_as_of(engine, head, request.at)


@handler
async def list_sample_commits(engine: Engine, request: messages.ListSampleCommits) -> list[Commit]:
    return await search.commits_of_sample(
        engine, await resolve(engine, request.ref), request.id, request.merged
    )


@handler
async def list_waypoints(engine: Engine, request: messages.ListWaypoints) -> list[tuple[str, int]]:
    async with _expecting(engine, [request.commit]):
        return await ancestry.waypoints(engine.commits, request.commit)


@handler
async def list_pieces(engine: Engine, request: messages.ListPieces) -> list[reads.Piece]:
    version = await version_at(engine, request.commit)
    return await reads.pieces(engine, version, request.start, request.stop, request.columns)


@handler
async def read(engine: Engine, request: messages.Read) -> _Rows:
    pieces = [reads.Piece(*piece) for piece in request.pieces]
    version = await version_at(engine, request.commit)
    table = await reads.read(engine, version, pieces, request.columns, request.takes_plan)
    return _answer(table, request.thin)


@handler
async def get(engine: Engine, request: messages.Get, data: pa.Table) -> pa.Table:
    version = await version_at(engine, request.commit)
    return await reads.get(engine, version, await column_of(data, "id"), request.columns, request.takes_plan)


@handler
async def take(engine: Engine, request: messages.Take, data: pa.Table) -> _Rows:
    positions = await column_of(data, "position")
    if positions.type != pa.int64() or positions.null_count:
        raise InvalidInput(f"positions must be int64 without nulls, not {positions.type}")
    version = await version_at(engine, request.commit)
    table = await reads.at_positions(
        engine, version, positions.to_numpy(), request.columns, request.takes_plan, request.is_ahead
    )
    return _answer(table, request.thin)


@handler
async def count_missing(engine: Engine, request: messages.CountMissing) -> int:
    pieces = [reads.Piece(*piece) for piece in request.pieces]
    version = await version_at(engine, request.commit)
    return len(await reads.lacking(engine, version, request.producer, request.key, pieces))


@handler
async def sample_missing(engine: Engine, request: messages.SampleMissing) -> list[reads.Piece]:
    pieces = [reads.Piece(*piece) for piece in request.pieces]
    version = await version_at(engine, request.commit)
    return await reads.visibly_lacking(engine, version, request.producer, request.key, pieces)


@handler
async def missing_in(engine: Engine, request: messages.MissingIn) -> pa.Table:
    pieces = [reads.Piece(*piece) for piece in request.pieces]
    version = await version_at(engine, request.commit)
    return await reads.missing_in(engine, version, request.producer, request.key, pieces)


@handler
async def missing_among(engine: Engine, request: messages.MissingAmong, data: pa.Table) -> pa.Table:
    version = await version_at(engine, request.commit)
    return await reads.missing_among(
        engine, version, request.producer, request.key, await column_of(data, "id")
    )


def _answer(table: pa.Table, thin: bool) -> _Rows:
    return values.thin(table) if thin and {LINK, APART}.isdisjoint(table.column_names) else (None, table)


@asynccontextmanager
async def _expecting(engine: Engine, commit_ids: list[str]) -> AsyncIterator[None]:
    """Around a read of commits that the caller names: one that is not there is `NotFound`, not worth a retry."""
    for commit_id in commit_ids:
        if not limits.COMMIT_ID.fullmatch(commit_id):
            raise InvalidInput(f"{commit_id!r:.80} is not a commit id")
    try:
        yield
    except Unavailable:
        for commit_id in commit_ids:
            await resolve_commit(engine, commit_id)
        raise


async def column_of(data: pa.Table, name: str) -> pa.ChunkedArray:
    size_bytes = await weigh(data)
    if len(data) > limits.MAX_READ_ROWS:
        raise InvalidInput(f"a read takes at most {limits.MAX_READ_ROWS:,} {name}s, not {len(data):,}")
    try:
        await offload(size_bytes, partial(data.validate, full=True))
        return data[name]
    except (pa.ArrowException, KeyError) as error:
        raise InvalidInput(f"the {name}s cannot be read: {error}") from None


# ------------------------------------------------------------------------------------------------------------
# Requests that show what changed.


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
