"""What each commit must hold and count, and when it must be refused. Both sets of checks use this one model.

Its unit is a block of samples that are always written together. Where the documents leave a question open, or two
calls overlapped, an operation has several outcomes, and the store may give any of them.
"""

import itertools
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, NamedTuple

from . import cells, rights
from .cells import EMPTY, Cell, Choose, Content, Moment, Race, value
from .counts import Counts
from .refusals import Refusals
from .reverts import Commit, Due, History
from .routes import Routes
from .states import ROW, Block, Sample, Slot, State, Typed, payload_of, shown

NOTHING = ""  # the id of an empty commit that every model has
MOST_OUTCOMES = 512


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
    restore: bool = False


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
    order: frozenset[Race] = frozenset()  # what it assumes


def _every(run: Callable[[Choose], Iterator[Outcome]]) -> Iterator[Outcome]:
    """Runs a function once for each way to answer the questions that it asks."""

    def choose(answers: dict[Hashable, Any], question: Hashable, options: Sequence[Any]) -> Any:
        if question not in answers:
            todo.extend(answers | {question: option} for option in options[1:])
            answers[question] = options[0]
        return answers[question]

    todo: list[dict[Hashable, Any]] = [{}]
    while todo:
        for outcome in run(partial(choose, answers := todo.pop(0))):
            outcome.order = frozenset(each for each in answers.values() if isinstance(each, Race))
            yield outcome


def _would_lose_a_payload(winner: Cell, loser: Cell) -> bool:
    """`prefer` does not speak for a row that never had a payload, against one that has."""
    had_payload = cells.has_had_payload(winner)
    return value(winner) is not None and not had_payload and payload_of(value(loser)) is not None


