"""Withdrawals that the revert of a merge ended. A copy that would end one is refused.

Such a revert speaks for some branches and not for others, and only this store's history tells which. A copy could only
end the withdrawal for all of them, or for none.
"""

from collections.abc import Iterable

from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying import pasts
from hedgerow.client.admin.copying.ids import NONE, Ids, known, shown, withdrawals, withdrawn
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import InvalidInput, NotFound

_MOST_NAMED = 20


def refuse(source: Store, pin: Snapshot, removed: Ids, shared: Iterable[RefInfo]) -> None:
    """`removed` is what the copy's bases have removed. `shared` are this store's pins that have twins."""
    freed = known(pin, removed - withdrawn(pin, removed))
    for ref in shared if freed else ():
        ids = withdrawn(source.snapshot(ref.head), freed)
        for revert in pasts.reverts(source, ref.head, pin.id, ids):
            if _speaks_for(source, revert, ref.head):
                continue
            before, after = source.snapshot(revert.parents[0]), source.snapshot(revert.id)
            ended = _with_more_withdrawals(before, after, ids)
            # Whoever withdrew a sample again and restored it has ended that withdrawal for every branch.
            if ended := ended - shown(pin, _with_more_withdrawals(pin, after, ended)):
                named = ", ".join(map(repr, ended.array.sort()[:_MOST_NAMED].to_pylist()))
                more = f" and {len(ended) - _MOST_NAMED:,} more" * (len(ended) > _MOST_NAMED)
                raise InvalidInput(
                    f"a copy cannot carry this pin: {ref.name!r}, which both stores have, has withdrawn {named}{more}, "
                    f"and only the revert of a merge, {revert.id}, ended that. Before you pin, revert that commit, or "
                    "remove those samples, and import any that should stay with restore=True"
                )


def _speaks_for(store: Store, revert: Commit, head: str) -> bool:
    """For certain: it reverted no merge, or one that the head has, and was made on top of the head."""
    assert revert.reverted
    try:
        reverted = pasts.commit_at(store, revert.reverted)
    except NotFound:  # A revert does not keep what it reverted.
        return False
    return len(reverted.parents) < 2 or (
        pasts.Past(store, head).has(reverted)
        and any(map(pasts.Past(store, revert.id).has, pasts.filtered_from(store, head)))
    )


def _with_more_withdrawals(one: Snapshot, other: Snapshot, ids: Ids) -> Ids:
    """Those of which `one` has a withdrawal, restored or not, that the other lacks or has reverted."""
    if not ids:
        return NONE
    ours, theirs = withdrawals(one, ids), withdrawals(other, ids)
    return Ids.of([ours.join(theirs, ["id", "name"], join_type="left anti", use_threads=False)])
