"""Which withdrawals a branch has by another route than a reverted merge, from the whole history of its `Content`."""


def behind(content, stops=()):
    found, waiting = set(), [content]
    while waiting:
        if (each := waiting.pop()) not in found and each not in stops:
            found.add(each)
            waiting += each.parents or each.wholes[:1]
    return found


def first_parents(content, past_subsets=False):
    while content:
        yield content
        [content] = content.parents[:1] or content.wholes[:past_subsets] or [None]


def comes_from(content, line):
    return line in [each.line for each in first_parents(content, past_subsets=True)]


def is_of_a_fork(merge):
    return comes_from(merge.parents[1], merge.line)


def reached_apart(head, merge, searched):
    """The commits that a head has other than through a merge, less the merged branch's own unless that is a trunk."""
    target, source = merge.parents
    is_down = comes_from(target, source.line) or (searched is not merge and not is_of_a_fork(merge))
    stops = {*first_parents(merge), *first_parents(searched), *([] if is_down else [source])}
    return {each for each in behind(head, stops) if each.parents and (is_down or each.line != source.line)}


def held_apart(head, merge, place, searched):
    """Of the withdrawals that a merge brought."""
    return brought(merge, place) & made_by(reached_apart(head, merge, searched), place)


def made_by(commits, place):
    return set().union(
        *(it.cell(place).said.difference(*(p.cell(place).said for p in it.parents)) for it in commits)
    )


def brought(merge, place):
    cell = merge.cell(place)
    return cell.withdrawals - merge.parents[0].cell(place).withdrawals if cell.is_withdrawn else set()


def undone_merge(revert):
    undone = revert.undone
    if undone and len(undone.parents) == 1:
        return undone.undone and undone_merge(undone.undone)
    return undone


def renewed(side, other, is_source):
    """The rows that one side of a merge has withdrawn, and the other freed only by reverting a merge."""
    known, found = behind(side), set()
    for revert in behind(other) - known:
        for place in revert.cells if (merge := undone_merge(revert)) else ():
            then, held = revert.cells[place], side.cell(place).withdrawals & brought(merge, place)
            if not (held and side.cell(place).is_withdrawn) or then == revert.parents[0].cell(place):
                continue
            if merge in known or (merge.parents[1] in known and not is_source and is_of_a_fork(merge)):
                held &= held_apart(side, merge, place, revert)
            if held & (then.said if then.standing else then.taken_back):
                later = other.cell(place).withdrawals - then.said
                if later and not other.cell(place).standing:
                    later &= made_by((each for each in behind(other) if len(each.parents) == 2), place)
                found |= set() if later else {place}
    return found
