"""Whether a store still has every operation that its backup holds.

Only the op records can tell. A store that has gone back in time reaches the backup's epoch, log and stamps again.
"""

from collections.abc import AsyncIterator, Iterable

from hedgerow.backup import contents
from hedgerow.backup.contents import Readable
from hedgerow.backup.cut import Cut
from hedgerow.format import records
from hedgerow.format.records import LogPart, decode
from hedgerow.format.segment import Segment


async def lost_since(base: Cut, cut: Cut, objects: Readable, prefix: str = records.OP) -> list[str]:
    """The settled keys, less their prefix, for which `base` has a record, and `cut` has none or another.

    `objects` has those of both.
    """
    theirs = {it.object: it async for it in _archive(objects, _parts(base.changed_from(cut, records.LOG)))}
    beside = [part for part in _parts(cut.changed_from(base, records.LOG)) if part.first <= base.log_end]
    async for shared in _archive(objects, beside):
        theirs.pop(shared.object, None)
    owed = set(_under(prefix, base.values.items()))
    for segment in theirs.values():
        owed.update(_under(prefix, await contents.archived(objects, segment)))
    owed.difference_update(cut.under(prefix))
    # A record that has left the ref store was archived at about the time of `base`.
    nearest = sorted(_parts(cut.under(records.LOG)), key=lambda part: abs(part.first - base.log_end))
    archive = _archive(objects, nearest)
    while owed and (next_nearest := await anext(archive, None)):
        owed.difference_update(await contents.archived(objects, next_nearest))
    return sorted({key.removeprefix(prefix) for key, _ in owed})


def _under(prefix: str, settled: Iterable[tuple[str, bytes]]) -> Iterable[tuple[str, bytes]]:
    """An op id that starts with a tab only keeps a pack, for an operation that may never have landed."""
    return (it for it in settled if it[0].startswith(prefix) and not it[0].startswith(prefix + "\t"))


def _parts(stored: Iterable[tuple[str, bytes]]) -> list[LogPart]:
    return [decode(value, type=LogPart) for _, value in stored]


async def _archive(objects: Readable, parts: list[LogPart]) -> AsyncIterator[Segment]:
    for part in parts:
        for _, segment in await contents.entries(objects, part):
            if segment and segment.producer == records.ARCHIVE_PRODUCER:
                yield segment
