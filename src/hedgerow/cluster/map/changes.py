"""Each way in which one map follows another. Only an operator's `reshaped` can lower f."""

import itertools
import random
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import reduce
from typing import Any

from msgspec.structs import replace

from hedgerow.api.release import VERSIONS
from hedgerow.cluster.map.record import Layout, Loss, Machine, Map, Share, State
from hedgerow.cluster.settings.config import ROLES, are_former_defaults
from hedgerow.errors import InvalidInput

REPLACED = "+replaced"
"""Ends the name of a machine whose successor has its old one."""
_MOST_COST = 2.15
"""A change of machines keeps the old k while the fragments take at most so many times an object's size, since a new k
moves everything. With padding, that stays under 2.2."""


class WeakerPromise(InvalidInput):
    """The change needs an operator's consent."""


def coded_from_the_start(first: Map) -> Map:
    """The first map, with the code that suits its machines. The cluster has no objects yet, and so nothing to move."""
    if is_in_shape(first) or len(first.layouts) > 1:
        return first
    moving = reshaped(first)
    return replace(moving, version=first.version, layouts=(replace(moving.layout, since=1),))


def is_in_shape(map: Map) -> bool:
    """False if `reshaped` would part zones or change the code, as it may for a cluster of 0.6.0."""
    f, k = _code(map, machines := _parted(map, map.machines))
    # Two machines would double their disk, and still survive nothing.
    return not f or (machines, f, k) == (map.machines, map.layout.f, map.layout.k)


def needs_codec(map: Map) -> bool:
    """Whether it has fragments, or will have with no change of machines."""
    return (
        bool(map.layouts)
        and max(_code(map, _parted(map, map.machines))[1], *(it.k for it in map.layouts)) > 1
    )


def without_default_zones(map: Map) -> Map:
    """The same version, but undeclared if an upgrade by 0.7.0 took its zones for a choice. They are then parted."""
    founders = [it.zone for it in map.machines if it.storage and "+" not in it.id]
    are_own = any(it.is_for_journal or it.zone not in founders for it in map.machines)
    is_mistaken = are_former_defaults(founders) and not are_own
    return replace(map, zones_are_declared=False) if is_mistaken else map


def invited(map: Map, new: Sequence[Machine]) -> Map:
    """Record machines that may not run yet. Puts would wait for them, if they were given a share now."""
    reshaped(map, new)  # So that they are refused now, if ever.
    return _next(map, machines=_with_machines(map, [replace(it, state="joining") for it in new], {}))


def succeeded(map: Map, id: str, new: Machine) -> Map:
    """`invited`, for a machine that is to replace another. It takes that one's name at once, and may have its
    address."""
    if (old := _machine(map, id)).state == "joining" and old.succeeds:
        map = _uninvited(map, old)
        old = _machine(map, old.succeeds)
    new = replace(replaced(map, old.id, new).machines[-1], name=old.name, state="joining")
    return _next(map, machines=(*_with_machine(map, replace(old, name=old.id + REPLACED)).machines, new))


def admitted(map: Map, ids: Collection[str]) -> Map:
    """Begin the move that gives joining machines their share. A successor comes alone."""
    joining = [replace(it, state="active") for it in map.machines if it.id in ids]
    map = replace(map, machines=tuple(it for it in map.machines if it.id not in ids))
    if (old := map.machine(joining[0].succeeds)) and old.stays:
        return replaced(map, old.id, *joining)
    return reshaped(map, [it if map.zones_are_declared else replace(it, zone="") for it in joining])


def admissions(map: Map) -> Iterator[tuple[list[Machine], Map]]:
    """Each group of joining machines that is admitted at once, and the map that admits it."""
    joining = [it for it in map.machines if it.state == "joining"]
    for group in filter(
        None, ([it for it in joining if not it.succeeds], *([it] for it in joining if it.succeeds))
    ):
        with suppress(InvalidInput):  # Too many others have died since they were recorded.
            yield group, admitted(map, [it.id for it in group])


