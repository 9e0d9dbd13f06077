"""The work that a merge sets aside: that of others which it overrules, and what it counts as suppressed."""

from collections.abc import Awaitable, Callable, Sequence
from typing import TypeAlias

import numpy as np

from hedgerow.api.access import NO_PRODUCER, Effect
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.graph.version import Version
from hedgerow.engine.history.descent import writers_of
from hedgerow.engine.rules import questions, rulings
from hedgerow.engine.rules.merge_rules import MERGES, Policy
from hedgerow.engine.rules.rulings import Rulings, Step
from hedgerow.format.claims import I64, POSITION_BITS, Claims, Mask, distinct
from hedgerow.format.segment import Segment
from hedgerow.format.states import LIVE, SEEN
from hedgerow.util.tasks import offload

# ------------------------------------------------------------------------------------------------------------
# Whether a merge into a protected branch overrules someone else's work, though it takes nothing from the branch.
#
# It does if it brings a correction of that work, or prefers the caller's own, which was merged first. Work is one's own
# if the same token wrote it, or it was written on the same branch.

_FirstWrites: TypeAlias = Callable[[I64], Awaitable[list[int]]]
"""The segments that the merge brings, in which some of its cells were first written. Equal ones are a single put."""


async def check_rows(
    draft: Draft, source: Version, claims: Claims, sides: Sequence[list[Step]], policy: Policy, changed: Mask
) -> None:
    async def first_writes(at: I64) -> list[int]:
        met = lookup.met(await lookup.probe_past(draft.engine, source, claims.take(at)))
        return [number for number, each in (await _brought(draft, source, met)).items() if not each.producer]

    await _check(draft, NO_PRODUCER, sides, policy, changed, first_writes)


async def check_values(
    draft: Draft,
    source: Version,
    where: tuple[str, str, I64],
    sides: Sequence[list[Step]],
    policy: Policy,
    changed: Mask,
) -> None:
    """`where` has the producer, the key and the rows."""
    engine, (producer, key, rows) = draft.engine, where

    async def first_writes(at: I64) -> list[int]:
        met = await lookup.segments_of_values(engine, source, producer, rows[at])
        return [
            number
            for number, each in (await _brought(draft, source, met)).items()
            if each.producer == producer and key in each.keys
            if await value_revisions.are_all_first(engine.segments, each)
        ]

    await _check(draft, producer, sides, policy, changed, first_writes)


async def _brought(draft: Draft, source: Version, numbers: I64) -> dict[int, Segment]:
    theirs, ours = [await side.states(numbers) & (SEEN | LIVE) != 0 for side in (source, draft.target)]
    return await draft.engine.segments.entries(numbers[theirs & ~ours].tolist())


async def _check(
    draft: Draft,
    producer: str,
    sides: Sequence[list[Step]],
    policy: Policy,
    changed: Mask,
    first_writes: _FirstWrites,
) -> None:
    """If it overrules in one of the `changed` cells, the draft supersedes."""
    permit = draft.attempt.intent.permit
    if producer in draft.superseded or permit.allows(draft.is_protected, Effect(superseded=[producer])):
        return
    work_bytes = int(np.count_nonzero(changed)) * rulings.WORK_BYTES
    corrected = await offload(work_bytes, questions.corrections, sides[0], sides[1], changed)
    corrections = {(*await first_writes(at), *chain) for chain, at in corrected.items()}
    rivalries = await offload(
        work_bytes, questions.rivalries, sides[0], sides[1], changed & (policy == "into")
    )
    times = sorted({time for each in (*corrections, *rivalries) for time in each})
    found = await writers_of(draft.attempt, np.array(times, np.int64) << POSITION_BITS)
    made = {time: await draft.engine.commits.get(each.id) for time, each in zip(times, found, strict=True)}
    for *losers, winner in corrections | {each for each in rivalries if made[each[-1]].token == permit.token}:
        if any(
            made[time].token != made[winner].token and made[time].line != made[winner].line for time in losers
        ):
            draft.supersede(producer)


# ------------------------------------------------------------------------------------------------------------
# What a merge counts as suppressed: of the rows and values that it leaves out, those that are news to its target.


def suppressed_among(draft: Draft, ruled: Rulings, policy: Policy) -> Mask:
    """A protected branch also tells a merge of what loses there, which may be to a writer with no right to replace."""
    return ruled.suppressed | ruled.outdone & (policy in MERGES and draft.is_protected)


async def suppressed_news(
    draft: Draft, ours: Sequence[Step], theirs: Sequence[Step], left_out: Mask, stored: I64
) -> I64:
    """Which have a put, or a rerun of one, that the target has not had, wherever the source has `stored` it since."""
    work_bytes = int(np.count_nonzero(left_out)) * rulings.WORK_BYTES
    is_new, written = await offload(work_bytes, rulings.compare_puts, ours, theirs, left_out)
    # A time names its commit's last segment. A subset may have brought that one alone, so prefer the cell's own.
    own = stored[left_out] >> POSITION_BITS
    written = np.where(await draft.engine.times.of(own) == written, own, written)
    is_rerun = ~is_new & (written != 0) & (await draft.target.states(written) & SEEN == 0)
    await draft.watch(distinct(written[is_rerun]))  # A merge that overtakes this one may count them first.
    found: I64 = np.flatnonzero(left_out)[is_new | is_rerun]
    return found
