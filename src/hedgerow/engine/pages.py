"""Fetching the pages of segments, and keeping those that are worth their memory."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

from hedgerow.format.segment import Column, pages_span
from hedgerow.storage.objects import Bytes, Objects
from hedgerow.tasks import Cache, map_eagerly
from hedgerow.values import Page

_ENTRY_BYTES = 400
_READS_AT_ONCE = 32
_READ_BYTES = 1 << 20
"""A read of this size is checked while it is in the processor's cache, and needs no thread if it is local."""
_UNDIVIDED_BYTES = 64 << 20
"""Past this much, reads are left large, so that they go to threads and the event loop is not held up."""
_BYTES_KEPT_A_SECOND = 200 << 20
_BYTES_KEPT_A_READ = 4 << 10
"""Keeping a page takes fresh memory, which costs as much as several reads from the system's own cache. So reads earn
room by the time that they take: a small or slow page is kept at once, and another if it is read often."""


class Wanted(NamedTuple):
    """Pages of one segment."""

    object: str
    base: int
    """The segment's first address."""
    places: list[tuple[Column, Sequence[int], list[Page]]]
    """A column, some of its pages, and the list to add them to."""
    keep: bool


_Lacking: TypeAlias = tuple[int, int, int, int, int, list[Page]]
"""Where a page's bytes start and stop, their checksum, where its addresses start and stop, and where it goes."""


class Pages:
    def __init__(self, objects: Objects, cache_bytes: int) -> None:
        self._objects = objects
        self._cache: Cache[Bytes] = Cache(cache_bytes)
        self._earned_bytes = 0.0

    async def fetch(self, wanted: list[Wanted]) -> None:
        """Add the pages to their lists, in any order. Those that lie side by side are read together."""
        cached = self._cache.get
        reads: list[tuple[str, bool, list[_Lacking]]] = []
        size_bytes = 0
        for object, base, places, keep in wanted:
            lacking: list[_Lacking] = []
            for column, numbers, into in places:
                starts, offsets, checksums = column.starts, column.offsets, column.checksums
                for n in numbers:
                    start, stop = base + starts[n], base + starts[n + 1]
                    if (data := cached((object, offsets[n]))) is None:
                        lacking.append((offsets[n], offsets[n + 1], checksums[n], start, stop, into))
                    else:
                        into.append((start, stop, data))
            lacking.sort()
            start = end = 0
            for page in lacking:
                if page[0] != end or (page[1] - start > _READ_BYTES and size_bytes < _UNDIVIDED_BYTES):
                    reads.append((object, keep, []))
                    start = page[0]
                size_bytes += page[1] - page[0]
                reads[-1][2].append(page)
                end = page[1]
        await map_eagerly(self._read, reads, _READS_AT_ONCE)

    async def _read(self, read: tuple[str, bool, list[_Lacking]]) -> None:
        object, keep, pages = read
        clock = asyncio.get_running_loop().time
        span, began = pages_span(pages), clock()
        data = memoryview(await self._objects.get(object, span))
        if keep:
            self._earned_bytes += _BYTES_KEPT_A_READ + (clock() - began) * _BYTES_KEPT_A_SECOND
            if keep := self._earned_bytes >= span.length:
                self._earned_bytes = 0
        for offset, end, _, start, stop, into in pages:
            page = data[offset - span.offset : end - span.offset]
            into.append((start, stop, page))
            if keep:
                self._cache.put((object, offset), page, len(page) + _ENTRY_BYTES)
