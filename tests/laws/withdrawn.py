"""Law 2: an id that `remove` took comes back only through someone who saw that, and said so."""

from dataclasses import dataclass

from reverted_merges import lineage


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


def note_undo(point, places, is_sure=True, among=None):
    """A revert or `prefer` took these rows. That withdraws an id again if it, or `among`, has a withdrawal."""
    for place in places:
        if earlier := standing(among or point, place):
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
        others = standing(head, place) - made
        if place in point.state.cells or any(each.is_sure for each in others):
            ended = made
        else:
            ended = {each for each in made if each.found_no_row}
        is_open = place not in point.state.cells and (
            may_be_held_apart(head, undone, place) or (others and made - ended)
        )
        point.taken_back |= made if is_open else ended
        point.withdrawals |= {Withdrawal(place, is_sure=False)} if is_open else set()


def may_be_held_apart(side, merge, place):
    """Whether a withdrawal that the merge brought is also in a commit of that side which lacks the merge."""
    if len(merge.parents) != 2:
        return False
    brought = standing(merge, place) - standing(merge.parents[0], place)
    routes = [side, *(parent for each in lineage(side) - lineage(merge) for parent in each.parents)]
    return any(brought & each.withdrawals and merge not in lineage(each) for each in routes)


def may_be_renewed(merge, place):
    """Whether one side may have ended the other's withdrawal only by reverting a merge."""
    for side, other in merge.parents, merge.parents[::-1]:
        for undone in lineage(other) - lineage(side) if may_be_withdrawn(side, place) else ():
            while undone := undone.undone:
                if may_be_held_apart(side, undone, place):
                    return True
    return False


def note_merge(point):
    point.withdrawals |= {Withdrawal(it, is_sure=False) for it in point.acts if may_be_renewed(point, it)}


def refusing_a_revert(head, undone):
    """The ids that it would bring back though another has withdrawn them, or withdraw though they were given a row.

    Those that must refuse it, and those that may.
    """
    must, may = without_a_row(undone)[0] & head.state.cells.keys(), set()
    for place in undone.parents[0].state.cells.keys() - undone.state.cells.keys() - head.state.cells.keys():
        later = standing(head, place) - standing(undone, place)
        if any(each.is_sure for each in later):
            must.add(place)
        elif later or may_be_held_apart(head, undone, place):
            may.add(place)
    return must, may
