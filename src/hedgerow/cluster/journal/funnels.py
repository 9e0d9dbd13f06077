"""Under load, calls reach the leader through a few *funnels*, which send on what they gather in one packet.

A packet costs the leader several times what a call does, and each of a hundred fronts seldom has two calls to send at
once. A funnel does not look at what it carries and keeps nothing. It adds a hop, so a quiet cluster uses none.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from time import monotonic

from hedgerow.cluster.calls.peers import Peers, ranked
from hedgerow.cluster.calls.serving import Prompt, Reply
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import spawn

METHODS = {method: f"journal-{method}" for method in ("get", "commit", "append", "land")}
"""The leader's frequent calls, and their names at a funnel."""
CROWD = 400
"""With more transactions a second than this in the whole cluster, callers use their funnels."""
_CORES_A_FUNNEL = 12
_LEAST_CORES = 16
"""A smaller zone has too few callers to gather."""
_SENDS_A_SECOND = 1000
"""Of all funnels together, so that the leader's packets do not grow with the cluster."""
_WINDOW_SECONDS = 0.5
_AVOID_SECONDS = 1.0


def funnels_of(cluster: Cluster, zone: str) -> list[Node]:
    """The journal's member comes last, since it may lead, and so do machines with data, whose links are busy."""
    nodes = [node for node in ranked("\tfunnels", cluster.nodes) if node.zone == zone]
    cores = sum(node.cores for node in nodes)
    count = -(-cores // _CORES_A_FUNNEL) if cores >= _LEAST_CORES else 0
    return sorted(nodes, key=lambda node: (node.refs, node.storage or node.index))[:count]


class Route:
    """Whether one process should call through a funnel now. The revisions that it is given show the cluster's rate."""

    def __init__(self, cluster: Cluster, me: Node, peers: Peers) -> None:
        funnels = funnels_of(cluster, me.zone)
        turn = [node for node in cluster.nodes if node.zone == me.zone].index(me) % max(len(funnels), 1)
        self._funnels = [me] if me in funnels else funnels[turn:] + funnels[:turn]
        self.is_large = bool(funnels)
        """Whether the cluster is one in which the leader must be spared."""
        self._peers = peers
        self._revision, self._seen_at = 0, 0.0
        self._crowded_until = self._avoid_until = 0.0

    def funnel(self) -> Node | None:
        if self._avoid_until < monotonic() < self._crowded_until:
            return next((node for node in self._funnels if not self._peers.is_suspect(node, "home")), None)
        return None

    def see(self, revision: int) -> None:
        now = monotonic()
        if (seconds := now - self._seen_at) >= _WINDOW_SECONDS:
            is_crowded = self._revision and revision - self._revision > CROWD * seconds
            self._crowded_until = now + 4 * _WINDOW_SECONDS if is_crowded else self._crowded_until
            self._revision, self._seen_at = revision, now

    def fail(self) -> None:
        """A funnel may answer, and yet not reach the leader that this process can."""
        self._avoid_until = monotonic() + _AVOID_SECONDS


class Funnel:
    def __init__(self, cluster: Cluster, call: Callable[[str, bytes], Awaitable[bytes]]) -> None:
        """`call` makes one attempt, straight at the leader."""
        self._call = call
        self._seconds = sum(len(funnels_of(cluster, zone)) for zone in cluster.zones()) / _SENDS_A_SECOND
        self._gathered: list[tuple[str, bytes, Reply]] = []

    def prompts(self) -> Mapping[str, Prompt]:
        return {name: partial(self._gather, method) for method, name in METHODS.items()}

    def _gather(self, method: str, body: bytes, reply: Reply) -> None:
        if not self._gathered:
            asyncio.get_running_loop().call_later(self._seconds, self._release)
        self._gathered.append((method, body, reply))

    def _release(self) -> None:
        gathered, self._gathered = self._gathered, []
        for each in gathered:
            spawn(self._forward(*each))

    async def _forward(self, method: str, body: bytes, reply: Reply) -> None:
        try:
            reply(await self._call(method, body))
        except Unavailable as error:
            reply(error)
