"""Whether a merge must record that equal work was done again later, or can just leave the rerun out.

The later time changes a ruling only against a removal that was made between the two, on any branch. It is none that the
version has seen, or the two revisions would differ. Each answer may be a needless yes, which costs a stored revision.
"""

import numpy as np

from hedgerow.engine.cells import lookup
from hedgerow.engine.core import Engine
from hedgerow.engine.graph.version import Version
from hedgerow.format.claims import I64, POSITION_BITS, Mask, Matches, claim_addresses, claim_ids, distinct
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
    """Another branch may keep a row's values at another address of its id."""
    low, high = int(earlier.min()), int(later.max())
    if high - low <= _MOST_SCANNED:
        numbers = np.arange(low, high)
    else:
        ids = claim_ids(engine.store.secret, await lookup.ids_at(engine, rows))
        addresses = distinct((await engine.index.probe(ids, high)).spread().addresses)
        claims = claim_addresses(producer, addresses[addresses >> POSITION_BITS < high])
        numbers = lookup.met(await engine.index.probe(claims, high))
    removals = await _removals(engine, version, producer, numbers, earlier, later)
    found: Mask = removals.searchsorted(earlier) < removals.searchsorted(later)
    return found


async def _removals(
    engine: Engine, version: Version, producer: str, numbers: I64, earlier: I64, later: I64
) -> I64:
    """Those of these segments that may have removals which the version lacks, in order."""
    numbers = numbers[(earlier.min() < numbers) & (numbers < later.max())]
    entries = await engine.log.get(numbers[await version.states(numbers) & SEEN == 0].tolist())
    found = [number for number, entry in entries.items() if entry.may_remove and entry.producer == producer]
    return np.array(sorted(found), np.int64)
