"""What a merge must still check or keep where both sides did equal work, though it takes none of that work."""

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, row_revisions, staleness, value_revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import copied_removals, keys, moves, rows, withdrawing
from hedgerow.engine.drafting.cell_sets import RowCells, ValueCells
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.keys import Patch
from hedgerow.engine.graph.version import Difference, Version
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import (
    I64,
    POSITION_BITS,
    Claims,
    Mask,
    among,
    claimed_addresses,
    distinct,
    joined,
)
from hedgerow.format.derivations import BASIS
from hedgerow.format.segment import CELL, LINK, MAX_ROWS
from hedgerow.format.states import CONTESTED, LIVE, MASKED, ROWS, SEEN, SHADOWS

# ------------------------------------------------------------------------------------------------------------
# The equal reruns that a merge's source had merged as unchanged, where the target has a copied removal.
#
# The source has seen them and does not hold them, so the merge itself passes over them. But a copied removal conflicts
# with them, as it does in a merge the other way round. This reads them only if the target has removals that the source
# lacks, so it costs at most the size of the source's own change.


async def check_hidden_reruns(draft: Draft, source: Version, difference: Difference, policy: Policy) -> None:
    """Do this once all rows and values are joined. It joins only cells that conflict, or that `prefer` settles."""
    numbers, ours, _ = difference.take(difference.theirs & SEEN == 0)
    # A value may also be held, and overlaid by a revision that the target has.
    is_hidden = (ours & (LIVE | MASKED) != LIVE) | ((ours & SHADOWS != 0) & (ours & ROWS == 0))
    hidden, offered = numbers[is_hidden & (ours & SEEN != 0)], numbers[ours & LIVE != 0]
    if not (len(hidden) and await _may_have_removed(draft, source, len(hidden))):
        return
    engine = draft.engine
    entries = await engine.segments.entries(hidden.tolist())
    of_rows = [number for number, each in entries.items() if each.producer is None]
    async for claims in withdrawing.named_by(engine, of_rows, []):
        await _check_rows(draft, source, claims, offered, policy)
    claimed: dict[tuple[str, str], list[I64]] = {}
    for each in entries.values():
        if each.producer and not (each.claims_ids or each.is_removal):
            found = claimed_addresses(each.producer, await engine.segments.claims(each))
            for key in each.keys:
                claimed.setdefault((each.producer, key), []).append(found)
    for (producer, key), parts in claimed.items():
        anchors = await _anchors(engine, source, joined(parts))
        for start in range(0, len(anchors), MAX_ROWS):
            cells = ValueCells(engine, producer, key, source, anchors[start : start + MAX_ROWS])
            await _check_values(draft, cells, offered, policy)


async def _may_have_removed(draft: Draft, source: Version, most_read: int) -> bool:
    """A removal is a revision, so its segment has no rows, and has rivals."""
    if not draft.target.manifest.removals:
        return False
    numbers, ours, theirs = await draft.target.beyond(source)
    numbers = numbers[(ours & (LIVE | CONTESTED | ROWS) == LIVE | CONTESTED) & (theirs & SEEN == 0)]
    if len(numbers) > most_read:
        return True
    return any(each.may_remove for each in (await draft.engine.segments.entries(numbers.tolist())).values())


async def _is_news(source: Version, revisions: I64) -> Mask:
    found: Mask = (revisions != 0) & (await source.states(revisions >> POSITION_BITS) & SEEN == 0)
    return found


async def _check_rows(draft: Draft, source: Version, claims: Claims, offered: I64, policy: Policy) -> None:
    engine, target = draft.engine, draft.target
    matches = await lookup.probe_live(engine, claims, source, target)
    ours, theirs = [await lookup.find(side, matches, len(claims.keys)) for side in (target, source)]
    is_joined = among(theirs.rows >> POSITION_BITS, offered) | among(
        theirs.revisions >> POSITION_BITS, offered
    )
    if len(at := np.flatnonzero((theirs.rows != 0) & ~is_joined & await _is_news(source, ours.revisions))):
        at = await copied_removals.late_among(draft, RowCells(engine, claims), target, source, at)
        await rows.join(draft, rows.Offer(claims, theirs, source=source), policy, matches, at)


