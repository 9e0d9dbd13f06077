"""Where a member reaches the others: by the cluster's map, or by their own letters if they are new or have moved."""

from typing import NamedTuple

from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.settings.config import Node, ports_from


class Sender(NamedTuple):
    id: str
    host: str
    port: int
    """The first of its ports."""


class Addresses:
    def __init__(self, peers: Peers) -> None:
        self._peers, self._live = peers, peers.live
        self.mine = Sender(peers.live.me.id, peers.live.me.host, peers.live.me.ports["front"])
        self._heard: dict[str, Sender] = {}

    def get(self, id: str) -> Node | None:
        """A member's node. None for a machine that is retired, or has not been heard of."""
        if (node := self._live.nodes.get(id)) and not self._peers.is_suspect(node, "journal"):
            return node
        if id not in self._heard or (not node and self._live.map.machine(id)):
            return node
        _, host, port = self._heard[id]
        return replace(node or replace(self._live.me, name=id, id=id), host=host, ports=ports_from(port))

    def meet(self, sender: Sender) -> bool:
        """Note a sender's address, and return whether to listen to it."""
        self._heard[sender.id] = sender
        return self.get(sender.id) is not None
