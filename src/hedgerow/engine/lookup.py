"""Finding what a version holds for an id or an address. The index proposes; the version's live set decides."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from hedgerow.engine.commits import Version
from hedgerow.engine.core import Engine
from hedgerow.engine.rowset import RowSet, Runs
from hedgerow.errors import NotFound
from hedgerow.format.claims import I64, Claims, Matches
from hedgerow.revisions import Revisions


async def probe(engine: Engine, version: Version, claims: Claims) -> Matches:
    """Every claim that could be live in the version and matches one of these."""
    if not len(claims.keys) or not version.manifest.last:
        return Matches.decode(b"")
    return await engine.index.probe(claims, version.manifest.last)


async def probe_each(engine: Engine, version: Version, claims: Sequence[Claims]) -> list[Matches]:
    """Probe several producers' claims of the same rows in one request."""
    if len(claims) == 1 or not (count := len(claims[0].keys)):
        return [await probe(engine, version, each) for each in claims]
    keys, details = np.concatenate([c.keys for c in claims]), np.concatenate([c.details for c in claims])
    matches = await probe(engine, version, Claims(keys, details, exact=False))
    owners = (matches.queries // count).astype(np.uint16)
    order = np.argsort(owners, kind="stable")
    matches = Matches((matches.queries % count)[order], matches.details[order], matches.addresses[order])
    bounds = [0, *np.cumsum(np.bincount(owners, minlength=len(claims))).tolist()]
    return [matches.take(slice(start, stop)) for start, stop in pairwise(bounds)]


async def find_rows(version: Version, matches: Matches, count: int) -> I64:
    """The address of each of `count` probed ids, or 0 for one that the version lacks."""
    live = matches.take(await version.are_live(matches.numbers()))
    addresses = np.zeros(count, np.int64)
    addresses[live.queries] = live.addresses
    return addresses


async def require_rows(engine: Engine, version: Version, ids: pa.Array, claims: Claims) -> I64:
    addresses = await find_rows(version, await probe(engine, version, claims), len(ids))
    if len(absent := np.flatnonzero(addresses == 0)):
        others = f", nor {len(absent) - 1} more of the ids" if len(absent) > 1 else ""
        raise NotFound(f"there is no sample {ids[int(absent[0])].as_py()!r}{others}")
    return addresses


async def find_values(
    engine: Engine,
    version: Version,
    producer: str,
    keys: Sequence[str],
    addresses: I64,
    matches: Matches | None = None,
) -> dict[str, I64]:
    """For each key, where its revision for each of these ascending, distinct row addresses is stored, or 0."""
    found: dict[str, I64] = {}
    for group, runs in await find_runs(engine, version, producer, keys, RowSet.of(addresses), matches):
        found |= dict.fromkeys(group, runs.expanded(len(addresses)))
    return {key: found[key] for key in keys}


async def find_runs(
    engine: Engine,
    version: Version,
    producer: str,
    keys: Sequence[str],
    rows: RowSet,
    matches: Matches | None = None,
) -> list[tuple[list[str], Runs]]:
    """Where the revisions for these rows are stored, for each group of keys that are stored together."""
    if matches is None:
        matches = await probe(engine, version, rows.claims(producer))
    if not len(matches.queries):
        return [(list(keys), Runs(*np.zeros((3, 0), np.int64)))] if keys else []
    if not (live := await version.are_live(matches.numbers())).all():
        matches = matches.take(live)
    kinds = await engine.segments.kinds.get(matches.numbers())
    met = {
        kind: engine.segments.keys_of(kind, producer) for kind in np.flatnonzero(np.bincount(kinds)).tolist()
    }
    groups: dict[tuple[int, ...], list[str]] = {}
    for key in keys:
        groups.setdefault(tuple(kind for kind, held in met.items() if key in held), []).append(key)
    return [
        (group, _runs(rows, matches if len(holders) == len(met) else matches.take(np.isin(kinds, holders))))
        for holders, group in groups.items()
    ]


async def read_revisions(engine: Engine, key: str, type: pa.DataType, stored: I64) -> Revisions:
    types = dict(zip(Revisions.column_names(key), (type, pa.binary(), pa.binary()), strict=True))
    return Revisions(*(await engine.segments.take(stored, types)).values())


def _runs(rows: RowSet, matches: Matches) -> Runs:
    """Each round takes the lowest run of bits from every match that has any left."""
    one, found = np.uint64(1), list[Runs]()
    left = matches.details & rows.masks[matches.queries]
    while not found or left.any():
        if not left.all():
            more = np.flatnonzero(left != 0)
            matches, left = matches.take(more), left[more]
        below = (left - one) & ~left
        rest = left & (left + below + one)
        firsts = rows.before[matches.queries] + np.bitwise_count(rows.masks[matches.queries] & below)
        stored = matches.addresses + np.bitwise_count(matches.details & below)
        found.append(Runs(firsts, stored, np.bitwise_count(left ^ rest).astype(np.int64)))
        left = rest
    return found[0] if len(found) == 1 else Runs(*map(np.concatenate, zip(*found, strict=True)))
