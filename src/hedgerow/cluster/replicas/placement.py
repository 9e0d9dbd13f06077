"""Which machine of each zone owns an object.

Names fall into a fixed number of slots, and rendezvous hashing gives each slot to one machine of each zone.
So adding a machine moves only the slots that it takes, and a set of slots is small enough to send.
"""

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_hexdigest

from hedgerow.cluster.calls.peers import ranked
from hedgerow.cluster.settings.config import Cluster, Node, majority

SLOTS = 4096


def slot_of(name: str) -> int:
    return int(name[8:11], 16)


class Placement:
    def __init__(self, cluster: Cluster) -> None:
        self.nodes = [node for node in cluster.nodes if node.storage]
        """Every machine that may hold copies, the retiring ones included."""
        self._takers: dict[str, list[Node]] = {}
        for node in self.nodes:
            if not node.retire:
                self._takers.setdefault(node.zone, []).append(node)
        self.zones = {zone: [node for node in self.nodes if node.zone == zone] for zone in self._takers}
        """The machines of each zone that keeps a copy. A zone whose machines all retire does not."""
        self.majority = majority(self.zones)
        self.layout = xxh3_64_hexdigest(repr(sorted((n.zone, n.name, n.retire) for n in self.nodes)).encode())
        """Equal on two nodes if their cluster files place objects alike."""
        self._owners: dict[int, list[Node]] = {}

    def owners(self, name: str) -> list[Node]:
        return self._slot_owners(slot_of(name))

    def stand_ins(self, name: str, zone: str) -> list[Node]:
        """The machines that can hold the zone's copy until its owner is back."""
        return ranked(str(slot_of(name)), self._takers[zone])[1:]

    def slots(self, node: Node) -> NDArray[np.bool_]:
        """For each slot, whether the node owns it."""
        return np.array([node in self._slot_owners(slot) for slot in range(SLOTS)])

    def zones_within(self, names: set[str]) -> set[str]:
        """The zones all of whose machines are named."""
        return {zone for zone, nodes in self.zones.items() if all(node.name in names for node in nodes)}

    def _slot_owners(self, slot: int) -> list[Node]:
        if slot not in self._owners:
            self._owners[slot] = [ranked(str(slot), nodes)[0] for nodes in self._takers.values()]
        return self._owners[slot]
