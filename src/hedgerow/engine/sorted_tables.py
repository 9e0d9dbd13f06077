"""Immutable sorted tables of keys and values. Each is a tree of small objects, so none is ever loaded whole."""

import zlib
from bisect import bisect_left, bisect_right
from collections.abc import AsyncIterator, Sequence
from typing import TypeAlias

import msgspec
import xxhash

from hedgerow.format.records import SortedTable, decode, encode
from hedgerow.storage.objects import Absent, Objects, object_name
from hedgerow.util.tasks import Cache, map_limited

Pairs: TypeAlias = list[tuple[str, bytes]]

LEAF_KEYS = 512
FAN_OUT = 64
_BYTES_PER_KEY = 100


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
            node = await self._node(root)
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
        node = await self._node(name)
        if (at := bisect_left(node.keys, key)) == len(node.keys):
            return None
        if not node.children:
            return node.values[at] if node.keys[at] == key else None
        if node.values[at] and _fingerprint(key) not in node.values[at]:
            return None
        return await self._find(node.children[at], key)

    async def _leaves(self, name: str, start: str) -> AsyncIterator[Pairs]:
        node = await self._node(name)
        at = bisect_left(node.keys, start)
        if not node.children and at < len(node.keys):
            yield list(zip(node.keys[at:], node.values[at:], strict=True))
        for child in node.children[at:]:
            async for pairs in self._leaves(child, start):
                yield pairs

    async def _node(self, name: str) -> Node:
        async def fetch() -> tuple[Node, int]:
            data = zlib.decompress(await self._objects.get(name))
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
        data = zlib.compress(encode(node), 1)
        name = object_name(self._epoch, data)
        await self._objects.put(name, data)
        return name


async def _runs(pairs: Pairs) -> AsyncIterator[Pairs]:
    for start in range(0, len(pairs), LEAF_KEYS):
        yield pairs[start : start + LEAF_KEYS]


def _fingerprint(key: str) -> bytes:
    return xxhash.xxh3_64_digest(key.encode())[-2:]
