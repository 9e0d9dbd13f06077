"""What a branch of a subset must know of the past of the rows that were left out."""

from acts import may_stand, must_stand
from observing import Place


def wholes(head):
    """The sources of the subsets that it comes from, nearest first."""
    while head.parents:
        head = head.parents[0]
    return [head.subset_of, *wholes(head.subset_of)] if head.subset_of else []


def whole_with(head, place):
    """The nearest that knows a cell."""
    return next((each for each in wholes(head) if each.at(place)), None)


def forgotten(head, source, place):
    """The acts before a subset to which a merge's offer is held, unless that comes from the same subset."""
    whole = whole_with(head, place)
    if not whole or whole in wholes(source) or whole.at(place) <= head.at(place):
        return frozenset()
    return whole.at(place)


def may_be_kept_out(head, source, place):
    """Only by someone who had that value and said so, in an act that the merge's source has not had."""
    value, past, theirs = source.state.cells.get(place), forgotten(head, source, place), source.at(place)
    return (
        value not in (None, head.state.cells.get(place))
        and any(act.old == value for act in past - theirs)
        and not must_stand(past | theirs, value)
    )


def is_kept_out(head, source, place):
    """For certain, where the target has nothing of its own for the sample."""
    past = forgotten(head, source, place)
    return (
        place in source.state.shown
        and bool(past)
        and not head.at(Place(place.id))
        and not may_stand(past | source.at(place), source.state.cells[place])
    )