def _uninvited(map: Map, joining: Machine) -> Map:
    if old := map.machine(joining.succeeds):
        map = _with_machine(map, replace(old, name=joining.name))
    return _with_machine(map, replace(joining, state="retired"))


def reshaped(
    map: Map, add: Sequence[Machine] = (), retire: Collection[str] = (), *, may_lower_f: bool = False
) -> Map:
    """Begin a move to the f and k that suit the machines. With none named, it codes a store of whole copies."""
    if any(bool(it.zone) != map.zones_are_declared for it in add):
        raise InvalidInput("a new machine must name a zone if the others do, and only then")
    leaving = [_machine(map, id) for id in retire]
    joining = [it for it in leaving if it.state == "joining"]
    map = reduce(_uninvited, joining, map)
    if joining and joining == leaving and not add:
        return _next(map)
    machines = _with_machines(map, add, {it.id: "retiring" for it in leaving if it not in joining})
    f, k = _code(map, machines := _parted(map, machines))
    moving = _moving(map, machines, f, k)
    if f < map.layout.f and not may_lower_f:
        raise WeakerPromise(f"the cluster would survive {f} failure{'s' * (f != 1)}, and not {map.layout.f}")
    return moving


def dismissed(map: Map, ids: Collection[str], silent: Collection[str], *, may_lower_f: bool) -> Map:
    """Retire those that still stay. The `silent` are given up in the same version, or the move might end first."""
    staying = [it.id for it in map.machines if it.id in ids and it.stays]
    new = reshaped(map, retire=staying, may_lower_f=may_lower_f) if staying else map
    new = given_up(new, [it.id for it in new.machines if it.id in silent and it.state == "retiring"])
    return map if new is map else replace(new, version=map.version + 1)


def _parted(map: Map, machines: tuple[Machine, ...]) -> tuple[Machine, ...]:
    """Unless zones are declared, each machine gets its own. A voter is the one that keeps the name."""
    if map.zones_are_declared:
        return machines
    used = {it.zone for it in machines}
    unused = (zone for number in itertools.count(1) if (zone := f"zone{number}") not in used)
    zones: dict[str, str] = {}
    for it in sorted(machines, key=lambda it: it.id not in map.voters):
        if it.storage and it.state in ("active", "dead"):
            zones[it.id] = it.zone if it.zone and it.zone not in zones.values() else next(unused)
    return tuple(replace(it, zone=zones.get(it.id, it.zone)) for it in machines)


def _code(map: Map, machines: tuple[Machine, ...]) -> tuple[int, int]:
    """The f and the k that suit these machines."""
    count = len({it.zone for it in machines if it.storage and it.state in ("active", "dead")})
    f, k = max(count - 1, 0) // 2, map.layout.k
    is_kept = f > 1 and k + f < count and (k + f) / k <= _MOST_COST
    return f, k if is_kept else max(f, 1)


def replaced(map: Map, id: str, new: Machine) -> Map:
    """Begin a move in which the new machine takes the old one's zone and positions. It may take its name too."""
    if (old := _machine(map, id)).state not in ("active", "dead"):
        raise InvalidInput(f"{old.name} is {old.state}, and has no place that another could take")
    name = id + REPLACED if old.name == new.name else old.name
    map = _with_machine(map, replace(old, name=name, is_given_up=True))
    new = replace(new, zone=old.zone, storage=old.storage, succeeds=id, is_for_journal=old.is_for_journal)
    machines = _with_machines(map, [new], {id: "retiring"})
    if id not in map.layout.machines:
        return _moving(map, machines, map.layout.f, map.layout.k)
    ids = tuple(new.id if each == id else each for each in map.layout.machines)
    return _with_layout(map, machines, replace(map.layout, since=map.version + 1, machines=ids))


