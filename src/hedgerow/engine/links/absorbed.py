"""Reading rows that may have links. A payload is what was absorbed for its link, or is left to the reader."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from hedgerow import values
from hedgerow.api.limits import ABSORBED
from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import Runs
from hedgerow.engine.data.segments import Types
from hedgerow.engine.links import places
from hedgerow.engine.operations import directory
from hedgerow.errors import Unavailable
from hedgerow.format import links, payloads
from hedgerow.format.claims import I64, claim_ids
from hedgerow.format.links import LINK, UNREAD, Link
from hedgerow.format.payloads import APART
from hedgerow.format.records import Ref, ref_in


async def take(engine: Engine, addresses: I64, types: Types) -> dict[str, pa.Array]:
    return await gather(engine, Runs.of(addresses), len(addresses), types)


async def gather(engine: Engine, runs: Runs, count: int, types: Types) -> dict[str, pa.Array]:
    """`Segments.gather`, with the column `LINK` too if some payloads are for the reader to fetch."""
    found = await engine.segments.gather_stored(runs, count, types)
    if (apart := found.pop(APART, None)) is None:
        return found
    linked = links.among(apart)
    own = payloads.without(apart, linked) if linked else apart
    found["payload"] = await engine.segments.payloads({"payload": found["payload"], APART: own})
    if not linked:
        return found
    rows = np.zeros(count, np.int64)
    rows[list(linked)] = await find(engine, list(linked.values()))
    if rows.any():
        kept = (await engine.segments.take(rows, {"payload": pa.binary()}))["payload"]
        found["payload"] = values.canonical(pc.coalesce(kept, found["payload"]))
    if left := {at: link for at, link in linked.items() if not rows[at]}:
        found[LINK] = await _unread(engine, runs.expanded(count), left)
    return found


async def unread_among(engine: Engine, addresses: I64) -> pa.Array:
    """Those of these rows whose payloads only their sources have."""
    linked = links.among((await engine.segments.take(addresses, {APART: pa.binary()}))[APART])
    rows = await find(engine, list(linked.values()))
    left = {at: link for (at, link), row in zip(linked.items(), rows, strict=True) if not row}
    return (await _unread(engine, addresses, left)).drop_null()


async def branch(engine: Engine) -> Ref | None:
    return ref_in((await directory.read(engine, [ABSORBED])).entries[ABSORBED])


async def find(engine: Engine, wanted: Sequence[bytes]) -> I64:
    """The address of the row that has each link's bytes, or 0."""
    if not (wanted and (ref := await branch(engine))):
        return np.zeros(len(wanted), np.int64)
    version = await engine.commits.version(ref.head)
    ids = pa.array(map(links.absorbed_id, wanted), pa.string()).dictionary_encode()
    claims = claim_ids(engine.store.secret, ids.dictionary)
    rows = await lookup.find_rows(version, await lookup.probe(engine, version, claims), len(claims.keys))
    if rows.any() and not (await lookup.ids_at(engine, rows[rows != 0])).equals(
        ids.dictionary.filter(rows != 0)
    ):
        raise Unavailable("the index led to the audio of another link")
    found: I64 = rows[ids.indices.to_numpy()]
    return found


async def _unread(engine: Engine, addresses: I64, linked: Mapping[int, bytes]) -> pa.Array:
    names = [Link.decode(link).place for link in linked.values()]
    roots = await places.roots(engine.refs, set(names))
    ids = await lookup.ids_at(engine, addresses[list(linked)])
    columns = ids, pa.array(linked.values(), pa.binary()), pa.array(map(roots.get, names), pa.string())
    order = np.full(len(addresses), -1)
    order[list(linked)] = np.arange(len(linked))
    return pa.StructArray.from_arrays(columns, type=UNREAD).take(pa.array(order, mask=order < 0))
