"""Moving the records of old blocks of the log out of the refs. Otherwise a busy year would leave 20 million keys."""

from contextlib import suppress

from hedgerow.collect import epochs, keys, replaced, sparing
from hedgerow.engine.core import Engine
from hedgerow.engine.data import segment_log
from hedgerow.format import records, shelves
from hedgerow.format.records import LogPart, decode, encode, log_key
from hedgerow.format.shelves import Shelf
from hedgerow.storage.objects import epoch_of

_SHELVES_A_ROUND = 16


async def shelve(engine: Engine, before: int) -> None:
    """Shelve the blocks that are at least a shelf older than this entry, and those that have changed since."""
    end = (before // shelves.ENTRIES - 1) * shelves.ENTRIES
    with suppress(keys.Overtaken):
        for _ in range(_SHELVES_A_ROUND if end > 0 else 0):
            moved, revision = await keys.load(engine.refs, keys.LOG_MOVED, 0)
            whole = moved * segment_log.BLOCK // shelves.ENTRIES * shelves.ENTRIES
            if not (oldest := await engine.refs.scan(records.LOG, log_key(min(end, whole)), 1)):
                return
            first = shelves.last_in(oldest[0][0]) // shelves.ENTRIES * shelves.ENTRIES
            guards, changes = await _prepare(engine, first)
            await keys.swap(
                engine.refs, guards | {keys.LOG_MOVED: revision}, {keys.LOG_MOVED: encode(moved), **changes}
            )


async def _prepare(engine: Engine, first: int) -> tuple[dict[str, int], dict[str, bytes | None]]:
    """The guards and changes that replace a stretch's keys, and its last shelf, by a new one."""
    found = await engine.refs.scan(log_key(first), log_key(first + shelves.ENTRIES), shelves.ENTRIES)
    parts = {shelves.last_in(key): decode(stored.value, type=LogPart) for key, stored in found}
    if inline := [last for last, part in parts.items() if not isinstance(part.entries, str)]:
        # A backup erased entries there, and has been restored. They must first become blocks again.
        return {}, {keys.LOG_MOVED: encode(inline[0] // segment_log.BLOCK)}
    changes: dict[str, bytes | None] = dict.fromkeys(map(log_key, parts))
    if stored := (await engine.refs.get(key := shelves.key_of(first)))[0]:
        last = decode(stored.value, type=Shelf)
        shelved = last.parts_in(await engine.objects.get(*last.objects))
        if (parts := shelved | parts) == shelved:  # It would get the name that is being retired.
            return {}, changes
        await sparing.spare_replaced(engine, last.objects)
        changes |= {records.RETIRED + last.objects[0]: b"", **await replaced.keeping(engine, last.objects)}
    if len(parts) * segment_log.BLOCK != shelves.ENTRIES:
        raise keys.Overtaken
    data, slot_bytes = shelves.encode_shelf(parts.values())
    name, guards, published = await epochs.store_object(engine, data)
    ages = [epoch_of(str(part.entries)) for part in parts.values()]
    changes[key] = encode(Shelf((name,), len(parts), slot_bytes, min(ages), max(ages)))
    return guards, changes | published
