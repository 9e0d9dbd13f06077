"""What follows from lost objects: the rows whose audio is gone, and the caches that must be forgotten."""

import asyncio
from collections.abc import Container

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from hedgerow.api.limits import ABSORBED
from hedgerow.collect import compaction, keys, logparts, mark
from hedgerow.engine.core import Engine
from hedgerow.engine.data.segments import Segments
from hedgerow.engine.graph.version import Version
from hedgerow.engine.links.absorbed import head as absorbed_head
from hedgerow.engine.operations import directory
from hedgerow.format import index_runs, payloads, records
from hedgerow.format.bundle import BundleList, parts_of
from hedgerow.format.claims import I64, POSITION_BITS, POSITION_MASK, grouped
from hedgerow.format.pack import Pointer
from hedgerow.format.payloads import APART
from hedgerow.format.records import Ref, decode
from hedgerow.format.segment import Segment

# ------------------------------------------------------------------------------------------------------------
# Which rows have their audio in parts that are lost, and whether any branch or pin still shows one.


class LostAudio:
    def __init__(self, lost: Container[str]) -> None:
        self._lost = lost
        self.parts: dict[int, str] = {}
        """The objects, by their segments' numbers."""
        self.naming: dict[int, Segment] = {}
        """The segments that have rows in them."""
        self.segments: dict[int, str] = {}
        """Those of rows or values that are lost themselves, with any small payloads."""
        self.linking: dict[int, Segment] = {}
        """Those with links, whose audio may have been absorbed into what is lost."""

    def meet(self, number: int, segment: Segment | None) -> None:
        """Give it the log's entries in order."""
        if segment and segment.producer == records.PART_PRODUCER and segment.object in self._lost:
            self.parts[number] = segment.object
        elif segment and segment.producer != records.ARCHIVE_PRODUCER and segment.object in self._lost:
            self.segments[number] = segment.object
        elif segment:
            if not self.parts.keys().isdisjoint(segment.parts):
                self.naming[number] = segment
            if segment.has_links:
                self.linking[number] = segment

    async def needs_segments(self, version: Version, absorbed: Version | None) -> bool:
        """Whether it holds a lost segment, or has links that one of the hidden branch may have been for."""
        is_doubtful = absorbed is not None and (await absorbed.are_live(self.segments)).any()
        return bool((await version.are_live([*self.segments, *(self.linking if is_doubtful else ())])).any())

    async def rows(self, segments: Segments, absorbed: Version | None) -> tuple[I64, I64]:
        """The address of each such row, once for each of its lost parts, and that part's number.

        A row of the hidden branch, `absorbed`, is needed only through the rows that link to it, which are given too.
        """
        found: list[tuple[int, int]] = []
        for number, segment in self.naming.items():
            aparts = (await segments.read(segment, {APART: pa.binary()}))[APART].to_pylist()
            found += (
                (number << POSITION_BITS | position, place[0])
                for position, apart in enumerate(aparts)
                if apart
                for place in payloads.places(apart)
                if place[0] in self.parts
            )
        found += await self._links_to(segments, absorbed, found) if absorbed and found else ()
        addresses, parts = np.array(found, np.int64).reshape(-1, 2).T
        return addresses, parts

    async def _links_to(
        self, segments: Segments, absorbed: Version, rows: list[tuple[int, int]]
    ) -> list[tuple[int, int]]:
        addresses, parts = (every := np.array(rows, np.int64))[await absorbed.holds(every[:, 0])].T
        lost: dict[str, list[int]] = {}
        for number, at in grouped(addresses >> POSITION_BITS):
            ids = (await segments.read(self.naming[number], {"id": pa.string()}))["id"]
            for id, part in zip(ids.take(addresses[at] & POSITION_MASK), parts[at].tolist(), strict=True):
                lost.setdefault(id.as_py(), []).append(part)
        found: list[tuple[int, int]] = []
        for number, segment in self.linking.items() if lost else ():
            linked = payloads.links_among((await segments.read(segment, {APART: pa.binary()}))[APART])
            for position, link in linked.items():
                found += (
                    (number << POSITION_BITS | position, it)
                    for it in lost.get(payloads.absorbed_id(link), ())
                )
        return found


