"""Work that came by way of a store without its first pin. Its corrections arrived there as new rows, and its removals
as nothing, so it must not go on to a store which has that pin.
"""

from collections.abc import Collection, Iterator

from hedgerow.api.outcomes import RefInfo
from hedgerow.client.admin.copying import twins
from hedgerow.client.admin.copying.changes import takes_away
from hedgerow.client.admin.copying.pasts import Past, commit_at
from hedgerow.client.snapshot import Snapshot
from hedgerow.client.store import Store
from hedgerow.errors import HedgerowError


def refuse_lacking(source: Store, pin: str, ours: Collection[RefInfo], theirs: Collection[RefInfo]) -> None:
    """Here and below, `ours` are the pins that the other store has no twin of."""
    there = twins.by_origin(theirs)
    lacking = {
        ref.head: there[each][0] for ref in ours for each in twins.noted(ref, twins.LACKS) if each in there
    }
    for head in _ancestors(source, pin, lacking):
        raise HedgerowError(
            f"the pin came here without its corrections and removals since the other store's commit {lacking[head]}, "
            "so a merge would ignore them. Copy it directly, or by way of a store that got that commit's pin first"
        )


def lacks(source: Store, pin: Snapshot, ours: Collection[RefInfo], bases: list[Snapshot]) -> list[str]:
    """The origins of the last copied pin that it corrects in ways which a copy on these bases cannot carry."""
    carried = [Past(source, each) for each in _ancestors(source, pin.id, {base.id for base in bases})]
    for line in twins.COPY_OF, twins.LACKS:
        origins = {ref.head: commits for ref in ours if (commits := twins.noted(ref, line))}
        for head in _ancestors(source, pin.id, origins):
            if any(each.has(commit_at(source, head)) for each in carried):
                continue
            if line == twins.LACKS or takes_away(source, source.snapshot(head), pin, bases):
                return origins[head]
            break
    return []


def _ancestors(store: Store, pin: str, heads: Collection[str]) -> Iterator[str]:
    """The newest first."""
    commits = sorted((commit_at(store, each) for each in heads), key=lambda each: each.time, reverse=True)
    return (each.id for each in filter(Past(store, pin).has, commits))
