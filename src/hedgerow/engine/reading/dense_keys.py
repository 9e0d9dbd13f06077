"""A scan takes densely scattered keys straight from their bundles, and asks the index only about the rows left.

A segment that is held whole and is not contested has no rival in the commit, so each of its values stands. Merges and
subsets rest on that too. Keys whose values vary in size are left out, since a read finds those to size itself.
"""

from collections.abc import Mapping
from functools import partial
from typing import cast

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api.limits import key_column
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.data.segments import Types
from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading import selection
from hedgerow.format.claims import I64, Mask
from hedgerow.format.states import is_unrivalled
from hedgerow.util.pace import pace
from hedgerow.util.tasks import map_eagerly

_LEAST_ROWS = 1 << 14
_SAMPLED_WORDS = 4
_LEAST_SEGMENTS = 32
"""A producer is densely scattered if the sampled rows have values in so many."""
_PRODUCERS_AT_ONCE = 4


async def divide(
    engine: Engine, version: Version, schema: pa.Schema, rows: RowSet
) -> tuple[dict[str, Types], pa.Schema]:
    """The keys to `read`, by producer, and the other columns. Only speed depends on which are which."""
    producers = selection.by_producer(schema)
    fixed = [name for name, types in producers.items() if not any(map(values.varies, types.values()))]
    if len(rows) < _LEAST_ROWS or not fixed:
        return {}, schema
    some = slice(None, None, -(-len(rows.words) // _SAMPLED_WORDS))
    sample = RowSet(rows.words[some].copy(), rows.masks[some].copy())
    matched = await lookup.probe_each(engine, version, list(map(sample.claims, fixed)))
    dense: dict[str, Types] = {
        name: producers[name]
        for name, matches in zip(fixed, matched, strict=True)
        if len(matches.queries) >= _LEAST_SEGMENTS
        and np.count_nonzero(await _stand(version, matches.segments())) >= _LEAST_SEGMENTS
    }
    taken = {key_column(producer, key) for producer, types in dense.items() for key in types}
    return dense, pa.schema([field for field in schema if field.name not in taken]) if dense else schema


async def read(
    engine: Engine, version: Version, dense: Mapping[str, Types], rows: RowSet
) -> dict[str, pa.Array]:
    async def of(producer: str) -> dict[str, pa.Array]:
        names = {key: key_column(producer, key) for key in dense[producer]}

        schema = pa.schema([(names[key], type) for key, type in dense[producer].items()])
        find = partial(selection.find_keys, engine, version, schema)
        await pace.give_way()
        found = await engine.bundles.standing(producer, rows, dense[producer], partial(_stand, version), find)
        return {name: found[key] for key, name in names.items()}

    found = await map_eagerly(of, list(dense), _PRODUCERS_AT_ONCE)
    return {name: column for each in found for name, column in each.items()}


async def _stand(version: Version, numbers: I64) -> Mask:
    """Whether all the values of each segment stand. If many numbers lie close together, each is looked up once."""
    if len(numbers) and (span := numbers.max() + 1 - (low := numbers.min())) < len(numbers):
        table, places = np.zeros(span, bool), numbers - low
        table[places] = True
        table[table] = await _stand(version, np.flatnonzero(table) + low)
        return cast(Mask, table.take(places))
    found = is_unrivalled(await Version.states(version, numbers))
    await version.states(
        numbers[found]
    )  # A view checks these against the log. The others may have been collected.
    return found
