"""Reading and writing the commit graph, and `Version`: the content of one commit."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.errors import NotFound
from hedgerow.format import pack, tree
from hedgerow.format.claims import I64, Mask, run_starts
from hedgerow.format.pack import Base, Inner, Leaf, Manifest, Node, Pack, Pointer, StoredCommit
from hedgerow.format.segment import decode_type, encode_type
from hedgerow.outcomes import Commit
from hedgerow.storage.objects import Objects, object_name
from hedgerow.tasks import Cache, map_limited

_DECODED_BYTES_PER_BYTE = 8


class Change(msgspec.Struct, array_like=True):
    """What an operation does to a version."""

    flags: dict[int, int] = {}
    """Bits to set in the states of segments."""
    shadows: list[int] = []
    """The rivals of the segments that become live."""
    types: dict[str, bytes] = {}
    counts: dict[str, int] = {}
    """How many more rows have a revision of each key."""


class NewPack(NamedTuple):
    name: str
    data: bytes
    content: Pack

    def describe(self) -> list[Commit]:
        return [_describe(pack.pointer(self.name, at), c) for at, c in enumerate(self.content.commits)]


def _describe(commit_id: Pointer, c: StoredCommit) -> Commit:
    return Commit(commit_id, c.parents, c.op_id, c.added, c.unchanged, c.time, c.author, c.message)


class Commits:
    def __init__(self, objects: Objects, cache_bytes: int) -> None:
        self._objects = objects
        self._packs: Cache[Pack] = Cache(cache_bytes // 2)
        self._leaves: Cache[I64] = Cache(cache_bytes // 2)

    async def pack(self, name: str) -> Pack:
        async def fetch() -> tuple[Pack, int]:
            data = await self._objects.get(name)
            try:
                return pack.decode(name, data), len(data) * _DECODED_BYTES_PER_BYTE
            except msgspec.DecodeError:
                raise NotFound(f"no commit starts with {name}") from None

        return self._packs.get(name) or await self._packs.load(name, fetch)

    def prepare(self, epoch: int, commits: list[StoredCommit], nodes: list[Node]) -> NewPack:
        """Make a pack, on which this process can build before it is stored."""
        data = pack.encode(commits, nodes)
        name = object_name(epoch, data)
        content = pack.decode(name, data)
        self._packs.put(name, content, len(data) * _DECODED_BYTES_PER_BYTE)
        return NewPack(name, data, content)

    async def store(self, new: NewPack) -> None:
        await self._objects.put(new.name, new.data)

    async def write(self, epoch: int, commits: list[StoredCommit], nodes: list[Node]) -> list[Pointer]:
        """Store a pack durably, and return the ids of its commits."""
        await self.store(new := self.prepare(epoch, commits, nodes))
        return [commit.id for commit in new.describe()]

    async def get(self, commit_id: Pointer) -> StoredCommit:
        name, position = pack.split(commit_id)
        commits = (await self.pack(name)).commits
        if position >= len(commits):
            raise NotFound(f"there is no commit {commit_id}")
        return commits[position]

    async def describe(self, commit_id: Pointer) -> Commit:
        return _describe(commit_id, await self.get(commit_id))

    async def version(self, commit_id: Pointer) -> "Version":
        manifest = (await self.get(commit_id)).manifest
        base = await self._node(manifest.base) if manifest.base else Base()
        assert isinstance(base, Base)
        return Version(self, manifest, base)

    async def inner(self, pointer: Pointer | None) -> Inner:
        node = await self._node(pointer) if pointer else Inner()
        assert isinstance(node, Inner)
        return node

    async def leaf(self, pointer: Pointer | None) -> I64:
        if pointer is None:
            return tree.EMPTY_LEAF
        if (states := self._leaves.get(pointer)) is None:
            node = await self._node(pointer)
            assert isinstance(node, Leaf)
            states = tree.decode_leaf(node)
            self._leaves.put(pointer, states, states.nbytes)
        return states

    async def _node(self, pointer: Pointer) -> Node:
        name, position = pack.split(pointer)
        return (await self.pack(name)).nodes[position]


@dataclass(frozen=True)
class Version:
    nodes: tree.Nodes
    manifest: Manifest
    base: Base

    @property
    def types(self) -> dict[str, bytes]:
        return self.base.types | self.manifest.types

    @property
    def counts(self) -> dict[str, int]:
        return self.base.counts | self.manifest.counts

    def type(self, column: str) -> pa.DataType | None:
        encoded = self.manifest.types.get(column) or self.base.types.get(column)
        return decode_type(encoded) if encoded else None

    def count(self, key: str) -> int:
        return self.manifest.counts.get(key) or self.base.counts.get(key, 0)

    def schema(self) -> pa.Schema:
        """The columns in their fixed order: id, payload, other row columns, then keys."""
        types = {"id": encode_type(pa.string())} | self.types
        order = sorted(types, key=lambda name: (name != "id", name != "payload", "/" in name, name))
        return pa.schema([(name, decode_type(types[name])) for name in order])

    async def state(self, number: int) -> int:
        if (state := self.manifest.states.get(number)) is not None:
            return state
        leaf = await tree.find_leaf(self.nodes, self.base.root, number >> tree.LEAF_BITS)
        return int(leaf[number & tree.LEAF_MASK])

    async def leaf(self, index: int) -> I64:
        """The states of one leaf's segments."""
        leaf = await tree.find_leaf(self.nodes, self.base.root, index)
        tail = {
            n & tree.LEAF_MASK: s for n, s in self.manifest.states.items() if n >> tree.LEAF_BITS == index
        }
        if tail:
            leaf = leaf.copy()
            leaf[list(tail)] = list(tail.values())
        return leaf

    async def states(self, numbers: I64 | Iterable[int]) -> I64:
        wanted = numbers if isinstance(numbers, np.ndarray) else np.fromiter(numbers, np.int64)
        order = np.argsort(wanted)
        ordered = wanted[order]
        states = np.empty(len(wanted), np.int64)

        async def fill(bounds: tuple[int, int]) -> None:
            part = slice(*bounds)
            leaf = await self.leaf(int(ordered[part.start]) >> tree.LEAF_BITS)
            states[order[part]] = leaf[ordered[part] & tree.LEAF_MASK]

        await map_limited(fill, pairwise([*run_starts(ordered >> tree.LEAF_BITS).tolist(), len(wanted)]), 8)
        return states

    async def are_live(self, numbers: I64 | Iterable[int]) -> Mask:
        return (await self.states(numbers) & tree.LIVE).astype(bool)

    async def live_beyond(self, other: "Version") -> list[tuple[int, int, int]]:
        """The segments that are live here and not in `other`, in order: number, our state and theirs."""
        leaves = set(await tree.differing_leaves(self.nodes, self.base.root, other.base.root))
        leaves.update(number >> tree.LEAF_BITS for number in self.manifest.states)
        found: list[tuple[int, int, int]] = []
        for index in sorted(leaves):
            ours, theirs = await asyncio.gather(self.leaf(index), other.leaf(index))
            at = np.flatnonzero(ours & ~theirs & tree.LIVE)
            numbers = at + (index << tree.LEAF_BITS)
            found += zip(numbers.tolist(), ours[at].tolist(), theirs[at].tolist(), strict=True)
        return found

    async def leaf_rows(self) -> dict[int, int]:
        """How many rows each leaf holds, in order, for those that hold any."""
        rows = {index: count async for index, count in tree.leaf_rows(self.nodes, self.base.root)}
        for index in {number >> tree.LEAF_BITS for number in self.manifest.states}:
            rows[index] = int((await self.leaf(index) & tree.ROWS).sum())
        return {index: rows[index] for index in sorted(rows) if rows[index]}

    def widened(self, types: dict[str, bytes]) -> tuple[dict[str, bytes], list[str]]:
        """The types that change on taking these in, and the columns whose types clash."""
        changed, clashes = {}, []
        for column, encoded in types.items():
            ours = self.manifest.types.get(column) or self.base.types.get(column)
            if ours is None:
                changed[column] = encoded
            elif ours != encoded:
                unified = values.unify(decode_type(ours), decode_type(encoded))
                if unified is None:
                    clashes.append(column)
                elif encode_type(unified) != ours:
                    changed[column] = encode_type(unified)
        return changed, clashes

    async def apply(self, change: Change) -> "Version":
        """The version after a change whose types do not clash."""
        old = self.manifest
        states, rows, last = dict(old.states), old.rows, old.last
        for number, flags in change.flags.items():
            states[number] = await self.state(number) | flags
            if flags & tree.LIVE:
                rows += flags & tree.ROWS
                last = max(last, number)
        for number in change.shadows:
            states[number] = (states.get(number) or await self.state(number)) + tree.SHADOW
        counts = old.counts | {key: self.count(key) + more for key, more in change.counts.items()}
        types = old.types | self.widened(change.types)[0]
        return Version(self.nodes, Manifest(old.base, rows, last, states, types, counts), self.base)

    def tail_size(self) -> int:
        return len(self.manifest.states) + len(self.manifest.counts) + 4 * len(self.manifest.types)

    async def flushed(self, out: list[Node]) -> Manifest:
        """The same content with an empty tail. The new nodes go to `out`, for the pack that holds the commit."""
        root, _ = await tree.rewrite(self.nodes, self.base.root, self.manifest.states, out)
        out.append(Base(root, self.types, self.counts))
        return Manifest(pack.pointer("", len(out) - 1), self.manifest.rows, self.manifest.last)
