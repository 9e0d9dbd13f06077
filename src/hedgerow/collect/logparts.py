"""The collector's edits of the log: erasing dead entries, and moving whole blocks from the refs into objects.

Parts may overlap, since a block's object is published before the small parts that it replaces are deleted, and
goes only after the pieces in which it returns are there. Readers take the small parts, which may have erased more.
"""

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Container, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby, islice

from hedgerow.collect import epochs, keys, replaced, sparing
from hedgerow.engine.core import Engine
from hedgerow.engine.data.log_pages import encode_block, find_blocks
from hedgerow.engine.data.segment_log import BLOCK
from hedgerow.errors import Unavailable
from hedgerow.format import records, shelves
from hedgerow.format.records import LogPart, decode, encode, log_key
from hedgerow.format.segment import Segment
from hedgerow.storage.refs import BULK_KEYS
from hedgerow.util.tasks import map_limited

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
                        **await replaced.keeping(engine, [part.entries]),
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
                changes.update({records.RETIRED + held: b"", **await replaced.keeping(engine, [held])})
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
