"""`Notebook`: all the notes of one version. Trees that it shares with others are overridden by a short tail."""

from collections.abc import AsyncGenerator, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from hedgerow.format.note_tree import NoteTree, Test
from hedgerow.format.notes import KINDS, Kind, Notes
from hedgerow.format.pack import Node, Subtree
from hedgerow.format.tree import Nodes

T = TypeVar("T")


@dataclass(frozen=True)
class Notebook:
    nodes: Nodes
    roots: Mapping[str, Subtree]
    tail: Notes

    async def get(self, kind: Kind[T], key: str) -> T | None:
        if (note := kind.of(self.tail).get(key)) is not None:
            return note
        return await NoteTree(self.nodes, kind).get(self.roots.get(kind.name), key)

    async def has(self, kind: Kind[T], key: str) -> bool:
        return await self.get(kind, key) is not None

    async def all(self, kind: Kind[T]) -> dict[str, T]:
        return {key: note async for key, note, _ in self.beyond(kind, Notebook(self.nodes, {}, Notes()))}

    async def beyond(
        self, kind: Kind[T], other: "Notebook", matters: Test = lambda _: True
    ) -> AsyncGenerator[tuple[str, T, T | None], None]:
        """The keys that the other lacks, or has otherwise, with both notes. It may skip what does not matter."""
        tree, root = NoteTree(self.nodes, kind), self.roots.get(kind.name)
        recent = kind.of(self.tail) | (kind.of(other.tail) if root and matters(root) else {})
        for key in recent:
            ours, theirs = await self.get(kind, key), await other.get(kind, key)
            if ours is not None and ours != theirs:
                yield key, ours, theirs
        async for key, note in tree.beyond(root, other.roots.get(kind.name), matters):
            if key not in recent:
                yield key, note, await other.get(kind, key)

    def without(self, kind: Kind[Any]) -> "Notebook":
        roots = {name: root for name, root in self.roots.items() if name != kind.name}
        return Notebook(self.nodes, roots, replace(self.tail, **{kind.name: {}}))

    async def flushed(self, depth: int, out: list[Node]) -> dict[str, Subtree]:
        """The roots of trees that hold the tail too."""
        roots = dict(self.roots)
        for kind in KINDS:
            if changes := kind.of(self.tail):
                tree = NoteTree(self.nodes, kind)
                roots[kind.name] = await tree.rewrite(roots.get(kind.name), changes, depth, out)
        return roots
