"""The keys that the importer measures. They land in the commit of their rows, so no kill or revert parts the two."""

import numpy as np
import pyarrow as pa

from hedgerow.api.column_names import IMPORTER, SUPERSEDES
from hedgerow.engine.cells import lookup
from hedgerow.engine.cells.merge_rules import Policy
from hedgerow.engine.cells.value_revisions import Revisions
from hedgerow.engine.operations.intake import Intake
from hedgerow.engine.writing import keys, moves, rows
from hedgerow.engine.writing.draft import Draft
from hedgerow.format.segment import MAX_ROWS


async def join(draft: Draft, measured: Intake, policy: Policy) -> None:
    """A null is no value. One that the branch has stays, unless the offer `SUPERSEDES` it.

    A correction also restores those that were taken away.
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
            wanted: dict[Policy, np.ndarray] = {"attach": is_new, "replace": is_over & ~is_new}
            for how, which in wanted.items():
                if len(at := np.flatnonzero(which & _flags(given[key].is_valid()))):
                    sight = moves.sight(draft, anchors[at], np.ones(len(at), bool), np.zeros(len(at), bool))
                    offered = {key: Revisions.first(given[key].take(at))}
                    offer = keys.Offer(IMPORTER, anchors[at], offered, sight=sight)
                    await keys.join(draft, offer, {key: ours[key][at]}, how)
    draft.counts.unchanged = unchanged  # An import counts its rows.


def _flags(column: pa.Array) -> np.ndarray:
    return np.array(column, bool)
