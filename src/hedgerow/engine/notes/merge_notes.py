"""The notes that a merge takes over from its source or adds itself: of detaches, and of what has been merged before."""

from collections.abc import AsyncIterator
from typing import Any, NamedTuple

import numpy as np

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Difference, Notebook, Version
from hedgerow.engine.history import descent
from hedgerow.engine.history.descent import commit_of
from hedgerow.format.change import Detached
from hedgerow.format.notes import (
    DETACHES,
    JOINED,
    MERGED,
    REVERTS,
    TAKEN_BACK,
    Kind,
    LastDetach,
    Merged,
    Notes,
)
from hedgerow.format.pack import Pointer, StoredCommit, Subtree
from hedgerow.format.states import LIVE, SEEN
from hedgerow.format.tree import Test

# ------------------------------------------------------------------------------------------------------------
# The notes that every merge takes over. Of two for one key it keeps the greater, so a descendant's are never less.

_GROWING: tuple[Kind[Any], ...] = (REVERTS, DETACHES, TAKEN_BACK)
MANY_NODES = 32
"""A merge that reads more notes how far it got, so that the next from that line need not read them again."""


class Side(NamedTuple):
    commit: StoredCommit
    notes: Notebook

    def lines(self) -> dict[str, int]:
        return {**self.commit.forks, self.commit.line: self.commit.depth}


def fork_depth(ours: Side, theirs: Side) -> int:
    """That of the last commit among the first parents of both, or -1 if their lines name none."""
    own = ours.lines()
    return max(min(depth, own.get(line, -1)) for line, depth in theirs.lines().items())


def depth_taken(ours: Side, theirs: Side) -> int:
    """How far theirs has had our first parents, by forking or by merging them since."""
    taken = (min(depth, theirs.commit.taken.get(line, -1)) for line, depth in ours.lines().items())
    return max(fork_depth(ours, theirs), *taken)


async def merged(ours: Side, theirs: Side) -> Notes:
    """What ours gains. It reads only what their first parents have stored since the last one that ours has had."""
    had, gained, read = await _depth_had(ours, theirs), Notes(), set[Subtree]()

    def is_new(subtree: Subtree) -> bool:
        if subtree.depth > had:
            read.add(subtree)
        return subtree.depth > had

    for kind in _GROWING:
        kind.of(gained).update([each async for each in _greater(kind, theirs.notes, ours.notes, is_new)])
    if len(read) > MANY_NODES:
        gained.joined[theirs.commit.line] = theirs.commit.depth
    return gained


async def _greater(
    kind: Kind[Any], notes: Notebook, other: Notebook, matters: Test
) -> AsyncIterator[tuple[str, Any]]:
    async for key, note, known in notes.beyond(kind, other, matters):
        if known is None or (
            kind != REVERTS and note > known
        ):  # Only a revert's own commit is asked for its keys.
            yield key, note


async def _depth_had(ours: Side, theirs: Side) -> int:
    had = fork_depth(ours, theirs)
    for line, depth in theirs.lines().items():
        if depth > had and any(root.depth > had for root in theirs.notes.roots.values()):
            had = max(had, min(depth, await ours.notes.get(JOINED, line) or -1))
    return had


# ------------------------------------------------------------------------------------------------------------
# Which detaches a commit has in its history, on whichever branches they were made.
#
# For each line, a note names the last, and that commit leads to the earlier ones. So a merge that brings a detach makes
# plans in flight start again, as the detach itself does, though it may change no cell.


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


# ------------------------------------------------------------------------------------------------------------
# Notes of what a branch has merged, where the states of segments cannot say it. By them a repeat counts nothing.
#
# A new one makes a racing merge of the same source plan again.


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
    for line, depth in (await descent.lines(draft.engine, head)).items() if is_part.any() else ():
        note = await _counted(draft.target, line)
        while note.commit and (is_part & (theirs & SEEN == 0)).any():
            since = await source.beyond(await draft.engine.commits.version(note.commit))
            theirs = theirs | SEEN * (is_part & ~np.isin(numbers, since.numbers))
            note = await _before(draft, note, line, depth)
    if (is_part & (theirs & SEEN == 0)).any():
        await note_counted(draft, source_id, head)
    return Difference(numbers, ours, theirs)
