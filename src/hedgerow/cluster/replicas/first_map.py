"""The map of a cluster that has had only its file. Every object is already where it says."""

from collections.abc import Mapping

from hedgerow.cluster.map.record import Layout, Machine, Map
from hedgerow.cluster.replicas.placement import SLOTS, Placement
from hedgerow.cluster.settings.config import Cluster


def first_map(cluster: Cluster, ids: Mapping[str, str], *, zones_are_declared: bool) -> Map:
    """`ids` are by name. Zones are declared if the file names any, or asks for fewer than it could have."""
    placement, rows = Placement(cluster), []
    for slot in range(SLOTS):
        name = f"{slot:011x}"
        owners = placement.owners(name)
        # Copies are alike, so their order is free. A fixed one would later put all the pieces on the first zones.
        turn = slot % len(owners)
        rows.append([ids[node.name] for node in (*owners[turn:], *owners[:turn], *placement.spares(name))])
    layout = Layout.of(1, placement.majority - 1, 1, (ids[node.name] for node in placement.nodes), rows)
    staying = Layout.of(1, layout.f, 1, (ids[it.name] for it in placement.nodes if not it.retire), rows)
    machines = tuple(
        Machine(
            ids[it.name],
            it.name,
            it.host,
            it.ports["front"],
            it.zone,
            it.storage,
            "retiring" if it.retire else "active",
        )
        for it in cluster.nodes
    )
    index = (
        tuple(ids[it.name] for it in cluster.nodes if it.index and it.zone == zone)
        for zone in cluster.zones()
    )
    return Map(
        version=1,
        machines=machines,
        zones_are_declared=zones_are_declared,
        voters=tuple(ids[node.name] for node in cluster.members()),
        index=tuple(filter(None, index)),
        layouts=(layout,) if layout == staying else (layout, staying),
    )
