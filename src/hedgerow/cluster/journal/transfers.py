"""Carries a `Snapshot` from the leader to a member, in pages, so that neither's loop stalls."""

import asyncio
import logging
import os
from collections import deque
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.journal.consensus.key_map import KeyMap, Rows, View
from hedgerow.cluster.journal.consensus.messages import Message, Snapshot
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon, spawn

_NAME_BYTES = 8
_PAGES_AT_ONCE = 16
_REST_SECONDS = 0.5
"""No new transfer begins for this long after one, since the member's earlier requests for it are still arriving."""

_PAGE = Method[tuple[bytes, Rows], None]("journal", "page")
"""The transfer's name, and some of its rows."""
_SNAPSHOT = Method[tuple[bytes, int, str, Snapshot], None]("journal", "snapshot")
"""Ends a transfer, with its name, how many rows it had, and their sender."""

logger = logging.getLogger(__name__)


class Transfers:
    def __init__(self, me: str, peers: Peers, arrived: Callable[[str, Message], None]) -> None:
        self.receivers: set[Node] = set()
        self._me = me
        self._peers = peers
        self._arrived = arrived
        self._name = b""
        self._rows: Rows = {}
        self._table = KeyMap({})

    def handlers(self) -> Mapping[str, Handler]:
        return {**_PAGE.served_by(self._on_page), **_SNAPSHOT.served_by(self._on_snapshot)}

    def send(self, node: Node, snapshot: Snapshot, table: KeyMap) -> None:
        self.receivers.add(node)
        spawn(self._send(node, snapshot, table.view(), len(table)))

    async def _send(self, node: Node, snapshot: Snapshot, view: View, count: int) -> None:
        name = os.urandom(_NAME_BYTES)
        calls: deque[asyncio.Task[None]] = deque()
        try:
            for page in view:
                calls.append(spawn(_PAGE.call(self._peers, node, (name, page))))
                if len(calls) >= _PAGES_AT_ONCE:
                    await calls.popleft()
            await asyncio.gather(*calls)
            await _SNAPSHOT.call(self._peers, node, (name, count, self._me, snapshot))
            await asyncio.sleep(_REST_SECONDS)
        except Unavailable as error:
            logger.info("could not copy the journal to %s: %s", node.name, error)
        finally:
            abandon(calls)
            self.receivers.remove(node)

    async def _on_page(self, request: tuple[bytes, Rows]) -> None:
        name, page = request
        if name != self._name:
            self._name, self._rows, self._table = name, {}, KeyMap({})
        self._rows.update(page)
        self._table.update(page)

    async def _on_snapshot(self, request: tuple[bytes, int, str, Snapshot]) -> None:
        name, count, sender, snapshot = request
        rows, table = (self._rows, self._table) if name == self._name else ({}, None)
        self._name, self._rows, self._table = b"", {}, KeyMap({})
        if len(rows) != count:
            raise Unavailable("pages are missing")
        self._arrived(sender, replace(snapshot, state=rows, table=table))
