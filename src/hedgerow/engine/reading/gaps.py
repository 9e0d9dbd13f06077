"""The rows whose keys must be computed: they lack some of a producer's, or their length is that of other audio."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from hedgerow.api.limits import IMPORTER, producer_and_key
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.data import layouts
from hedgerow.engine.data.rowset import RowSet
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links import absorbed
from hedgerow.engine.reading import selection
from hedgerow.engine.reading.scan_order import addresses_at
from hedgerow.errors import InvalidInput
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Mask, claim_ids, distinct, grouped
from hedgerow.format.states import LIVE, MASKED, ROWS

# ------------------------------------------------------------------------------------------------------------
# The rows that lack some of a producer's keys. Finding them reads the index, and none of the values.


async def find_gaps(
    engine: Engine, version: Version, producer: str, keys: Sequence[str], rows: RowSet
) -> tuple[I64, int]:
    """The addresses of those of these rows that lack a key, and how many values they lack in all."""
    found = await lookup.find_runs(engine, version, producer, keys, rows)
    lacking = [(len(group), runs.uncovered(len(rows))) for group, runs in found]
    if not (gaps := sum(width * len(indexes) for width, indexes in lacking)):
        return np.empty(0, np.int64), 0
    return rows.addresses[distinct(np.concatenate([indexes for _, indexes in lacking]))], gaps


async def rows_now(engine: Engine, version: Version, addresses: I64) -> I64:
    """These ascending rows, which the version holds or once held, as it has them now. The removed are left out."""
    refusal = InvalidInput("the addresses are not those of the branch's rows")
    if addresses[-1] >> POSITION_BITS > version.manifest.last:  # Such a number may pass for another.
        raise refusal
    states = await version.states(addresses >> POSITION_BITS)
    is_whole = (states & (LIVE | MASKED) == LIVE) & (addresses & POSITION_MASK < states & ROWS)
    if is_whole.all():
        return addresses
    groups = dict(grouped(addresses >> POSITION_BITS))
    # The states cannot tell what was once held: a subset has not seen a segment of which it took a part.
    entries = await engine.log.get(groups)
    for number, group in groups.items():
        segment = entries.get(number)
        if (
            not segment
            or segment.producer is not None
            or (addresses[group] & POSITION_MASK >= segment.size).any()
        ):
            raise refusal
    if (held := await version.holds(addresses, states)).all():
        return addresses
    _, (now,) = await lookup.find_again(engine, addresses[~held], version)
    return np.union1d(addresses[held], now.rows[now.rows != 0])


async def have_keys(engine: Engine, version: Version, columns: Sequence[str], addresses: I64) -> Mask:
    """Which of these ascending rows have a revision, even a null, of each "producer/key"."""
    wanted: dict[str, list[str]] = {}
    for column in columns:
        if version.count(column) < version.manifest.rows:
            producer, key = producer_and_key(column)
            wanted.setdefault(producer, []).append(key)
    have = np.ones(len(addresses), bool)
    for producer, keys in wanted.items() if len(addresses) else ():
        lacking, _ = await find_gaps(engine, version, producer, keys, RowSet.of(addresses))
        have[addresses.searchsorted(lacking)] = False
    return have


async def row_sizes(engine: Engine, version: Version, addresses: I64, columns: list[str]) -> I64:
    """About how many bytes these columns have in each row."""
    schema = selection.select(version, columns)
    keys = await selection.find_keys(engine, version, selection.varying(schema), RowSet.of(addresses))
    sizes = await selection.varying_bytes(engine, addresses, selection.row_types(schema))
    return sizes + await selection.key_bytes(engine, keys, len(addresses)) + selection.fixed_bytes(schema)


async def read_rows(
    engine: Engine, version: Version, addresses: I64, columns: list[str], as_places: bool = False
) -> pa.Table:
    schema, rows = selection.select(version, columns), RowSet.of(addresses)
    keys = await selection.find_keys(engine, version, schema, rows)
    await selection.check_size(engine, schema, keys, addresses, np.ones_like(addresses))
    found = await absorbed.take(engine, addresses, selection.row_types(schema), as_places)
    found |= await selection.read_keys(engine, keys, rows, bundled=False)
    return selection.as_table(found, schema)


# ------------------------------------------------------------------------------------------------------------
# The rows whose `duration` is left over from other audio: they were measured, and then given another payload.

_NAME = "duration"  # of both the column and the key


async def first_left_over(engine: Engine, versions: Sequence[Version], positions: I64) -> str | None:
    """The positions ascend in the first version. Any others are the sources of the subsets that it comes from."""
    if not (measured := [each for each in versions if IMPORTER in each.keys_by_producer()]):
        return None
    ids = await lookup.ids_at(engine, rows := await addresses_at(versions[0], positions))
    claims = claim_ids(engine.store.secret, ids)
    for version in measured:
        found = await lookup.find(version, await lookup.probe(engine, version, claims), len(ids))
        revised = np.flatnonzero(found.revisions)
        anchors = await row_revisions.anchors_of(engine.segments, found.take(revised))
        pairs = [
            (at, anchor)
            for at, own in zip(revised.tolist(), anchors, strict=True)
            for anchor in own.values()
            if anchor not in (found.rows[at], rows[at])
        ]
        at, earlier = np.array(pairs, np.int64).reshape(-1, 2).T
        is_measured = (await lookup.find_values(engine, version, IMPORTER, [_NAME], earlier))[_NAME] != 0
        at, earlier = at[is_measured], earlier[is_measured]
        for left in at[await _durations(engine, earlier) == await _durations(engine, rows[at])][:1]:
            return str(ids[left])
    return None


async def _durations(engine: Engine, rows: I64) -> np.ndarray:
    cells = np.full(len(rows), None)
    async for group, found in layouts.read(engine.segments, rows, [_NAME]):
        cells[group] = found[_NAME].to_pylist() if _NAME in found else None
    return cells
