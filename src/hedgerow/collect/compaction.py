"""Compacting the small segments of rows that have been swept, a stretch of the log at a time.

A copy must not keep rows that are collected. So none is published during a full collection, and that drops each
copy which has any.
"""

import asyncio
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from typing import cast

import numpy as np

from hedgerow.collect import epochs, keys, logparts
from hedgerow.collect.sweep import Swept
from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.data.rowset import Runs
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import Unavailable
from hedgerow.format import bundle, records, segment
from hedgerow.format.bundle import MEMBER, Copies, Copy
from hedgerow.format.claims import POSITION_BITS
from hedgerow.format.records import decode, encode
from hedgerow.format.segment import Segment, decode_type
from hedgerow.storage.gathering import Prefetched
from hedgerow.storage.objects import Lost, Objects
from hedgerow.storage.reserve import Filling

LEAST_MEMBERS = 64
LEAST_NEW = 256
"""The log's last stretch is compacted again once it has this many more entries."""
REST_RATIO = 4
"""It leaves most of its process's time to the rounds."""
_SEGMENTS_A_READ = 256
_CACHE_BYTES = 64 << 20


async def compact(engine: Engine) -> None:
    clock = asyncio.get_running_loop().time
    with suppress(keys.Overtaken):
        while True:
            began = clock()
            if not await _compact_next(engine):
                return
            await asyncio.sleep(REST_RATIO * (clock() - began))


