"""Stored audio never gives way to a link.

When two sides meet at an id, each link that either has or had there is absorbed, before the draft lands, if either has
or had the same audio stored or absorbed. No ruling changes, nor the order of a scan.
"""

from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links import absorbed
from hedgerow.engine.operations.operation import Attempt
from hedgerow.errors import Unauthorized
from hedgerow.format import links, payloads
from hedgerow.format.claims import I64, POSITION_BITS, Claims, distinct
from hedgerow.format.pack import Pointer
from hedgerow.format.payloads import APART, KEY_BYTES
from hedgerow.format.segment import TARGET_BYTES, addresses_of, part_bounds
from hedgerow.format.states import SEEN
from hedgerow.storage.objects import Lost
from hedgerow.storage.securing import secure

_COLUMNS = {"payload": pa.binary(), APART: pa.binary()}


class Side(NamedTuple):
    version: Version | None
    found: Found


async def keep_bytes(
    attempt: Attempt, claims: Claims, sides: Sequence[Side], table: pa.Table | None, among: I64, taken: I64
) -> None:
    """The sides have met at the indexes `among`. A write also gives its `table`, of which some rows were `taken`."""
    engine, ours = attempt.engine, sides[0].found
    if engine.is_scratch or not len(met := among[(ours.rows | ours.revisions)[among] != 0]):
        return
    at, rows = await _rows_of(engine, claims, sides if table is None else sides[:1], met)
    stored = await _links_at(engine, rows)
    given = links.among(table[APART]) if table is not None and APART in table.column_names else {}
    if not (stored or given):
        return
    linked = {(int(at[index]), link) for index, link in stored.items()}
    needy = linked | {
        (index, given[index]) for index in np.intersect1d(met, taken).tolist() if index in given
    }
    if table is not None:
        needy -= await _absorb_from(attempt, table, [(i, i, link) for i, link in needy if i not in given])
    pairs = enumerate(zip(at.tolist(), rows.tolist(), strict=True))
    needy = await _try_each(attempt, needy, [pair for index, pair in pairs if index not in stored])
    if needy and (twins := await _absorbed_twins(engine, linked | given.items())):
        await _try_each(attempt, needy - twins.keys(), [(index, row) for (index, _), row in twins.items()])


async def meet_again(attempt: Attempt, target: Pointer, written: Sequence[int]) -> None:
    """For a plan that was kept: the audio of the rows that it replaces may have been absorbed since."""
    engine = attempt.engine
    for number, segment in (await engine.segments.entries(written)).items():
        if segment.has_links:
            version, every = await engine.commits.version(target), np.arange(segment.size)
            claims = await engine.segments.claims(segment)
            ours = await lookup.find(version, await lookup.probe(engine, version, claims), segment.size)
            theirs = Found(addresses_of(number, segment), np.zeros_like(every))
            await keep_bytes(attempt, claims, [Side(version, ours), Side(None, theirs)], None, every, every)


async def rows_had(engine: Engine, version: Version, claims: Claims) -> I64:
    """The addresses of the rows whose links a write of these ids meets."""
    found = await lookup.find(version, await lookup.probe_live(engine, claims, version), len(claims.keys))
    return distinct((await _rows_of(engine, claims, [Side(version, found)], np.arange(len(claims.keys))))[1])


async def _rows_of(engine: Engine, claims: Claims, sides: Sequence[Side], met: I64) -> I64:
    """Indexes, above the addresses of the rows that the sides have there, and have removed or replaced."""
    found = [np.stack([met, side.found.rows[met]]) for side in sides]
    revised = met[np.any([side.found.revisions[met] for side in sides], axis=0)]
    if len(revised) and await absorbed.listed(engine.refs):
        for version, side in sides:
            anchors = await row_revisions.anchors_of(engine.segments, side.take(revised))
            pairs = [(at, row) for at, each in zip(revised, anchors, strict=True) for row in each.values()]
            found.append(np.array(pairs, np.int64).reshape(-1, 2).T)  # A subset has not seen all that it had.
            if version:
                past = (await lookup.probe(engine, version, claims.take(revised))).spread()
                past = past.take(await version.states(past.numbers()) & SEEN != 0)
                found.append(np.stack([revised[past.queries], past.addresses]))
        every = np.unique(np.hstack(found), axis=1)
        entries = await engine.log.get(distinct(every[1, every[1] != 0] >> POSITION_BITS).tolist())
        of_rows = [number for number, segment in entries.items() if segment.producer is None]
        found = [every[:, np.isin(every[1] >> POSITION_BITS, of_rows)]]
    joined = np.hstack(found)
    return joined.compress(joined[1] != 0, axis=1)


