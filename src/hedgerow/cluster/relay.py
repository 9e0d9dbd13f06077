"""The relay in front of each zone's member of the ref store.

A call costs etcd about ten times what one more key in a call does. So fronts and index shards send theirs to a
relay, which batches them, and which serves the log's entries from memory. It holds nothing that must be kept.
"""

from collections.abc import Mapping

import msgspec

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.config import Cluster, Node
from hedgerow.cluster.reach import Reach
from hedgerow.engine.log import Log
from hedgerow.format.segment import Segment
from hedgerow.storage.batching import BatchingRefs
from hedgerow.storage.refs import MAX_TRANSACTION_KEYS, Entry, Guard, Refs

_encode = msgspec.msgpack.encode
_KEYS = msgspec.msgpack.Decoder(list[str])
_ENTRIES = msgspec.msgpack.Decoder(list[Entry | None])
_COMMIT = msgspec.msgpack.Decoder(tuple[dict[str, Guard], dict[str, bytes | None]])
_REVISION = msgspec.msgpack.Decoder(int | None)
_RANGE = msgspec.msgpack.Decoder(tuple[int, int])
_SEGMENTS = msgspec.msgpack.Decoder(list[Segment | None])

_HEDGE_SECONDS = 0.5


class RelayedRefs:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, direct: Refs) -> None:
        self._peers = peers
        self._direct = direct
        relays = cluster.members() or [machines[0] for machines in cluster.zones().values()]
        self._relays = sorted(peers.ranked(me.name, relays), key=lambda node: node.zone != me.zone)
        self.reach = Reach(peers, self._relays)

    async def get(self, *keys: str) -> list[Entry | None]:
        entries = _ENTRIES.decode(await self._ask("get", keys))
        self.reach.prove()
        return entries

    async def scan(self, start: str, end: str, limit: int) -> list[tuple[str, Entry]]:
        return await self._direct.scan(start, end, limit)

    async def commit(self, guards: Mapping[str, Guard], changes: Mapping[str, bytes | None]) -> int | None:
        """It goes to one relay only: a second would report a failed guard if the first had applied it."""
        if len(changes) >= MAX_TRANSACTION_KEYS:  # It can share no batch, and would hold up the next.
            return await self._direct.commit(guards, changes)
        relay = self._peers.healthy_first(self._relays, "home")[0]
        revision: int | None = _REVISION.decode(
            await self._peers.call(relay, "home", "commit", _encode((guards, changes)))
        )
        self.reach.prove()
        return revision

    async def entries(self, first: int, upto: int) -> list[Segment | None]:
        return _SEGMENTS.decode(await self._ask("entries", (first, upto)))

    async def _ask(self, method: str, request: object) -> bytes:
        return await self._peers.first(self._relays, "home", method, _encode(request), _HEDGE_SECONDS)


def relay_handlers(direct: Refs, log: Log) -> Mapping[str, Handler]:
    refs = BatchingRefs(direct)

    async def get(body: bytes) -> bytes:
        return _encode(await refs.get(*_KEYS.decode(body)))

    async def commit(body: bytes) -> bytes:
        return _encode(await refs.commit(*_COMMIT.decode(body)))

    async def entries(body: bytes) -> bytes:
        return _encode(await log.entries(*_RANGE.decode(body)))

    return {"get": get, "commit": commit, "entries": entries}
