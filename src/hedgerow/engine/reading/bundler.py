"""Making bundles: it follows the log, copies scattered segments into bundles, and merges those in tiers."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.engine.coordination.lease import Lease
from hedgerow.engine.core import Engine
from hedgerow.engine.data import claims
from hedgerow.engine.data.memo import Memo
from hedgerow.engine.data.segment_log import Fence
from hedgerow.engine.data.segments import Segments
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.bundle import Bundle, BundleList, Entries, Part, encode_part, parts_of
from hedgerow.format.claims import claimed_addresses
from hedgerow.format.segment import Segment
from hedgerow.storage.gathering import Prefetched
from hedgerow.storage.objects import Lost, Objects
from hedgerow.util.sorting import ascending_order
from hedgerow.util.tasks import map_eagerly, spawn

FAN_IN = 16
MAX_VALUE_BYTES = 256
"""Larger values fill pages of their own segments well enough, and a copy would cost too much space."""
_MAX_MERGED_PARTS = 4
"""Larger bundles are never merged, so a value is copied three or four times in all."""
_TINY_VALUES = 64
_PART_BYTES = 24 << 20
_BATCH_SEGMENTS = 1024
_SEGMENTS_A_READ = 128
_CACHE_BYTES = 1 << 20
_READ_PAGES = 16
_GATHER_SECONDS = 2
"""A bundle costs a dozen calls whatever its size, so a bundler that runs for good lets segments gather."""
_QUIET_SECONDS = 5
_LOOK_BACK = 1 << 17
"""Segments that stay too few to bundle are forgotten this far back in the log."""
_SAVE_EVERY = 4096

logger = logging.getLogger(__name__)


def is_scattered(segment: Segment) -> bool:
    """Whether it holds small values, which are very few or lie far apart."""
    return (
        not (segment.claims_ids or segment.is_removal)
        and (segment.size <= _TINY_VALUES or segment.claim_count * 4 > segment.size)
        and segment.data_bytes <= segment.size * MAX_VALUE_BYTES + 4096
    )


class _Pending(NamedTuple):
    number: int
    heard: float


class _Change(NamedTuple):
    replaced: list[Bundle]
    made: list[Bundle]
    advance: range = range(0)
    """From the list's `upto` to the new one."""


