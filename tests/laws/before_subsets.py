"""What a branch of a subset must know of the past of the rows that were left out."""

from acts import may_stand, must_stand
from observing import Place, payload_of


def wholes(head):
    """The sources of the subsets that it comes from, nearest first."""
    while head.parents:
        head = head.parents[0]
    return [head.subset_of, *wholes(head.subset_of)] if head.subset_of else []


def whole_with(head, place):
    """The nearest that knows a cell."""
    return next((each for each in wholes(head) if each.at(place)), None)


def recalled(head, ids, is_revert=False):
    """The acts and cells from which a write of these rows starts. Only a revert starts from a row that was left out."""
    acts, cells = {}, {}
    for id in (id for id in ids if not head.at(Place(id))):
        if (whole := whole_with(head, Place(id))) and (is_revert or Place(id) not in whole.state.cells):
            acts |= {place: each for place, each in whole.acts.items() if place == Place(id)}
            cells |= {place: each for place, each in whole.state.cells.items() if place == Place(id)}
    return acts, cells


def without_their_keys(head, given, is_revert=False):
    """The names of the rows that these would restore, though a subset left out some of their keys."""
    rows = {place: row for place, row in given.items() if not place.column and row is not None}
    lacking = {
        (p.id, p.payload)
        for whole in wholes(head)
        for p in whole.acts
        if whole.at(p) and p.column and not head.at(p)
    }
    return {
        place.name
        for place, row in rows.items()
        if (place.id, payload_of(row)) in lacking
        and not (place in head.state.cells and payload_of(head.state.cells[place]) == payload_of(row))
        and (place not in whole_with(head, place).state.cells or (is_revert and not head.at(place)))
    }


def forgotten(head, source, place):
    """The acts before a subset to which a merge's offer is held.

    A branch of the same subset is held only to the removals of rows of which this one knows nothing.
    """
    whole = whole_with(head, place)
    if not whole or (
        whole in wholes(source) and (place.column or place in whole.state.cells or head.at(place))
    ):
        return frozenset()
    return frozenset() if whole.at(place) <= head.at(place) else whole.at(place)


def removed_row(head, place):
    """The acts before a subset to which a plain import is held."""
    whole = None if place.column else whole_with(head, place)
    return whole.at(place) if whole and place not in whole.state.cells else frozenset()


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
