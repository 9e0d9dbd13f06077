"""The laws of merging over plain sets. It has no addresses and no base: a cell is all that was ever said about it.

A `turn` is an operation's place in the store's journal. It matters only when a removal meets work written elsewhere.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from dataclasses import replace as changing
from functools import cached_property
from typing import NamedTuple

import plain_routes

from hedgerow import Conflict

GONE = type("Gone", (), {"__repr__": lambda self: "GONE"})()
"""What a cell has when no value stands."""


class Revision(NamedTuple):
    """It is known by its value and what it supersedes, so the same work done twice is one revision (law 4)."""

    value: object
    supersedes: frozenset = frozenset()
    is_first: bool = False


@dataclass(frozen=True, eq=False)
class Removal:
    """Each one is new. One that withdraws an id which has no row has the value `GONE`."""

    value: object
    supersedes: frozenset
    turn: object
    withdraws: bool = False
    by_revert: bool = False


@dataclass(frozen=True)
class Cell:
    said: frozenset = frozenset()
    """Its revisions and removals."""
    written: frozenset = frozenset()
    """The (revision, turn) of each import or attach that added something."""
    taken_back: frozenset = frozenset()
    """The withdrawals that were reverted."""
    carried_on: frozenset = frozenset()
    """Each revision of a revert or a `prefer`, with that of a write which it stands for."""
    had_payload: frozenset = frozenset()
    """The revisions of writes that corrected a row which has had a payload."""
    taken: "Cell | None" = field(default=None, compare=False)
    """As it was when it last had the row that a restore starts from. That is each branch's own."""

    def __or__(self, other):
        sets = "said", "written", "taken_back", "carried_on", "had_payload"
        return changing(self, **{name: getattr(self, name) | getattr(other, name) for name in sets})

    @property
    def names(self):
        return self.revisions & self.about(self.value)

    @property
    def writes(self):
        """Those behind what stands."""
        own = self.names & {revision for revision, _ in self.written}
        return own | {write for revision, write in self.carried_on if revision in self.names}

    @property
    def start(self):
        return self if self.standing else self.taken if self.is_withdrawn else None

    def has_changed_back_since(self, then):
        """Whether a later write gave it the value that it had then, or a later detach took that away again."""
        if self.standing:
            return then.said.isdisjoint(self.names | self.writes)
        later = self.said - then.said
        restored = {each.value for each in later if each.supersedes & then.removals}
        lasting = (later & self.removals).difference(*(each.supersedes for each in self.said))
        return any(each.value in restored and not (each.by_revert or each.withdraws) for each in lasting)

    def start_after_merge(self, other, result):
        theirs = other.taken if other.is_withdrawn else None
        if not self.standing:
            return self.start or theirs
        cuts = [each for each in result.removals if each.value == self.value]
        is_corrected = theirs and self.names & (theirs.said - theirs.revisions)
        return theirs if is_corrected or (cuts and all(each.by_revert for each in cuts)) else self

    @cached_property
    def withdrawals(self):
        return {each for each in self.said - self.taken_back if isinstance(each, Removal) and each.withdraws}

    @property
    def is_withdrawn(self):
        return not self.standing and bool(self.withdrawals)

    def withdrawn(self, turn):
        return changing(self.removed(self.value, turn, withdraws=True), taken=self.start)

    def is_withdrawn_since(self, then):
        return self.is_withdrawn and bool(self.withdrawals - then.withdrawals)

    def is_revived_by(self, other):
        """Law 2: an id comes back only through someone who saw its withdrawal."""
        return self.is_withdrawn and bool((self | other).standing) and not self.withdrawals <= other.said

    def about(self, value):
        return frozenset(each for each in self.said if each.value == value)

    @cached_property
    def revisions(self):
        """Those that nothing supersedes."""
        past = frozenset().union(*(each.supersedes for each in self.said))
        return frozenset(each for each in self.said - past if isinstance(each, Revision))

    @cached_property
    def removals(self):
        """Those that no standing restore suspends (law 3)."""
        suspended = frozenset().union(*(each.supersedes for each in self.revisions))
        return frozenset(
            each for each in self.said - suspended - self.taken_back if isinstance(each, Removal)
        )

    def keeps_out(self, value):
        return any(removal.value == value for removal in self.removals)

    @cached_property
    def standing(self):
        return {each.value for each in self.revisions if not self.keeps_out(each.value)}

    @cached_property
    def value(self):
        [value] = self.standing or [GONE]
        return value

    def removed(self, value, turn, withdraws=False, by_revert=False):
        """Law 3: a restore suspends a withdrawal only until its row is taken again, by whatever."""
        over, withdraws = self.revisions & self.about(value), withdraws or bool(self.withdrawals)
        return self | Cell(frozenset([Removal(value, over, turn, withdraws, by_revert)]))

    def given(self, value, turn=None, is_plain=False, writes=()):
        """With this value in place of its rivals, and of its own removals. Without a turn, it stands for `writes`."""
        over = self.about(value) | {each for each in self.revisions if each.value in self.standing}
        made = frozenset([revision := Revision(value, over, not over and (is_plain or not self.said))])
        if turn is None:
            return self | Cell(made, carried_on=frozenset((revision, each) for each in writes))
        had_one = self.start and (has_payload(self.start.value) or self.writes & self.had_payload)
        return self | Cell(made, frozenset([(revision, turn)]), had_payload=made if had_one else frozenset())

    def would_lose_later_work(self, other):
        """Whether a removal would take a value that this side wrote after it, and that the other never left out."""
        standing = self.revisions & self.about(self.value)
        cuts = [
            cut
            for cut in (self | other).removals
            if cut.value == self.value and any(cut not in each.supersedes for each in standing)
        ]
        return any(
            revision not in other.said or not other.written_after(cut)
            for cut in cuts
            for revision in self.written_after(cut)
        )

    def written_after(self, cut):
        """The revisions of a removal's value that were written later, and did not know of it."""
        later = {revision for revision, turn in self.written if turn > cut.turn}
        return {each for each in later if each.value == cut.value and cut not in each.supersedes}

    def conflicts_with(self, other):
        standing = (self | other).standing
        is_new = not standing <= {self.value, other.value}
        is_late = self.would_lose_later_work(other) or other.would_lose_later_work(self)
        vanishes = not standing and GONE not in (self.value, other.value)
        revives = self.is_revived_by(other) or other.is_revived_by(self)
        return len(standing) > 1 or is_new or is_late or vanishes or revives

    def settled_over(self, other, turn):
        both = self | other
        if self.value is not GONE:
            return both if both.standing == {self.value} else both.given(self.value, writes=self.writes)
        for value in both.standing:
            both = both.removed(value, turn, self.is_withdrawn)
        return both


