"""What an undo on a subset's branch missed, because the subset left it out, and the merges that this refuses."""

from functools import cache

from acts import may_stand, must_stand, removals, unsuperseded_writes, writes
from before_subsets import wholes
from observing import Place
from reverted_merges import first_parents, lineage


def subsets(point):
    """Those that it comes from, nearest first."""
    *_, start = first_parents(point)
    return [start, *subsets(start.subset_of)] if start.subset_of else []


def newer_wholes(point, merges):
    """The sources of the later subsets that these merges brought, of a branch that one of its own was made from."""
    brought = {whole for merge in merges for source in merge.parents[1:] for whole in wholes(source)}
    return {it for it in brought for own in wholes(point) if it.line == own.line and it.turn > own.turn}


def would_have_undone(undo, place):
    """The points whose cell a revert, or a detach without ids, would have changed on the source of a subset."""
    if undone := undo.undone:
        is_changed = undone.state.cells.get(place) != undone.parents[0].state.cells.get(place)
        return [undone] * bool(is_changed and wholes(undo) and undone in lineage(undo))
    if undo.detached and place.name[1] == undo.detached[0]:
        is_meant = place.name[2] in (undo.detached[1] or [place.name[2]])
        found = [*wholes(undo), *newer_wholes(undo, lineage(undo))]
        return [whole for whole in found if is_meant and place in whole.state.cells]
    return []


def is_its_own(undo, head):
    """A detach is passed on only by the branches of its subset, and a revert by those of any subset of that branch."""

    @cache
    def has_it(point):
        if undo.undone:
            is_akin = {it.line for it in wholes(undo)} & {it.line for it in wholes(point)}
        else:
            is_akin = subsets(undo)[0] in subsets(point)
        return point is undo or bool(is_akin and any(map(has_it, point.parents or [point.subset_of])))

    return has_it(head)


def within(subset, *points):
    """Their history, as far as it stays on the branches of this subset."""
    found, waiting = set(), list(points)
    while waiting:
        if (point := waiting.pop()) not in found and subsets(point)[:1] == [subset]:
            found.add(point)
            waiting += point.parents
    return found


def concerned(revert):
    """The undos that a revert may have ended or made again."""
    brought = lineage(revert.undone) - lineage(revert.undone.parents[0]) if revert.undone else set()
    return brought.union(*map(concerned, brought))


def has_ended(undo, head, source):
    """For certain: a standing revert has undone it."""
    subset, known = subsets(head)[0], lineage(head) | lineage(source)
    return any(
        revert.undone is undo
        and undo in within(subset, revert)
        and not any(concerned(it) & {revert, undo} for it in known - within(subset, revert))
        for revert in within(subset, head, source)
    )


def may_repeat(undo, earlier, then, place):
    """A detach misses nothing more, while one of the same subset stands that missed the same. The two end together."""
    before = undo.parents[0]
    return (
        bool(undo.detached and earlier.detached)
        and earlier in within(subsets(undo)[0], before)
        and then in would_have_undone(earlier, place)
        and not has_ended(earlier, before, before)
    )


def may_be_as_then(then, source, place, has_the_undo):
    """Not if it was undone and written again. A branch that has the undo may write the same anew."""
    value, earlier = then.state.cells.get(place), then.at(place)
    if value != source.state.cells.get(place):
        return False
    if value is None:
        return bool(earlier & source.at(place))

    def may_be_one(write, other):
        is_sure = all(act.is_sure for act in earlier | source.at(place))
        are_alike = bool(removals(write.knew, value)) == bool(removals(other.knew, value))
        return write is other or (not has_the_undo and write.may_repeat(other) and (are_alike or not is_sure))

    standing = unsuperseded_writes(source.at(place), value)
    return any(may_be_one(write, other) for write in standing for other in writes(earlier, value))


def may_be_taken(head, source, place):
    """Whether the target could get the source's state of a cell. It does not get a rival of its own value."""
    ours, theirs = head.state.cells.get(place), source.state.cells.get(place)
    acts = head.at(place) | source.at(place)
    return (
        not source.at(place) <= head.at(place)
        and (ours != theirs or not head.at(place))
        and (ours is None or not must_stand(acts, ours))
        and (theirs is None or may_stand(acts, theirs))
    )


def may_be_missed(head, source, place):
    """Only by an undo of the target's that may stand, and whose branch had not had all that led up to the offer."""
    return may_be_taken(head, source, place) and any(
        is_its_own(undo, head)
        and not then.at(place) <= undo.parents[0].at(place)
        and may_be_as_then(then, source, place, undo in within(subsets(undo)[0], source))
        and not has_ended(undo, head, source)
        for undo in lineage(head)
        for then in would_have_undone(undo, place)
    )


def is_behind(then, undo):
    """For certain: it is from before the branch's own subset, or before the newest one, which it merged itself."""
    newest = max(newer_wholes(undo, lineage(undo)), key=lambda whole: whole.turn, default=None)
    if then in wholes(undo)[0].history and (undo.undone or then is wholes(undo)[0]):
        return True
    return newest in newer_wholes(undo, first_parents(undo)) and (
        then in newest.history if undo.undone else then is newest
    )


def is_missed(head, source, place):
    """For certain: the target made the undo, never had the sample, and nobody has reverted or written since."""
    if head.at(Place(place.id)) or place not in source.state.shown:
        return False
    undone = set().union(*map(concerned, lineage(head) | lineage(source)))
    return any(
        then.at(place) == source.at(place)
        and is_behind(then, undo)
        and not any(it is undo or may_repeat(undo, it, then, place) for it in undone)
        for undo in first_parents(head)
        if undo not in lineage(source)
        for then in would_have_undone(undo, place)
    )
