"""What members say to each other, and what they write. A message may be lost, repeated, or late by any time.

A *life* is a random number that a member's process draws when it starts. Messages name lives where they must not
outlast a restart. A member may have several lives at once, as when its machine is cloned, and a message may reach any.
"""

from typing import Any, Literal, NamedTuple, TypeAlias

import msgspec

from hedgerow.cluster.journal.consensus.chain import (
    BLANK,
    NO_ANCESTRY,
    Ancestry,
    Batch,
    Chain,
    Line,
    Position,
    Voters,
)


class Seat(NamedTuple):
    """The one life that may vote for a member, and the term that gave it that right. The later of two counts."""

    term: int
    life: int


NO_SEAT = Seat(0, 0)
VACANT, AWAY = -2, -1
"""These stand in a seat in place of a life. A seat is first made vacant, and marked as away once that is committed.

The mark keeps the vacancy's term, so it counts before the vacancy, and never before a seat that was given since.
"""
Seats: TypeAlias = dict[str, Seat]
"""Each member's seat. The dict is never changed in place. A member that has left stays in it, so that no older seat can
come back."""


class Standing(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What a member keeps on disk beside its batches."""

    promise: int = 0
    is_sound: bool = False
    """False from when its files were found missing or damaged, until it has caught up."""
    store: str = ""
    """The store's id, once that is committed."""
    seats: Seats = {}
    """The seats of the term that it promised."""


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False, forbid_unknown_fields=True):
    pass


class Poll(_Message, frozen=True):
    """Asks for a `Report`."""

    line: Line = Line()


class Report(_Message, frozen=True):
    life: int
    promise: int
    tail: Position
    store: str
    is_voter: bool
    is_sound: bool
    is_free: bool
    """Whether it hears no leader, other than the member that asks."""
    seats: Seats
    handicap: int
    committed: Position = BLANK
    line: Line = Line()
    committed_life: int = 0
    tail_life: int = 0
    """The lives of the leaders that wrote `committed` and `tail`."""
    high_water: Position = BLANK
    is_outdated: bool = False
    """Set by whoever hears it, if the journal lacks a change of voters."""

    @property
    def worth(self) -> tuple[bool, Position]:
        """Of two journals, the better has the greater worth."""
        return not self.is_outdated and self.tail != BLANK, self.tail

    @property
    def standing(self) -> Standing:
        return Standing(self.promise, self.is_sound, self.store, self.seats)


class VoteRequest(_Message, frozen=True):
    """Asks for a promise to refuse all earlier terms."""

    term: int
    candidate_life: int
    tail: Position
    store: str
    life: int
    standing: Standing
    """With `life`, what the receiver reported. If either has changed, it refuses."""
    seats: Seats
    line: Line = Line()
    is_salvage: bool = False


class Vote(_Message, frozen=True):
    """The promise is on disk."""

    term: int
    candidate_life: int


class Refusal(_Message, frozen=True):
    """The vote will not come, so the candidate need not wait for it."""

    term: int
    candidate_life: int


class Append(_Message, frozen=True):
    """Batches from the leader. With none, it is a heartbeat."""

    term: int
    after: Position
    batches: tuple[Batch, ...]
    committed: Position
    round: int
    """Goes up when reads wait to hear that the sender still leads."""
    seats: Seats
    is_deaf: bool = False
    """Whether the sender has stopped hearing a majority. Its followers then count the time as silence."""
    line: Line = Line()


class Ack(_Message, frozen=True):
    term: int
    """The sender's promise. If it exceeds the leader's term, this is a refusal."""
    life: int
    is_voter: bool
    round: int
    stored: Position | None
    """How much of this leader's journal is on the sender's disk."""


class Missed(_Message, frozen=True):
    """The sender lacks the batch that an `Append` followed."""

    term: int
    life: int
    tail: Position
    committed: Position


class Snapshot(_Message, frozen=True):
    """The whole map, for a member whose journal does not meet the leader's."""

    term: int
    life: int
    replaces: Position
    """With `life`, what the receiver said in `Missed`. If either has changed, it refuses."""
    position: Position
    seats: Seats
    state: Any = None
    """The map at `position`. A replica neither fills it in nor looks at it."""
    voters: Voters = ()
    ancestry: Ancestry = NO_ANCESTRY
    """`voters` and `ancestry` are as of `position`."""
    line: Line = Line()
    base: Position = BLANK
    """The leader has looked for `replaces` among all its batches since this."""
    table: Any = None
    """`state` as a `KeyMap`, if its receiver has made one while the pages arrived."""

    def chain(self) -> Chain:
        return Chain(self.position, self.voters, self.ancestry)


class Synced(_Message, frozen=True):
    """From a member to itself: the journal of this term's leader is on its disk up to `position`."""

    term: int
    position: Position
    is_welcome: bool


Message: TypeAlias = Poll | Report | VoteRequest | Vote | Refusal | Append | Ack | Missed | Snapshot | Synced
Letter: TypeAlias = tuple[str, Message]
"""A message, and the member that it is for."""

Fate: TypeAlias = Literal["replaced", "set aside", "stale"]
"""What becomes of the files that a snapshot takes the place of. Stale ones are set aside too, and the operator is
told."""


class Write(msgspec.Struct, frozen=True, gc=False):
    """Writes are synced in order. A crash may leave a write's snapshot without the rest, and splits it no further."""

    snapshot: Snapshot | None
    """Takes the place of all that was written before, except the standing."""
    standing: Standing
    batches: list[Batch]
    committed: Position
    letters: list[Letter]
    """To be sent once it is synced, and not before."""
    fate: Fate = "replaced"
