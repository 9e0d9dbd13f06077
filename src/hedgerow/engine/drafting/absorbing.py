"""Absorbing links: storing their bytes, on request or where a write or merge would replace stored audio by a link.

The bytes become rows of the hidden branch `ABSORBED`, one for each link. So they are collected, repaired, checked and
backed up as any audio is, and no commit that has a link changes.
"""

import os
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow import values
from hedgerow.api.access import Permit
from hedgerow.api.limits import ABSORBED
from hedgerow.api.outcomes import Failure, Outcome, RefOutcome
from hedgerow.engine.branching import naming
from hedgerow.engine.cells import lookup, row_revisions
from hedgerow.engine.cells.lookup import Found
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.draft import Draft, arrays, begin_write, gain_rows
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links import absorbed
from hedgerow.engine.links.absorbed import SET_ASIDE
from hedgerow.engine.operations.intake import take_in
from hedgerow.engine.operations.operation import Attempt, Intent, Unread, perform
from hedgerow.engine.payloads import uploads
from hedgerow.errors import AlreadyExists, InvalidInput, Unauthorized, Unavailable
from hedgerow.format import keyed_rows, payloads, records, segment
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Claims, distinct, grouped
from hedgerow.format.pack import Pointer
from hedgerow.format.payloads import APART, KEY_BYTES
from hedgerow.format.segment import TARGET_BYTES, addresses_of, part_bounds
from hedgerow.format.states import SEEN
from hedgerow.storage.copies import Copies, secure
from hedgerow.storage.objects import Lost, Objects
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# Storing the bytes of links.


async def absorb(engine: Engine, token: str, wanted: Sequence[bytes], data: pa.Array) -> None:
    """The only way into that branch. It takes no bytes but those that the links' rows are named by."""
    named = await offload(data.nbytes, payloads.name, {"payload": data})
    if not named.names.equals(payloads.name({APART: pa.array(wanted, pa.binary())}).names):
        raise InvalidInput("a payload does not have the hash that its link gives")
    table = pa.table({"id": pa.array(map(payloads.absorbed_id, wanted), pa.string()), "payload": data})
    keyed, promises, chunks = await offload(data.nbytes, keyed_rows.divide, table, token)
    intake = await offload(keyed.nbytes, take_in, engine.store.secret, keyed, None)
    rows = uploads.Rows(intake, promises, chunks, None)

    async def create(attempt: Attempt) -> Outcome:
        return await naming.create(attempt, "branch", ABSORBED, None, exist_ok=True)

    async def write(attempt: Attempt) -> Outcome:
        if attempt.is_guess:
            raise Unread
        draft = await begin_write(attempt, ABSORBED, intake.columns, "")
        placed = await rows.placed(attempt, None)  # First, since it may make a lost part again.
        wanted = await _make_room(draft, intake.claims)
        for part in await offload(placed.nbytes, segment.cut, placed.take(wanted)) if len(wanted) else ():
            given, claims = placed.take(wanted[part]), intake.claims.take(wanted[part])
            await draft.keep(await draft.stage(None, given.column_names, arrays(given), claims))
            gain_rows(draft, given.schema, len(given))
            draft.counts.added += len(given)
        return await draft.land("the storing of linked audio")

    async def run(*works: Callable[[Attempt], Awaitable[Outcome]], beside: Sequence[str] = ()) -> None:
        for work in works:
            intent = Intent(Permit(token, ABSORBED, "allowed"), f"absorb-{os.urandom(16).hex()}", b"")
            if isinstance(outcome := await perform(engine, intent, [ABSORBED, *beside], work), Failure):
                raise outcome.exception()

    if not (head := await absorbed.head(engine)):
        return await run(create, write)
    try:
        await run(write)
    except Lost:
        if await _can_be_read(engine, head):
            raise
        await run(lambda attempt: _set_aside(attempt, head), create, write, beside=[SET_ASIDE])


