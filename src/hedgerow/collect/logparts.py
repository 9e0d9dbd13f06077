"""The collector's work on the log: erasing dead entries, moving old blocks out of the refs, and summing its bytes."""

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby, islice

from msgspec.structs import replace

from hedgerow.collect import epochs, keys, retention, sparing
from hedgerow.engine.core import Engine
from hedgerow.engine.data import segment_log
from hedgerow.engine.data.segment_log import BLOCK, encode_block, find_blocks
from hedgerow.errors import Unavailable
from hedgerow.format import records, shelves
from hedgerow.format.records import LogPart, decode, encode, log_key
from hedgerow.format.segment import Segment
from hedgerow.format.shelves import Shelf
from hedgerow.format.usage import KEY, Usage
from hedgerow.storage.objects import epoch_of
from hedgerow.storage.refs import BULK_KEYS
from hedgerow.util.tasks import map_limited

# ------------------------------------------------------------------------------------------------------------
# The collector's edits of the log: erasing dead entries, and moving whole blocks from the refs into objects.
#
# Parts may overlap, since a block's object is published before the small parts that it replaces are deleted, and
# goes only after the pieces in which it returns are there. Readers take the small parts, which may have erased more.

_PARTS_AT_ONCE = 256
_BLOCKS_AT_ONCE = 32
_READ_ENTRIES = 4 * BLOCK
_READS_AT_ONCE = 4
_EDIT_BYTES = 2 << 20
_RETURNED_BYTES = 64 << 20
"""The most that one `erase` moves back into the refs."""


async def entries(engine: Engine, first: int, last: int = 0) -> AsyncIterator[tuple[int, Segment | None]]:
    """The log from number `first` to `last`, or else as far as it reached at the start."""
    last = last or (await keys.load(engine.refs, records.LOG_END, 0))[0]
    starts = range(first - first % _READ_ENTRIES, last + 1, _READ_ENTRIES)
    spans = (range(max(first, start), min(start + _READ_ENTRIES, last + 1)) for start in starts)
    while some := list(islice(spans, _READS_AT_ONCE)):
        for found in await map_limited(partial(_read, engine), some):
            for each in found:
                yield each


