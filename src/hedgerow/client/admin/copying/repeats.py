"""Undos of what a twin has undone already. Each travels too, since that store may take the earlier one back.

No diff shows them, so they are told by their names, which are compared only within one store.
"""

from collections.abc import Callable, Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.admin.copying.changes import Base
from hedgerow.client.admin.copying.ids import NONE, Ids, detached_since, detaches, known, shown, withdrawals
from hedgerow.client.snapshot import Snapshot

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
