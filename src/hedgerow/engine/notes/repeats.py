"""Notes of what a branch has merged, where the states of segments cannot say it. By them a repeat counts nothing.

They lie in `Version.reverts`, so a new one makes a racing merge of the same source plan again.
"""

from typing import NamedTuple

import numpy as np

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.history import lineage
from hedgerow.format.pack import Pointer, StoredCommit
from hedgerow.format.states import LIVE, SEEN

_MERGED = "/merged "


def key(line: str, revert: str = "") -> str:
    """That for the last commit of a line which brought part of a segment, or work that this revert keeps out."""
    return f"{_MERGED}{line}/{revert}"


def note_counted(draft: Draft, work_id: Pointer, work: StoredCommit, revert: str) -> None:
    """The note leads to the one that it replaces, and says how deep in their line any of their commits lies."""
    depth = max(work.depth, _counted(draft.target, work.line, revert).depth)
    head = draft.attempt.branch(draft.branch)[0].head
    draft.reverts[key(work.line, revert)] = f"{work_id} {head} {depth}"


async def was_counted(draft: Draft, work_id: Pointer, work: StoredCommit, revert: str) -> bool:
    """Whether a merge of this commit has counted what the revert keeps out."""
    note = _counted(draft.target, work.line, revert)
    while note.work != work_id and work.depth <= note.depth and note.before:
        note = _counted(await draft.engine.commits.version(note.before), work.line, revert)
    return note.work == work_id


class _Counted(NamedTuple):
    work: Pointer
    before: Pointer
    depth: int


def _counted(version: Version, line: str, revert: str) -> _Counted:
    work, *more = version.reverts.get(key(line, revert), "").split(" ")
    return _Counted(work, more[0], int(more[1])) if more else _Counted(work, "", 0)


def cleared(version: Version) -> dict[str, str]:
    """What a subset overrides them with, since it lacks some of what its parent has merged."""
    return {each: "" for each, note in version.reverts.items() if note and each.startswith(_MERGED)}


async def difference(draft: Draft, source_id: Pointer, head: StoredCommit, source: Version) -> Difference:
    """What the source has beyond the target. A part of a segment that was merged before counts as seen."""
    numbers, ours, theirs = await source.beyond(draft.target)
    is_part = (ours & LIVE != 0) & ((ours | theirs) & SEEN == 0)
    for line in await lineage.lines(draft.engine, head) if is_part.any() else ():
        if merged_id := draft.target.reverts.get(key(line)):
            since = await source.beyond(await draft.engine.commits.version(merged_id))
            theirs = theirs | SEEN * (is_part & ~np.isin(numbers, since.numbers))
    if (is_part & (theirs & SEEN == 0)).any():
        draft.reverts[key(head.line)] = source_id
    return Difference(numbers, ours, theirs)
