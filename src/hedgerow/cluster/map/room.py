"""Whether the disks have room for a move."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from hedgerow.cluster.map.record import SLOTS, Layout, Map

_KEPT_FREE = 0.1
_ROUNDING = 1e-9


class Room(NamedTuple):
    stored_bytes: int
    free_bytes: int
    reserved_bytes: int = 0
    """With less than this free, the node counts as full."""
    disk: str = ""
    """A name for its disk, which is the same for nodes that share a file system."""

    @property
    def spare_bytes(self) -> int:
        """What a move may take. Other programs' files do not count towards the tenth that it leaves."""
        return int(
            self.free_bytes - max((self.stored_bytes + self.free_bytes) * _KEPT_FREE, self.reserved_bytes)
        )


def overfilled(
    map: Map, rooms: Mapping[str, Room], intact: Collection[str], away: Collection[str] = ()
) -> list[str]:
    """The names of the machines to which the last layout would give too much. The `intact` have lost no objects.

    While a machine is `away` the move drops next to nothing, so the others' new fragments must fit beside the old.
    A change is to blame only where it adds, but there it needs room for what earlier moves have yet to bring.
    """
    *earlier, after = (_shares(it) for it in map.layouts)
    audio = _audio_bytes(earlier, {id: it.stored_bytes for id, it in rooms.items() if id in intact})
    if away:
        earlier, after = [_piled_shares(map.layouts[:-1])], _piled_shares(map.layouts)

    def growth(id: str) -> float:
        most = audio * max(it.get(id, 0) for it in earlier)
        return audio * after.get(id, 0) - min(rooms[id].stored_bytes, most)

    def adds(ids: Iterable[str]) -> bool:
        return sum(after.get(id, 0) - earlier[-1].get(id, 0) for id in ids) > _ROUNDING

    def overfills(id: str) -> bool:
        sharing = [each for each, it in rooms.items() if each == id or it.disk == rooms[id].disk != ""]
        room = rooms[id]._replace(stored_bytes=sum(rooms[each].stored_bytes for each in sharing))
        return (
            adds([id]) and adds(sharing) and sum(growth(each) for each in sharing) > max(room.spare_bytes, 0)
        )

    return [it.name for it in map.machines if it.id in rooms and it.id not in away and overfills(it.id)]


def _audio_bytes(layouts: Sequence[Mapping[str, float]], stored: Mapping[str, int]) -> float:
    """The most that the store can have, if these machines hold so much. Each object lies as one of the layouts says.

    Those that are in one layout and not in another show how much can lie as the first says.
    """

    def cost(shares: Mapping[str, float], ids: Iterable[str] = stored) -> float:
        return sum(shares.get(id, 0) for id in ids)

    audio, left = 0.0, float(sum(stored.values()))
    cheapest_first = sorted(filter(cost, layouts), key=cost)
    for shares in cheapest_first:
        groups = (
            stored.keys() & shares.keys() - it.keys() for it in layouts if shares is not cheapest_first[-1]
        )
        limits = (sum(stored[id] for id in ids) / cost(shares, ids) for ids in groups if ids)
        part = min([left / cost(shares), *limits])
        audio, left = audio + part, left - part * cost(shares)
    return audio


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
    """The machine, k, slot and number of each fragment that a large object can have in this layout."""
    k = layout.fitting_k
    return {
        (id, k, slot, at * (k > 1)) for slot in range(SLOTS) for at, id in enumerate(layout.owners(slot, k))
    }


def _shares(layout: Layout) -> dict[str, float]:
    """The bytes that each machine holds for one byte of audio. Zones may have been parted since, so it goes by rows."""
    of_a_zone = len(layout.owners(0, layout.fitting_k)) / layout.fitting_k / layout.width
    return {id: of_a_zone * count / SLOTS for id, count in Counter(chain(*layout.rows())).items()}
