"""Sweeping closed epochs of whatever they never published.

The mark never looks at the refs, which move. Each commit is published together with an op record, which names its
pack and its segments, and which stays in the ref store until the epochs of those have been swept.
"""

from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from hedgerow.collect import deletion, epochs, keys, logparts, sparing
from hedgerow.collect.names import Names
from hedgerow.engine.core import Engine
from hedgerow.engine.operations import directory
from hedgerow.format import records
from hedgerow.format.published import Ledger, read_ops
from hedgerow.format.records import Root, decode, encode
from hedgerow.storage.objects import Partial, epoch_of, epoch_prefix
from hedgerow.storage.refs import Refs


class Swept(msgspec.Struct, frozen=True, array_like=True):
    epoch: int = 0
    """This epoch, and each before it, has a ledger."""
    log: int = 1
    """The entries before this number are all of those epochs."""


async def _ignore(_: keys.Page) -> None:
    pass


async def sweep(engine: Engine) -> int:
    """Sweep the closed epochs, and return how many objects went."""
    freed = 0
    async for published in record_ledgers(engine):
        freed += await deletion.delete_others(engine, published.epoch, published.names())
    return freed + await delete_retired(engine)


async def record_ledgers(
    engine: Engine, share: Callable[[keys.Page], Awaitable[None]] = _ignore
) -> AsyncIterator[Ledger]:
    """Those of the closed epochs, whose other objects may then be deleted. `share` sees every op record on the way."""
    refs = engine.refs
    swept, revision = await keys.load(refs, keys.SWEPT, Swept())
    closed = range(swept.epoch + 1, (await epochs.oldest_open(refs)).epoch)
    packs, written = await mark_commits(refs, closed.start, share)
    if look := await sparing.Look.if_due(engine):  # It may be overtaken, so `share` comes first.
        await look.spare(await _unpublished(engine, swept, packs, written), closed.start)
    others = Names()
    others.update([name async for name in roots(refs) if epoch_of(name) in closed])
    others.update(await directory.objects(engine, lambda epoch: epoch in closed))
    for prefix in (records.RETIRED, keys.PUBLISHED):
        others.update(name for name in await keys.suffixes(refs, prefix) if epoch_of(name) in closed)
    dead, starts = await _mark_segments(engine, swept.log, closed, written, others)
    if (await keys.load(refs, keys.SWEPT, swept))[1] != revision:
        raise keys.Overtaken  # Op records may have left during the scan, so the mark may be incomplete.
    await logparts.erase_and_count(engine, dead)
    for epoch in closed:
        published = Ledger(epoch, packs.hashes(epoch), others.hashes(epoch))
        guards, changes = await epochs.prepare_ledger(engine, published)
        swept = Swept(epoch, min(start for later, start in starts.items() if later > epoch))
        revision = await keys.swap(
            refs, guards | {keys.SWEPT: revision}, changes | {keys.SWEPT: encode(swept)}
        )
        yield published
    notes = [name for name in await keys.suffixes(refs, keys.PUBLISHED) if epoch_of(name) <= swept.epoch]
    await keys.delete_paced(refs, (keys.PUBLISHED + name for name in notes))


async def was_left_out(engine: Engine, name: str) -> bool:
    """Whether the object's epoch has been swept, and never published it."""
    swept, _ = await keys.load(engine.refs, keys.SWEPT, Swept())
    own = [epoch_of(name)] if 0 < epoch_of(name) <= swept.epoch else []
    return any([name not in published.names() async for published in epochs.read_ledgers(engine, own)])


async def roots(refs: Refs) -> AsyncIterator[str]:
    """The objects that are kept although no commit refers to them."""
    for prefix in records.ROOTS:
        async for page in keys.pages(refs, prefix):
            for _, entry in page:
                for name in decode(entry.value, type=Root).objects:
                    yield name


async def _unpublished(engine: Engine, swept: Swept, packs: Names, written: set[int]) -> list[str]:
    """The objects of the unswept epochs that nothing names yet."""
    stored = await engine.objects.epochs()
    later = [epoch for epoch in stored if epoch > swept.epoch]
    names, is_partial = set[str](), isinstance(stored, Partial)
    for epoch in later:
        names.update(listing := await engine.objects.names(epoch))
        is_partial |= isinstance(listing, Partial)
    names.difference_update(*map(packs.of, later), [name async for name in roots(engine.refs)])
    names.difference_update(await keys.suffixes(engine.refs, keys.PUBLISHED))
    names.difference_update(await directory.objects(engine, lambda epoch: epoch > swept.epoch))
    parts: dict[int, str] = {}
    async for number, segment in logparts.entries(engine, swept.log):
        if segment and segment.producer == records.PART_PRODUCER:
            parts[number] = segment.object
        if segment and number in written:
            names.difference_update([segment.object], (parts[it] for it in segment.parts if it in parts))
    return Partial(names) if is_partial else list(names)


async def mark_commits(
    refs: Refs, first_epoch: int, share: Callable[[keys.Page], Awaitable[None]] = _ignore
) -> tuple[Names, set[int]]:
    """The packs from this epoch on that the op records in the refs name, and all the segments that they do."""
    names: set[str] = set()
    written: set[int] = set()
    async for page in keys.pages_ahead(refs, records.OP):
        named, segments = read_ops([entry.value for _, entry in page])
        names |= named
        written.update(segments)
        await share(page)
    packs = Names()
    first = epoch_prefix(first_epoch)
    packs.update(sorted(name for name in names if name >= first))
    return packs, written


async def _mark_segments(
    engine: Engine, first: int, closed: range, written: set[int], marked: Names
) -> tuple[list[int], dict[int, int]]:
    """Returns the dead entries, and where each epoch first comes up. The log's end counts as the next epoch's."""
    dead: list[int] = []
    starts: dict[int, int] = {}
    number = first - 1
    async for number, segment in logparts.entries(engine, first):
        if segment is None:
            continue
        starts.setdefault(epoch := epoch_of(segment.object), number)
        if epoch not in closed:
            continue
        if number in written or segment.producer in (records.ARCHIVE_PRODUCER, records.PART_PRODUCER):
            marked.add(segment.object)
        else:
            dead.append(number)  # Its object may live on: an append that was repeated makes two entries.
    starts.setdefault(closed.stop, number + 1)
    return dead, starts


async def delete_retired(engine: Engine, before: int = 0) -> int:
    """Delete what was dropped before the oldest open epoch began, which gave its readers time to finish.

    The objects of the epochs `before` this one go without that wait.
    """
    oldest = await epochs.oldest_open(engine.refs)
    retired = await keys.suffixes(engine.refs, records.RETIRED)
    names = [
        name for name, entry in retired.items() if entry.revision < oldest.revision or epoch_of(name) < before
    ]
    freed = await deletion.delete(engine, names)
    await keys.delete_paced(engine.refs, (records.RETIRED + name for name in names))
    return freed
