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
