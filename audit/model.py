"""What each commit must hold and count, and when it must be refused. Both sets of checks use this one model.

Its unit is a block of samples that are always written together. Where the documents leave a question open, or two
calls overlapped, an operation has several outcomes, and the store may give any of them.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

from . import cells
from .cells import EMPTY, Cell, Choose, Content, Moment, value
from .counts import Counts
from .reverts import OPEN, Commit, Due, History, Reverts
from .states import ROW, Block, Sample, Slot, State, payload_of, shown

NOTHING = ""  # the id of an empty commit that every model has
MOST_OUTCOMES = 512


class Typed(NamedTuple):
    """A value of a key whose type varies."""

    type: str
    value: Hashable


@dataclass(frozen=True)
class Change:
    """A request. An import gives each block its columns, and an attach its value."""

    kind: str
    moment: Moment
    blocks: Mapping[Block, Any] = field(default_factory=dict)
    keys: Sequence[str] = ()
    replace: bool = False
    prefer: str | None = None
    is_protected: bool = False


class Rivals(NamedTuple):
    block: Block
    key: str  # empty for the row
    into: Content
    source: Content


@dataclass
class Outcome:
    error: str | None = None
    rivals: list[Rivals] | None = None  # of a conflict, unless the documents do not say what it lists
    state: State = field(default_factory=State)
    counts: Counts = field(default_factory=Counts)
    was_reverted: bool = False  # Such a conflict lists one cell, with no id or key.


def _every(run: Callable[[Choose], Iterator[Outcome]]) -> Iterator[Outcome]:
    """Runs a function once for each way to answer the questions that it asks."""

    def choose(answers: dict[Hashable, Any], question: Hashable, options: Sequence[Any]) -> Any:
        if question not in answers:
            todo.extend(answers | {question: option} for option in options[1:])
            answers[question] = options[0]
        return answers[question]

    todo: list[dict[Hashable, Any]] = [{}]
    while todo:
        yield from run(partial(choose, todo.pop(0)))


class Draft:
    """One operation's ruling on each cell that it touches."""

    def __init__(self, head: Commit, change: Change, choose: Choose, size: Callable[[Block], int]) -> None:
        self.before, self.change, self.choose, self.size = head.state, change, choose, size
        self.samples: dict[Block, Sample] = {}
        self.rivals: list[Rivals] = []
        self.is_not_found = self.is_refused = self.recalls = False
        self.equal = 0
        self.source: State | None = None
        self.wholes = head.wholes

    def rule(self, block: Block, slot: Slot, offered: Content, ruling: Callable[[Cell], Cell]) -> None:
        cell = self._sample(block).get(slot, EMPTY)
        try:
            ruled = ruling(cell)
        except cells.Refused:
            self.rivals.append(Rivals(block, slot.key, value(cell), offered))
            return
        if ruled is cell:
            self.equal += self.size(block)
        else:
            self.samples.setdefault(block, dict(self.before[block]))[slot] = ruled

    def _whole_with(self, block: Block, slot: Slot) -> State | None:
        """The nearest source of a subset that has this cell."""
        knowing = (whole for whole in reversed(self.wholes) if whole[block].get(slot, EMPTY) != EMPTY)
        return next(knowing, None)

    def _recall(self, block: Block, is_revert: bool = False) -> None:
        """A write starts from what was removed before a subset, and a revert also from what that left out."""
        whole = self._whole_with(block, ROW) if self.before[block].get(ROW, EMPTY) == EMPTY else None
        if whole is not None and (is_revert or value(whole[block][ROW]) is None):
            self.samples[block] = dict(whole[block])
            self.recalls = True

    def _is_behind_a_subset(self, block: Block, slot: Slot, theirs: Cell, shared: Sequence[State]) -> bool:
        """What was removed or replaced before a subset was made comes to its branches by no merge.

        A branch of the same subset is held only to the removals of rows of which this one knows nothing.
        """
        if (whole := self._whole_with(block, slot)) is None or value(theirs) is None:
            return False
        past, ours = whole[block][slot], self.before[block].get(slot, EMPTY)
        if whole in shared and (slot != ROW or value(past) is not None or ours != EMPTY):
            return False
        if value(theirs) in cells.standing(past.union(theirs)) or ours.knows(past):
            return False
        is_taken = value(ours) != value(ours.union(theirs)) == value(theirs)
        return is_taken and not cells.is_contested(ours, theirs, self.choose)

    def _write(self, block: Block, slot: Slot, new: Content, cell: Cell) -> Cell:
        written = cells.write(cell, new, self.change.replace, self.change.moment)
        whole = self._whole_with(block, ROW) if slot == ROW and not self.change.replace else None
        past = EMPTY if whole is None else whole[block][ROW]
        if written is not cell and value(past) is None and cells.in_force(past, new):
            raise cells.Refused
        return written

    def _sample(self, block: Block) -> Sample:
        return self.samples.get(block, self.before[block])

    def write(self) -> None:
        change = self.change
        if change.kind == "detach" and not self.before.held_keys() >= set(change.keys):
            self.is_not_found = self.choose("is a key with no value not found?", (False, True))
        for block, given in change.blocks.items():
            if change.kind == "import":
                self._recall(block)
            sample = self._sample(block)
            row = sample.get(ROW, EMPTY)
            if change.kind == "import":
                self._put(block, ROW, self._row(block, row, given))
            elif (value(row) is None) if change.kind == "attach" else (row == EMPTY):
                self.is_not_found = True
            elif change.kind == "attach":
                for key in change.keys:
                    self._put(block, Slot(payload_of(value(row)), key), given)
            else:
                for slot in [ROW] if change.kind == "remove" else [s for s in sample if s.key in change.keys]:
                    self.rule(block, slot, None, lambda cell: cells.remove(cell, value(cell), change.moment))

    def _put(self, block: Block, slot: Slot, new: Content) -> None:
        self.rule(block, slot, new, partial(self._write, block, slot, new))

    def _row(self, block: Block, cell: Cell, given: Mapping[str, Content]) -> Content:
        """A replace changes only the columns that it gives, of the row that is there or was removed."""
        start: Any = ()
        if self.change.replace and cell != EMPTY:
            start = value(cell)
            if start is None:
                start = self.choose(("which row was removed?", block), cells.last_removed(cell))
        return tuple(sorted(column for column in {**dict(start), **given}.items() if column[1] is not None))

    def revert(self, old: State, new: State) -> None:
        for block in new.differences(old):
            if ROW in shown(old[block]) and ROW not in shown(new[block]):
                self._recall(block, is_revert=True)
            for slot, cell in new[block].items():
                before, after = value(old[block].get(slot, EMPTY)), value(cell)
                if slot == ROW or self._has_had(block, slot.payload):
                    undo = partial(cells.revert, before=before, after=after, moment=self.change.moment)
                    self.rule(block, slot, before, undo)

    def _has_had(self, block: Block, payload: Content) -> bool:
        """A key belongs to an id and a payload, so a commit from elsewhere may have keys that have no row here."""
        row = self._sample(block).get(ROW, EMPTY)
        return any(payload_of(writing.put.content) == payload for writing in row.writings)

    def merge(self, merged: Commit) -> None:
        self.source = source = merged.state
        for block in source.differences(self.before):
            for slot, theirs in source[block].items():
                if self._is_behind_a_subset(block, slot, theirs, merged.wholes):
                    self.rivals.append(Rivals(block, slot.key, None, value(theirs)))
                self.rule(block, slot, value(theirs), partial(self._join, block, slot, theirs))

    def _join(self, block: Block, slot: Slot, theirs: Cell, ours: Cell) -> Cell:
        if ours.holds(theirs):
            return ours
        if not cells.is_contested(ours, theirs, self.choose):
            return cells.join(ours, theirs, self.change.moment)
        if not self.change.prefer:
            raise cells.Refused
        winner, loser = (ours, theirs) if self.change.prefer == "into" else (theirs, ours)
        kept = self._kept_row(winner, loser) if slot == ROW else value(winner)
        if len({side.type for side in (value(ours), value(theirs)) if isinstance(side, Typed)}) > 1:
            self.is_refused |= self.choose("does prefer refuse rivals of two types?", (False, True))
        return cells.settle(ours.union(theirs), kept, self.change.moment)

    def _kept_row(self, winner: Cell, loser: Cell) -> Content:
        """A row that never had a payload does not displace one that has. The documents do not say how not."""
        ours: Any = value(winner)
        theirs: Any = value(loser)
        had_payload = any(payload_of(writing.put.content) is not None for writing in winner.writings)
        if ours is None or had_payload or payload_of(theirs) is None:
            return value(winner)
        way = self.choose("what becomes of a row without a payload?", ("refused", "loses", "corrects"))
        self.is_refused |= way == "refused"
        return tuple(sorted((dict(theirs) | dict(ours)).items())) if way == "corrects" else value(loser)

    def _types_clash(self, after: State) -> bool:
        """A column has one type. Whether hidden values hold it, or those that an attach replaces, is open."""

        def clash(values: Iterator[tuple[Slot, Content]], *given: tuple[str, str]) -> bool:
            types = {(slot.key, found.type) for slot, found in values if isinstance(found, Typed)}
            return max(Counter(key for key, _ in types.union(given)).values(), default=0) > 1

        def held(samples: Iterator[Sample]) -> Iterator[tuple[Slot, Content]]:
            return ((slot, value(cell)) for sample in samples for slot, cell in sample.items())

        change = self.change
        given = [(key, v.type) for v in change.blocks.values() if isinstance(v, Typed) for key in change.keys]
        if not given and not any(isinstance(v, Typed) for _, v in held(iter(self.samples.values()))):
            return False
        if clash(pair for sample in after.samples() for pair in shown(sample).items()):
            return True
        may_clash = clash(held(after.samples())) or clash(held(self.before.samples()), *given)
        if self.source is None:  # A type that a subset only declares gives way to a merge.
            may_clash |= any(clash(held(itertools.chain(after.samples(), w.samples()))) for w in self.wholes)
            may_clash |= any(clash(held(whole.samples()), *given) for whole in self.wholes)
        return may_clash and self.choose("do these types clash?", (False, True))

    def outcomes(self, history: History, head: str, other: str | None) -> Iterator[Outcome]:
        after = self.before.updated(self.samples)
        mixes_types = any(
            isinstance(r.into, Typed) and isinstance(r.source, Typed) and r.into.type != r.source.type
            for r in self.rivals
        )
        types_clash = self._types_clash(after)
        is_refused = self.is_refused or types_clash
        if types_clash and self.change.kind == "attach":
            yield Outcome("InvalidInput")
        if self.is_not_found:
            yield Outcome("NotFound")
        if is_refused or mixes_types:
            yield Outcome("Conflict")
        counts = Counts(unchanged=self.equal if self.change.kind in ("import", "attach", "remove") else None)
        kept_out = history.kept_out(head, other, after) if other and self.source is not None else {}
        if self.source and self.wholes:  # A subset has forgotten what its source had lost.
            for block in self.source:
                for slot, cell in self.source[block].items():
                    if value(cell) not in (None, value(after[block].get(slot, EMPTY))):
                        dues = kept_out.setdefault(block, {})
                        dues.setdefault(slot, Due.MAY)
        for block in self.samples.keys() | kept_out.keys():
            source = None if self.source is None else self.source[block]
            sides = self.before[block], after[block], source
            counts.add(*sides, self.size(block), kept_out.get(block, {}), self.change.is_protected)
        counts.needs_right |= self.recalls
        if other:
            if self.source is None:
                changed = history.changed_by_revert(head, other, "this", after).values()
            else:
                changed = history.changed_by_merge(head, other).values()
            counts.needs_right |= any(made != OPEN for made in changed)
            counts.may_need_right |= bool(changed)
        if self.rivals:
            yield Outcome("Conflict", self.rivals, counts=counts)
        elif not is_refused and not self.is_not_found:
            yield Outcome(state=after, counts=counts)


