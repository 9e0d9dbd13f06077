"""Refusing a copy of a pin that came through a store which lacked an earlier pin. Its corrections arrived there
as new rows, and its removals not at all, so it must not go on to a store that has the earlier pin.
"""

import re
from collections.abc import Collection, Iterable, Iterator
from itertools import islice
from typing import NamedTuple

from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying import twins
from hedgerow.client.admin.copying.changes import removals, takes_away
from hedgerow.client.admin.copying.ids import Ids, compare, kept_out, shown, withdrawn
from hedgerow.client.admin.copying.stores import Store
from hedgerow.client.admin.copying.twins import Past, commit_at, filtered_from
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import HedgerowError

_UNLESS = ", but none since "
_LINE = re.compile(rf"^{twins.LACKS}([0-9a-f ]+)(?:{_UNLESS}([0-9a-f ]+))?$", re.M)
_MOST_CHARACTERS = 2000


class Lack(NamedTuple):
    """A line in a copy's message."""

    since: tuple[str, ...]
    """How the origins start of the pins from which it cannot take what its sender took."""
    unless: tuple[str, ...] = ()
    """Those of a later pin, by when all of that was taken. The store that made it needs none of it."""


def refuse_lacking(source: Store, pin: str, ours: Collection[RefInfo], theirs: Collection[RefInfo]) -> None:
    """Here and below, `ours` are the pins that the other store has no twin of."""
    there = {origin: ref.name for ref in theirs for origin in twins.origins(ref)}
    own = {ref.head for ref in theirs if not twins.noted(ref)}
    starts = tuple(
        it for _, lack in _noted(source, pin, ours) if own.isdisjoint(lack.unless) for it in lack.since
    )
    if names := sorted({repr(name) for origin, name in there.items() if origin.startswith(starts)}):
        raise HedgerowError(
            f"the pin came here without its corrections and removals since the other store's {', '.join(names):.500}, "
            "so a merge would ignore them. Copy it directly, or by way of a store that got those pins before this one"
        )


def refuse_skipping(
    source: Store,
    pin: Snapshot,
    ours: Collection[RefInfo],
    bases: list[Snapshot],
    others: dict[str, Snapshot],
) -> None:
    """`others` are the copies that the other store got by another way. No copy can build on them, so what the pin has
    detached or reverted of theirs travels only after an earlier pin that shows it. See also `withdrawals`.
    """
    names = {ref.head: ref.name for ref in ours if others and twins.noted(ref)}
    past, carried = Past(source, pin.id), [Past(source, each.id) for each in bases]
    commits = sorted((commit_at(source, head) for head in names), key=lambda each: each.stamp)
    skipped = [it.id for it in commits if past.has(it) and not any(each.has(it) for each in carried)]
    for column, ids in removals(source, skipped).items():
        ids -= withdrawn(pin, ids)
        for name, other in others.items():
            if not (ids and other.count(column or None)):
                continue
            lost = kept_out(pin, other, ids & Ids.of(other.scan(["id"])), column)  # It is told no new id.
            for base in bases:
                lost, _ = compare(base, other, lost, column)
            for head in reversed(skipped) if lost else ():
                if len(compare(source.snapshot(head), other, lost, column)[0]) < len(lost):
                    raise HedgerowError(
                        f"the pin has removed rows or values that the other store's {name!r} shows, and a merge "
                        f"would keep them. Copy {names[head]!r} first, or go by way of a store that has {name!r}"
                    )


def lacks(
    source: Store, pin: Snapshot, ours: Collection[RefInfo], bases: list[Snapshot], unsent: Ids
) -> list[str]:
    """The lines that name each pin which a copy on these bases, and without these withdrawals, cannot correct.

    No store knows where its pins have gone, so its own count as much as those that it got.
    """
    past, carried = Past(source, pin.id), [Past(source, each.id) for each in bases]
    carried = [it for it, base in zip(carried, bases, strict=True) if past.has(commit_at(source, base.id))]

    def is_carried(head: str) -> bool:
        return any(each.has(commit_at(source, head)) for each in carried)

    found = {lack for head, lack in _noted(source, pin.id, ours) if not is_carried(head)}
    heads = [head for head in {ref.head for ref in ours} - {pin.id} if not is_carried(head)]
    # A subset is judged by its source.
    ancestors = {
        head: it for head in heads for it in islice(filter(past.has, filtered_from(source, head)), 1)
    }
    commits = sorted(set(ancestors.values()), key=lambda each: each.stamp, reverse=True)
    corrected = set(_corrected(source, pin, commits, bases))
    copies = {ref.head for ref in ours if twins.noted(ref)} - corrected
    later = {
        each: Past(source, each, past_subsets=False)
        for each in [it.id for it in commits if it.id in copies][:1]
    }
    for head in heads:
        ancestor = ancestors.get(head)
        if (ancestor and ancestor.id in corrected) or shown(source.snapshot(head), unsent):
            unless = [each for each, its in later.items() if ancestor and each != head and its.has(ancestor)]
            found.add(Lack(_origins(ours, [head]), _origins(ours, unless)))
    return _lines(found)


def _corrected(store: Store, pin: Snapshot, commits: list[Commit], bases: list[Snapshot]) -> Iterator[str]:
    """Those of its ancestors, given newest first, from which the pin takes what these bases lack.

    So that each change is read once, one is compared with the next that lost nothing, and all before one that lost
    anything count as having lost it.
    """
    whole = Past(store, filtered_from(store, pin.id)[-1].id, past_subsets=False)
    kept, kept_past = pin, Past(store, pin.id)
    lost: Past | None = None
    for commit in commits:
        old = store.snapshot(commit.id)
        if lost and lost.has(commit):
            yield commit.id
        elif takes_away(store, old, kept if kept_past.has(commit) else pin, bases):
            lost = Past(store, commit.id)
            yield commit.id
        elif whole.has(commit):
            kept, kept_past = old, Past(store, commit.id)


def _origins(pins: Iterable[RefInfo], heads: list[str]) -> tuple[str, ...]:
    return tuple(sorted({each for ref in pins if ref.head in heads for each in twins.origins(ref)}))


def _lines(found: set[Lack]) -> list[str]:
    """Many origins are cut short to fit a message. That can refuse more, but never less."""
    for width in range(16, 0, -1):
        lines = []
        for unless in sorted({lack.unless for lack in found}):
            since = sorted({each[:width] for lack in found if lack.unless == unless for each in lack.since})
            lines.append(twins.LACKS + " ".join(since) + (_UNLESS + " ".join(unless)) * bool(unless))
        if len("\n".join(lines)) <= _MOST_CHARACTERS:
            return lines
    return _lines({Lack(lack.since) for lack in found})


def _noted(store: Store, pin: str, ours: Collection[RefInfo]) -> Iterator[tuple[str, Lack]]:
    """What the copies lack that the pin is, or grew from."""
    past = Past(store, pin)
    for ref in ours:
        if (lines := _LINE.findall(ref.message)) and past.has(commit_at(store, ref.head)):
            yield from ((ref.head, Lack(tuple(a.split()), tuple(b.split()))) for a, b in lines)
