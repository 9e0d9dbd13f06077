"""The tie between a run and the log from which it was made.

A run has a checkpoint for each segment: the end of its object's name, or 0 if it was left out as collected. A segment's
object is unique, so a log that has it at that number has the same entries before it too. It need not have erased the
same ones, since the store may have been put back to before a collection. So each 0 is tested as well.

A negative checkpoint says that the run lacks the segment's claims, because its object was lost.
"""

from collections.abc import Sequence

import numpy as np

from hedgerow.format.claims import I64
from hedgerow.format.segment import Segment
from hedgerow.index.feed import Log
from hedgerow.util.tasks import map_limited

_STRETCH = 512
"""As many as lie in one object of the log."""
_READS_AT_ONCE = 8
_CLAIMS_IDS = 1 << 60
"""Above the end of the name, in a negative checkpoint."""


def checkpoint(segment: Segment) -> int:
    return int(segment.object[-15:], 16) or 1


def of_lost(segment: Segment) -> int:
    return -(checkpoint(segment) | _CLAIMS_IDS * segment.claims_ids)


def lacking(first: int, checkpoints: I64) -> dict[int, bool]:
    """The lost ones among the segments from `first`, and whether each claims ids."""
    return {
        first + at: -int(checkpoints[at]) > _CLAIMS_IDS for at in np.flatnonzero(checkpoints < 0).tolist()
    }


async def agree(log: Log, first: int, checkpoints: I64) -> bool:
    """Whether what was made from the segments with these checkpoints, from number `first`, is true of this log."""
    last = first + len(checkpoints) - 1

    async def compare(stretch: int) -> bool | None:
        """None if the log has erased all of them."""
        start, stop = max(first, stretch * _STRETCH), min(last + 1, (stretch + 1) * _STRETCH)
        if len(entries := await _read(log, start, stop - start)) < stop - start:
            return False
        noted = checkpoints[start - first : stop - first].tolist()
        verdicts = [
            its in (checkpoint(it), of_lost(it)) for it, its in zip(entries, noted, strict=True) if it
        ]
        return all(verdicts) if verdicts else None

    stretch = last // _STRETCH
    while (verdict := await compare(stretch)) is None and stretch > first // _STRETCH:
        stretch -= 1
    if verdict is False:
        return False
    with_holes = np.unique((first + np.flatnonzero(checkpoints == 0)) // _STRETCH)
    return False not in await map_limited(compare, with_holes[with_holes < stretch].tolist(), _READS_AT_ONCE)


async def _read(log: Log, first: int, count: int) -> Sequence[Segment | None]:
    """Fewer only if the log ends."""
    entries: list[Segment | None] = []
    while len(entries) < count and (more := await log.read(first + len(entries), count - len(entries))):
        entries += more
    return entries[:count]
