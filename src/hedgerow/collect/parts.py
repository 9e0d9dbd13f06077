"""Which parts a full collection may condemn: those that no marked row names, unless an upload may still want them."""

import asyncio

from hedgerow.collect import keys, logparts
from hedgerow.collect.mark import Mark
from hedgerow.engine.coordination import lease
from hedgerow.engine.core import Engine
from hedgerow.format import records
from hedgerow.format.records import decode
from hedgerow.storage.refs import Refs

_WATCH_SECONDS = 0.5


async def unnamed(engine: Engine, mark: Mark) -> set[str]:
    """Mark the parts that marked segments name, and return the objects of the others. A part precedes its rows."""
    found: dict[int, str] = {}
    names: set[str] = set()
    async for number, segment in logparts.entries(engine, 1):
        if segment is None:
            continue
        if segment.producer == records.PART_PRODUCER and not mark.wrote(number):
            if segment.object not in names:  # An append that was repeated makes two entries.
                found[number] = segment.object
                names.add(segment.object)
        elif mark.wrote(number):
            for part in segment.parts:
                mark.add(part)
                names.discard(found.pop(part, ""))
    return names


async def oldest_upload(refs: Refs, before: int) -> int:
    """The epoch in which the oldest upload that still moves began, if it is before this one. Others lose their leases.

    No promise rests on it: a write finds out if its parts were taken, and its client sends them again.
    """
    silent = await keys.suffixes(refs, records.UPLOAD)
    for _ in range(int(lease.LAPSE_SECONDS / _WATCH_SECONDS)):
        if not silent:
            break
        await asyncio.sleep(_WATCH_SECONDS)
        now = await keys.suffixes(refs, records.UPLOAD)
        before = min(
            [before, *(decode(e.value, type=int) for name, e in silent.items() if now.get(name) != e)]
        )
        silent = {name: entry for name, entry in silent.items() if now.get(name) == entry}
    await keys.delete_paced(refs, (records.UPLOAD + name for name in silent))
    return before
