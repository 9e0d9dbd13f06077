"""Packs: a batch of commits on one branch, with the tree nodes that they add.

A pointer is a pack's name and then a position in hex. A commit's id is the pointer to it. A pack cannot hold
its own name, so as stored, a pointer within the pack is the position alone.
"""

from collections.abc import Callable, Iterable, Sequence
from datetime import datetime
from functools import lru_cache
from typing import Any, NamedTuple, TypeAlias, TypeVar

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.format import VERSION, check_version, states
from hedgerow.format.change import Detached, Plan
from hedgerow.format.notes import Notes, from_text
from hedgerow.storage.objects import NAME_LENGTH, Bytes

T = TypeVar("T")
Pointer: TypeAlias = str
_COMPRESSED_BYTES = 4096
_COUNTS_ATTACHES = 6
"""A plan that an earlier format kept does not count `attaches_of` its producers, so its merge must plan afresh."""


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """What a commit holds: a shared `Base`, overridden by a short tail of changes."""

    base: Pointer | None = None
    rows: int = 0
    last: int = 0
    """The highest number of a live segment."""
    states: dict[int, int] = {}
    types: dict[str, bytes] = {}
    counts: dict[str, int] = {}
    is_counted: bool = False
    """Whether the counts of row columns are right. Format 1 counted only keys."""
    attaches: int = 0
    """How many commits along the first parents have changed values."""
    removals: int = 0
    """How many have removed, replaced or restored rows, detached, freed a column, reverted a merge, or merged rivals
    in bulk.
    """
    masks: dict[int, bytes] = {}
    old_notes: dict[str, str] = {}
    notes: Notes | None = None


class Subtree(NamedTuple):
    """Of notes, with what lets a search skip it."""

    node: Pointer
    depth: int
    """That of the commit that stored it, which is among the first parents of all that have it."""
    merged_at: float
    """The latest of its `Standing` notes', or 0."""
    reach: int = 0
    """The least of its notes of that kind, or 0."""


class Base(msgspec.Struct, frozen=True, array_like=True, tag=0):
    root: Pointer | None = None
    types: dict[str, bytes] = {}
    """The type of each row column, and of each "producer/key". It is empty for one that was freed."""
    counts: dict[str, int] = {}
    """How many rows have each of those, and `attaches_of` each producer."""
    old_notes: dict[str, str] = {}
    """Those of formats 2 to 4. A branch's next base has them in `notes`."""
    shared: Pointer | None = None
    """Another base, with no root, whose maps these override. Many commits share it, however wide the schema."""
    copied: int = 0
    """How many entries of those maps have been stored again since `shared` was made."""
    notes: dict[str, Subtree] = {}
    """The tree of each kind."""


class Inner(msgspec.Struct, frozen=True, array_like=True, tag=1):
    children: dict[int, tuple[Pointer, int]] = {}
    """Each child, with the number of rows under it."""


class Leaf(msgspec.Struct, frozen=True, array_like=True, tag=2):
    states: bytes
    cuts: bytes | None = None
    """Those of all its small masks. A leaf of format 1 has none."""
    large: dict[int, Pointer] = {}


class LargeMask(msgspec.Struct, frozen=True, array_like=True, tag=3):
    cuts: bytes


class NoteNode(msgspec.Struct, frozen=True, array_like=True, tag=4):
    """It has children or notes."""

    children: dict[int, Subtree] = {}
    notes: Notes | None = None


Node: TypeAlias = Base | Inner | Leaf | LargeMask | NoteNode


class SetBack(msgspec.Struct, frozen=True, array_like=True):
    """A run of commits whose own times did not raise `clock`, and whose spans from own time to stamp overlap."""

    earliest_time: datetime
    first_stamp: datetime
    last_stamp: datetime


class Lineage(msgspec.Struct, frozen=True, array_like=True):
    """The `format.facts` of a commit and of all its ancestors: a short tail, and a tree of the others."""

    tail: tuple[str, ...] = ()
    root: Subtree | None = None
    added: int = 0
    """How many of them its first parent lacks. They end the tail, unless that went into the tree."""


