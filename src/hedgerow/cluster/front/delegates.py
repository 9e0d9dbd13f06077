"""The fronts of all nodes, as `Delegates`. The kernel deals each request's connection to one of a node's."""

import asyncio
from collections import Counter
from time import monotonic
from typing import TypeVar

from hedgerow.api.request import Request
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.front.deputy import send_to_front
from hedgerow.cluster.settings.config import Cluster
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.util.threads import Pool

T = TypeVar("T")

_MOST_AT_ONCE = 32
"""More would outrun the process that takes their answers."""
_AVOIDED_SECONDS = 30


class FrontDelegates:
    def __init__(self, cluster: Cluster, peers: Peers) -> None:
        self._cluster = cluster
        self._peers = peers
        self._threads = Pool(_MOST_AT_ONCE)
        self._under_way = Counter[str]()
        self._avoided_until: dict[str, float] = {}

    @property
    def count(self) -> int:
        return min(_MOST_AT_ONCE, len(self._peers.live.active()) * max(2, self._peers.live.me.cores))

    async def call(self, request: Request[T]) -> T:
        now, peers = monotonic(), self._peers
        nodes = [it for it in peers.live.active() if self._avoided_until.get(it.id, 0) < now]
        if not (nodes := [it for it in nodes if not peers.is_suspect(it, None)]):
            raise Unavailable("no front answers")
        node = min(nodes, key=lambda it: self._under_way[it.id])
        self._under_way[node.id] += 1
        try:
            arguments = self._cluster, node, "", Secrets(self._cluster.secrets).admin_token, request, None
            sent = asyncio.get_running_loop().run_in_executor(self._threads, send_to_front, *arguments)
            answer: T = (await sent)[0]
            return answer
        except HedgerowError:
            self._avoided_until[node.id] = monotonic() + _AVOIDED_SECONDS
            raise
        finally:
            self._under_way[node.id] -= 1
