"""Fetching the pages of segments: in one native call if this machine has them at hand, and else by their spans.

The latter are kept if they are worth their memory.
"""

import time
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from typing import TypeAlias

import msgspec
import pyarrow as pa

from hedgerow.engine.data import _pages
from hedgerow.format.segment import PAGE_BYTES, Column, Header, Segment, pages_span
from hedgerow.storage.gathering import READS_AT_ONCE, get_many
from hedgerow.storage.objects import Bytes, Local, Objects, Place, Span
from hedgerow.util.tasks import Cache, map_eagerly
from hedgerow.values import Page

_ENTRY_BYTES = 400
_PLACES_KEPT = 1 << 14
_MANY_READS = 8
_GATHERED_READS = 256
_GATHERED_READ_BYTES = 4 * PAGE_BYTES
"""Of many reads, those up to this size share their calls."""
_READ_BYTES = 1 << 20
"""A read of this size is checked while it is in the processor's cache, and needs no thread if it is local."""
_UNDIVIDED_BYTES = 64 << 20
"""Past this much, reads are left large, so that they go to threads and the event loop is not held up."""
_BYTES_KEPT_A_SECOND = 400 << 20
_BYTES_KEPT_A_READ = 4 << 10
"""Keeping a page takes fresh memory, which costs as much as several reads from the system's own cache. So reads earn
room by the time that they take: a small or slow page is kept at once, and another if it is read often."""


class Visit(msgspec.Struct, gc=False):
    """The ascending, separate ranges of positions that a read takes from a segment."""

    segment: Segment
    base: int
    """The segment's first address."""
    starts: Sequence[int]
    stops: Sequence[int]
    taken: int
    """How many positions that is."""
    own_bytes: int = 0
    """Those of the whole segment, leaving out payloads that lie apart."""
    used_bytes: int = 0

    def __post_init__(self) -> None:
        segment = self.segment
        self.own_bytes = segment.claims_offset if segment.has_apart else segment.data_bytes
        self.used_bytes = self.own_bytes * self.taken // segment.size

    def wanted_bytes(self, header: Header, names: Iterable[str]) -> int:
        """About what it takes of these columns, leaving out payloads that lie apart."""
        total = 0
        for name in names:
            if column := header.columns.get(name):
                offsets = column.offsets
                if (stored := offsets[-1] - offsets[0]) > len(offsets) * PAGE_BYTES + _READ_BYTES:
                    pages = _pages.holding(column.starts, self.starts, self.stops)  # Some values are large.
                    total += sum(offsets[n + 1] - offsets[n] for n in pages)
                else:
                    is_apart = name == "payload" and self.segment.has_apart
                    total += (stored if is_apart else column.data_bytes) * self.taken // self.segment.size
        return total


_Lacking: TypeAlias = tuple[int, int, int, int, int, list[Page]]
"""Where a page's bytes start and stop, their checksum, where its addresses start and stop, and where it goes."""
_Read: TypeAlias = tuple[Visit, list[_Lacking]]
"""Pages that lie side by side."""


