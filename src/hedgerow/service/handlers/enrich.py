"""Requests of enrichment workers."""

from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api import limits
from hedgerow.api.access import Caller, Permit
from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, staleness
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations import directory
from hedgerow.engine.operations.directory import resolve_commit
from hedgerow.engine.reading import reads, stale
from hedgerow.engine.reading.gaps import find_gaps, have_keys, read_rows, row_sizes, rows_now
from hedgerow.enrich import protocol
from hedgerow.errors import InvalidInput, NotFound
from hedgerow.format import records
from hedgerow.format.claims import I64, claimed_addresses, distinct
from hedgerow.service.handlers.reading import version_at
from hedgerow.service.registry import handler

_MOST_STOPS = 256


@handler
async def sync(coordinator: protocol.Coordinator, permit: Permit, request: protocol.Sync) -> protocol.Reply:
    return await coordinator.sync(replace(request, token=permit.token))


@handler
async def list_runs(
    coordinator: protocol.Coordinator, caller: Caller, request: protocol.ListRuns
) -> list[protocol.RunInfo]:
    return [run for run in await coordinator.runs() if not run.trunk.startswith(caller.barred)]


@handler
async def get_scope(engine: Engine, request: protocol.GetScope) -> protocol.Scope:
    limits.check_ref_name(request.trunk)
    limits.check_plain_name("the producer", request.producer)
    found = await directory.read(engine, [request.trunk], [records.DERIVED + request.producer])
    ref = directory.require_branch(request.trunk, records.ref_in(found.entries[request.trunk]))
    commit, version = await engine.commits.get(ref.head), await engine.commits.version(ref.head)
    rows = version.manifest.rows
    gaps = sum(rows - version.count(key_column(request.producer, key)) for key in request.keys)
    record = staleness.record_in(found.others[0])
    may_be_stale = stale.may_be_any(record, ref.head, version, request.producer, request.keys)
    return protocol.Scope(
        ref.line,
        ref.head,
        commit.time,
        rows,
        gaps,
        version.manifest.removals,
        may_be_stale,
        tuple(record.inputs) if may_be_stale else (),
    )


@handler
async def find_stale(engine: Engine, request: protocol.FindStale) -> tuple[protocol.Stale, pa.Table]:
    await version_at(engine, request.commit)
    page = await stale.page(
        engine, request.commit, request.producer, request.keys, request.start, request.may_note
    )
    found = {protocol.ADDRESS: page.rows, protocol.WHOLE: page.are_whole}
    if request.with_ids:
        found["id"] = await lookup.ids_at(engine, page.rows)
    return protocol.Stale(page.counts, page.rest), pa.table(found)


@handler
async def find(engine: Engine, request: protocol.FindGaps) -> tuple[int, pa.Table]:
    start, stop = request.survey.start, request.survey.stop
    version = await version_at(engine, request.survey.commit)
    if not 0 <= start < stop <= min(version.manifest.rows, start + protocol.SURVEY_ROWS):
        raise InvalidInput(f"a survey takes up to {protocol.SURVEY_ROWS:,} of the commit's rows")
    pieces: list[reads.Piece] = []
    while (at := start + sum(piece.stop - piece.start for piece in pieces)) < stop:
        pieces += await reads.pieces(engine, version, at, stop)
    rows = RowSet.spanning(*await reads.ranges_of(version, pieces))
    if request.survey.of_managed:
        lacking = await _lacking(engine, version, request.job, rows.addresses)
        gaps = len(addresses := np.setdiff1d(rows.addresses, lacking, assume_unique=True))
    else:
        addresses, gaps = await find_gaps(engine, version, request.job.producer, request.job.keys, rows)
    found = await _columns(engine, version, addresses, request.columns)
    if gaps:
        found[protocol.SIZE] = await row_sizes(engine, version, addresses, _present(version, request.sized))
        found[protocol.READY] = await have_keys(engine, version, request.job.inputs, addresses)
    return gaps, pa.table(found)


