"""The map among the refs. Each layout's cells have a key of their own, so that most changes write little.

Only a cluster has these keys, and backups leave them out. The key `map` is a MessagePack map, with these
fields.

`origin`, `version`: Drawn with the first map, and one more with each change.

`machines`: Each is `{id, name, host, port, zone, storage, state, succeeds, is_for_journal, is_given_up,
is_excused, may_have_last_copies}`. The last two are false if absent. A founder's id is its name, and
another's `NAME+SERIAL`. `state` is `joining`, `active`, `dead`, `retiring` or `retired`. One with
`is_for_journal` votes for its zone unless it is dead.

`finalized`: The cluster's version: the release whose messages and stored forms the nodes may use, `0.9.0` if
absent. A node refuses a map with a version or a field that it does not know.

`zones_are_declared`: If not, each machine becomes a zone.

`voters`, `voters_term`, `passed_over`: The ids that vote in the journal, the term of their last change, and
the ids of machines that were silent when a vote was to pass to them. Of two maps, the later has the greater
`voters_term`, or else `version`.

`index`, `next_index`: The shares of the index that answer, and those being made. Each is `{slots, holders}`:
a bit for each of its 32 slots, and machines' ids.

`layouts`, `watermark`: Each layout is `{since, f, k, machines, width, cells}`. Puts use the last, and there
are others during a move. Objects of epochs below the watermark are all in the last.

`forfeited`: The loss that an operator has accepted: `{names, digest}`. Those are its first 256 objects, and
the XXH3-128 of all their names, sorted and joined. It is empty if absent.

`cells` is empty there, and `map/SINCE` has it: 4,096 rows of `width` positions in `machines`, in two bytes
each, little-endian. An object's row is given by the hex digits 9 to 11 of its name.

A node's file `map` is the whole record after its XXH3-64. Its empty file
`joined.CLUSTER.ID-of-0.needs-0.9-or-later` says whose the folder is, and makes earlier releases refuse it.
"""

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
        """The stored map, or `known` if none has been stored that follows it."""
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
