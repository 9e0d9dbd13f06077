"""Which objects and linked rows are published, by the store's records and log alone. It reads no commit."""

from collections.abc import AsyncIterator

import numpy as np

from hedgerow.collect import deletion, epochs, keys, logparts, mark, sparing
from hedgerow.collect.mark import gone
from hedgerow.collect.sweep import Swept, was_left_out
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.format.claims import I64
from hedgerow.format.published import commit_in, read_op, read_ops
from hedgerow.format.segment import MAX_ROWS, Segment, addresses_of
from hedgerow.storage.objects import Lost, epoch_of
from hedgerow.storage.refs import BULK_KEYS
from hedgerow.util.tasks import map_limited


async def is_garbage(engine: Engine, name: str) -> bool:
    """Whether it was never published, and now cannot be, or was collected. None is while other refs may come back."""
    is_unwanted = await sparing.was_unpublished(engine.refs, name) or await gone(engine, [name])
    return bool(is_unwanted or await was_left_out(engine, name)) and not await deletion.why_kept(engine)


async def published(engine: Engine) -> AsyncIterator[str]:
    """Some come twice. The op records are read first, since one leaves only once the ledgers have what it names."""
    named, written = set[str](), set[int]()
    async for page in keys.pages(engine.refs, records.OP):
        packs, segments = read_ops([entry.value for _, entry in page])
        named |= packs
        written.update(segments)
    swept = (await keys.load(engine.refs, keys.SWEPT, Swept()))[0].epoch
    async for name in mark.upkeep(engine, swept):
        yield name
    async for number, segment in logparts.entries(engine, 1):
        if segment and (
            epoch_of(segment.object) <= swept
            or number in written
            or segment.producer in (records.ARCHIVE_PRODUCER, records.PART_PRODUCER)
        ):
            yield segment.object
    for name in await _stored(engine, {name for name in named if name and epoch_of(name) > swept}):
        yield name
    async for each in epochs.read_ledgers(engine, range(1, swept + 1)):
        for name in await _stored(engine, each.packs()):
            yield name


async def _stored(engine: Engine, packs: set[str]) -> list[str]:
    """Those that are neither inline in the refs, nor were collected."""
    if names := sorted(packs):
        epochs = range(epoch_of(names[0]), epoch_of(names[-1]) + 1)
        packs = packs.difference(await engine.commits.packs.inline(epochs))
    for start in range(0, len(names), BULK_KEYS):
        packs -= await gone(engine, names[start : start + BULK_KEYS])
    return sorted(packs)


# ------------------------------------------------------------------------------------------------------------
# The linked rows of all commits, found from the log and not from the refs.
#
# A row that any commit shows was shown by the one that wrote its segment, which the op record names.

SEGMENTS_AT_ONCE = 256


async def first_linked_rows(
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
                return addresses[:0] if await directory.is_collected(engine, commit) else addresses
        has_lost_its_record = epoch_of(segment.object) <= swept.epoch
        return addresses if has_lost_its_record else np.zeros(0, np.int64)

    found = {n: it for n, it in zip(linked, await map_limited(shown, linked), strict=True) if it is not None}
    return found, number, len(linked) - len(found)
