"""Samples whose pasts a copy's twin lacks. They went with another subset, or with an older pin that was sent later."""

from collections.abc import Iterator
from datetime import datetime
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.api.outcomes import Commit
from hedgerow.client.admin.copying.cells import IS_ADDED, ids_of, joined
from hedgerow.client.admin.copying.ids import held, known, without
from hedgerow.client.admin.copying.route import Route, from_subset, from_twin, subsets_among
from hedgerow.client.store import Store


class Side(NamedTuple):
    route: Route
    """From one such twin."""
    ids: pa.Array
    """Those that it brought, with their pasts until then."""
    corrected: pa.Array
    """Those of them that have lost or changed something since."""


def sides_of(route: Route, target: Store) -> Iterator[Side]:
    late = [] if route.is_return else _sent_late(route, target)
    yield from _of_subsets(route, target, late)
    for twin in late:
        if side := from_twin(route.source, route.source.snapshot(route.pin), route.twins, twin):
            yield from _side(side, ids_of(route.source.snapshot(twin.id)).cast(pa.string()))


def _sent_late(route: Route, target: Store) -> list[Commit]:
    """Twins with older work than the start, whose copy could not build on them, since they came later."""
    source, copied = route.source, _commit(target, route.twin).time
    later = [
        head
        for head in route.twins.keys() - route.built_on
        if _commit(target, route.twins[head]).time > copied
    ]
    start = _worked_until(source, route.start)
    return [_commit(source, head) for head in sorted(later) if _worked_until(source, head) < start]


def _worked_until(store: Store, head: str) -> datetime:
    return next(each.time for each in store.log(head) if not each.is_subset)


def _commit(store: Store, id: str) -> Commit:
    return next(store.log(id, limit=1))


def _of_subsets(route: Route, target: Store, late: list[Commit]) -> Iterator[Side]:
    source, pin = route.source, route.source.snapshot(route.pin)
    subsets = subsets_among(source, route.twins) if route.whole or route.bases else []
    if not (subsets := [each for each in subsets if each.id != route.start and each not in late]):
        return
    served = [target.snapshot(route.twins[each]) for each in route.built_on]

    def unserved(ids: pa.Array) -> pa.Array:
        for twin in served:
            ids = without(ids, known(twin, ids))
        return ids

    is_subset = _commit(source, route.pin).is_subset
    wanted = unserved(ids_of(pin).cast(pa.string())) if is_subset else None
    for subset in subsets:
        rows = source.snapshot(subset.id)
        ids = unserved(ids_of(rows).cast(pa.string()) if wanted is None else held(rows, wanted))
        if not len(ids) or not (side := from_subset(source, pin, route.twins, subset)):
            continue
        served.append(target.snapshot(side.twin))
        yield from _side(side, ids)


def _side(side: Route, ids: pa.Array) -> Iterator[Side]:
    if len(ids := ids if side.kept is None else ids.filter(pc.is_in(ids, side.kept))):
        taken = joined([*side.taken.values(), *side.overall.cells(~IS_ADDED)])["id"].unique()
        yield Side(side, ids, ids.filter(pc.is_in(ids, taken)).sort())
