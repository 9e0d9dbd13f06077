"""The archive's share of the index, which finds old op ids. See `journal/a-share-for-op-ids.md`.

It is a shard like the others, of a log in which only the archive's segments make claims. Once its stored runs cover
the archive, it sets the key `ARCHIVE_APART`, for good. A collector that has read that key marks its new segments, and
the other shares pass over those. So whoever finds the key absent may ask the other shares about all that was archived
before, and the archive's share is always right.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from hedgerow.cluster.indexing.catalog import ArchiveCatalog, Catalog, extent_of
from hedgerow.cluster.indexing.protocol import ARCHIVE
from hedgerow.collect import keys
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format.index_runs import ARCHIVE_APART
from hedgerow.format.segment import Segment
from hedgerow.index import extents
from hedgerow.index.feed import Log
from hedgerow.index.interface import ALL, Slots
from hedgerow.index.run import Extent
from hedgerow.storage.objects import Bytes
from hedgerow.storage.refs import Refs

_POLL_SECONDS = 2
_UNSTORED_SEGMENTS = 2048
"""The archive's share takes over once its stored runs lack at most so many segments, which a holder quickly reads from
the log."""


class SiftedLog:
    """The log as the archive's share sees it, or as the others do. Segments that are not theirs make no claims."""

    def __init__(self, log: Log, of_archive: bool) -> None:
        self._log = log
        self._sifted = _for_archive if of_archive else _for_others

    async def read(self, first: int, count: int) -> Sequence[Segment | None]:
        return self._sifted(await self._log.read(first, count))

    async def follow(self, first: int, upto: int) -> Sequence[Segment | None]:
        return self._sifted(await self._log.follow(first, upto))

    async def packed_claims(self, segment: Segment, slots: range) -> Bytes:
        return await self._log.packed_claims(segment, slots)

    async def is_lost(self, segment: Segment) -> bool:
        return await self._log.is_lost(segment)

    async def collected(self, first: int, last: int) -> bytes:
        return await self._log.collected(first, last)


def sources_of(share: Slots, catalog: Catalog, log: Log) -> tuple[Catalog, Log]:
    return ArchiveCatalog(*catalog) if share == ARCHIVE else catalog, SiftedLog(log, share == ARCHIVE)


async def wait_for_archive(refs: Refs) -> None:
    """Return once the store has archived something. Until then it needs no share for the archive."""
    while True:
        with suppress(Unavailable):
            if await _archived(refs):
                return
        await asyncio.sleep(_POLL_SECONDS)


async def take_over(catalog: Catalog) -> None:
    """Set `ARCHIVE_APART`, as soon as any holder could answer from the archive's stored runs."""
    while True:
        with suppress(Unavailable):
            if (await catalog.refs.get(ARCHIVE_APART))[0]:
                return
            stored = [extent_of(it) for it in await ArchiveCatalog(*catalog).runs() if it.is_complete]
            if extents.news(Extent(1, await _archived(catalog.refs), ALL), stored) <= _UNSTORED_SEGMENTS:
                await catalog.refs.commit({ARCHIVE_APART: 0}, {ARCHIVE_APART: b""})
        await asyncio.sleep(_POLL_SECONDS)


async def _archived(refs: Refs) -> int:
    return (await keys.load(refs, records.EPOCH, records.Epoch(0)))[0].archived


def _for_others(entries: Sequence[Segment | None]) -> list[Segment | None]:
    return [_without_claims(it, it.object) if it and it.is_indexed_apart else it for it in entries]


def _for_archive(entries: Sequence[Segment | None]) -> list[Segment | None]:
    """The log as the archive's share sees it.

    The other segments' objects get new names there. So this share's checkpoints differ from the others', and no shard
    takes a run of the other kind.
    """
    return [
        _without_claims(it, it.object[:-16:-1]) if it and it.producer != records.ARCHIVE_PRODUCER else it
        for it in entries
    ]


def _without_claims(segment: Segment, object: str) -> Segment:
    return replace(segment, object=object, slots=bytes(len(segment.slots)), claims_hash=b"")
