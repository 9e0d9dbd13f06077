"""Reverted merges: which of them stand on a branch, and what they keep out of a later merge."""

from collections.abc import Iterator, Mapping, Sequence
from enum import IntEnum
from typing import NamedTuple

from .cells import EMPTY, Cell, Content, Cut, standing, value
from .states import ROW, Block, Sample, Slot, State, payload_of, shown

UNDONE = ""
Standing = Mapping[str, str]
"""For each merge, the revert by which a branch refuses its source, or else `UNDONE`."""


class Due(IntEnum):
    """Whether a merge counts a cell for a revert that keeps it out. Of several reverts, the greatest decides."""

    NOT = 0
    MAY = 1
    MUST = 2


class Revert(NamedTuple):
    merges: Standing
    """What it made of each merge that it concerns."""
    cuts: frozenset[Cut]
    is_idle: bool


class Commit(NamedTuple):
    state: State
    parents: tuple[str, ...] = ()
    reverted: str | None = None
    source: str | None = None  # the name that a merge was given
    branch: str | None = None  # on which it was made; "#" and a number tell apart those of one name
    stands_for: str | None = None  # Law 4: a commit that changed nothing is as good as its parent.
    standing: Mapping[str, str] = {}
    had: Mapping[str, Revert] = {}  # all in its history that concern a merge, on whichever branch
    wholes: tuple[State, ...] = ()  # of the subsets among its first parents
    declared: Mapping[str, str] = {}  # the types of the keys that it has from a subset, with no value

    @property
    def name(self) -> str:
        return (self.branch or "").partition("#")[0]

    def schema(self) -> dict[str, str]:
        return {**self.declared, **{key: min(types) for key, types in self.state.types().items()}}