async def _links_at(engine: Engine, rows: I64) -> dict[int, bytes]:
    """A segment that only the past needs may be lost, and must stop no write."""
    try:
        return await absorbed.links_at(engine, rows)
    except Lost:
        found = dict[int, bytes]()
        for number in distinct(rows >> POSITION_BITS):
            with suppress(Lost):
                found |= await absorbed.links_at(engine, rows * (rows >> POSITION_BITS == number))
        return found


async def _try_each(
    attempt: Attempt, needy: set[tuple[int, bytes]], rows: Sequence[tuple[int, int]]
) -> set[tuple[int, bytes]]:
    """Absorb each link from the first of its index's rows that has the bytes. Returns the links that are left."""
    untried: dict[int, list[int]] = {}
    for index, row in rows:
        untried.setdefault(index, []).append(row)
    while pairs := [(untried[index][0], index, link) for index, link in needy if untried.get(index)]:
        needy = needy - await _absorb_from(attempt, None, pairs)
        untried = {index: each[1:] for index, each in untried.items()}
    return needy


async def _absorbed_twins(engine: Engine, linked: set[tuple[int, bytes]]) -> dict[tuple[int, bytes], int]:
    """Where an id has several links to one clip, the hidden rows of those that are absorbed."""
    twins: dict[tuple[int, bytes], list[tuple[int, bytes]]] = {}
    for index, link in linked:
        twins.setdefault((index, link[:KEY_BYTES]), []).append((index, link))
    asked = [each for group in twins.values() if len(group) > 1 for each in group]
    rows = await absorbed.find(engine, [link for _, link in asked])
    return {each: row for each, row in zip(asked, rows.tolist(), strict=True) if row}


async def _absorb_from(
    attempt: Attempt, table: pa.Table | None, pairs: list[tuple[int, int, bytes]]
) -> set[tuple[int, bytes]]:
    """Each has a row's address, or its place in the table, and an index and a link. Returns those that it absorbed."""
    done, pairs = set[bytes](), sorted(pairs)
    column = pa.array([link for *_, link in pairs], pa.binary())
    for start, stop in pairwise(part_bounds(payloads.sizes(column), TARGET_BYTES) if pairs else []):
        rows = np.array([row for row, *_ in pairs[start:stop]], np.int64)
        done |= await _absorb(attempt, column[start:stop], table, rows)
    return {(index, link) for _, index, link in pairs if link in done}


async def _absorb(attempt: Attempt, linked: pa.Array, table: pa.Table | None, rows: I64) -> set[bytes]:
    from hedgerow.engine.writing.absorbing import absorb  # It is a write itself, of rows with no links.

    engine = attempt.engine
    try:
        stored = await _take(engine, table, rows)
        same = np.flatnonzero(values.equal(*(payloads.name(it).names for it in ({APART: linked}, stored))))
        if not len(same):
            return set()
        data = await engine.segments.payloads({name: each.take(same) for name, each in stored.items()})
    except Lost:  # Of audio that the store has lost, a link is the better copy.
        halves = np.array_split(np.arange(len(rows)), 2) if len(rows) > 1 else []
        return {link for at in halves for link in await _absorb(attempt, linked.take(at), table, rows[at])}
    done = linked.take(same).to_pylist()
    if not attempt.restriction:  # What is absorbed belongs to the whole store.
        await absorb(engine, attempt.intent.permit.token, done, data)
    elif not (kept := await absorbed.find(engine, done)).all() or any(
        await absorbed.are_lost(engine, kept, secure)
    ):
        raise Unauthorized(
            f"refs under {attempt.restriction!r} take no links, and this meets one to audio that is stored: "
            "first run `hedgerow link absorb` on the ref that has the link"
        )
    return set(done)


async def _take(engine: Engine, table: pa.Table | None, rows: I64) -> dict[str, pa.Array]:
    if table is None:
        return await engine.segments.take(rows, _COLUMNS)
    return {
        name: values.canonical(
            table[name].take(rows) if name in table.column_names else pa.nulls(len(rows)), t
        )
        for name, t in _COLUMNS.items()
    }
