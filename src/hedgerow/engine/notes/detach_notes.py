"""Which detaches a commit has in its history, on whichever branches they were made.

For each line, a note names the last, and that commit leads to the earlier ones. So a merge that brings a detach makes
plans in flight start again, as the detach itself does, though it may change no cell.
"""

from collections.abc import AsyncIterator

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history.descent import commit_of
from hedgerow.format.detaches import Detached
from hedgerow.format.notes import DETACHES, LastDetach
from hedgerow.format.pack import Pointer


def note_detach(draft: Draft, detached: Detached) -> None:
    line, op_id = draft.attempt.branch(draft.branch)[0].line, draft.attempt.intent.op_id
    draft.detached = detached
    draft.notes.detaches[line] = LastDetach(draft.target.manifest.removals + 1, op_id)


async def since(draft: Draft, earlier: Version) -> AsyncIterator[tuple[Pointer, Detached]]:
    """Those of the draft's target that another version has not had."""
    async for _, last, known in draft.target.notes.beyond(DETACHES, earlier.notes):
        removals = known.removals if known else 0
        at = await commit_of(draft.attempt, last.op_id) if last.removals > removals else None
        while at and (commit := await draft.engine.commits.get(at)).manifest.removals > removals:
            assert commit.detached
            yield at, commit.detached
            at = commit.last_detach
