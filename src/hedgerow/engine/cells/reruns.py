"""Whether a merge must record that equal work was done again later, or can just leave the rerun out.

The later time changes a ruling only against a removal that was made between the two, on any branch. It is none that the
version has seen, or the two revisions would differ. Each answer may be a needless yes, which costs a stored revision.
"""

import numpy as np

from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, Mask, Matches
from hedgerow.format.records import ROW_PRODUCER
from hedgerow.format.states import SEEN

_MOST_SCANNED = 2048
"""Up to this many entries of the log are quicker to go through than to ask the index about."""


async def of_rows_matter(
    engine: Engine, version: Version, matches: Matches, asked: Mask, earlier: I64, later: I64
) -> Mask:
    """For the `asked` among the ids that met these matches, given the places in the log of both writes."""
    found = np.zeros(len(asked), bool)
    if len(removals := await _removals(engine, version, ROW_PRODUCER, lookup.met(matches), earlier, later)):
        found[:] = len(matches.unlisted) > 0
        matches = matches.spread()
        found[matches.queries[np.isin(matches.numbers(), removals)]] = True
    return found[asked]


async def of_values_matter(
    engine: Engine, version: Version, producer: str, rows: I64, earlier: I64, later: I64
) -> Mask:
    low, high = int(earlier.min()), int(later.max())
    if high - low <= _MOST_SCANNED:
        numbers = np.arange(low, high)
    else:
        numbers = await lookup.segments_of_values(engine, producer, rows, high)
    removals = await _removals(engine, version, producer, numbers, earlier, later)
    found: Mask = removals.searchsorted(earlier) < removals.searchsorted(later)
    return found


async def _removals(
    engine: Engine, version: Version, producer: str, numbers: I64, earlier: I64, later: I64
) -> I64:
    """Those of these segments that may have removals which the version lacks, in order."""
    numbers = numbers[(earlier.min() < numbers) & (numbers < later.max())]
    entries = await engine.log.get(numbers[await version.states(numbers) & SEEN == 0].tolist())
    are_of_rows = producer == ROW_PRODUCER  # Format 2 did not mark those.
    found = [
        n for n, each in entries.items() if each.producer == producer and (are_of_rows or each.may_remove)
    ]
    return np.array(sorted(found), np.int64)
