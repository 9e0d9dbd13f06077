"""The notes that format 4 left where an undo on a subset's branch missed rows that the subset left out.

No more are made. While one stands, and the branch lacks some of what the undo was meant for, a merge that could bring
that is refused: one whose source lacks the note, or offers more of those segments.
"""

import msgspec

from hedgerow.engine.drafting import forgotten, revivals
from hedgerow.engine.drafting.conflicts import missed_undo_conflict
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.switches import Switches
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.format.notes import MISSED
from hedgerow.format.pack import Pointer
from hedgerow.format.states import LIVE, SEEN

_NOTES = Switches(MISSED)


async def note_revert(draft: Draft, before: Version, after: Version) -> None:
    """The undos that the reverted commit brought or ended go back to how they were."""
    was = await _NOTES.on(before)
    for name in sorted(was ^ await _NOTES.on(after)):
        if await draft.target.notes.has(MISSED, name):
            await _NOTES.turn(draft.target, name, name in was, draft.notes)


async def check_merge(draft: Draft, action: str, source: Version, is_preferred: bool) -> None:
    """Also takes over the source's notes, if they are about a branch that the target is a subset of."""
    commits, differing = draft.engine.commits, source.notes.beyond(MISSED, draft.target.notes)
    later = {name: turn async for name, turn, ours in differing if turn > (ours or 0)}
    lines = {(await commits.get(whole)).line for whole in await forgotten.wholes(draft)} if later else set()
    for name, turn in later.items():
        if (await commits.get(_read(name)[0])).line in lines:
            draft.notes.missed[name] = turn
    for name in sorted(await _NOTES.on(draft.target) - later.keys()):
        _, meant_id, op_id = _read(name)
        meant, beyond = await commits.version(meant_id), await source.beyond(draft.target)
        offered = beyond.take(beyond.theirs & SEEN == 0).live()
        if await source.notes.has(MISSED, name):
            offered = offered[await meant.states(offered) & (SEEN | LIVE) != 0]
        if len(offered) and await revivals.has_missed(draft.target, meant):
            if not is_preferred:
                undo_id = await descent.commit_of(draft.attempt, op_id)
                raise missed_undo_conflict(action, undo_id, draft.source_id)
            draft.supersede()


def _read(name: str) -> tuple[Pointer, Pointer, str]:
    """The subset's source, the commit whose cells the undo was meant for, and its op id."""
    (whole, meant, *_), op_id = msgspec.json.decode(name)
    return whole, meant, op_id
