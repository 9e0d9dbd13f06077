"""Which parts a full collection must leave alone, since an upload may still want them."""

import asyncio

from hedgerow.collect import keys
from hedgerow.engine.coordination import lease
from hedgerow.format import records
from hedgerow.format.records import decode
from hedgerow.storage.refs import Refs

_WATCH_SECONDS = 0.5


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
