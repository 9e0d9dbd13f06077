"""What a commit should hold, by the rules of writing and merging alone."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

from faults import samples
from faults.record import Block, Request
from faults.samples import ROW

Cell = tuple[Block, str]
Names = frozenset[int | str]
BUCKETS = 127


@dataclass(frozen=True)
class Revision:
    variant: int
    names: Names  # A first revision is named by its value, and a later one by its op id.
    past: Names = frozenset()

    def supersedes(self, other: "Revision") -> bool:
        return not self.past.isdisjoint(other.names)

    def joined(self, equal: "Revision", minted: Names) -> "Revision":
        """A superseded name stays dead, or a result would depend on whether an ancestor was merged again."""
        past = self.past | equal.past
        return Revision(self.variant, (self.names | equal.names) - past or minted, past)


class Bucket(dict[Cell, Revision]):
    """Part of a state. Commits share the buckets that they do not change."""

    @cached_property
    def totals(self) -> tuple[Counter[str], Counter[str]]:
        counts, sums = Counter[str](), Counter[str]()
        for (block, column), revision in self.items():
            counts[column] += block.size
            sums[column] += samples.checksum(block, column, revision.variant)
        return counts, sums

    @cached_property
    def rows(self) -> int:
        return sum(block.size for block, column in self if column == ROW)


@dataclass(frozen=True)
class State:
    buckets: tuple[Bucket, ...] = (Bucket(),) * BUCKETS

    def get(self, cell: Cell) -> Revision | None:
        return self.buckets[cell[0].first % BUCKETS].get(cell)

    def updated(self, changes: dict[Cell, Revision]) -> "State":
        buckets = list(self.buckets)
        for cell, revision in changes.items():
            place = cell[0].first % BUCKETS
            buckets[place] = Bucket({**buckets[place], cell: revision})
        return State(tuple(buckets))

    def differences(self, other: "State") -> Iterator[tuple[Cell, Revision]]:
        """The revisions here that are not the same there."""
        for mine, theirs in zip(self.buckets, other.buckets, strict=True):
            if mine is not theirs:
                yield from (
                    (cell, revision) for cell, revision in mine.items() if theirs.get(cell) is not revision
                )

    def rows(self) -> int:
        return sum(bucket.rows for bucket in self.buckets)

    def columns(self) -> tuple[tuple[str, int, int], ...]:
        counts, sums = Counter[str](), Counter[str]()
        for bucket in self.buckets:
            counts.update(bucket.totals[0])
            sums.update(bucket.totals[1])
        return tuple(sorted((name, count, sums[name] % samples.WORD) for name, count in counts.items()))


@dataclass
class Outcome:
    changes: dict[Cell, Revision] = field(default_factory=dict)
    conflicts: dict[Cell, tuple[int, int]] = field(default_factory=dict)  # the variants of both sides
    lacks_rows: bool = False
    added: int = 0
    unchanged: int = 0


def write(state: State, request: Request) -> Outcome:
    outcome, minted = Outcome(), frozenset([str(request.op_id)])
    columns = [f"{request.producer}/{key}" for key in request.keys] or [ROW]
    for block, variant in request.blocks:
        first = Revision(variant, frozenset([variant]))
        outcome.lacks_rows |= request.kind == "attach" and state.get((block, ROW)) is None
        for cell in ((block, column) for column in columns):
            old = state.get(cell)
            if old is None:
                outcome.changes[cell] = first
                outcome.added += block.size
            elif old.variant == variant:
                outcome.changes[cell] = old.joined(first, minted)
                outcome.unchanged += block.size
            elif request.force:
                outcome.changes[cell] = Revision(variant, minted, old.names | old.past)
                outcome.added += block.size
            else:
                outcome.conflicts[cell] = old.variant, variant
    return outcome


def merge(into: State, source: State, request: Request) -> Outcome:
    outcome, minted = Outcome(), frozenset([str(request.op_id)])
    for cell, theirs in source.differences(into):
        ours, size = into.get(cell), cell[0].size
        if ours is None:
            result = theirs
        elif ours.variant == theirs.variant:
            result = ours.joined(theirs, minted)
        elif ours.supersedes(theirs) != theirs.supersedes(ours):
            winner, loser = (ours, theirs) if ours.supersedes(theirs) else (theirs, ours)
            result = Revision(winner.variant, winner.names, winner.past | loser.names | loser.past)
        elif request.prefer and cell[1] != ROW:
            winner = ours if request.prefer == "into" else theirs
            past = ours.names | ours.past | theirs.names | theirs.past
            result = Revision(winner.variant, minted, past)
        else:
            outcome.conflicts[cell] = ours.variant, theirs.variant
            continue
        if result != ours:
            outcome.changes[cell] = result
        if ours is None or result.variant != ours.variant:
            outcome.added += size
    return outcome


def diff(old: State, new: State) -> Iterator[tuple[str, Cell]]:
    for cell, revision in new.differences(old):
        if (before := old.get(cell)) is None:
            yield "added", cell
        elif before.variant != revision.variant:
            yield "changed", cell
    yield from (("removed", cell) for cell, _ in old.differences(new) if new.get(cell) is None)
