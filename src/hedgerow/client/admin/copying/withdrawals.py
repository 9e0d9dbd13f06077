"""The withdrawals and detaches that a later copy must carry over, and those for which it is refused."""

from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cache
from itertools import chain
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.limits import producer_and_key
from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying import twins
from hedgerow.client.admin.copying.changes import Base, replaced_since
from hedgerow.client.admin.copying.ids import (
    NONE,
    Ids,
    detached_since,
    detaches,
    kept_out,
    known,
    removed,
    revised,
    shown,
    with_one_payload,
    withdrawals,
    withdrawn,
)
from hedgerow.client.admin.copying.stores import Store
from hedgerow.client.admin.copying.twins import Past, Twin, commit_at, noted, restored
from hedgerow.client.snapshot import Snapshot
from hedgerow.errors import InvalidInput, NotFound

# ------------------------------------------------------------------------------------------------------------
# Withdrawals and detaches that a copy cannot carry: only pins that it does not build on show what they took.

_MOST_NAMED = 20


class Undos(NamedTuple):
    ids: list[str]
    """The withdrawn ones."""
    detached: dict[str, list[str]]
    """By column, the ids whose values a detach or a revert took."""
    shown_by: str
    """One of the other store's pins that shows some of that."""

    def brief(self, most: int) -> str:
        parts = [f"the withdrawal of {_some(self.ids, most)}"] if self.ids else []
        parts += [f"the detach of {key!r} from {_some(ids, most)}" for key, ids in self.detached.items()]
        return "; ".join(parts[:most]) + ("; and more" if len(parts) > most else "")

    def cause(self) -> str:
        return (
            f"it would leave behind {self.brief(_MOST_NAMED)}, which the other store's pins show, such as "
            f"{self.shown_by!r}, and a merge of the copy would remove none of them. Merge that pin here before you pin"
        )


def _some(ids: list[str], most: int) -> str:
    return ", ".join(map(repr, ids[:most])) + (f" and {len(ids) - most:,} more" if len(ids) > most else "")


class _Other(NamedTuple):
    """A pin of the store that receives, which may show the sender's samples."""

    name: str
    pin: Snapshot
    twin: Snapshot | None


def unsent(pin: Snapshot, copied: Snapshot | None) -> Ids:
    return withdrawn(pin, removed(pin) - (removed(copied) if copied else NONE))


def find(
    source: Store,
    pin: Snapshot,
    target: Store,
    copied: Snapshot | None,
    pins: tuple[Collection[RefInfo], Collection[RefInfo]],
    twins: list[Twin],
) -> Undos | None:
    """`pins` are those of each store. A first copy carries no undo, so it need not exist yet."""
    ours = {twin.theirs: Snapshot(pin.session, twin.ours) for twin in twins}
    # A copy that came from a third store may hold what any of the receiver's own pins gave away.
    is_relayed = bool({ref.head for ref in pins[0] if noted(ref)} - {twin.ours for twin in twins})
    others = [
        _Other(ref.name, Snapshot(target.session, ref.head), ours.get(ref.head))
        for ref in pins[1]
        if ref.head in ours or noted(ref) or is_relayed
    ]
    found, shown_by = dict[str, Ids](), ""
    for other, column, ids in chain(
        _detaches(source, pin, target, copied, others), _withdrawals(target, unsent(pin, copied), others)
    ):
        if ids:
            found[column], shown_by = found.get(column, NONE) | ids, other
    listed = {column: sorted(ids.array.to_pylist()) for column, ids in sorted(found.items())}
    return Undos(listed.pop("", []), listed, shown_by) if found else None


def _withdrawals(target: Store, lacking: Ids, others: list[_Other]) -> Iterator[tuple[str, str, Ids]]:
    """The store that receives is told no id: its pins are read, or their twins asked."""
    last = None
    for name, theirs, twin in others if lacking else ():
        yield name, "", shown(twin, lacking) if twin else _new_in(target, theirs, last, lacking)
        last = last if twin else theirs


def _detaches(
    source: Store, pin: Snapshot, target: Store, copied: Snapshot | None, others: list[_Other]
) -> Iterator[tuple[str, str, Ids]]:
    """The values of the pin's rows that a merge of the pin would take from another, and one of its copy would not."""

    @cache
    def emptied(column: str) -> Ids:
        return revised(pin, Ids.of(pin.missing(*producer_and_key(column))), column)

    built_on = Past(target, copied.id, past_subsets=False) if copied else None
    for name, theirs, twin in others:
        for column in () if built_on and built_on.has(commit_at(target, theirs.id)) else theirs.keys():
            ids = _taken(
                source, pin, twin or theirs, with_one_payload(pin, twin or theirs, emptied(column)), column
            )
            yield name, column, (ids - _taken(target, copied, theirs, ids, column)) if copied else ids


def _taken(store: Store, new: Snapshot, old: Snapshot, ids: Ids, column: str) -> Ids:
    """Those whose value in `old` the other has undone. Only one store's history shows a replacement or a restore."""
    taken = kept_out(new, old, ids, column)
    if new.session is not old.session:
        return taken
    replaced = replaced_since(store, old, new, ids - taken).get(column, NONE)
    return replaced | (taken - restored(store, old.id, new.id, revised(old, taken, column), column))


