"""Which machine of the map each entry of a cluster file stands for."""

from collections.abc import Sequence

from hedgerow.cluster.map.record import Machine, Map
from hedgerow.cluster.settings.config import Node


def by_id(entries: Sequence[Node], map: Map, me: Node | None = None) -> dict[str, Node]:
    """An entry with no `name` goes by its host, so a new address gives it an id that the map lacks.

    It then stands for any machine that has told the map of that address. Failing that, it stands for one that the file
    no longer lists: one that was added by its serial, and founders in their order. A wrong match reaches nobody, since
    no machine answers under another's id.
    """
    found = _matched(entries, map, map.machines)
    if me and _place(found.get(me.id, me)) != _place(me):
        return _matched(entries, map, ())  # An address has passed from one machine to another.
    return found


def _place(node: Node) -> tuple[str, int | None]:
    return node.host, node.ports.get("front")


def _matched(entries: Sequence[Node], map: Map, placed: Sequence[Machine]) -> dict[str, Node]:
    found = {it.id: it for it in entries}
    moved = [it for it in entries if it.name == it.host and not (map.machine(it.id) or map.named(it.name))]
    by_address = {_place(it): it for it in moved}
    known = {it.id: there for it in placed if (there := by_address.get((it.host, it.port)))}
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