def given_up(map: Map, ids: Collection[str]) -> Map:
    """Wait no more for these retiring machines. Only an operator can tell one that is dead from one that is cut off."""
    return _noting(map, ids, is_given_up=True)


def moved(map: Map, id: str, host: str, port: int) -> Map:
    """Note that a machine, with its disk, is now at this address."""
    there = _with_machine(map, replace(_machine(map, id), host=host, port=port))
    return map if there == map else _next(there)


def finalized(map: Map) -> Map:
    """Raise the cluster's version to this release's, which bars the release before."""
    return map if map.has(VERSIONS[-1]) else _next(map, finalized=VERSIONS[-1])


def marked(map: Map, id: str, *, is_dead: bool) -> Map:
    """Begin a move that does without a machine, or takes it back. While rows are short, puts have fewer pieces."""
    if (old := _machine(map, id)).state not in ("active", "dead"):
        raise InvalidInput(f"{old.name} is {old.state}")
    map = _with_machine(map, replace(old, is_excused=False))
    return _moving(
        map, _with_machines(map, (), {id: "dead" if is_dead else "active"}), map.layout.f, map.layout.k
    )


def excused(map: Map, ids: Collection[str]) -> Map:
    return _noting(map, ids, is_excused=True)


def returned(map: Map, id: str) -> Map:
    """Take back a machine that was away. That begins a move, unless it has kept its share and nobody has passed it
    over."""
    if (old := _machine(map, id)).state == "dead" or old.may_have_last_copies:
        return marked(map, id, is_dead=False)
    return _noting(map, [id], is_excused=False)


def passed_over(map: Map, ids: Collection[str]) -> Map:
    """Note that these machines may have last copies, before a keeper goes on without them. It may do so only for those
    that are away, or retiring."""
    absent = {it.id for it in map.machines if it.id in ids and (it.is_away or it.state == "retiring")}
    return _noting(map, absent, may_have_last_copies=True)


def with_voters(map: Map, voters: Collection[str], term: int = 0) -> Map:
    """Note the journal's voters. Its leader does this once they are in force."""
    return _next(map, voters=tuple(sorted(voters)), voters_term=term)


def with_index(map: Map, index: Sequence[Share], next_index: Sequence[Share] = ()) -> Map:
    return _next(map, index=tuple(index), next_index=tuple(next_index))


def renewed(map: Map) -> Map:
    """Only the version changes, so that movers look again at what they have counted on."""
    return _next(map)


def advanced(map: Map, watermark: int) -> Map:
    """Raise the watermark, once no put for an older layout can land below it. The mover drops old fragments only after
    this is stored."""
    if len(map.layouts) == 1 or watermark <= map.watermark:
        raise InvalidInput("the watermark only rises, and only during a move")
    return _next(map, watermark=watermark)


def finished(map: Map) -> Map:
    """End a move, once the mover has `advanced` past every epoch that had a put for an older layout."""
    leaving = {it.id for it in map.machines if it.state == "retiring"}
    if needed := {id for id in leaving if id in map.voters or map.index_shares(id)}:
        raise InvalidInput(f"{_machine(map, min(needed)).name} still votes, or holds the index")
    if len({_machine(map, id).zone for id in map.voters}) <= 2 * map.layout.f:
        raise InvalidInput(f"too few zones vote for the journal to survive {map.layout.f} failures")
    machines = _with_machines(map, (), dict.fromkeys(leaving, "retired"))
    machines = tuple(it if it.is_away else replace(it, may_have_last_copies=False) for it in machines)
    return _next(map, machines=machines, layouts=(map.layout,), watermark=0)


def forfeited(map: Map, loss: Loss) -> Map:
    """`finished`, for an operator who accepts a loss. A new copy of the index may be waiting for what is lost."""
    staying = [it.id for it in map.machines if it.stays]

    def without_leavers(share: Share) -> Share:
        choices = share.holders, map.index_holders(share.slots), map.layout.machines[:1]
        return Share(
            share.slots, next(filter(None, (tuple(id for id in ids if id in staying) for ids in choices)))
        )

    index = tuple(without_leavers(it) for it in map.index)
    return finished(replace(map, index=index, next_index=(), forfeited=loss))


