"""A holder's keeper stores the runs of its shares as objects, and drops the stored runs that others supersede.

A share's first holder does so at once. The others step in only with runs that it has left unstored for long. Any number
may store at a time: that only wastes work, since a run is a fact about the log.
"""

import asyncio
import logging
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from hedgerow.cluster.indexing import folders
from hedgerow.cluster.indexing.archive import sources_of
from hedgerow.cluster.indexing.catalog import Catalog, extent_of, unchanged
from hedgerow.cluster.indexing.protocol import archive_shares
from hedgerow.cluster.map.live import LiveMap
from hedgerow.collect import epochs
from hedgerow.errors import Unavailable
from hedgerow.format.index_runs import StoredRun
from hedgerow.format.records import encode
from hedgerow.index import extents
from hedgerow.index.feed import Erasures, Log
from hedgerow.index.interface import ALL, Slots
from hedgerow.index.run import Damaged, Extent, Run, new_seed
from hedgerow.storage.objects import object_name
from hedgerow.storage.reserve import Filling
from hedgerow.util.tasks import map_limited, retry, side_by_side

LEAST_SEGMENTS, LEAST_BYTES = 256, 1 << 20
"""New runs are stored once they have so many segments or bytes in all. Less is quickly read from the log."""
_POLL_SECONDS = 0.5
_RECHECK_SECONDS = 30
"""While no new run appears, the catalog is read this often."""
_SLACK_SECONDS = 20
"""Each holder leaves a run to the one before it for this long."""
_ABANDONED_SECONDS = 60
_STEP_PARTS = 4
"""So many parts of a run are put at once, and listed by one transaction."""
_RETRY_SECONDS = (0.5, 1, 2, 4, 8)
_REST = 1
"""After each step of storing a merged run, for which no recovery waits, the keeper rests this many times as long."""

logger = logging.getLogger(__name__)


async def store_runs(live: LiveMap, history: str, catalog: Catalog, log: Log) -> NoReturn:
    def places() -> tuple[tuple[Slots, int], ...] | None:
        id, shares = live.me.id, (*live.map.index, *archive_shares(live.map.index))
        return tuple((it.slots, it.holders.index(id)) for it in shares if id in it.holders) or None

    async def store(places: tuple[tuple[Slots, int], ...]) -> None:
        storers = [
            Storer(
                *sources_of(slots, catalog, log), folders.path_of(live.me, history, slots), rank, takes_new
            )
            for slots, rank in places
            for takes_new in (True, False)
        ]
        await side_by_side(*(it.run() for it in storers))

    await live.run_with(places, store)


