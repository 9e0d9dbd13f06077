"""Reading and writing the commit graph, and the packs in which it is stored."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import NamedTuple, cast

import msgspec

from hedgerow.api.outcomes import Commit
from hedgerow.engine.graph.version import Version
from hedgerow.errors import NotFound, Unavailable
from hedgerow.format import masks, pack, records, tree
from hedgerow.format.claims import I64
from hedgerow.format.pack import Base, Inner, LargeMask, Leaf, Node, NoteNode, Pack, Pointer, StoredCommit
from hedgerow.storage.gathering import reread
from hedgerow.storage.objects import Bytes, Damaged, Objects, epoch_of, epoch_prefix, is_intact, object_name
from hedgerow.storage.refs import LEADER_TERM, Refs
from hedgerow.storage.urgency import is_background, putting_in_background, putting_urgently
from hedgerow.util.tasks import Cache, map_eagerly, map_limited, spawn

# ------------------------------------------------------------------------------------------------------------
# Where packs are kept. A small one is stored *inline* in the transaction that publishes it, and becomes an object
# later.
#
# Its key leaves the ref store only once the object is durable, and never comes back. So a reader that finds no key, and
# then looks among the objects, cannot miss it.

INLINE_BYTES = 8 << 10
"""A larger pack is an object first."""
QUEUE_INLINE_BYTES = 64 << 10
"""Each front reads the pack at a busy trunk's head once a beat. As an object, it would cost each a second trip."""
MOVE_SECONDS = 2.0
"""In a cluster, by when most readers of a pack have come, and enough packs have gathered to share their syncs."""
_ENOUGH_PACKS = 32
_MOST_WAITS = 5
"""With fewer packs it waits again, since each would wake three machines and their disks."""
_PACKS_AT_ONCE = 256
_PUTS_AT_ONCE = 64
_KNOWN_OBJECTS = 1024
_OWN_PACKS = 8192


class Packs:
    def __init__(self, refs: Refs, objects: Objects) -> None:
        self.may_inline = True
        """Not in a folder: each opening is a cold start, and only a pack tells a lost write from a refused one."""
        self.inline_bytes = INLINE_BYTES
        self.move_seconds: float | None = None
        """If set, the packs that this process lands become objects after such waits. The collector moves any others."""
        self._refs = refs
        self._objects = objects
        self._landed: list[str] = []
        self._newest_epoch = 0
        self._known_objects: Cache[bool] = Cache(_KNOWN_OBJECTS)
        self._own: Cache[bool] = Cache(_OWN_PACKS)

    def is_own(self, name: str) -> bool:
        """Whether it is one of the last that this process stored."""
        return bool(self._own.get(name))

    async def store(self, name: str, data: bytes) -> None:
        self._own.put(name, True, 1)
        with putting_urgently(not is_background()):
            await self._objects.put(name, data)

    async def stage(self, name: str, data: bytes) -> dict[str, bytes]:
        """The changes that must go with the transaction that publishes a pack."""
        self._newest_epoch = max(self._newest_epoch, epoch_of(name))
        if self.may_inline and len(data) <= self.inline_bytes:
            return {records.PACK + name: data}
        await self.store(name, data)
        return {}

    def landed(self, name: str, data: bytes) -> None:
        if self.move_seconds is not None and len(data) <= self.inline_bytes:
            if not self._landed:
                spawn(self._move_later(self.move_seconds))
            self._landed.append(name)

    def note_object(self, name: str) -> None:
        """A busy trunk's packs are too large to be inline, and each fork would ask the leader for one in vain."""
        self._known_objects.put(name, True, 1)

    async def read(self, name: str) -> Bytes:
        """Look first where a pack of its age is likely to be."""
        self._newest_epoch = max(self._newest_epoch, epoch_of(name))
        if self.may_inline and epoch_of(name) + 1 >= self._newest_epoch and not self._known_objects.get(name):
            with suppress(Unavailable):
                if data := await self._inline(name, LEADER_TERM):  # A stale answer does if it has the pack.
                    return data
        return await self.read_old(name)

    async def read_old(self, name: str) -> Bytes:
        with suppress(Unavailable):
            return await self._objects.get(name)
        if data := await self._inline(name):
            return data
        return await reread(self._objects.get, name)

    async def inline(self, epochs: range) -> list[str]:
        """The packs of these epochs that are not yet known to be objects."""
        names: list[str] = []
        start, end = (records.PACK + epoch_prefix(epoch) for epoch in (epochs.start, epochs.stop))
        while page := await self._refs.scan(start, end, _PACKS_AT_ONCE):
            names += [key.removeprefix(records.PACK) for key, _ in page]
            start = page[-1][0] + "\0"
        return names

    async def move(self, names: Sequence[str]) -> None:
        """Make objects of those that are still inline."""
        for start in range(0, len(names), _PACKS_AT_ONCE):
            batch = names[start : start + _PACKS_AT_ONCE]
            entries = zip(batch, await self._refs.get(*(records.PACK + name for name in batch)), strict=True)
            packs = {name: it.value for name, it in entries if it and is_intact(name, it.value)}
            if packs:
                await map_limited(lambda pack: self.store(*pack), packs.items(), _PUTS_AT_ONCE)
                await self._refs.commit({}, {records.PACK + name: None for name in packs})

    async def _move_later(self, seconds: float) -> None:
        for _ in range(_MOST_WAITS):
            await asyncio.sleep(seconds)
            if len(self._landed) >= _ENOUGH_PACKS:
                break
        names, self._landed = self._landed, []
        with suppress(Unavailable), putting_in_background():
            await self.move(names)

    async def _inline(self, name: str, *beside: str) -> bytes | None:
        entry, *_ = await self._refs.get(records.PACK + name, *beside)
        if entry and not is_intact(name, entry.value):
            raise Damaged(f"the pack {name} is damaged in the refs")
        return entry.value if entry else None


# ------------------------------------------------------------------------------------------------------------
# Reading and writing the commit graph.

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
        """Take what a leader gave with the commit's ref: its pack, or None if that is not inline."""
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
