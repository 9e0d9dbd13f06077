"""The notes that every merge takes over. Of two for one key it keeps the greater, so a descendant's are never less."""

from collections.abc import AsyncIterator
from typing import Any, NamedTuple

from hedgerow.engine.graph.notebook import Notebook
from hedgerow.format.note_tree import Test
from hedgerow.format.notes import DETACHES, JOINED, REVERTS, TAKEN_BACK, Kind, Notes
from hedgerow.format.pack import StoredCommit, Subtree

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