@handler
async def read(engine: Engine, request: protocol.ReadGaps) -> tuple[protocol.Gaps, pa.Table]:
    ref = await _branch(engine, request.job.trunk)
    if ref.line != request.job.line:
        raise NotFound(f"the branch {request.job.trunk!r} was deleted during the run")
    version = await engine.commits.version(ref.head)
    addresses = request.samples.addresses()
    if addresses[0] < 0 or (addresses[1:] <= addresses[:-1]).any():
        raise InvalidInput(f"the addresses are not those of ascending rows of {request.job.trunk!r}")
    job, rest = request.job, None
    addresses = await _lacking(engine, version, job, await rows_now(engine, version, addresses))
    if len(addresses):
        sizes = await row_sizes(engine, version, addresses, _present(version, request.columns))
        fitting = max(int(sizes.cumsum().searchsorted(request.most_bytes, "right")), 1)
        if fitting < len(addresses):
            addresses, rest = addresses[:fitting], protocol.Samples.of(addresses[fitting:])
    found = await _columns(engine, version, addresses, request.columns, request.takes_plan)
    found[protocol.READY] = await have_keys(engine, version, job.inputs, addresses)
    return protocol.Gaps(ref.head, version.manifest.removals, rest), pa.table(found)


@handler
async def count_filled(engine: Engine, request: protocol.CountFilled) -> int:
    job, commit_id = request.job, await resolve_commit(engine, request.commit)
    commit, after = await engine.commits.get(commit_id), await engine.commits.version(commit_id)
    entries = (await engine.segments.entries(commit.segments)).values()
    written = [each for each in entries if each.producer != records.DATE_PRODUCER]
    if not commit.parents or any(segment.producer != job.producer for segment in written):
        raise InvalidInput(f"the commit {commit_id} is no attach of {job.producer!r}")
    claimed = [claimed_addresses(job.producer, await engine.segments.claims(each)) for each in written]
    rows = distinct(np.concatenate([np.zeros(0, np.int64), *claimed]))
    lacked = await _lacking(engine, await engine.commits.version(commit.parents[0]), job, rows)
    return len(lacked) - len(await _lacking(engine, after, job, lacked))


@handler
async def get_stops(engine: Engine, request: protocol.GetStops) -> list[str]:
    return (await _stops(engine, records.STOPPED + request.job.id()))[0]


@handler
async def note_stop(engine: Engine, request: protocol.NoteStop) -> None:
    key = records.STOPPED + request.job.id()
    if request.error is None:
        if (noted := await _stops(engine, key))[0]:  # A stop that is noted meanwhile stays.
            await engine.refs.commit({key: noted[1]}, {key: None})
        return
    while request.error not in (noted := await _stops(engine, key))[0]:
        errors = [*noted[0], request.error][-_MOST_STOPS:]
        if await engine.refs.commit({key: noted[1]}, {key: records.encode(errors)}):
            return


async def _stops(engine: Engine, key: str) -> tuple[list[str], int]:
    """The errors, and the revision that guards them."""
    (entry,) = await engine.refs.get(key)
    return (records.decode(entry.value, type=list[str]), entry.revision) if entry else ([], 0)


async def _lacking(engine: Engine, version: Version, job: protocol.Job, among: I64) -> I64:
    """The rows that lack a fresh value of one of the keys."""
    if not len(among):
        return among
    gaps, _ = await find_gaps(engine, version, job.producer, job.keys, RowSet.of(among))
    if len(gaps) == len(among):
        return gaps
    whole = np.setdiff1d(among, gaps, assume_unique=True)
    stored = await lookup.find_values(engine, version, job.producer, job.keys, whole)
    are_stale = (await staleness.among(engine, version, whole, stored)).values()
    return np.union1d(gaps, whole[np.logical_or.reduce(list(are_stale))])


async def _branch(engine: Engine, name: str) -> records.Ref:
    return directory.require_branch(name, await directory.get(engine, name))


def _present(version: Version, names: list[str]) -> list[str]:
    """Undoing may have freed a column since the run began."""
    return [name for name in names if name == "id" or version.type(name) is not None]


async def _columns(
    engine: Engine, version: Version, addresses: I64, names: list[str], as_places: bool = False
) -> dict[str, Any]:
    names = _present(version, names)
    if not (names and len(addresses)):
        return {protocol.ADDRESS: addresses}
    rows = await read_rows(engine, version, addresses, names, as_places)
    return {**dict(zip(rows.column_names, rows.columns, strict=True)), protocol.ADDRESS: addresses}
