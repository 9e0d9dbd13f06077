"""How many clips a backup lacks because only their sources have them."""

import logging
from typing import cast

from hedgerow.api.limits import ABSORBED
from hedgerow.backup import log
from hedgerow.backup.cut import Cut
from hedgerow.backup.log import Readable
from hedgerow.backup.protocol import CountUnread, Exchange
from hedgerow.collect.linked import SEGMENTS_AT_ONCE
from hedgerow.engine.sorted_tables import SortedTables
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.published import read_ops
from hedgerow.format.records import Ref, decode
from hedgerow.storage.objects import Objects, epoch_of

logger = logging.getLogger(__name__)


async def count(source: Exchange, objects: Readable, cut: Cut) -> int:
    """`objects` has all of the cut's. If the store has collected or lost a segment since, all its rows count."""
    if not any(cut.under(records.PLACE)):
        return 0
    clips, absorbed = await _sizes(objects, cut), await absorbed_head(objects, cut)
    left = sorted(clips)
    try:
        while left:
            counts, _ = await source(CountUnread(left[:SEGMENTS_AT_ONCE], absorbed), None)
            clips.update((number, it) for number, it in zip(left, counts, strict=False) if it is not None)
            del left[: len(counts)]
    except Unavailable as error:  # Of a store that has lost rows, all else is still backed up.
        logger.warning("the backup may lack fewer linked clips than it says: %s", error)
    return sum(clips.values())


async def _sizes(objects: Readable, cut: Cut) -> dict[int, int]:
    """The rows of each published segment that has links, by its number."""
    written, swept = set(read_ops([value for _, value in cut.under(records.OP)])[1]), cut.swept().epoch
    sizes, met = dict[int, int](), 0
    async for part in log.parts(objects, cut):
        for number, segment in await log.entries(objects, part):
            if number > met:  # Where parts overlap, the first decides.
                met = number
                if segment and segment.has_links and (number in written or epoch_of(segment.object) <= swept):
                    sizes[number] = segment.size
    return sizes


async def absorbed_head(objects: Readable, cut: Cut) -> str:
    key = records.REF + ABSORBED
    value = cut.values.get(key) or await SortedTables(cast(Objects, objects)).get(cut.epoch.parked, key)
    return decode(value, type=Ref).head if value else ""
