"""Where one map puts objects, with its machines as nodes to call.

A name's slot has a row. The first of the row are the object's *owners*, and the rest its *spares*. Each takes the
fragment with the number of its position. If it cannot, another machine of its zone may *stand in*.
"""

from collections.abc import Callable, Container

from hedgerow.cluster.calls.peers import ranked
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Layout, Map
from hedgerow.cluster.settings.config import Node
from hedgerow.storage.coding.pieces import choose_k


def slot_of(name: str) -> int:
    return int(name[8:11], 16)


class Placement:
    def __init__(self, map: Map, live: LiveMap) -> None:
        self.map, self.layout = map, map.layout
        self.by_id = {id: live.node(id) for id in map.zones()}
        self.nodes = list(self.by_id.values())
        """Every machine that may hold something, the dead and the retiring too."""
        self.zones: dict[str, list[Node]] = {}
        """The machines that take puts."""
        self.zone_of = {id: self.by_id[id].zone for id in self.layout.machines}
        for id in self.layout.machines:
            self.zones.setdefault(self.by_id[id].zone, []).append(self.by_id[id])

    @classmethod
    def following(cls, live: LiveMap) -> "Callable[[], Placement]":
        return live.derived(lambda map: cls(map, live))

    def usual_k(self, size_bytes: int) -> int:
        return usual_k(self.layout, size_bytes)

    def row(self, name: str) -> list[Node]:
        return [self.by_id[id] for id in self.layout.row(slot_of(name))]

    def owners(self, name: str, k: int) -> list[Node]:
        return [self.by_id[id] for id in self.layout.owners(slot_of(name), k)]

    def stand_ins(self, name: str, node: Node) -> list[Node]:
        return ranked(str(slot_of(name)), (it for it in self.zones[node.zone] if it != node))

    def meets_every_put(self, ids: Container[str]) -> bool:
        """Whether one of these took each acknowledged object. Any machine of a zone may have taken its fragment."""
        return all(
            len({self.by_id[id].zone for id in layout.machines if id not in ids}) <= layout.f
            for layout in self.map.layouts
        )

    def can_take_a_put(self, ids: Container[str]) -> bool:
        return sum(any(it.id in ids for it in team) for team in self.zones.values()) > self.layout.f


def usual_k(layout: Layout, size_bytes: int) -> int:
    """How many fragments it takes to read an object of this size, if every machine was well when it was put."""
    return choose_k(size_bytes, layout.k, layout.f, layout.width)
