"""Completing corrected rows: the columns that a replace does not give are carried over from the rows it starts from.

A draft lands only while the branch has removed, replaced and restored no more rows, and has taken no rival of the rows
that the draft adds. So the starting rows are among its premises.
"""

from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.operations.operation import writers
from hedgerow.engine.writing.draft import Draft
from hedgerow.format import segment
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct, grouped
from hedgerow.format.pack import Pointer
from hedgerow.util.tasks import map_limited, offload

_COMMITS_AT_ONCE = 8


async def completed(draft: Draft, given: pa.Table, claims: Claims) -> AsyncIterator[tuple[pa.Table, Claims]]:
    """The whole rows with their claims, in parts that each make a segment."""
    engine, segments = draft.engine, draft.engine.segments
    head = draft.attempt.branch(draft.branch)[0].head
    starts = await _starting_rows(engine, claims, await _find(engine, head, claims))
    entries = await segments.entries(distinct(starts[starts != 0] >> POSITION_BITS).tolist())
    stored = await map_limited(segments.row_columns, entries.values())
    if not (lacking := sorted(set[str]().union(*stored) - set(given.column_names))):
        yield given, claims
        return
    async for at, carried in layouts.read(segments, starts, ["id", *lacking]):
        if (known := starts[at] != 0).any():
            await lookup.confirm(engine, starts[at[known]], claims.take(at[known]))
        columns = {name: column for name, column in carried.items() if _is_carried(draft, name, column)}
        columns |= {name: values.canonical(given[name].take(at)) for name in given.column_names}
        whole = pa.table(dict(sorted(columns.items())))
        for part in await offload(whole.nbytes, segment.cut, whole):
            yield whole[part], claims.take(at[part])


def _is_carried(draft: Draft, name: str, column: pa.Array) -> bool:
    """A removed row's column may have another type by now. That is a conflict only if the row has a value in it."""
    type = draft.target.type(name)
    return column.null_count < len(column) or type is None or values.unify(type, column.type) is not None


async def _starting_rows(engine: Engine, claims: Claims, found: Found) -> I64:
    """For each id the row that is held, or else the one that was removed last, or else 0."""
    rows, revisions = found.rows.copy(), found.revisions.copy()

    async def step_back(removal: tuple[I64, object]) -> None:
        at, commit = removal
        assert isinstance(commit, Commit)
        rows[at], revisions[at] = await _before(engine, commit, claims.take(at))

    while len(removed := np.flatnonzero((rows == 0) & (revisions != 0))):
        groups = [removed[group] for _, group in grouped(revisions[removed] >> POSITION_BITS)]
        commits = await writers(engine, revisions[[at[0] for at in groups]])
        await map_limited(step_back, zip(groups, commits, strict=True), _COMMITS_AT_ONCE)
    return rows


async def _before(engine: Engine, commit: Commit, claims: Claims) -> Found:
    """What stood for these ids before a commit that left them removed, on the side that the removal came from."""
    ours, *others = [await _find(engine, parent, claims) for parent in commit.parents]
    for theirs in others:
        ours_is_removed, theirs_is_removed = (
            (side.rows == 0) & (side.revisions != 0) for side in (ours, theirs)
        )
        ours = Found(*np.where(theirs_is_removed & ~ours_is_removed, theirs, ours))
    return ours


async def _find(engine: Engine, commit_id: Pointer, claims: Claims) -> Found:
    version = await engine.commits.version(commit_id)
    return await lookup.find(version, await lookup.probe(engine, version, claims), len(claims.keys))
