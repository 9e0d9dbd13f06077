"""Samples that reached the target only with another subset than the one that a copy builds on."""

from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from hedgerow.client.admin.copying.cells import IS_ADDED, ids_of, joined
from hedgerow.client.admin.copying.ids import held, known, without
from hedgerow.client.admin.copying.route import Route, from_subset, subsets_among
from hedgerow.client.store import Store


class Side(NamedTuple):
    route: Route
    """From one such subset."""
    ids: pa.Array
    """Those that it alone brought, with their pasts until then."""
    corrected: pa.Array
    """Those of them that have lost or changed something since."""


def sides_of(route: Route, target: Store) -> Iterator[Side]:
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
        if len(ids := ids if side.kept is None else ids.filter(pc.is_in(ids, side.kept))):
            taken = joined([*side.taken.values(), *side.overall.cells(~IS_ADDED)])["id"].unique()
            yield Side(side, ids, ids.filter(pc.is_in(ids, taken)).sort())
