"""Reading a few entries out of each of many old blocks of the log, so that scattered rows cost the same in any history.

A block's record lists the pages of its object. Blocks that formats 1 and 2 moved have no list, and are read whole.
"""

import struct
from collections.abc import Container, Mapping, Sequence

import msgspec
from xxhash import xxh32_intdigest

from hedgerow.errors import Unavailable
from hedgerow.format import shelves
from hedgerow.format.records import LogPart, decode, encode, log_key
from hedgerow.format.segment import Segment
from hedgerow.storage.gathering import get_many
from hedgerow.storage.objects import Bytes, Objects, Span
from hedgerow.storage.refs import BULK_KEYS, Refs
from hedgerow.util.tasks import Cache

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
