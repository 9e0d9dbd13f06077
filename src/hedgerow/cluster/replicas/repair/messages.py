"""What a keeper says to the `blobs` role of other nodes. Entries and keys are joined, in binary."""

import msgspec

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.replicas.messages import Cursor, Effect, Era


class FeedRequest(msgspec.Struct, forbid_unknown_fields=True):
    node: str
    era: Era
    cursor: Cursor
    positions: bytes
    """For each slot, the caller's position in its row. If there are none, it wants no entries."""
    f: int


class FeedPage(msgspec.Struct, forbid_unknown_fields=True):
    cursor: Cursor
    """Where to go on from."""
    entries: bytes
    """The entries of the objects that the caller owns."""
    unsettled: list[int]
    """The epochs in which the caller may have been a spare."""
    more: bool
    settled: int
    """Every node but the caller has what it owns of the feed up to this position."""
    scans: int
    """How many scans of the folder had ended before this page was read."""
    whole: bool
    era: Era
    version: int
    """`era` and `version` are those of the map that the keeper follows."""


class ListRequest(msgspec.Struct, forbid_unknown_fields=True):
    start: bytes
    last_epoch: int
    slots: bytes
    """A byte for each slot, nonzero if the caller wants its entries."""


class ListPage(msgspec.Struct, forbid_unknown_fields=True):
    entries: bytes
    end: bytes
    """The page has all entries that sort before this."""
    version: int
    """The version of the map that the keeper followed when it listed the entries."""
    whole: bool
    wanted: bytes
    """The entries that it knows to be lost or damaged."""


class Gift(msgspec.Struct, forbid_unknown_fields=True):
    stored: dict[str, bytes]
    """By key."""
    replaces: bool
    """Whether to write even those that the holder has."""
    undeletes: list[str]
    """The names to store even if the holder has noted them as deleted."""
    effects: dict[str, Effect]
    """By key."""
    may_be_damaged: bool = False


class Receipt(msgspec.Struct, forbid_unknown_fields=True):
    are_users_busy: bool = False
    crowded_out: list[str] = []
    """The keys for which it has no room."""


class Versioned(msgspec.Struct, forbid_unknown_fields=True):
    version: int
    """The version of the caller's map."""
    keys: list[str]
    voters_term: int = 0
    """That map's `voters_term`, since a stale store counts versions of its own."""


FEED = Method[FeedRequest, FeedPage]("blobs", "feed")
LIST = Method[ListRequest, ListPage]("blobs", "list")
MAKE = Method[list[str], dict[str, bytes]]("blobs", "make")
"""Rebuild these fragments from those of any machines, and answer with those that could be."""
GIVE = Method[Gift, Receipt]("blobs", "give")
READ_BACK = Method[Versioned, list[bytes | None]]("blobs", "read_back")
"""The digest of what is durably stored under each key. No drop for an older map will take it away."""
DROP = Method[Versioned, None]("blobs", "drop")
"""Drop these keys. The keeper does so soon, unless it has a newer map by then."""
