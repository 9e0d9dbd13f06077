"""Homes in a cluster: the first healthy node, in an order that every node computes alike."""

from collections.abc import Mapping
from functools import partial

import msgspec

from hedgerow.cluster.calls.peers import Peers, first_answer
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.config import Cluster, Node
from hedgerow.engine.batch import Proposal
from hedgerow.engine.core import LocalHomes
from hedgerow.engine.log import Fence, Log
from hedgerow.errors import Unavailable
from hedgerow.format.segment import Segment
from hedgerow.outcomes import Commit
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs

_LOG = ""
"""The name by which the log's home is chosen. No ref can have it."""
_HEDGE_SECONDS = 0.1

_encode = msgspec.msgpack.encode
_APPEND = msgspec.msgpack.Decoder(tuple[Segment, Fence])
_NUMBER = msgspec.msgpack.Decoder(int | None)
_PROPOSAL = msgspec.msgpack.Decoder(Proposal)
_SEGMENTS = msgspec.msgpack.Decoder(list[Segment | None])
_LANDED = msgspec.msgpack.Decoder(Commit | None)


def candidates(cluster: Cluster, name: str) -> list[Node]:
    """The homes of a ref, in order. Machines without data have the quietest links, so they come first."""
    return sorted(Peers.ranked(name, cluster.nodes), key=lambda node: (node.storage or node.index, node.refs))


class ClusterHomes:
    def __init__(self, cluster: Cluster, peers: Peers, local: LocalHomes) -> None:
        self._cluster = cluster
        self._peers = peers
        self._local = local
        self._log_homes = candidates(cluster, _LOG)

    async def append(self, segment: Segment, fence: Fence) -> int | None:
        number: int | None = _NUMBER.decode(
            await self._peers.first(self._log_homes, "home", "append", _encode((segment, fence)))
        )
        return number

    async def land(self, proposal: Proposal) -> Commit | None:
        """A branch with one writer needs no home. Its first merge, or lost swap, gives it one."""
        if not (proposal.ref.shared or proposal.source):
            return await self._local.land(proposal)
        homes = candidates(self._cluster, proposal.name)
        landed: Commit | None = _LANDED.decode(
            await self._peers.first(homes, "home", "land", _encode(proposal))
        )
        return landed


def relay_log(cluster: Cluster, peers: Peers, refs: Refs, objects: Objects, cache_bytes: int) -> Log:
    """A log that takes its newest entries from the memory of the log's home, which spares the ref store."""
    homes = candidates(cluster, _LOG)

    async def from_home(first: int) -> list[Segment | None]:
        home = peers.healthy_first(homes, "home")[0]
        if entries := _SEGMENTS.decode(await peers.call(home, "home", "recent", b"%d" % first)):
            return entries
        raise Unavailable(f"{home.name} did not append segment {first} lately")

    async def upstream(first: int, _: int) -> list[Segment | None]:
        return await first_answer([partial(from_home, first), partial(log.read, first)], _HEDGE_SECONDS)

    log = Log(refs, objects, cache_bytes, upstream)
    return log


def home_handlers(local: LocalHomes) -> Mapping[str, Handler]:
    async def append(body: bytes) -> bytes:
        return _encode(await local.append(*_APPEND.decode(body)))

    async def land(body: bytes) -> bytes:
        return _encode(await local.land(_PROPOSAL.decode(body)))

    async def recent(body: bytes) -> bytes:
        return _encode(local.sequencer.recent(int(body)))

    async def queues(_: bytes) -> bytes:
        return _encode(local.queues.lengths())

    return {"append": append, "land": land, "recent": recent, "queues": queues}
