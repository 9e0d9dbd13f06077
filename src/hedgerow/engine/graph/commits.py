"""Reading and writing the commit graph."""

from collections.abc import Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple, cast

import msgspec

from hedgerow.api.outcomes import Commit
from hedgerow.engine.graph.packs import Packs
from hedgerow.engine.graph.version import Version
from hedgerow.errors import NotFound
from hedgerow.format import masks, pack, tree
from hedgerow.format.claims import I64
from hedgerow.format.pack import Base, Inner, LargeMask, Leaf, Node, NoteNode, Pack, Pointer, StoredCommit
from hedgerow.storage.objects import Bytes, is_intact, object_name
from hedgerow.util.tasks import Cache, map_eagerly

_DECODED_BYTES_PER_BYTE = 8
_LEAF_POINTERS = 1024
_READS_AT_ONCE = 8
_VERSIONS = 256
_VERSION_BYTES = 4096
_FOUND_FACTS_BYTES = 1 << 20


class NewPack(NamedTuple):
    name: str
    data: bytes


def describe_all(name: str, commits: list[StoredCommit]) -> list[Commit]:
    """The commits of a new pack, each of which is the first parent of the next."""
    described = [_describe(pack.pointer(name, 0), commits[0].parents, commits[0])]
    for at in range(1, len(commits)):
        parents = described[-1].id, *commits[at].parents[1:]
        described.append(_describe(pack.pointer(name, at), parents, commits[at]))
    return described


def _describe(commit_id: Pointer, parents: tuple[Pointer, ...], c: StoredCommit) -> Commit:
    first = commit_id, parents, c.op_id, c.added, c.unchanged, c.time, c.author, c.message
    return Commit(*first, c.removed, c.suppressed, c.source, c.token, c.reverted, c.own_time or c.time)