class StoredCommit(msgspec.Struct, frozen=True, array_like=True):
    parents: tuple[Pointer, ...]
    op_id: str
    author: str
    message: str
    time: datetime
    """Its stamp."""
    added: int
    unchanged: int
    line: str
    """The incarnation of the branch on which the commit was made."""
    depth: int
    """How many first parents lie behind it."""
    forks: dict[str, int]
    """The nearest earlier lines along those parents, each with the depth at which it was left."""
    segments: list[int]
    """The segments that this operation wrote, as against those that it adopted."""
    manifest: Manifest
    seals: list[bytes] = []
    """Those of `segments`, by which the commit's id vouches for their bytes."""
    plan: Plan | None = None
    """What merging this write alone does to the branch that it was forked from."""
    removed: int = 0
    suppressed: int = 0
    source: str = ""
    """The name that a merge was given as its source."""
    token: str = ""
    packs: list[str] = []
    """Others that it keeps: those of a tree too large for its own, and that of a merge that it reverted."""
    taken: dict[str, int] = {}
    """For each line that its branch descends from and has merged since, the depth that it took in."""
    clock: datetime | None = None
    """The latest that a writer's clock has read, along first parents, while it was far behind its commit's stamp."""
    detached: Detached | None = None
    """What it named, if it is a detach."""
    last_detach: Pointer | None = None
    """The nearest earlier commit of its line that has `detached`."""
    reverted: str | None = None
    """For a write or a merge, the commit that it reverted, or empty text. Only `packs` keeps that commit for it."""
    after: datetime | None = None
    """The branch's seal as it landed, if that was later than its parent's stamp or if it has an `own_time`."""
    own_time: datetime | None = None
    """What its writer's clock read, if that was far behind its stamp."""
    set_back: SetBack | None = None
    """The latest such run along first parents."""
    lineage: Lineage | None = None
    """None in earlier formats, and in the first commit of an empty branch."""


class Outline(NamedTuple):
    """What upkeep needs of a commit."""

    parents: Sequence[Pointer]
    packs: Sequence[str]
    segments: Sequence[int]
    seals: Sequence[bytes]
    op_id: str

    @classmethod
    def of(cls, commits: Iterable[StoredCommit]) -> list["Outline"]:
        return [cls(it.parents, it.packs, it.segments, it.seals, it.op_id) for it in commits]


class _Lazy(Sequence[T]):
    """Items that are decoded when first used. Most readers of a trunk's pack want one commit of many."""

    def __init__(self, encoded: list[msgspec.Raw], decode: Callable[[msgspec.Raw], T]) -> None:
        self._items: list[Any] = encoded
        self._decode = decode

    def __len__(self) -> int:
        return len(self._items)

    def __getitem__(self, position: Any) -> Any:
        if type(item := self._items[position]) is msgspec.Raw:
            item = self._items[position] = self._decode(item)
        return item


class Pack(NamedTuple):
    commits: Sequence[StoredCommit]
    nodes: Sequence[Node]
    size_bytes: int
    """Uncompressed."""
    version: int


class _Stored(msgspec.Struct, array_like=True):
    version: int
    commits: list[msgspec.Raw]
    nodes: list[msgspec.Raw]


class _Head(msgspec.Struct, array_like=True):
    version: int
    size_or_commits: msgspec.Raw
    rest: msgspec.Raw


_HEAD = msgspec.msgpack.Decoder(_Head)
_SIZE: msgspec.msgpack.Decoder[int | list[msgspec.Raw]] = msgspec.msgpack.Decoder(int | list[msgspec.Raw])
_STORED = msgspec.msgpack.Decoder(_Stored)
_COMMIT = msgspec.msgpack.Decoder(StoredCommit)
_OUTLINED: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(
    msgspec.defstruct(
        "_Outlined",
        [
            (it.name, it.type if it.name in Outline._fields else msgspec.Raw, ())
            for it in msgspec.structs.fields(StoredCommit)[
                : StoredCommit.__struct_fields__.index("packs") + 1
            ]
        ],
        array_like=True,
        gc=False,
    )
)
_NODE: msgspec.msgpack.Decoder[Node] = msgspec.msgpack.Decoder(Node)


def pointer(pack: str, position: int) -> Pointer:
    return f"{pack}{position:02x}"


