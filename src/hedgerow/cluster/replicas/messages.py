"""What nodes say to each other's `blobs` role. The body of a `put` is the object's name, then its bytes."""

from typing import Literal, TypeAlias

import msgspec

from hedgerow.cluster.calls.methods import Method

Condition: TypeAlias = Literal["good", "damaged", "missing", "deleted"]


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


STATUS = Method[None, NodeStatus]("blobs", "status")
EPOCHS = Method[None, list[int]]("blobs", "epochs")
NAMES = Method[int, list[str]]("blobs", "names")
DELETE = Method[list[str], None]("blobs", "delete")
MARKS = Method[None, list[str]]("blobs", "marks")
PUT_MARK = Method[str, None]("blobs", "put_mark")
DELETE_MARKS = Method[list[str], None]("blobs", "delete_marks")
INSPECT = Method[list[str], Inspection]("blobs", "inspect")
FEED = Method[FeedRequest, FeedPage]("blobs", "feed")
