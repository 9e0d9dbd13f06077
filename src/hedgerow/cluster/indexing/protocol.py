"""What is sent to the holders of the index."""

import asyncio
from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import Struct, msgpack

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Hint
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map, Share
from hedgerow.cluster.settings.config import Node
from hedgerow.format.claims import Claims, Matches, squeeze_matches
from hedgerow.format.segment import Segment
from hedgerow.index.interface import NO_MATCHES, Slots

Request = TypeVar("Request")
Answer = TypeVar("Answer")
ARCHIVE: Slots = 0
"""Names the share that has the archive's keys, where a share's slots are expected. That share has its keys in all
slots."""
PROBE_CLAIMS = 1 << 16
"""The most claims in one probe."""
OVERHEAD_BYTES = 500
"""The memory that it takes to keep a segment's claims, beside the claims themselves."""


class Part(NamedTuple):
    """A share, with its holders as nodes. Any of them can answer."""

    slots: Slots
    holders: tuple[Node, ...]


def archive_shares(shares: Iterable[Share]) -> tuple[Share, ...]:
    """The archive's share, which has the same holders as slot 0.

    Its first holder is that slot's second, which is seldom asked about anything else.
    """
    return tuple(Share(ARCHIVE, it.holders[1:] + it.holders[:1]) for it in shares if it.slots & 1)


def holders_of(map: Map, share: Slots) -> list[str]:
    """The ids of those that hold a share, and then of those that are making it."""
    if share != ARCHIVE:
        return map.index_holders(share)
    return [*{id: None for it in archive_shares((*map.index, *map.next_index)) for id in it.holders}]


def nearest_first(live: LiveMap, part: Part) -> Part:
    """The order of a part's holders in a quiet cluster: this node's zone first, if that has a copy of every share."""
    is_whole = all(live.me.zone in {live.node(id).zone for id in it.holders} for it in live.map.index)
    zone = live.me.zone if is_whole else None
    return Part(part.slots, tuple(sorted(part.holders, key=lambda node: node.zone != zone)))


def words_producer(segment: Segment) -> str | None:
    """The producer of a segment's claims as `squeeze` takes it, which is None for ids."""
    return None if segment.claims_ids else segment.producer


class Announcement(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    slots: Slots
    claims: dict[str, bytes]
    """By object: the squeezed claims of a segment in this part."""


class Rivals(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    upto: int
    """How far the shard must have read."""
    number: int
    segment: Segment
    """A shard that has not heard its claims raises `Absent`."""


class Probe(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    upto: int
    exact: bool
    keys: bytes
    details: bytes
    """For ids, only their low halves."""

    def claims(self) -> Claims:
        details = np.frombuffer(self.details, np.uint32 if self.exact else np.uint64)
        return Claims(np.frombuffer(self.keys, np.uint64), details.astype(np.uint64, copy=False), self.exact)


class Addressed(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    incarnation: str
    slots: Slots


class Questions(Addressed, array_like=True, gc=False, forbid_unknown_fields=True):
    rivals: list[Rivals]
    probes: list[Probe]
    voters_term: int
    """The `voters_term` of the caller's map. A holder that runs a stale store has the same incarnation, but another
    log."""
    announced: dict[str, bytes]
    """As in an `Announcement`."""
    beat_seconds: float = 0
    """The interval between the caller's rounds. Its questions may wait about as long for other fronts' claims, so the
    holder need not hurry."""


class Crowd(Addressed, array_like=True, gc=False, forbid_unknown_fields=True):
    probe: Probe
    left_out: list[int] | None
    """As for `Index.crowd`."""
    voters_term: int = 0


class Wanted(Addressed, array_like=True, gc=False, forbid_unknown_fields=True):
    segments: list[Segment]


class Found(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """`Matches`, as they travel."""

    squeezed: bytes
    twins: bytes
    unlisted: bytes
    lacking: bytes

    @classmethod
    def of(cls, found: Matches, exact: bool) -> "Found":
        return cls(squeeze_matches(found, exact), *(each.tobytes() for each in found[3:]))

    def rest(self) -> Matches:
        """All but what is squeezed."""
        twins, *others = (np.frombuffer(it, np.int64) for it in (self.twins, self.unlisted, self.lacking))
        return Matches(*NO_MATCHES[:3], twins.reshape(2, -1), *others)


class Answers(Struct, array_like=True, gc=False, forbid_unknown_fields=True):
    """An answer for each question. It is None if the question met a crowd, and must be asked again with `CROWD`."""

    rivals: list[list[int] | None]
    probes: list[Found | None]


class Frequent(Method[Request, Answer]):
    """A method that can be called without a task."""

    def start(self, peers: Peers, node: Node, request: Request) -> asyncio.Future[bytes]:
        return peers.start(node, self._role, self._name, msgpack.encode(request))

    def answer(self, body: bytes) -> Answer:
        return self._answers.decode(body)

    def tell(self, peers: Peers, nodes: Iterable[Node], request: Request) -> None:
        body = msgpack.encode(request)
        for node in nodes:
            peers.tell(node, self._role, self._name, body)

    def heard_by(self, function: Callable[[Request], None]) -> dict[str, Hint]:
        return {self._name: lambda body: function(self._requests.decode(body))}


ANNOUNCE = Frequent[Announcement, None]("index", "announce")
ASK = Frequent[Questions, Answers]("index", "ask")
CROWD = Method[Crowd, Found]("index", "crowd")
WORK_OUT = Method[Wanted, dict[str, bytes]]("index", "work_out")
POSITION = Method[None, int | None]("index", "position")
"""How far a node has read the log: the least among the shares for which it answers."""
HELD = Method[None, dict[Slots, int]]("index", "held")
"""The position in each share, those that it is still making included."""
IS_MARKED = Method[None, bool]("home", "is_marked")
"""Whether the node's own cluster file gives it `index = true`."""
CRAMPED = Method[None, list[Slots]]("home", "cramped")
"""The node's shares that take too much of its memory."""
REBUILD = Method[Addressed, None]("index", "rebuild")


# ------------------------------------------------------------------------------------------------------------
# What the balancer and `status` ask of a holder whose position is behind, to learn why.

REACHED = Method[None, int | None]("index", "reached")
"""As `POSITION`, but counting the stored runs that it has yet to copy, from which it can answer."""
CALLS_OUT = Method[None, bool]("index", "calls_out")
"""Whether it can read from the journal. A holder that can only be called gets no further in the log."""
