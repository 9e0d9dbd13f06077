"""Storing the bytes of links. They become rows of the hidden branch `ABSORBED`, one for each link.

So they are collected, repaired, checked and backed up as any audio is, and no commit that has a link changes.
"""

import os
from collections.abc import Awaitable, Callable, Collection, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.access import Permit
from hedgerow.api.limits import ABSORBED
from hedgerow.api.outcomes import Failure, Outcome, RefOutcome
from hedgerow.engine.branching import naming
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.rows import arrays, gain_rows
from hedgerow.engine.links import absorbed
from hedgerow.engine.links.absorbed import SET_ASIDE
from hedgerow.engine.operations.intake import take_in
from hedgerow.engine.operations.operation import Attempt, Intent, Unread, perform
from hedgerow.engine.payloads import uploads
from hedgerow.engine.writing import writes
from hedgerow.errors import AlreadyExists, InvalidInput, Unavailable
from hedgerow.format import keyed_rows, links, payloads, records, segment
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Claims, grouped
from hedgerow.format.payloads import APART
from hedgerow.storage.copies import Copies
from hedgerow.storage.objects import Lost, Objects
from hedgerow.storage.securing import secure
from hedgerow.util.tasks import offload


async def absorb(engine: Engine, token: str, wanted: Sequence[bytes], data: pa.Array) -> None:
    """The only way into that branch. It takes no bytes but those that the links' rows are named by."""
    named = await offload(data.nbytes, payloads.name, {"payload": data})
    if not named.names.equals(payloads.name({APART: pa.array(wanted, pa.binary())}).names):
        raise InvalidInput("a payload does not have the hash that its link gives")
    table = pa.table({"id": pa.array(map(links.absorbed_id, wanted), pa.string()), "payload": data})
    keyed, promises, chunks = await offload(data.nbytes, keyed_rows.divide, table, token)
    intake = await offload(keyed.nbytes, take_in, engine.store.secret, keyed, None)
    rows = uploads.Rows(intake, promises, chunks, None)

    async def create(attempt: Attempt) -> Outcome:
        return await naming.create(attempt, "branch", ABSORBED, None, exist_ok=True)

    async def write(attempt: Attempt) -> Outcome:
        if attempt.is_guess:
            raise Unread
        draft = await writes.begin_import(attempt, ABSORBED, intake)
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
