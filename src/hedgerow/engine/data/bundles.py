"""Reading scattered values out of bundles. Whatever they cannot give is read from the segments."""

import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data.rowset import RowSet, Runs
from hedgerow.engine.data.segments import Segments, Types
from hedgerow.errors import Unavailable
from hedgerow.format import _scattered, records
from hedgerow.format.bundle import (
    PAGE,
    Bundle,
    BundleList,
    Directory,
    Entries,
    Part,
    decode_pages,
    pages_span,
)
from hedgerow.format.claims import I64, NO_SEGMENTS, POSITION_BITS, Mask
from hedgerow.storage.objects import Objects
from hedgerow.storage.refs import Refs
from hedgerow.util.tasks import Cache, map_eagerly

_FEW_RUNS = 16
"""Values that lie in no more runs than this are read straight from their segments."""
_LONG_RUN = 512
_LIST_SECONDS = 2

logger = logging.getLogger(__name__)


class Bundles:
    def __init__(self, refs: Refs, objects: Objects, segments: Segments, cache_bytes: int) -> None:
        self._refs = refs
        self._objects = objects
        self._segments = segments
        self._lists: Cache[BundleList] = Cache(cache_bytes // 16)
        self._directories: Cache[Directory] = Cache(cache_bytes // 8)
        self._pages: Cache[Entries] = Cache(cache_bytes * 3 // 4)
        self.on_miss: Callable[[], None] = lambda: None
        """Called when a read had to visit many segments."""

    async def gather(self, producer: str, within: RowSet, runs: Runs, types: Types) -> dict[str, pa.Array]:
        """`Segments.gather`, for runs of the values of these rows."""
        numbers = runs.stored >> POSITION_BITS
        changes = np.count_nonzero(numbers[1:] != numbers[:-1])
        if changes < max(_FEW_RUNS, int(runs.lengths.sum()) // _LONG_RUN):
            return await self._segments.gather(runs, len(within), types)
        stored = runs.expanded(len(within))
        present = np.flatnonzero(stored != 0)
        rows = within.addresses[present]
        found = await self._near(producer, rows, rows, types)
        return await self._completed(found, _pick(within, _addresses(found), stored), stored, types)

    async def standing(
        self,
        producer: str,
        within: RowSet,
        types: Types,
        stand: Callable[[I64], Awaitable[Mask]],
        find: Callable[[RowSet], Awaitable[Sequence[tuple[str, Types, Runs]]]],
    ) -> dict[str, pa.Array]:
        """These rows' values. It must `find` only those that no bundle has from a segment whose values all `stand`."""
        found = await self._near(producer, within.words << 6, within.words << 6 | 63, types)
        columns: dict[str, pa.Array] = {}
        entered, unsure, doubted = _addresses(found), NO_SEGMENTS, []
        if not (await stand(np.frombuffer(_scattered.numbers_in(entered), np.int64))).all():
            rows, numbers = map(np.concatenate, zip(*entered, strict=True))
            unsure = np.flatnonzero(~await stand(numbers))
            doubted = [(rows[unsure], numbers[unsure])]
        picked = _scattered.pick_any(within.words, within.masks, within.before, entered, unsure)
        if (sources := np.frombuffer(picked, np.int64)).min() >= 0:
            return await self._completed(found, sources, NO_SEGMENTS, types)
        left = np.flatnonzero(sources < 0)
        for _, some, runs in await find(rest := RowSet.of(within.addresses[left])):
            stored, own = np.zeros(len(within), np.int64), sources.copy()
            stored[left] = runs.expanded(len(left))
            own[left] = np.append(unsure, -1)[_pick(rest, doubted, stored[left])]
            columns |= await self._completed(found, own, stored, some)
        return columns

    async def _completed(
        self, found: list[Entries], sources: I64, stored: I64, types: Types
    ) -> dict[str, pa.Array]:
        """Each row has the entry `sources`, or with -1 there, what is `stored`."""
        left, held = np.flatnonzero(sources < 0), sum(len(each.rows) for each in found)
        has_gaps = len(left) > len(left := left[stored[left] != 0])
        if len(left) > _FEW_RUNS:
            self.on_miss()
        rest, columns = await self._segments.take(stored[left], types), {}
        sources[left] = np.arange(held, held + len(left))
        for key, type in types.items():
            joined = pa.concat_arrays([*(_as(each.values[key], type) for each in found), rest[key]])
            if pa.types.is_primitive(type) and not has_gaps:  # Arrow is several times quicker at this.
                columns[key] = values.canonical(joined.take(sources))
            else:
                present = np.flatnonzero(sources >= 0)
                picks = Runs(present, sources[present], np.ones(len(present), np.int64))
                columns[key] = values.assemble(
                    type, [(0, len(joined), values.as_page(joined))], picks, len(sources)
                )
        return columns

    async def directory(self, part: Part) -> Directory:
        async def fetch() -> tuple[Directory, int]:
            data = await self._objects.get(part.object, part.directory_span())
            return np.frombuffer(data, PAGE), len(data) + 500

        return await self._directories.load(part.object, fetch)

    async def pages(self, bundle: Bundle, part: Part, pages: Directory) -> tuple[Entries, list[int]]:
        """Read consecutive pages. Also gives how many entries each has."""
        span = pages_span(pages)._replace(object_bytes=part.directory_offset + part.pages * PAGE.itemsize)
        data = await self._objects.get(part.object, span)
        return decode_pages(_schema(bundle.schema), pages, data)

    async def _near(self, producer: str, lows: I64, highs: I64, types: Types) -> list[Entries]:
        """The entries that can be read for the rows from each low address to its high one, and some others."""
        low, high = int(lows[0]), int(highs[-1])

        async def read(source: tuple[Bundle, Part]) -> list[Entries]:
            try:
                pages = await self._pages_near(*source, lows, highs)
            except Unavailable as error:
                logger.info("a bundle of %r cannot be read: %s", producer, error)
                self._lists.discard(_list_key(producer))
                return []
            for end in {0, len(pages) - 1} if pages else ():
                pages[end] = pages[end].slice(*pages[end].rows.searchsorted((low, high + 1)).tolist())
            return pages

        sources = [
            (bundle, part)
            for bundle in (await self._list(producer)).bundles
            if _holds(bundle.schema, tuple(types.items()))
            for part in bundle.parts
            if part.low <= high and low <= part.high
        ]
        return [each for found in await map_eagerly(read, sources, 8) for each in found]

    async def _pages_near(self, bundle: Bundle, part: Part, lows: I64, highs: I64) -> list[Entries]:
        directory = await self.directory(part)
        holding = highs.searchsorted(directory["low"]) < lows.searchsorted(directory["high"], "right")
        pages = {page: self._pages.get((part.object, page)) for page in np.flatnonzero(holding).tolist()}
        for run in _consecutive([page for page, entries in pages.items() if entries is None]):
            entries, counts = await self.pages(bundle, part, directory[run.start : run.stop])
            pages[run[0]], size = entries, len(entries.rows)
            # A scan has used up the pages between the ends.
            for page, ends in (run[0], (0, counts[0])), (run[-1], (size - counts[-1], size)):
                owned = Entries.join([entries.slice(*ends)])
                self._pages.put((part.object, page), owned, 2 * owned.rows.nbytes + owned.values.nbytes)
        return [entries for entries in pages.values() if entries]

    async def _list(self, producer: str) -> BundleList:
        async def fetch() -> tuple[BundleList, int]:
            try:
                (entry,) = await self._refs.get(records.BUNDLE + producer)
            except Unavailable:
                entry = None
            listing = records.decode(entry.value, type=BundleList) if entry else BundleList()
            return listing, 1000 + 400 * len(listing.objects)

        return await self._lists.load(_list_key(producer), fetch)


def _addresses(found: list[Entries]) -> list[tuple[I64, I64]]:
    return [each[:2] for each in found]


def _pick(within: RowSet, found: list[tuple[I64, I64]], stored: I64) -> I64:
    return np.frombuffer(_scattered.pick(within.words, within.masks, within.before, found, stored), np.int64)


def _list_key(producer: str) -> tuple[str, float]:
    return producer, time.monotonic() // _LIST_SECONDS


@lru_cache(1024)
def _schema(encoded: bytes) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(encoded))


@lru_cache(1024)
def _holds(encoded: bytes, types: tuple[tuple[str, pa.DataType], ...]) -> bool:
    """Whether a bundle has these keys. Another branch may have given them types that do not fit."""
    held = {field.name: field.type for field in _schema(encoded)}
    return all(key in held and values.unify(type, held[key]) == type for key, type in types)


def _as(array: pa.Array, type: pa.DataType) -> pa.Array:
    return array if array.type == type else values.canonical(array, type)


def _consecutive(numbers: list[int]) -> list[range]:
    """Ascending numbers as the fewest ranges."""
    runs: list[range] = []
    for number in numbers:
        if runs and runs[-1].stop == number:
            runs[-1] = range(runs[-1].start, number + 1)
        else:
            runs.append(range(number, number + 1))
    return runs
