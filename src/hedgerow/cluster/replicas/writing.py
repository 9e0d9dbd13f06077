"""Writes an object to every zone, and returns when a majority have it on disk."""

import asyncio
from collections import Counter
from functools import partial
from time import monotonic
from typing import Any

from hedgerow.cluster.calls.peers import Peers, first_answer
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import (
    INSPECT,
)
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import NAME_LENGTH, Bytes
from hedgerow.util.tasks import spawn

BACKLOG_BYTES = 48 << 20
"""A node this far behind is sent only the copies that a majority needs. Repair fetches the rest."""

LEAST_COST_BYTES = 32 << 10
RESTART_SECONDS = 1.0
"""A node that may have lost copies waits this long before it catches up, so a quicker put has ended by then."""


class Writer:
    def __init__(self, placement: Placement, me: Node, disk: Disk, peers: Peers) -> None:
        self._placement = placement
        self._me = me
        self._disk = disk
        self._peers = peers
        self._backlog: Counter[str] = Counter()

    async def put(self, name: str, data: Bytes) -> None:
        body = b"".join((name.encode(), data))
        began = monotonic()
        holders = await self._spread(name, body)
        if monotonic() - began < RESTART_SECONDS:
            return
        # A node that lost its copy before the last one was stored may have caught up without finding any.
        # The order of the answers does not tell which was last.
        for node in holders[: self._placement.majority]:
            if node.name == self._me.name:
                conditions = await self._disk.inspect([name])
            else:
                conditions = (await INSPECT.call(self._peers, node, [name])).conditions
            if conditions != ["good"]:
                raise Unavailable(f"{node.name} lost object {name} while it was being stored")

    async def _spread(self, name: str, body: bytes) -> list[Node]:
        """The nodes of a majority of zones that took the object, in the order of their answers."""
        holders: list[Node] = []
        owners = self._placement.owners(name)
        # The last resorts are the owners that lag, and then the other machines of zones whose owners failed.
        untried = sorted(owners, key=self._lags)
        failed: list[Node] = []
        errors: list[str] = []
        running: dict[asyncio.Future[Any], Node] = {}
        needed = self._placement.majority
        loop = asyncio.get_running_loop()
        news, ended = loop.create_future(), list[asyncio.Future[Any]]()

        def note(copy: asyncio.Future[Any]) -> None:
            ended.append(copy)
            is_failure = copy.cancelled() or copy.exception()  # Repair makes up for a straggler's.
            if (is_failure or len(ended) >= needed) and not news.done():
                news.set_result(None)

        def follow(copy: asyncio.Future[Any], node: Node) -> None:
            running[copy] = node
            copy.add_done_callback(note)

        try:
            while needed > 0:
                while untried and (len(running) < needed or not self._lags(untried[0])):
                    follow(self._start(untried[0], name, body), untried.pop(0))
                while failed and len(running) < needed:
                    if stand_ins := self._placement.stand_ins(name, failed.pop(0).zone):
                        follow(spawn(self._send_any(stand_ins, name, body)), stand_ins[0])
                if len(running) < needed:
                    raise Unavailable(f"too few zones took object {name}: {'; '.join(errors)}")
                await news
                news = loop.create_future()
                while ended:
                    node = running.pop(copy := ended.pop(0))
                    try:
                        holders.append(copy.result() or node)
                        needed -= 1
                    except Unavailable as error:
                        errors.append(str(error))
                        if node in owners:
                            failed.append(node)
            return holders
        finally:
            for copy, node in running.items():
                self._count_backlog(copy, node, max(len(body), LEAST_COST_BYTES))

    def _lags(self, node: Node) -> bool:
        return self._backlog[node.name] >= BACKLOG_BYTES or self._peers.is_suspect(node, "blobs")

    def _start(self, node: Node, name: str, body: bytes) -> asyncio.Future[Any]:
        """Its result is empty."""
        if node.name == self._me.name:
            return self._disk.objects.start_put(name, memoryview(body)[NAME_LENGTH:])
        try:
            return self._peers.start(node, "blobs", "put", body)
        except Unavailable as error:
            refused = asyncio.get_running_loop().create_future()
            refused.set_exception(error)
            return refused

    async def _send_any(self, nodes: list[Node], name: str, body: bytes) -> Node:
        async def send(node: Node) -> Node:
            await self._start(node, name, body)
            return node

        return await first_answer((partial(send, node) for node in sorted(nodes, key=self._lags)[:2]), None)

    def _count_backlog(self, copy: asyncio.Future[Any], node: Node, cost: int) -> None:
        def finished(_: object) -> None:
            self._backlog[node.name] -= cost

        self._backlog[node.name] += cost
        copy.add_done_callback(finished)
