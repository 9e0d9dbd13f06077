"""Law 2: an id that `remove` took comes back only through someone who saw that, and said so."""

from dataclasses import dataclass

from plain_routes import is_of_a_fork, reached_apart
from reverted_merges import lineage, undone_by


@dataclass(frozen=True, eq=False)
class Withdrawal:
    place: tuple
    maker: object
    found_no_row: bool = False
    """If so, a revert can take it back."""
    is_sure: bool = True
    """If not, it excuses an answer and demands none."""


def standing(point, place):
    return {each for each in point.withdrawals - point.taken_back if each.place == place}


def may_be_withdrawn(point, place):
    return place not in point.state.cells and bool(standing(point, place))


def is_withdrawn(point, place):
    return place not in point.state.cells and any_sure(standing(point, place))


def unseen(merge, place):
    """The withdrawals of the side that has no row, of which a side that has one did not know."""
    for side, other in merge.parents, merge.parents[::-1]:
        if place not in side.state.cells and place in other.state.cells:
            return standing(side, place) - other.withdrawals | renewed(merge, side, other, place)
    return set()


def note_remove(point, places):
    [head] = point.parents
    point.withdrawals |= {Withdrawal(place, point, place not in head.state.cells) for place in places}


def note_undo(point, places, is_sure=True, among=None):
    """A revert or `prefer` took these rows. That withdraws an id again if it, or `among`, has a withdrawal."""
    for place in places:
        if earlier := standing(among or point, place):
            point.withdrawals |= {Withdrawal(place, point, is_sure=is_sure and any_sure(earlier))}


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
    [head], (freed, withdrew) = point.parents, without_a_row(undone := point.undone)
    gone = [place for place in head.state.cells if not place.column and place not in point.state.cells]
    note_undo(point, gone)
    note_undo(point, gone, among=undone.parents[0])
    note_undo(
        point, [place for place in head.state.cells if point.at(place) != head.at(place)], is_sure=False
    )
    note_remove(point, [place for place in freed if head.at(place)])
    for place in (withdrew | point.state.cells.keys()) - head.state.cells.keys():
        made = standing(head, place) & standing(undone, place) - standing(undone.parents[0], place)
        others, held = standing(head, place) - made, held_apart(head, undone, place, undone)
        if place not in point.state.cells and any_sure(held):
            continue
        ended = (
            made
            if place in point.state.cells or any_sure(others)
            else {each for each in made if each.found_no_row}
        )
        is_open = place not in point.state.cells and (held or (others and made - ended))
        point.taken_back |= made if is_open else ended
        point.withdrawals |= {Withdrawal(place, it.maker, is_sure=False) for it in made if is_open}


def any_sure(withdrawals):
    return any(each.is_sure for each in withdrawals)


def brought(merge, place):
    if len(merge.parents) != 2 or place in merge.state.cells:
        return set()
    return standing(merge, place) - standing(merge.parents[0], place)


def held_apart(side, merge, place, searched):
    """The withdrawals that a merge brought, and that a side has by another route too."""
    found = brought(merge, place)
    return found and {each for each in found if each.maker in reached_apart(side, merge, searched)}


def renewed(merge, side, other, place):
    """A new withdrawal for a side, if the other has ended one of its own only by reverting a merge."""
    known, certainties = lineage(side), []
    for revert in lineage(other) - known if may_be_withdrawn(side, place) else ():
        later = standing(other, place) - revert.withdrawals
        later = {each for each in later if place in other.state.cells or len(each.maker.parents) == 2}
        for undone in (
            undone_by(revert) if revert.undone and revises(revert, place) and not any_sure(later) else ()
        ):
            ended = standing(side, place) & brought(undone, place)
            if undone in known or (
                undone.parents[1] in known and side is merge.parents[0] and is_of_a_fork(undone)
            ):
                ended &= held_apart(side, undone, place, revert)
            if ended := ended & (revert.withdrawals if place in revert.state.cells else revert.taken_back):
                certainties.append(any_sure(ended) and not later)
    return {Withdrawal(place, merge, True, any(certainties))} if certainties else set()


def revises(point, place):
    head = point.parents[0]
    return point.at(place) != head.at(place) or standing(point, place) != standing(head, place)


def note_merge(point):
    for sides in point.parents, point.parents[::-1]:
        point.withdrawals = point.withdrawals.union(*(renewed(point, *sides, place) for place in point.acts))


def restored_from(point, place):
    """The rows from which a restore may start. Only a merge leaves a choice, between those of its two sides."""
    if not may_be_withdrawn(point, place):
        return {point.state.cells.get(place, ())}
    sides = point.parents or [point.subset_of]
    if point.undone and place in sides[0].state.cells:
        sides = point.undone.parents[:1]
    found = set().union(*(restored_from(side, place) for side in sides if side.at(place)))
    return found if found and is_withdrawn(point, place) else found | {()}


def refusing_a_revert(head, undone):
    """The ids that it would bring back though another has withdrawn them, or withdraw though they were given a row.

    Those that must refuse it, and those that may.
    """
    must, may = without_a_row(undone)[0] & head.state.cells.keys(), set()
    for place in undone.parents[0].state.cells.keys() - undone.state.cells.keys() - head.state.cells.keys():
        later = standing(head, place) - standing(undone, place) | held_apart(head, undone, place, undone)
        if any_sure(later):
            must.add(place)
        elif later:
            may.add(place)
    return must, may
