"""What nodes say to each other's `blobs` role. The body of a `put` is the object's name, then its bytes."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal, TypeAlias, TypeVar

import msgspec

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.config import Node
from hedgerow.errors import Unavailable

Condition: TypeAlias = Literal["good", "damaged", "missing", "deleted"]

T = TypeVar("T")


class Read(msgspec.Struct, array_like=True):
    name: str
    offset: int
    length: int | None
    layout: str


class Inspection(msgspec.Struct):
    layout: str
    conditions: list[Condition]


class FeedRequest(msgspec.Struct):
    feed_id: bytes
    position: int
    slots: bytes
    """A byte for each slot, nonzero if the caller wants its names."""


class FeedPage(msgspec.Struct):
    feed_id: bytes
    position: int
    """Where to go on from."""
    names: bytes
    more: bool
    scans: int
    """How many scans of the folder had ended before this page was read."""
    whole: bool
    layout: str


class Progress(msgspec.Struct):
    objects: int = 0
    missing: int = 0
    """Copies that the node knows it lacks, or holds damaged."""
    misplaced: int = 0
    """Copies that it keeps until their owner has them. A retiring machine may go when it has no objects."""
    waiting_for: list[str] = []
    """The nodes that it has yet to catch up with, while it is not whole."""
    stored_bytes: int = 0


class NodeStatus(Progress, kw_only=True):
    whole: bool
    """Whether it has caught up since it started. Until then it counts as failed."""
    disk_total_bytes: int
    disk_free_bytes: int
    full: bool
    layout: str


async def ask(peers: Peers, node: Node, method: str, request: object, reply: type[T]) -> T:
    answer = await peers.call(node, "blobs", method, msgspec.msgpack.encode(request))
    return msgspec.msgpack.decode(answer, type=reply)


async def ask_each(
    peers: Peers, nodes: Sequence[Node], method: str, request: object, reply: type[T]
) -> dict[str, T]:
    """The replies of the nodes that can be reached, by name."""
    replies: dict[str, T] = {}

    async def one(node: Node) -> None:
        with suppress(Unavailable):
            replies[node.name] = await ask(peers, node, method, request, reply)

    await asyncio.gather(*map(one, nodes))
    return replies
