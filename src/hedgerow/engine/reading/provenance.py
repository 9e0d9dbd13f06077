"""Which commits gave a sample its row and its values. The index finds them, so the log of commits is not walked."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.differences import Origin, State
from hedgerow.engine import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.intake import checked_ids
from hedgerow.engine.operation import writers
from hedgerow.engine.version import Version
from hedgerow.format import records
from hedgerow.format.claims import I64, POSITION_BITS, Claims, claim_addresses, claim_ids
from hedgerow.format.states import SEEN
from hedgerow.outcomes import Commit


class _Write(NamedTuple):
    stored: int
    commit: Commit
    value: pa.Array


async def history(engine: Engine, version: Version, sample_id: str) -> list[tuple[Origin, pa.Array]]:
    """The writes of the row and then of each key, newest first, each with its value. A row's is null."""
    ids = checked_ids(pa.array([sample_id]))
    claims = claim_ids(engine.store.secret, ids)
    await lookup.require_rows(engine, version, ids, claims)
    writes = await _writes(engine, version, await candidates(engine, version, claims))
    columns: dict[tuple[str, str], list[_Write]] = {}
    for stored, commit in writes.items():
        number = stored >> POSITION_BITS
        segment = (await engine.segments.entries([number]))[number]
        was_held = await (await engine.commits.version(commit.id)).holds(np.array([stored]))
        if segment.producer == records.ROW_PRODUCER or segment.is_removal or not was_held:
            continue
        stored_types = await engine.segments.types(segment) if segment.producer else {}
        types = {key: stored_types[key] for key in segment.keys if segment.producer}
        found = await engine.segments.take(np.array([stored]), types) or {"": pa.nulls(1)}
        for key, value in found.items():
            write = _Write(stored, commit, values.canonical(value))
            columns.setdefault((segment.producer or "", key), []).append(write)
    return [
        each for name in sorted(columns) for each in await _origins(engine, version, *name, columns[name])
    ]


async def candidates(engine: Engine, version: Version, claims: Claims) -> I64:
    """Where any branch has stored the sample's row, or values for it from one of the version's producers."""
    (end,) = await engine.refs.get(records.LOG_END)
    assert end
    upto = records.decode(end.value, type=int)
    rows = np.unique((await engine.index.probe(claims, upto)).addresses)
    producers = sorted(version.keys_by_producer())
    if not (producers and len(rows)):
        return rows
    asked = [claim_addresses(producer, rows) for producer in producers]
    keys, bits = np.concatenate([c.keys for c in asked]), np.concatenate([c.details for c in asked])
    matches = await engine.index.probe(Claims(keys, bits, exact=False), upto)
    segments = await engine.log.get(matches.numbers().tolist())
    meant = [
        number in segments and segments[number].producer == producers[query // len(rows)]
        for number, query in zip(matches.numbers().tolist(), matches.queries.tolist(), strict=True)
    ]
    stored = matches.addresses + np.bitwise_count(matches.details & (bits[matches.queries] - np.uint64(1)))
    return np.concatenate([rows, stored[np.array(meant, bool)]])


async def _writes(engine: Engine, version: Version, addresses: I64) -> dict[int, Commit]:
    """The writer of each candidate that the version has seen, or that the source of a rewriting merge had."""
    writes: dict[int, Commit] = {}
    versions = [version]
    while versions:
        seen = (await versions.pop().states(addresses >> POSITION_BITS) & SEEN).astype(bool)
        found, addresses = addresses[seen], addresses[~seen]
        for stored, commit in zip(found.tolist(), await writers(engine, found), strict=True):
            assert isinstance(commit, Commit)
            writes[stored] = commit
            versions += [await engine.commits.version(source) for source in commit.parents[1:]]
    return writes


async def _origins(
    engine: Engine, version: Version, producer: str, key: str, writes: list[_Write]
) -> list[tuple[Origin, pa.Array]]:
    """Credit each value that a merge stored again to the write that it came from."""
    first: dict[int, _Write] = {}
    for write in sorted(writes, key=lambda each: each.stored):
        first[write.stored] = write
        for parent in write.commit.parents if len(write.commit.parents) > 1 else ():
            before = await _standing(await engine.commits.version(parent), writes)
            if before and _same(before, write):
                first[write.stored] = first[before.stored]
                break
    standing = await _standing(version, writes)
    assert standing
    origins = []
    for write in sorted(writes, key=lambda each: each.commit.time, reverse=True):
        if first[write.stored] is write:
            state: State = "equal" if _same(write, standing) else "superseded"
            state = "current" if first[standing.stored] is write else state
            merges = [w.commit for w in writes if w is not write and first[w.stored] is write]
            merges.sort(key=lambda commit: commit.time)
            origins.append((Origin(producer or None, key or None, state, write.commit, merges), write.value))
    return origins


async def _standing(version: Version, writes: Sequence[_Write]) -> _Write | None:
    live = await version.holds(np.array([write.stored for write in writes]))
    return max(
        (writes[at] for at in np.flatnonzero(live).tolist()), key=lambda each: each.stored, default=None
    )


def _same(one: _Write, other: _Write) -> bool:
    return not values.differ(one.value, other.value)[0]
