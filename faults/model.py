"""What a commit should hold, by the rules of writing, merging and undoing alone."""

from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property

from faults import samples
from faults.record import Block, Request
from faults.samples import ROW

Cell = tuple[Block, str]
Slot = tuple[int | None, str]
"""The row's own, or a key of one variant of the row. Each variant has a payload, and so keys, of its own."""
Removal = tuple[str, int]  # an op id, and the variant that it took away
Names = frozenset[int | str | Removal]
ROW_SLOT: Slot = None, ROW
BUCKETS = 127


@dataclass(frozen=True)
class Revision:
    variant: int | None = None
    names: Names = frozenset()  # A first revision is named by its value, and a later one by its op id.
    past: Names = frozenset()
    removals: frozenset[Removal] = frozenset()

    def keeps_out(self, variant: int | None) -> bool:
        return any(removed == variant for _, removed in self.removals)

    def named(self, variant: int, names: Names, op_id: str) -> "Revision":
        """A superseded name stays dead, or a result would depend on whether an ancestor was merged again."""
        return replace(self, variant=variant, names=(self.names | names) - self.past or frozenset([op_id]))

    def replaced(self, variant: int | None, op_id: str) -> "Revision":
        ended = {removal for removal in self.removals if removal[1] == variant}
        names: Names = frozenset([] if variant is None else [op_id])
        return Revision(variant, names, self.past | self.names | ended, self.removals - ended)

    def undone(self, variant: int | None, op_id: str) -> "Revision":
        """With what it has removed, and perhaps an earlier variant in its place."""
        if self.variant is None:
            return self.replaced(variant, op_id)
        past, removals = self.past | {self.variant}, self.removals | {(op_id, self.variant)}
        return replace(self, past=past, removals=removals).replaced(variant, op_id)

    def merged(self, theirs: "Revision", prefer: str | None, op_id: str) -> "Revision | None":
        """None is a conflict."""
        past, names = self.past | theirs.past, self.names | theirs.names
        absent = Revision(past=past | names, removals=(self.removals | theirs.removals) - past)
        sides = [s for s in (self, theirs) if s.variant is not None and not absent.keeps_out(s.variant)]
        if len(sides) == 2 and self.variant is not None and self.variant == theirs.variant:
            return replace(absent, past=past).named(self.variant, names, op_id)
        winners = [s for s in sides if (past.isdisjoint(s.names) if len(sides) == 2 else s.names - past)]
        if len(sides) == 2 and len(winners) != 1:
            if prefer == "stays":  # It keeps its names, so a replacement that was made earlier still wins.
                kept = self.names - past or frozenset([op_id])
                return Revision(self.variant, kept, absent.past - kept, absent.removals)
            return absent.replaced((self if prefer == "into" else theirs).variant, op_id) if prefer else None
        for winner in winners:
            return Revision(
                winner.variant, winner.names - past, absent.past - (winner.names - past), absent.removals
            )
        return absent


class Sample(dict[Slot, Revision]):
    """All that a commit knows of one block, in sight or not."""

    def __missing__(self, slot: Slot) -> Revision:
        return Revision()

    @property
    def row(self) -> int | None:
        return self[ROW_SLOT].variant

    def shows(self, slot: Slot) -> bool:
        return slot == ROW_SLOT or slot[0] == self.row

    def shown(self) -> dict[Slot, int]:
        return {slot: r.variant for slot, r in self.items() if r.variant is not None and self.shows(slot)}

    def has_had(self, variant: int | None) -> bool:
        return any(owner == variant for owner, _ in self)

    def slots(self) -> list[Slot]:
        """The row comes first, since it decides which keys are in sight."""
        return sorted(self, key=lambda slot: slot != ROW_SLOT)

    def set(self, slot: Slot, revision: Revision) -> None:
        self[slot] = revision
        if slot == ROW_SLOT and revision.variant is not None:
            self.setdefault((revision.variant, ""), Revision())  # It notes a variant that has no keys too.


class Bucket(dict[Block, Sample]):
    """Part of a state. Commits share the buckets that they do not change."""

    @cached_property
    def totals(self) -> tuple[Counter[str], Counter[str]]:
        counts, sums = Counter[str](), Counter[str]()
        for block, sample in self.items():
            for (_, column), variant in sample.shown().items():
                counts[column] += block.size
                sums[column] += samples.checksum(block, column, variant)
        return counts, sums

    @cached_property
    def rows(self) -> int:
        return sum(block.size for block, sample in self.items() if sample.row is not None)


