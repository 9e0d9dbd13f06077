"""Finds an intact copy of an object, or proves that there is none."""

import asyncio
import random
from contextlib import suppress
from functools import partial

import msgspec

from hedgerow.cluster.calls.peers import Hedging, Peers, first_answer
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import (
    INSPECT,
    Read,
)
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent, Bytes, Damaged, Span, passes

HEDGE_SECONDS = 0.05
HEDGE_BYTES_PER_SECOND = 20 << 20
USUAL_OBJECT_BYTES = 2 << 20


class Reader:
    def __init__(self, placement: Placement, me: Node, disk: Disk, peers: Peers) -> None:
        self._placement = placement
        self._me = me
        self._disk = disk
        self._peers = peers
        self._hedging = Hedging()
        self._reports: dict[tuple[str, str], asyncio.Task[None]] = {}

    async def get(self, name: str, span: Span | None) -> Bytes:
        if self._me.storage and (data := self._disk.objects.get_cached(name, span)) is not None:
            return data
        nodes = self._placement.nodes
        healthy = [node for node in nodes if not self._peers.is_suspect(node, "blobs")]
        if len(healthy) < len(nodes):
            try:
                return await self._search(name, span, healthy)
            except Absent:
                raise
            except Unavailable:
                pass
        return await self._search(name, span, nodes)

    async def read_from(self, node: Node, name: str, span: Span | None = None) -> Bytes:
        """Read one node's copy. `Absent` is that node's word alone."""
        layout = self._placement.layout
        try:
            if node.name == self._me.name:
                try:
                    return await self._disk.objects.get(name, span)
                except Absent:
                    raise self._disk.explain_miss(name, layout) from None
            request = Read(name, span.offset, span.length, layout) if span else Read(name, 0, None, layout)
            data = await self._peers.call(node, "blobs", "get", msgspec.msgpack.encode(request))
            if not await passes(name, span, data):
                raise Damaged(f"the copy on {node.name} is damaged")
            return data
        except Damaged:
            if (node.name, name) not in self._reports:
                self._reports[node.name, name] = asyncio.create_task(self._report(node, name))
            raise

    async def _search(self, name: str, span: Span | None, nodes: list[Node]) -> Bytes:
        reachable = {node.name for node in nodes}
        owners = [node for node in self._placement.owners(name) if node.name in reachable]
        random.shuffle(owners)
        if self._me.storage:
            owners.sort(key=lambda node: node.zone != self._me.zone)
        owners.sort(key=lambda node: self._peers.is_behind(node, "blobs"))
        failures: dict[str, Unavailable] = {}

        async def attempt(node: Node) -> Bytes:
            try:
                return await self.read_from(node, name, span)
            except Unavailable as error:
                failures[node.name] = error
                raise

        hedge_after = HEDGE_SECONDS + (span.length if span else USUAL_OBJECT_BYTES) / HEDGE_BYTES_PER_SECOND
        with suppress(Unavailable):
            return await self._hedging.first_answer((partial(attempt, node) for node in owners), hedge_after)

        # Copies move only towards their owners, so asking those last cannot miss one that is on its way.
        if others := [node for node in nodes if node not in owners]:
            for group in others, owners:
                with suppress(Unavailable):
                    return await first_answer((partial(attempt, node) for node in group), 0)
        vouching = {node for node, failure in failures.items() if isinstance(failure, Absent)}
        if len(self._placement.zones_within(vouching)) >= self._placement.majority:
            raise Absent(f"there is no object {name}")
        reasons = "; ".join(f"{node.name}: {failures[node.name]}" for node in owners)
        raise Unavailable(f"no intact copy of object {name} can be reached ({reasons})")

    async def _report(self, node: Node, name: str) -> None:
        """Have the holder verify its copy, which puts a damaged one on its list to repair."""
        try:
            with suppress(Unavailable):
                await INSPECT.call(self._peers, node, [name])
        finally:
            del self._reports[node.name, name]
