"""Writes an object to every zone, and returns when a majority have it on disk."""

import asyncio
from collections import Counter
from functools import partial
from time import monotonic

from hedgerow.cluster.calls.peers import Peers, first_answer
from hedgerow.cluster.config import Node
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import NAME_BYTES, Inspection, ask
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Bytes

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
        self._stragglers: set[asyncio.Task[Node]] = set()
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
                conditions = (await ask(self._peers, node, "inspect", [name], Inspection)).conditions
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
        running: dict[asyncio.Task[Node], Node] = {}
        needed = self._placement.majority
        try:
            while needed > 0:
                while untried and (len(running) < needed or not self._lags(untried[0])):
                    node = untried.pop(0)
                    running[asyncio.create_task(self._send(node, name, body))] = node
                while failed and len(running) < needed:
                    node = failed.pop(0)
                    if stand_ins := self._placement.stand_ins(name, node.zone):
                        running[asyncio.create_task(self._send_any(stand_ins, name, body))] = stand_ins[0]
                if len(running) < needed:
                    raise Unavailable(f"too few zones took object {name}: {'; '.join(errors)}")
                done, _ = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    node = running.pop(task)
                    try:
                        holders.append(task.result())
                        needed -= 1
                    except Unavailable as error:
                        errors.append(str(error))
                        if node in owners:
                            failed.append(node)
            return holders
        finally:
            for task, node in running.items():
                self._finish_later(task, node, max(len(body), LEAST_COST_BYTES))

    def _lags(self, node: Node) -> bool:
        return self._backlog[node.name] >= BACKLOG_BYTES or self._peers.is_suspect(node, "blobs")

    async def _send(self, node: Node, name: str, body: bytes) -> Node:
        if node.name == self._me.name:
            await self._disk.objects.put(name, memoryview(body)[NAME_BYTES:])
        else:
            await self._peers.call(node, "blobs", "put", body)
        return node

    async def _send_any(self, nodes: list[Node], name: str, body: bytes) -> Node:
        best = sorted(nodes, key=self._lags)[:2]
        return await first_answer((partial(self._send, node, name, body) for node in best), None)

    def _finish_later(self, task: asyncio.Task[Node], node: Node, cost: int) -> None:
        def finished(_: object) -> None:
            self._stragglers.remove(task)
            self._backlog[node.name] -= cost
            if not task.cancelled():
                task.exception()  # Repair makes up for a failure.

        self._stragglers.add(task)
        self._backlog[node.name] += cost
        task.add_done_callback(finished)
