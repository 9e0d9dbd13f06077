"""The ids whose rows a version has removed."""

from collections.abc import AsyncIterator, Sequence

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, old, row_revisions, withdrawals
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.rules import stored_cells
from hedgerow.format.claims import I64, POSITION_BITS, Claims, claim_ids, claimed_addresses, distinct
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import addresses_of

PAGE_SEGMENTS = 256
PAGE_ROWS = 1 << 15
_NO_PAGE = pa.table({"id": pa.array([], pa.string()), "segment": np.zeros(0, np.int64)})


async def among(engine: Engine, version: Version, ids: pa.Array) -> pa.Array:
    matches = await lookup.probe(engine, version, claim_ids(engine.store.secret, ids))
    found = await lookup.find(version, matches, len(ids))
    return ids.filter((found.rows == 0) & (found.revisions != 0))


async def withdrawn(
    engine: Engine, versions: Sequence[Version], ids: pa.Array, or_restored: bool = False
) -> pa.Array:
    """Those that the first version which knows them has withdrawn."""
    is_withdrawn = np.zeros(len(ids), bool)
    async for at, version, found, claims in _revised(engine, versions, ids):
        is_withdrawn[at] = await withdrawals.among(engine, version, found, claims, or_restored)
    return ids.filter(is_withdrawn)


async def withdrawal_names(engine: Engine, versions: Sequence[Version], ids: pa.Array) -> pa.Table:
    """An "id" and a "name" for each withdrawal that the first version which knows the id has not reverted."""
    owners, names = list[int](), list[bytes]()
    async for at, version, found, claims in _revised(engine, versions, ids):
        _, cells = await withdrawals.beyond(await old.read_rows(engine, version, found, claims), [], len(at))
        which, own = stored_cells.names_of_removals(cells.to_pylist())
        owners, names = owners + at[which].tolist(), names + own
    return pa.table({"id": ids.take(pa.array(owners, pa.int64())), "name": pa.array(names, pa.binary())})


async def _revised(
    engine: Engine, versions: Sequence[Version], ids: pa.Array
) -> AsyncIterator[tuple[I64, Version, lookup.Found, Claims]]:
    """For each version, the ids that it is the first to know, and has revisions of."""
    claims, at = claim_ids(engine.store.secret, ids), np.arange(len(ids))
    for version in versions:
        found = await lookup.find(version, await lookup.probe(engine, version, claims.take(at)), len(at))
        if len(own := np.flatnonzero(found.revisions)):
            yield at[own], version, found.take(own), claims.take(at[own])
        at = at[(found.rows | found.revisions) == 0]


async def page(engine: Engine, version: Version, after: int, with_shown: bool = False) -> pa.Table:
    """Those in the next segments of revisions that have any, with the last one's number. An id may come again."""
    async for revisions in _revisions(engine, version, after):
        anchors = await row_revisions.anchors_of(engine.segments, lookup.Found(revisions * 0, revisions))
        rows = distinct(np.array([min(each.values()) for each in anchors if each], np.int64))
        if not len(rows):
            continue
        ids = await lookup.ids_at(engine, rows)
        if with_shown or len(ids := await among(engine, version, ids)):
            return pa.table({"id": ids, "segment": np.full(len(ids), revisions[-1] >> POSITION_BITS)})
    return _NO_PAGE


async def page_of_detached(engine: Engine, version: Version, other: Version, after: int) -> pa.Table:
    """As `page`, for the ids whose values are absent by segments that another version does not hold."""
    segments, numbers = engine.segments, (await version.beyond(other)).live()
    kinds = await segments.kinds.get(numbers := np.sort(numbers[numbers > after]))
    described = {kind: segments.kind(kind) for kind in distinct(kinds).tolist()}
    wanted = [kind for kind, each in described.items() if each.is_removal and each.keys]
    entries = await segments.entries(numbers[np.isin(kinds, wanted)][:PAGE_SEGMENTS].tolist())
    rows, last = list[I64](), 0
    for number, segment in sorted(entries.items()):
        assert segment.producer
        claimed = claimed_addresses(segment.producer, await segments.claims(segment))
        rows, last = [*rows, claimed[await version.held(number, segment.size)]], number
        if sum(map(len, rows)) >= PAGE_ROWS:
            break
    if not rows:
        return _NO_PAGE
    ids = await lookup.ids_at(engine, distinct(np.concatenate(rows)))
    return pa.table({"id": ids, "segment": np.full(len(ids), last)})


async def _revisions(engine: Engine, version: Version, after: int) -> AsyncIterator[I64]:
    """The addresses of the revisions of rows, in order, for many whole segments at a time."""
    segments = engine.segments
    async for numbers, _ in version.live():
        kinds = await segments.kinds.get(numbers := numbers[numbers > after])
        wanted = [kind for kind in distinct(kinds).tolist() if segments.kind(kind).producer == ROW_PRODUCER]
        numbers = numbers[np.isin(kinds, wanted)]
        for start in range(0, len(numbers), PAGE_SEGMENTS):
            entries = sorted(
                (await segments.entries(numbers[start : start + PAGE_SEGMENTS].tolist())).items()
            )
            pages = np.cumsum([segment.size for _, segment in entries]) // PAGE_ROWS
            for each in distinct(pages):
                yield np.concatenate([addresses_of(*entries[at]) for at in np.flatnonzero(pages == each)])
