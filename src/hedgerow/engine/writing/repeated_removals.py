"""A `remove` of rows that are gone already.

It changes no cell, but tells an import that they were withdrawn, where only a revert had taken them.
"""

import pyarrow as pa

from hedgerow.engine.graph.version import Version
from hedgerow.engine.reading.provenance import are_repeats
from hedgerow.engine.reading.removed import TAKEN_BACK
from hedgerow.engine.writing.draft import Draft
from hedgerow.format.claims import Claims
from hedgerow.format.segment import AGAIN_PRODUCER
from hedgerow.format.states import LIVE


async def note(draft: Draft, claims: Claims) -> None:
    columns = {"again": pa.nulls(len(claims.keys))}
    staged = await draft.stage(AGAIN_PRODUCER, columns, columns, claims)
    draft.written[staged.number] = staged.segment
    draft.see(staged.number)


async def note_revert(draft: Draft, before: Version, after: Version) -> None:
    """Those that the reverted commit brought are taken back, and those that it took back stand again."""
    gained = await after.beyond(before)
    numbers = gained.numbers[gained.ours & LIVE == 0]
    brought = set(map(str, numbers[await are_repeats(draft.engine, numbers)].tolist()))
    was, now = TAKEN_BACK.on(before), TAKEN_BACK.on(after)
    was |= brought
    for name in sorted(was ^ now):
        draft.reverts |= TAKEN_BACK.turned(draft.target, name, name in was)


def note_merge(draft: Draft, source: Version) -> None:
    draft.reverts |= TAKEN_BACK.notes(TAKEN_BACK.later(source, draft.target))
