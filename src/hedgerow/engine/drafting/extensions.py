"""Carrying Arrow extension types along with values. A value that was given without its column's extension type
has that type only from the schema.

The column may be freed or retyped while the value is hidden, or on another branch. So when the value comes, the type
under which it was last read is offered with it, and any other extension is a clash.
"""

from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history.descent import if_kept, writers_of
from hedgerow.format.claims import I64, POSITION_BITS, grouped
from hedgerow.format.segment import MAX_ROWS
from hedgerow.format.states import LIVE, SEEN


class Returning(NamedTuple):
    """Values of one key and one stored type, which come with their rows."""

    producer: str
    key: str
    type: pa.DataType
    at: I64
    """Indexes of the rows that come."""
    stored: I64


def is_in_doubt(draft: Draft, column: str, stored: pa.DataType) -> bool:
    """In a column of a plain type that holds them, values read as they were given."""
    now = draft.target.type(column)
    if stored in (pa.null(), now):
        return False
    return now is None or now != values.bare_type(now) or values.unify(now, stored) != now


def of_revert(draft: Draft, before: Version) -> None:
    for column, type in list(draft.types.items()):
        if type is not None and draft.gained[column]:
            _offer(draft, column, type, before)


def of_merge(draft: Draft, source: Version) -> None:
    """A merge brings only the types of what it adds, so it offers the source's only where they clash."""
    for column, type in list(draft.types.items()):
        ours, theirs = draft.target.type(column), source.type(column)
        is_added = type is not None and draft.gained[column]
        if is_added and None not in (ours, theirs) and ours != theirs and values.unify(ours, theirs) is None:
            _offer(draft, column, type, source)


async def of_rows(draft: Draft, rows: I64, types: dict[str, pa.DataType]) -> None:
    """These rows, which may have been removed, hand on columns of these types."""
    if doubtful := {name: type for name, type in types.items() if is_in_doubt(draft, name, type)}:
        async for version, _ in _last_shown(draft, rows):
            for name, type in doubtful.items():
                _offer(draft, name, type, version)


async def of_keys(draft: Draft, came: I64, returning: Sequence[Returning]) -> None:
    """A value that never showed on this branch was last read where it was written."""
    if not returning:
        return
    engine, versions, which = draft.engine, list[Version](), np.full(len(came), -1)
    source = await engine.commits.version(draft.source_id) if draft.source_id else None
    anchors = np.array([draft.moves.carried.get(row, row) for row in came.tolist()], np.int64)
    async for version, at in _last_shown(draft, anchors):
        which[at] = len(versions)
        versions.append(version)
    for producer, key, type, at, stored in returning:
        column, origins = (
            key_column(producer, key),
            await value_revisions.origins(engine.segments, key, stored),
        )
        numbers = origins >> POSITION_BITS
        is_left = await draft.target.states(numbers) & (SEEN | LIVE) != 0
        if source:  # It shows these, so `of_merge` speaks for them.
            is_left &= await source.states(numbers) & (SEEN | LIVE) == 0
        for index, group in grouped(which[at]):
            if index >= 0:
                had = group[
                    is_left[group] & (await versions[index].states(numbers[group]) & (SEEN | LIVE) != 0)
                ]
                is_left[had] = False
                if len(had):
                    _offer(draft, column, type, versions[index])
        firsts = np.unique(numbers[is_left], return_index=True)[1]
        for commit in await writers_of(draft.attempt, origins[is_left][firsts]) if len(firsts) else ():
            if await if_kept(engine, commit.id):
                _offer(draft, column, type, await engine.commits.version(commit.id))


def _offer(draft: Draft, column: str, stored: pa.DataType, then: Version) -> None:
    former = then.type(column)
    if former is None or not is_in_doubt(draft, column, stored) or values.unify(former, stored) != former:
        return
    if values.reads_otherwise(stored, former):
        others, draft.types[column] = draft.types.get(column), former  # Its order of fields returns too.
        draft.take_type(column, others)


async def _last_shown(draft: Draft, rows: I64) -> AsyncIterator[tuple[Version, I64]]:
    """The last versions of the branch that held these rows, if any did, each with the indexes of its own."""
    engine = draft.engine
    waiting = [
        (draft.target, np.arange(start, len(rows))[:MAX_ROWS]) for start in range(0, len(rows), MAX_ROWS)
    ]
    while waiting:
        version, at = waiting.pop()
        if (is_held := await version.holds(rows[at])).any():
            yield version, at[is_held]
        if not len(at := at[~is_held]):
            continue
        revisions = (await lookup.find_again(engine, rows[at], version))[1][0].revisions
        if groups := [group for number, group in grouped(revisions >> POSITION_BITS) if number]:
            commits = await writers_of(draft.attempt, revisions[[group[0] for group in groups]])
            for commit, group in zip(commits, groups, strict=True):
                waiting.append((await engine.commits.version(commit.parents[0]), at[group]))
