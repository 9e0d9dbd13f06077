"""The keys that the importer measures. They land in the commit of their rows, so no kill or revert parts the two."""

import numpy as np
import pyarrow as pa

from hedgerow.api.column_names import IMPORTER, SUPERSEDES
from hedgerow.engine.cells import lookup, value_revisions
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.core import Engine
from hedgerow.engine.drafting import keys, moves, rows
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.operations.intake import Intake
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.claims import I64, Mask
from hedgerow.format.segment import MAX_ROWS

_MEASURED = ("duration", "time_columns")


async def join(draft: Draft, measured: Intake, policy: Policy) -> None:
    """A null is no value. One that the branch has stays, unless the offer `SUPERSEDES` it.

    A correction also restores those that were taken away. A plain import's new row replaces those that a revert left.
    """
    engine, now, unchanged = draft.engine, await draft.so_far(), draft.counts.unchanged
    for start in range(0, len(measured.table), MAX_ROWS):
        claims = measured.claims.take(part := slice(start, start + MAX_ROWS))
        given = rows.arrays(measured.table[part].drop_columns("id"))
        anchors = (await lookup.find(now, await lookup.probe(engine, now, claims), len(claims.keys))).rows
        for key in (name for name in given if not name.endswith(SUPERSEDES)):
            ours = await lookup.find_values(engine, now, IMPORTER, [key], anchors, with_removals=True)
            is_new, is_over = ours[key] == 0, _flags(given[key + SUPERSEDES])
            if policy != "attach":
                is_over[~is_new] |= ~await engine.segments.have_values(ours[key][~is_new])
            elif len(left := np.flatnonzero(~is_new & np.isin(anchors, draft.moves.came))):
                is_over[left] |= await engine.segments.have_values(ours[key][left])
            wanted: dict[Policy, np.ndarray] = {"attach": is_new, "replace": is_over & ~is_new}
            for how, which in wanted.items():
                if len(at := np.flatnonzero(which & _flags(given[key].is_valid()))):
                    sight = moves.sight(draft, anchors[at], np.ones(len(at), bool), np.zeros(len(at), bool))
                    offered = {key: Revisions.first(given[key].take(at))}
                    offer = keys.Offer(IMPORTER, anchors[at], offered, sight=sight)
                    await keys.join(draft, offer, {key: ours[key][at]}, how)
    draft.counts.unchanged = unchanged  # An import counts its rows.


async def stay(engine: Engine, producer: str, key: str, stored: I64) -> Mask:
    """Which of these values of new audio a revert leaves with it, so that a corrected rerun need restore nothing.

    One that replaced another is someone's word, and no measure.
    """
    found = np.zeros(len(stored), bool)
    if producer == IMPORTER and key in _MEASURED:
        async for at, each in value_revisions.read(engine.segments, [key], stored):
            found[at] = each[key].is_first & (stored[at] != 0)
    return found


def _flags(column: pa.Array) -> np.ndarray:
    return np.array(column, bool)
