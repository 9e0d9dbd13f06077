"""Twins, which are pins with one content in both stores, and how the pin that is copied descends from them."""

import re
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterator
from datetime import datetime
from typing import NamedTuple

import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.limits import producer_and_key
from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying.ids import NONE, Ids, known
from hedgerow.client.admin.copying.stores import Store

# ------------------------------------------------------------------------------------------------------------
# Twins: a pin in each store, with one origin and so one content. A copy's message names its origins.

COPY_OF = "Copy of commit "
"""A copy of a copy has such a line for each store on its way."""
LACKS = "Lacks the corrections since commit "
"""The pin corrected that commit, but came to a store that had no twin of it."""
LEFT_BEHIND = "Left behind by the copy: "
_KEPT_MESSAGE_CHARACTERS = 800
_LAST_STORES_NOTED = 3


class Twin(NamedTuple):
    ours: str
    """The commit in the store that sends."""
    theirs: str


def noted(pin: RefInfo) -> list[str]:
    """The commits that its message says it is a copy of."""
    return re.findall(rf"^{COPY_OF}({limits.COMMIT_ID.pattern})$", pin.message, re.M)


def origins(pin: RefInfo) -> list[str]:
    return [*noted(pin), pin.head]


def by_origin(pins: Collection[RefInfo]) -> dict[str, list[str]]:
    """For a commit of any store, the heads of those of these pins that are it, or copies of it."""
    heads = defaultdict(list)
    for pin in pins:
        for origin in origins(pin):
            heads[origin].append(pin.head)
    return dict(heads)


def find(ours: Collection[RefInfo], theirs: Collection[RefInfo]) -> list[Twin]:
    here, there = by_origin(ours), by_origin(theirs)
    return sorted(
        {Twin(a, b) for each in here.keys() & there.keys() for a in here[each] for b in there[each]}
    )


def message(pin: RefInfo, lacks: list[str], left_behind: str) -> str:
    """That of the pin's copy."""
    notes = "|".join([COPY_OF, LACKS, LEFT_BEHIND])
    lines = [re.sub(rf"^({notes}).*$", "", pin.message, flags=re.M).strip()[:_KEPT_MESSAGE_CHARACTERS]]
    lines += [LEFT_BEHIND + left_behind] if left_behind else []
    first, *later = origins(pin)
    lines += lacks + [COPY_OF + each for each in (first, *later[-_LAST_STORES_NOTED:])]
    return "\n".join(lines).lstrip().encode()[-limits.MAX_MESSAGE_BYTES :].decode(errors="ignore")


# ------------------------------------------------------------------------------------------------------------
# What a copy asks of history: which twins the pin grew from, and what subsets left out on the way.


class Past:
    """A commit's ancestors, and itself. The log is read only as far back as the questions need."""

    def __init__(self, store: Store, head: str, past_subsets: bool = True) -> None:
        self._log, self._past_subsets = store.log(head, merged=True), past_subsets
        self._reached = {head}
        self._stamp: datetime | None = None

    def has(self, commit: Commit) -> bool:
        while commit.id not in self._reached and not (self._stamp and self._stamp < commit.stamp):
            if (each := next(self._log, None)) is None:
                break
            self._stamp = each.stamp
            if each.id in self._reached and (self._past_subsets or not each.is_subset):
                self._reached.update(each.parents)
        return commit.id in self._reached


def commit_at(store: Store, head: str) -> Commit:
    return next(store.log(head, limit=1))


def filtered_from(store: Store, head: str) -> list[Commit]:
    """The commit and, as long as it is a subset, its source."""
    found = [commit_at(store, head)]
    while found[-1].is_subset:
        found.append(commit_at(store, found[-1].parents[0]))
    return found


def bases(source: Store, pin: str, target: Store, twins: Collection[Twin]) -> Iterator[Twin]:
    """The twins that are ancestors of the pin, or subsets of one, newest first. None that a newer one holds is needed.

    Only a twin that reaches the pin through no subset but the pin's own can stand for another, since any other may
    have samples dropped which the older one brings by another way.
    """
    past, whole = Past(source, pin), Past(source, filtered_from(source, pin)[-1].id, past_subsets=False)
    commits = {ours: filtered_from(source, ours) for ours in {twin.ours for twin in twins}}
    theirs = {twin.theirs: commit_at(target, twin.theirs) for twin in twins}
    holders = list[Past]()
    for twin in sorted(
        twins, key=lambda it: (commits[it.ours][0].stamp, theirs[it.theirs].stamp), reverse=True
    ):
        if any(each.has(theirs[twin.theirs]) for each in holders):
            continue
        if any(map(past.has, commits[twin.ours])):
            yield twin
            if any(map(whole.has, commits[twin.ours])):
                holders.append(Past(target, twin.theirs, past_subsets=False))


def rejected(store: Store, base: str, pin: str, ids: Ids) -> Ids:
    """Those that a subset leaves out on every way from a base to the pin."""
    ends = {each.id: each.stamp for each in filtered_from(store, base)}
    left, oldest = ids, min(ends.values())
    for commit, here in _ways(store, pin, ids, lambda it: it.id in ends or it.stamp < oldest):
        if commit.stamp < oldest or not (left := left - here):
            break
    return left


def meetings(store: Store, base: str, pin: str, ids: Ids) -> Iterator[tuple[str, Ids]]:
    """The last commits in the pasts of both, each with those of the samples that no subset kept from the pin."""
    newer = list[tuple[Past, Ids]]()
    for commit, here in _ways(store, pin, ids, Past(store, base).has):
        for past, theirs in newer:
            here = here - theirs if past.has(commit) else here
        if here:
            yield commit.id, here
            newer.append((Past(store, commit.id, past_subsets=False), here))


def _ways(store: Store, pin: str, ids: Ids, is_end: Callable[[Commit], bool]) -> Iterator[tuple[Commit, Ids]]:
    """Back from the pin: where each way ends, and the samples that pass it. Some subsets leave out removed ids too."""
    passing, log = {pin: ids}, store.log(pin, merged=True)
    while passing and (commit := next(log, None)):
        if not (here := passing.pop(commit.id, NONE)):
            continue
        if is_end(commit):
            yield commit, here
            continue
        if commit.is_subset:
            here -= known(store.snapshot(commit.parents[0]), here - known(store.snapshot(commit.id), here))
        for parent in commit.parents if here else ():
            # Most ways meet no subset, and share one set.
            other = passing.setdefault(parent, here)
            if other is not here and len(other) < len(ids):
                passing[parent] = here if len(here) == len(ids) else other | here


def reverts(store: Store, base: str, pin: str, ids: Ids) -> list[Commit]:
    """Those that the pin has and the base lacks, unless subsets kept all these samples from the pin since."""
    found, past = list[Commit](), Past(store, base)

    def note_and_stop(commit: Commit) -> bool:
        if not (is_shared := past.has(commit)) and commit.reverted:
            found.append(commit)
        return is_shared

    deque(_ways(store, pin, ids, note_and_stop) if ids else (), 0)
    return found


def restored(store: Store, base: str, pin: str, ids: Ids, column: str = "") -> Ids:
    """Of rows or values that a base shows and the pin has removed: those whose every removal the base has seen."""
    cell = producer_and_key(column) if column else (None, None)

    def removals(ref: str, id: str) -> set[str]:
        own = (each for each in store.history(ref, id) if each.state != "left out")
        return {each.commit.id for each in own if each.is_removal and (each.producer, each.key) == cell}

    is_seen = [removals(pin, id) <= removals(base, id) for id in ids.array.to_pylist()]
    return Ids(ids.array.filter(pa.array(is_seen, pa.bool_())))