@lru_cache(1024)
def split(pointer: Pointer) -> tuple[str, int]:
    return pointer[:NAME_LENGTH], int(pointer[NAME_LENGTH:], 16)


def encode(commits: list[StoredCommit], nodes: list[Node]) -> bytes:
    """The commits of a batch repeat each other's tails, and a wide schema its types, so a large pack is compressed."""
    data = msgspec.msgpack.encode((VERSION, commits, nodes))
    if len(data) < _COMPRESSED_BYTES:
        return data
    return msgspec.msgpack.encode((VERSION, len(data), pa.compress(data, "zstd", asbytes=True)))


def of_one(commit: StoredCommit, data: bytes) -> Pack | None:
    """What `decode` gives for the new pack of this commit and no nodes, unless that is compressed."""
    is_compressed = isinstance(_SIZE.decode(_HEAD.decode(data).size_or_commits), int)
    return None if is_compressed else Pack((commit,), (), len(data), VERSION)


def _open(data: Bytes) -> tuple[_Stored, int]:
    """With its size, uncompressed."""
    head = _HEAD.decode(data)
    check_version(head.version)
    if isinstance(size := _SIZE.decode(head.size_or_commits), int):
        data = pa.decompress(msgspec.msgpack.decode(head.rest, type=bytes), size, "zstd", asbytes=True)
    return _STORED.decode(data), len(data)


def outlines(name: str, data: Bytes) -> list[Outline]:
    """The commits of `decode`, at a fifth of its cost."""
    return [
        Outline(
            [each if len(each) > NAME_LENGTH else name + each for each in it.parents],
            it.packs,
            it.segments,
            it.seals,
            it.op_id,
        )
        for it in map(_OUTLINED.decode, _open(data)[0].commits)
    ]


def decode(name: str, data: Bytes) -> Pack:
    """Decode a pack, making its pointers whole. Raises `msgspec.DecodeError` for any other kind of object."""
    stored, size_bytes = _open(data)

    def whole(pointer: Pointer) -> Pointer:
        return pointer if len(pointer) > NAME_LENGTH else name + pointer

    def whole_trees(trees: dict[T, Subtree]) -> dict[T, Subtree]:
        return {at: each._replace(node=whole(each.node)) for at, each in trees.items()}

    def whole_commit(encoded: msgspec.Raw) -> StoredCommit:
        commit = _COMMIT.decode(encoded)
        manifest = replace(commit.manifest, base=commit.manifest.base and whole(commit.manifest.base))
        if stored.version == 1:
            manifest = replace(
                manifest, states={n: states.from_format_1(s) for n, s in manifest.states.items()}
            )
        parents, last_detach = (
            tuple(map(whole, commit.parents)),
            commit.last_detach and whole(commit.last_detach),
        )
        if commit.plan and commit.plan.change.changes_values and stored.version < _COUNTS_ATTACHES:
            commit = replace(commit, plan=None)
        if (plan := commit.plan) and (text := plan.change.old_notes):
            plan.change = replace(plan.change, old_notes={}, notes=from_text(text))
        if (lineage := commit.lineage) and (root := lineage.root) and len(root.node) <= NAME_LENGTH:
            lineage = replace(lineage, root=root._replace(node=name + root.node))
        return replace(commit, parents=parents, manifest=manifest, last_detach=last_detach, lineage=lineage)

    def whole_node(encoded: msgspec.Raw) -> Node:
        node = _NODE.decode(encoded)
        if isinstance(node, Base):
            root, shared = node.root and whole(node.root), node.shared and whole(node.shared)
            return replace(node, root=root, shared=shared, notes=whole_trees(node.notes))
        if isinstance(node, NoteNode):
            return replace(node, children=whole_trees(node.children))
        if isinstance(node, Inner):
            own = {
                slot: (name + at, rows) for slot, (at, rows) in node.children.items() if not at[NAME_LENGTH:]
            }
            return Inner(node.children | own)
        if isinstance(node, Leaf):
            return replace(node, large={number: whole(mask) for number, mask in node.large.items()})
        return node

    return Pack(
        _Lazy(stored.commits, whole_commit), _Lazy(stored.nodes, whole_node), size_bytes, stored.version
    )
