"""When a reverted merge refuses its source, as far as the manual promises either answer.

A point has `parents`, a `history` and `changes_something`. A revert has `undone`, and a subset `subset_of`.
"""


def first_parents(point):
    yield point
    while point.parents:
        point = point.parents[0]
        yield point


def last_change(point):
    """Law 4: a commit that changed nothing is as good as its parent."""
    return next(each for each in first_parents(point) if len(each.parents) != 1 or each.changes_something)


def lineage(point):
    """Its history, and that of the sources of its subsets."""
    return point.history.union(*(lineage(each.subset_of) for each in point.history if each.subset_of))


def refusing_reverts(head, source):
    """The reverts on the target's own line that must refuse this source."""
    for revert in first_parents(head):
        if (merge := revert.undone) is None:
            continue
        if merge.undone is not None:  # Whatever is older may have been brought back.
            return
        if len(merge.parents) == 2 and merge in first_parents(revert) and revert.changes_something:
            work, later = last_change(merge.parents[1]), head.history - revert.history
            is_undone = any(point.undone is revert for point in later)
            got_it_otherwise = lineage(source) & {merge, revert} or work in lineage(merge.parents[0])
            if work in source.history and not (is_undone or got_it_otherwise):
                yield revert


def reverted_sources(head):
    """The very commits whose merges, on any branch, stand reverted along the target's first parents."""
    standing = {}
    for revert in reversed(list(first_parents(head))):
        if merge := revert.undone:
            standing = {source: by for source, by in standing.items() if by is not merge}
            standing |= dict.fromkeys(merge.parents[1:], revert)
    return standing


def concerns_a_merge(revert):
    return len(revert.parents) == 2 or bool(revert.undone and concerns_a_merge(revert.undone))


def undone_by(revert):
    """The merges that a revert undoes, also by taking back what had undone their reverts."""
    if not (undone := revert.undone):
        return set()
    taken = lineage(undone) - lineage(undone.parents[0])
    again = {each.undone for each in taken} - taken - {None}
    return {undone for _ in undone.parents[1:]}.union(*map(undone_by, again))


def came_through(merge, point, place, value):
    """Whether a value reached a point by way of a merge, on the route by which it first came."""
    if merge in first_parents(point):
        return True
    for parent in filter(None, (*point.parents, point.subset_of)):
        if parent.state.cells.get(place) == value:
            return came_through(merge, parent, place, value)
    return False


def left_out(point):
    """The places that a merge must count: its source shows them, and a standing revert of a merge keeps them out."""
    head, source = point.parents
    for revert in lineage(head) - lineage(source):
        if not revert.undone or len(revert.undone.parents) != 2:
            continue
        earlier = (p.parents[1] for p in first_parents(head) if p.parents[1:] and revert in lineage(p))
        if last_change(source) in map(last_change, earlier):
            continue  # A repeated merge counts nothing.
        for place, value in source.state.shown.items():
            cuts = [a for a in head.at(place) if a.turn == revert.turn and a.old == value and a.is_sure]
            stands = cuts and not any(act.new == value and cuts[0] in act.knew for act in point.at(place))
            if stands and not came_through(revert.undone, source, place, value):
                yield place


def may_refuse(revert, source):
    """Only if the source has the reverted work, and was not forked since the merge."""
    merge = revert.undone
    while merge.undone is not None:
        merge = merge.undone
    if len(merge.parents) != 2:
        return False
    if last_change(merge.parents[1]) in lineage(source) and merge not in first_parents(source):
        return True
    brought = (
        merge.parents[1].history - merge.parents[0].history
    )  # Making a merge again makes its reverts again.
    return merge is not revert.undone and any(may_refuse(each, source) for each in brought if each.undone)
