"""The log, which numbers the segments. Its order decides which of two rivals must notice the other."""

import struct
from bisect import bisect
from collections.abc import Awaitable, Callable, Container, Iterable, Mapping, Sequence
from functools import cached_property
from typing import TypeAlias

import msgspec
from xxhash import xxh32_intdigest

from hedgerow.engine.data import claims
from hedgerow.engine.data.spans import read_spans
from hedgerow.errors import Unavailable
from hedgerow.format import records, shelves
from hedgerow.format.claims import Claims, decode_words
from hedgerow.format.records import LogPart, Store, decode, encode, log_key
from hedgerow.format.segment import Segment
from hedgerow.storage.copies import verify_copies
from hedgerow.storage.gathering import Get, gathered, get_many, reread
from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.storage.refs import BULK_KEYS, LEADER_TERM, Refs
from hedgerow.util.tasks import Cache, map_limited, map_until_failure

# ------------------------------------------------------------------------------------------------------------
# Reading a few entries out of each of many old blocks of the log, so that scattered rows cost the same in any history.
#
# A block's record lists the pages of its object. Blocks that formats 1 and 2 moved have no list, and are read whole.

PAGE_ENTRIES = 16
ENTRY_BYTES = 600
_LISTED = struct.Struct("<II")
"""Where a page starts, and its checksum."""
_PAGE = struct.Struct("<III")
"""The same, and where the next starts."""
_RAW = msgspec.msgpack.Decoder(list[msgspec.Raw])
_ENTRY: msgspec.msgpack.Decoder[Segment | None] = msgspec.msgpack.Decoder(Segment | None)


def encode_block(entries: Sequence[Segment | None]) -> tuple[bytes, bytes]:
    """The object, which is one array, and the list of its pages."""
    data, listed = bytearray(_array_head(len(entries))), []
    for start in range(0, len(entries), PAGE_ENTRIES):
        page = b"".join(map(encode, entries[start : start + PAGE_ENTRIES]))
        listed.append(_LISTED.pack(len(data), xxh32_intdigest(page)))
        data += page
    return bytes(data), b"".join(listed) + struct.pack("<I", len(data))


def decode_block(data: Bytes, first: int, only: Container[int] | None = None) -> list[Segment | None]:
    if only is None:
        return decode(data, type=list[Segment | None])
    return [
        _ENTRY.decode(it) if number in only else None for number, it in enumerate(_RAW.decode(data), first)
    ]


async def find_blocks(refs: Refs, objects: Objects, lasts: Sequence[int]) -> dict[int, LogPart]:
    """The parts that end where these blocks do, from the refs or else from their shelves."""
    keys = [*map(log_key, lasts), *sorted(set(map(shelves.key_of, lasts)))]
    stored = {key: entry.value for key, entry in zip(keys, await refs.get(*keys), strict=True) if entry}
    found, slots = dict[int, LogPart](), dict[int, tuple[str, Span]]()
    for last in lasts:
        if value := stored.get(log_key(last)):
            found[last] = decode(value, type=LogPart)
        elif value := stored.get(shelves.key_of(last)):
            shelf = decode(value, type=shelves.Shelf)
            slots[last] = shelf.objects[0], shelf.slot_of(last)
    if slots:
        found |= zip(slots, map(shelves.part_in, await get_many(objects, list(slots.values()))), strict=True)
    return found


