"""What nodes say to each other's `blobs` role."""

import asyncio
import struct
from typing import Generic, Literal, NamedTuple, TypeAlias, TypeVar

import msgspec

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.cold import is_cold
from hedgerow.storage.copies import Verdict
from hedgerow.storage.objects import NAME_LENGTH, Bytes
from hedgerow.storage.reserve import reserve_is_open

N = TypeVar("N", int, str)
Condition: TypeAlias = Literal["good", "damaged", "missing", "deleted"]


class Read(msgspec.Struct, array_like=True):
    name: str
    offset: int
    length: int | None
    layout: str = ""
    """Only a node that has the same layout may say that the object is absent."""


class _Put:
    """The request is a name, whether it may use the reserve and is cold, and the bytes. It answers the free share."""

    name = "put"
    _HEAD = struct.Struct(f"{NAME_LENGTH}s??")
    _PARTS = 1 << 31

    def start(self, peers: Peers, node: Node, name: str, data: Bytes) -> asyncio.Future[bytes]:
        try:
            head = self._HEAD.pack(name.encode(), reserve_is_open(), is_cold())
            return peers.start(node, "blobs", self.name, [head, data])
        except Unavailable as error:
            refused = asyncio.get_running_loop().create_future()
            refused.set_exception(error)
            return refused

    def request(self, body: Bytes) -> tuple[str, bool, bool, memoryview]:
        name, uses_reserve, cold = self._HEAD.unpack_from(body)
        return name.decode(), uses_reserve, cold, memoryview(body)[self._HEAD.size :]

    def answer(self, free_share: float) -> bytes:
        return int(free_share * self._PARTS).to_bytes(4)

    def free_share(self, answer: Bytes) -> float:
        return int.from_bytes(answer) / self._PARTS


class _Get:
    """The request is a `Read`, and the answer the bare bytes."""

    name = "get"
    request = msgspec.msgpack.Decoder(Read).decode

    async def call(self, peers: Peers, node: Node, request: Read) -> bytes:
        return await peers.call(node, "blobs", self.name, msgspec.msgpack.encode(request))


class Inspection(msgspec.Struct):
    layout: str
    conditions: list[Condition]
    whole: bool = False
    """Whether the node was whole before it verified them."""


class Listed(msgspec.Struct, Generic[N]):
    found: list[N]
    whole_layout: str | None
    """The layout under which the node was whole before it looked, if it was."""


class Cursor(NamedTuple):
    feed_id: bytes = b""
    position: int = 0


class FeedRequest(msgspec.Struct):
    node: str
    layout: str
    cursor: Cursor
    slots: bytes
    """A byte for each slot, nonzero if the caller wants its names."""
    spare_slots: bytes
    """The same, for names that have not settled."""


class FeedPage(msgspec.Struct):
    cursor: Cursor
    """Where to go on from."""
    names: bytes
    more: bool
    settled: int
    """Every node but the caller has what it owns of the feed up to this position."""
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
    beyond_repair: int = 0
    """Those of the missing copies of which no node has an intact one."""
    only_in_history: int = 0
    """Those of these of which no node has any, and that no branch or pin showed at the last `check`."""
    hung: bool = False
    """Whether its disk has kept a read waiting for so long that others give up on it."""


class NodeStatus(Progress, kw_only=True):
    whole: bool
    """Whether it has caught up since it started. Until then it counts as failed."""
    disk_total_bytes: int
    disk_free_bytes: int
    full: bool
    layout: str


PUT = _Put()
GET = _Get()
GET_MANY = Method[list[Read], list[bytes | None]]("blobs", "get_many")
"""It answers as many of the first reads as make a call's worth of bytes, with None for each that failed."""
STATUS = Method[None, NodeStatus]("blobs", "status")
EPOCHS = Method[None, Listed[int]]("blobs", "epochs")
NAMES = Method[int, Listed[str]]("blobs", "names")
DELETE = Method[list[str], None]("blobs", "delete")
MARKS = Method[None, Listed[str]]("blobs", "marks")
PUT_MARK = Method[str, None]("blobs", "put_mark")
DELETE_MARKS = Method[list[str], None]("blobs", "delete_marks")
INSPECT = Method[list[str], Inspection]("blobs", "inspect")
GLANCE = Method[list[str], Inspection]("blobs", "glance")
"""`INSPECT` that reads no copy, and so calls any that is there good."""
LOSSES = Method[None, list[str]]("blobs", "losses")
JUDGE_LOSSES = Method[dict[str, Verdict], None]("blobs", "judge_losses")
FEED = Method[FeedRequest, FeedPage]("blobs", "feed")
