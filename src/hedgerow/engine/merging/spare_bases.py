"""Both sides of a merge may have computed one value from different inputs. It is fresh if either's inputs stand."""

import numpy as np
import pyarrow as pa

from hedgerow.engine.cells import lookup, staleness, value_revisions
from hedgerow.engine.drafting import patches
from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.drafting.patches import Patch
from hedgerow.engine.rules.merge_rules import Policy
from hedgerow.format.derivations import BASIS
from hedgerow.format.segment import CELL, LINK


async def take_fresh(draft: Draft, policy: Policy) -> None:
    """Store each stale value again with its spare basis, if that is fresh. Do this once all inputs are joined.

    Every basis is a real computation of the value. So this rests on no premise: a race costs one more computation.
    """
    if not draft.spare_bases or draft.conflicts.total or draft.clashes:
        return
    engine, after = draft.engine, await draft.so_far()
    for producer, key, rows, spare in draft.spare_bases:
        at = np.flatnonzero(await after.holds(rows))
        rows, spare = rows[at], spare[at]
        stored = (await lookup.find_values(engine, after, producer, [key], rows))[key]
        at = np.flatnonzero((await staleness.among(engine, after, rows, {key: stored}))[key])
        at = at[~await staleness.of_bases(engine, after, rows[at], spare[at], np.ones(len(at), bool))]
        async for group, found in value_revisions.read(engine.segments, [key], stored[at]):
            each, own = found[key], at[group]
            columns = {
                key: each.values,
                key + LINK: pa.array(each.links_of_copies()),
                key + BASIS: pa.array(spare[own]),
            }
            if policy != "merge":  # As in `keys`, for `reruns`.
                columns[key + CELL] = pa.nulls(len(own), pa.binary())
            await patches.store(draft, producer, [Patch(key, rows[own], columns, False, stored[own])])