class Bundler:
    """Several may work on one producer. They only waste effort."""

    def __init__(self, engine: Engine, name: str, slack: Callable[[str], int] = lambda _: 1) -> None:
        """`slack(producer)` is 1 for its own producers, more for those it only stands in for, and otherwise 0."""
        self._engine = engine
        self._cursor_key = records.BUNDLER + name
        self._slack = slack
        self._saved = self._next = 0
        self._pending: dict[str, deque[_Pending]] = {}
        self._gather_seconds = 0
        self._heard: dict[str, float] = {}
        """When each producer that may need work last wrote."""
        self._merging: set[str] = set()
        self._task: asyncio.Task[None] | None = None

    async def run(self) -> None:
        self._gather_seconds = _GATHER_SECONDS
        while True:
            await self._try_round()
            await asyncio.sleep(0.5)

    def nudge(self) -> None:
        """Start a round in the background, unless one is under way."""
        if self._task is None or self._task.done():
            self._task = spawn(self._try_round())

    async def round(self) -> None:
        """Read the log to its end, and do the work that is due."""
        is_done = False
        while not is_done:
            await self._follow()
            is_done = all([await self._visit(*each) for each in list(self._heard.items())])
            await self._save_cursor()

    async def _visit(self, producer: str, heard: float) -> bool:
        """Returns whether the producer needs no more in this round."""
        if not (slack := self._slack(producer)):  # The machines have changed, and it is another's now.
            del self._heard[producer], self._pending[producer]
            return True
        quiet = time.monotonic() - heard > _QUIET_SECONDS * slack
        if quiet or producer in self._merging or self._is_due(producer, FAN_IN * slack, slack):
            self._merging.discard(producer)
            try:
                if await self._tend(producer, 1 if quiet else FAN_IN * slack, slack):
                    self._merging.add(producer)
                    return False
            except Unavailable as error:
                logger.info("bundling %r waits: %s", producer, error)
                return True
        if quiet:
            del self._heard[producer]
        return True

    def _is_due(self, producer: str, enough: int, slack: int) -> bool:
        """By the count alone, a stand-in would repeat the work for any fast producer."""
        pending = self._pending[producer]
        return len(pending) >= enough and time.monotonic() - pending[0].heard >= self._gather_seconds * slack

    async def _try_round(self) -> None:
        try:
            await self.round()
        except Unavailable as error:
            logger.info("bundling waits: %s", error)
        except Exception:
            logger.exception("bundling failed")
            await asyncio.sleep(10)

    async def _follow(self) -> None:
        if not self._next:
            (entry,) = await self._engine.refs.get(self._cursor_key)
            self._saved = self._next = records.decode(entry.value, type=int) if entry else 1
        while entries := await self._engine.log.follow(self._next):
            for number, segment in enumerate(entries, self._next):
                if segment and segment.producer and is_scattered(segment) and self._slack(segment.producer):
                    self._heard[segment.producer] = now = time.monotonic()
                    self._pending.setdefault(segment.producer, deque()).append(_Pending(number, now))
            self._next += len(entries)
            if len(entries) < FAN_IN * 4:
                return

    async def _save_cursor(self) -> None:
        for producer, pending in list(self._pending.items()):
            if producer not in self._heard and (not pending or pending[0].number < self._next - _LOOK_BACK):
                del self._pending[producer]
        cursor = min((pending[0].number for pending in self._pending.values() if pending), default=self._next)
        if cursor >= self._saved + _SAVE_EVERY:
            await self._engine.refs.commit({}, {self._cursor_key: records.encode(cursor)})
            self._saved = cursor

    async def _tend(self, producer: str, enough: int, slack: int) -> bool:
        """Bundle what is pending, which scans need most, and then make one merge. Returns whether one was due."""
        pending = self._pending[producer]
        while True:
            _, listing, revision = await self._read(producer)
            while pending and pending[0].number <= listing.upto:
                pending.popleft()
            if not self._is_due(producer, max(enough, 1 if listing.bundles else FAN_IN), slack):
                break
            upto, made = await self._bundle(producer, [it.number for it in pending][:_BATCH_SEGMENTS])
            await self._publish(producer, _Change([], made, range(listing.upto, upto)))
        if group := _due_to_merge(listing.bundles, FAN_IN * slack):
            await self._publish(producer, _Change(group, await self._merge(producer, group)))
        elif (spare := listing.spare()) and not _due_to_merge(
            listing.bundles, FAN_IN
        ):  # No merge can need them.
            await self._retire_spare(producer, revision, listing, spare)
        return bool(group)

    async def _read(self, producer: str) -> tuple[Fence, BundleList, int]:
        fence, (entry,), _ = await self._engine.read([records.BUNDLE + producer], [])
        return (
            (fence, records.decode(entry.value, type=BundleList), entry.revision)
            if entry
            else (fence, BundleList(), 0)
        )

    async def _publish(self, producer: str, change: _Change) -> None:
        """Change the list, unless another bundler has done any of the same work, or dropped our parts."""
        while True:
            _, listing, revision = await self._read(producer)
            kept = [bundle for bundle in listing.bundles if bundle not in change.replaced]
            if (
                len(kept) + len(change.replaced) != len(listing.bundles)
                or (change.advance and change.advance.start != listing.upto)
                or not set(parts_of(change.made)) <= set(listing.objects)
            ):
                return
            listing = BundleList(
                listing.objects, max(listing.upto, change.advance.stop), (*kept, *change.made)
            )
            if await self._swap(producer, revision, listing, parts_of(change.replaced)):
                return

    async def _retire_spare(
        self, producer: str, revision: int, listing: BundleList, names: list[str]
    ) -> None:
        """Retire those of the objects that are in no bundle."""
        spare = set(listing.spare())
        await self._swap(producer, revision, listing, [name for name in names if name in spare])

    async def _swap(
        self, producer: str, revision: int, listing: BundleList, retired: list[str]
    ) -> int | None:
        key, objects = (
            records.BUNDLE + producer,
            tuple(name for name in listing.objects if name not in retired),
        )
        changes = {records.RETIRED + name: b"" for name in retired}
        changes[key] = records.encode(replace(listing, objects=objects))
        return await self._engine.refs.commit({key: revision}, changes)

    async def _bundle(self, producer: str, numbers: list[int]) -> tuple[int, list[Bundle]]:
        """Bundle the first of these segments. Returns how far it got."""
        found = await self._engine.log.get(numbers)
        sizes = np.cumsum([found[n].data_bytes + 16 * found[n].size if n in found else 0 for n in numbers])
        numbers = numbers[: int(sizes.searchsorted(2 * _PART_BYTES)) + 1]
        families: dict[bytes, list[Entries]] = {}
        for start in range(0, len(numbers), _SEGMENTS_A_READ):
            some = {n: found[n] for n in numbers[start : start + _SEGMENTS_A_READ] if n in found}
            for entries in await self._entries(producer, some):
                families.setdefault(entries.values.schema.serialize().to_pybytes(), []).append(entries)
        made = []
        for schema, parts in families.items():
            entries = await asyncio.to_thread(_sorted, parts)
            made.append(Bundle(schema, len(entries.rows), (await self._store(producer, [entries]),)))
        return numbers[-1], made

    async def _entries(self, producer: str, found: dict[int, Segment]) -> list[Entries]:
        """Each segment is fetched in one piece, and all share a call to each holder."""
        engine, objects = self._engine, Prefetched(self._engine.objects)
        await objects.fetch({segment.object: segment.header_span() for segment in found.values()})
        segments = Segments(engine.log, cast(Objects, objects), _CACHE_BYTES)

        async def read(number: int) -> Entries | None:
            segment = found[number]
            try:
                types = await segments.types(segment)
                values = await segments.read(segment, {key: types[key] for key in sorted(segment.keys)})
                claimed = await claims.read(objects.get, engine.store, segment)
            except Unavailable:
                if (await engine.log.read(number, 1))[0]:
                    raise
                return None  # It was collected after we read its entry.
            rows = claimed_addresses(producer, claimed)
            return Entries(rows, np.full(segment.size, number), pa.record_batch(values))

        return list(filter(None, await map_eagerly(read, list(found), len(found))))

    async def _merge(self, producer: str, group: list[Bundle]) -> list[Bundle]:
        """One bundle for all, without the values of collected segments. None, if one of them is lost or damaged."""

        async def exist(numbers: list[int]) -> dict[int, int]:
            return dict.fromkeys(numbers, 0) | await self._engine.log.facts(numbers, lambda _: 1)

        existing = Memo(exist, np.int8)
        parts: list[Part] = []
        waiting: list[Entries] = []
        count = 0
        try:
            async for entries in _interleave([self._chunks(bundle) for bundle in group]):
                if len(kept := np.flatnonzero(await existing.get(entries.numbers))):
                    waiting.append(entries if len(kept) == len(entries.rows) else entries.take(kept))
                    count += len(kept)
                if sum(2 * each.rows.nbytes + each.values.nbytes for each in waiting) >= _PART_BYTES:
                    parts.append(await self._store(producer, waiting))
                    waiting = []
            if waiting:
                parts.append(await self._store(producer, waiting))
        except Lost as error:
            logger.warning("dropping %d bundles: %s", len(group), error)
            return []
        except Unavailable:
            if parts:  # Spare parts stay while a merge is due, so each failed attempt would add its own.
                _, listing, revision = await self._read(producer)
                await self._retire_spare(producer, revision, listing, [part.object for part in parts])
            raise
        return [Bundle(group[0].schema, count, tuple(parts))] if parts else []

    async def _chunks(self, bundle: Bundle) -> AsyncIterator[Entries]:
        for part in bundle.parts:
            directory = await self._engine.bundles.directory(part)
            for start in range(0, part.pages, _READ_PAGES):
                pages = directory[start : start + _READ_PAGES]
                yield (await self._engine.bundles.pages(bundle, part, pages))[0]

    async def _store(self, producer: str, entries: list[Entries]) -> Part:
        """Each part is listed at once, so that a long merge keeps no epoch from closing."""
        key = records.BUNDLE + producer
        fence, _, _ = await self._read(producer)
        async with Lease(self._engine.refs) as lease:
            lease.cover(fence.epoch)
            joined = entries[0] if len(entries) == 1 else await asyncio.to_thread(Entries.join, entries)
            part, data = await asyncio.to_thread(encode_part, fence.epoch, joined)
            await self._engine.objects.put(part.object, data)
            while (await self._engine.refs.get(*fence.guard()))[0]:
                _, listing, revision = await self._read(producer)
                listed = records.encode(replace(listing, objects=(*listing.objects, part.object)))
                if await self._engine.refs.commit({key: revision, **fence.guard()}, {key: listed}):
                    return part
        raise Unavailable("the epoch closed while a part was being stored")


