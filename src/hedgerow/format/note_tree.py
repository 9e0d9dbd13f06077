"""The notes of one kind, in a trie on the hashes of their keys, which commits share wherever it is equal.

Nodes come from the caller's `Nodes`; nothing here does I/O.
"""

from collections.abc import AsyncIterator, Callable, Mapping
from dataclasses import dataclass
from typing import Generic, Protocol, TypeAlias, TypeVar

from blake3 import blake3

from hedgerow.format.notes import Kind, Notes
from hedgerow.format.pack import Node, NoteNode, Pointer, Subtree, pointer

T = TypeVar("T")
Test: TypeAlias = Callable[[Subtree], bool]
FANOUT = 16
LEAF_NOTES = 16
_EMPTY = NoteNode()


class Nodes(Protocol):
    async def note_node(self, pointer: Pointer) -> NoteNode: ...


@dataclass(frozen=True)
class NoteTree(Generic[T]):
    nodes: Nodes
    kind: Kind[T]

    async def get(self, at: Subtree | None, key: str, level: int = 0) -> T | None:
        while (node := await self._open(at)).children:
            at, level = node.children.get(_slot(key, level)), level + 1
        return self._notes(node).get(key)

    async def beyond(
        self, ours: Subtree | None, theirs: Subtree | None, matters: Test, level: int = 0
    ) -> AsyncIterator[tuple[str, T]]:
        """Our notes that they lack, or have otherwise. A subtree that is shared, or does not matter, is not read."""
        if ours is None or ours == theirs or not matters(ours):
            return
        node, other = await self._open(ours), await self._open(theirs)
        for key, note in self._notes(node).items():
            if note != await self.get(theirs, key, level):
                yield key, note
        for slot, child in node.children.items():
            beside = other.children.get(slot) if other.children else theirs
            async for found in self.beyond(child, beside, matters, level + 1):
                yield found

    async def rewrite(
        self, at: Subtree | None, changes: Mapping[str, T], depth: int, out: list[Node], level: int = 0
    ) -> Subtree:
        """The new nodes go to `out`, for the pack of the commit at this depth."""
        node = await self._open(at)
        notes, children = {**self._notes(node), **changes}, dict(node.children)
        if children or len(notes) > LEAF_NOTES:
            by_slot: dict[int, dict[str, T]] = {}
            for key, note in notes.items():
                by_slot.setdefault(_slot(key, level), {})[key] = note
            for slot, part in by_slot.items():
                children[slot] = await self.rewrite(children.get(slot), part, depth, out, level + 1)
            out.append(NoteNode(children))
            times = [each.merged_at for each in children.values()]
            reach = min(each.reach for each in children.values())
        else:
            self.kind.of(leaf := Notes()).update(notes)
            out.append(NoteNode({}, leaf))
            times = [each.merged_at for each in leaf.standing.values()]
            reach = min(leaf.reach.values(), default=0)
        return Subtree(pointer("", len(out) - 1), depth, max(times, default=0), reach)

    async def _open(self, at: Subtree | None) -> NoteNode:
        return await self.nodes.note_node(at.node) if at else _EMPTY

    def _notes(self, node: NoteNode) -> dict[str, T]:
        return {} if node.notes is None else self.kind.of(node.notes)


def _slot(key: str, level: int) -> int:
    return blake3(key.encode()).digest(level + 1)[level] % FANOUT