@dataclass(frozen=True)
class State:
    buckets: tuple[Bucket, ...] = (Bucket(),) * BUCKETS
    id: str = ""
    reverts: Mapping[str, str] = field(default_factory=dict)
    """For each commit whose merge stands reverted, the revert."""

    def sample(self, block: Block) -> Sample:
        return self.buckets[block.first % BUCKETS].get(block) or Sample()

    def updated(self, outcome: "Outcome", id: str = "") -> "State":
        buckets = list(self.buckets)
        for block, sample in outcome.changes.items():
            buckets[block.first % BUCKETS] = Bucket({**buckets[block.first % BUCKETS], block: sample})
        return State(tuple(buckets), id, self.reverts)

    def differences(self, other: "State") -> Iterator[tuple[Block, Sample]]:
        """The samples here that are not the same there."""
        for mine, theirs in zip(self.buckets, other.buckets, strict=True):
            if mine is not theirs:
                yield from ((block, each) for block, each in mine.items() if theirs.get(block) is not each)

    def has_had(self, column: str) -> bool:
        return any(name == column for bucket in self.buckets for each in bucket.values() for _, name in each)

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
    changes: dict[Block, Sample] = field(default_factory=dict)
    conflicts: dict[Cell, tuple[int | None, int | None]] = field(
        default_factory=dict
    )  # the variants of both sides
    is_missing: bool = False  # a row or a key that it names
    was_reverted: bool = False
    added: int = 0
    unchanged: int = 0
    removed: int = 0
    out_of_sight: int = 0  # of what a merge's source has, so the most that it can have suppressed

    def change(self, block: Block, old: Sample, new: Sample) -> None:
        if new != old:
            self.changes[block] = new
            before, after = old.shown(), new.shown()
            self.added += block.size * len(after.items() - before.items())
            self.removed += block.size * len(before.keys() - after.keys())


def write(state: State, request: Request) -> Outcome:
    """An import, an attach, a removal or a detach."""
    outcome, op_id = Outcome(), str(request.op_id)
    columns = [f"{request.producer}/{key}" for key in request.keys]
    outcome.is_missing = request.kind == "detach" and not all(map(state.has_had, columns))
    for block, variant in request.blocks:
        old, new = state.sample(block), Sample(state.sample(block))
        outcome.is_missing |= old.row is None if columns else request.kind == "remove" and not old
        for slot in [(old.row, column) for column in columns] or [ROW_SLOT]:
            there = old[slot]
            if request.kind in ("remove", "detach"):
                if there.variant is not None:
                    new.set(slot, there.undone(None, op_id))
                outcome.unchanged += block.size * (there.variant is None and not columns)
            elif request.force and slot in old and there.variant != variant:
                new.set(slot, there.replaced(variant, op_id))
            elif there.variant in (variant, None) and not there.keeps_out(variant):
                new.set(slot, there.named(variant, frozenset([variant]), op_id))
                outcome.unchanged += block.size * (there.variant == variant)
            else:
                outcome.conflicts[block, slot[1]] = there.variant, variant
        outcome.change(block, old, new)
    return outcome


def merge(into: State, source: State, request: Request) -> Outcome:
    outcome, op_id = Outcome(was_reverted=source.id in into.reverts), str(request.op_id)
    for block, theirs in () if outcome.was_reverted else source.differences(into):
        old, new = into.sample(block), Sample(into.sample(block))
        for slot in theirs.slots():
            ours, prefer = old[slot], request.prefer if new.shows(slot) else request.prefer or "stays"
            if (block, ROW) in outcome.conflicts and not (old[ROW_SLOT].past or theirs[ROW_SLOT].past):
                # Differing first rows that are refused leave their keys to be compared as they stand.
                ours, prefer = old[old.row, slot[1]], None
            if result := ours.merged(theirs[slot], prefer, op_id):
                new.set(slot, result)
            else:
                outcome.conflicts[block, slot[1]] = ours.variant, theirs[slot].variant
        brought = {(slot, each.variant) for slot, each in theirs.items() if each.variant is not None}
        outcome.out_of_sight += block.size * len(brought - new.shown().items())
        outcome.change(block, old, new)
    return outcome


def revert(state: State, before: State, after: State, request: Request) -> Outcome:
    """The keys of a row that the commit was the first to bring just leave with it."""
    outcome = Outcome()
    for block, made in after.differences(before):
        was, old, new = before.sample(block), state.sample(block), Sample(state.sample(block))
        for slot in made.slots():
            if was[slot].variant in (made[slot].variant, old[slot].variant):
                continue
            if slot != ROW_SLOT and not (was.has_had(slot[0]) and new.has_had(slot[0])):
                continue
            if old[slot].variant == made[slot].variant:
                new.set(slot, old[slot].undone(was[slot].variant, str(request.op_id)))
            elif new.shows(slot):
                outcome.conflicts[block, slot[1]] = old[slot].variant, was[slot].variant
        outcome.change(block, old, new)
    return outcome


def diff(old: State, new: State) -> Iterator[tuple[str, Cell]]:
    for block in dict(new.differences(old)) | dict(old.differences(new)):
        before, after = ({c: v for (_, c), v in side.sample(block).shown().items()} for side in (old, new))
        for column in before | after:
            if before.get(column) != after.get(column):
                change = "added" if column not in before else "changed" if column in after else "removed"
                yield change, (block, column)