class Model:
    def __init__(self, size: Callable[[Any], int]) -> None:
        self._size = size
        self.commits = History({NOTHING: Commit(State())})
        self._subsets: set[str] = set()

    def add_root(self, commit: str) -> None:
        self.commits[commit] = Commit(State())

    def add_subset(self, commit: str, source: str, passes: Callable[[dict[str, Content]], bool]) -> None:
        whole = self.commits[source].state
        rows: dict[Block, Any] = {block: shown(whole[block]).get(ROW) for block in whole}
        kept = {block: whole[block] for block, row in rows.items() if row is not None and passes(dict(row))}
        of = self.commits[source]
        self._subsets.add(commit)
        self.commits[commit] = Commit(
            State().updated(kept),
            (source,),
            of.reverts,
            standing=of.standing,
            had=of.had,
            wholes=(*of.wholes, whole),
        )

    def add(
        self,
        commit: str,
        parents: Sequence[str],
        state: State,
        named: str | None = None,
        branch: str | None = None,
    ) -> None:
        """`named` is the commit that it reverts, or the name that a merge was given."""
        reverted, source = (None, named) if len(parents) > 1 else (named, None)
        reverts = dict(self.commits[parents[0]].reverts)
        unknown = Reverts(frozenset(), None)
        for merge, theirs in self.commits[parents[-1]].reverts.items():
            if not theirs.commits <= (ours := reverts.get(merge, unknown).commits):
                reverts[merge] = Reverts(ours | theirs.commits, None)
        if merge := reverted or "":
            stands = True
            while earlier := self.commits[merge].reverted:
                merge, stands = earlier, not stands
            known = reverts.get(merge, unknown).commits
            if len(self.commits[merge].parents) > 1:
                line, chain = set(self.commits.first_parents(parents[0])), self._chain(reverted)
                # Open only if it reverts another branch's merge once more, and finds nothing to undo.
                undoes = state.has_other_values(self.commits[parents[0]].state)
                is_own = reverted in line and known <= chain and (chain <= line or undoes or not stands)
                reverts[merge] = Reverts(known | {commit}, stands if is_own else None)
        is_idle = len(parents) == 1 and not state.has_other_values(self.commits[parents[0]].state)
        stands_for = self.commits.last_change(parents[0]) if is_idle else None
        standing, had = self.commits.after(commit, parents, reverted, state)
        wholes = self.commits[parents[0]].wholes
        self.commits[commit] = Commit(
            state, tuple(parents), reverts, reverted, source, branch, stands_for, standing, had, wholes
        )

    def _continues(self, commit: str, merge: str) -> bool:
        """Whether it is the source of that merge, with further commits of the branch that was named."""
        (_, merged), name = self.commits[merge].parents, self.commits[merge].source
        commit = self.commits.last_change(commit)
        while commit != merged and name and self.commits[commit].branch == name:
            commit = self.commits[commit].parents[0]
        return commit == merged

    def _chain(self, revert: str | None) -> set[str]:
        """A revert, the one that it reverted, and so on."""
        return {revert} | self._chain(self.commits[revert].reverted) if revert else set()

    def ancestors(self, commit: str, without: str | None = None, whole: bool = False) -> set[str]:
        """Behind a subset lie commits of which it has only a part, or nothing. `whole` leaves those out."""
        found, todo = set(), [commit]
        while todo:
            if (top := todo.pop()) not in found and top != without:
                found.add(top)
                todo += () if whole and top in self._subsets else self.commits[top].parents
        return found

    def _brings_reverted_work(self, head: str, source: str, choose: Choose) -> bool:
        for merge, (reverts, stands) in self.commits[head].reverts.items():
            if stands is False:
                continue
            target, merged = self.commits[merge].parents
            work = self.ancestors(merged) - self.ancestors(target, whole=True)
            own = work & self.ancestors(source, without=merge)
            has_all = merged in self.ancestors(source, merge, whole=True) - self.ancestors(target)
            is_further = merge not in self.ancestors(source) and source not in self.ancestors(head)
            brought = self.commits[merge].state.has_other_values(self.commits[target].state)
            is_same = self.commits.last_change(source) == self.commits.last_change(merged)
            behind = self.ancestors(source)
            may_be_again = (is_same or self._continues(source, merge)) and not reverts <= behind
            is_again = may_be_again and not {merge, *reverts} & behind
            if stands and (source == merged or is_again or (has_all and is_further and brought)):
                return True
            if (own or source == merged or may_be_again) and choose(
                "is this the reverted work?", (False, True)
            ):
                return True
        return False

    def outcomes(self, change: Change, head: str, other: str | None = None) -> Iterator[Outcome]:
        """Each answer that a request may get at this head. `other` is the commit that is merged or reverted."""

        def run(choose: Choose) -> Iterator[Outcome]:
            draft = Draft(self.commits[head], change, choose, self._size)
            if other is None:
                draft.write()
            elif change.kind == "revert":
                reverted = self.commits[other]
                draft.revert(self.commits[reverted.parents[0]].state, reverted.state)
            else:
                draft.merge(self.commits[other])
                refusals = [Outcome("Conflict")] * draft.is_refused
                if self._brings_reverted_work(head, other, choose):
                    refusals.append(Outcome("Conflict", was_reverted=True))
                if refusals:
                    return iter(refusals)
            return draft.outcomes(self.commits, head, other)

        return itertools.islice(_every(run), MOST_OUTCOMES)
