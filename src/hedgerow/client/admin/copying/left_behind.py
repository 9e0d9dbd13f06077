"""Withdrawals that a copy cannot carry: no pin that it builds on has the sample, but another pin there does."""

from collections.abc import Collection
from dataclasses import dataclass

import pyarrow.compute as pc

from hedgerow.api.outcomes import RefInfo
from hedgerow.client.admin.copying.ids import Ids, removed, shown, withdrawn
from hedgerow.client.admin.copying.twins import Twin, noted
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store

_MOST_NAMED = 20


@dataclass(eq=False)
class LeftBehind(UserWarning):
    copy: str
    """Its name and its store."""
    ids: list[str]
    shown_by: str
    """One of the other store's pins that shows the first."""

    def brief(self, most: int) -> str:
        more = f" and {len(self.ids) - most:,} more" if len(self.ids) > most else ""
        return f"the withdrawal of {', '.join(map(repr, self.ids[:most]))}{more}"

    def __str__(self) -> str:
        return (
            f"the copy {self.copy} is pinned and can be read, but it left behind {self.brief(_MOST_NAMED)}, which "
            f"other pins there show, such as {self.shown_by!r}. A merge of the copy removes none of them, so "
            "remove them there too"
        )


def unsent(pin: Snapshot, copied: Snapshot) -> Ids:
    return withdrawn(pin, removed(pin) - removed(copied))


def find(
    pin: Snapshot,
    copied: Snapshot,
    lacking: Ids,
    name: str,
    pins: tuple[Collection[RefInfo], Collection[RefInfo]],
    twins: list[Twin],
) -> LeftBehind | None:
    """`pins` are those of each store. The one that receives is told no id: its pins are read, or their twins asked."""
    ours, found = {twin.theirs: twin.ours for twin in twins}, dict[str, str]()
    # A copy that came from a third store may hold what any of the receiver's own pins gave away.
    last, is_relayed = None, any(noted(ref) and ref.head not in ours.values() for ref in pins[0])
    for ref in pins[1] if lacking else ():
        if ref.head in ours:
            ids = shown(Snapshot(pin.session, ours[ref.head]), lacking)
        elif noted(ref) or is_relayed:
            ids, last = _new_in(snapshot := Snapshot(copied.session, ref.head), last, lacking), snapshot
        else:
            continue
        found |= dict.fromkeys(ids.array.to_pylist(), ref.name)
    copy = f"{name!r} in {copied.session.target!r}"
    return LeftBehind(copy, sorted(found), found[min(found)]) if found else None


def _new_in(pin: Snapshot, read: Snapshot | None, ids: Ids) -> Ids:
    """Those that it shows, and a pin that was `read` already does not. So many similar pins cost one scan."""
    wanted = pc.field("id").isin(ids.array)
    if read is None:
        return Ids.of(batch.filter(wanted) for batch in pin.scan(["id"]))
    wanted &= pc.field("change") == "added"
    return Ids.of(batch.filter(wanted) for batch in Store(pin.session).diff(read.id, pin.id))
