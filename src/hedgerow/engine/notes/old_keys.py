"""The keys that format 2's revert of a merge left hidden, with the rows that it took back.

Only undoing that revert may bring them back (law 6). So whatever else brings such a row takes them away.
"""

import numpy as np
import pyarrow as pa

from hedgerow.api.outcomes import Commit
from hedgerow.engine.cells import dating, lookup, row_revisions, value_revisions, withdrawals
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.drafting import keys, moves
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import reverted
from hedgerow.engine.operations.commit_ids import is_collected
from hedgerow.engine.rules import rulings, timings
from hedgerow.format.claims import I64, POSITION_BITS
from hedgerow.format.segment import MAX_ROWS
from hedgerow.util.tasks import offload


async def take_back(draft: Draft, source: Version | None = None) -> None:
    """Do this once all values are joined, and before those of the rows that came are counted.

    A merge's source that has had the revert has settled its keys itself.
    """
    versions = [draft.target, source] if source else [draft.target]
    engine, came = draft.engine, np.array(draft.moves.came, np.int64)
    if not len(came) or draft.conflicts.total or draft.clashes:
        return
    if not await withdrawals.goes_back_to(engine, draft.target, 2):
        return
    for start in range(0, len(came), MAX_ROWS):
        rows = came[start : start + MAX_ROWS]
        claims, found = await lookup.find_again(engine, rows, *versions)
        sides = [await dating.read_rows(engine, *side, claims) for side in zip(versions, found, strict=True)]
        args = sides[0], sides[1] if source else [], len(rows)
        removed = await offload(len(rows) * rulings.WORK_BYTES, timings.lasting_removals, *args)
        times = sorted({time for each in removed for time in each})
        commits = await descent.writers_of(draft.attempt, np.array(times, np.int64) << POSITION_BITS)
        for time, commit in zip(times, commits, strict=True):
            at = np.concatenate([group for each, group in removed.items() if time in each])
            await _take_back_for(draft, commit, rows[np.sort(at)])


async def _take_back_for(draft: Draft, commit: Commit, rows: I64) -> None:
    """If the commit that removed these rows is such a revert. It did take the keys of a row that the branch had had."""
    engine, commits = draft.engine, draft.engine.commits
    for entry in await reverted.entries_of(await commits.version(commit.id), commit.op_id):
        merged_id, merge_id = reverted.split(entry)
        if not merge_id and not await is_collected(engine, merged_id):
            now, brought = await draft.so_far(), await commits.version(merged_id)
            if merge := await reverted.merge_of(engine, entry, await commits.get(commit.id)):
                before = await commits.version(merge.parents[0])
                rows = rows[await row_revisions.translate(engine, rows, now, before) == 0]
            await _detach_equal(draft, now, brought, rows)


async def _detach_equal(draft: Draft, now: Version, brought: Version, rows: I64) -> None:
    engine = draft.engine
    there = await row_revisions.translate(engine, rows, now, brought)
    rows, there = rows[there != 0], there[there != 0]
    async for producer, names, at, theirs in moves.find(draft, brought, (), there):
        ours, offered = await lookup.find_values(engine, now, producer, names, rows[at]), {}
        for key in names:
            sides = [
                await value_revisions.names_at(engine.segments, key, side) for side in (ours[key], theirs)
            ]
            offered[key] = rulings.are_equal(*sides)
        nothing = dict.fromkeys(names, Revisions.first(pa.nulls(len(at)), present=False))
        sight = moves.sight(draft, rows[at], np.ones(len(at), bool), np.zeros(len(at), bool))
        await keys.join(draft, keys.Offer(producer, rows[at], nothing, offered, sight), ours, "undo")