class Storer:
    """Stores one share's runs: either those with new segments or the merged ones, so that a large merge delays no new
    run."""

    def __init__(self, catalog: Catalog, log: Log, folder: Path, rank: int, takes_new: bool) -> None:
        self._catalog, self._log, self._folder = catalog, log, folder
        self._slack_seconds, self._takes_new = rank * _SLACK_SECONDS, takes_new
        self._now = asyncio.get_running_loop().time
        self._files: dict[tuple[Extent, int], float] = {}
        """Each run's extent and size, and when it was first seen."""
        self._unfinished: dict[StoredRun, float] = {}
        """The records of the runs that are being stored, and when each was first seen."""

    async def run(self) -> NoReturn:
        known, recheck_at = set[tuple[Extent, int]](), 0.0
        while True:
            await asyncio.sleep(_POLL_SECONDS * (1 if self._takes_new and not self._slack_seconds else 10))
            files, now = await asyncio.to_thread(folders.runs_in, self._folder), self._now()
            self._files = {it: self._files.get(it, now) for it in files}
            ripe = {it for it, since in self._files.items() if now >= since + self._slack_seconds}
            if ripe and (ripe != known or now >= recheck_at):
                known, recheck_at = ripe, now + _RECHECK_SECONDS
                try:
                    await self.store_due(dict(sorted(ripe)))
                except (Unavailable, OSError, Damaged) as error:
                    logger.info("the index's runs are not stored yet: %s", error)
                    recheck_at = self._now() + _RETRY_SECONDS[-1]

    async def store_due(self, sizes: dict[Extent, int]) -> None:
        stored, objects = await self._tidy(), self._catalog.objects
        coming = [extent_of(it) for it in self._unfinished]
        if self._takes_new:
            # Only the first holder's own unfinished records may be of a process that has died.
            news = {it: extents.news(it, stored + (coming if self._slack_seconds else [])) for it in sizes}
            new_bytes = sum(sizes[it] * count // (it.last + 1 - it.first) for it, count in news.items())
            is_enough = sum(news.values()) >= LEAST_SEGMENTS or new_bytes >= LEAST_BYTES
            due = [it for it, count in news.items() if count and is_enough]
        else:
            due = [it for it in sizes if not extents.news(it, stored) and extents.joins(it, stored + coming)]
        if due and not (isinstance(objects, Filling) and await objects.is_short_of_room()):
            for extent in due:
                with suppress(FileNotFoundError):  # It has been merged.
                    await self._store(await asyncio.to_thread(Run, self._folder / extent.name()))
            await self._tidy()

    async def _tidy(self) -> list[Extent]:
        """Drop what is superseded or abandoned. Returns the extents of the complete runs."""
        runs, now = await self._catalog.runs(), self._now()
        self._unfinished = {it: self._unfinished.get(it, now) for it in runs if not it.is_complete}
        for run, since in list(self._unfinished.items()):
            if now > since + _ABANDONED_SECONDS and await self._catalog.drop(run):
                del self._unfinished[run]
        complete = {it: extent_of(it) for it in runs if it.is_complete}
        gone, slots = extents.superseded(complete), folders.slots_of(self._folder.name) or ALL
        for run in sorted(gone, key=lambda it: it.key):
            if (its := complete[run]).slots & slots or not its.slots:
                await self._catalog.drop(run, unchanged(_around(its, complete.keys() - gone)))
        return [extent for run, extent in complete.items() if run not in gone]

    async def _store(self, run: Run) -> None:
        """Store a run, if it still agrees with the log.

        Its record is made first and guards every later step, so the tests that follow stay true. That holds because a
        shard that is rebuilt deletes its files and then all records, and a store that goes back in time loses the
        record.
        """
        record = StoredRun(
            (), run.path.name, run.size_bytes, run.parts.ending, new_seed(), self._catalog.of_archive
        )
        if not await self._catalog.refs.commit({record.key: 0}, {record.key: encode(record)}):
            return
        try:
            if (
                (await asyncio.to_thread(Run, run.path)).seed == run.seed
                and await run.checkpoints.agree(self._log, run.first, run.last)
                and await Erasures(self._log).include(run.holes())
            ):
                await self._fill(run, record)
        finally:
            with suppress(Unavailable):
                if (left := await self._catalog.current(record)) and not left.is_complete:
                    await self._catalog.drop(left)

    async def _fill(self, run: Run, record: StoredRun | None) -> None:
        while record and not record.is_complete:
            began = self._now()
            record = await retry(partial(self._step, run, record), _RETRY_SECONDS, Unavailable)
            if not self._takes_new:
                await asyncio.sleep(_REST * (self._now() - began))

    async def _step(self, run: Run, record: StoredRun) -> StoredRun | None:
        """Store and list the next parts, unless their epoch closes first. Returns the record as it then is."""
        refs, objects = self._catalog
        fence = await epochs.current(refs)

        def make(blocks: range) -> tuple[str, bytes]:
            data = record.encode(blocks, run.read(*record.place_of(blocks)))
            return object_name(fence.epoch, data), data

        async def put(part: int) -> str:
            name, data = await asyncio.to_thread(make, record.blocks_of(part))
            await objects.put(name, data)
            return name

        names = await map_limited(put, range(len(record.objects), record.part_count)[:_STEP_PARTS])
        longer = replace(record, objects=(*record.objects, *names))
        if await refs.commit({**fence.guard(), **unchanged([record])}, {record.key: encode(longer)}):
            return longer
        return await self._catalog.current(record)


def _around(extent: Extent, runs: Collection[StoredRun]) -> list[StoredRun]:
    """The runs that have all of this extent's segments, in any of its slots."""
    return [
        run
        for run in runs
        if (it := extent_of(run)).slots & extent.slots and it.first <= extent.first and extent.last <= it.last
    ]
