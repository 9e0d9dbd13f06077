"""Reading values out of segments, by address."""

import asyncio
import sys
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, partial
from itertools import chain, pairwise
from operator import attrgetter
from typing import NamedTuple, TypeAlias, TypeVar, cast

import numpy as np
import pyarrow as pa

from hedgerow import values
from hedgerow.engine.data import apart, row_sizes
from hedgerow.engine.data.compacted import Compacted, Fact
from hedgerow.engine.data.memo import Memo
from hedgerow.engine.data.pages import Fetch, Pages, Visit
from hedgerow.engine.data.rowset import Runs
from hedgerow.engine.data.segment_log import Log
from hedgerow.engine.data.spans import read_spans
from hedgerow.errors import Unavailable
from hedgerow.format import payloads
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, Claims, Mask, grouped, run_starts
from hedgerow.format.payloads import APART
from hedgerow.format.segment import PAGE_BYTES, Column, Header, Segment, decode_type, encode_type, pages_span
from hedgerow.format.states import check_of
from hedgerow.storage.gathering import reread
from hedgerow.storage.objects import Bytes, Local, Objects
from hedgerow.util import tasks
from hedgerow.util.tasks import Cache, abandon, map_eagerly, offload, pace

T = TypeVar("T")
Types: TypeAlias = Mapping[str, pa.DataType]
_ColumnPages: TypeAlias = dict[str, list[values.Page]]

_DECODED_BYTES_PER_BYTE = 8
_SLAB_BYTES = 4 << 20
"""A read of few values from many pages goes through them about this much at a time, so that it reuses its memory."""
_SLAB_PAGES_A_COLUMN = 16
_SLAB_SEGMENTS = 1024
_PICKING_THREADS = 6
_SLABS_A_THREAD = 5
_MANY_SEGMENTS = 16
_MOST_KEPT_RUNS = 1 << 14
_KEY_BYTES = 1000
_WIDE_BYTES = 128 << 10
_MOST_SPARE_BYTES = 64 << 20
_COPY_SPEEDUP = 16
"""How much quicker a plain copy is than other work on the same bytes."""


class Kind(NamedTuple):
    producer: str | None
    keys: frozenset[str]
    is_removal: bool
    is_derived: bool = False
    may_name_recordings: bool = False


