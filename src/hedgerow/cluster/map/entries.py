"""Which machine of the map each entry of a cluster file stands for."""

from collections.abc import Sequence

from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node


def by_id(entries: Sequence[Node], map: Map, me: Node | None = None) -> dict[str, Node]:
    """An entry with no `name` goes by its host, so a new address gives it an id that the map lacks.

    It then stands for any machine that has told the map of that address. Failing that, it stands for one that the file
    no longer lists: one that was added by its serial, and founders in their order. A wrong match reaches nobody, since
    no machine answers under another's id.
    """
    found = {it.id: it for it in entries}
    moved = [it for it in entries if it.name == it.host and not (map.machine(it.id) or map.named(it.name))]
    by_address = {(it.host, it.ports["front"]): it for it in moved}
    living = {it.id for it in map.machines if it.stays}
    known = {it.id: there for it in map.machines if (there := by_address.get((it.host, it.port)))}
    own = by_address.get((me.host, me.ports["front"])) if me and map.machine(me.id) else None
    if me and own and any((id == me.id) != (entry == own) for id, entry in known.items() if id in living):
        known = {}  # An address has passed from one machine to another, so those in the map mislead.
    moved = [it for it in moved if it not in known.values()]
    found = known | found
    for serial in {it.serial for it in moved}:
        alike = [it for it in moved if it.serial == serial]
        unlisted = [it for it in map.machines if it.id not in found and it.id.partition("+")[2] == serial]
        if len(unlisted) != len(alike):  # Only the operator's file drops the retired.
            unlisted = [it for it in unlisted if it.state != "retired"]
        if len(unlisted) > len(alike):
            unlisted.sort(key=lambda it: all(it.zone != entry.zone for entry in moved))
        found.update(zip((it.id for it in unlisted), alike, strict=False))
    return found


def entry_ids(entries: Sequence[Node], map: Map) -> dict[str, str]:
    """For each machine, the id that its own entry has, or would have."""
    own = {id: it.id for id, it in by_id(entries, map).items() if it.serial == id.partition("+")[2]}
    return {it.id: own.get(it.id, it.id) for it in map.machines}
