"""Who is to hold the index: three copies of each share, in distinct zones. See `journal/index-shares.md`."""

from collections import Counter
from collections.abc import Callable, Collection, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeAlias

from hedgerow.cluster.map.record import Machine, Map, Share

Shares: TypeAlias = tuple[Share, ...]

COPIES = 3
INDEX_SLOTS = 32
_USUAL_SHARES = 5
"""The index has more shares than this only where memory is short, since every write calls all holders."""


class Fitness(NamedTuple):
    marked: Collection[str] = ()
    """The ids of the machines whose cluster files ask for the index."""
    absent: Collection[str] = ()
    unsteady: Collection[str] = ()
    """The machines that are absent, or lately were."""
    is_cramped: bool = False
    """Whether a share has outgrown its part of a holder's memory."""


def planned(map: Map, fitness: Fitness) -> Shares:
    """The shares as they should be. Holders stay, unless they are unsteady or another machine is clearly better."""
    fit = [it for it in map.machines if it.state == "active" and (it.storage or it.id in fitness.marked)]
    fit.sort(key=lambda it: it.id in map.voters)
    zones = {it.id: it.zone for it in fit if it.id not in fitness.absent}
    steady = [id for id in zones if id not in fitness.unsteady]
    # A new division takes longer than one copy does, so it waits until every holder is well.
    is_ailing = any(id in fitness.unsteady for share in map.index for id in share.holders)
    count = len(map.index) if is_ailing else _count(map, fit, fitness)
    plan: dict[int, list[str]] = {slots: [] for slots in divided(count)}
    loads = Counter[str]()

    def give(slots: int, id: str) -> None:
        plan[slots].append(id)
        loads[id] += 1

    def free(slots: int, ids: Collection[str]) -> list[str]:
        taken = {zones[id] for id in plan[slots]}
        return [id for id in ids if zones[id] not in taken and len(taken) < COPIES]

    def cost(id: str) -> tuple[bool, bool, int]:
        return id in fitness.unsteady, id not in fitness.marked, loads[id]

    def best(slots: int) -> str | None:
        has = Counter[str]()
        for share in (*map.index, *map.next_index):
            has |= Counter(dict.fromkeys(share.holders, (share.slots & slots).bit_count()))
        return min(free(slots, zones), key=lambda id: (cost(id), -has[id]), default=None)

    for slots in plan:
        for id in map.index_holders(slots):
            if id in steady and free(slots, [id]):
                give(slots, id)
    for slots in [*plan] * COPIES:
        if new := best(slots):
            give(slots, new)
    for slots, holders in plan.items():
        for old in holders[::-1]:
            holders.remove(old)
            loads[old] -= 1
            give(slots, min(old, best(slots) or old, key=cost))
    return tuple(Share(slots, tuple(holders[::-1])) for slots, holders in plan.items())


def stepped(map: Map, fitness: Fitness, is_whole: Callable[[str, int], bool]) -> tuple[Shares, Shares]:
    """The next `index` and `next_index`. Nobody loses a share until all who are to hold its slots have them whole.

    An unsteady holder keeps its place beside its stand-in, so that it copies nothing after a reboot.
    Where all holders are absent, the new ones join at once, since they can answer from the stored runs.
    """
    plan = planned(map, fitness)
    ready = [it for it in plan if it.holders and all(is_whole(id, it.slots) for id in it.holders)]
    if [it.slots for it in plan] != [it.slots for it in map.index]:
        return (plan, ()) if len(ready) == len(plan) else (map.index, plan)
    awaited = {it.id for it in map.machines if it.state == "active" and it.id in fitness.unsteady}
    index, coming = [], []
    for old, new in zip(map.index, plan, strict=True):
        holders = [id for id in old.holders if new not in ready or id in new.holders or id in awaited]
        is_lost = all(id in fitness.absent for id in old.holders)
        holders += [id for id in new.holders if id not in holders and (is_lost or is_whole(id, new.slots))]
        index.append(Share(new.slots, tuple(holders)))
        if learners := tuple(id for id in new.holders if id not in holders):
            coming.append(Share(new.slots, learners))
    return tuple(index), tuple(coming)


def divided(count: int) -> list[int]:
    """Even stretches of the slots. A stretch of a segment's claims is one read."""
    edges = (INDEX_SLOTS * at // count for at in range(count + 1))
    return [(1 << stop) - (1 << start) for start, stop in pairwise(edges)]


def _count(map: Map, fit: Sequence[Machine], fitness: Fitness) -> int:
    if zones := Counter(it.zone for it in fit if it.id in fitness.marked):
        return min(max(zones.total() // COPIES, *zones.values()), INDEX_SLOTS)
    wanted = max(_USUAL_SHARES, len(map.index) * (2 if fitness.is_cramped else 1), len(map.next_index))
    return min(wanted, len(fit) // min(len({it.zone for it in fit}), COPIES), INDEX_SLOTS)