def _machine(map: Map, id: str) -> Machine:
    for machine in map.machines:
        if machine.id == id and machine.state != "retired":
            return machine
    raise InvalidInput(f"the cluster has no machine {id}")


def _noting(map: Map, ids: Collection[str], **fields: bool) -> Map:
    machines = tuple(replace(it, **fields) if it.id in ids else it for it in map.machines)
    return map if machines == map.machines else _next(map, machines=machines)


def _with_machine(map: Map, changed: Machine) -> Map:
    return replace(map, machines=tuple(changed if it.id == changed.id else it for it in map.machines))


def _with_machines(map: Map, add: Sequence[Machine], states: Mapping[str, State]) -> tuple[Machine, ...]:
    changed = {id: replace(_machine(map, id), state=state) for id, state in states.items()}
    machines = [changed.get(it.id, it) for it in map.machines]
    for new in add:
        if any(it.id == new.id for it in machines):
            raise InvalidInput(f"the id of {new.name} has been used: a machine joins with an empty folder")
        for it in machines:
            is_there = it.stays and it.host == new.host and abs(it.port - new.port) < len(ROLES)
            if is_there or (it.state != "retired" and it.name == new.name):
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


# ------------------------------------------------------------------------------------------------------------
# New rows from old ones, with few cells changed.
#
# The order of a row's zones stays a fair shuffle, and a zone's machines share each position evenly. So disks are even
# whatever k is, as far as zones are of one size.


def rearranged(
    rows: Sequence[Sequence[str]], zones: Mapping[str, str], takers: Sequence[str], draw: random.Random
) -> list[list[str]]:
    """Rows of the `takers` alone. `zones` is by id, and also has the machines that leave."""
    teams = defaultdict[str, list[str]](list)
    for id in takers:
        teams[zones[id]].append(id)
    found = [_with_zones(row, zones, teams, draw) for row in rows]
    loads = Counter[str]()
    for position in range(len(teams)):
        cells = defaultdict[str, list[list[str]]](list)
        for row in found:
            cells[zones[row[position]]].append(row)
        for zone, held in cells.items():
            _share(held, position, teams[zone], loads, draw)
    return found


def _with_zones(
    old: Sequence[str], zones: Mapping[str, str], teams: Mapping[str, list[str]], draw: random.Random
) -> list[str]:
    """A zone that leaves gives its position to one that comes, or else to the last.

    Any other that comes takes a position at random, and whoever had that goes to the end.
    """
    row, present = list(old), {zones[id] for id in old}
    coming = [team[0] for zone, team in teams.items() if zone not in present]
    draw.shuffle(coming)
    for position in reversed(range(len(row))):
        if zones[row[position]] not in teams:
            if coming:
                row[position] = coming.pop()
            else:
                row[position] = row[-1]
                row.pop()
    for id in coming:
        row.append(id)
        position = draw.randrange(len(row))
        row[position], row[-1] = id, row[position]
    return row


def _share(
    rows: list[list[str]], position: int, team: list[str], loads: Counter[str], draw: random.Random
) -> None:
    """Divide these rows' cells among a zone's machines. The odd ones go to those with the least `loads` so far."""
    draw.shuffle(rows)
    held = Counter(row[position] for row in rows)
    each, odd = divmod(len(rows), len(team))
    neediest = sorted(team, key=lambda id: (loads[id], -held[id]))
    room = Counter({id: each + (rank < odd) for rank, id in enumerate(neediest)})
    loads.update(room)
    surplus = []
    for row in rows:
        if room[row[position]]:
            room[row[position]] -= 1
        else:
            surplus.append(row)
    for row, id in zip(surplus, room.elements(), strict=True):
        row[position] = id