class Place(NamedTuple):
    """A row has no producer, key or payload. A key belongs to the row with that id and payload."""

    id: str
    producer: str | None = None
    key: str | None = None
    payload: bytes | None = None


def row_value(row):
    return tuple(sorted((name, value) for name, value in row.items() if value is not None))


def has_payload(row):
    return isinstance(row, tuple) and "payload" in dict(row)


@dataclass(eq=False)
class Content:
    cells: dict = field(default_factory=dict)
    """Place -> Cell. A row's value is its columns that are not null."""
    wholes: tuple = ()
    """The contents of the sources of its subsets, nearest first."""
    parents: tuple = field(default=(), repr=False)
    undone: "Content | None" = field(default=None, repr=False)
    line: object = field(default_factory=object)
    """The branch on which it was made. Whoever reverts merges must set it."""

    def cell(self, place):
        return self.cells.get(place) or Cell()

    def whole_with(self, place):
        """The nearest that has this cell."""
        return next((each for each in self.wholes if place in each.cells), None)

    def is_behind_a_subset(self, source, place, prefer):
        """Whether a merge from elsewhere offers what a subset's source had removed or replaced in a rejected row."""
        whole = self.whole_with(place)
        if not whole or place not in source.held or any(each is whole for each in source.wholes):
            return False
        past, ours, theirs = whole.cells[place], self.cell(place), source.cells[place]
        if ours.conflicts_with(theirs):
            comes = prefer == "source" and ours.value != theirs.value
        else:
            comes = ours.value != (ours | theirs).value == theirs.value
        return comes and not past.said <= ours.said and theirs.value not in (past | theirs).standing

    def subset(self, ids):
        """No filter rejects a removed row."""
        rejected = self.rows.keys() - set(ids)
        return Content(
            {p: cell for p, cell in self.cells.items() if p.id not in rejected}, (self, *self.wholes)
        )

    def has_had(self, before, after):
        """Whether it has had each cell that a commit changed, as that left it."""
        changed = (place for place, cell in after.cells.items() if cell.value != before.cell(place).value)
        return all(after.cells[place].said <= self.cell(place).said for place in changed)

    @cached_property
    def held(self):
        """Place -> value, shown or hidden."""
        return {place: cell.value for place, cell in self.cells.items() if cell.value is not GONE}

    @cached_property
    def rows(self):
        return {place.id: dict(value) for place, value in self.held.items() if not place.producer}

    @cached_property
    def live(self):
        """Place -> value, of all that a scan shows."""
        clips = {(id, row.get("payload")) for id, row in self.rows.items()}
        return {p: value for p, value in self.held.items() if not p.producer or (p.id, p.payload) in clips}

    @cached_property
    def values(self):
        """(id, producer, key) -> value, of the rows and keys that a scan shows."""
        return {place[:3]: value for place, value in self.live.items()}

    @property
    def ids(self):
        """Of the rows that it has, had or has been told of."""
        return {place.id for place in self.cells if not place.producer}

    def types(self):
        """The Python types of the values in each column that has any."""
        found = defaultdict(set)
        for place, value in self.live.items():
            for name, one in [((place.producer, place.key), value)] if place.producer else value:
                found[name if place.producer else (None, name)] |= {type(one)} - {type(None)}
        return found

    def clashes_with(self, other):
        theirs = other.types()
        return any(len(types | theirs[column]) > 1 for column, types in self.types().items())

    def _result(self, changed, clashes=(), *source, undone=None):
        """The new content, and the (id, producer, key) that conflict. A clash of types has no id."""
        content = Content(self.cells | changed, self.wholes, (self, *source), undone)
        mixed = {(None, *name) for name, types in content.types().items() if len(types) > 1}
        return content, mixed | {place[:3] for place in clashes}

    def corrected(self, id, columns, restore):
        """What a replace makes of a row. It starts from the one that is there, or that it restores."""
        start = (restore or id in self.rows) and self.cell(Place(id)).start
        return dict(row_value(dict(start.value if start else ()) | columns))

    def imported(self, rows, replace, turn, restore=False):
        """The rows are whole."""
        withdrawn = {(id, None, None) for id in rows if self.cell(Place(id)).is_withdrawn and not restore}
        content, clashes = self._written(
            {Place(id): row_value(row) for id, row in rows.items()}, replace or restore, turn
        )
        return content, clashes | withdrawn

    def attached(self, values, replace, turn):
        places = {Place(*name, self.rows[name[0]].get("payload")): value for name, value in values.items()}
        return self._written(places, replace, turn)

    def _written(self, values, replace, turn):
        changed, clashes = {}, set()
        for place, value in values.items():
            if (cell := self.cell(place)).value == value:
                continue
            if replace or (cell.value is GONE and not cell.keeps_out(value)):
                changed[place] = cell.given(value, turn, is_plain=not replace)
            else:
                clashes.add(place)
        return self._result(changed, clashes)

    def without(self, is_meant, turn):
        """After a `remove` or `detach` of the rows or values, shown or hidden, for which `is_meant(place)`."""
        rows = {p: cell.withdrawn(turn) for p, cell in self.cells.items() if not p.producer and is_meant(p)}
        values = {
            p: self.cells[p].removed(v, turn) for p, v in self.held.items() if p.producer and is_meant(p)
        }
        return self._result(rows | values)

    def merged(self, source, prefer, turn):
        changed, clashes = {}, set()
        renewed = plain_routes.renewed(self, source, False), plain_routes.renewed(source, self, True)
        for place in source.cells:
            ours, theirs = (
                side.cell(place).withdrawn(turn) if place in places else side.cell(place)
                for side, places in zip((self, source), renewed, strict=True)
            )
            if self.is_behind_a_subset(source, place, prefer):
                clashes.add(place)
            winner, loser = (ours, theirs) if prefer == "into" else (theirs, ours)
            if not ours.conflicts_with(theirs):
                result = ours | theirs
            elif not prefer or (not place.producer and takes_a_payload(winner, loser)):
                clashes.add(place)
                continue
            else:
                result = winner.settled_over(loser, turn)
            changed[place] = changing(result, taken=ours.start_after_merge(theirs, result))
        return self._result(changed, clashes, source)

    def reverted(self, before, after, turn):
        """After undoing the commit that turned `before` into `after`."""
        changed, clashes = {}, set()
        for place in after.cells:
            was, made, cell = before.cell(place).value, after.cell(place).value, self.cell(place)
            old, new = before.cell(place).withdrawals, after.cells[place].withdrawals
            is_held = (
                len(after.parents) == 2 and new - old and plain_routes.held_apart(self, after, place, after)
            )
            if was is made is GONE and cell.said:
                if old > new and cell.value is not GONE:
                    clashes.add(place)
                elif old > new:
                    changed[place] = cell.withdrawn(turn)
                elif cell.value is GONE and old < new and not is_held:
                    among = cell.said if cell.withdrawals - (new - old) else cell.about(GONE)
                    changed[place] = cell | Cell(taken_back=among & (new - old))
            if was in (made, cell.value):
                continue
            then, earlier = after.cells[place], before.cell(place)
            if (
                cell.value != made
                or cell.is_withdrawn_since(then)
                or cell.has_changed_back_since(then)
                or is_held
            ):
                clashes.add(place)
                continue
            if made is GONE:
                cell |= Cell(taken_back=frozenset(new - old))
            else:
                cell = changing(
                    cell.removed(made, turn, earlier.is_withdrawn, True),
                    taken=earlier.taken if earlier.is_withdrawn else None,
                )
            changed[place] = cell if was is GONE else cell.given(was, writes=earlier.writes)
        return self._result(changed, clashes, undone=after)

    def counts_since(self, old, is_merge):
        """What a commit has `added` and `removed`. A merge counts the hidden values that it brings as suppressed."""
        added = {place for place, value in self.live.items() if old.live.get(place, GONE) != value}
        if not is_merge:
            added |= {place for place, value in self.held.items() if old.held.get(place, GONE) != value}
        return len(added), len((old.live.keys() - self.live.keys()) | (old.held.keys() - self.held.keys()))

    def explaining(self, commit, results):
        """The first of these (content, conflicts) that could be what a commit made of this content."""
        for content, clashes in results:
            counts = clashes or content.counts_since(self, len(commit.parents) == 2)
            if counts == (commit.added, commit.removed):
                return content
        raise AssertionError(f"{commit} should have had {counts}")

    def size(self):
        return len(self.cells)

    def samples(self):
        """A full scan without its nulls, by id."""
        samples = {id: {"id": id, **row} for id, row in self.rows.items()}
        for (id, producer, key), value in self.values.items():
            if producer and value is not None:
                samples[id][f"{producer}/{key}"] = value
        return [samples[id] for id in sorted(samples)]


def takes_a_payload(winner, loser):
    """Whether a row that never had a payload would displace one that has."""
    never_had_one = not (has_payload(winner.value) or winner.writes & winner.had_payload)
    return winner.value is not GONE and never_had_one and has_payload(loser.value)


def without_nulls(table):
    return [{name: value for name, value in row.items() if value is not None} for row in table.to_pylist()]


def answer_of(call):
    """What the call returns, or else its conflict's total and places."""
    try:
        return call()
    except Conflict as conflict:
        return conflict.total, {(c["id"], c["producer"], c["key"]) for c in conflict.cells.to_pylist()}
