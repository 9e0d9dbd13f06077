"""Sending work to other fronts: a slow operation to the leader's node, and the parts of long work to all nodes."""

import asyncio
import math
import random
import re
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from http import HTTPStatus
from typing import Any, TypeVar

import pyarrow as pa

from hedgerow.api.outcomes import Failure
from hedgerow.api.request import Request
from hedgerow.api.timeouts import AVOIDED_SECONDS, LONGEST_SILENCE_SECONDS
from hedgerow.cluster.calls.peers import Peers, Score
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import Secrets
from hedgerow.engine.coordination.helpers import Helper, Task
from hedgerow.errors import HedgerowError, Unavailable
from hedgerow.service import wire
from hedgerow.service.questions import task_request
from hedgerow.util.threads import Pool
from hedgerow.values import Data

T = TypeVar("T")


# ------------------------------------------------------------------------------------------------------------
# Sends an operation for which this front is too slow to a front of the leader's node, as its client would.
#
# That node is known to be quick, since a slow leader resigns. This module also asks other fronts for help with a large
# subset.

HANDED_OVER = "handed-over"
"""The query of a request that was sent on. Its sender holds a place at a gate, and fronts may disagree on the leader.
So it has gates of its own and is never sent on again, and no fronts can wait for each other in a circle."""
ON_TRIAL = re.compile(r"on-trial=([0-9]{1,9})")
"""The query of a request that was sent to another node because the leader's failed. That node gives up if it would need
a reservation of more than these seconds."""
_TRIALS = 2
"""How many other nodes are tried, besides those that cannot be reached."""
_TRIAL_SHARE = 1 / 4
"""A node on trial gets this share of the reservation that the sender would need. So the sender keeps the work unless it
is far slower than the others."""
_AT_ONCE = 4
"""How many operations a front sends on at once. In an overload every front is slow, and the leader's node must not get
all their work."""
_HELPERS_A_NODE, _MOST_HELPERS = 3, 24


class Deputy:
    def __init__(
        self, cluster: Cluster, me: Node, leader: Callable[[], Node | None], nodes: Callable[[], list[Node]]
    ) -> None:
        self._send = partial(send_to_front, cluster)
        self._me = me
        self._leader = leader
        self._nodes = nodes
        self._threads = Pool(_AT_ONCE)
        self._asking = Pool(_MOST_HELPERS)

    def exists(self) -> bool:
        leader = self._leader()
        return leader is None or leader.name != self._me.name

    async def serve(
        self, token: str, request: Request[Any], data: Data | None, needed_seconds: float
    ) -> tuple[Any, pa.Table | None]:
        return await asyncio.get_running_loop().run_in_executor(
            self._threads, self._hand_over, token, request, data, needed_seconds
        )

    def helpers(self, token: str) -> list[Helper]:
        """Fronts of all nodes, which work out parts of an answer for the caller with this token."""

        async def ask(node: Node, task: Task, part: int) -> object:
            request = task_request(task, part)
            send = partial(self._send, node, HANDED_OVER, token, request, None)
            return await asyncio.get_running_loop().run_in_executor(self._asking, send)

        nodes = random.sample(nodes := self._nodes(), len(nodes)) * _HELPERS_A_NODE
        return [partial(ask, node) for node in nodes[:_MOST_HELPERS]]

    def _hand_over(
        self, token: str, request: Request[Any], data: Data | None, needed_seconds: float
    ) -> tuple[Any, pa.Table | None]:
        if (leader := self._leader()) is None or leader.name == self._me.name:
            raise Unavailable("no other node is known to lead the refs")
        with suppress(Unavailable):
            return self._send(leader, HANDED_OVER, token, request, data)
        others = [node for node in self._nodes() if node not in (leader, self._me)]
        trials, query = _TRIALS, f"on-trial={int(_TRIAL_SHARE * needed_seconds)}"
        for node in random.sample(others, len(others)):
            try:
                return self._send(node, query, token, request, data)
            except Unavailable as error:
                if not (trials := trials - (not isinstance(error.__cause__, OSError))):
                    break
        raise Unavailable("no other node could serve the request")


def send_to_front(
    cluster: Cluster, node: Node, query: str, token: str, request: Request[Any], data: Data | None
) -> tuple[Any, pa.Table | None]:
    from hedgerow.client.http.connection import Connection  # Few fronts ever need the client.

    tls = Secrets(cluster.secrets).client_context() if cluster.tls else None
    address, path = (node.host, node.ports["front"]), f"{wire.PATH}{type(request).__name__}?{query}"
    try:
        with closing(Connection(address, tls, LONGEST_SILENCE_SECONDS)) as connection:
            status, answer = connection.post(path, token, wire.encode_request(request, data), math.inf)
    except OSError as error:
        raise Unavailable(f"{node.name}: {error}") from error
    if status != HTTPStatus.OK:
        raise wire.decode(answer, Failure)[0].exception()
    return wire.decode(answer, request.answer)


# ------------------------------------------------------------------------------------------------------------
# The fronts of all nodes, as `Delegates`. The kernel deals each request's connection to one of a node's.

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
