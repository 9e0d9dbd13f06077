"""Withdrawals that one side still has, and that the other ended only by reverting a merge which brought them.

That revert spoke for the branch that was merged, and not for whoever has the withdrawal by another route. So the merge
*renews* it: that side comes with a new withdrawal, which the other has not seen, and the merge rules do the rest.
"""

import numpy as np

from hedgerow.engine.cells import old
from hedgerow.engine.drafting.cell_sets import RowCells, ask_times
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.notes import known_reverts
from hedgerow.engine.notes.known_reverts import Revert, Undone
from hedgerow.engine.rules import questions
from hedgerow.format.claims import I64, POSITION_BITS, Claims, joined
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.states import LIVE, SEEN


async def note(draft: Draft, source: Version, reverts: list[Revert]) -> None:
    """`reverts` are the target's that the source lacks. The draft has noted those that it lacks itself."""
    attempt, target = draft.attempt, draft.target
    theirs = []
    if target.manifest.removals and source.manifest.removals:
        theirs = await known_reverts.beyond(attempt, source, target, draft.notes.reverts)
    sides = (attempt.branch(draft.branch)[0].head, source, theirs), (draft.source_id, target, reverts)
    for renewed, (side_id, other, lacked) in zip(draft.renewed, sides, strict=True):
        renewed += await ended_by(draft, side_id, other, lacked)


async def ended_by(draft: Draft, side_id: Pointer, other: Version, reverts: list[Revert]) -> list[Claims]:
    """The ids whose withdrawals on one side are to be renewed, for these reverts on the other."""
    return [
        claims
        for revert in reverts
        for undone in revert.undone
        for claims in await _ended(draft, side_id, other, revert, undone)
    ]


async def _ended(
    draft: Draft, side_id: Pointer, other: Version, revert: Revert, undone: Undone
) -> list[Claims]:
    engine, found = draft.engine, list[Claims]()
    side = await engine.commits.version(side_id)
    written = [each for each in revert.written.values() if each.producer == ROW_PRODUCER]
    had = undone.revisions[await side.states(undone.revisions) & (SEEN | LIVE) != 0]
    noted = await old.notes_among(engine, had, await side.states(had))
    written += (
        await engine.segments.entries(noted)
    ).values()  # An earlier release's revert stored none of these.
    if not (written and len(had)):
        return found
    draft.rests_on_history |= side_id != draft.source_id
    apart = None
    if await descent.descends(engine, side_id, undone.merge) or (
        side_id != draft.source_id
        and await descent.comes_from(engine, undone.merge.parents[1], undone.merge.line)
        and await descent.descends(engine, side_id, await engine.commits.get(undone.merge.parents[1]))
    ):
        times = set((await engine.times.of(had)).tolist())
        if not (
            apart := await descent.held_apart(draft.attempt, side_id, undone.merge, times, revert.commit)
        ):
            return found
    for segment in written:
        cells = RowCells(engine, await engine.segments.claims(segment))
        ended = await ask_times(
            cells, questions.withdrawals_ended, side, revert.version, np.arange(segment.size)
        )
        at = await _unsettled(draft, cells, other, revert, joined(ended.values()))
        brought = await ask_times(cells, questions.withdrawals_beyond, undone.after, undone.before, at)
        times = ended.keys() & brought.keys() & (apart or ended.keys())
        if len(at := joined(np.intersect1d(ended[time], brought[time]) for time in times)):
            found.append(cells.claims.take(at))
    return found


async def _unsettled(draft: Draft, cells: RowCells, other: Version, revert: Revert, at: I64) -> I64:
    """Less those that a merge has renewed since the revert, or that were withdrawn again and restored."""
    later = await ask_times(cells, questions.later_withdrawals, other, revert.version, at)
    if not (times := sorted(filter(None, later))):
        return at
    makers = await descent.writers_of(draft.attempt, np.array(times) << POSITION_BITS)
    renewed = (later[time] for time, maker in zip(times, makers, strict=True) if len(maker.parents) > 1)
    again = joined(later.values())
    return np.setdiff1d(at, joined([*renewed, again[await cells.find(other, again) != 0]]))
