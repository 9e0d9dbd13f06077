"""Before format 5 a subset held nothing of a removed id. A merge takes those withdrawals from the subset's source."""

import numpy as np

from hedgerow.engine.cells import lookup, withdrawals
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import rows, withdrawing
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history import descent
from hedgerow.engine.merging import renewals
from hedgerow.engine.notes import known_reverts
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format import pack
from hedgerow.format.claims import I64, POSITION_BITS, Claims
from hedgerow.format.pack import Pointer
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.segment import addresses_of
from hedgerow.format.states import ROWS, SEEN

_KEPT_SINCE_FORMAT = 5


async def bring_withdrawals(draft: Draft, source: Version, policy: Policy) -> None:
    """Those of the rows that the target has."""
    if not (source.manifest.removals and draft.target.manifest.rows):  # A subset counts as a removal.
        return
    engine, nearer = draft.engine, [source]
    for subset_id in await descent.subsets(engine, draft.source_id):
        whole = await engine.commits.version(whole_id := (await engine.commits.get(subset_id)).parents[0])
        if await _lacks_removals(engine, subset_id):
            reverts = await known_reverts.beyond(draft.attempt, draft.target, source)
            draft.renewed[1].extend(
                renewed := await renewals.ended_by(draft, whole_id, draft.target, reverts)
            )
            async for claims in withdrawing.named_by(engine, (), renewed):
                await _bring(draft, whole, nearer, claims, None, policy)
            beyond = await whole.beyond(draft.target)
            unseen = beyond.take((beyond.theirs & SEEN | beyond.ours & ROWS) == 0).live()
            for number, segment in sorted((await engine.segments.entries(unseen.tolist())).items()):
                if segment.producer == ROW_PRODUCER:
                    claims = await engine.segments.claims(segment)
                    await _bring(draft, whole, nearer, claims, addresses_of(number, segment), policy)
        nearer.append(whole)


async def _lacks_removals(engine: Engine, subset_id: Pointer) -> bool:
    return (await engine.commits.pack(pack.split(subset_id)[0])).version < _KEPT_SINCE_FORMAT


async def _bring(
    draft: Draft, whole: Version, nearer: list[Version], claims: Claims, revisions: I64 | None, policy: Policy
) -> None:
    """Joins the withdrawals that the whole stores at these `revisions`, or else where the target has seen them.

    A version that knows an id, and comes from the whole, speaks for itself.
    """
    engine = draft.engine
    versions = whole, draft.target, *nearer
    matches = await lookup.probe_live(engine, claims, *versions)
    theirs, ours, *others = [await lookup.find(each, matches, len(claims.keys)) for each in versions]
    if revisions is None:
        is_meant = await draft.target.states(theirs.revisions >> POSITION_BITS) & SEEN != 0
    else:
        is_meant = theirs.revisions == revisions
    at = np.flatnonzero(is_meant & ~np.any(others, axis=(0, 1)))
    at = at[await withdrawals.among(engine, whole, theirs.take(at), claims.take(at))]
    draft.rests_on_all_rows |= not ours.rows[at].all()
    await rows.join(draft, rows.Offer(claims, theirs, source=whole), policy, matches, at[ours.rows[at] != 0])
