"""The store's rules over plain dictionaries. It has no addresses and no base: a merge compares everything."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from hedgerow import Conflict

GONE = type("Gone", (), {"__repr__": lambda self: "GONE"})()
"""The value of a removal."""


@dataclass(frozen=True, eq=False)
class Removal:
    value: object


@dataclass(frozen=True)
class Cell:
    value: object = GONE
    names: frozenset = frozenset()
    past: frozenset = frozenset()
    removals: frozenset = frozenset()
    """Those in force. Each keeps one value out, even once another has taken its place."""

    @classmethod
    def first(cls, value):
        return cls(value, frozenset([("value", value)]))

    @classmethod
    def superseding(cls, value, *older, removals=frozenset()):
        past = frozenset().union(*(cell.names | cell.past | cell.removals for cell in older))
        return cls(value, frozenset([] if value is GONE else [object()]), past - removals, removals)

    def keeps_out(self, value):
        return any(removal.value == value for removal in self.removals)

    def undone(self, value=GONE):
        """With its value removed, and perhaps an earlier one in its place."""
        if self.value is GONE:
            return self.replaced(value)
        return self.merged(Cell(past=Cell.first(self.value).names, removals={Removal(self.value)})).replaced(
            value
        )

    def replaced(self, value):
        kept = frozenset(removal for removal in self.removals if removal.value != value)
        return Cell.superseding(value, self, removals=kept)

    def filled(self, value):
        """With a first value in place of none, or of an equal one."""
        names = (self.names | Cell.first(value).names) - self.past
        return Cell(value, names or frozenset([object()]), self.past, self.removals)

    def merged(self, other, prefer=None):
        """The cell that holds both, or None if they conflict."""
        past, names = self.past | other.past, self.names | other.names
        gone = Cell(GONE, frozenset(), past | names, (self.removals | other.removals) - past)
        sides = [cell for cell in (self, other) if cell.value is not GONE and not gone.keeps_out(cell.value)]
        if len(sides) == 2 and self.value == other.value:
            return Cell(self.value, names - past or frozenset([object()]), past, gone.removals)
        # A rival need supersede only one of a value's names.
        standing = [c for c in sides if (not c.names & past if len(sides) == 2 else c.names - past)]
        if len(sides) == 2 and len(standing) != 1:
            if prefer == "stays":  # It keeps its names, so a replacement that was made earlier still wins.
                kept = self.names - past or frozenset([object()])
                return Cell(self.value, kept, gone.past - kept, gone.removals)
            value = (self if prefer == "into" else other).value
            return prefer and Cell.superseding(value, self, other, removals=gone.removals)
        if standing:
            names = standing[0].names - past
            return Cell(standing[0].value, names, gone.past - names, gone.removals)
        return gone


class Place(NamedTuple):
    """A row has no producer, key or payload. A key belongs to the row with that id and payload."""

    id: str
    producer: str | None = None
    key: str | None = None
    payload: bytes | None = None


def row_value(row):
    return tuple(sorted((name, value) for name, value in row.items() if value is not None))


def is_key(place):
    return place.producer is not None


def shows(cells, place):
    """Whether the row that a place belongs to is there."""
    row = cells.get(Place(place.id), Cell()).value
    return row is not GONE and (not is_key(place) or dict(row).get("payload") == place.payload)


@dataclass(frozen=True)
class Content:
    cells: dict = field(default_factory=dict)
    """Place -> Cell, those out of sight included. A row's value is its columns that are not null."""
    had: frozenset = frozenset()
    """The (id, payload) of each row that it has or had, or has been told of."""
    settled_unseen: frozenset = frozenset()
    """A token for each merge so far that kept one of two differing values for a row that was out of sight."""

    @cached_property
    def rows(self):
        return {p.id: dict(c.value) for p, c in self.cells.items() if not p.producer and c.value is not GONE}

    @cached_property
    def live(self):
        """Place -> value, of all that a scan shows."""
        return {p: c.value for p, c in self.cells.items() if c.value is not GONE and shows(self.cells, p)}

    @cached_property
    def values(self):
        """(id, producer, key) -> value, of the rows and keys that a scan shows."""
        return {place[:3]: value for place, value in self.live.items()}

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

    def _result(self, cells, clashes, had=frozenset(), settled=frozenset()):
        """The new content, and the (id, producer, key) that conflict. A clash of types has no id."""
        had |= {(id, row.get("payload")) for id, row in Content(cells).rows.items()}
        content = Content(cells, self.had | had, self.settled_unseen | settled)
        mixed = {(None, *name) for name, types in content.types().items() if len(types) > 1}
        return content, mixed | {place[:3] for place in clashes}

    def imported(self, rows, replace=False):
        return self._written({Place(id): row_value(row) for id, row in rows.items()}, replace)

    def attached(self, values, replace):
        rows = self.rows
        return self._written(
            {Place(*place, rows[place[0]].get("payload")): value for place, value in values.items()}, replace
        )

    def _written(self, values, replace):
        cells, clashes = dict(self.cells), set()
        for place, value in values.items():
            old = cells.get(place, Cell())
            if replace and place in cells and old.value != value:
                cells[place] = old.replaced(value)
            elif old.value == value or (old.value is GONE and not old.keeps_out(value)):
                cells[place] = old.filled(value)
            else:
                clashes.add(place)
        return self._result(cells, clashes)

    def without(self, is_meant):
        """After a removal of the rows or values for which `is_meant(place)`."""
        gone = {place: self.cells[place].undone() for place in self.live if is_meant(place)}
        return self._result(self.cells | gone, ())

    def merged(self, source, prefer=None):
        cells, clashes, settled = dict(self.cells), set(), source.settled_unseen
        for place in sorted(source.cells, key=is_key):
            ours, theirs = cells.get(place, Cell()), source.cells[place]
            is_hidden = is_key(place) and not shows(cells, place)
            if cell := ours.merged(theirs, prefer):
                cells[place] = cell
            elif is_hidden:
                cells[place], settled = ours.merged(theirs, "stays"), settled | {object()}
            else:
                clashes.add(place)
        return self._result(cells, clashes, source.had, settled)

    def reverted(self, before, after):
        """After undoing the commit that turned `before` into `after`. The keys of a new row just leave with it."""
        cells, clashes = dict(self.cells), set()
        for place in sorted(after.cells, key=is_key):
            was, made, now = (side.get(place, Cell()) for side in (before.cells, after.cells, cells))
            if was.value == made.value or now.value == was.value:
                continue
            if is_key(place) and (place.id, place.payload) not in before.had:
                continue
            if is_key(place) and (place.id, place.payload) not in self.had and not shows(cells, place):
                continue
            if now.value == made.value:
                cells[place] = now.undone(was.value)
            elif not is_key(place) or shows(cells, place):
                clashes.add(place)
        return self._result(cells, clashes)

    def added_since(self, old):
        before = old.live
        return sum(before.get(place, GONE) != value for place, value in self.live.items())

    def removed_since(self, old):
        return len(old.live.keys() - self.live.keys())

    def size(self):
        return len(self.cells)

    def samples(self):
        """A full scan without its nulls, by id."""
        samples = {id: {"id": id, **row} for id, row in self.rows.items()}
        for (id, producer, key), value in self.values.items():
            if producer and value is not None:
                samples[id][f"{producer}/{key}"] = value
        return [samples[id] for id in sorted(samples)]


def without_nulls(table):
    return [{name: value for name, value in row.items() if value is not None} for row in table.to_pylist()]


def answer_of(call):
    """What the call returns, or else its conflict's total and places."""
    try:
        return call()
    except Conflict as conflict:
        return conflict.total, {(c["id"], c["producer"], c["key"]) for c in conflict.cells.to_pylist()}


def are_named(clashes, named):
    """Just these, but until two rows are settled, their differing keys may be listed whatever their payloads."""
    return clashes <= named and {(id, None, None) for id, _, _ in named - clashes} <= clashes