async def drop_rows(engine: Engine, numbers: Collection[int]) -> None:
    """Drop the copies that have any of these segments. A full collection calls it before it erases them."""
    stretches, doomed = {number // bundle.STRETCH for number in numbers}, set[str]()
    wanted = sorted(set(map(bundle.compacted_key, stretches)))
    for key in wanted:
        for copy in (await keys.load(engine.refs, key, Copies()))[0].copies:
            if copy.stretch in stretches and await _may_have(engine, copy, numbers):
                doomed.add(copy.segment.object)
    await _drop(engine, wanted if doomed else (), doomed.__contains__)


async def drop_objects(engine: Engine, is_lost: Callable[[str], bool]) -> None:
    found = await keys.suffixes(engine.refs, bundle.PREFIX)
    await _drop(engine, [bundle.PREFIX + rest for rest in found], is_lost)


async def objects(engine: Engine) -> list[str]:
    found = await keys.suffixes(engine.refs, bundle.PREFIX)
    return [name for entry in found.values() for name in decode(entry.value, type=Copies).objects]


async def _may_have(engine: Engine, copy: Copy, numbers: Collection[int]) -> bool:
    with suppress(Lost):
        members = np.frombuffer(await engine.objects.get(copy.segment.object, copy.members_span()), MEMBER)
        return any(number in numbers for number in members["number"].tolist())
    return True


async def _drop(engine: Engine, among: Iterable[str], is_doomed: Callable[[str], bool]) -> None:
    """With all the others of their stretches, which are then compacted again."""
    for key in among:
        while True:
            upto, revision = await keys.load(engine.refs, keys.COMPACTED, 0)
            listed, _ = await keys.load(engine.refs, key, Copies())
            if not (stretches := {it.stretch for it in listed.copies if is_doomed(it.segment.object)}):
                break
            changes = _replacing(key, listed, stretches, [], min(upto, min(stretches) * bundle.STRETCH))
            await engine.refs.commit({keys.COMPACTED: revision}, changes)


def _replacing(
    key: str, listed: Copies, stretches: Collection[int], new: Sequence[Copy], upto: int
) -> dict[str, bytes | None]:
    copies = *(it for it in listed.copies if it.stretch not in stretches), *new
    value = encode(Copies(tuple(it.segment.object for it in copies), copies)) if copies else None
    retired = {records.RETIRED + it.segment.object: b"" for it in listed.copies if it.stretch in stretches}
    return {**retired, key: value, keys.COMPACTED: encode(upto)}


async def _compact_next(engine: Engine) -> bool:
    """Returns whether anything was due."""
    refs = engine.refs
    cursor, running, report = await refs.get(keys.COMPACTED, keys.FULL, keys.FULL_REPORT)
    guards = {keys.FULL: 0, keys.FULL_REPORT: report.revision if report else 0}
    guards[keys.COMPACTED], done = (cursor.revision, decode(cursor.value, type=int)) if cursor else (0, 0)
    stretch, swept = done // bundle.STRETCH, (await keys.load(refs, keys.SWEPT, Swept()))[0].log
    first, end = stretch * bundle.STRETCH, (stretch + 1) * bundle.STRETCH
    if running or swept < min(end, done + LEAST_NEW):
        return False
    listed, _ = await keys.load(refs, key := bundle.compacted_key(stretch), Copies())
    if (upto := max((it.upto for it in listed.copies if it.stretch == stretch), default=0)) > done:
        await keys.swap(refs, guards, {keys.COMPACTED: encode(upto)})
        return True
    entries = logparts.entries(engine, max(first, 1), (upto := min(end, swept)) - 1)
    small = {number: it async for number, it in entries if it and bundle.is_small(it)}
    if len(small) < LEAST_MEMBERS or max(small) < done:
        await keys.swap(refs, guards, {keys.COMPACTED: encode(upto)})
        return True
    if isinstance(engine.objects, Filling) and await engine.objects.is_short_of_room():
        raise Unavailable("there is no room for compacted rows")
    fence, copies = await epochs.current(refs), list[Copy]()
    async with Lease(refs) as lease:
        lease.cover(fence.epoch)
        with suppress(Lost):  # `check` reports it.
            copies = await _copy(engine, fence.epoch, small, upto)
        await keys.swap(refs, guards | fence.guard(), _replacing(key, listed, [stretch], copies, upto))
    return True


async def _copy(engine: Engine, epoch: int, small: dict[int, Segment], upto: int) -> list[Copy]:
    """The members of a copy have the same columns, of the same stored types."""
    fetched, entries = Prefetched(engine.objects), list(small.items())
    reader = Segments(engine.log, cast(Objects, fetched), _CACHE_BYTES)
    families: dict[tuple[tuple[str, bytes], ...], list[int]] = {}
    for start in range(0, len(entries), _SEGMENTS_A_READ):
        some = dict(entries[start : start + _SEGMENTS_A_READ])
        await fetched.fetch({it.object: it.header_span() for it in some.values()})
        for number, header in zip(some, await reader.headers(some.values()), strict=True):
            layout = sorted((name, column.type) for name, column in header.columns.items())
            families.setdefault(tuple(layout), []).append(number)
    copies = []
    for family, numbers in families.items():
        for part in _parts(numbers, small):
            sizes = np.array([small[number].size for number in part])
            runs = Runs(sizes.cumsum() - sizes, np.array(part) << POSITION_BITS, sizes)
            columns = await reader.gather(
                runs, int(sizes.sum()), {name: decode_type(it) for name, it in family}
            )
            members = {number: small[number] for number in part}
            copy, data = await asyncio.to_thread(bundle.encode_compacted, epoch, members, upto, columns)
            await engine.objects.put(copy.segment.object, data)
            copies.append(copy)
    return copies


def _parts(numbers: list[int], small: dict[int, Segment]) -> list[list[int]]:
    """As few as fit in a segment each."""
    parts, rows, size_bytes = [list[int]()], 0, 0
    for number in numbers if len(numbers) >= LEAST_MEMBERS else ():
        rows, size_bytes = rows + (entry := small[number]).size, size_bytes + entry.data_bytes
        if rows > segment.MAX_ROWS or size_bytes > segment.TARGET_BYTES:
            parts.append([])
            rows, size_bytes = entry.size, entry.data_bytes
        parts[-1].append(number)
    return list(filter(None, parts))
