"""Refusing a pin whose copy would lack a removal or a correction that its merge with an earlier copy needs.

A copy has no past from before the twin that it builds on, and no pin can be given one afterwards.
"""

from collections.abc import Collection
from functools import cache

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.outcomes import Commit, RefInfo
from hedgerow.client.admin.copying.cells import (
    IS_ADDED,
    IS_REMOVED,
    PLACE,
    Stage,
    joined,
    labels,
    own_cells,
    places,
)
from hedgerow.client.admin.copying.ids import held, known, without
from hedgerow.client.admin.copying.later_work import origins
from hedgerow.client.admin.copying.route import Route, already_sent, commits_since
from hedgerow.client.store import Store
from hedgerow.errors import HedgerowError


def require_no_lost_past(
    source: Store,
    pin: str,
    route: Route | None,
    ours: Collection[RefInfo],
    theirs: Collection[RefInfo],
    target: Store,
) -> None:
    """Raises if one of two pins has what the other removed or replaced, and that one's copy would not know it."""
    sent, names = already_sent(ours, theirs), {each.head: each.name for each in ours}
    if pin in sent:
        return

    @cache
    def history(head: str) -> list[Commit]:
        return list(source.log(head, merged=True))[::-1]

    for other, copied in sent.items():
        whole = next(each.id for each in source.log(other) if not each.is_subset)
        if route:
            own = _not_in(source, pin, commits_since(source, whole, route.whole or route.start))
        elif len(own := _not_in(source, pin, history(whole))) == len(history(whole)):
            continue
        elif len(cells := _undone(source, pin, _not_in(source, other, history(pin)), other)):
            raise _refusal(f"this pin has removed or replaced what {names[other]!r} has", names[other], cells)
        cells = _undone(source, whole, own, pin)
        if route and len(cells):
            carried = known(target.snapshot(route.twin), cells["id"].unique())
            cells = cells.filter(~pc.field("id").isin(carried))
        for at, place in enumerate(places(cells)):
            writes = origins(target, copied, place)
            if not any(each.is_removal or each.state == "superseded" for each in writes):
                cause = f"this pin has what {names[other]!r} had removed or replaced"
                raise _refusal(cause, names[other], cells[at:])


def require_a_stand_in(route: Route, target: Store) -> None:
    """Raises if a sample was changed and changed back on a line of commits that starts from a twin which lacks it.

    The merge that brings it from another twin would carry only the net difference, which is none.
    """
    if route.whole or not route.bases or len(route.built_on) < 2:
        return
    starts: dict[str, set[str]] = {}
    for commit in route.commits:
        starts[commit.id] = set[str]().union(*(starts.get(each, {each}) for each in commit.parents))
    net = PLACE.isin(labels(joined(route.overall.cells(~IS_ADDED))))
    for commit, cells in route.taken.items():
        ids, bases = own_cells(cells).filter(~net)["id"].unique(), starts[commit.id] & route.bases
        older = (held(route.source.snapshot(each), ids) for each in bases)
        ids = pa.concat_arrays([ids[:0], *older]).unique()
        for twin in (route.covered[each] if each in bases else each for each in starts[commit.id]):
            ids = without(ids, known(target.snapshot(route.twins[twin]), ids))
        for twin in sorted(route.built_on):
            if len(had := known(target.snapshot(route.twins[twin]), ids)):
                raise HedgerowError(
                    f"the corrections of {had[0].as_py()!r} cannot be carried, since subsets went both ways, and the "
                    f"pin has it by a later merge of {twin}. Nothing was copied. Pin the commit before that merge, "
                    "and copy it first"
                )


def _not_in(source: Store, head: str, commits: list[Commit]) -> list[Commit]:
    if not commits:
        return []
    shared = {each.id for each in source.log(head, merged=True, since=min(each.time for each in commits))}
    return [each for each in commits if each.id not in shared]


def _undone(source: Store, head: str, commits: list[Commit], other: str) -> pa.Table:
    """The cells that these last commits of one pin removed or replaced, and in which another has something else."""
    taken = Route(source, head, head, {}, commits, {}, is_return=False).given_way
    if not len(taken):
        return taken
    kept = joined(Stage(source, head, other).cells(~IS_REMOVED))
    return kept.filter(pc.is_in(labels(kept), labels(taken)))


def _refusal(cause: str, other: str, cells: pa.Table) -> HedgerowError:
    return HedgerowError(
        f"{cause}, such as for {cells['id'][0].as_py()!r}. The other store got {other!r} first, so a merge of the two "
        f"there would not know that. Nothing was copied. Copy this pin to a new store, or merge {other!r} into a "
        "branch of it and pin that"
    )