def _new_in(store: Store, pin: Snapshot, read: Snapshot | None, ids: Ids) -> Ids:
    """Those that it shows, and a pin that was `read` already does not. So many similar pins cost one scan."""
    wanted = pc.field("id").isin(ids.array)
    if read is None:
        return Ids.of(batch.filter(wanted) for batch in pin.scan(["id"]))
    wanted &= pc.field("change") == "added"
    return Ids.of(batch.filter(wanted) for batch in store.diff(read.id, pin.id))


# ------------------------------------------------------------------------------------------------------------
# Undos of what a twin has undone already. Each travels too, since that store may take the earlier one back.
#
# No diff shows them, so they are told by their names, which are compared only within one store.

_CELL = ["id", "payload", "column"]


def of_withdrawals(pin: Snapshot, bases: list[Base], head: Snapshot, ids: Ids) -> Ids:
    """Those of these withdrawn ids that the copy's head has yet to withdraw again."""
    had = [(base, known(base.twin, ids - base.dropped)) for base in bases]
    new = _new(withdrawals, pin, ids, [(base.ours, each) for base, each in had])
    sent = _new(withdrawals, head, Ids.of(new), [(base.twin, each) for base, each in had])
    return Ids.of(new) - Ids.of(sent)


def of_detaches(pin: Snapshot, bases: list[Base], head: Snapshot) -> Iterator[tuple[str, pa.Table]]:
    """The same for values: a column, and each one's "id" and "payload". The receiver is told no id that it lacks."""
    ids = NONE
    for base in bases:
        since = detached_since(pin, base.ours) - base.dropped - ids
        asked = shown(base.ours, since) | (since & base.removed)
        ids |= Ids.of([detaches(base.ours, asked)]) if asked else NONE
    had = [(base, ids - base.dropped) for base in bases]
    for new in _new(detaches, pin, ids, [(base.ours, each) for base, each in had]):
        gone = _join(detaches(head, ids := Ids.of([new])), new, _CELL, "left semi")
        for sent in _new(detaches, head, ids, [(base.twin, each) for base, each in had]):
            gone = _join(gone, sent, _CELL, "left anti")
        cells = gone.group_by(_CELL, use_threads=False).aggregate([])
        for column in cells["column"].unique().to_pylist():
            yield column, cells.filter(pc.field("column") == column)


def _new(
    names: Callable[[Snapshot, Ids], pa.Table],
    commit: Snapshot,
    ids: Ids,
    others: Iterable[tuple[Snapshot, Ids]],
) -> list[pa.Table]:
    """A table of what none of the others has, if there is any. Each of them counts only for some ids."""
    if not ids:
        return []
    new = names(commit, ids)
    for other, counted in others:
        if asked := counted & Ids.of([new]):
            new = _join(new, names(other, asked), new.column_names, "left anti")
    return [new] if new else []


def _join(left: pa.Table, right: pa.Table, keys: list[str], kind: str) -> pa.Table:
    return left.join(right.select(keys), keys, join_type=kind, use_threads=False)


# ------------------------------------------------------------------------------------------------------------
# Withdrawals that the revert of a merge ended. A copy that would end one is refused.
#
# Such a revert speaks for some branches and not for others, and only this store's history tells which. A copy could
# only end the withdrawal for all of them, or for none.

_MOST_REVERTED_NAMED = 20


def refuse(source: Store, pin: Snapshot, removed: Ids, shared: Iterable[RefInfo]) -> None:
    """`removed` is what the copy's bases have removed. `shared` are this store's pins that have twins."""
    freed = known(pin, removed - withdrawn(pin, removed))
    for ref in shared if freed else ():
        ids = withdrawn(source.snapshot(ref.head), freed)
        for revert in twins.reverts(source, ref.head, pin.id, ids):
            if _speaks_for(source, revert, ref.head):
                continue
            before, after = source.snapshot(revert.parents[0]), source.snapshot(revert.id)
            ended = _with_more_withdrawals(before, after, ids)
            # Whoever withdrew a sample again and restored it has ended that withdrawal for every branch.
            if ended := ended - shown(pin, _with_more_withdrawals(pin, after, ended)):
                named = ", ".join(map(repr, ended.array.sort()[:_MOST_REVERTED_NAMED].to_pylist()))
                more = f" and {len(ended) - _MOST_REVERTED_NAMED:,} more" * (
                    len(ended) > _MOST_REVERTED_NAMED
                )
                raise InvalidInput(
                    f"a copy cannot carry this pin: {ref.name!r}, which both stores have, has withdrawn {named}{more}, "
                    f"and only the revert of a merge, {revert.id}, ended that. Before you pin, revert that commit, or "
                    "remove those samples, and import any that should stay with restore=True"
                )


def _speaks_for(store: Store, revert: Commit, head: str) -> bool:
    """For certain: it reverted no merge, or one that the head has, and was made on top of the head."""
    assert revert.reverted
    try:
        reverted = twins.commit_at(store, revert.reverted)
    except NotFound:  # A revert does not keep what it reverted.
        return False
    return len(reverted.parents) < 2 or (
        twins.Past(store, head).has(reverted)
        and any(map(twins.Past(store, revert.id).has, twins.filtered_from(store, head)))
    )


def _with_more_withdrawals(one: Snapshot, other: Snapshot, ids: Ids) -> Ids:
    """Those of which `one` has a withdrawal, restored or not, that the other lacks or has reverted."""
    if not ids:
        return NONE
    ours, theirs = withdrawals(one, ids), withdrawals(other, ids)
    return Ids.of([ours.join(theirs, ["id", "name"], join_type="left anti", use_threads=False)])
