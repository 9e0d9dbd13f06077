"""The linked rows of all commits, found from the log and not from the refs.

A row that any commit shows was shown by the one that wrote its segment, which the op record names.
"""

from collections.abc import AsyncIterator

import numpy as np

from hedgerow.collect import keys
from hedgerow.collect.sweep import Swept
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import commit_ids
from hedgerow.format import records
from hedgerow.format.claims import I64
from hedgerow.format.published import commit_in, read_op
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.storage.objects import Lost, epoch_of
from hedgerow.util.tasks import map_limited

SEGMENTS_AT_ONCE = 256


async def first_rows(
    engine: Engine, entries: AsyncIterator[tuple[int, Segment | None]]
) -> tuple[dict[int, I64], int, int]:
    """The shown addresses of the first few segments that have links, the last number seen, and how many are lost."""
    swept, _ = await keys.load(engine.refs, keys.SWEPT, Swept())  # Before the entries, which a sweep erases.
    linked, number, rows = dict[int, Segment](), 0, 0
    async for number, segment in entries:
        if segment and segment.has_links:
            linked[number] = segment
            if (rows := rows + segment.size) >= MAX_ROWS or len(linked) == SEGMENTS_AT_ONCE:
                break

    async def shown(number: int) -> I64 | None:
        addresses = addresses_of(number, segment := linked[number])
        try:
            header = await engine.segments.header(segment)
        except Lost:  # No commit can read its rows.
            return None
        (record,) = await engine.read_settled([records.OP + header.op_id])
        if record and number in read_op(record)[1] and (commit := commit_in(record)):
            try:
                return addresses[await (await engine.commits.version(commit)).holds(addresses)]
            except Lost:  # Unless it was collected, a commit that merged it may show any of them.
                return addresses[:0] if await commit_ids.is_collected(engine, commit) else addresses
        has_lost_its_record = epoch_of(segment.object) <= swept.epoch
        return addresses if has_lost_its_record else np.zeros(0, np.int64)

    found = {n: it for n, it in zip(linked, await map_limited(shown, linked), strict=True) if it is not None}
    return found, number, len(linked) - len(found)
