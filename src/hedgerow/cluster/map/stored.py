"""The map among the refs. Each layout's cells have a key of their own, so that most changes write little."""

import os

from msgspec.structs import replace

from hedgerow.cluster.map import changes
from hedgerow.cluster.map.record import Layout, Map
from hedgerow.errors import Unavailable
from hedgerow.storage.refs import MAP, STORE, Entry, Refs


class StoredMap:
    def __init__(self, refs: Refs) -> None:
        self._refs = refs

    async def read(self, known: Map) -> Map:
        """It is `known` if none has been stored."""
        keys: list[str] = []
        while True:
            entry, *entries = await self._refs.get(MAP, *keys)
            if entry is None or not (head := Map.decode(entry.value)).follows(known):
                return known
            cells = _cells(known) if head.origin == known.origin else {}
            cells |= {key: it.value for key, it in zip(keys, entries, strict=True) if it}
            if all(_key(it) in cells for it in head.layouts):
                return replace(head, layouts=tuple(replace(it, cells=cells[_key(it)]) for it in head.layouts))
            if keys == (keys := list(_cells(head))):
                raise Unavailable("the refs lack a layout of the cluster's map")

    async def swap(self, new: Map) -> bool:
        (entry,) = await self._refs.get(MAP)
        old = Map.decode(entry.value) if entry else None
        if old is None or old.origin != new.origin or old.version < new.version - 1:
            raise Unavailable("the refs do not have the cluster's map yet")
        return old.version == new.version - 1 and await self._write(new, entry)

    async def establish(self, known: Map) -> None:
        """See that the refs have a map, and not an older one than this.

        Refs that go back in time take no object back with them, so the map that placed the objects stays in force.
        """
        while True:
            entry, store = await self._refs.get(MAP, STORE)
            if entry and ((old := Map.decode(entry.value)).origin != known.origin or old.age >= known.age):
                return
            new = known
            if not known.origin:  # No process founds a store before there is a map.
                new = replace(changes.finalized(known), version=1, origin=os.urandom(8).hex())
                new = new if store else changes.coded_from_the_start(new)
            await self._write(new, entry)

    async def _write(self, new: Map, over: Entry | None) -> bool:
        before, after = _cells(Map.decode(over.value)) if over else {}, _cells(new)
        head = replace(new, layouts=tuple(replace(it, cells=b"") for it in new.layouts))
        cells = {key: after.get(key) for key in before.keys() ^ after.keys()}
        return bool(
            await self._refs.commit({MAP: over.revision if over else 0}, {MAP: head.encode(), **cells})
        )


def _key(layout: Layout) -> str:
    return f"{MAP}/{layout.since}"


def _cells(map: Map) -> dict[str, bytes]:
    return {_key(it): it.cells for it in map.layouts}