class Draft:
    """One operation's ruling on each cell that it touches."""

    def __init__(self, head: Commit, change: Change, choose: Choose, size: Callable[[Block], int]) -> None:
        self.before, self.change, self.choose, self.size = head.state, change, choose, size
        self.samples: dict[Block, Sample] = {}
        self.rivals: list[Rivals] = []
        self.is_not_found = self.lacks_some = False
        self.equal, self.overrules = 0, Due.NOT
        self.source: State | None = None
        self.head, self.wholes = head, head.wholes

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

    def _is_behind_a_subset(self, block: Block, slot: Slot, theirs: Cell, shared: Sequence[State]) -> bool:
        """What was removed or replaced in a row that a subset rejected comes to its branches from no other."""
        if (whole := self._whole_with(block, slot)) is None or value(theirs) is None:
            return False
        past, ours = whole[block][slot], self.before[block].get(slot, EMPTY)
        if whole in shared:
            return False
        if value(theirs) in cells.standing(past.union(theirs)) or ours.knows(past):
            return False
        if cells.is_contested(ours, theirs, self.choose):
            return self.change.prefer == "source" and value(ours) != value(theirs)
        return value(ours) != value(ours.union(theirs)) == value(theirs)

    def _sample(self, block: Block) -> Sample:
        return self.samples.get(block, self.before[block])

    def write(self) -> None:
        change = self.change
        if change.kind == "detach":
            self.is_not_found = not all(
                any(s.has_had(key) for s in (self.before, *self.wholes)) for key in change.keys
            )
        for block, given in change.blocks.items():
            sample = self._sample(block)
            row = sample.get(ROW, EMPTY)
            if change.kind == "import":
                self._put(block, ROW, self._row(block, row, given))
            elif (value(row) is None) if change.kind == "attach" else (row == EMPTY):
                self.is_not_found = True
            elif change.kind == "attach":
                for key in change.keys:
                    self._put(block, Slot(payload_of(value(row)), key), given)
            elif change.kind == "remove":
                self.equal += self.size(block) * (value(row) is None)
                self.rule(block, ROW, None, partial(cells.withdraw, moment=change.moment))
            else:
                for slot in [s for s in sample if s.key in change.keys]:
                    self.rule(block, slot, None, lambda cell: cells.remove(cell, value(cell), change.moment))

    def _put(self, block: Block, slot: Slot, new: Content) -> None:
        how = self.change.replace, self.change.moment, self.change.restore
        self.rule(block, slot, new, lambda cell: cells.write(cell, new, *how))

    def _row(self, block: Block, cell: Cell, given: Mapping[str, Content]) -> Content:
        """A replace changes only the columns that it gives, of the row that is there or that it restores."""
        start: Any = (cells.start(cell) if self.change.restore else self.change.replace and value(cell)) or ()
        return tuple(sorted(column for column in {**dict(start), **given}.items() if column[1] is not None))

    def revert(self, history: History, head: str, reverted: str) -> None:
        old, new = history[history[reverted].parents[0]].state, history[reverted].state
        for block in new.differences(old):
            for slot, cell in new[block].items():
                before, after = value(old[block].get(slot, EMPTY)), value(cell)
                self.lacks_some |= before != after and not self.before[block].get(slot, EMPTY).knows(cell)
                if slot == ROW or self._has_had(block, slot.payload):
                    undo = partial(
                        cells.revert,
                        old=old[block].get(slot, EMPTY),
                        new=cell,
                        moment=self.change.moment,
                        is_held=slot == ROW
                        and bool(Routes(history, block).held_apart(head, reverted, reverted)),
                    )
                    self.rule(block, slot, before, undo)
                    if slot not in self._sample(block) and cell is not old[block].get(slot):  # for `detach`
                        self.samples[block] = self._sample(block) | {slot: EMPTY}

    def _has_had(self, block: Block, payload: Content) -> bool:
        """A key belongs to an id and a payload, so a commit from elsewhere may have keys that have no row here."""
        row = self._sample(block).get(ROW, EMPTY)
        return any(payload_of(writing.put.content) == payload for writing in row.writings)

    def merge(self, history: History, head: str, other: str) -> None:
        merged = history[other]
        self.source = source = merged.state
        for block in source.differences(self.before):
            for slot, theirs in source[block].items():
                if self._is_behind_a_subset(block, slot, theirs, merged.wholes):
                    self.rivals.append(Rivals(block, slot.key, None, value(theirs)))
                routes = Routes(history, block)
                renews = [
                    slot == ROW and routes.is_renewed(*each)
                    for each in ((head, other, False), (other, head, True))
                ]
                self.rule(block, slot, value(theirs), partial(self._join, block, slot, renews, theirs))

    def _join(self, block: Block, slot: Slot, renews: Sequence[bool], theirs: Cell, ours: Cell) -> Cell:
        ours, theirs = (
            cells.withdraw(side, self.change.moment) if is_renewed else side
            for side, is_renewed in zip((ours, theirs), renews, strict=True)
        )
        if ours.holds(theirs):
            return ours
        self.overrules = max(
            self.overrules, rights.overrules(ours, theirs, self.change.moment, self.change.prefer)
        )
        if not cells.is_contested(ours, theirs, self.choose):
            return cells.with_start(ours, theirs, cells.join(ours, theirs, self.change.moment))
        if not self.change.prefer:
            raise cells.Refused
        winner, loser = (ours, theirs) if self.change.prefer == "into" else (theirs, ours)
        if slot == ROW and _would_lose_a_payload(winner, loser):
            raise cells.Refused
        return cells.with_start(ours, theirs, cells.settle(ours.union(theirs), winner, self.change.moment))

    def _types_clash(self, after: State) -> bool:
        """A column has one type, which hidden values do not hold. One that is only declared gives way to a merge."""
        if not any(
            isinstance(value(cell), Typed) for each in self.samples.values() for cell in each.values()
        ):
            return False
        declared = self.head.declared if self.source is None else {}
        return any(len(types | {declared.get(key, "")} - {""}) > 1 for key, types in after.types().items())

    def _gives_another_type(self) -> bool:
        """An attach never changes a column's type, even if it replaces every value."""
        given = {each.type for each in self.change.blocks.values() if isinstance(each, Typed)}
        schema = self.head.schema() if given else {}
        return any(given - {schema[key]} for key in self.change.keys if key in schema)

    def outcomes(self, history: History, head: str, other: str | None) -> Iterator[Outcome]:
        after = self.before.updated(self.samples)
        mixes_types = any(
            isinstance(r.into, Typed) and isinstance(r.source, Typed) and r.into.type != r.source.type
            for r in self.rivals
        )
        if self.lacks_some or self._gives_another_type():
            yield Outcome("InvalidInput")
            return
        is_refused = self._types_clash(after)
        if self.is_not_found:
            yield Outcome("NotFound")
        if is_refused or mixes_types:
            yield Outcome("Conflict")
        counts = Counts(unchanged=self.equal if self.change.kind in ("import", "attach", "remove") else None)
        kept_out = history.kept_out(head, other, after) if other and self.source is not None else {}
        for block in self.samples.keys() | kept_out.keys():
            source = None if self.source is None else self.source[block]
            sides = self.before[block], after[block], source
            counts.add(*sides, self.size(block), kept_out.get(block, {}), self.change.is_protected)
        counts.needs_right |= self.overrules is Due.MUST
        counts.may_need_right = self.overrules is Due.MAY
        if other:
            if self.source is None:
                changed = history.changed_by_revert(head, other, "this", after).values()
            else:
                changed = history.changed_by_merge(head, other).values()
            counts.needs_right |= bool(changed)
        if self.rivals:
            yield Outcome("Conflict", self.rivals, counts=counts)
        elif not is_refused and not self.is_not_found:
            yield Outcome(state=after, counts=counts)


