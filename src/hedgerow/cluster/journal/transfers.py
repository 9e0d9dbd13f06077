"""Carries a `Snapshot` from the leader to a member, in pages, so that neither's loop stalls."""

import asyncio
import logging
import os
from collections import deque
from collections.abc import Callable, Mapping

from msgspec import msgpack
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.metadata.files import decode_page, pages
from hedgerow.metadata.key_map import Rows
from hedgerow.metadata.messages import Message, Snapshot
from hedgerow.util.tasks import abandon, spawn

_NAME_BYTES = 8
_PAGES_AT_ONCE = 4
_REST_SECONDS = 0.5
"""After a transfer, the member's earlier requests for one are still arriving."""

logger = logging.getLogger(__name__)


class Transfers:
    def __init__(self, zone: str, peers: Peers, arrived: Callable[[str, Message], None]) -> None:
        self.receivers: set[Node] = set()
        self._zone = zone
        self._peers = peers
        self._arrived = arrived
        self._name = b""
        self._rows: Rows = {}

    def handlers(self) -> Mapping[str, Handler]:
        return {"page": self._on_page, "snapshot": self._on_snapshot}

    def send(self, node: Node, snapshot: Snapshot) -> None:
        self.receivers.add(node)
        spawn(self._send(node, snapshot))

    async def _send(self, node: Node, snapshot: Snapshot) -> None:
        name, count = os.urandom(_NAME_BYTES), len(snapshot.state)
        calls: deque[asyncio.Task[bytes]] = deque()
        try:
            for page in pages(snapshot.state):
                calls.append(spawn(self._peers.call(node, "journal", "page", name + page)))
                if len(calls) >= _PAGES_AT_ONCE:
                    await calls.popleft()
            await asyncio.gather(*calls)
            end = msgpack.encode((name, count, self._zone, replace(snapshot, state=None)))
            await self._peers.call(node, "journal", "snapshot", end)
            await asyncio.sleep(_REST_SECONDS)
        except Unavailable as error:
            logger.info("could not copy the journal to %s: %s", node.name, error)
        finally:
            abandon(calls)
            self.receivers.remove(node)

    async def _on_page(self, body: bytes) -> bytes:
        if body[:_NAME_BYTES] != self._name:
            self._name, self._rows = body[:_NAME_BYTES], {}
        self._rows.update(decode_page(memoryview(body)[_NAME_BYTES:]))
        return b""

    async def _on_snapshot(self, body: bytes) -> bytes:
        name, count, sender, snapshot = msgpack.decode(body, type=tuple[bytes, int, str, Snapshot])
        rows = self._rows if name == self._name else {}
        self._name, self._rows = b"", {}
        if len(rows) != count:
            raise Unavailable("pages are missing")
        self._arrived(sender, replace(snapshot, state=rows))
        return b""
