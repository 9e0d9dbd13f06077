"""Whether a merge must record that equal work was done again later, or can just leave the rerun out.

The later time changes a ruling only against a removal that was made between the two, on any branch. It is none that the
version has seen, or the two revisions would differ. Each answer may be a needless yes, which costs a stored revision.
A removal's segment may precede its time by any amount, so one that precedes both writes counts too.
"""

import numpy as np

from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, POSITION_BITS, Mask, Matches, distinct
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.states import SEEN

_MOST_SCANNED = 2048
"""Up to this many entries of the log are quicker to go through than to ask the index about."""
_SEGMENTS_A_SCAN, _MOST_SCANS = 32, 64
"""The index must be asked by the rows' ids. Reading those from this many segments costs as much as one more scan."""
_ENTRIES_A_STEP = 4096


async def of_rows_matter(engine: Engine, version: Version, matches: Matches, ours: I64, theirs: I64) -> Mask:
    """For the ids that met these matches, given the addresses of both rows. Either is 0 for an id that is not meant."""
    found = np.zeros(len(ours), bool)
    if len(removals := await _removals(engine, version, ROW_PRODUCER, lookup.met(matches))):
        found[:] = len(matches.unlisted) + len(matches.lacking) > 0
        matches = matches.spread()
        found[matches.queries[np.isin(matches.numbers(), removals)]] = True
        found &= (ours != 0) & (theirs != 0)
        earlier, later = [await engine.times.of(side[found] >> POSITION_BITS) for side in (ours, theirs)]
        found[found] = np.maximum(earlier, removals[0]) < later
    return found


async def of_values_matter(
    engine: Engine, version: Version, producer: str, rows: I64, earlier: I64, later: I64
) -> Mask:
    """For these rows, given the times of both writes."""
    low, high = int(earlier.min()), int(later.max())
    scans = min(1 + len(distinct(rows >> POSITION_BITS)) // _SEGMENTS_A_SCAN, _MOST_SCANS)
    if high - low <= scans * _MOST_SCANNED and not await _may_any_remove(engine, range(low + 1, high)):
        return np.zeros(len(rows), bool)
    numbers = await lookup.segments_of_values(engine, version, producer, rows, high)
    found: Mask = (await _removals(engine, version, producer, numbers)).min(initial=high) < later
    return found


async def _may_any_remove(engine: Engine, numbers: range) -> bool:
    """An operation that removes values ends with a segment that may remove, though perhaps of another producer."""
    for start in range(0, len(numbers), _ENTRIES_A_STEP):
        entries = await engine.log.get(numbers[start : start + _ENTRIES_A_STEP])
        if any(each.may_remove for each in entries.values()):
            return True
    return False


async def _removals(engine: Engine, version: Version, producer: str, numbers: I64) -> I64:
    """Those of these segments that may have removals which the version lacks, in order."""
    entries = await engine.log.get(numbers[await version.states(numbers) & SEEN == 0].tolist())
    are_of_rows = producer == ROW_PRODUCER  # Format 2 did not mark those.
    found = [
        n for n, each in entries.items() if each.producer == producer and (are_of_rows or each.may_remove)
    ]
    return np.array(sorted(found), np.int64)
