"""Naming places, listing links, and absorbing them."""

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.api import limits
from hedgerow.api.access import Permit
from hedgerow.collect import keys, linked, logparts
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import absorbing
from hedgerow.engine.links import absorbed
from hedgerow.engine.reading import reads
from hedgerow.errors import InvalidInput
from hedgerow.format import records
from hedgerow.format.claims import POSITION_BITS, claim_ids
from hedgerow.format.links import Link
from hedgerow.format.segment import MAX_ROWS
from hedgerow.service import links
from hedgerow.service.handlers.reading import column_of, version_at
from hedgerow.service.registry import handler
from hedgerow.storage import securing

_ENTRIES_A_LISTING = 1 << 16


@handler
async def list_places(engine: Engine, request: links.ListPlaces) -> dict[str, links.Place]:
    return {name: links.Place(*each) for name, each in (await absorbed.listed(engine.refs)).items()}


@handler
async def name_place(engine: Engine, request: links.NamePlace) -> None:
    await absorbed.name(engine.refs, request.name, request.root, request.revision)


@handler
async def find_linked(engine: Engine, request: links.FindLinked) -> tuple[int, pa.Table]:
    version = await version_at(engine, request.commit)
    pieces = await reads.pieces(engine, version, request.start, request.start + limits.MAX_READ_ROWS)
    entries = await engine.segments.entries([piece.segment for piece in pieces])
    chosen = [piece for piece in pieces if entries[piece.segment].has_links]
    starts, stops = await reads.ranges_of(version, chosen) if chosen else np.zeros((2, 0), np.int64)
    rest = request.start + sum(piece.stop - piece.start for piece in pieces)
    return rest, pa.table({"start": starts, "stop": stops})


@handler
async def list_unread(engine: Engine, request: links.ListUnread, data: pa.Table) -> pa.Table:
    addresses = (await _whole(data, "address", pa.int64())).to_numpy()
    version, numbers = await version_at(engine, request.commit), addresses >> POSITION_BITS
    if not (
        0 < numbers.min() <= numbers.max() <= version.manifest.last and (await version.holds(addresses)).all()
    ):
        raise InvalidInput("the addresses are not those of the commit's rows")
    return await absorbed.unread_among(engine, addresses, request.with_absorbed)


@handler
async def list_unread_ids(engine: Engine, request: links.ListUnreadIds, data: pa.Table) -> pa.Table:
    claims = claim_ids(engine.store.secret, (await _whole(data, "id", pa.string())).unique())
    if request.commit:
        rows = await absorbing.rows_had(engine, await version_at(engine, request.commit), claims)
    else:
        end, _ = await keys.load(engine.refs, records.LOG_END, 0)
        rows = (await engine.index.probe(claims, end)).spread().addresses if end else np.zeros(0, np.int64)
    return await absorbed.unread_among(engine, rows)


@handler
async def list_all_unread(engine: Engine, request: links.ListAllUnread) -> tuple[tuple[int, int], pa.Table]:
    end, _ = await keys.load(engine.refs, records.LOG_END, 0)
    entries = logparts.entries(engine, request.after + 1, min(end, request.after + _ENTRIES_A_LISTING))
    rows, last, lost = await linked.first_rows(engine, entries)
    addresses = np.concatenate([np.zeros(0, np.int64), *rows.values()])
    return (last, lost), await absorbed.unread_among(engine, addresses, request.with_absorbed)


@handler
async def absorb(engine: Engine, permit: Permit, request: links.Absorb, data: pa.Table) -> None:
    permit.require_room()
    wanted = [Link.decode(each).encode() for each in (await _whole(data, "link", pa.binary())).to_pylist()]
    await absorbing.absorb(engine, permit.token, wanted, await _whole(data, "payload", pa.binary()))


@handler
async def secure(engine: Engine, permit: Permit, request: links.Secure, data: pa.Table) -> pa.Table:
    wanted = await _whole(data, "link", pa.binary())
    rows = await absorbed.find(engine, wanted.to_pylist())
    if not rows.all() and await absorbing.take_back(
        engine, permit.token, wanted.filter(rows == 0).to_pylist()
    ):
        rows = await absorbed.find(engine, wanted.to_pylist())
    return pa.table({"is_safe": (rows != 0) & ~await absorbed.are_lost(engine, rows, securing.secure)})


async def _whole(data: pa.Table, name: str, type: pa.DataType) -> pa.Array:
    column = await column_of(data, name)
    if column.type != type or column.null_count or not 0 < len(column) <= MAX_ROWS:
        raise InvalidInput(f"the column {name!r} must have 1 to {MAX_ROWS:,} values of {type}, and no null")
    return values.canonical(column)
