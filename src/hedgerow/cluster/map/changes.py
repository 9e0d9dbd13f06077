"""Each way in which one map follows another. Only an operator's `reshaped` can lower f."""

import random
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from hedgerow.cluster.map.record import Layout, Machine, Map, State
from hedgerow.cluster.map.rows import rearranged
from hedgerow.errors import InvalidInput

_MOST_COST = 2.15
"""Times an object's size. A new k moves everything, so the old is kept up to this. Padding must fit under 2.2."""


def reshaped(
    map: Map, add: Sequence[Machine] = (), retire: Collection[str] = (), *, may_lower_f: bool = False
) -> Map:
    """Begin a move to the f and k that suit the machines. With none named, it codes a store of whole copies."""
    if any(bool(it.zone) != map.zones_are_declared for it in add):
        raise InvalidInput("a new machine must name a zone if the others do, and only then")
    machines = _with_machines(map, add, dict.fromkeys(retire, "retiring"))
    if not map.zones_are_declared:
        machines = tuple(replace(it, zone=it.id) for it in machines)
    count = len({it.zone for it in machines if it.storage and it.state in ("active", "dead")})
    f, k = max(count - 1, 0) // 2, map.layout.k
    if f < map.layout.f and not may_lower_f:
        raise InvalidInput(f"the cluster would survive {f} failures, and not {map.layout.f}")
    is_kept = k + f < count and (k + f) / k <= _MOST_COST
    return _moving(map, machines, f, k if is_kept else max(f, 1))


def replaced(map: Map, id: str, new: Machine) -> Map:
    """Begin a move in which the new machine takes the old one's zone and positions."""
    old = _machine(map, id)
    machines = _with_machines(map, [replace(new, zone=old.zone, storage=old.storage)], {id: "retiring"})
    if id not in map.layout.machines:
        return _moving(map, machines, map.layout.f, map.layout.k)
    ids = tuple(new.id if each == id else each for each in map.layout.machines)
    return _with_layout(map, machines, replace(map.layout, since=map.version + 1, machines=ids))


def marked(map: Map, id: str, *, is_dead: bool) -> Map:
    """Begin a move that does without a machine, or takes it back. While rows are short, puts have fewer pieces."""
    if (old := _machine(map, id)).state == "retiring":
        raise InvalidInput(f"{old.name} is retiring")
    return _moving(
        map, _with_machines(map, (), {id: "dead" if is_dead else "active"}), map.layout.f, map.layout.k
    )


def with_voters(map: Map, voters: Collection[str]) -> Map:
    """One at a time, so that any majority of the old voters meets any of the new."""
    if len(set(voters) ^ set(map.voters)) != 1 or not voters:
        raise InvalidInput("voters change one at a time, and one must stay")
    return _next(map, voters=tuple(sorted({_machine(map, id).id for id in voters})))


def with_index(map: Map, copies: Sequence[Sequence[str]]) -> Map:
    return _next(map, index=tuple(tuple(_machine(map, id).id for id in copy) for copy in copies))


def advanced(map: Map, watermark: int) -> Map:
    """For the mover, once no put for an older layout can land. It drops old fragments only after this is stored."""
    if len(map.layouts) == 1 or watermark <= map.watermark:
        raise InvalidInput("the watermark only rises, and only during a move")
    return _next(map, watermark=watermark)


def finished(map: Map) -> Map:
    """For the mover, once it has `advanced` past every epoch that had a put for an older layout."""
    leaving = {it.id for it in map.machines if it.state == "retiring"}
    if needed := leaving & set(map.voters).union(*map.index):
        raise InvalidInput(f"{_machine(map, min(needed)).name} still votes, or holds the index")
    if len({_machine(map, id).zone for id in map.voters}) <= 2 * map.layout.f:
        raise InvalidInput(f"too few zones vote for the journal to survive {map.layout.f} failures")
    machines = _with_machines(map, (), dict.fromkeys(leaving, "retired"))
    return _next(map, machines=machines, layouts=(map.layout,), watermark=0)


def _machine(map: Map, id: str) -> Machine:
    for machine in map.machines:
        if machine.id == id and machine.state != "retired":
            return machine
    raise InvalidInput(f"the cluster has no machine {id}")


def _with_machines(map: Map, add: Sequence[Machine], states: Mapping[str, State]) -> tuple[Machine, ...]:
    changed = {id: replace(_machine(map, id), state=state) for id, state in states.items()}
    machines = [changed.get(it.id, it) for it in map.machines]
    for new in add:
        if any(it.id == new.id for it in machines):
            raise InvalidInput(f"the id of {new.name} has been used: a machine joins with an empty folder")
        for it in machines:
            if it.state in ("active", "dead") and (
                it.name == new.name or (it.host, it.port) == (new.host, new.port)
            ):
                raise InvalidInput(f"{new.name} has the name or the address of {it.name}")
        machines.append(new)
    return tuple(machines)


def _moving(map: Map, machines: tuple[Machine, ...], f: int, k: int) -> Map:
    zones = {it.id: it.zone for it in machines}
    takers = [it.id for it in machines if it.storage and it.state == "active"]
    if (count := len({zones[id] for id in takers})) <= f:
        raise InvalidInput(f"an object must reach {f + 1} zones, and {count} would be left to take it")
    rows = rearranged(map.layout.rows(), zones, takers, random.Random(map.version))
    return _with_layout(map, machines, Layout.of(map.version + 1, f, k, takers, rows))


def _with_layout(map: Map, machines: tuple[Machine, ...], layout: Layout) -> Map:
    return _next(map, machines=machines, layouts=(*map.layouts, layout), watermark=0)


def _next(map: Map, **fields: Any) -> Map:
    return replace(map, version=map.version + 1, **fields)
