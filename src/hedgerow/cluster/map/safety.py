"""Whether a change of the machines is safe. Every command asks here, and so do the steward and `status`."""

from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

from hedgerow.cluster.map.record import SLOTS, Layout, Map
from hedgerow.storage.coding import isal

# ------------------------------------------------------------------------------------------------------------
# Whether the disks have room for a move.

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


# ------------------------------------------------------------------------------------------------------------
# Whether a change of the machines is safe. Every command asks here, and so do the steward and `status`.


class Condition(NamedTuple):
    """The state of one machine. The default is that of a silent one."""

    holds: bool = False
    """Whether its objects can be read, and it has lost none as far as it knows."""
    works: bool = False
    """Whether it can take puts, given room, and vote."""
    room: Room | None = None
    can_code: bool = True


def objection(before: Map, after: Map, conditions: Mapping[str, Condition]) -> str | None:
    """Why the move that ends in `after` must not begin. A machine with no condition is new, and taken to be well."""

    def names(ids: Container[str]) -> str:
        return ", ".join(it.name for it in before.machines if it.id in ids)

    known = {id: it for id, it in conditions.items() if (own := after.machine(id)) and own.state != "joining"}
    empty = {id for id in known.keys() & before.zones().keys() if not known[id].holds}
    failed = {id for id, it in known.items() if not it.works}
    leaving = set[str]().union(*(it.machines for it in before.layouts)).difference(after.layout.machines)
    if leaving and any(len(_zones(after, it, empty)) > it.f for it in before.layouts):
        silent, emptied = empty & failed, empty - failed
        if not silent:
            return (
                f"{names(emptied)} must first rebuild what was lost. Wait until `hedgerow status` shows that"
            )
        since = f", since {names(emptied)} lost objects" * bool(emptied)
        return (
            f"{names(silent)} may have the only copies of some data{since}. "
            "Start them first, with empty folders if theirs are lost"
        )
    voters = after.wanted_voters()
    working = _zones(after, after.layout, set(after.layout.machines) - failed)
    if (
        len(failed.intersection(voters)) > spare_voters(len(voters))
        or spare_takers(after.layout, len(working)) < 0
    ):
        return f"too few running machines would be left for a quorum. Start or retire {names(failed)} first"
    if after.layouts == before.layouts:
        return None
    unable = {id for id, it in known.items() if not it.can_code}
    if unable - leaving and after.layout.k > 1:
        return f"{names(unable)} cannot code objects, since {isal.ADVICE}"
    rooms = {id: it.room for id, it in known.items() if it.room}
    away = failed.intersection(after.layout.machines)
    if full := overfilled(after, rooms, intact := rooms.keys() - empty):
        return f"there is no room for the data on {', '.join(full)}. Add machines, or use larger disks"
    if away and (full := overfilled(after, rooms, intact, away)):
        return (
            f"there is no room for the data on {', '.join(full)}, since old fragments stay while a machine is down. "
            f"Start or replace {names(away)} first"
        )
    return None


def spare_voters(count: int) -> int:
    """How many of so many can fail, and leave a quorum."""
    return (count - 1) // 2


def spare_takers(layout: Layout, zones: int) -> int:
    """How many of so many zones can fail, and leave enough for a put."""
    return zones - layout.f - 1


def _zones(map: Map, layout: Layout, ids: Container[str]) -> set[str]:
    zones = map.zones()
    return {zones[id] for id in layout.machines if id in ids}
