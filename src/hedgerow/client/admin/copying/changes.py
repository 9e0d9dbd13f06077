"""How the pin differs from an earlier one that both stores have, and which of its samples a copy must not use."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import pyarrow as pa

from hedgerow.api.limits import key_column
from hedgerow.client.admin.copying import twins
from hedgerow.client.admin.copying.ids import (
    NONE,
    Ids,
    compare,
    kept_out,
    known,
    removed,
    revised,
    with_one_payload,
    withdrawn,
)
from hedgerow.client.admin.copying.stores import Store
from hedgerow.client.snapshot import Snapshot

_PLACE = ["producer", "key", "change"]


class Changes(NamedTuple):
    added: Ids
    changed: Ids
    lost: Ids
    values: dict[str, Ids]
    """By column, where a value differs though the row does not."""

    @classmethod
    def between(cls, store: Store, old: str, new: str) -> "Changes":
        rows, values = (defaultdict[str, list[pa.Table]](list) for _ in range(2))
        for column, change, ids in _differences(store, old, new):
            (values[column] if column else rows[change]).append(ids)
        added, changed, lost = (Ids.of(rows[each]) for each in ("added", "changed", "removed"))
        own = added | changed | lost
        return cls(
            added, changed, lost, {column: Ids.of(values.pop(column)) - own for column in list(values)}
        )

    @property
    def written(self) -> Ids:
        return self.added | self.changed

    @property
    def earlier(self) -> Ids:
        """The samples of the earlier pin in which anything differs."""
        ids = Ids.of(part for each in self.values.values() for part in each.parts())
        return ids | self.changed | self.lost


class Base(NamedTuple):
    """A twin that the copy builds on."""

    ours: Snapshot
    """In the store that sends."""
    twin: Snapshot
    """In the store that receives."""
    changes: Changes
    dropped: Ids
    """What the copy takes nothing of from this twin, be it shown or removed there."""
    removed: Ids
    """The other ids that the twin has removed."""
    replaced: dict[str, Ids]
    """Of the dropped samples: the rows (under "") and values that the pin has had, and replaced or detached."""
    freed: Ids
    """Those of the removed whose withdrawals the sender had, and has reverted."""

    @classmethod
    def of(cls, source: Store, ours: Snapshot, theirs: Snapshot, pin: Snapshot) -> "Base":
        """Neither store is asked about an id that only the other has, unless the pin shows it."""
        changes = Changes.between(source, ours.id, pin.id)
        here, there = removed(ours), removed(theirs)
        returning = changes.added & there
        dropped = twins.rejected(source, ours.id, pin.id, changes.earlier | returning | (there & here))
        # The pin may have such a sample's removal by another way, and then a merge of it does take the sample.
        gone = withdrawn(pin, lost := dropped & changes.lost) | kept_out(pin, ours, lost)
        dropped -= gone - twins.restored(source, ours.id, pin.id, known(pin, revised(ours, gone)))
        # A subset from before format 5 lacks its source's withdrawals, but a merge of it brings them.
        dropped -= withdrawn(pin, (dropped & here) - known(pin, dropped & here))

        # To build on a removal that the sender has not seen would end it. Such a sample arrives as a new one.
        dropped |= (returning - here) | (withdrawn(theirs, returning) - withdrawn(ours, returning))
        rows = changes.changed | returning
        for column in "", *pin.keys():
            out = kept_out(theirs, pin, rows | changes.values.get(column, NONE), column)
            # A withdrawal is of the id, though each store made it on the row that it had then.
            out -= NONE if column else withdrawn(ours, out & returning)
            dropped |= out - kept_out(ours, pin, out, column)
        replaced = replaced_since(source, ours, pin, (dropped & changes.earlier) - changes.lost)
        shared = (there & here) - dropped
        freed = known(pin, withdrawn(ours, shared - withdrawn(pin, shared, or_restored=True)))
        return cls(ours, theirs, changes, dropped, there - dropped, replaced, freed)


def replaced_since(store: Store, base: Snapshot, pin: Snapshot, ids: Ids) -> dict[str, Ids]:
    """The pin has had what the base shows, if that is as it was where their pasts last met."""
    if not ids:
        return {}
    differing = {column: compare(pin, base, ids, column)[0] for column in ("", *base.keys())}
    replaced = defaultdict[str, Ids](lambda: NONE)
    for commit, passing in twins.meetings(store, base.id, pin.id, ids):
        passing = with_one_payload(then := store.snapshot(commit), base, passing)
        for column, each in differing.items():
            replaced[column] |= (asked := each & passing) - compare(then, base, asked, column)[0]
    return {column: each for column, each in replaced.items() if each}


def takes_away(store: Store, old: Snapshot, new: Snapshot, bases: list[Snapshot]) -> bool:
    """Whether `new` has removed or replaced anything of an ancestor's that none of the bases has."""
    taken = defaultdict[str, list[pa.Table]](list)
    for column, change, ids in _differences(store, old.id, new.id):
        if change != "added":
            taken[column].append(ids)
    for column, parts in taken.items():
        ids = with_one_payload(old, new, Ids.of(parts)) if column else Ids.of(parts)
        for base in bases:
            ids, _ = compare(base, old, ids, column)
        if len(twins.rejected(store, old.id, new.id, ids)) < len(ids):
            return True
    return False


def removals(store: Store, commits: list[str]) -> dict[str, Ids]:
    """The rows (under "") and values that one of these commits shows, and the next does not."""
    found = defaultdict[str, list[pa.Table]](list)
    for old, new in pairwise(commits):
        for column, change, ids in _differences(store, old, new):
            if change == "removed":
                found[column].append(ids)
    return {column: Ids.of(parts) for column, parts in found.items()}


def _differences(store: Store, old: str, new: str) -> Iterator[tuple[str, str, pa.Table]]:
    """A key's column, or "" for rows; the kind of change; and some of the ids."""
    for batch in store.diff(old, new):
        groups = pa.table(batch).group_by(_PLACE, use_threads=False).aggregate([("id", "list")])
        for place, ids in zip(groups.select(_PLACE).to_pylist(), groups["id_list"], strict=True):
            producer, key, change = map(place.get, _PLACE)
            yield key_column(producer, key) if producer else "", change, pa.table({"id": ids.values})
