"""Immutable sorted tables of keys and values. Each is a tree of small objects, so none is ever loaded whole."""

import zlib
from bisect import bisect_left, bisect_right
from collections.abc import AsyncIterator, Sequence
from typing import TypeAlias

import msgspec
import xxhash

from hedgerow.format.records import SortedTable, decode, encode
from hedgerow.storage.gathering import reread
from hedgerow.storage.objects import Absent, Objects, object_name
from hedgerow.util.tasks import Cache, map_limited

Pairs: TypeAlias = list[tuple[str, bytes]]
_Row: TypeAlias = tuple[str, bytes, str]
"""A key of a node, its value, and its child if it has one."""

LEAF_KEYS = 512
FAN_OUT = 64
_BYTES_PER_KEY = 100
_NODES_AT_ONCE = 4


class Node(msgspec.Struct, frozen=True, array_like=True):
    """A leaf, or else the last key under each child, and as the value of a child that is a leaf, its fingerprints."""

    keys: list[str]
    values: list[bytes]
    children: list[str] = []


class SortedTables:
    """Reads stacks of tables, in which the first table that has a key decides its value."""

    def __init__(self, objects: Objects, cache_bytes: int = 0) -> None:
        self._objects = objects
        self._nodes: Cache[Node] = Cache(cache_bytes)

    async def get(self, stack: Sequence[SortedTable], key: str) -> bytes | None:
        found = await map_limited(lambda table: self._find(table.root, key), stack)
        return next((value for value in found if value is not None), None)

    async def merged(self, stack: Sequence[SortedTable], start: str, over: Pairs) -> AsyncIterator[Pairs]:
        """The pairs from `start` on, in sorted runs. Those of `over`, which are sorted too, come before any table's."""
        sources = [_runs(over), *(self._leaves(table.root, start) for table in stack)]
        heads: list[Pairs] = [await anext(source, []) for source in sources]
        while any(heads):
            last = min(head[-1][0] for head in heads if head)
            run: dict[str, bytes] = {}
            for at in reversed(range(len(heads))):
                if cut := bisect_right(heads[at], last, key=lambda pair: pair[0]):
                    run.update(heads[at][:cut])
                    heads[at] = heads[at][cut:] or await anext(sources[at], [])
            yield sorted(run.items())

    async def objects(self, root: str, skip_absent: bool = False) -> AsyncIterator[list[str]]:
        """The objects of a table, each after all those under it."""
        try:
            node = await self.node(root)
        except Absent:
            if skip_absent:
                return
            raise
        if any(node.values):
            yield node.children
        else:
            for child in node.children:
                async for names in self.objects(child, skip_absent):
                    yield names
        yield [root]

    async def _find(self, name: str, key: str) -> bytes | None:
        node = await self.node(name)
        if (at := bisect_left(node.keys, key)) == len(node.keys):
            return None
        if not node.children:
            return node.values[at] if node.keys[at] == key else None
        if node.values[at] and _fingerprint(key) not in node.values[at]:
            return None
        return await self._find(node.children[at], key)

    async def _leaves(self, name: str, start: str) -> AsyncIterator[Pairs]:
        node = await self.node(name)
        at = bisect_left(node.keys, start)
        if not node.children and at < len(node.keys):
            yield list(zip(node.keys[at:], node.values[at:], strict=True))
        for child in node.children[at:]:
            async for pairs in self._leaves(child, start):
                yield pairs

    async def node(self, name: str) -> Node:
        async def fetch() -> tuple[Node, int]:
            data = zlib.decompress(await reread(self._objects.get, name))
            node = decode(data, type=Node)
            return node, len(data) + _BYTES_PER_KEY * len(node.keys)

        return await self._nodes.load(name, fetch)


