"""Withdrawals that take no row, since it was gone already. Reverts and merges heed them as they do the others."""

from collections.abc import AsyncIterator, Iterable

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, old, withdrawals
from hedgerow.engine.cells.old import LAST_UNMARKED_FORMAT, TAKEN_BACK
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import rows
from hedgerow.engine.drafting.cell_sets import RowCells, ask_times
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.revivals import Rows, ask_rows
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.history import descent
from hedgerow.engine.rules import merge_rules, questions
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, joined
from hedgerow.format.pack import StoredCommit
from hedgerow.format.segment import MAX_ROWS
from hedgerow.format.states import LIVE, SEEN


async def since(engine: Engine, claims: Claims, after: Rows, now: Rows) -> Mask:
    """Which of the ids that a commit left with no row have been withdrawn since."""
    found: Mask = ((after.found.rows | now.found.rows) == 0) & (now.found.revisions != 0)
    if not await old.goes_back_to(engine, now.version, LAST_UNMARKED_FORMAT):
        found &= after.found.revisions != now.found.revisions
    if len(at := np.flatnonzero(found)):
        found[at] = await ask_rows(
            engine, claims, lambda one, other, _: merge_rules.is_withdrawn_since(one, other), now, after, at
        )
    return found


async def held_apart(
    draft: Draft, commit: StoredCommit, claims: Claims, before: Version, after: Version, at: I64
) -> I64:
    """Those of these ids that a merge withdrew, by a withdrawal which the branch has by another route too."""
    if len(commit.parents) == 1:
        return at[:0]
    brought = await ask_times(RowCells(draft.engine, claims), questions.withdrawals_beyond, after, before, at)
    head = draft.attempt.branch(draft.branch)[0].head
    draft.rests_on_history |= bool(brought)
    return joined(
        brought[time] for time in await descent.held_apart(draft.attempt, head, commit, brought, commit)
    )


async def offered(
    engine: Engine, claims: Claims, before: Rows, after: Rows, returns: bool
) -> pa.Array | None:
    """The withdrawals that a revert takes back if it `returns` removed rows, and else those that it goes back to."""
    found = (
        before.found
        if returns
        else before.found._replace(revisions=before.found.revisions * (before.found.rows == 0))
    )
    if not (len(found.rows) if returns else found.revisions.any()):
        return None
    were = await old.read_rows(engine, before.version, found, claims)
    sides = (await old.read_rows(engine, *after, claims), were) if returns else (were, [])
    return (await withdrawals.beyond(*sides, len(found.rows)))[1]


async def revert(
    draft: Draft, commit: StoredCommit, claims: Claims, before: Version, after: Version
) -> tuple[I64, I64]:
    """For those of these ids that had no row before a commit or after it, undo what it withdrew or freed.

    Returns the rows that were given to freed ids since, and the revisions that had withdrawn those.
    """
    engine, versions = draft.engine, (before, after, draft.target)
    matches = await lookup.probe_live(engine, claims, *versions)
    earlier, later, now = [await lookup.find(version, matches, len(claims.keys)) for version in versions]
    if not len(at := np.flatnonzero(((earlier.rows | later.rows) == 0) & (now.revisions != 0))):
        return at, at
    claims, earlier, later, now = claims.take(at), earlier.take(at), later.take(at), now.take(at)
    were, became = [
        await old.read_rows(engine, version, found, claims)
        for version, found in ((before, earlier), (after, later))
    ]
    is_freed, _ = await withdrawals.beyond(were, became, len(at))
    is_withdrawn, made = await withdrawals.beyond(became, were, len(at))
    again = is_freed & ~is_withdrawn
    is_withdrawn[await held_apart(draft, commit, claims, before, after, np.flatnonzero(is_withdrawn))] = False
    nothing = lookup.Found(*np.zeros((2, len(at)), np.int64))
    policies: dict[Policy, Mask] = {"withdraw": again, "unwithdraw": is_withdrawn & ~is_freed}
    matches = await lookup.probe_live(engine, claims, draft.target)
    for policy, mask in policies.items():
        if len(which := np.flatnonzero(mask & (now.rows == 0))):
            await rows.join(draft, rows.Offer(claims, nothing, cells=made), policy, matches, which)
    shown = again & (now.rows != 0)
    return now.rows[shown], earlier.revisions[shown]


async def unrevised(engine: Engine, before: Version, after: Version) -> AsyncIterator[Claims]:
    """The ids that a commit withdrew or freed only by the notes which format 4 kept beside their cells."""
    turned = await TAKEN_BACK.on(before) ^ await TAKEN_BACK.on(after)
    notes = {*await _old_notes(engine, after, await after.beyond(before)), *map(int, turned)}
    async for claims in named_by(engine, notes, []):
        cells, every = RowCells(engine, claims), np.arange(len(claims.keys))
        yield claims.take(await cells.revisions(before, every) == await cells.revisions(after, every))


async def merge_unrevised(draft: Draft, source: Version, difference: Difference, policy: Policy) -> None:
    """Rule on the ids that are renewed or that the source's old notes name, unless the merge brings their revisions."""
    engine = draft.engine
    notes = await _old_notes(engine, source, difference)
    async for claims in named_by(engine, notes, [*draft.renewed[0], *draft.renewed[1]]):
        matches = await lookup.probe_live(engine, claims, source, draft.target)
        theirs = await lookup.find(source, matches, len(claims.keys))
        is_old = await draft.target.states(theirs.revisions >> POSITION_BITS) & SEEN != 0
        at = np.flatnonzero(is_old & (theirs.rows == 0) & (theirs.revisions != 0))
        await rows.join(draft, rows.Offer(claims, theirs, source=source), policy, matches, at)


async def named_by(engine: Engine, notes: Iterable[int], more: list[Claims]) -> AsyncIterator[Claims]:
    """Each id once, in parts that fit a segment."""
    entries = await engine.segments.entries(numbers) if (numbers := sorted(notes)) else {}
    if parts := more + [await engine.segments.claims(each) for each in entries.values()]:
        named = Claims.of_all(parts)
        _, firsts = np.unique(np.stack([named.keys, named.details]), axis=1, return_index=True)
        for start in range(0, len(firsts), MAX_ROWS):
            yield named.take(firsts[start : start + MAX_ROWS])


async def _old_notes(engine: Engine, version: Version, difference: Difference) -> list[int]:
    """Those that only this side of a difference has had."""
    numbers, ours, _ = difference.take((difference.theirs & SEEN == 0) & (difference.ours & LIVE == 0))
    if len(numbers) and await old.goes_back_to(engine, version, LAST_UNMARKED_FORMAT):
        return await old.notes_among(engine, numbers, ours)
    return []
