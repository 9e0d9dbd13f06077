"""Withdrawals and detaches that a copy cannot carry: only pins that it does not build on show what they took."""

from collections.abc import Collection, Iterator
from functools import cache
from itertools import chain
from typing import NamedTuple

import pyarrow.compute as pc

from hedgerow.api.column_names import producer_and_key
from hedgerow.api.outcomes import RefInfo
from hedgerow.client.admin.copying.changes import replaced_since
from hedgerow.client.admin.copying.ids import (
    NONE,
    Ids,
    kept_out,
    removed,
    revised,
    shown,
    with_one_payload,
    withdrawn,
)
from hedgerow.client.admin.copying.pasts import Past, commit_at, restored
from hedgerow.client.admin.copying.twins import Twin, noted
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store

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
        _detaches(pin, target, copied, others), _withdrawals(unsent(pin, copied), others)
    ):
        if ids:
            found[column], shown_by = found.get(column, NONE) | ids, other
    listed = {column: sorted(ids.array.to_pylist()) for column, ids in sorted(found.items())}
    return Undos(listed.pop("", []), listed, shown_by) if found else None


def _withdrawals(lacking: Ids, others: list[_Other]) -> Iterator[tuple[str, str, Ids]]:
    """The store that receives is told no id: its pins are read, or their twins asked."""
    last = None
    for name, theirs, twin in others if lacking else ():
        yield name, "", shown(twin, lacking) if twin else _new_in(theirs, last, lacking)
        last = last if twin else theirs


def _detaches(
    pin: Snapshot, target: Store, copied: Snapshot | None, others: list[_Other]
) -> Iterator[tuple[str, str, Ids]]:
    """The values of the pin's rows that a merge of the pin would take from another, and one of its copy would not."""

    @cache
    def emptied(column: str) -> Ids:
        return revised(pin, Ids.of(pin.missing(*producer_and_key(column))), column)

    built_on = Past(target, copied.id, past_subsets=False) if copied else None
    for name, theirs, twin in others:
        for column in () if built_on and built_on.has(commit_at(target, theirs.id)) else theirs.keys():
            ids = _taken(pin, twin or theirs, with_one_payload(pin, twin or theirs, emptied(column)), column)
            yield name, column, (ids - _taken(copied, theirs, ids, column)) if copied else ids


def _taken(new: Snapshot, old: Snapshot, ids: Ids, column: str) -> Ids:
    """Those whose value in `old` the other has undone. Only one store's history shows a replacement or a restore."""
    taken, store = kept_out(new, old, ids, column), Store(new.session)
    if new.session is not old.session:
        return taken
    replaced = replaced_since(store, old, new, ids - taken).get(column, NONE)
    return replaced | (taken - restored(store, old.id, new.id, revised(old, taken, column), column))


def _new_in(pin: Snapshot, read: Snapshot | None, ids: Ids) -> Ids:
    """Those that it shows, and a pin that was `read` already does not. So many similar pins cost one scan."""
    wanted = pc.field("id").isin(ids.array)
    if read is None:
        return Ids.of(batch.filter(wanted) for batch in pin.scan(["id"]))
    wanted &= pc.field("change") == "added"
    return Ids.of(batch.filter(wanted) for batch in Store(pin.session).diff(read.id, pin.id))
