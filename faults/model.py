"""What a commit should hold, by the rules of writing and merging alone."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import replace

from faults import samples
from faults.record import Block, Request
from faults.samples import ROW

Cell = tuple[Block, str]
Owned = tuple[Block, int, str]  # a key of one variant of a row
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
    hidden: Mapping[Owned, Revision] = field(default_factory=dict)
    """The keys of rows that others have superseded. Each variant of a row has a payload, and so keys, of its own."""

    def get(self, cell: Cell) -> Revision | None:
        return self.buckets[cell[0].first % BUCKETS].get(cell)

    def updated(self, outcome: "Outcome") -> "State":
        buckets = list(self.buckets)
        for cell, revision in outcome.changes.items():
            place = cell[0].first % BUCKETS
            buckets[place] = Bucket({c: r for c, r in {**buckets[place], cell: revision}.items() if r})
        if not outcome.hidden:
            return State(tuple(buckets), self.hidden)
        return State(tuple(buckets), {key: r for key, r in {**self.hidden, **outcome.hidden}.items() if r})

    def keys_of(self, block: Block) -> dict[tuple[int, str], Revision]:
        """By the variant of the row, and the column."""
        found = {(variant, column): r for (its, variant, column), r in self.hidden.items() if its == block}
        if row := self.get((block, ROW)):
            cells = self.buckets[block.first % BUCKETS].items()
            found |= {
                (row.variant, column): r for (its, column), r in cells if its == block and column != ROW
            }
        return found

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
    changes: dict[Cell, Revision | None] = field(default_factory=dict)
    hidden: dict[Owned, Revision | None] = field(default_factory=dict)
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
    outcome, differences = Outcome(), list(source.differences(into))
    # Differing first rows that are refused leave their keys to be compared as they stand.
    revised = {block for block, _, _ in source.hidden} | {
        block
        for (block, column), theirs in differences
        if (ours := into.get((block, ROW)))
        and (ours.past or (column == ROW and _revises(ours, theirs, request)))
    }
    for cell, theirs in differences:
        if cell[0] not in revised or cell[1] == ROW:
            _merge_cell(outcome, cell, into.get(cell), theirs, request)
    for block in revised:
        _merge_keys(outcome, block, into, source, request)
    return outcome


def _revises(ours: Revision, theirs: Revision, request: Request) -> bool:
    return ours.variant != theirs.variant and bool(theirs.past or request.prefer)


def _merge_keys(outcome: Outcome, block: Block, into: State, source: State, request: Request) -> None:
    """Keys follow their row out of sight and back. Those that are out of sight refuse nothing."""
    before = into.get((block, ROW))
    after, keys = outcome.changes.get((block, ROW), before), into.keys_of(block)
    assert after
    stays = before is not None and before.variant == after.variant
    for (variant, column), theirs in source.keys_of(block).items():
        merged, cell, is_seen = Outcome(), (block, column), variant == after.variant
        lenient = request if is_seen or request.prefer else replace(request, prefer="into")
        _merge_cell(merged, cell, keys.get((variant, column)), theirs, lenient)
        if result := merged.changes.get(cell):
            keys[variant, column] = result
        outcome.conflicts |= merged.conflicts
        outcome.added += merged.added * (is_seen and stays)
    for (variant, column), revision in sorted(keys.items(), key=lambda item: item[0][0] == after.variant):
        is_seen = variant == after.variant
        if (is_seen or (before and variant == before.variant)) and not (
            is_seen and stays and into.get((block, column)) == revision
        ):
            outcome.changes[block, column] = revision if is_seen else None
        if into.hidden.get((block, variant, column)) != (hidden := None if is_seen else revision):
            outcome.hidden[block, variant, column] = hidden
        outcome.added += block.size * (is_seen and not stays)


def _merge_cell(
    outcome: Outcome, cell: Cell, ours: Revision | None, theirs: Revision, request: Request
) -> None:
    minted = frozenset([str(request.op_id)])
    if ours is None:
        result = theirs
    elif ours.variant == theirs.variant:
        result = ours.joined(theirs, minted)
    elif ours.supersedes(theirs) != theirs.supersedes(ours):
        winner, loser = (ours, theirs) if ours.supersedes(theirs) else (theirs, ours)
        result = Revision(winner.variant, winner.names, winner.past | loser.names | loser.past)
    elif request.prefer:
        winner = ours if request.prefer == "into" else theirs
        result = Revision(winner.variant, minted, ours.names | ours.past | theirs.names | theirs.past)
    else:
        outcome.conflicts[cell] = ours.variant, theirs.variant
        return
    if result != ours:
        outcome.changes[cell] = result
    if ours is None or result.variant != ours.variant:
        outcome.added += cell[0].size


def diff(old: State, new: State) -> Iterator[tuple[str, Cell]]:
    for cell, revision in new.differences(old):
        if (before := old.get(cell)) is None:
            yield "added", cell
        elif before.variant != revision.variant:
            yield "changed", cell
    yield from (("removed", cell) for cell, _ in old.differences(new) if new.get(cell) is None)
