"""Whether a change of the machines is safe. Every command asks here, and so do the steward and `status`."""

from collections.abc import Container, Mapping
from typing import NamedTuple

from hedgerow.cluster.map.record import Layout, Map
from hedgerow.cluster.map.room import Room, overfilled
from hedgerow.storage.coding import isal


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
