"""Batches, the stretch of them that a member has in memory, and the changes of voters among them."""

import struct
from bisect import bisect_left
from typing import NamedTuple, TypeAlias

import msgspec
from blake3 import blake3

# ------------------------------------------------------------------------------------------------------------
# The changes of voters that a journal has been through, by which two journals that have parted are judged.
#
# Terms order the journals of one history. Past voters on old disks can start a second, whose terms soon pass the
# first's.

SALVAGE_LEAP = 1 << 32
"""A salvage skips this many terms and revisions, so that it does not use again those of the batches that it loses."""


class Step(NamedTuple):
    """A change of voters, or a salvage. The life of its leader tells it from any other in a term of that number."""

    term: int
    life: int = 0
    is_salvage: bool = False
    twins: tuple[str, ...] = ()
    """See `Quorum`."""


Lineage: TypeAlias = tuple[Step, ...]
"""The first step has no life. It stands for all those up to 0.7.0, of which only the last one's term is known."""
UNCHANGED: Lineage = (Step(0),)


class Line(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """What a member says of its descent."""

    store: str = ""
    steps: Lineage = UNCHANGED
    """The steps in its journal, committed or not."""
    known: Lineage = ()
    """The latest steps that it knows to be committed anywhere, if they differ from `steps`."""
    voters_term: int = 0
    """The term of the last change of voters of which its node knows."""
    stale: frozenset[tuple[int, int]] = frozenset()
    """The first term, and its leader's life, of each history that some member has found to be stale."""


def covers(lineage: Lineage, other: Lineage) -> bool:
    """Whether it has every step of the other, or an operator has since given those up."""
    has_all = lineage[0] >= other[0] if len(other) == 1 else lineage[: len(other)] == other
    return has_all or is_salvaged_since(lineage, other)


def is_salvaged_since(lineage: Lineage, other: Lineage) -> bool:
    return _last_salvage(lineage) > _last_salvage(other)


def _last_salvage(lineage: Lineage) -> int:
    return max((step.term for step in lineage if step.is_salvage), default=0)


# ------------------------------------------------------------------------------------------------------------
# Batches, and the stretch of them that a member has in memory.

KEPT_TERMS = 4096
"""How many of its last terms a journal remembers. Each takes about 40 bytes of a checkpoint."""
_NUMBERS = struct.Struct("<qQ")
_OVERHEAD_BYTES = 400
"""What a batch takes in memory beside its body."""


class Position(NamedTuple):
    """The end of a batch. Of two journals, the one that ends at the greater position is the better."""

    term: int
    revision: int
    digest: bytes
    """Covers the whole journal up to here."""


BLANK = Position(-1, 0, b"")
"""Where a member stands that has no journal. Term 0 is that of the checkpoint on which a journal is founded."""


Voters: TypeAlias = tuple[str, ...]
"""The members of which a majority counts, by name. It is empty where none are recorded, as up to 0.6.0."""


class Change(NamedTuple):
    since: Position
    """The end of the batch that brought the voters, or the position of a later checkpoint."""
    voters: Voters
    lineage: Lineage = ()


class Term(NamedTuple):
    number: int
    life: int
    """The life of its leader. Another history may have a term of the same number."""
    after: Position
    """Where the term before it ended."""
    followers: Voters = ()
    """If it changed the voters, the members that had synced the term before it."""


class Ancestry(NamedTuple):
    """What a journal remembers of the batches that it no longer has. Up to 0.7.0 that was nothing."""

    lineage: Lineage = ()
    terms: tuple[Term, ...] = ()


NO_ANCESTRY = Ancestry()


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    after: Position
    end: Position
    body: bytes
    """The changes of its transactions. A term's opening batch has none."""
    voters: Voters = ()
    """The voters from this batch on, if they change. Only an opening batch has any."""
    life: int = 0
    """In an opening batch, the leader's life."""
    lineage: Lineage = ()
    """With `voters`, the steps that have led to them."""
    followers: Voters = ()
    """See `Term`."""

    @classmethod
    def make(
        cls,
        after: Position,
        term: int,
        revision: int,
        body: bytes,
        voters: Voters = (),
        life: int = 0,
        lineage: Lineage = (),
        followers: Voters = (),
    ) -> "Batch":
        content = body + "\0".join(voters).encode() if voters else body
        if life:
            content += msgspec.msgpack.encode((life, lineage, *followers))
        digest = blake3(after.digest + _NUMBERS.pack(term, revision) + content).digest(16)
        return cls(after, Position(term, revision, digest), body, voters, life, lineage, followers)

    def is_intact(self) -> bool:
        term, revision, _ = self.end
        return self == Batch.make(self.after, term, revision, *msgspec.structs.astuple(self)[2:])


class Chain:
    """The batches from `base` to `tail`. Those up to `committed` are in every later leader's journal."""

    def __init__(self, base: Position, voters: Voters = (), ancestry: Ancestry = NO_ANCESTRY) -> None:
        self.base = self.committed = self.tail = base
        self._next: dict[Position, Batch] = {}
        self._offsets = {base: 0}
        self._changes = [Change(base, voters, ancestry.lineage)]
        self._terms = list(ancestry.terms)

    @property
    def voters(self) -> Voters:
        """The latest voters, committed or not."""
        return self._changes[-1].voters

    def change_at(self, position: Position) -> Change:
        if (last := self._changes[-1]).since <= position:
            return last
        return next(it for it in reversed(self._changes) if it.since <= position)

    def ancestry_at(self, position: Position) -> Ancestry:
        terms = self._terms[: bisect_left(self._terms, (position.term + 1,))]
        return Ancestry(self.change_at(position).lineage, tuple(terms[-KEPT_TERMS:]))

    def life_at(self, position: Position) -> int:
        """The life that led this journal's term with the position's number, or 0."""
        at = bisect_left(self._terms, (position.term,))
        return next((it.life for it in self._terms[at : at + 1] if it.number == position.term), 0)

    def descends_from(self, position: Position, life: int) -> bool | None:
        """Whether a position, in a term that this life led, is in the journal. None if it is too old to tell."""
        if position.term <= 0 or position in self:
            return True
        if position >= self.base:
            return False
        if not self._terms or position <= self._terms[0].after:
            return False if life and len(self._terms) < KEPT_TERMS else None
        at = bisect_left(self._terms, (position.term + 1,))
        end = min(self._terms[at].after, self.base) if at < len(self._terms) else self.base
        return 0 != life == self.life_at(position) and (position == end or position.revision < end.revision)

    def __contains__(self, position: Position) -> bool:
        return position in self._offsets

    def would_undo(self, batch: Batch) -> bool:
        return batch.after < self.committed and batch.end not in self._offsets

    def add(self, batch: Batch) -> bool:
        """Put a batch after its parent, in place of any fork there. Returns whether it is new."""
        if batch.end in self._offsets:
            return False
        if self.would_undo(batch):
            raise ValueError(f"a batch after {batch.after} would undo what was committed: {self.committed}")
        fork = batch.after
        while cut := self._next.pop(fork, None):
            fork = cut.end
            del self._offsets[fork]
            if cut.voters:
                self._changes.pop()
            if cut.life:
                self._terms.pop()
        if batch.voters:
            self._changes.append(Change(batch.end, batch.voters, batch.lineage))
        if batch.life:
            self._terms.append(Term(batch.end.term, batch.life, batch.after, batch.followers))
        self._offsets[batch.end] = self._offsets[batch.after] + len(batch.body) + _OVERHEAD_BYTES
        self._next[batch.after], self.tail = batch, batch.end
        return True

    def commit(self, position: Position) -> None:
        if position > self.committed and position in self._offsets:
            self.committed = position

    def between(self, start: Position, end: Position, most_bytes: float = float("inf")) -> list[Batch]:
        """The batches after `start` up to `end`, stopping at the first that reaches `most_bytes`."""
        batches: list[Batch] = []
        while start < end and most_bytes > 0:
            batches.append(batch := self._next[start])
            start, most_bytes = batch.end, most_bytes - len(batch.body) - _OVERHEAD_BYTES
        return batches

    def bytes_between(self, start: Position, end: Position) -> int:
        return self._offsets[end] - self._offsets[start]

    def trim(self, keep_bytes: int) -> None:
        """Forget the oldest of the committed batches."""
        while self.bytes_between(self.base, self.committed) > keep_bytes:
            del self._offsets[self.base]
            self.base = self._next.pop(self.base).end
        del self._terms[: max(bisect_left(self._terms, (self.base.term,)) - KEPT_TERMS, 0)]
