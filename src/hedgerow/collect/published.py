"""Which objects are published, and which are garbage, by the store's records alone. It reads no commit."""

from collections.abc import AsyncIterator

from hedgerow.collect import deletion, keys, ledger, logparts, mark, sparing
from hedgerow.collect.links import gone
from hedgerow.collect.sweep import Swept, was_left_out
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.published import read_ops
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import BULK_KEYS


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
    async for each in ledger.read(engine, range(1, swept + 1)):
        for name in await _stored(engine, each.packs()):
            yield name


async def _stored(engine: Engine, packs: set[str]) -> list[str]:
    """Those that neither ride in the refs, nor were collected."""
    if names := sorted(packs):
        epochs = range(epoch_of(names[0]), epoch_of(names[-1]) + 1)
        packs = packs.difference(await engine.commits.packs.riding(epochs))
    for start in range(0, len(names), BULK_KEYS):
        packs -= await gone(engine, names[start : start + BULK_KEYS])
    return sorted(packs)
