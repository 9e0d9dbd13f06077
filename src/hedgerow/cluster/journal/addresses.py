"""Where a member reaches the others: by the cluster's map, or else by their own letters, as a newcomer must."""

from typing import NamedTuple

from msgspec.structs import replace

from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.settings.config import Node, ports_from


class Sender(NamedTuple):
    id: str
    host: str
    port: int
    """The first of its ports."""


class Addresses:
    def __init__(self, live: LiveMap) -> None:
        self.mine = Sender(live.me.id, live.me.host, live.me.ports["front"])
        self._live = live
        self._strangers: dict[str, Node] = {}

    def get(self, id: str) -> Node | None:
        """None for a machine that is retired, or has not been heard of."""
        return self._live.nodes.get(id) or (None if self._live.map.machine(id) else self._strangers.get(id))

    def meet(self, sender: Sender) -> bool:
        """Returns whether to listen to it."""
        id, host, port = sender
        if id not in self._live.nodes:
            self._strangers[id] = replace(self._live.me, name=id, id=id, host=host, ports=ports_from(port))
        return self.get(id) is not None
