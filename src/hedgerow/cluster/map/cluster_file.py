"""The map and the cluster file: the first map that a file gives, and the machine that each entry stands for."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hedgerow.cluster.map.record import SLOTS, Layout, Machine, Map, State
from hedgerow.cluster.map.shares import Fitness, planned
from hedgerow.cluster.settings.config import Cluster, Node, copies_in

# ------------------------------------------------------------------------------------------------------------
# The map of a cluster that has had only its file. Every node makes the same one.
#
# It has each object where 0.6.0 put it: rendezvous hashing gives a slot to one machine of each zone, and ranks the
# zones if there are more of them than copies.


def first_map(cluster: Cluster) -> Map:
    zones = cluster.zones()
    teams = {zone: [it.id for it in nodes if not it.retire] for zone, nodes in zones.items()}
    rows, storage = [_row(slot, teams) for slot in range(SLOTS)], [it for it in cluster.nodes if it.storage]
    layout = Layout.of(1, len(zones) // 2, 1, (it.id for it in storage), rows)
    staying = Layout.of(1, layout.f, 1, (it.id for it in storage if not it.retire), rows)
    first = Map(
        version=1,
        machines=tuple(map(machine_of, cluster.nodes)),
        zones_are_declared=cluster.zones_are_declared,
        voters=tuple(node.id for node in cluster.members()),
        index=(),
        layouts=(layout,) if layout == staying else (replace(layout, since=0), staying),
    )
    return replace(first, index=planned(first, Fitness({it.id for it in cluster.nodes if it.index})))


def machine_of(node: Node) -> Machine:
    address = node.host, node.ports["front"]
    state: State = "retiring" if node.retire else "active"
    is_apart = node.refs and not node.storage
    return Machine(node.id, node.name, *address, node.zone, node.storage, state, is_for_journal=is_apart)


def _row(slot: int, teams: dict[str, list[str]]) -> list[str]:
    copies = copies_in(teams)
    row = [
        _ranked(slot, teams[zone])[0]
        for zone in (_ranked(slot, teams, "\t") if copies < len(teams) else teams)
    ]
    # Copies are alike, so their order is free. A fixed one would later put all the pieces on the first zones.
    turn = slot % copies
    return [*row[turn:copies], *row[:turn], *row[copies:]]


def _ranked(slot: int, names: Iterable[str], prefix: str = "") -> list[str]:
    return sorted(names, key=lambda name: xxh3_64_intdigest(f"{prefix}{name}\0{slot}".encode()))


# ------------------------------------------------------------------------------------------------------------
# Which machine of the map each entry of a cluster file stands for.
#
# An entry with no `name` goes by its host. So a new address gives it an id that the map lacks, or that of the founder
# which began there. A wrong match reaches nobody, since no machine answers under another's id.


def by_id(entries: Sequence[Node], map: Map, me: Node | None = None, is_sure: bool = True) -> dict[str, Node]:
    """The likeliest reading of the file, among any that have `me` where it is. `is_sure` says that `me` is no copy."""
    readings = _readings(entries, map, is_sure)
    fitting = (it for it in readings if not me or (me.id in it and _place(it[me.id]) == _place(me)))
    return next(fitting, None) or next(_readings(entries, map, is_sure))


def entry_ids(entries: Sequence[Node], map: Map) -> dict[str, str]:
    """For each machine, the id that its own entry has, or would have."""
    own = {id: it.id for id, it in by_id(entries, map).items() if it.serial == id.partition("+")[2]}
    return {it.id: own.get(it.id, it.id) for it in map.machines}


def _readings(entries: Sequence[Node], map: Map, is_sure: bool) -> Iterator[dict[str, Node]]:
    """By the addresses in the map, and then by order, since one may have passed on before the map was told."""
    nameless = [it for it in entries if it.name == it.host]
    unknown = [it for it in nameless if _is_unknown(it, map)]
    moved = [it for it in nameless if it in unknown or _has_passed_on(it, entries, map)]
    yield _matched(entries, map, moved, map.machines)
    yield _matched(entries, map, unknown)
    # With no new address, another order is no evidence: the folder may be a copy of one that is in use.
    if is_sure or _places(nameless) - _places([it for it in map.machines if it.state != "retired"]):
        yield _matched(entries, map, nameless)


def _is_unknown(entry: Node, map: Map) -> bool:
    was_added = entry.serial and any(it.serial == entry.serial for it in map.machines)
    return not map.machine(entry.id) and bool(was_added or not map.named(entry.name))


def _has_passed_on(entry: Node, entries: Sequence[Node], map: Map) -> bool:
    """Whether another founder has told the map of its address, and the one that began there can do without it."""
    first = map.machine(entry.id)
    is_taken = any(it.stays and it is not first and _are_alike(it, entry) for it in map.machines)
    return is_taken and (not first or not first.stays or _place(first) in _places(entries))


def _matched(
    entries: Sequence[Node], map: Map, moved: Sequence[Node], placed: Sequence[Machine] = ()
) -> dict[str, Node]:
    """A `moved` entry stands for the one of `placed` at its address.

    Failing that, it stands for one that the file no longer lists: one that was added by its serial, and founders in
    their order.
    """
    found = {it.id: it for it in entries if it not in moved}
    by_address = {_place(it): it for it in moved}
    there = [it for it in placed if it.id not in found and _place(it) in by_address]
    for machine in there:
        if not any(it.stays and it is not machine and _are_alike(it, machine) for it in there):
            found[machine.id] = by_address[_place(machine)]
    moved = [it for it in moved if it not in found.values()]
    for serial in {it.serial for it in moved}:
        alike = [it for it in moved if it.serial == serial]
        unlisted = [it for it in map.machines if it.id not in found and it.serial == serial]
        if len(unlisted) != len(alike):  # Only the operator's file drops the retired.
            unlisted = [it for it in unlisted if it.state != "retired"]
        if len(unlisted) > len(alike):
            unlisted.sort(key=lambda it: all(it.zone != entry.zone for entry in moved))
        found.update(zip((it.id for it in unlisted), alike, strict=False))
    return found


def _place(it: Node | Machine) -> tuple[str, int | None]:
    return it.host, it.port if isinstance(it, Machine) else it.ports.get("front")


def _places(many: Sequence[Node | Machine]) -> set[tuple[str, int | None]]:
    return {_place(it) for it in many}


def _are_alike(one: Machine, other: Node | Machine) -> bool:
    return _place(one) == _place(other) and one.serial == other.serial