class Pages:
    def __init__(self, objects: Objects, cache_bytes: int) -> None:
        self._objects = objects
        self.cache: Cache[bytes] = Cache(cache_bytes)
        """By object and offset."""
        self.ahead: Cache[Bytes] = Cache(cache_bytes // 8)
        """The same, for pages that are likely to be read once, and soon."""
        self._earned_bytes = 0.0
        self._places: dict[str, Place] = {}
        """Where objects were found, since asking may take a system call. A failed load clears it."""

    def keep_ahead(self, segment: Segment, header: Header, whole: Bytes) -> None:
        data = memoryview(whole)
        for column in header.columns.values():
            for start, stop in pairwise(column.offsets):
                self.ahead.put((segment.object, start), data[start:stop], stop - start + _ENTRY_BYTES)

    def loader(
        self, visits: list[Visit], headers: list[Header], types: dict[str, bytes], most_bytes: int
    ) -> Callable[[], dict[str, list[Page]] | None] | None:
        """If this machine has all the segments, a function that any thread may call for each column's pages.

        It keeps only what is wanted of a light page, if that is little. It gives None unless the pages have these
        types, are in the system's cache, are intact, and fit in `most_bytes`. `Fetch` copes with all that.
        """
        if not isinstance(self._objects, Local):
            return None
        placed, places = [], self._places
        if len(places) > _PLACES_KEPT:
            places.clear()
        for visit, header in zip(visits, headers, strict=True):
            if not (place := places.get(name := visit.segment.object) or self._objects.place(name)):
                return None
            places[name] = place
            stop = visit.base + visit.segment.size
            placed.append((place, visit.base, stop, header.columns, visit.starts, visit.stops))

        def load() -> dict[str, list[Page]] | None:
            if found := _pages.load(tuple(placed), types, pa.allocate_buffer, most_bytes):
                return dict(zip(types, found, strict=True))
            places.clear()
            return None

        return load

    async def read(self, reads: list[_Read]) -> None:
        spans = [pages_span(pages, visit.segment.likely_bytes) for visit, pages in reads]
        began = time.monotonic()
        wanted = [(visit.segment.object, span) for (visit, _), span in zip(reads, spans, strict=True)]
        stored = await get_many(self._objects, wanted)
        seconds = (time.monotonic() - began) * min(1, READS_AT_ONCE / len(reads))
        for (visit, pages), span, data in zip(reads, spans, stored, strict=True):
            self._deliver(visit, pages, span, data, seconds)

    def _deliver(self, visit: Visit, pages: list[_Lacking], span: Span, data: Bytes, seconds: float) -> None:
        segment = visit.segment
        # Nobody will soon want the pages of a large segment again, if this read takes most of it.
        if keep := visit.taken * 2 < segment.size or segment.claims_offset < PAGE_BYTES:
            self._earned_bytes += _BYTES_KEPT_A_READ + seconds * _BYTES_KEPT_A_SECOND
            if keep := self._earned_bytes >= span.length and span.length <= _READ_BYTES:
                self._earned_bytes = 0
        for offset, end, _, start, stop, into in pages:
            page = data if len(pages) == 1 else memoryview(data)[offset - span.offset : end - span.offset]
            into.append((start, stop, page))
            if keep:
                self.cache.put((segment.object, offset), bytes(page), len(page) + _ENTRY_BYTES)


class Fetch:
    """The pages of one read. They are added to their lists in any order."""

    def __init__(self, pages: Pages) -> None:
        self._pages = pages
        self._cached, self._ahead = pages.cache.get, pages.ahead.get
        self._lacking: list[_Read] = []

    def want(self, visit: Visit, column: Column, into: list[Page]) -> None:
        """Say all that is wanted of one segment before the next."""
        bounds, offsets, base = column.starts, column.offsets, visit.base
        for n in _pages.holding(bounds, visit.starts, visit.stops):
            start, stop = base + bounds[n], base + bounds[n + 1]
            key = visit.segment.object, offsets[n]
            if (data := self._cached(key) or self._ahead(key)) is not None:
                into.append((start, stop, data))
                continue
            if not self._lacking or self._lacking[-1][0] is not visit:
                self._lacking.append((visit, []))
            self._lacking[-1][1].append((offsets[n], offsets[n + 1], column.checksums[n], start, stop, into))

    async def finish(self) -> None:
        reads: list[_Read] = []
        size_bytes = 0
        for visit, lacking in self._lacking:
            start = end = 0
            for page in sorted(lacking):
                if page[0] != end or (page[1] - start > _READ_BYTES and size_bytes < _UNDIVIDED_BYTES):
                    reads.append((visit, []))
                    start = page[0]
                reads[-1][1].append(page)
                size_bytes, end = size_bytes + page[1] - page[0], page[1]
        calls: list[list[_Read]] = []
        small: list[_Read] = []
        for read in reads:
            if len(reads) >= _MANY_READS and read[1][-1][1] - read[1][0][0] <= _GATHERED_READ_BYTES:
                small.append(read)
            else:
                calls.append([read])
        calls += (small[start : start + _GATHERED_READS] for start in range(0, len(small), _GATHERED_READS))
        await map_eagerly(self._pages.read, calls, READS_AT_ONCE)
