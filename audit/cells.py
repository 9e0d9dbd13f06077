"""The laws for one cell: a row, or one key of an id and a payload. No ruling here knows whether the cell shows.

A cell is a set of revisions, and a merge is their union. A revision is its own name, so equal work is one revision.
"""

from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache, lru_cache
from typing import Any, NamedTuple

Content = Hashable
Choose = Callable[[Hashable, Sequence[Any]], Any]
"""Picks an answer to a question that the documents, or the record's times, leave open."""


class Moment(NamedTuple):
    """An operation, which took its place in the journal at some time between these two."""

    op: str
    start: float
    end: float
    token: str = ""
    branch: str = ""


class Race(NamedTuple):
    """An order in which two calls that overlapped may have come."""

    first: Moment
    second: Moment


@dataclass(frozen=True, eq=False)
class Put:
    content: Content
    over: frozenset["Put | Cut"]  # It supersedes these puts, and suspends these cuts while it stands.
    is_first: bool


@dataclass(frozen=True)
class Cut:
    """A removal, of these names and of their content under any other."""

    content: Content
    over: frozenset[Put]
    moment: Moment
    withdraws: bool = False  # One that withdraws an id which has no row has no content.
    by_revert: bool = False


class Writing(NamedTuple):
    """One occasion on which a put was made, or may have been stored again by a merge."""

    put: Put
    moment: Moment
    how: str  # "write", "revert", "prefer" or "merge"
    stands_for: frozenset["Writing"] = frozenset()  # the writes that a revert or `prefer` carries on
    had_payload: bool = False  # whether a write corrected a row that has had one


class Cell(NamedTuple):
    writings: frozenset[Writing] = frozenset()
    cuts: frozenset[Cut] = frozenset()
    taken: "Cell | None" = None  # as it was when it last had the row that a restore starts from
    taken_back: frozenset[Cut] = frozenset()  # withdrawals that were reverted

    def union(self, other: "Cell") -> "Cell":
        return Cell(
            self.writings | other.writings,
            self.cuts | other.cuts,
            self.taken,
            self.taken_back | other.taken_back,
        )

    def holds(self, other: "Cell") -> bool:
        return (
            other.writings <= self.writings
            and other.cuts <= self.cuts
            and other.taken_back <= self.taken_back
        )

    def knows(self, other: "Cell") -> bool:
        """The same, whenever each put was made."""
        return {w.put for w in other.writings} <= {w.put for w in self.writings} and other.cuts <= self.cuts


class Refused(Exception):
    """The cell is in conflict."""


EMPTY = Cell()
_named = cache(Put)


@lru_cache(2**16)
def _live(cell: Cell) -> frozenset[Put]:
    puts = frozenset(writing.put for writing in cell.writings)
    return puts.difference(*(put.over for put in puts), *(cut.over for cut in cell.cuts))


def names(cell: Cell, content: Content) -> frozenset[Put]:
    return frozenset(put for put in _live(cell) if put.content == content)


def in_force(cell: Cell, content: Content) -> set[Cut]:
    """Law 3: a restore suspends a removal only while it stands."""
    cuts = {cut for cut in cell.cuts - cell.taken_back if cut.content == content}
    return cuts.difference(*(put.over for put in names(cell, content)))


@lru_cache(2**16)
def standing(cell: Cell) -> frozenset[Content]:
    return frozenset(put.content for put in _live(cell) if not in_force(cell, put.content))


def value(cell: Cell) -> Content:
    return next(iter(standing(cell)), None)


def withdrawals(cell: Cell) -> set[Cut]:
    return {cut for cut in cell.cuts - cell.taken_back if cut.withdraws}


def is_withdrawn(cell: Cell) -> bool:
    return value(cell) is None and bool(withdrawals(cell))


def _taken(cell: Cell) -> Cell | None:
    return cell.taken if is_withdrawn(cell) else None


def _last_shown(cell: Cell) -> Cell | None:
    return _taken(cell) if value(cell) is None else cell._replace(taken=None)


def start(cell: Cell) -> Content:
    """What stands, or else what a withdrawal took."""
    return value(_last_shown(cell) or EMPTY)


def with_start(ours: Cell, theirs: Cell, merged: Cell) -> Cell:
    """The target keeps its own starting point, unless the source had corrected or reverted the row that it loses."""
    own, other = _last_shown(ours), _taken(theirs)
    if (lost := value(ours)) is not None:
        cuts = in_force(merged, lost)
        is_corrected = other and names(ours, lost) & ({w.put for w in other.writings} - _live(other))
        own = None if is_corrected or (cuts and all(cut.by_revert for cut in cuts)) else own
    return merged._replace(taken=(own or other) if is_withdrawn(merged) else None)


def writes(cell: Cell) -> frozenset[Writing]:
    """Those behind what stands."""
    own = [writing for writing in cell.writings if writing.put in names(cell, value(cell))]
    return frozenset(w for w in own if w.how == "write").union(*(w.stands_for for w in own))


def _has_payload(content: Content) -> bool:
    return type(content) is tuple and any(type(each) is tuple and each[0] == "payload" for each in content)


def has_had_payload(cell: Cell) -> bool:
    return _has_payload(start(cell)) or any(writing.had_payload for writing in writes(cell))


def remove(
    cell: Cell, content: Content, moment: Moment, withdraws: bool = False, by_revert: bool = False
) -> Cell:
    if content is None:
        return cell
    cut = Cut(content, names(cell, content), moment, withdraws or bool(withdrawals(cell)), by_revert)
    return cell._replace(cuts=cell.cuts | {cut})


