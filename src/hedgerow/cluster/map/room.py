"""Whether the disks have room for a move."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from statistics import median
from typing import NamedTuple

from hedgerow.cluster.map.record import SLOTS, Layout, Map

_KEPT_FREE = 0.1


class Room(NamedTuple):
    stored_bytes: int
    free_bytes: int

    @property
    def spare_bytes(self) -> int:
        """What a move may take. Other programs' files do not count towards the tenth that it leaves."""
        return int(self.free_bytes - (self.stored_bytes + self.free_bytes) * _KEPT_FREE)


def overfilled(map: Map, rooms: Mapping[str, Room], *, drops: bool = True) -> list[str]:
    """The names of the machines to which the last layout would give too much. `rooms` are by id.

    While a machine is away the move `drops` next to nothing, so the new fragments must fit beside the old.
    What a move that is under way adds is taken to be there already. A later change is not to blame for that.
    """
    first, *later, after = (_shares(it) for it in map.layouts)
    before = {id: max(it.get(id, 0) for it in (first, *later)) for id in chain(first, *later)}
    if not drops:
        before, after = (_piled_shares(it) for it in (map.layouts[:-1], map.layouts))
    audio = {id: rooms[id].stored_bytes / before[id] for id in rooms if id in first}
    usual = median(audio.values()) if audio else 0

    def growth(id: str) -> float:
        if id not in before:
            return usual * after.get(id, 0) - rooms[id].stored_bytes
        return audio.get(id, usual) * (after.get(id, 0) - before[id])

    return [
        it.name for it in map.machines if it.id in rooms and growth(it.id) > max(rooms[it.id].spare_bytes, 0)
    ]


def _piled_shares(layouts: Sequence[Layout]) -> dict[str, float]:
    """`_shares`, if the fragments of all these layouts are kept."""
    shares, seen = defaultdict[str, float](float), set[tuple[str, int, int, int]]()
    for layout in layouts:
        own, whole = _fragments(layout), _shares(layout)
        added, every = (Counter(id for id, *_ in it) for it in (own - seen, own))
        for id, count in added.items():
            shares[id] += whole[id] * count / every[id]
        seen |= own
    return shares


def _fragments(layout: Layout) -> set[tuple[str, int, int, int]]:
    """The machine, k, slot and number of each that audio has."""
    k = layout.fitting_k
    return {
        (id, k, slot, at * (k > 1)) for slot in range(SLOTS) for at, id in enumerate(layout.owners(slot, k))
    }


def _shares(layout: Layout) -> dict[str, float]:
    """The bytes that each machine holds for one byte of audio. Zones may have been parted since, so it goes by rows."""
    of_a_zone = len(layout.owners(0, layout.fitting_k)) / layout.fitting_k / layout.width
    return {id: of_a_zone * count / SLOTS for id, count in Counter(chain(*layout.rows())).items()}
