"""What a branch of a subset must know of the past of the rows that were left out."""

from acts import must_stand
from observing import Place


def wholes(head):
    """The sources of the subsets that it comes from, nearest first."""
    while head.parents:
        head = head.parents[0]
    return [head.subset_of, *wholes(head.subset_of)] if head.subset_of else []


def whole_with(head, place):
    """The nearest that knows a cell of which this branch knows nothing."""
    return None if head.at(place) else next((each for each in wholes(head) if each.at(place)), None)


def recalled(head, ids, is_revert=False):
    """The acts and cells from which a write of these ids starts. Only a revert starts from a row that was left out."""
    acts, cells = {}, {}
    for id in ids:
        if (whole := whole_with(head, Place(id))) and (is_revert or Place(id) not in whole.state.cells):
            acts |= {place: each for place, each in whole.acts.items() if place.id == id}
            cells |= {place: each for place, each in whole.state.cells.items() if place.id == id}
    return acts, cells


def forgotten(head, source, place):
    """The acts before a subset to which a merge's offer is held.

    A branch of the same subset may do what it likes with a row that the filter left out, and with any key.
    """
    whole = whole_with(head, place)
    if not whole or (whole in wholes(source) and (place.column or place in whole.state.cells)):
        return frozenset()
    return whole.at(place)


def may_be_kept_out(head, source, place):
    """Only by someone who had that value and said so, in an act that the merge's source has not had."""
    value, past, theirs = source.state.cells.get(place), forgotten(head, source, place), source.at(place)
    return (
        value is not None
        and any(act.old == value for act in past - theirs)
        and not must_stand(past | theirs, value)
    )


def only_forgotten(merge):
    """Whether it is refused just for what happened before its target's subset. That goes one way only."""
    head, source = merge.parents
    return not merge and merge.named <= {
        p.name for p in source.state.cells if may_be_kept_out(head, source, p)
    }
