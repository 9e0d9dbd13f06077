"""Which machine is to have which fragment of one object, given those that answer. Nothing here does I/O."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, TypeAlias

from hedgerow.cluster.map.coverage import Report, coverage
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.keys import WHOLE, Held
from hedgerow.storage.coding.pieces import choose_k
from hedgerow.storage.objects import epoch_of

Holdings: TypeAlias = Mapping[str, Collection[Held]]
"""By id, for each machine that answered."""


class Plan(NamedTuple):
    kept: dict[str, Held]
    is_final: bool
    """Whether it is all that the layout wants, so that any other fragment may then go."""


def fragment_at(position: int, k: int) -> Held:
    return Held(k, position) if k > 1 else WHOLE


def decoding(holdings: Holdings) -> list[int]:
    """Each k of which there are enough fragments, the least first."""
    ks = [k for k, _ in set[Held]().union(*holdings.values())]
    return sorted(k for k in set(ks) if ks.count(k) >= k)


def plan(map: Map, name: str, size_bytes: int, holdings: Holdings) -> Plan:
    """If an owner is away, spares stand in, and then k gives way, as in a put. A k that is stored comes first."""
    layout, slot = map.layout, slot_of(name)
    k = choose_k(size_bytes, layout.k, layout.f, layout.width)
    if holdings.keys() >= set(owners := layout.owners(slot, k)):
        return Plan({id: fragment_at(position, k) for position, id in enumerate(owners)}, True)
    present = [(position, id) for position, id in enumerate(layout.row(slot)) if id in holdings]
    least = choose_k(size_bytes, layout.k, layout.f, len(present))
    for k in *(each for each in decoding(holdings) if each > least), least:
        kept = {id: fragment_at(position, k) for position, id in present[: k + layout.f]}
        if has_moved(
            map, name, {id: {*held, kept[id]} if id in kept else held for id, held in holdings.items()}
        ):
            return Plan(kept, False)
    raise Unavailable(f"too few machines answer to move {name}")


def can_wait(map: Map, name: str, holdings: Holdings) -> bool:
    """Whether an owner is away, and the object needs nothing until it is back.

    To let a machine go is to drop what it holds, so what is to stay must then be read back.
    """
    owners = map.layout.owners(slot_of(name), max(decoding(holdings), default=1))
    is_left = any(held and id not in map.layout.machines for id, held in holdings.items())
    return not (is_left or holdings.keys() >= set(owners)) and has_moved(map, name, holdings)


def has_moved(map: Map, name: str, holdings: Holdings) -> bool:
    """Whether it is covered in the last layout.

    A machine that is away counts if every layout gives it the same fragment, and the object has no other encoding.
    The move then leaves the object no worse than it was, and need not recode all because others are dead too.
    """
    slot, reports = slot_of(name), {id: Report(held) for id, held in holdings.items()}
    ks = {k for held in holdings.values() for k, _ in held}
    if len(ks) == 1 and decoding(holdings) and 1 < (k := min(ks)) <= map.layouts[0].k:
        owners = (set(enumerate(layout.owners(slot, k))) for layout in map.layouts)
        for position, id in set.intersection(*owners):
            reports.setdefault(id, Report([Held(k, position)]))
    return coverage(map, epoch_of(name), reports).state == "covered"
