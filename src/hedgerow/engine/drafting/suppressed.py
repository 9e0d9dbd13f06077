"""What a merge counts as suppressed: of the rows and values that it leaves out, those that are news to its target."""

from collections.abc import Sequence

import numpy as np

from hedgerow.engine.drafting.draft import Draft
from hedgerow.engine.rules import rulings
from hedgerow.engine.rules.merge_rules import MERGES, Policy
from hedgerow.engine.rules.rulings import Rulings, Step
from hedgerow.format.claims import I64, POSITION_BITS, Mask, distinct
from hedgerow.format.states import SEEN
from hedgerow.util.tasks import offload


def among(draft: Draft, ruled: Rulings, policy: Policy) -> Mask:
    """A protected branch also tells a merge of what loses there, which may be to a writer with no right to replace."""
    return ruled.suppressed | ruled.outdone & (policy in MERGES and draft.is_protected)


async def news(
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
