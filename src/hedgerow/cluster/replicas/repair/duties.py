"""What a map asks of each machine, for many entries at once."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from hedgerow.cluster.map.record import LEAST_OWNERS, SLOTS, Layout, Map
from hedgerow.cluster.replicas.messages import Era
from hedgerow.cluster.replicas.names import Entries, Mask, are_long, ks_of, names_of, numbers_of, slots_of

Positions = NDArray[np.uint16]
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
