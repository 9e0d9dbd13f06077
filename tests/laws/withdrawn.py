"""Law 2: an id that `remove` took comes back only through someone who saw that, and said so."""

from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Withdrawal:
    place: tuple
    found_no_row: bool = False
    """If so, a revert can take it back."""
    is_sure: bool = True
    """If not, it excuses an answer and demands none."""


def standing(point, place):
    return {each for each in point.withdrawals - point.taken_back if each.place == place}


def may_be_withdrawn(point, place):
    return place not in point.state.cells and bool(standing(point, place))


def is_withdrawn(point, place):
    return place not in point.state.cells and any(each.is_sure for each in standing(point, place))


def unseen(merge, place):
    """The withdrawals of the side that has no row, of which a side that has one did not know."""
    for side, other in merge.parents, merge.parents[::-1]:
        if place not in side.state.cells and place in other.state.cells:
            return standing(side, place) - other.withdrawals
    return set()


def note_remove(point, places):
    [head] = point.parents
    point.withdrawals |= {Withdrawal(place, place not in head.state.cells) for place in places}


def note_undo(point, places, is_sure=True):
    """A revert or `prefer` took these rows. That withdraws again what was once withdrawn."""
    for place in places:
        if earlier := standing(point, place):
            point.withdrawals |= {Withdrawal(place, is_sure=is_sure and any(it.is_sure for it in earlier))}


def without_a_row(commit):
    """The ids that had no row before a commit or after it: those that it freed, and those that it withdrew."""
    before = commit.parents[0]
    places = (
        {each.place for each in commit.withdrawals} - before.state.cells.keys() - commit.state.cells.keys()
    )
    sides = {place: (standing(before, place), standing(commit, place)) for place in places}
    return {p for p, (was, now) in sides.items() if was > now}, {
        p for p, (was, now) in sides.items() if was < now
    }


def note_revert(point):
    [head], (freed, withdrew) = point.parents, without_a_row(point.undone)
    gone = [place for place in head.state.cells if not place.column and place not in point.state.cells]
    note_undo(point, gone)
    note_remove(point, [place for place in freed if head.at(place)])
    for place in withdrew - head.state.cells.keys():
        made = standing(point.undone, place) - standing(point.undone.parents[0], place)
        point.taken_back |= {it for it in standing(head, place) & made if it.found_no_row}


def refusing_a_revert(head, undone):
    """The ids that it would bring back though they were withdrawn since, or withdraw though they were given a row.

    Those that must refuse it, and those that may: a row that was written beside the commit can be a twin of its own.
    """
    must, may = without_a_row(undone)[0] & head.state.cells.keys(), set()
    for place in undone.parents[0].state.cells.keys() - undone.state.cells.keys() - head.state.cells.keys():
        if later := standing(head, place) - standing(undone, place):
            writes = [act for act in head.at(place) - undone.at(place) if act.new is not None]
            came_back = any(act.is_sure and undone.at(place) <= act.knew for act in writes)
            if came_back or any(each.found_no_row for each in later) or not may_be_withdrawn(undone, place):
                must.add(place)
            elif writes or not is_withdrawn(undone, place):
                may.add(place)
    return must, may
