"""Batches, and the stretch of them that a member has in memory."""

import struct
from typing import NamedTuple, TypeAlias

import msgspec
from blake3 import blake3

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
    """Of the batch that brought the voters, or of a later checkpoint."""
    voters: Voters


class Batch(msgspec.Struct, frozen=True, array_like=True, gc=False):
    after: Position
    end: Position
    body: bytes
    """The changes of its transactions. A term's opening batch has none."""
    voters: Voters = ()
    """Those from this batch on, if they change. Only an opening batch has any."""

    @classmethod
    def make(cls, after: Position, term: int, revision: int, body: bytes, voters: Voters = ()) -> "Batch":
        content = body + "\0".join(voters).encode() if voters else body
        digest = blake3(after.digest + _NUMBERS.pack(term, revision) + content).digest(16)
        return cls(after, Position(term, revision, digest), body, voters)

    def is_intact(self) -> bool:
        return self == Batch.make(self.after, self.end.term, self.end.revision, self.body, self.voters)


class Chain:
    """The batches from `base` to `tail`. Those up to `committed` are in every later leader's journal."""

    def __init__(self, base: Position, voters: Voters = ()) -> None:
        self.base = self.committed = self.tail = base
        self._next: dict[Position, Batch] = {}
        self._offsets = {base: 0}
        self._changes = [Change(base, voters)]

    @property
    def voters(self) -> Voters:
        """The latest, committed or not."""
        return self._changes[-1].voters

    def change_at(self, position: Position) -> Change:
        return next(it for it in reversed(self._changes) if it.since <= position)

    def __contains__(self, position: Position) -> bool:
        return position in self._offsets

    def add(self, batch: Batch) -> bool:
        """Put a batch after its parent, in place of any fork there. Returns whether it is new."""
        if batch.end in self._offsets:
            return False
        if batch.after < self.committed:
            raise ValueError(f"a batch after {batch.after} would undo what was committed: {self.committed}")
        fork = batch.after
        while cut := self._next.pop(fork, None):
            fork = cut.end
            del self._offsets[fork]
            if cut.voters:
                self._changes.pop()
        if batch.voters:
            self._changes.append(Change(batch.end, batch.voters))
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
