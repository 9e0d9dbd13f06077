"""How members reach each other: their addresses, their messages' encoding, snapshots, and who has ended."""

import asyncio
import logging
import os
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa
from msgspec import msgpack
from msgspec.structs import replace

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.calls.transports import dial
from hedgerow.cluster.journal.consensus.key_map import KeyMap, Rows, View
from hedgerow.cluster.journal.consensus.messages import Message, Snapshot
from hedgerow.cluster.settings.config import Node, ports_from
from hedgerow.errors import Unavailable
from hedgerow.util.tasks import abandon, spawn

logger = logging.getLogger(__name__)


# ------------------------------------------------------------------------------------------------------------
# Carries a `Snapshot` from the leader to a member, in pages, so that neither's loop stalls.

_NAME_BYTES = 8
_PAGES_AT_ONCE = 16
_REST_SECONDS = 0.5
"""No new transfer begins for this long after one, since the member's earlier requests for it are still arriving."""

_PAGE = Method[tuple[bytes, Rows], None]("journal", "page")
"""The transfer's name, and some of its rows."""
_SNAPSHOT = Method[tuple[bytes, int, str, Snapshot], None]("journal", "snapshot")
"""Ends a transfer, with its name, how many rows it had, and their sender."""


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


# ------------------------------------------------------------------------------------------------------------
# Where a member reaches the others: by the cluster's map, or by their own letters if they are new or have moved.


class Sender(NamedTuple):
    id: str
    host: str
    port: int
    """The first of its ports."""


class Addresses:
    def __init__(self, peers: Peers) -> None:
        self._peers, self._live = peers, peers.live
        self.mine = Sender(peers.live.me.id, peers.live.me.host, peers.live.me.ports["front"])
        self._heard: dict[str, Sender] = {}

    def get(self, id: str) -> Node | None:
        """A member's node. None for a machine that is retired, or has not been heard of."""
        if (node := self._live.nodes.get(id)) and not self._peers.is_suspect(node, "journal"):
            return node
        if id not in self._heard or (not node and self._live.map.machine(id)):
            return node
        _, host, port = self._heard[id]
        return replace(node or replace(self._live.me, name=id, id=id), host=host, ports=ports_from(port))

    def meet(self, sender: Sender) -> bool:
        """Note a sender's address, and return whether to listen to it."""
        self._heard[sender.id] = sender
        return self.get(sender.id) is not None


# ------------------------------------------------------------------------------------------------------------
# How a message between members travels. A batch repeats its keys and names, so LZ4 takes over half of it.

_COMPRESSED_BYTES = 8 << 10
"""A lone caller's batch is shorter."""
_MARK = b"z"
"""No MessagePack array starts so. The plain size follows, in four bytes, and then a block of LZ4."""
_LZ4 = pa.Codec("lz4_raw")
_LETTER = msgpack.Decoder(tuple[Sender, Message])


def encode(sender: Sender, message: Message) -> bytes:
    if len(plain := msgpack.encode((sender, message))) < _COMPRESSED_BYTES:
        return plain
    return b"".join((_MARK, len(plain).to_bytes(4), _LZ4.compress(plain)))


def decode(body: bytes) -> tuple[Sender, Message]:
    if body.startswith(_MARK):
        body = _LZ4.decompress(memoryview(body)[5:], int.from_bytes(body[1:5]), asbytes=True)
    return _LETTER.decode(body)


# ------------------------------------------------------------------------------------------------------------
# Tells a member that has ended from one that is paused or cut off, whose vote may yet be needed.

_KNOCK_SECONDS = 1.0
_RESTART_SECONDS = 3.0
"""A journal's process that is not back by then is failing at each start, as on a disk that is read-only."""


async def has_ended(node: Node, silent_seconds: float) -> bool:
    """Whether its machine says that the member is gone for longer than a restart, or with the witness of its seat."""
    port = node.ports["journal" if silent_seconds >= _RESTART_SECONDS else "supervisor"]
    with suppress(OSError):
        try:
            async with asyncio.timeout(_KNOCK_SECONDS):
                transport, _ = await dial(asyncio.Protocol, node.host, port)
        except ConnectionRefusedError:
            return True
        transport.close()
    return False