async def chosen(engine: Engine, numbers: Iterable[int]) -> AsyncIterator[tuple[int, Segment | None]]:
    """These entries in order, past the cache, which may have some that are erased."""
    wanted = set(numbers)
    blocks = (list(its) for _, its in groupby(sorted(wanted), lambda number: number // BLOCK))
    while some := [range(its[0], its[-1] + 1) for its in islice(blocks, keys.LANES)]:
        for found in await map_limited(partial(_read, engine, only=wanted), some):
            for each in found:
                if each[0] in wanted:
                    yield each


async def _read(
    engine: Engine, numbers: range, only: Container[int] | None = None
) -> Iterable[tuple[int, Segment | None]]:
    found: list[Segment | None] = []
    while len(found) < len(numbers):
        if not (more := await engine.log.read(numbers[len(found)], len(numbers) - len(found), only)):
            raise Unavailable(f"the log ends before segment {numbers[len(found)]}")
        found += more
    return zip(numbers, found, strict=False)


async def objects(engine: Engine, is_wanted: Callable[[range], bool] = lambda _: True) -> list[str]:
    """The objects that hold blocks of the log. It leaves out a shelf's if their epochs are not wanted."""
    found, resident = list[str](), set[int]()
    async for page in keys.pages(engine.refs, records.LOG):
        resident.update(shelves.last_in(key) for key, _ in page)
        found += (it for _, each in page if isinstance(it := decode(each.value, type=LogPart).entries, str))
    async for page in keys.pages(engine.refs, shelves.SHELF):  # Second, since keys move this way.
        for shelf in (decode(stored.value, type=shelves.Shelf) for _, stored in page):
            if is_wanted(range(shelf.oldest, shelf.newest + 1)):
                parts = shelf.parts_in(await engine.objects.get(*shelf.objects))
                found += (str(part.entries) for last, part in parts.items() if last not in resident)
    return found


async def erase(engine: Engine, dead: Sequence[int]) -> None:
    """Set these ascending entries to None in every part that has them. Only then may their objects go.

    There may be no room for a new block until they have. It then goes back into the refs, to be moved out again.
    """
    if not dead:
        return
    start, end = log_key(dead[0]), log_key(dead[-1] + 2 * BLOCK)
    lasts, returned_bytes = sorted({(number // BLOCK + 1) * BLOCK - 1 for number in dead}), 0
    while True:
        moved, revision = await keys.load(engine.refs, keys.LOG_MOVED, 0)
        if not (page := await _parts(engine, start, end, lasts)):
            return
        guards = {keys.LOG_MOVED: revision}
        changes: dict[str, bytes | None] = {}
        for key, part in page:
            numbers = dead[bisect_left(dead, part.first) : bisect_left(dead, shelves.last_in(key) + 1)]
            if numbers and isinstance(part.entries, str):
                numbers = [*numbers, *await _erased_in_small_parts(engine, part.first, key)]
            if numbers and (listed := await _without(engine, part, numbers)):
                changes[key] = inline = encode(LogPart(part.first, listed))
                if isinstance(part.entries, str):
                    await sparing.spare_replaced(engine, [part.entries])
                    changes |= {
                        records.RETIRED + part.entries: b"",
                        **await retention.keeping_replaced(engine, [part.entries]),
                    }
                    may_return = len(inline) <= _RETURNED_BYTES - returned_bytes
                    if not (may_return and returned_bytes):
                        with suppress(*[Unavailable] if may_return else []):
                            fence, edits = await _store_block(engine, part.first, listed)
                            guards, changes = guards | fence, changes | edits
                    if changes[key] == inline:
                        returned_bytes += len(inline)
                        moved = min(moved, part.first // BLOCK)
                        *leading, (_, changes[key]) = _pieces(part.first, listed)
                        guards[keys.LOG_MOVED] = await _return(engine, leading, moved, guards[keys.LOG_MOVED])
                size_bytes = sum(len(value or b"") for value in changes.values())
                if len(changes) >= BULK_KEYS or size_bytes > _EDIT_BYTES:
                    break
        if not changes or await engine.refs.commit(guards, changes | {keys.LOG_MOVED: encode(moved)}):
            start = key + "\0"


async def move_out(engine: Engine, before: int) -> None:
    """Move each block that ends before this number into an object."""
    with suppress(keys.Overtaken):
        while True:
            index, revision = await keys.load(engine.refs, keys.LOG_MOVED, 0)
            if not (blocks := range(index, before // BLOCK)[:_BLOCKS_AT_ONCE]):
                return
            await _move_blocks(engine, blocks, revision)


async def _parts(engine: Engine, start: str, end: str, lasts: list[int]) -> list[tuple[str, LogPart]]:
    """The next parts between these keys: those in the refs, and the shelved blocks that end at any of `lasts`."""
    page = await engine.refs.scan(start, end, _PARTS_AT_ONCE)
    parts = {key: decode(stored.value, type=LogPart) for key, stored in page}
    at = bisect_left(lasts, start, key=log_key)
    if unseen := [last for last in lasts[at : at + _PARTS_AT_ONCE] if log_key(last) not in parts]:
        found = await find_blocks(engine.refs, engine.objects, unseen)
        parts |= {log_key(last): part for last, part in found.items()}
    return sorted(parts.items())[:_PARTS_AT_ONCE]


async def _without(engine: Engine, part: LogPart, numbers: Sequence[int]) -> list[Segment | None]:
    """The part's entries with these erased, or none if they already are."""
    held = part.entries
    listed = (
        decode(await engine.objects.get(held), type=list[Segment | None]) if isinstance(held, str) else held
    )
    if not any(listed[number - part.first] for number in numbers):
        return []
    for number in numbers:
        listed[number - part.first] = None
    return listed


async def _erased_in_small_parts(engine: Engine, first: int, key: str) -> list[int]:
    """The entries that are None in the parts which overlap the block's object under this key."""
    parts = (decode(it.value, type=LogPart) for _, it in await engine.refs.scan(log_key(first), key, BLOCK))
    numbered = (each for part in parts for each in enumerate(part.entries, part.first))
    return [number for number, entry in numbered if entry is None and number >= first]


def _pieces(first: int, listed: list[Segment | None]) -> Iterator[tuple[str, bytes]]:
    """These entries as parts of the log, in order, of which each suits one transaction."""
    if len(part := encode(LogPart(first, listed))) <= _EDIT_BYTES or len(listed) == 1:
        yield log_key(first + len(listed) - 1), part
    else:
        half = len(listed) // 2
        yield from _pieces(first, listed[:half])
        yield from _pieces(first + half, listed[half:])


async def _return(engine: Engine, leading: list[tuple[str, bytes]], moved: int, revision: int) -> int:
    """Put the start of a block in the refs, while its object has the rest. The guard is stale if another edits."""
    with suppress(keys.Overtaken):
        for key, part in leading:
            changes = {key: part, keys.LOG_MOVED: encode(moved)}
            revision = await keys.swap(engine.refs, {keys.LOG_MOVED: revision}, changes)
    return revision


async def _store_block(
    engine: Engine, first: int, listed: list[Segment | None]
) -> tuple[dict[str, int], dict[str, bytes | None]]:
    data, pages = encode_block(listed)
    name, guards, changes = await epochs.store_object(engine, data)
    return guards, changes | {log_key(first + len(listed) - 1): encode(LogPart(first, name, pages))}


async def _move_blocks(engine: Engine, blocks: range, revision: int) -> None:
    guards: dict[str, int] = {}
    changes: dict[str, bytes | None] = {}
    small: list[str] = []

    async def store(index: int) -> None:
        first, last = max(1, index * BLOCK), (index + 1) * BLOCK - 1
        parts = dict(await engine.refs.scan(log_key(first), log_key(last + 1), BLOCK))
        final = parts.pop(log_key(last), None)
        small.extend(parts)
        listed: list[Segment | None] = []
        block = decode(final.value, type=LogPart) if final else None
        block = block or (await find_blocks(engine.refs, engine.objects, [last])).get(last)
        if block is None or not isinstance(held := block.entries, str):
            while first + len(listed) <= last:
                listed += await engine.log.read(first + len(listed), len(parts) + 1)
        elif parts:
            erased = await _erased_in_small_parts(engine, first, log_key(last))
            if listed := await _without(engine, block, erased):
                await sparing.spare_replaced(engine, [held])
                changes.update(
                    {records.RETIRED + held: b"", **await retention.keeping_replaced(engine, [held])}
                )
        if listed:
            fence, published = await _store_block(engine, first, listed[: last + 1 - first])
            guards.update(fence)
            changes.update(published)

    await map_limited(store, blocks)
    if changes:
        changes[keys.LOG_MOVED] = encode(blocks.start)
        revision = await keys.swap(engine.refs, guards | {keys.LOG_MOVED: revision}, changes)
    # From the last, so that a reader never meets a gap before a part. An `erase` under way must read them again.
    small.sort()
    while True:
        batch, small = small[-BULK_KEYS:], small[:-BULK_KEYS]
        changes = {**dict.fromkeys(batch), keys.LOG_MOVED: encode(blocks.start if small else blocks.stop)}
        revision = await keys.swap(engine.refs, {keys.LOG_MOVED: revision}, changes)
        if not small:
            return


# ------------------------------------------------------------------------------------------------------------
# Moving the records of old blocks of the log out of the refs. Otherwise a busy year would leave 20 million keys.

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
        changes |= {
            records.RETIRED + last.objects[0]: b"",
            **await retention.keeping_replaced(engine, last.objects),
        }
    if len(parts) * segment_log.BLOCK != shelves.ENTRIES:
        raise keys.Overtaken
    data, slot_bytes = shelves.encode_shelf(parts.values())
    name, guards, published = await epochs.store_object(engine, data)
    ages = [epoch_of(str(part.entries)) for part in parts.values()]
    changes[key] = encode(Shelf((name,), len(parts), slot_bytes, min(ages), max(ages)))
    return guards, changes | published


# ------------------------------------------------------------------------------------------------------------
# Keeping the sums of `format.usage` as the log grows and is erased. No write waits for this.

_COUNTED_AT_ONCE = 1 << 15
_ERASED_AT_ONCE = 1 << 14


async def count_usage(engine: Engine) -> Usage:
    """Add the segments that were in the log at the start. A store that takes no writes keeps the sums to itself."""
    end, _ = await keys.load(engine.refs, records.LOG_END, 0)
    usage, revision = await keys.load(engine.refs, KEY, Usage())
    while usage.upto < end:
        last, leaving = min(end, usage.upto + _COUNTED_AT_ONCE), set(usage.leaving)
        new = entries(engine, usage.upto + 1, last)
        usage = replace(
            usage.plus([it async for number, it in new if it and number not in leaving]), upto=last
        )
        if engine.role:
            continue
        if not (revision := await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}) or 0):
            usage, revision = await keys.load(engine.refs, KEY, Usage())
    return usage


async def erase_and_count(engine: Engine, dead: Sequence[int]) -> None:
    """Take these ascending entries off the sums, and then out of the log."""
    for start in range(0, len(dead), _ERASED_AT_ONCE):
        some = dead[start : start + _ERASED_AT_ONCE]
        while not await _take_off(engine, some):
            pass
        await erase(engine, some)
        await _forget(engine, set(some))


async def _take_off(engine: Engine, dead: Sequence[int]) -> bool:
    """False if another erasure came between, which may have taken the same entries off."""
    began, _ = await keys.load(engine.refs, KEY, Usage())
    found = {number: it async for number, it in chosen(engine, set(dead) - set(began.leaving)) if it}
    while found:
        usage, revision = await keys.load(engine.refs, KEY, Usage())
        if usage.erasures != began.erasures:
            return False
        usage = usage.plus((it for number, it in found.items() if number <= usage.upto), -1)
        usage = replace(usage, leaving=(*usage.leaving, *found), erasures=usage.erasures + 1)
        if await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}):
            break
    return True


async def _forget(engine: Engine, erased: set[int]) -> None:
    """Those too that another has erased, and did not live to forget."""
    while True:
        usage, revision = await keys.load(engine.refs, KEY, Usage())
        erased |= {number async for number, it in chosen(engine, set(usage.leaving) - erased) if not it}
        if erased.isdisjoint(usage.leaving):
            return
        leaving = tuple(number for number in usage.leaving if number not in erased)
        usage = replace(usage, leaving=leaving, erasures=usage.erasures + 1)
        if await engine.refs.commit({KEY: revision}, {KEY: encode(usage)}):
            return
