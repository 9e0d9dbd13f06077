"""Samples that reached the target only with another subset than the one that a copy builds on."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.admin.copying.cells import IS_ADDED, ids_of, joined
from hedgerow.client.admin.copying.ids import held, known, without
from hedgerow.client.admin.copying.route import Route, from_subset, subsets_among
from hedgerow.client.store import Store


def side_routes(route: Route, target: Store) -> Iterator[tuple[Route, pa.Array]]:
    """A route from each such subset, with the ids that it alone brought and that were corrected or removed since."""
    source, pin = route.source, route.source.snapshot(route.pin)
    subsets = subsets_among(source, route.twins) if route.whole or route.bases else []
    if not (subsets := [each for each in subsets if each.id != route.start]):
        return
    served = [target.snapshot(route.twins[each]) for each in route.built_on]

    def unserved(ids: pa.Array) -> pa.Array:
        for twin in served:
            ids = without(ids, known(twin, ids))
        return ids

    is_subset = next(source.log(route.pin, limit=1)).is_subset
    wanted = unserved(ids_of(pin).cast(pa.string())) if is_subset else None
    for subset in subsets:
        rows = source.snapshot(subset.id)
        ids = unserved(ids_of(rows).cast(pa.string()) if wanted is None else held(rows, wanted))
        if not len(ids) or not (side := from_subset(source, pin, route.twins, subset)):
            continue
        served.append(target.snapshot(side.twin))
        taken = joined([*side.taken.values(), *side.overall.cells(~IS_ADDED)])["id"].unique()
        for among in (taken, side.kept):
            ids = ids if among is None else ids.filter(pc.is_in(ids, among))
        if len(ids):
            yield side, ids.sort()