class Segments:
    def __init__(
        self, log: Log, objects: Objects, cache_bytes: int, compacted: Compacted | None = None
    ) -> None:
        self._log = log
        self._compacted = compacted
        self._objects = objects
        self._headers: Cache[Header] = Cache(cache_bytes // 4)
        self._pages = Pages(objects, cache_bytes * 5 // 8)
        self._condensed: Cache[_ColumnPages] = Cache(cache_bytes // 8)
        """What reads took from many small segments, by the addresses and the columns."""
        self._claims_ahead: Cache[Claims] = Cache(cache_bytes // 64)
        self._first_numbers: dict[int, int] = {}
        """For a format, the lowest number that is known to be of it or a later one."""
        self._kind_numbers: dict[tuple[str | None, tuple[str, ...], bool, bool, bool], int] = {}
        self._kinds: list[Kind] = []
        self._memo_bytes = cache_bytes // 12

    # A memo refers back to this. Made at once, they would keep a short-lived reader's caches until a search for cycles.

    @cached_property
    def kinds(self) -> Memo:
        """A number for each `Kind`."""
        return Memo(partial(self._facts, self._kind), np.int32, self._memo_bytes)

    @cached_property
    def widths(self) -> Memo:
        """The bytes that a segment has for each position, on average."""
        return Memo(partial(self._copied_facts, "width", _width), np.uint32, self._memo_bytes)

    @cached_property
    def sizes(self) -> Memo:
        return Memo(partial(self._facts, attrgetter("size")), np.uint32, self._memo_bytes)

    @cached_property
    def uneven(self) -> Memo:
        """1 for a segment that may have rows far larger than its mean."""
        return Memo(self._are_uneven, np.uint8)

    def kind(self, number: int) -> Kind:
        return self._kinds[number]

    async def measure(self, addresses: I64, names: Collection[str] | None, means: I64) -> I64:
        """The bytes of these columns at each address. `means` stands wherever a segment's rows are much alike.

        Without names, it is for all the stored columns, and leaves out payloads that lie apart.
        """
        uneven = np.flatnonzero(await self.uneven.get(addresses >> POSITION_BITS))
        if not len(uneven):
            return means
        sizes, groups = means.copy(), dict(grouped(addresses[uneven] >> POSITION_BITS))
        segments = await self.entries(list(groups))
        for number, header in zip(segments, await self.headers(segments.values()), strict=True):
            at, columns = uneven[groups[number]], header.columns
            if names and "payload" not in names:  # Only its payloads may have made the segment uneven.
                size_bytes = sum(columns[name].data_bytes for name in names if name in columns)
                if size_bytes <= PAGE_BYTES:
                    sizes[at] = size_bytes // segments[number].size
                    continue
            positions = addresses[at] & POSITION_MASK
            sizes[at] = row_sizes.in_pages(columns, names or columns, positions, APART in columns)
        if names and "payload" in names:
            sizes[uneven] += payloads.sizes((await self.take(addresses[uneven], {APART: pa.binary()}))[APART])
        return sizes

    async def have_values(self, stored: I64) -> Mask:
        """Whether there is a value at each address, as against a removal or address 0."""
        return await self._are(stored, lambda kind: not kind.is_removal)

    async def are_derived(self, stored: I64) -> Mask:
        """Whether there is a value at each address, in a segment that has a derivation."""
        return await self._are(stored, lambda kind: kind.is_derived and not kind.is_removal)

    async def _are(self, stored: I64, test: Callable[[Kind], bool]) -> Mask:
        found: Mask = stored != 0
        kinds = await self.kinds.get(stored[found] >> POSITION_BITS)
        passes = np.bincount(kinds) != 0
        passes[passes] = [test(self._kinds[kind]) for kind in np.flatnonzero(passes).tolist()]
        found[found] = passes[kinds]
        return found

    async def entries(self, numbers: Sequence[int]) -> dict[int, Segment]:
        """The log's entries for segments that a commit refers to."""
        return _complete(await self._log.get(numbers), numbers)

    async def checks(self, numbers: list[int]) -> dict[int, int]:
        """`check_of` their objects, and of some others'."""
        found = await self._compacted.facts(numbers, "check") if self._compacted else {}
        entries = await self.entries([number for number in numbers if number not in found])
        return found | {number: check_of(entry.object) for number, entry in entries.items()}

    async def header(self, segment: Segment) -> Header:
        return self._headers.get(segment.object) or self._keep_header(
            segment, await reread(self._objects.get, segment.object, segment.header_span())
        )

    async def headers(self, segments: Collection[Segment]) -> list[Header]:
        """Each machine is asked once for all that it has."""
        found = {segment.object: self._headers.get(segment.object) for segment in segments}
        lacking = [segment for segment in segments if not found[segment.object]]
        for start in range(0, len(lacking), _SLAB_SEGMENTS):
            part = lacking[start : start + _SLAB_SEGMENTS]
            spans = [(each.object, each.header_span(), each.header_checksum) for each in part]
            stored = await read_spans(self._objects, spans)
            found.update(
                zip((each.object for each in part), map(self._keep_header, part, stored), strict=True)
            )
        return cast(list[Header], [found[segment.object] for segment in segments])

    def _keep_header(self, segment: Segment, data: Bytes) -> Header:
        header = Header.decode(data)
        self._headers.put(segment.object, header, segment.header_length * _DECODED_BYTES_PER_BYTE)
        return header

    async def types(self, segment: Segment) -> Types:
        """Its columns' types as stored, which may be narrower than the schema's."""
        columns = (await self.header(segment)).columns
        return {name: decode_type(column.type) for name, column in columns.items() if name != APART}

    async def stored_pages(self, segment: Segment, column: Column) -> Bytes:
        """All of a short column's pages, as they are stored."""
        pages = list(zip(column.offsets, column.offsets[1:], column.checksums, strict=False))
        return await reread(self._objects.get, segment.object, pages_span(pages, segment.likely_bytes))

    async def row_columns(self, segment: Segment) -> Collection[str]:
        return segment.keys or (await self.header(segment)).columns.keys()

    async def claims(self, segment: Segment) -> Claims:
        return self._claims_ahead.get(segment.object) or await self._log.all_claims(segment)

    def is_local(self, segment: Segment) -> bool:
        return isinstance(self._objects, Local) and self._objects.place(segment.object) is not None

    async def read_ahead(self, segment: Segment, with_claims: bool) -> None:
        """Fetch a small segment whole, so that its header, pages and claims need no trip each for a while."""
        whole, start = await self._objects.get(segment.object), segment.header_offset
        header = self._keep_header(segment, memoryview(whole)[start : start + segment.header_length])
        self._pages.keep_ahead(segment, header, whole)
        if with_claims:
            claims = await self._log.all_claims(segment, whole)
            self._claims_ahead.put(segment.object, claims, 2 * claims.keys.nbytes + _KEY_BYTES)

    async def is_since(self, version: int, number: int) -> bool:
        """Whether a segment is of this format or a later one. Formats only rise along the log."""
        if number < self._first_numbers.get(version, sys.maxsize):
            if (await self.header((await self.entries([number]))[number])).version < version:
                return False
            self._first_numbers[version] = number
        return True

    async def take(self, addresses: I64, types: Types) -> dict[str, pa.Array]:
        """These columns at each address, as these types. Address 0, and a column that a segment lacks, give null."""
        return await self.gather(Runs.of(addresses), len(addresses), types)

    async def read(self, segment: Segment, types: Types) -> dict[str, pa.Array]:
        """These columns of a whole segment."""
        visit = Visit(segment, 0, [0], [segment.size], segment.size)
        runs = Runs(*np.array([[0], [0], [segment.size]]))
        return await self._assemble([visit], runs, segment.size, types)

    async def gather(self, runs: Runs, count: int, types: Types) -> dict[str, pa.Array]:
        """`count` canonical values of each column, from runs that are in order and do not overlap, or else null.

        Payloads that lie apart are read too, unless the column `APART` is asked for.
        """
        found = await self.gather_stored(runs, count, types)
        if APART in found and APART not in types:
            found["payload"] = await self.payloads(found)
            del found[APART]
        return found

    async def payloads(self, stored: Mapping[str, pa.Array]) -> pa.Array:
        """The whole column "payload" of rows that were read with `APART`."""
        return await apart.load(self._objects, stored["payload"], stored[APART])

    async def gather_stored(self, runs: Runs, count: int, types: Types) -> dict[str, pa.Array]:
        """`gather`, but it reads no payload that lies apart. If some may, it adds the column `APART`."""
        if self._compacted and types and len(runs.firsts) > 1:
            redirected, copies = await self._compacted.redirect(runs)
            if copies:
                with suppress(Unavailable):
                    return await self._gather(redirected, count, types, copies)
                await self._compacted.avoid(runs)
        return await self._gather(runs, count, types, {})

    async def _gather(
        self, runs: Runs, count: int, types: Types, copies: Mapping[int, Segment]
    ) -> dict[str, pa.Array]:
        if tasks.room_keeper.get() and (widest := values.nested_bytes(types.values())) > _WIDE_BYTES:
            await tasks.wait_for(count * widest)  # A null takes as much as a value, and is not read.
        if not types or not len(runs.firsts):
            return {name: values.assemble(type, [], runs, count) for name, type in types.items()}
        packed = runs.packed()
        key = None
        if _MANY_SEGMENTS <= len(packed.stored) <= _MOST_KEPT_RUNS:
            key = packed.stored.tobytes(), packed.lengths.tobytes(), *_encoded(types).items()
        if (pages := self._condensed.get(key)) is None:
            visits = await self._visits(packed, copies)
            if "payload" in types and any(visit.segment.has_apart for visit in visits):
                key, types = None, {**types, APART: pa.binary()}
            slabs, are_small = _slabs(visits, len(types)), bool(key) and _are_small(visits)
            if len(slabs) == 1 and not are_small:
                return await self._assemble(visits, runs, count, types)
            await self.headers([visit.segment for visit in visits[: 4 * _SLAB_SEGMENTS]])
            if not are_small and (arrays := await self._pick(visits, len(slabs), runs, count, types)):
                return arrays
            pages = await self._condense(slabs, packed, types)
            if are_small:
                self._condensed.put(key, pages, _page_bytes(pages) + 2 * packed.stored.nbytes + _KEY_BYTES)
        holders = packed.stored.searchsorted(runs.stored, "right") - 1
        moved = runs._replace(stored=runs.stored + (packed.firsts - packed.stored)[holders])
        return await _arrays(_page_bytes(pages), pages, moved, count, types)

    async def _condense(self, slabs: list[list[Visit]], packed: Runs, types: Types) -> _ColumnPages:
        """A page for each slab and column, of only the values that are wanted. Its addresses are their `firsts`."""
        bounds = np.cumsum([0, *(sum(len(visit.starts) for visit in slab) for slab in slabs)]).tolist()

        async def condense(at: int) -> dict[str, values.Page]:
            await pace.give_way()  # Pages in this machine's memory are read without a pause.
            firsts, stored, lengths = (each[bounds[at] : bounds[at + 1]] for each in packed)
            start, stop = int(firsts[0]), int(firsts[-1] + lengths[-1])
            arrays = await self._assemble(
                slabs[at], Runs(firsts - start, stored, lengths), stop - start, types
            )
            return {name: (start, stop, values.as_page(arrays[name])) for name in types}

        found = await map_eagerly(condense, range(len(slabs)), 4)
        return {name: [each[name] for each in found] for name in types}

    async def _pick(
        self, visits: list[Visit], slabs: int, runs: Runs, count: int, types: Types
    ) -> dict[str, pa.Array] | None:
        """Few values from many light pages, if this machine has them. Each thread starts as soon as it can."""
        step = -(-len(visits) // min(-(-slabs // _SLABS_A_THREAD), _PICKING_THREADS))
        loop, loading = asyncio.get_running_loop(), []
        try:
            for start in range(0, len(visits), step):
                part = visits[start : start + step]
                headers = await self.headers([visit.segment for visit in part])
                most_bytes = _SLAB_BYTES * -(-_SLABS_A_THREAD // 2) + 2 * sum(map(_used_bytes, part))
                if not (load := self._pages.loader(part, headers, _encoded(types), most_bytes)):
                    return None
                loading.append(loop.run_in_executor(None, load))
            loaded = [pages for pages in await asyncio.gather(*loading) if pages]
        finally:
            abandon(loading)
        if len(loaded) < len(loading):
            return None
        pages = {name: list(chain.from_iterable(each[name] for each in loaded)) for name in types}
        return await _arrays(sum(map(_used_bytes, visits)), pages, runs, count, types)

    async def _visits(self, packed: Runs, copies: Mapping[int, Segment]) -> list[Visit]:
        if len(packed.stored) == 1:  # As for one id, whose time is mostly that of small NumPy calls.
            (number, start), length = (
                divmod(int(packed.stored[0]), 1 << POSITION_BITS),
                int(packed.lengths[0]),
            )
            segment = copies.get(number) or (await self.entries([number]))[number]
            return [Visit(segment, number << POSITION_BITS, [start], [start + length], length)]
        firsts = run_starts(packed.stored >> POSITION_BITS)
        numbers = (packed.stored[firsts] >> POSITION_BITS).tolist()
        segments = await self.entries([it for it in numbers if it not in copies] if copies else numbers)
        segments.update(copies)
        positions = packed.stored & POSITION_MASK
        are_few = len(positions) < 8 * len(numbers)  # Lists are quicker to cut, and views to make.
        starts, stops = (
            each.tolist() if are_few else each.data for each in (positions, positions + packed.lengths)
        )
        bounds = pairwise([*firsts.tolist(), len(positions)])
        return [
            Visit(segments[number], number << POSITION_BITS, starts[a:b], stops[a:b], taken)
            for number, (a, b), taken in zip(
                numbers, bounds, np.add.reduceat(packed.lengths, firsts).tolist(), strict=True
            )
        ]

    async def _assemble(
        self, visits: list[Visit], runs: Runs, count: int, types: Types
    ) -> dict[str, pa.Array]:
        headers = await self.headers([visit.segment for visit in visits])
        used_bytes = sum(map(_used_bytes, visits))
        if tasks.room_keeper.get():
            await tasks.wait_for(
                sum(it.wanted_bytes(header, types) for it, header in zip(visits, headers, strict=True))
            )
        if load := self._pages.loader(visits, headers, _encoded(types), sys.maxsize):

            def read() -> dict[str, pa.Array] | None:
                return _assembled(pages, runs, count, types) if (pages := load()) else None

            if arrays := await offload(used_bytes + sum(_spare_bytes(v, len(types)) for v in visits), read):
                return arrays
        columns = [(name, type, encode_type(type), list[values.Page]()) for name, type in types.items()]
        fetch, narrower = Fetch(self._pages), []
        for visit, header in zip(visits, headers, strict=True):
            for name, type, encoded, pages in columns:
                column = header.columns.get(name)
                if column and (column.type == encoded or decode_type(column.type) == type):
                    fetch.want(visit, column, pages)
                elif column and decode_type(column.type) != pa.null():
                    narrower.append((visit, name, decode_type(column.type), pages))
                else:
                    pages.append((visit.base, visit.base + visit.segment.size, None))
        await fetch.finish()
        for visit, name, stored_type, pages in narrower:
            pages += await self._widened(visit, name, stored_type, types[name])
        ordered = {name: sorted(pages) for name, *_, pages in columns}
        return await _arrays(used_bytes, ordered, runs, count, types)

    async def _widened(
        self, visit: Visit, name: str, stored: pa.DataType, type: pa.DataType
    ) -> list[values.Page]:
        """A page of `type` for each range. Widening whole pages could take far more memory than the answer."""
        lengths = np.subtract(visit.stops, visit.starts)
        runs = Runs(np.cumsum(lengths) - lengths, np.add(visit.starts, visit.base), lengths)
        array = (await self._assemble([visit], runs, visit.taken, {name: stored}))[name]
        if array.null_count == len(array):  # Their type may have given way to any other.
            return [(visit.base, visit.base + visit.segment.size, None)]
        array = values.canonical(array, type)
        return [
            (address, address + length, values.as_page(array.slice(first, length)))
            for first, address, length in zip(*(each.tolist() for each in runs), strict=True)
        ]

    async def _facts(self, fact: Callable[[Segment], int], numbers: list[int]) -> dict[int, int]:
        return _complete(await self._log.facts(numbers, fact), numbers)

    async def _copied_facts(
        self, name: Fact, fact: Callable[[Segment], int], numbers: list[int]
    ) -> dict[int, int]:
        found = await self._compacted.facts(numbers, name) if self._compacted else {}
        return found | await self._facts(fact, [number for number in numbers if number not in found])

    async def _are_uneven(self, numbers: list[int]) -> dict[int, int]:
        small = await self._compacted.facts(numbers, "width") if self._compacted else {}
        segments = await self.entries([number for number in numbers if number not in small])
        found = dict.fromkeys(small, 0) | {
            number: int(segment.has_apart) for number, segment in segments.items()
        }
        large = {
            n: each for n, each in segments.items() if not each.has_apart and each.data_bytes > PAGE_BYTES
        }
        return found | dict(
            zip(large, map(row_sizes.is_uneven, await self.headers(large.values())), strict=True)
        )

    def _kind(self, segment: Segment) -> int:
        may_name_recordings = segment.producer is None and segment.recordings != b""
        key = segment.producer, segment.keys, segment.is_removal, segment.is_derived, may_name_recordings
        if (kind := self._kind_numbers.get(key)) is None:
            kind = self._kind_numbers[key] = len(self._kinds)
            self._kinds.append(Kind(segment.producer, frozenset(segment.keys), *key[2:]))
        return kind


def _width(segment: Segment) -> int:
    return segment.data_bytes // segment.size


def _complete(found: dict[int, T], numbers: Sequence[int]) -> dict[int, T]:
    if gone := next((number for number in numbers if number not in found), None):
        raise Unavailable(f"segment {gone} was collected, because no branch or pin holds it")
    return found


def _slabs(visits: list[Visit], columns: int) -> list[list[Visit]]:
    """The visits in groups whose pages can be held at once, judged by the bytes in them that are of no use."""
    if len(visits) == 1:
        return [visits]
    most_bytes = min(max(_SLAB_BYTES, columns * _SLAB_PAGES_A_COLUMN * PAGE_BYTES), _MOST_SPARE_BYTES)
    spares = [_spare_bytes(visit, columns) for visit in visits]
    if sum(spares) <= min(4 * sum(map(_used_bytes, visits)), _MOST_SPARE_BYTES):
        most_bytes = _MOST_SPARE_BYTES
    slabs: list[list[Visit]] = [[]]
    held = 0
    for visit, spare in zip(visits, spares, strict=True):
        if held > most_bytes or len(slabs[-1]) == _SLAB_SEGMENTS:
            slabs.append([])
            held = 0
        slabs[-1].append(visit)
        held += spare
    return slabs


_used_bytes = attrgetter("used_bytes")


def _spare_bytes(visit: Visit, columns: int) -> int:
    return min(len(visit.starts) * columns * PAGE_BYTES, visit.own_bytes - visit.used_bytes)


def _are_small(visits: list[Visit]) -> bool:
    """Whether a read takes most of many small segments, so that finding their pages is nearly all of its work."""
    return (
        len(visits) >= _MANY_SEGMENTS
        and 2 * sum(visit.taken for visit in visits) > sum(visit.segment.size for visit in visits)
        and sum(visit.own_bytes for visit in visits) < len(visits) * PAGE_BYTES
    )


def _page_bytes(pages: _ColumnPages) -> int:
    return sum(len(page[2]) for column in pages.values() for page in column)


async def _arrays(
    size_bytes: int, pages: _ColumnPages, runs: Runs, count: int, types: Types
) -> dict[str, pa.Array]:
    work_bytes = (size_bytes + 8 * count * len(types)) // _COPY_SPEEDUP
    return await offload(work_bytes, _assembled, pages, runs, count, types)


def _assembled(pages: _ColumnPages, runs: Runs, count: int, types: Types) -> dict[str, pa.Array]:
    return {name: values.assemble(type, pages[name], runs, count) for name, type in types.items()}


def _encoded(types: Types) -> dict[str, bytes]:
    """In the order in which columns are stored."""
    return {name: encode_type(types[name]) for name in sorted(types)}
