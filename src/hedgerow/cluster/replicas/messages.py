"""What nodes say to each other's `blobs` role."""

import asyncio
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate, chain, pairwise
from typing import Generic, Literal, NamedTuple, TypeAlias, TypeVar

import msgspec
from msgspec import msgpack

from hedgerow.cluster.calls.frames import size_of
from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.coverage import Report
from hedgerow.cluster.map.record import Loss
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import Given, Held, Read
from hedgerow.storage.copies import Verdict, is_again
from hedgerow.storage.object_logs.held import AuditCursor, Audited
from hedgerow.storage.objects import Bytes
from hedgerow.storage.reserve import reserve_is_open
from hedgerow.storage.urgency import is_cold

N = TypeVar("N", int, str)
_LENGTH_BYTES = 4
_COPIED_BYTES = 32 << 10
"""A smaller part is copied out of its message, so that whoever keeps it does not keep all of that."""


class Stale(Unavailable):
    """A holder refused a put that was made for an older layout than the one which this version of the map brought."""

    def __init__(self, since: int) -> None:
        super().__init__(f"objects go by version {since} of the cluster's map now")
        self.since = since


class Taken(NamedTuple):
    fence: int
    """A put for an older layout than this does not count."""
    free_share: float
    unsound: tuple[str, ...] = ()
    """The keys that came with bytes which are not theirs. The rest were stored."""

    def check(self, since: int) -> "Taken":
        if self.fence > since:
            raise Stale(self.fence)
        return self


class PutHead(NamedTuple):
    since: int
    uses_reserve: bool
    is_cold: bool
    is_again: bool
    lengths: dict[str, int]
    """The length of each copy or fragment, by its key."""
    spare_seconds: float
    """How long the holder may wait for other calls, to share a sync."""


class _Put:
    """Store copies and fragments, given in parts by key."""

    name = "put"
    _head, taken = msgpack.Decoder(PutHead).decode, msgpack.Decoder(Taken).decode

    def start(
        self, peers: Peers, node: Node, since: int, kept: Mapping[str, list[Bytes]], spare_seconds: float = 0
    ) -> asyncio.Future[bytes]:
        """The answer counts only once it is `taken`, and has passed its `check`."""
        lengths = {key: size_of(it) for key, it in kept.items()}
        head = PutHead(since, reserve_is_open(), is_cold(), is_again(), lengths, spare_seconds)
        try:
            return peers.start(node, "blobs", self.name, _joined(head, chain(*kept.values())))
        except Unavailable as error:
            refused = asyncio.get_running_loop().create_future()
            refused.set_exception(error)
            return refused

    def request(self, body: Bytes) -> tuple[PutHead, dict[str, Bytes]]:
        encoded, rest = _parted(body)
        head = self._head(encoded)
        ends = pairwise(accumulate(head.lengths.values(), initial=0))
        return head, {key: rest[start:stop] for key, (start, stop) in zip(head.lengths, ends, strict=True)}


class _Read:
    """Read ranges. The holder answers as many of the first as make a call's worth of bytes, with None for each that it
    cannot read."""

    name = "read"
    request = msgpack.Decoder(list[Read]).decode
    _heads = msgpack.Decoder(list[tuple[Held, int, int] | None]).decode

    async def call(self, peers: Peers, node: Node, reads: list[Read]) -> list[Given | None]:
        encoded, rest = _parted(await peers.call(node, "blobs", self.name, msgpack.encode(reads)))
        heads = self._heads(encoded)
        parts = _cut(rest, (head[2] for head in heads if head))
        return [Given(head[0], head[1], next(parts)) if head else None for head in heads]

    def answer(self, given: list[Given | None]) -> list[Bytes]:
        heads = [it and (it.held, it.size_bytes, len(it.data)) for it in given]
        return _joined(heads, (it.data for it in given if it))


def _joined(head: object, parts: Iterable[Bytes]) -> list[Bytes]:
    """A message of an encoded head and raw parts. Within MessagePack, the parts would be copied at both ends."""
    encoded = msgpack.encode(head)
    return [len(encoded).to_bytes(_LENGTH_BYTES) + encoded, *parts]


def _parted(body: Bytes) -> tuple[memoryview, memoryview]:
    view, end = memoryview(body), _LENGTH_BYTES + int.from_bytes(body[:_LENGTH_BYTES])
    return view[_LENGTH_BYTES:end], view[end:]


def _cut(rest: memoryview, lengths: Iterable[int]) -> Iterator[Bytes]:
    for start, stop in pairwise(accumulate(lengths, initial=0)):
        yield rest[start:stop] if stop - start >= _COPIED_BYTES else bytes(rest[start:stop])