class Past:
    """Tells which of some lost objects only earlier commits need.

    It can be asked again, or after a cancellation, and then reads only the entries and heads that are new to it.
    """

    def __init__(self, engine: Engine, lost: Container[str]) -> None:
        self.lost = lost
        self._engine = engine
        self._audio = LostAudio(lost)
        self._met = 0
        self._hidden = ""
        self._rows: tuple[I64, I64] | None = None
        self._shown: dict[Pointer, set[str]] = {}
        self._lock = asyncio.Lock()

    async def names(self) -> set[str]:
        """The parts and segments of which no branch or pin shows anything now."""
        async with self._lock:
            heads = {
                decode(entry.value, type=Ref).head
                async for page in keys.pages(directory.Listing(self._engine), records.REF)
                for key, entry in page
                if key != records.REF + ABSORBED
            }
            if self._hidden != (hidden := await absorbed_head(self._engine)):
                self._hidden, self._rows, self._shown = hidden, None, {}
            absorbed = await self._engine.commits.version(hidden) if hidden else None
            async for number, segment in logparts.entries(self._engine, self._met + 1):
                self._audio.meet(number, segment)
                self._met = number
                if number in self._audio.naming or number in self._audio.linking:
                    self._rows = None
            rows = self._rows = self._rows or await self._audio.rows(self._engine.segments, absorbed)
            self._shown = {head: self._shown[head] for head in heads & self._shown.keys()}
            for head in heads - self._shown.keys():
                self._shown[head] = await self._shown_by(head, absorbed, *rows)
            return self._all().difference(*self._shown.values())

    def _all(self) -> set[str]:
        return {*self._audio.parts.values(), *self._audio.segments.values()}

    async def _shown_by(
        self, head: Pointer, absorbed: Version | None, addresses: I64, parts: I64
    ) -> set[str]:
        version = await self._engine.commits.version(head)
        if await self._audio.needs_segments(version, absorbed):
            return self._all()  # It may name any of the parts.
        return {self._audio.parts[number] for number in parts[await version.holds(addresses)].tolist()}


# ------------------------------------------------------------------------------------------------------------
# Forgetting the bundles, the compacted rows and the index's runs that other refs have freed.
#
# They are caches, but `check` counts all that the refs list.


async def forget_lost_caches(engine: Engine) -> None:
    for producer in await keys.suffixes(engine.refs, records.BUNDLE):
        while not await _forget_in(engine, records.BUNDLE + producer):
            pass
    lost = set(await mark.unlisted(engine, await compaction.objects(engine)))
    await compaction.drop_objects(engine, lost.__contains__)
    for entry in (await keys.suffixes(engine.refs, index_runs.PREFIX)).values():
        run = records.decode(entry.value, type=index_runs.StoredRun)
        if await mark.unlisted(engine, run.objects):
            await engine.refs.commit({run.key: entry.revision}, run.dropping())


async def _forget_in(engine: Engine, key: str) -> bool:
    """A part that is only out of reach goes too, which costs speed. The bundler retires the others of its bundle."""
    listing, revision = await keys.load(engine.refs, key, BundleList())
    if not (lost := set(await mark.unlisted(engine, listing.objects))):
        return True
    objects = tuple(name for name in listing.objects if name not in lost)
    bundles = tuple(each for each in listing.bundles if lost.isdisjoint(parts_of([each])))
    changes = {records.RETIRED + name: b"" for name in sorted(lost)}
    changes[key] = records.encode(replace(listing, objects=objects, bundles=bundles))
    return bool(await engine.refs.commit({key: revision}, changes))
