"""The store's rules over plain dictionaries. It has no addresses and no base: a merge compares everything."""

from dataclasses import dataclass, field

from hedgerow import Conflict


@dataclass(frozen=True)
class Cell:
    value: object
    names: frozenset
    past: frozenset = frozenset()

    @classmethod
    def first(cls, value):
        return cls(value, frozenset([("value", value)]))

    @classmethod
    def superseding(cls, value, *older):
        return cls(
            value, frozenset([object()]), frozenset().union(*(cell.names | cell.past for cell in older))
        )

    def merged(self, other):
        """The cell that holds both, or None if they conflict."""
        past = self.past | other.past
        if self.value == other.value:
            return Cell(self.value, (self.names | other.names) - past or frozenset([object()]), past)
        we_win, they_win = bool(self.past & other.names), bool(other.past & self.names)
        if we_win == they_win:
            return None
        winner, loser = (self, other) if we_win else (other, self)
        return Cell(winner.value, winner.names, past | loser.names)


@dataclass(frozen=True)
class Content:
    cells: dict = field(default_factory=dict)
    """(id, producer, key) -> Cell. A row has no producer or key, and its value is its columns that are not null."""

    @property
    def rows(self):
        return {id: dict(cell.value) for (id, producer, _), cell in self.cells.items() if producer is None}

    def imported(self, rows):
        return self._joined({(id, None, None): tuple(row.items()) for id, row in rows.items()}, False)

    def attached(self, values, replace):
        return self._joined(values, replace)

    def _joined(self, values, replace):
        cells, clashes = dict(self.cells), set()
        for place, value in values.items():
            old = cells.get(place)
            if old is None:
                cells[place] = Cell.first(value)
            elif old.value == value:
                cells[place] = old.merged(Cell.first(value))
            elif replace:
                cells[place] = Cell.superseding(value, old)
            else:
                clashes.add(place)
        return Content(cells), clashes

    def merged(self, source, prefer=None):
        """The result, and the places that conflict."""
        cells, clashes = dict(self.cells), set()
        for place, theirs in source.cells.items():
            ours = cells.get(place, theirs)
            if cell := ours.merged(theirs):
                cells[place] = cell
            elif prefer:
                cells[place] = Cell.superseding((ours if prefer == "into" else theirs).value, ours, theirs)
            else:
                clashes.add(place)
        return Content(cells), clashes

    def added_since(self, old):
        changed = [
            p for p, cell in self.cells.items() if p not in old.cells or old.cells[p].value != cell.value
        ]
        return len(changed)

    def size(self):
        return len(self.cells)

    def samples(self):
        """A full scan without its nulls, by id."""
        samples = {id: {"id": id, **row} for id, row in self.rows.items()}
        for (id, producer, key), cell in self.cells.items():
            if producer and cell.value is not None:
                samples[id][f"{producer}/{key}"] = cell.value
        return [samples[id] for id in sorted(samples)]


def without_nulls(table):
    return [{name: value for name, value in row.items() if value is not None} for row in table.to_pylist()]


def answer_of(call):
    """What the call returns, or else its conflict's total and places."""
    try:
        return call()
    except Conflict as conflict:
        return conflict.total, {(c["id"], c["producer"], c["key"]) for c in conflict.cells.to_pylist()}
