"""Whether a store still has every operation that its backup holds.

Only the op records can tell. A store that has gone back in time reaches the backup's epoch, log and stamps again.
"""

from collections.abc import AsyncIterator, Iterable

from hedgerow.backup import contents, log
from hedgerow.backup.cut import Cut
from hedgerow.backup.log import Readable
from hedgerow.format import records
from hedgerow.format.records import LogPart
from hedgerow.format.segment import Segment


async def lost_since(base: Cut, cut: Cut, objects: Readable, prefix: str = records.OP) -> list[str]:
    """The settled keys, less their prefix, for which `base` has a record, and `cut` has none or another.

    `objects` has those of both.
    """
    theirs = {it.object: it async for it in _archive(objects, log.parts(objects, base, cut))}
    beside = (part async for part in log.parts(objects, cut, base) if part.first <= base.log_end)
    async for shared in _archive(objects, beside):
        theirs.pop(shared.object, None)
    owed = set(_under(prefix, base.values.items()))
    for segment in theirs.values():
        owed.update(_under(prefix, await contents.archived(objects, segment)))
    owed.difference_update(cut.under(prefix))
    # A record that has left the ref store was archived at about the time of `base`.
    archive = _archive(objects, log.nearest(objects, cut, base.log_end))
    while owed and (next_nearest := await anext(archive, None)):
        owed.difference_update(await contents.archived(objects, next_nearest))
    return sorted({key.removeprefix(prefix) for key, _ in owed})


def _under(prefix: str, settled: Iterable[tuple[str, bytes]]) -> Iterable[tuple[str, bytes]]:
    """An op id that starts with a tab only keeps a pack, for an operation that may never have landed."""
    return (it for it in settled if it[0].startswith(prefix) and not it[0].startswith(prefix + "\t"))


async def _archive(objects: Readable, parts: AsyncIterator[LogPart]) -> AsyncIterator[Segment]:
    async for part in parts:
        for _, segment in await log.entries(objects, part):
            if segment and segment.producer == records.ARCHIVE_PRODUCER:
                yield segment