def withdraw(cell: Cell, moment: Moment) -> Cell:
    cut = Cut(value(cell), names(cell, value(cell)), moment, withdraws=True)
    return cell._replace(cuts=cell.cuts | {cut}, taken=_last_shown(cell))


def put(
    cell: Cell, content: Content, moment: Moment, how: str, is_plain: bool = False, of: Cell = EMPTY
) -> Cell:
    """Law 4: it is named by its content and what it supersedes. A revert or `prefer` takes that `of` another cell."""
    over: set[Put | Cut] = {writing.put for writing in cell.writings if writing.put.content == content}
    over.update(cut for cut in cell.cuts if cut.content == content)
    over.update(*(names(cell, rival) for rival in standing(cell)))
    made = _named(content, frozenset(over), not over and (is_plain or cell == EMPTY))
    writing = Writing(made, moment, how, writes(of), how == "write" and has_had_payload(cell))
    return cell._replace(writings=cell.writings | {writing}, taken=None)


def write(cell: Cell, content: Content, replace: bool, moment: Moment, restore: bool = False) -> Cell:
    if value(cell) == content:
        return cell
    if is_withdrawn(cell) and not restore:
        raise Refused
    if not replace and (standing(cell) or in_force(cell, content)):
        raise Refused
    return put(cell, content, moment, "write", is_plain=not replace)


def _revert_withdrawal(cell: Cell, old: Cell, new: Cell, moment: Moment, is_held: bool) -> Cell:
    """Of a commit that found no row, and left none."""
    freed, made = withdrawals(old) - withdrawals(new), withdrawals(new) - withdrawals(old)
    if freed and not made:
        if value(cell) is not None:
            raise Refused
        return withdraw(cell, moment)
    ended = {cut for cut in withdrawals(cell) & made if cut.content is None or withdrawals(cell) - made}
    is_taken_back = ended and value(cell) is None and not (freed or is_held)
    return cell._replace(taken_back=cell.taken_back | ended) if is_taken_back else cell


def _has_changed_since(cell: Cell, then: Cell) -> bool:
    """Though its content is the same."""
    known = {writing.put for writing in then.writings}
    if value(cell) is not None:
        return known.isdisjoint(names(cell, value(cell)) | {writing.put for writing in writes(cell)})
    puts = {writing.put for writing in cell.writings}
    restored = {each.content for each in puts - known if each.over & in_force(then, each.content)}
    lasting = (cell.cuts - then.cuts - cell.taken_back).difference(*(each.over for each in puts))
    is_detached = any(cut.content in restored and not cut.by_revert for cut in lasting)
    return is_detached or bool(withdrawals(cell) - withdrawals(then))


def revert(cell: Cell, old: Cell, new: Cell, moment: Moment, is_held: bool = False) -> Cell:
    """It `is_held` if the branch has a withdrawal of the reverted merge by another route too."""
    before, after = value(old), value(new)
    if before is after is None and cell != EMPTY:
        return _revert_withdrawal(cell, old, new, moment, is_held)
    if before == after or value(cell) == before:
        return cell
    if value(cell) != after or _has_changed_since(cell, new) or is_held:
        raise Refused
    if after is None:
        cell = cell._replace(taken_back=cell.taken_back | withdrawals(new) - withdrawals(old))
    cell = remove(cell, after, moment, is_withdrawn(old), by_revert=True)._replace(taken=_taken(old))
    return cell if before is None else put(cell, before, moment, "revert", of=old)


def _is_late(writing: Writing, cut: Cut, choose: Choose) -> bool:
    wrote, removed = writing.moment, cut.moment
    if writing.how != "write" or cut in writing.put.over or wrote.end < removed.start:
        return False
    late, early = Race(removed, wrote), Race(wrote, removed)
    return removed.end < wrote.start or choose(late, (late, early)) == late


def _late_work(cell: Cell, cut: Cut, choose: Choose) -> Iterator[Put]:
    return (w.put for w in cell.writings if w.put.content == cut.content and _is_late(w, cut, choose))


def _loses_late_work(side: Cell, other: Cell, both: Cell, choose: Choose) -> bool:
    """Work that the other side has left out before is not new to it, and nor is a rerun of that work."""
    return any(
        all(writing.put is not name for writing in other.writings) or not any(_late_work(other, cut, choose))
        for cut in in_force(both, value(side))
        if any(cut not in name.over for name in names(side, cut.content))
        for name in _late_work(side, cut, choose)
    )


def _revives(side: Cell, other: Cell, both: Cell) -> bool:
    """Law 2: an id comes back only through someone who saw its withdrawal."""
    return is_withdrawn(side) and bool(standing(both)) and not withdrawals(side) <= other.cuts


def is_contested(ours: Cell, theirs: Cell, choose: Choose) -> bool:
    both = ours.union(theirs)
    return (
        len(standing(both)) > 1
        or not standing(both) <= {value(ours), value(theirs)}
        or (None not in (value(ours), value(theirs)) and value(both) is None)
        or _revives(ours, theirs, both)
        or _revives(theirs, ours, both)
        or _loses_late_work(ours, theirs, both, choose)
        or _loses_late_work(theirs, ours, both, choose)
    )


def join(ours: Cell, theirs: Cell, moment: Moment) -> Cell:
    both = ours.union(theirs)
    if (_live(both), both.cuts) == (_live(ours), ours.cuts):
        return both
    return both.union(Cell(frozenset(Writing(name, moment, "merge") for name in _live(both))))


def settle(both: Cell, winner: Cell, moment: Moment) -> Cell:
    """What `prefer` makes of a contested cell."""
    if (kept := value(winner)) is not None:
        return both if standing(both) == {kept} else put(both, kept, moment, "prefer", of=winner)
    for content in standing(both):
        both = remove(both, content, moment, is_withdrawn(winner))
    return both