class Commits:
    def __init__(self, packs: Packs, cache_bytes: int) -> None:
        self.packs = packs
        self._packs: Cache[Pack] = Cache(cache_bytes // 2)
        self._leaves: Cache[tree.OpenLeaf] = Cache(cache_bytes * 3 // 8)
        self._leaf_pointers: Cache[Pointer] = Cache(_LEAF_POINTERS)
        """By a tree's root and a leaf's index. It is empty where there is no leaf."""
        self._versions: Cache[Version] = Cache(min(_VERSIONS, cache_bytes // 16 // _VERSION_BYTES))
        self._masks: Cache[I64] = Cache(cache_bytes // 8)
        self.found_facts: Cache[bool] = Cache(_FOUND_FACTS_BYTES)
        """By the root of a lineage's tree, and a fact that it has."""

    async def pack(self, name: str) -> Pack:
        return self._packs.get(name) or await self._packs.load(name, partial(self._fetch, name))

    def prepare(self, epoch: int, commits: list[StoredCommit], nodes: list[Node]) -> NewPack:
        """Make a pack, on which this process can build before it is stored."""
        data = pack.encode(commits, nodes)
        name = object_name(epoch, data)
        if len(commits) == 1 and not nodes and (plain := pack.of_one(commits[0], data)):
            self._packs.put(name, plain, plain.size_bytes * _DECODED_BYTES_PER_BYTE)
        else:
            self._keep(name, data)
        return NewPack(name, data)

    def offer(self, commit_id: Pointer, data: Bytes | None) -> None:
        """Take what a leader gave with the commit's ref: its pack, or None if that does not ride."""
        name, _ = pack.split(commit_id)
        if data is None:
            self.packs.note_object(name)
        elif not self._packs.get(name) and is_intact(name, data):
            self._keep(name, data)

    async def store(self, new: NewPack) -> None:
        await self.packs.store(new.name, new.data)

    async def write(self, epoch: int, commits: list[StoredCommit], nodes: list[Node]) -> list[Pointer]:
        """Store a pack durably, and return the ids of its commits."""
        await self.store(new := self.prepare(epoch, commits, nodes))
        return [pack.pointer(new.name, at) for at in range(len(commits))]

    async def get(self, commit_id: Pointer) -> StoredCommit:
        name, position = pack.split(commit_id)
        commits = (self._packs.get(name) or await self.pack(name)).commits
        try:
            return commits[position]
        except IndexError:
            raise NotFound(f"there is no commit {commit_id}") from None

    def at_hand(self, commit_id: Pointer) -> StoredCommit | None:
        """The commit, if that takes no read."""
        name, position = pack.split(commit_id)
        return cached.commits[position] if (cached := self._packs.get(name)) else None

    async def describe(self, commit_id: Pointer) -> Commit:
        commit = await self.get(commit_id)
        return _describe(commit_id, commit.parents, commit)

    async def version(self, commit_id: Pointer) -> Version:
        if (version := self._versions.get(commit_id)) is None:
            manifest = (await self.get(commit_id)).manifest
            base = await self._base(manifest.base)
            version = Version(self, manifest, base, await self._base(base.shared))
            self._versions.put(commit_id, version, 1)
        return version

    async def inner(self, pointer: Pointer | None) -> Inner:
        node = await self._node(pointer) if pointer else Inner()
        assert isinstance(node, Inner)
        return node

    async def leaf(self, pointer: Pointer | None) -> tree.OpenLeaf:
        if pointer is None:
            return tree.EMPTY_LEAF
        if (leaf := self._leaves.get(pointer)) is None:
            node = await self._node(pointer)
            assert isinstance(node, Leaf)
            leaf = tree.decode_leaf(node)
            self._leaves.put(pointer, leaf, leaf.states.nbytes + leaf.cuts.nbytes + 200 * len(leaf.large))
        return leaf

    async def find_leaf(self, root: Pointer | None, index: int) -> tree.OpenLeaf:
        """A write looks at one leaf of one tree several times, and the way down takes four nodes."""
        if (pointer := self._leaf_pointers.get((root, index))) is None:
            pointer = await tree.leaf_pointer(self, root, index) or ""
            self._leaf_pointers.put((root, index), pointer, 1)
        return self._leaves.get(pointer) or await self.leaf(pointer or None)

    async def find_leaves(self, root: Pointer | None, indexes: Sequence[int]) -> list[tree.OpenLeaf]:
        """For ascending indexes. A busy trunk's root is always new, so it goes down only once for each 64 leaves."""
        groups = {group: list(own) for group, own in groupby(indexes, tree.FANOUT_BITS.__rrshift__)}
        inners = await map_eagerly(partial(tree.lowest_inner, self, root), list(groups), _READS_AT_ONCE)
        pointers = [
            child[0] if (child := inner.children.get(index & tree.FANOUT_MASK)) else None
            for inner, own in zip(inners, groups.values(), strict=True)
            for index in own
        ]
        if all(leaves := list(map(self._leaves.get, pointers))):
            return cast(list[tree.OpenLeaf], leaves)
        return await map_eagerly(self.leaf, pointers, _READS_AT_ONCE)

    async def mask(self, pointer: Pointer) -> I64:
        if (cuts := self._masks.get(pointer)) is None:
            node = await self._node(pointer)
            assert isinstance(node, LargeMask)
            cuts = masks.decode(node.cuts)
            self._masks.put(pointer, cuts, cuts.nbytes)
        return cuts

    async def note_node(self, pointer: Pointer) -> NoteNode:
        node = await self._node(pointer)
        assert isinstance(node, NoteNode)
        return node

    async def _fetch(self, name: str) -> tuple[Pack, int]:
        try:
            return _decoded(name, await self.packs.read(name))
        except msgspec.DecodeError:
            raise NotFound(f"no commit starts with {name}") from None

    def _keep(self, name: str, data: Bytes) -> None:
        self._packs.put(name, *_decoded(name, data))

    async def _base(self, pointer: Pointer | None) -> Base:
        node = await self._node(pointer) if pointer else Base()
        assert isinstance(node, Base)
        return node

    async def _node(self, pointer: Pointer) -> Node:
        name, position = pack.split(pointer)
        return (self._packs.get(name) or await self.pack(name)).nodes[position]


def _decoded(name: str, data: Bytes) -> tuple[Pack, int]:
    content = pack.decode(name, data)
    return content, content.size_bytes * _DECODED_BYTES_PER_BYTE