class History(dict[str, Commit]):
    def last_change(self, commit: str) -> str:
        return self[commit].stands_for or commit

    def first_parents(self, commit: str) -> Iterator[str]:
        while parents := self[commit].parents:
            yield commit
            commit = parents[0]

    def is_subset(self, commit: str) -> bool:
        return any(len(self[each].wholes) < len(self[commit].wholes) for each in self[commit].parents[:1])

    def line(self, commit: str) -> set[str]:
        """It and its first parents. A subset has not had what it left out, so this ends at the last one."""
        found = {commit}
        while self[commit].parents and not self.is_subset(commit):
            found.add(commit := self[commit].parents[0])
        return found

    def ancestors(self, commit: str, whole: bool = False) -> set[str]:
        """`whole` leaves out those that lie only behind a subset."""
        found, todo = set(), [commit]
        while todo:
            if (top := todo.pop()) not in found:
                found.add(top)
                todo += () if whole and self.is_subset(top) else self[top].parents
        return found

    def after(
        self, commit: str, parents: Sequence[str], reverted: str | None, state: State
    ) -> tuple[Standing, Mapping[str, Revert]]:
        """A new commit's `standing` and `had`."""
        head = self[parents[0]]
        if len(parents) > 1:
            return {**head.standing, **self.changed_by_merge(*parents)}, {**head.had, **self[parents[1]].had}
        if not reverted or not (changes := self.changed_by_revert(parents[0], reverted, commit, state)):
            return head.standing, head.had
        cuts = frozenset(
            cut
            for block in state.differences(head.state)
            for slot, cell in state[block].items()
            for cut in cell.cuts - head.state[block].get(slot, EMPTY).cuts
        )
        made = Revert(changes, cuts, not state.has_other_values(head.state))
        return {**head.standing, **changes}, {**head.had, commit: made}

    def changed_by_revert(self, head: str, commit: str, revert: str, after: State) -> Standing:
        """It refuses the source of a merge, and takes back what the commit did to other reverts."""
        reverted, ours, changes = self[commit], self[head].standing, {}
        before = self[reverted.parents[0]].standing
        for merge, made in reverted.standing.items():
            if made != before.get(merge) and made in (UNDONE, ours.get(merge)):
                changes[merge] = UNDONE if made else revert
        if len(reverted.parents) > 1 and (after.has_other_values(self[head].state) or not ours.get(commit)):
            changes[commit] = revert
        return changes

    def changed_by_merge(self, head: str, source: str) -> Standing:
        """A branch takes over the reverts of its own merges, and the undoing of a revert that stands on it."""
        ours, theirs, changes = self[head], self[source], {}
        for merge, made in theirs.standing.items():
            stands = ours.standing.get(merge, UNDONE)
            if made:
                if made not in ours.had and merge in self.line(head):
                    changes[merge] = made
            elif stands and (stands in theirs.had or ours.had[stands].is_idle):
                changes[merge] = UNDONE
        return changes

    def kept_out(self, head: str, source: str, after: State) -> dict[Block, dict[Slot, Due]]:
        """The source's cells that the reverts of merges which it lacks keep out."""
        ours, theirs, found = self[head], self[source], dict[Block, dict[Slot, Due]]()
        reverts = ours.had.keys() - theirs.had.keys()
        lacked = {cut: each for each in reverts for cut in ours.had[each].cuts}
        undone = [
            (each, merge)
            for each in reverts
            for merge, by in ours.had[each].merges.items()
            if by == each == ours.standing.get(merge, each)
        ]
        for block in theirs.state.differences(after) if reverts else ():
            shows = shown(theirs.state[block])
            for slot, content in shows.items():
                result = after[block].get(slot, EMPTY)
                causes = {lacked[cut] for cut in _lasting(result, content) & lacked.keys()}
                for revert, merge in undone if value(result) != content else ():
                    commits = source, head, self[merge].parents[0], merge
                    if _came_undone(*(self[each].state[block].get(slot, EMPTY) for each in commits)):
                        causes.add(revert)
                for revert in causes:
                    due = self._due(head, source, revert, block, slot)
                    dues = found.setdefault(block, {})
                    for each in shows if slot == ROW and _hides(after[block], content) else [slot]:
                        dues[each] = max(due, dues.get(each, due))
        return found

    def _due(self, head: str, source: str, revert: str, block: Block, slot: Slot) -> Due:
        made = self[head].had[revert].merges
        merges = {merge for merge in made if made[merge] == revert}
        if not merges or self._came_through(merges, source, block, slot):
            return Due.NOT
        work = self.last_change(source)
        earlier = [self.last_change(each) for each in self._sources_since(head, revert)]
        return Due.NOT if work in earlier else Due.MUST

    def _sources_since(self, head: str, revert: str) -> Iterator[str]:
        """What a branch has merged while it had a revert, last first."""
        for commit in self.first_parents(head):
            target, *source = self[commit].parents
            if revert not in self[target].had:
                return
            yield from source

    def _came_through(self, merges: set[str], commit: str, block: Block, slot: Slot) -> bool:
        """Follows a cell's content back, each time to the first parent that has it."""

        def held(each: str) -> Content:
            return value(self[each].state[block].get(slot, EMPTY))

        content = held(commit)
        while merges.isdisjoint(self.line(commit)):
            if not (holders := [each for each in self[commit].parents if held(each) == content]):
                return False
            commit = holders[0]
        return True


def _lasting(cell: Cell, content: Content) -> set[Cut]:
    """A content's removals that nobody ever restored."""
    cuts = {cut for cut in cell.cuts - cell.taken_back if cut.content == content}
    return cuts.difference(*(writing.put.over for writing in cell.writings))


def _came_undone(theirs: Cell, ours: Cell, before: Cell, merged: Cell) -> bool:
    """Whether a merge brought their content already superseded or removed, and nobody has written it since."""
    content = value(theirs)
    comes = [content == value(it) or content in standing(it.union(theirs)) for it in (ours, before, merged)]
    puts = [{w.put for w in it.union(theirs).writings if w.put.content == content} for it in (ours, merged)]
    return comes == [False, True, False] and value(before) != content and puts[0] <= puts[1]


def _hides(sample: Sample, row: Content) -> bool:
    """Whether the keys of a row that is kept out are hidden with it."""
    other = value(sample[ROW])
    return other is None or payload_of(other) != payload_of(row)