async def take_back(engine: Engine, token: str, wanted: Sequence[bytes]) -> bool:
    """Absorb these links again from any copies that were given up as lost, and are back. True if any is."""
    rows = await absorbed.find_anywhere(engine, wanted)
    at = np.flatnonzero((rows != 0) & ~await absorbed.are_lost(engine, rows, secure))
    back = pa.array(wanted, pa.binary()).take(at)
    for start, stop in pairwise(
        segment.part_bounds(payloads.sizes(back), segment.TARGET_BYTES) if len(at) else []
    ):
        kept = await engine.segments.take(rows[at[start:stop]], {"payload": pa.binary()})
        await absorb(engine, token, back[start:stop].to_pylist(), kept["payload"])
    return len(at) > 0


async def _can_be_read(engine: Engine, commit: str) -> bool:
    try:
        async for _ in (await engine.commits.version(commit)).live():
            pass
    except Lost:
        return False
    return True


async def _set_aside(attempt: Attempt, head: str) -> Outcome:
    """The hidden branch becomes an ordinary one, which keeps its audio from the collector until it is deleted."""
    (ref, revision), (taken, free) = attempt.ref(ABSORBED), attempt.ref(name := SET_ASIDE)
    outcome, old, new = RefOutcome("branch", name, head), records.REF + ABSORBED, records.REF + name
    if not ref or ref.head != head:  # Another has done it.
        return await attempt.settle(outcome)
    if taken:
        raise AlreadyExists(
            f"the list of absorbed audio is lost, and cannot be set aside while there is a {name!r}"
        )
    changes = {
        old: records.TOMBSTONE if ref.tabled else None,
        new: records.encode(replace(ref, line=absorbed.line_aside(head), tabled=free > 0, leaving=False)),
    }
    return await attempt.settle(outcome, {old: revision, new: free}, changes)


async def _make_room(draft: Draft, claims: Claims) -> I64:
    """The indexes of the links that have no sound row. Their lost rows go, with no revision: nothing merges here."""
    engine, gone = draft.engine, dict[str, Copies]()

    async def lost_for_good(objects: Objects, names: Collection[str]) -> dict[str, Copies]:
        gone.update(await secure(objects, names))
        if any(copies.state == "unknown" for copies in gone.values()):
            raise Unavailable("the stored copy of some linked audio cannot be reached")
        return gone

    rows, unindexed = await absorbed.look_up(engine, draft.target, claims)
    lost = rows[is_lost := await absorbed.are_lost(engine, rows, lost_for_good)]
    positions = {number: lost[at] & POSITION_MASK for number, at in grouped(lost >> POSITION_BITS)}
    for number, entry in (await engine.segments.entries([*positions, *unindexed.tolist()])).items():
        # Of a segment that is only damaged, the other rows may still be read.
        if number not in positions or (entry.object in gone and not gone[entry.object].damaged):
            positions[number] = np.flatnonzero(await draft.target.held(number, entry.size))
        draft.release(number, entry, positions[number])
        draft.counts.removed += len(positions[number])
        draft.lost["payload"] += len(positions[number])
    return np.flatnonzero(is_lost | (rows == 0))


# ------------------------------------------------------------------------------------------------------------
# Stored audio never gives way to a link.
#
# When two sides meet at an id, each link that either has or had there is absorbed, before the draft lands, if either
# has or had the same audio stored or absorbed. No ruling changes, nor the order of a scan.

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
    given = payloads.links_among(table[APART]) if table is not None and APART in table.column_names else {}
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
    for number, entry in (await engine.segments.entries(written)).items():
        if entry.has_links:
            version, every = await engine.commits.version(target), np.arange(entry.size)
            claims = await engine.segments.claims(entry)
            ours = await lookup.find(version, await lookup.probe(engine, version, claims), entry.size)
            theirs = Found(addresses_of(number, entry), np.zeros_like(every))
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
