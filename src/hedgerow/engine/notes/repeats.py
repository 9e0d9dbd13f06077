"""Notes of what a branch has merged, where the states of segments cannot say it. By them a repeat counts nothing.

A new one makes a racing merge of the same source plan again.
"""

import numpy as np

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.history import lineage
from hedgerow.format.notes import MERGED, Merged
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.states import LIVE, SEEN


def key(line: str, revert: str = "") -> str:
    """That for the last commit of a line which brought part of a segment, or work that this revert keeps out."""
    return f"{line}/{revert}"


async def note_counted(draft: Draft, work_id: Pointer, work: StoredCommit, revert: str = "") -> None:
    depth = max(work.depth, (await _counted(draft.target, work.line, revert)).depth)
    head = draft.attempt.branch(draft.branch)[0].head
    draft.notes.merged[key(work.line, revert)] = Merged(work_id, head, depth)


async def was_counted(draft: Draft, work_id: Pointer, work: StoredCommit, revert: str) -> bool:
    """Whether a merge of this commit has counted what the revert keeps out."""
    note = await _counted(draft.target, work.line, revert)
    while note.commit not in (work_id, ""):
        note = await _before(draft, note, work.line, work.depth, revert)
    return note.commit == work_id


async def _before(draft: Draft, note: Merged, line: str, depth: int, revert: str = "") -> Merged:
    """The note that this one replaced, unless the line had not yet been merged to this depth."""
    if depth > note.depth or not note.before:
        return Merged("")
    return await _counted(await draft.engine.commits.version(note.before), line, revert)


async def _counted(version: Version, line: str, revert: str = "") -> Merged:
    return await version.notes.get(MERGED, key(line, revert)) or Merged("")


async def difference(draft: Draft, source_id: Pointer, head: StoredCommit, source: Version) -> Difference:
    """What the source has beyond the target. A part of a segment that was merged before counts as seen."""
    numbers, ours, theirs = await source.beyond(draft.target)
    is_part = (ours & LIVE != 0) & ((ours | theirs) & SEEN == 0)
    for line, depth in (await lineage.lines(draft.engine, head)).items() if is_part.any() else ():
        note = await _counted(draft.target, line)
        while note.commit and (is_part & (theirs & SEEN == 0)).any():
            since = await source.beyond(await draft.engine.commits.version(note.commit))
            theirs = theirs | SEEN * (is_part & ~np.isin(numbers, since.numbers))
            note = await _before(draft, note, line, depth)
    if (is_part & (theirs & SEEN == 0)).any():
        await note_counted(draft, source_id, head)
    return Difference(numbers, ours, theirs)