async def _check_values(draft: Draft, cells: ValueCells, offered: I64, policy: Policy) -> None:
    (engine, producer, key, source, theirs), after = cells, await draft.so_far()
    origins = await cells.origins(ours := await cells.revisions(after, np.arange(len(theirs))))
    is_joined = np.isin(origins >> POSITION_BITS, list(draft.written))
    if not len(at := np.flatnonzero(~is_joined & await _is_news(source, origins))):
        return
    stored = np.zeros_like(ours)
    stored[at] = await cells.find(source, at)
    at = np.flatnonzero(stored)
    # The merge has also passed over a copy of a revision that the target has seen.
    is_old = await draft.target.states(await cells.origins(stored[at]) >> POSITION_BITS) & SEEN != 0
    at = at[is_old | ~among(stored[at] >> POSITION_BITS, offered)]
    at = await copied_removals.late_among(draft, cells, after, source, at)
    async for group, revisions in value_revisions.read(engine.segments, [key], stored[at]):
        own = at[group]
        anchors = await row_revisions.translate(engine, theirs[own], source, after)
        sight = moves.sight(draft, anchors, await after.holds(anchors), await source.holds(theirs[own]))
        from_source = keys.Source(source, np.zeros(len(own), bool), brings_reruns=True)
        offer = keys.Offer(producer, anchors, revisions, sight=sight, source=from_source)
        await keys.join(draft, offer, {key: ours[own]}, policy)


async def _anchors(engine: Engine, version: Version, rows: I64) -> I64:
    """In order, where a version keeps the keys of these rows, which may be duplicates that it never held."""
    if len(moved := np.flatnonzero(~await version.holds(rows))):
        _, (found,) = await lookup.find_again(engine, rows[moved], version)
        _, payloads = await row_revisions.names_at(engine.segments, rows[moved])
        anchors = await row_revisions.anchors_of(engine.segments, found)
        rows[moved] = [each.get(name, 0) for each, name in zip(anchors, payloads.tolist(), strict=True)]
    return distinct(rows[rows != 0])


# ------------------------------------------------------------------------------------------------------------
# Keeping the basis by which an equal value is fresh. Both sides of a merge may have computed one value from
# different inputs, and it is fresh if the inputs of either side still stand.


async def take_fresh_bases(draft: Draft, policy: Policy) -> None:
    """Store each stale value again with its spare basis, if that is fresh. Do this once all inputs are joined.

    Every basis is a real computation of the value. So this rests on no premise: a race costs one more computation.
    """
    if not draft.spare_bases or draft.conflicts.total or draft.clashes:
        return
    engine, after = draft.engine, await draft.so_far()
    for producer, key, addresses, spare in draft.spare_bases:
        at = np.flatnonzero(await after.holds(addresses))
        addresses, spare = addresses[at], spare[at]
        stored = (await lookup.find_values(engine, after, producer, [key], addresses))[key]
        at = np.flatnonzero((await staleness.among(engine, after, addresses, {key: stored}))[key])
        at = at[~await staleness.of_bases(engine, after, addresses[at], spare[at], np.ones(len(at), bool))]
        async for group, found in value_revisions.read(engine.segments, [key], stored[at]):
            each, own = found[key], at[group]
            columns = {
                key: each.values,
                key + LINK: pa.array(each.links_of_copies()),
                key + BASIS: pa.array(spare[own]),
            }
            if policy != "merge":  # As in `keys`, for `reruns`.
                columns[key + CELL] = pa.nulls(len(own), pa.binary())
            await keys.store_patches(
                draft, producer, [Patch(key, addresses[own], columns, False, stored[own])]
            )
