"""Whether the disks have room for a move."""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from hedgerow.cluster.map.record import Layout, Map

_KEPT_FREE = 0.1


class Room(NamedTuple):
    stored_bytes: int
    free_bytes: int


def overfilled(map: Map, rooms: Mapping[str, Room]) -> list[str]:
    """The names of the machines to which the move would give too much. `rooms` are by id."""
    before, after = (_shares(map, it) for it in (map.layouts[0], map.layout))
    names = []
    for it in map.machines:
        if it.id in rooms and it.id in before and (growth := after.get(it.id, 0) / before[it.id] - 1) > 0:
            stored, free = rooms[it.id]
            if free - stored * growth < (stored + free) * _KEPT_FREE:
                names.append(it.name)
    return names


def _shares(map: Map, layout: Layout) -> dict[str, float]:
    """The bytes that each machine holds for one byte of audio."""
    zones, k = map.zones(), max(min(layout.k, layout.width - layout.f), 1)
    sizes = Counter(zones[id] for id in layout.machines)
    return {id: len(layout.owners(0, k)) / k / layout.width / sizes[zones[id]] for id in layout.machines}
