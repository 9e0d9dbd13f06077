"""What an undo on a subset's branch missed, because the subset left it out, and the merges that this refuses."""

from before_subsets import wholes
from observing import Place
from reverted_merges import first_parents, lineage


def would_have_undone(undo, place):
    """The points whose cell a revert, or a detach without ids, would have changed on the source of its subset."""
    if undone := undo.undone:
        is_changed = undone.state.cells.get(place) != undone.parents[0].state.cells.get(place)
        return [undone] * (is_changed and any(undone in lineage(whole) for whole in wholes(undo)))
    if undo.detached and place.name[1] == undo.detached[0]:
        is_meant = place.name[2] in (undo.detached[1] or [place.name[2]])
        return [whole for whole in wholes(undo) if is_meant and place in whole.state.cells]
    return []


def may_be_missed(head, source, place):
    """Only if it is offered as it was then, and the target has not had all that led up to it."""
    return not source.at(place) <= head.at(place) and any(
        then.state.cells.get(place) == source.state.cells.get(place)
        and not then.at(place) <= undo.parents[0].at(place)
        for undo in lineage(head)
        if set(wholes(undo)) & set(wholes(head))
        for then in would_have_undone(undo, place)
    )


def is_missed(head, source, place):
    """For certain: the target made the undo, never had the sample, and nobody has reverted or written since."""
    if head.at(Place(place.id)) or place not in source.state.shown:
        return False
    return any(
        then.at(place) == source.at(place) and then in wholes(head)[0].history
        for undo in first_parents(head)
        if undo not in lineage(source)
        and not any(it.undone and undo in it.undone.causes() for it in lineage(head) | lineage(source))
        for then in would_have_undone(undo, place)
    )