async def _interleave(inputs: list[AsyncIterator[Entries]]) -> AsyncIterator[Entries]:
    """Merge sorted streams, holding a chunk of each."""
    heads = {stream: await anext(stream) for stream in inputs}
    while heads:
        limit = min(head.rows[-1] for head in heads.values())
        ready = []
        for stream, head in list(heads.items()):
            cut = int(head.rows.searchsorted(limit, "right"))
            ready.append(head.slice(0, cut))
            if cut < len(head.rows):
                heads[stream] = head.slice(cut, len(head.rows))
            elif following := await anext(stream, None):
                heads[stream] = following
            else:
                del heads[stream]
        yield await asyncio.to_thread(_sorted, ready)


def _sorted(parts: list[Entries]) -> Entries:
    joined = Entries.join(parts)
    return joined.take(ascending_order(joined.rows))


def _due_to_merge(bundles: Sequence[Bundle], enough: int) -> list[Bundle]:
    """Bundles of the same keys and about the same size, if there are enough."""
    tiers: dict[tuple[bytes, int], list[Bundle]] = {}
    for bundle in bundles:
        if len(bundle.parts) <= _MAX_MERGED_PARTS:
            tiers.setdefault((bundle.schema, (bundle.entries.bit_length() + 1) // 4), []).append(bundle)
    return next((tier[:FAN_IN] for tier in tiers.values() if len(tier) >= enough), [])