class LogPages:
    def __init__(self, refs: Refs, objects: Objects, cache_bytes: int) -> None:
        self._refs = refs
        self._objects = objects
        self._parts: Cache[LogPart] = Cache(cache_bytes // 2)
        self._entries: Cache[Segment] = Cache(cache_bytes // 2)

    async def read(self, wanted: Mapping[int, list[int]]) -> dict[int, Segment]:
        """Some of these entries, which are grouped by the last number of their block. The rest need their blocks."""
        found: dict[int, Segment] = {}
        lacking = []
        for last, numbers in wanted.items():
            for number in numbers:
                if entry := self._entries.get(number):
                    found[number] = entry
                else:
                    lacking.append((last, number))
        for start in range(0, len(lacking), BULK_KEYS):
            found |= await self._fetch(lacking[start : start + BULK_KEYS])
        return found

    async def _fetch(self, lacking: list[tuple[int, int]]) -> dict[int, Segment]:
        parts = await self._listed({last for last, _ in lacking})
        places = [(last, parts[last], number) for last, number in lacking if last in parts]
        spans = [(str(part.entries), _span(part, number)) for _, part, number in places]
        try:
            pages = await get_many(self._objects, spans)
        except Unavailable:  # The collector replaces a block when it erases an entry.
            for last in parts:
                self._parts.discard(last)
            return {}
        found = {}
        for (last, part, number), page in zip(places, pages, strict=True):
            at = (number - part.first) % PAGE_ENTRIES
            count = min(PAGE_ENTRIES, last + 1 - number + at)
            if entry := _ENTRY.decode(_RAW.decode(_array_head(count) + page)[at]):
                found[number] = entry
                self._entries.put(number, entry, bytes_of(entry))
        return found

    async def _listed(self, lasts: set[int]) -> dict[int, LogPart]:
        parts = {last: part for last in lasts if (part := self._parts.get(last))}
        if unknown := sorted(lasts - parts.keys()):
            for last, part in (await find_blocks(self._refs, self._objects, unknown)).items():
                if part.pages:
                    parts[last] = part
                    self._parts.put(last, part, ENTRY_BYTES)
        return parts


def _span(part: LogPart, number: int) -> Span:
    start, checksum, stop = _PAGE.unpack_from(
        part.pages, (number - part.first) // PAGE_ENTRIES * _LISTED.size
    )
    return Span(start, stop - start, lambda data: xxh32_intdigest(data) == checksum)


def _array_head(count: int) -> bytes:
    """MessagePack's, for up to 65,535 items."""
    return b"\xdc" + count.to_bytes(2, "big")


def bytes_of(entry: Segment | None) -> int:
    """Roughly, but for its columns' names."""
    return ENTRY_BYTES + len((entry and entry.recordings) or b"")


# ------------------------------------------------------------------------------------------------------------
# The log, which numbers the segments. Its order decides which of two rivals must notice the other.

BLOCK = 512
"""Entries are read and cached in aligned blocks of this many."""
PART_BYTES = 512 << 10
"""A part of the log has about this much at most, and no more than a block."""
_LEAST_CACHE_BYTES = 64 * BLOCK * ENTRY_BYTES
_OWN_ENTRIES = 256
_PARTS_AT_ONCE = 32
_RECENT_ENTRIES = 4096


class Fence(msgspec.Struct, frozen=True, array_like=True, order=True, forbid_unknown_fields=True):
    """The epoch in which an operation began. Whatever it publishes is guarded by that epoch being open."""

    epoch: int
    revision: int

    def guard(self) -> dict[str, int]:
        return {records.open_key(self.epoch): self.revision}


Upstream: TypeAlias = Callable[[int, int], Awaitable[list[Segment | None]]]
"""Gives some entries from a number, of a log that is known to reach a second number, if another process has them."""


class Log:
    def __init__(
        self, refs: Refs, objects: Objects, cache_bytes: int, upstream: Upstream | None = None
    ) -> None:
        self._refs = refs
        self._objects = objects
        self._blocks: Cache[list[Segment | None]] = Cache(max(cache_bytes, _LEAST_CACHE_BYTES))
        self._pages = LogPages(refs, objects, cache_bytes // 2)
        self._upstream = upstream
        self._extensions: Cache[bool] = Cache(0)
        """It keeps nothing, and only makes one read serve all who wait for a block."""
        self._own: Cache[Segment] = Cache(_OWN_ENTRIES)
        self._store: Cache[Store] = Cache(1)

    def remember(self, number: int, segment: Segment) -> None:
        """Keep an entry that this process has appended, since the merge that follows will ask for it."""
        self._own.put(number, segment, 1)

    async def read(
        self, first: int, count: int = BLOCK, only: Container[int] | None = None
    ) -> list[Segment | None]:
        """The current entries from number `first`: about `count`, or those before an object that cannot be read.

        There is at least one, unless the log ends before it. Those that are not among `only` may be None.
        """
        # No part is longer than a block.
        scanned = await self._refs.scan(log_key(first), log_key(first + count + BLOCK), count)
        parts = [decode(stored.value, type=LogPart) for _, stored in scanned]
        if not parts or parts[0].first > first:
            blocks = range(first // BLOCK, (first + count - 1) // BLOCK + 1)
            shelved = await map_until_failure(self._moved_part, blocks, _PARTS_AT_ONCE, Unavailable)
            parts = [part for part in shelved if part] or parts
        names = [it.entries for it in parts if isinstance(it.entries, str) and it.first < first + count]
        moved = iter(await map_until_failure(self._get, names, _PARTS_AT_ONCE, Unavailable) if names else ())
        entries: list[Segment | None] = []
        for part in parts:
            skip = first + len(entries) - part.first
            if skip < 0:
                if entries:  # What follows them is on a shelf.
                    break
                raise Unavailable(f"the log has a gap before segment {part.first}")
            if not isinstance(part.entries, str):
                entries += part.entries[skip:]
            elif data := next(moved, None):
                entries += decode_block(data, part.first, only)[skip:]
            else:
                break
        return entries

    async def follow(self, first: int, upto: int = 0) -> list[Segment | None]:
        """As `read`, but some may since have been collected, and beyond `upto` the newest may be missing."""
        if self._upstream is None or upto - first > _RECENT_ENTRIES:
            return await self.read(first)
        if first > upto and (end := (await self._refs.get(records.LOG_END, LEADER_TERM))[0]):
            upto = decode(end.value, type=int)
        return (await self._upstream(first, upto) or await self.read(first)) if first <= upto else []

    async def get(self, numbers: Iterable[int]) -> dict[int, Segment]:
        """The entries of these segments. A collected one may be left out."""
        found, wanted = await self._without_blocks(numbers)

        async def fill(index: int) -> None:
            block = await self._block(index, wanted[index][-1])
            found.update((number, entry) for number in wanted[index] if (entry := block[number % BLOCK]))

        await map_limited(fill, wanted, 8)
        return found

    async def facts(self, numbers: Iterable[int], fact: Callable[[Segment], int]) -> dict[int, int]:
        """A fact about each of these segments and any neighbours that cost nothing more, unless it was collected."""
        entries, wanted = await self._without_blocks(numbers)
        found = {number: fact(entry) for number, entry in entries.items()}

        async def fill(index: int) -> None:
            block = enumerate(await self._block(index, wanted[index][-1]), index * BLOCK)
            found.update({number: fact(entry) for number, entry in block if entry})

        await map_limited(fill, wanted, 8)
        return found

    async def _without_blocks(
        self, numbers: Iterable[int]
    ) -> tuple[dict[int, Segment], dict[int, list[int]]]:
        """The entries that are not worth reading a block for, and the other numbers by their blocks."""
        wanted: dict[int, list[int]] = {}
        found: dict[int, Segment] = {}
        if len(ordered := sorted(numbers)) <= _OWN_ENTRIES:
            found = {number: own for number in ordered if (own := self._own.get(number))}
            ordered = [number for number in ordered if number not in found]
        start = 0
        while start < len(ordered):
            index = ordered[start] // BLOCK
            stop = bisect(ordered, (index + 1) * BLOCK - 1, start)
            wanted[index], start = ordered[start:stop], stop
        few = {
            (index + 1) * BLOCK - 1: some
            for index, some in wanted.items()
            if len(some) <= BLOCK // PAGE_ENTRIES and not self._blocks.get(index)
        }
        if few:
            found |= await self._pages.read(few)
            wanted = {index: some for index, some in wanted.items() if not all(map(found.get, some))}
        return found, wanted

    async def _get(self, name: str, span: Span | None = None) -> Bytes:
        return await reread(self._objects.get, name, span)

    @cached_property
    def _get_together(self) -> Get:
        return gathered(self._objects)

    async def packed_claims(self, segment: Segment, slots: range) -> Bytes:
        return await claims.read_packed(self._get_together, await self._secrets(), segment, slots)

    async def all_claims(self, segment: Segment, whole: Bytes | None = None) -> Claims:
        """In the order of their positions. The caller may have read its `whole` object."""
        return await claims.read(claims.within(whole) if whole else self._get, await self._secrets(), segment)

    async def claims_of_values(self, segments: Sequence[Segment]) -> list[Claims]:
        """`all_claims`, for segments of values. Each machine is asked once for all that it has."""
        if any(each.stores_claims for each in segments):
            return await map_limited(self.all_claims, segments)
        spans = [(each.object, each.words_span(), each.words_checksum) for each in segments]
        stored = await read_spans(self._objects, spans)
        return [decode_words(it.producer or "", words) for it, words in zip(segments, stored, strict=True)]

    async def is_lost(self, segment: Segment) -> bool:
        """Whether all who might hold its object have answered, and none has an intact copy."""
        return (await verify_copies(self._objects, [segment.object]))[segment.object].is_gone

    async def _secrets(self) -> Store:
        async def read() -> tuple[Store, int]:
            (entry,) = await self._refs.get(records.STORE)
            assert entry
            return decode(entry.value, type=Store), 1

        return await self._store.load(None, read)

    async def collected(self, first: int, last: int) -> bytes:
        """A byte for each of the first of these segments, which is set if it has been collected.

        It ends where the log has yet to move to objects: the ref store is busy, and little there is collected yet.
        """
        flags = bytearray()
        for index in range(first // BLOCK, last // BLOCK + 1):
            if not (block := await self._moved(index)):
                break
            flags += bytes(entry is None for entry in block[(first + len(flags)) % BLOCK :])
        return bytes(flags[: last + 1 - first])

    async def _moved(self, index: int) -> list[Segment | None]:
        """A block that has moved to an object, or else nothing."""
        if part := await self._moved_part(index):
            entries = decode(await self._get(str(part.entries)), type=list[Segment | None])
            return entries if index else [None, *entries]
        return []

    async def _moved_part(self, index: int) -> LogPart | None:
        last = (index + 1) * BLOCK - 1
        part = (await find_blocks(self._refs, self._objects, [last])).get(last)
        return part if part and isinstance(part.entries, str) else None

    async def _block(self, index: int, number: int) -> list[Segment | None]:
        """A block, read at least as far as `number`."""
        start: list[Segment | None] = [] if index else [None]

        async def extend() -> tuple[bool, int]:
            # Readers that start cold want the whole log, which would swamp the upstream.
            block = self._blocks.get(index) or (await self._moved(index) if self._upstream else []) or start
            if len(block) <= number % BLOCK:
                first = index * BLOCK + len(block)
                more = await self._upstream(first, number) if self._upstream else []
                if not (more := more or await self.read(first, BLOCK - len(block))):
                    raise Unavailable(f"the log ends before segment {number}")
                block = (block + more)[:BLOCK]
            self._blocks.put(index, block, sum(map(bytes_of, block)))
            return True, 1

        while len(block := self._blocks.get(index) or start) <= number % BLOCK:
            await self._extensions.load(index, extend)
        return block
