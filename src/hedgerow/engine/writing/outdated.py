"""Computed values that undoing has overtaken between the reading of their rows and their arrival."""

from hedgerow.engine.cells import row_revisions
from hedgerow.engine.graph.version import Version
from hedgerow.engine.operations.commit_ids import resolve_commit
from hedgerow.engine.writing.draft import Draft
from hedgerow.format.claims import I64, Mask


async def basis(draft: Draft, read_at: str) -> Version | None:
    """The version that was read, if the branch has undone anything since, or may be another of the same name."""
    ref, _ = draft.attempt.branch(draft.branch)
    if read_at in ("", ref.head):
        return None
    commit_id = await resolve_commit(draft.engine, read_at)
    commit = await draft.engine.commits.get(commit_id)
    if commit.line == ref.line and commit.manifest.removals == draft.target.manifest.removals:
        return None
    return await draft.engine.commits.version(commit_id)


async def rows_now(draft: Draft, basis: Version, rows: I64) -> tuple[I64, Mask]:
    """The anchors of rows that were read, and which of them are still there with the same payload."""
    anchors = await row_revisions.translate(draft.engine, rows, basis, draft.target)
    return anchors, await draft.target.holds(anchors)


async def were_detached(draft: Draft, basis: Version, stored: I64) -> Mask:
    """Which of these revisions are removals that came after the reading."""
    found: Mask = (
        (stored != 0) & ~await draft.engine.segments.have_values(stored) & ~await basis.holds(stored)
    )
    return found
