"""What a node can reach: other nodes' ports and the bucket. Its `home` tries them when asked.

Until the leader fails, nothing needs a link between two followers. So only trying tells whether it works.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable, Mapping
from functools import partial
from time import monotonic
from typing import TYPE_CHECKING, TypeAlias, cast

import msgspec

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import ECHO, Handler
from hedgerow.cluster.calls.transports import dial
from hedgerow.cluster.settings.config import Cluster, Node, Role
from hedgerow.errors import Unavailable
from hedgerow.storage.hedging import first_answer
from hedgerow.storage.objects import Objects
from hedgerow.storage.reachability import probe

if TYPE_CHECKING:
    from hedgerow.storage.s3 import S3Objects

Ports: TypeAlias = list[tuple[str, Role]]
"""Each is a node's id and one of its roles."""

_CALLED: set[Role] = {"blobs", "index", "home", "journal"}
_TRIES = 3
_TRY_SECONDS = 1.5
_LIMIT_SECONDS = 5
_FRESH_SECONDS = 1
_WRITABLE = "writable-"
"""Begins each node's trial key among the marks. It is not named like one, so it says nothing."""


class Reached(msgspec.Struct, forbid_unknown_fields=True):
    closed: list[str] = []
    """The addresses of the ports that do not answer."""
    bucket: str | None = None
    """Why it failed. It is empty if all is well, and None if the cluster has no bucket."""


REACH = Method[Ports, Reached]("home", "reach")


class Prober:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, objects: Objects) -> None:
        self._cluster = cluster
        self._me = me
        self._peers = peers
        self._objects = objects
        self._passed_at: dict[Hashable, float] = {}

    def handlers(self) -> Mapping[str, Handler]:
        return REACH.served_by(self._reach)

    async def _reach(self, ports: Ports) -> Reached:
        return Reached(*await asyncio.gather(self._closed(ports), self._bucket()))

    async def _closed(self, ports: Ports) -> list[str]:
        nodes = self._peers.live.nodes
        tried = [(nodes[id], role) for id, role in ports if id in nodes]
        failures = await asyncio.gather(*(self._failure(it, partial(self._knock, *it)) for it in tried))
        return [node.address(role) for (node, role), failure in zip(tried, failures, strict=True) if failure]

    async def _bucket(self) -> str | None:
        return await self._failure("bucket", self._read_and_write) if self._cluster.s3 else None

    async def _read_and_write(self) -> None:
        await probe(self._objects)
        await cast("S3Objects", self._objects).try_write(_WRITABLE + self._me.name)

    async def _knock(self, node: Node, role: Role) -> None:
        if role in _CALLED:
            await self._peers.call(node, role, ECHO, b"")
            return
        try:
            transport, _ = await dial(asyncio.Protocol, node.host, node.ports[role])
        except OSError as error:
            raise Unavailable(str(error)) from None
        transport.close()

    async def _failure(self, what: Hashable, attempt: Callable[[], Awaitable[None]]) -> str:
        """One lost packet, dead connection or slow answer is none."""
        if (began := monotonic()) - self._passed_at.get(what, -math.inf) > _FRESH_SECONDS:
            try:
                async with asyncio.timeout(_LIMIT_SECONDS):
                    await first_answer([attempt] * _TRIES, _TRY_SECONDS)
            except (Unavailable, TimeoutError) as error:
                return str(error) or f"it has been silent for {_LIMIT_SECONDS} s"
            self._passed_at[what] = began
        return ""
