"""The map of a cluster that has had only its file. Every node makes the same one.

It has each object where 0.6.0 put it: rendezvous hashing gives a slot to one machine of each zone, and ranks the
zones if there are more of them than copies.
"""

from collections.abc import Iterable

from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from hedgerow.cluster.map.record import SLOTS, Layout, Machine, Map, State
from hedgerow.cluster.map.shares import Fitness, planned
from hedgerow.cluster.settings.config import Cluster, Node, copies_in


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
