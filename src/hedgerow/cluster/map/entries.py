"""Which machine of the map each entry of a cluster file stands for."""

from collections.abc import Sequence

from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node


def by_id(entries: Sequence[Node], map: Map) -> dict[str, Node]:
    """An entry with no `name` goes by its host, so a new address gives it an id that the map lacks.

    It then stands for the machine that the file no longer lists: one that was added by its serial, and founders in
    their order. A wrong match reaches nobody, since no machine answers under another's id.
    """
    found = {it.id: it for it in entries}
    moved = [it for it in entries if it.name == it.host and not (map.machine(it.id) or map.named(it.name))]
    unlisted = [it for it in map.machines if it.id not in found and it.state != "retired"]
    for entry in moved:
        alike = [it for it in unlisted if it.id.partition("+")[2] == entry.serial]
        if machine := min(alike, key=lambda it: it.zone != entry.zone, default=None):
            found[machine.id] = entry
            unlisted.remove(machine)
    return found
