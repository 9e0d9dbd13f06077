"""Which machine is to have which fragment, for one object or for many. Nothing here does I/O."""

from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.map.record import LEAST_OWNERS, SLOTS, Layout, Map
from hedgerow.cluster.replicas.messages import Effect, Era
from hedgerow.cluster.replicas.names import Entries, Mask, are_long, ks_of, names_of, numbers_of, slots_of
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.storage.coding.fragments import WHOLE, Held
from hedgerow.storage.coding.pieces import choose_k
from hedgerow.storage.objects import epoch_of

Positions = NDArray[np.uint16]
Holdings: TypeAlias = Mapping[str, Collection[Held]]
"""The fragments that each machine that answered has, by its id."""


class Plan(NamedTuple):
    kept: dict[str, Held]
    is_final: bool
    """Whether it is all that the layout wants, so that any other fragment may then go."""

    def effect(self, id: str, held: Collection[Held]) -> Effect:
        """The effect on a machine's disk of giving it its fragment, if it has these."""
        if not self.is_final:
            return "adds"
        return "frees" if any(it != self.kept[id] and it.k <= self.kept[id].k for it in held) else "moves"


def fragment_at(position: int, k: int) -> Held:
    return Held(k, position) if k > 1 else WHOLE


def decoding(holdings: Holdings) -> list[int]:
    """Each k of which there are enough fragments, the least first."""
    ks = [k for k, _ in set[Held]().union(*holdings.values())]
    return sorted(k for k in set(ks) if ks.count(k) >= k)


def plan(map: Map, name: str, size_bytes: int, holdings: Holdings) -> Plan | None:
    """Who is to keep which fragment, or None if too few machines answer.

    If an owner is away, spares stand in, and then k is lowered, as in a put. A k that is already stored is preferred.
    """
    layout, slot = map.layout, slot_of(name)
    k = choose_k(size_bytes, layout.k, layout.f, layout.width)
    if holdings.keys() >= set(owners := layout.owners(slot, k)):
        return Plan({id: fragment_at(position, k) for position, id in enumerate(owners)}, True)
    present = [(position, id) for position, id in enumerate(layout.row(slot)) if id in holdings]
    if len(present) <= layout.f:
        return None
    least = choose_k(size_bytes, layout.k, layout.f, len(present))
    for k in *(each for each in decoding(holdings) if each > least), least:
        kept = {id: fragment_at(position, k) for position, id in present[: k + layout.f]}
        if has_moved(
            map, name, {id: {*held, kept[id]} if id in kept else held for id, held in holdings.items()}
        ):
            return Plan(kept, False)
    return None


def can_wait(map: Map, name: str, holdings: Holdings) -> bool:
    """Whether an owner is away, and the object needs nothing until it is back.

    To let a machine go is to drop what it holds, so what is to stay must then be read back.
    """
    owners = map.layout.owners(slot_of(name), max(decoding(holdings), default=1))
    is_left = any(held and id not in map.layout.machines for id, held in holdings.items())
    is_left |= any(it.f > map.layout.f for it in map.layouts)
    return not (is_left or holdings.keys() >= set(owners)) and has_moved(map, name, holdings)


def has_moved(map: Map, name: str, holdings: Holdings) -> bool:
    """Whether it is covered in the last layout. Only a zone's own number counts, since it would rebuild no other."""
    zones = map.zones()
    numbers = {zones[id]: number for number, id in enumerate(map.layout.row(slot_of(name)))}
    reports = {
        id: Report([it for it in held if it.k == 1 or it.number == numbers.get(zones[id])])
        for id, held in (_presumed(map, name, holdings) | dict(holdings)).items()
    }
    return coverage(map, epoch_of(name), reports).state == "covered"


def _presumed(map: Map, name: str, holdings: Holdings) -> dict[str, Collection[Held]]:
    """As many fragments as the machines that are away must have, or must make again before they count as whole.

    An object with one encoding was covered by it in some layout, so no more zones lack it than that has spares.
    A zone with a stand-in cannot be one of those that lack it.
    Without this, to replace one of several dead machines would recode every object.
    """
    slot, zones, ks = slot_of(name), map.zones(), {k for held in holdings.values() for k, _ in held}
    if len(ks) != 1 or not decoding(holdings) or not 1 < (k := min(ks)) <= map.layouts[0].k:
        return {}
    changed = {
        zones[id]
        for id in zones
        if any((id in it.machines) != (id in map.layout.machines) for it in map.layouts)
    }
    kept = set.intersection(*(set(enumerate(layout.row(slot))) for layout in map.layouts))
    known = changed | {zones[id] for id, held in holdings.items() if held}
    away = [(at, id) for at, id in sorted(kept) if id not in holdings and zones[id] not in known]
    spares = max(0, *(layout.width - k - layout.f for layout in map.layouts))
    return {id: [Held(k, at)] for at, id in away[spares:]}


# ------------------------------------------------------------------------------------------------------------
# What a map asks of each machine, for many entries at once.

NOWHERE = 0xFFFF


def era_of(map: Map) -> Era:
    return map.layouts[0].since, map.layout.since


@lru_cache(1024)
def positions(layout: Layout, *ids: str) -> Positions:
    """For each slot, where in its row one of these machines is. They must be of one zone."""
    found = np.full(SLOTS, NOWHERE, np.uint16)
    indexes = [index for index, id in enumerate(layout.machines) if id in ids]
    slots, places = np.nonzero(np.isin(layout.table(), indexes))
    found[slots] = places
    return found


def zone_positions(map: Map, layout: Layout, id: str) -> Positions:
    """For each slot, where in its row this machine's zone is. Any machine of a zone may stand in for the one in the
    row, with the same fragment."""
    zones = map.zones()
    team = [each for each in layout.machines if zones[each] == zones[id]] if id in layout.machines else []
    return positions(layout, *team)


def owners_of(entries: Entries, f: int) -> NDArray[np.intp]:
    """How many of the first positions own each, at the k that it has."""
    return np.asarray(np.maximum(ks_of(entries) + f, LEAST_OWNERS))


def are_owned(entries: Entries, at: Positions, f: int) -> Mask:
    """Whether a machine at these positions should have some fragment of each entry's object and k."""
    return at[slots_of(entries)] < owners_of(entries, f)


def are_numbered_for(entries: Entries, at: Positions) -> Mask:
    places = at[slots_of(entries)]
    return np.asarray(np.where(ks_of(entries) == 1, places != NOWHERE, numbers_of(entries) == places))


def have_the_usual_k(entries: Entries, layout: Layout) -> Mask:
    """Whether each entry has the k that a put would give it. A short last piece does not show that its k is too low,
    but the object's other fragments do."""
    ks, most = ks_of(entries), layout.fitting_k
    return np.asarray((ks == most) | ((ks < most) & ~are_long(entries)))


def are_in_place(sorted_entries: Entries, layout: Layout, id: str) -> Mask:
    """Whether each is what a put would give this machine, with all machines up."""
    at, names = positions(layout, id), names_of(sorted_entries)
    found = have_the_usual_k(sorted_entries, layout)
    found &= are_owned(sorted_entries, at, layout.f) & are_numbered_for(sorted_entries, at)
    found[:-1] &= names[:-1] != names[1:]
    return found
