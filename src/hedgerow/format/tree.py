"""The trees of a commit, of segments and of notes. Commits share them wherever they are equal."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import Generic, NamedTuple, Protocol, TypeAlias, TypeVar

import numpy as np
import pyarrow as pa
from blake3 import blake3

from hedgerow.format import masks
from hedgerow.format.claims import I64
from hedgerow.format.notes import Kind, Notes
from hedgerow.format.pack import Inner, LargeMask, Leaf, Node, NoteNode, Pointer, Subtree, pointer
from hedgerow.format.states import MASKED, ROWS, from_format_1

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# The tree of a commit: the state and mask of each segment number, shared between commits wherever they are equal.
#
# Nodes come from the caller's `Nodes`; nothing here does I/O.

LEAF_BITS = 12
LEAF_MASK = (1 << LEAF_BITS) - 1
FANOUT_BITS = 6
FANOUT_MASK = (1 << FANOUT_BITS) - 1
HEIGHT = 4

_SMALL_CUTS = 32


class OpenLeaf(NamedTuple):
    states: I64
    cuts: I64
    """Those of its small masks, each above its segment's place in the leaf."""
    large: Mapping[int, Pointer]
    """The other masks, by segment number."""

    def rows(self) -> int:
        return int((self.states & ROWS).sum())

    def equals(self, other: "OpenLeaf") -> bool:
        return all(map(np.array_equal, self[:2], other[:2])) and self.large == other.large


EMPTY_LEAF = OpenLeaf(np.zeros(1 << LEAF_BITS, np.int64), masks.NO_CUTS, {})


class Nodes(Protocol):
    async def inner(self, pointer: Pointer | None) -> Inner: ...

    async def find_leaf(self, root: Pointer | None, index: int) -> OpenLeaf: ...

    async def find_leaves(self, root: Pointer | None, indexes: Sequence[int]) -> list[OpenLeaf]: ...

    async def mask(self, pointer: Pointer) -> I64: ...

    async def note_node(self, pointer: Pointer) -> NoteNode: ...


def decode_leaf(leaf: Leaf) -> OpenLeaf:
    found = np.frombuffer(
        pa.decompress(leaf.states, EMPTY_LEAF.states.nbytes, "zstd", asbytes=True), np.int64
    )
    if leaf.cuts is None:
        return EMPTY_LEAF._replace(states=from_format_1(found))
    return OpenLeaf(found, masks.decode(leaf.cuts), leaf.large)


async def leaf_pointer(nodes: Nodes, root: Pointer | None, index: int) -> Pointer | None:
    return _child(await lowest_inner(nodes, root, index >> FANOUT_BITS), index & FANOUT_MASK)


async def lowest_inner(nodes: Nodes, root: Pointer | None, index: int) -> Inner:
    """That of the leaves whose indexes start with these bits."""
    node = await nodes.inner(root)
    for level in reversed(range(HEIGHT - 1)):
        node = await nodes.inner(_child(node, index >> level * FANOUT_BITS & FANOUT_MASK))
    return node


async def differing_leaves(
    nodes: Nodes, ours: Pointer | None, theirs: Pointer | None, height: int = HEIGHT, index: int = 0
) -> list[int]:
    """The leaves of our tree that theirs does not share."""
    if ours is None or ours == theirs:
        return []
    if height == 0:
        return [index]
    other = await nodes.inner(theirs)
    found = []
    for slot, (child, _) in (await nodes.inner(ours)).children.items():
        found += await differing_leaves(
            nodes, child, _child(other, slot), height - 1, index << FANOUT_BITS | slot
        )
    return found


def by_leaf(states: Mapping[int, int]) -> dict[int, dict[int, int]]:
    """By the index of the leaf, and then by the place in it."""
    found: dict[int, dict[int, int]] = {}
    for number, state in states.items():
        found.setdefault(number >> LEAF_BITS, {})[number & LEAF_MASK] = state
    return found


async def rewrite(
    nodes: Nodes,
    root: Pointer | None,
    states: Mapping[int, int],
    new_masks: Mapping[int, bytes],
    out: list[Node],
    drafted: Mapping[int, OpenLeaf] = {},
) -> tuple[Pointer, int]:
    """Append to `out` the nodes of a tree with these states and masks. Returns its root within `out`, and its rows.

    The `drafted` leaves take the place of the stored ones first.
    """
    leaves, changes = {}, by_leaf(states)
    for index in sorted({*changes, *drafted}):
        old = drafted.get(index) or await nodes.find_leaf(root, index)
        leaves[index] = add_leaf(changed_leaf(old, index, changes.get(index, {}), new_masks, out), out)
    return await relink(nodes, root, leaves, out)


async def relink(
    nodes: Nodes,
    root: Pointer | None,
    leaves: Mapping[int, tuple[Pointer, int]],
    out: list[Node],
    height: int = HEIGHT,
) -> tuple[Pointer, int]:
    """As `rewrite`, given the new leaves with their rows."""
    if height == 0:
        (leaf,) = leaves.values()
        return leaf
    inner = await nodes.inner(root)
    children = dict(inner.children)
    shift = (height - 1) * FANOUT_BITS
    for slot, group in groupby(sorted(leaves.items()), lambda item: item[0] >> shift & FANOUT_MASK):
        children[slot] = await relink(nodes, _child(inner, slot), dict(group), out, height - 1)
    out.append(Inner(children))
    return pointer("", len(out) - 1), sum(rows for _, rows in children.values())


def changed_leaf(
    old: OpenLeaf, index: int, states: Mapping[int, int], new_masks: Mapping[int, bytes], out: list[Node]
) -> OpenLeaf:
    """`states` are by their places in the leaf. Its new large masks go to `out`."""
    found = old.states.copy()
    found[list(states)] = list(states.values())
    keeps_mask = found & MASKED != 0
    added, large = [], {}
    for at in sorted(states) if new_masks else ():
        if (encoded := new_masks.get(number := index << LEAF_BITS | at)) is None:
            continue
        keeps_mask[at] = False
        if masks.count(encoded) <= _SMALL_CUTS:
            added.append(masks.decode(encoded) + (at << masks.CUT_BITS))
        else:
            large[number] = pointer("", len(out))
            out.append(LargeMask(encoded))
    small = np.sort(np.concatenate([old.cuts[keeps_mask[old.cuts >> masks.CUT_BITS]], *added]))
    large |= {number: mask for number, mask in old.large.items() if keeps_mask[number & LEAF_MASK]}
    return OpenLeaf(found, small, large)


def add_leaf(leaf: OpenLeaf, out: list[Node]) -> tuple[Pointer, int]:
    packed = pa.compress(leaf.states.tobytes(), "zstd", asbytes=True)
    out.append(Leaf(packed, masks.encode(leaf.cuts) if len(leaf.cuts) else b"", dict(leaf.large)))
    return pointer("", len(out) - 1), leaf.rows()


def _child(inner: Inner, slot: int) -> Pointer | None:
    child = inner.children.get(slot)
    return child[0] if child else None


# ------------------------------------------------------------------------------------------------------------
# The notes of one kind, in a trie on the hashes of their keys, which commits share wherever it is equal.
#
# Nodes come from the caller's `NoteNodes`; nothing here does I/O.

Test: TypeAlias = Callable[[Subtree], bool]
FANOUT = 16
LEAF_NOTES = 16
_EMPTY = NoteNode()


class NoteNodes(Protocol):
    async def note_node(self, pointer: Pointer) -> NoteNode: ...


@dataclass(frozen=True)
class NoteTree(Generic[T]):
    nodes: NoteNodes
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