class Found(msgspec.Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """What one node has of one object."""

    sound: list[Held]
    damaged: list[Held]
    is_missed: bool
    """Whether it has lost some of it, or may have."""
    is_deleted: bool


class Reports(msgspec.Struct, forbid_unknown_fields=True):
    whole_at: int | None
    found: list[Found]

    def report(self, position: int) -> Report:
        found = self.found[position]
        return Report(found.sound, self.whole_at, found.is_missed or bool(found.damaged), found.is_deleted)


class Listed(msgspec.Struct, Generic[N], forbid_unknown_fields=True):
    found: list[N]
    is_whole: bool
    """Whether the node was whole before it looked."""
    since: int
    """The `since` of the newest layout that the node knew of after it looked."""


class Audit(NamedTuple):
    epoch: int
    cursors: dict[str, AuditCursor]
    """By id, for the machines that have more to verify."""


class Deletion(NamedTuple):
    voters_term: int
    """Of the map of the refs that decided it. Past voters may have started a stale store, whose garbage is not ours."""
    names: list[str]


class Cursor(NamedTuple):
    feed_id: bytes = b""
    position: int = 0


Era: TypeAlias = tuple[int, int]
"""The `since` of a map's first layout, and of its last."""


Effect: TypeAlias = Literal["frees", "moves", "adds"]
"""What a mover's gift leads to: its holder drops as much or more, others do, or nobody does."""


class Walked(NamedTuple):
    """A mover has placed the objects of its slots whose names sort before `end`."""

    version: int = 0
    team: tuple[str, ...] = ()
    """The machines among which it took the slots to be shared."""
    end: bytes = b""


class Progress(msgspec.Struct):
    objects: int = 0
    missing: int = 0
    """Copies that the node knows it lacks, or holds damaged."""
    misplaced: int = 0
    """What it keeps only until the object is as the map wants it."""
    waiting_for: list[str] = []
    """The nodes that it has yet to catch up with, while it is not whole."""
    stored_bytes: int = 0
    beyond_repair: int = 0
    """Those of the missing copies of which no node has an intact one."""
    only_in_history: int = 0
    """Those of these of which no node has any, and that no branch or pin showed at the last `check`."""
    hung: bool = False
    """Whether its disk has kept a read waiting for so long that others give up on it."""
    has_kept_its_disk: bool = False
    """Whether its keeper runs, and knows of no loss since the node was last whole."""
    version: int = 0
    """Of the map that its keeper follows. The rest are given only during a move."""
    to_move: int = 0
    """Those of its objects that the move has yet to pass."""
    stuck: int = 0
    """Objects that hold up the move, since its mover could not read them."""
    stranded: int = 0
    """Published objects that the end of the move would lose. Nothing else holds it up."""
    loss: Loss = Loss()
    """Those, and the ones that were given up before."""
    crowded: list[str] = []
    """The ids of the machines that had no room for its mover's gifts."""
    failing: list[str] = []
    """Those of the machines to which its mover's calls failed."""
    walked: Walked = Walked()
    scans: int = 0


class NodeStatus(Progress, kw_only=True, forbid_unknown_fields=True):
    whole: bool
    """Whether it has caught up since it started. Until then it counts as failed."""
    disk_total_bytes: int
    disk_free_bytes: int
    full: bool
    disk: str = ""
    rooms: dict[Effect, int] = {}
    """For gifts, in bytes."""
    are_users_busy: bool = False


PUT = _Put()
READ = _Read()
FETCH = Method[list[str], list[bytes | None]]("blobs", "fetch")
"""All that is stored under each of the first few keys, unchecked, or None."""
STATUS = Method[None, NodeStatus]("blobs", "status")
EPOCHS = Method[None, Listed[int]]("blobs", "epochs")
NAMES = Method[int, Listed[str]]("blobs", "names")
DELETE = Method[Deletion, int]("blobs", "delete")
"""The answer is the `since` of the newest layout that the node knows of."""
MARKS = Method[None, Listed[str]]("blobs", "marks")
PUT_MARK = Method[str, None]("blobs", "put_mark")
DELETE_MARKS = Method[Deletion, int]("blobs", "delete_marks")
REPORT = Method[list[str], Reports]("blobs", "report")
SKIM = Method[list[str], Reports]("blobs", "skim")
"""`REPORT` that reads and syncs nothing, and so calls whatever is there sound."""
READ_SMALL = Method[list[str], dict[str, bytes]]("blobs", "read_small")
AUDIT = Method[Audit, Audited]("blobs", "audit")
LOSSES = Method[None, list[str]]("blobs", "losses")
JUDGE_LOSSES = Method[dict[str, Verdict], None]("blobs", "judge_losses")


# ------------------------------------------------------------------------------------------------------------
# What an operator asks about the copies.


async def storage_status(peers: Peers) -> dict[str, NodeStatus | None]:
    """By id, the status of each storage node, or None if it cannot be reached."""
    nodes = [peers.live.node(id) for id in peers.live.map.zones()]
    replies = await STATUS.each(peers, nodes, None)
    return {node.id: replies.get(node.id) for node in nodes}


async def whole_nodes(peers: Peers) -> dict[str, NodeStatus]:
    return {id: it for id, it in (await storage_status(peers)).items() if it and it.whole}
