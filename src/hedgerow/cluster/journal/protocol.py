"""What the journal's members and their callers both need to know."""

from pathlib import Path
from typing import Literal, TypeAlias

import msgspec

from hedgerow.api.timeouts import ELECTION_SECONDS
from hedgerow.cluster.calls.methods import Answer, Method, Request
from hedgerow.cluster.journal.consensus.chain import SALVAGE_LEAP, Position
from hedgerow.cluster.journal.consensus.election import Order
from hedgerow.cluster.journal.rounds import Pace
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.settings.config import Node
from hedgerow.storage.refs import Entry, Life

State: TypeAlias = Literal["leading", "following", "catching up", "waiting"]

NOT_LEADING = b""
"""The answer to a call that is for the leader, from a member that has done nothing about it."""
HOLD_SECONDS = 2 * ELECTION_SECONDS
"""How long a member holds the question whether it leads before it says no, in case it is about to be elected."""


class Status(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    state: State
    is_voter: bool
    leader: str | None
    """The id of its machine, as are those of `away` and `voters`."""
    term: int
    revision: int
    keys: int
    disk_bytes: int
    store: str
    waiting_for: str | None
    held_seconds: float = 0
    """The longest that its loop has been held since the member read its files."""
    starved_share: float = 0
    segments: int = 0
    """The number of the last in the log."""
    life: Life | None = None
    bucket: str | None = None
    """Where its cluster file keeps the objects."""
    away: list[str] = []
    """The voters whose seats it knows to be marked so, once that is committed."""
    voters: tuple[str, ...] = ()
    """The latest voters that its journal records."""


class Voting(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What the leader knows of the members, by id."""

    voters: frozenset[str]
    """The voters that are in force."""
    wanted: frozenset[str]
    ready: frozenset[str]
    """The members, voters or wanted, that answer and keep up."""

    @property
    def waiting_for(self) -> str | None:
        """Why the voters are not yet those that are wanted."""
        if self.voters == self.wanted:
            return None
        if late := (self.wanted - self.voters or self.wanted) - self.ready:
            return f"the journal on {', '.join(sorted(late))} to catch up"
        return "the journal's voters to change"


class Lead(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Which journal a member leads. It may be a stale one, or another store's."""

    origin: str
    voters_term: int
    position: Position
    life: int
    has_parted: bool
    """Whether it lacks what the caller's last leader had committed."""
    machines: frozenset[str] = frozenset()
    """The machines in that journal's map, if it has one."""

    def is_stale_beside(self, map: Map) -> bool:
        """Whether this journal is from before the voters of the caller's map.

        The term alone cannot tell, since a stale store that grows can pass the map's. But it then lacks the voters that
        the true store has added.
        """
        if self.voters_term < map.voters_term:
            return True
        is_salvaged = self.voters_term // SALVAGE_LEAP > map.voters_term // SALVAGE_LEAP
        has_all = not self.machines or self.machines.issuperset(map.voters)
        return self.origin == map.origin and not (is_salvaged or has_all)


class LeaderMethod(Method[Request, Answer]):
    """A call that `JournalRefs` takes to the leader. Another member answers `NOT_LEADING`."""

    def __init__(self, name: str) -> None:
        super().__init__("journal", name)


GET = LeaderMethod[tuple[str, ...], list[Entry | None]]("get")
SCAN = LeaderMethod[tuple[str, str, int, float], list[dict[str, Entry]]]("scan")
"""The entries of a range of keys, all as of one instant, in pages. The pages and their keys are in order."""
Decided: TypeAlias = tuple[list[int | None], Pace]
"""A verdict for each item of a list."""
COMMIT = LeaderMethod[tuple[float, list[msgspec.Raw]], Decided]("commit")
"""The mean age of the caller's requests, and transactions. Those are decided in order, and each by itself."""
LEADS = LeaderMethod[Lead | None, Lead]("leads")
VOTING = LeaderMethod[None, Voting]("voting")

LETTER = "letter"
"""A message of the consensus, from one member to another. It has no answer."""
HEARS = "hears"
"""The answer is the id of the leader that a member has just heard, or empty."""
LEADER = Method[None, Node | None]("journal", "leader")
STATUS = Method[None, Status]("journal", "status")
ALLOW = Method[Order, None]("journal", "allow")


def folder_of(node: Node) -> Path:
    return Path(node.data, "journal")
