"""A commit's lineage: the set of its own facts and those of all its ancestors. See `journal/lineage.md`.

The set only grows. A commit has the newest few facts as its tail, and shares a tree of the rest with its first parent.
So a write that repeats a known fact stores nothing more, and a reader opens no other commit.
A lost tree stops no write: the set starts again, with a gap.
"""

from collections.abc import Iterable, Sequence
from itertools import filterfalse
from typing import NamedTuple

from hedgerow.engine.graph.commits import Commits
from hedgerow.format.facts import GAP
from hedgerow.format.notes import FACTS
from hedgerow.format.pack import Lineage, Node, NoteNode, Pointer, StoredCommit, Subtree
from hedgerow.format.tree import NoteTree
from hedgerow.storage.objects import NAME_LENGTH, Lost
from hedgerow.util.tasks import map_eagerly

TAIL_CHARACTERS = 256
NODES_A_PAGE = 256
_READS_AT_ONCE = 16
_EMPTY, _UNRECORDED = Lineage(), Lineage((GAP,))


class _WithNew(NamedTuple):
    """Stored nodes, and those of the pack that is being made."""

    commits: Commits
    new: Sequence[Node]

    async def note_node(self, pointer: Pointer) -> NoteNode:
        if len(pointer) > NAME_LENGTH:
            return await self.commits.note_node(pointer)
        node = self.new[int(pointer, 16)]
        assert isinstance(node, NoteNode)
        return node


def of(commit: StoredCommit) -> Lineage:
    return commit.lineage or (_UNRECORDED if commit.parents else _EMPTY)


async def of_child(commits: Commits, parent: StoredCommit, facts: Sequence[str], out: list[Node]) -> Lineage:
    """The parent's lineage and these distinct facts. New nodes go to `out`, for the child's pack."""
    tail, root = (old := of(parent)).tail, old.root
    try:
        if not (new := await _lacking(commits, old, facts, out)):
            return Lineage(tail, root) if old.added else old
        return await _flushed(commits, Lineage((*tail, *new), root, len(new)), parent.depth + 1, out)
    except Lost:
        kept = tuple(dict.fromkeys((GAP, *tail, *facts)))
        return await _flushed(commits, Lineage(kept, None, len(kept)), parent.depth + 1, out)


async def new_to(commits: Commits, head: Pointer, facts: tuple[str, ...]) -> tuple[str, ...]:
    """At least those of the facts that a commit lacks."""
    try:
        return tuple(await _lacking(commits, of(await commits.get(head)), facts))
    except Lost:
        return facts


async def brought(commits: Commits, source: StoredCommit, line: str, head: Pointer) -> tuple[str, ...]:
    """At least those facts of a merge's source that its target lacks. `head` is any commit of the target's line."""
    theirs = of(source)
    if source.forks.get(line) == source.depth - 1:  # The usual merge: the target has the source's parent.
        if source.lineage and theirs.added <= len(theirs.tail):
            return theirs.tail[len(theirs.tail) - theirs.added :]
        head = source.parents[0]
    try:
        ours = of(await commits.get(head))
        others = NoteTree(commits, FACTS).beyond(theirs.root, ours.root, lambda _: True)
        return tuple(await _lacking(commits, ours, [*theirs.tail, *[fact async for fact, _ in others]]))
    except Lost:
        return tuple(dict.fromkeys((GAP, *theirs.tail)))


async def page(commits: Commits, lineage: Lineage, path: Sequence[int]) -> tuple[list[str], list[list[int]]]:
    """Some of the facts under a path of slots from the root, and the paths under which the others lie."""
    at: Subtree | None = lineage.root
    for slot in path:
        at = (await commits.note_node(at.node)).children.get(slot) if at else None
    facts, waiting, room = [] if path else list(lineage.tail), [(list(path), at)] if at else [], NODES_A_PAGE
    while waiting and room:
        opened, waiting = waiting[:room], waiting[room:]
        room -= len(opened)
        nodes = await map_eagerly(commits.note_node, [each.node for _, each in opened], _READS_AT_ONCE)
        for (slots, _), node in zip(opened, nodes, strict=True):
            facts += node.notes.facts if node.notes else ()
            waiting += [([*slots, slot], child) for slot, child in node.children.items()]
    return facts, [slots for slots, _ in waiting]


async def _flushed(commits: Commits, lineage: Lineage, depth: int, out: list[Node]) -> Lineage:
    if sum(map(len, lineage.tail)) <= TAIL_CHARACTERS:
        return lineage
    tree = NoteTree(_WithNew(commits, out), FACTS)
    root = await tree.rewrite(lineage.root, dict.fromkeys(lineage.tail, 0), depth, out)
    return Lineage((), root, lineage.added)


async def _lacking(
    commits: Commits, lineage: Lineage, facts: Iterable[str], new: Sequence[Node] = ()
) -> list[str]:
    unknown, root = list(filterfalse(lineage.tail.__contains__, facts)), lineage.root
    if not (unknown and root):
        return unknown
    tree, absent = NoteTree(_WithNew(commits, new), FACTS), []
    for fact in unknown:
        if commits.found_facts.get(key := (root.node, fact)):
            continue
        if await tree.get(root, fact) is None:
            absent.append(fact)
        elif len(root.node) > NAME_LENGTH:
            commits.found_facts.put(key, True, len(fact) + 256)
    return absent
