"""The fronts of all nodes, as `Delegates`. The kernel deals each request's connection to one of a node's."""

import asyncio
from collections import Counter
from typing import TypeVar

from hedgerow.api.request import Request
from hedgerow.api.timeouts import AVOIDED_SECONDS
from hedgerow.cluster.calls.peers import Peers, Score
from hedgerow.cluster.front.deputy import send_to_front
from hedgerow.cluster.settings.config import Cluster
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.util.threads import Pool

T = TypeVar("T")

_MOST_AT_ONCE = 32
"""The most requests that are delegated at once. More would outrun the process that takes their answers."""
_AVOIDED_SECONDS = 3 * AVOIDED_SECONDS
"""Fronts are not pinged, so each try at one that is down costs a whole timeout."""


class FrontDelegates:
    def __init__(self, cluster: Cluster, peers: Peers) -> None:
        self._cluster = cluster
        self._peers = peers
        self._threads = Pool(_MOST_AT_ONCE)
        self._under_way = Counter[str]()

    @property
    def count(self) -> int:
        return min(_MOST_AT_ONCE, len(self._peers.live.active()) * max(2, self._peers.live.me.cores))

    async def call(self, request: Request[T]) -> T:
        peers = self._peers
        if not (nodes := [it for it in peers.live.active() if peers.score(it, "front") == Score.WELL]):
            raise Unavailable("no front answers")
        node = min(nodes, key=lambda it: self._under_way[it.id])
        self._under_way[node.id] += 1
        try:
            arguments = self._cluster, node, "", Secrets(self._cluster.secrets).admin_token, request, None
            sent = asyncio.get_running_loop().run_in_executor(self._threads, send_to_front, *arguments)
            answer: T = (await sent)[0]
            return answer
        except HedgerowError:
            peers.avoid(node, "front", _AVOIDED_SECONDS)
            raise
        finally:
            self._under_way[node.id] -= 1