class TableWriter:
    """Takes keys in ascending order, and holds one unfinished node for each level."""

    def __init__(self, objects: Objects, epoch: int) -> None:
        self._objects = objects
        self._epoch = epoch
        self._levels = [Node([], [])]
        self._count = 0

    async def add(self, key: str, value: bytes) -> None:
        if len(self._levels[0].keys) == LEAF_KEYS:
            await self._close(0)
        self._levels[0].keys.append(key)
        self._levels[0].values.append(value)
        self._count += 1

    async def finish(self) -> SortedTable:
        level = 0
        while level + 1 < len(self._levels):
            await self._close(level)
            level += 1
        return SortedTable(await self._store(self._levels[level]), self._count)

    async def _close(self, level: int) -> None:
        node, self._levels[level] = self._levels[level], Node([], [])
        if level + 1 == len(self._levels):
            self._levels.append(Node([], []))
        elif len(self._levels[level + 1].keys) == FAN_OUT:
            await self._close(level + 1)
        parent = self._levels[level + 1]
        parent.keys.append(node.keys[-1])
        parent.values.append(b"" if level else b"".join(map(_fingerprint, node.keys)))
        parent.children.append(await self._store(node))

    async def _store(self, node: Node) -> str:
        return await _store(self._objects, self._epoch, node)


class TableEditor:
    """Makes a changed copy of a table. It shares the objects that hold no change, so they are of several epochs."""

    def __init__(self, tables: SortedTables, objects: Objects, epoch: int) -> None:
        self.stored: list[str] = []
        self.replaced: list[str] = []
        self._tables = tables
        self._objects = objects
        self._epoch = epoch

    async def edit(self, root: str, changes: Pairs) -> str:
        """The changes are sorted, and an empty value deletes. A table with no keys has an empty root."""
        level = await self._edit(root, changes)
        while len(level) > 1:
            level = await self._store_level(level)
        return level[0][2] if level else ""

    async def _edit(self, name: str, changes: Pairs) -> list[_Row]:
        """The nodes that take this one's place, as its parent lists them."""
        node = await self._tables.node(name) if name else Node([], [])
        self.replaced += [name] * bool(name)
        if not node.children:
            pairs = dict(zip(node.keys, node.values, strict=True)) | dict(changes)
            return await self._store_level(
                [(key, value, "") for key, value in sorted(pairs.items()) if value]
            )
        bounds = [0, *(bisect_right(changes, key, key=lambda pair: pair[0]) for key in node.keys[:-1]), None]

        async def child(at: int) -> list[_Row]:
            row, own = (
                (node.keys[at], node.values[at], node.children[at]),
                changes[bounds[at] : bounds[at + 1]],
            )
            return await self._edit(row[2], own) if own else [row]

        edited = await map_limited(child, range(len(node.keys)), _NODES_AT_ONCE)
        return await self._store_level([row for rows in edited for row in rows])

    async def _store_level(self, rows: list[_Row]) -> list[_Row]:
        is_leaf = not (rows and rows[0][2])
        count = -(-len(rows) // (LEAF_KEYS if is_leaf else FAN_OUT))

        async def store(at: int) -> _Row:
            own = rows[at * len(rows) // count : (at + 1) * len(rows) // count]
            node = Node([row[0] for row in own], [row[1] for row in own], [row[2] for row in own if row[2]])
            self.stored.append(name := await _store(self._objects, self._epoch, node))
            return node.keys[-1], b"".join(map(_fingerprint, node.keys)) if is_leaf else b"", name

        return await map_limited(store, range(count), _NODES_AT_ONCE)


async def _store(objects: Objects, epoch: int, node: Node) -> str:
    data = zlib.compress(encode(node), 1)
    await objects.put(name := object_name(epoch, data), data)
    return name


async def _runs(pairs: Pairs) -> AsyncIterator[Pairs]:
    for start in range(0, len(pairs), LEAF_KEYS):
        yield pairs[start : start + LEAF_KEYS]


def _fingerprint(key: str) -> bytes:
    return xxhash.xxh3_64_digest(key.encode())[-2:]