class Model:
    def __init__(self, size: Callable[[Any], int]) -> None:
        self._size = size
        self.commits = History({NOTHING: Commit(State())})

    def add_root(self, commit: str, branch: str | None = None) -> None:
        self.commits[commit] = Commit(State(), branch=branch)

    def add_subset(self, commit: str, source: str, passes: Callable[[dict[str, Content]], bool]) -> None:
        whole = self.commits[source].state
        rows: dict[Block, Any] = {block: shown(whole[block]).get(ROW) for block in whole}
        kept = {block: whole[block] for block, row in rows.items() if row is None or passes(dict(row))}
        of = self.commits[source]
        self.commits[commit] = Commit(
            state := State().updated(kept),
            (source,),
            declared={key: type for key, type in of.schema().items() if key not in state.types()},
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
        is_idle = len(parents) == 1 and not state.has_other_values(self.commits[parents[0]].state)
        stands_for = self.commits.last_change(parents[0]) if is_idle else None
        standing, had = self.commits.after(commit, parents, reverted, state)
        wholes, declared = self.commits[parents[0]].wholes, self._declared(parents[0], reverted, state)
        self.commits[commit] = Commit(
            state, tuple(parents), reverted, source, branch, stands_for, standing, had, wholes, declared
        )

    def _declared(self, head: str, reverted: str | None, state: State) -> dict[str, str]:
        """A subset's empty column stays until it gets a value, or a revert takes back its type."""
        declared = dict(self.commits[head].declared)
        if reverted and self.commits[head].wholes:
            before = self.commits[self.commits[reverted].parents[0]]
            old, given, now = before.schema(), self.commits[reverted].schema(), self.commits[head].schema()
            for key in [key for key, type in declared.items() if given.get(key) == type]:
                if key in old:
                    declared[key] = old[key]
                else:
                    del declared[key]
            declared |= {key: type for key, type in before.declared.items() if key not in given | now}
        return {key: type for key, type in declared.items() if key not in state.types()}

    def outcomes(self, change: Change, head: str, other: str | None = None) -> list[Outcome]:
        """Each answer that a request may get at this head. `other` is the commit that is merged or reverted."""

        def run(choose: Choose) -> Iterator[Outcome]:
            draft = Draft(self.commits[head], change, choose, self._size)
            if other is None:
                draft.write()
            elif change.kind == "revert":
                draft.revert(self.commits, head, other)
            else:
                draft.merge(self.commits, head, other)
                if Refusals(self.commits, head, choose).cover(other):
                    return iter([Outcome("Conflict", was_reverted=True)])
            return draft.outcomes(self.commits, head, other)

        found = list(itertools.islice(_every(run), MOST_OUTCOMES))
        # Those that are left out may assume otherwise.
        return found if len(found) < MOST_OUTCOMES else [replace(each, order=frozenset()) for each in found]
