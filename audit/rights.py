"""Which tokens a protected branch refuses, and whether a merge overrules work that it never had."""

from collections.abc import Collection, Iterable

from .cells import Cell, Moment, Writing, names, standing, value
from .counts import Counts
from .reverts import Due

PRODUCERS = {"writer": [], "owner": ["p*"], "stranger": ["q"]}
"""The tokens that may write but not replace, with their own producers. The load's is p."""


def is_refused(token: str, counts: Counts) -> Due:
    """For a merge or revert on a protected branch."""
    replaces = Due.MUST if counts.needs_right else Due.MAY if counts.may_need_right else Due.NOT
    owners = Due.MUST if counts.needs_right_for_rows else Due.NOT
    return {"writer": replaces, "owner": owners, "stranger": max(replaces, counts.changes_keys)}.get(
        token, Due.NOT
    )


def overrules(ours: Cell, theirs: Cell, merge: Moment, prefer: str | None) -> Due:
    """Equal work done twice is one revision, and the record does not say whose. That may leave it open."""
    if ours.knows(theirs):
        return Due.NOT
    both, known = ours.union(theirs), {writing.put for writing in ours.writings}
    if not names(ours, value(ours)) <= names(both, value(ours)):
        return Due.MUST
    brought = [writing for writing in theirs.writings - ours.writings if writing.how != "merge"]
    keeps_its_own = _keeps_its_own(ours, theirs, merge) if prefer == "into" else Due.NOT
    new = [writing for writing in brought if writing.put not in known]
    return max(_brings_a_ruling(new), _brings_a_correction(new, brought), keeps_its_own)


def _are_strangers(one: Moment, other: Moment) -> bool:
    return one.token != other.token and one.branch != other.branch


def _due(answers: Iterable[bool]) -> Due:
    found = set(answers)
    return Due.MUST if found == {True} else Due.MAY if True in found else Due.NOT


def _brings_a_ruling(new: Collection[Writing]) -> Due:
    puts = {writing.put for writing in new if not writing.put.is_first}
    return max((_due(w.how != "write" for w in new if w.put is put) for put in puts), default=Due.NOT)


def _brings_a_correction(new: Collection[Writing], brought: Collection[Writing]) -> Due:
    """The last write is the correction. It must not have a stranger's among those before it."""
    puts = {writing.put for writing in new}
    if not any(put.over & puts for put in puts):
        return Due.NOT
    copies = [[writing.moment for writing in new if writing.put is put] for put in puts]
    lasts = [last for each in copies for last in each if not any(_precedes(last, other) for other in copies)]
    if all(any(all(_are_strangers(it, last) for it in each) for each in copies) for last in lasts):
        return Due.MUST
    return Due.MAY if any(_are_strangers(w.moment, last) for w in brought for last in lasts) else Due.NOT


def _precedes(moment: Moment, others: Iterable[Moment]) -> bool:
    return all(moment.end < other.start for other in others)


def _keeps_its_own(ours: Cell, theirs: Cell, merge: Moment) -> Due:
    if len(standing(ours.union(theirs))) < 2:
        return Due.NOT
    own, others = (
        [w.moment for w in side.writings if w.how == "write" and w.put.content == value(side)]
        for side in (ours, theirs)
    )
    return _due(it.token == merge.token and _are_strangers(it, other) for it in own for other in others)
