"""A shard takes the stored runs that it lacks, which is far quicker than to read a long log again.

It uses each as soon as it has the ends of its file, and the rest follows in the background.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import repeat, takewhile
from pathlib import Path

from hedgerow.cluster.indexing.catalog import Catalog, extent_of
from hedgerow.cluster.indexing.co_holders import CoHolders, Progress
from hedgerow.cluster.indexing.downloads import OF_OTHERS, PARTS_AT_ONCE, Download, Lanes
from hedgerow.errors import Unavailable
from hedgerow.format.index_runs import StoredRun
from hedgerow.index import extents, histories
from hedgerow.index.interface import Slots
from hedgerow.index.run import Damaged, Extent
from hedgerow.index.shard import Shard
from hedgerow.storage import own_files
from hedgerow.util.tasks import abandon, map_limited, retry, spawn

_LEAST_FRACTION, _LEAST_SEGMENTS, _LEAST_BYTES = 1 / 8, 1024, 8 << 20
"""A run is taken if what is new in it comes to any of these."""
_TRIES = 2
"""A stored run is taken this often. If the shard found fault with it each time, it is dropped, and so stored again."""
_BACKGROUND_READS = 4
_SHARED_BYTES = 32 << 20
"""A holder that lacks so much shares the work with its `CoHolders`."""
_DEALING_SECONDS = 0.5
_PRESSING_SECONDS = 15.0
"""A holder holds up repair for this long at most while it opens runs, and as long again while it fills them."""
_PAUSE_SECONDS, _PATIENCE_SECONDS = 1, 60
"""If no object can be read for this long, the runs with gaps are computed from the log."""

logger = logging.getLogger(__name__)


class Copier:
    def __init__(
        self,
        catalog: Catalog,
        slots: Slots,
        shard: Shard,
        folder: Path,
        co_holders: CoHolders,
        is_level: Callable[[], bool],
    ) -> None:
        """`is_level` says whether the shard has read the log's tail."""
        self._catalog, self._slots, self._shard, self._folder = catalog, slots, shard, folder
        self._downloads: list[Download] = []
        self._tries, self._faults = Counter[str](), Counter[str]()
        self._lanes, self._now = Lanes(), asyncio.get_running_loop().time
        self._co_holders, self._is_level = co_holders, is_level
        self._lacks_own_slots = False
        self._pressing_seconds = {True: _PRESSING_SECONDS, False: _PRESSING_SECONDS}
        """What is left of them, by whether it has runs to fill."""
        self._sharing: asyncio.Task[None] | None = None
        self._stops = self._copies = 0
        self._filling: list[asyncio.Task[None]] = []
        for left in own_files.files(folder, histories.PARTIAL):
            with suppress(OSError):
                left.unlink()

    def missing_segments(self) -> int:
        """About how many segments' worth of the shard's runs has yet to come.

        It falls with the bytes, or the balancer would take the holder for stuck. Runs of different slots overlap.
        """
        if not self._downloads:
            return 0
        runs, size_bytes = (
            [it.run for it in self._downloads],
            sum(it.stored.size_bytes for it in self._downloads),
        )
        span = max(it.last for it in runs) + 1 - min(it.first for it in runs)
        return math.ceil(span * self.progress().missing_bytes / size_bytes)

    @property
    def is_busy(self) -> bool:
        """Whether it lacks much."""
        return self._sharing is not None

    def progress(self) -> Progress:
        missing_bytes = sum(math.ceil(it.stored.size_bytes * it.missing_fraction) for it in self._downloads)
        return Progress(self._shard.position, missing_bytes)

    async def copy(self) -> None:
        """Whatever fails is left for another time, or to be read from the log."""
        stops, began = self._stops, self._now()
        downloads = [Download(self._catalog, it, self._folder, self._lanes) for it in await self._wanted()]
        self._copies += 1
        size_bytes, listed = sum(it.stored.size_bytes for it in downloads), self._now()
        if size_bytes >= _SHARED_BYTES and not self._sharing:
            self._lacks_own_slots = True
            last = max(extent_of(it.stored).last for it in downloads)
            self._sharing = spawn(self._share_the_work(last, size_bytes))
        try:
            are_open = await map_limited(self._open, downloads)
            opened = [it for it, is_open in zip(downloads, are_open, strict=True) if is_open]
            is_current, opened_at = opened and stops == self._stops, self._now()
            others = await self._shard.adopt([it.run for it in opened]) if is_current else []
            for each in opened:
                self._tries[each.stored.key] += 1
                self._faults[each.stored.key] += 1  # Unless it is given up for this machine's own trouble.
                each.is_spoilt |= each.run in others
            self._downloads += [it for it in opened if self._shard.uses(it.run)]
            if is_current:
                logger.info(
                    "the index took %d stored runs, and is at segment %d: %.1f s to list them, %.1f to open them"
                    " and %.1f to test them",
                    *(
                        len(opened),
                        self._shard.position,
                        listed - began,
                        opened_at - listed,
                        self._now() - opened_at,
                    ),
                )
        finally:
            self._copies -= 1
            for each in {*downloads} - {*self._downloads}:
                each.remove()
        if self._downloads and all(it.done() for it in self._filling):
            self._filling = [spawn(self._fill())]
        for each in downloads:
            await self._drop_if_spoilt(each)

    def stop(self) -> None:
        """Give up the runs that have gaps, and those that a `copy` has chosen."""
        self._stops += 1
        abandon(self._filling)
        for each in self._downloads:
            self._shard.give_up(each.run)
            each.remove()
        self._downloads, self._filling = [], []

    async def _wanted(self) -> list[StoredRun]:
        def own(run: StoredRun) -> Extent:
            return (extent := extent_of(run))._replace(slots=extent.slots & self._slots)

        def is_worth_taking(run: StoredRun, extent: Extent) -> bool:
            fraction = (news := extents.news(extent, held)) / (extent.last + 1 - extent.first)
            return (
                fraction >= _LEAST_FRACTION
                or news >= _LEAST_SEGMENTS
                or fraction * run.size_bytes >= _LEAST_BYTES
            )

        stored = {it: own(it) for it in await self._catalog.runs() if it.is_complete and own(it).slots}
        self._tries, self._faults = (
            Counter({it.key: counts[it.key] for it in stored}) for counts in (self._tries, self._faults)
        )
        held, wanted = self._shard.extents(), []
        for run in sorted(stored.keys() - extents.superseded(stored), key=lambda it: (stored[it], it.key)):
            if is_worth_taking(run, stored[run]):
                if self._tries[run.key] < _TRIES:
                    wanted.append(run)
                elif self._faults[run.key] >= _TRIES:
                    await self._catalog.drop(run)
        return wanted

    async def _share_the_work(self, last: int, size_bytes: int) -> None:
        """Until the holders together have one copy, and so answer at full speed, they have the links to themselves."""
        try:
            while self._downloads or self._copies:
                await self._co_holders.deal(last, size_bytes, self.progress())
                is_urgent = (
                    self._lacks_own_slots or not self._is_level()
                ) and not self._co_holders.has_whole_one
                if is_urgent and self._pressing_seconds[is_filling := bool(self._downloads)] > 0:
                    self._pressing_seconds[is_filling] -= _DEALING_SECONDS
                    spawn(self._co_holders.hold_up_repair())
                await asyncio.sleep(_DEALING_SECONDS)
        finally:
            self._co_holders.end()
            self._sharing = None

    async def _open(self, download: Download) -> bool:
        try:
            await download.open()
        except (Unavailable, OSError, Damaged) as error:
            logger.info("the index's file %s was not copied: %s", download.stored.name, error)
            return False
        return True

    async def _fill(self) -> None:
        now = self._now
        read_at = now()

        async def take(own: Slots, rank: int, step: tuple[Download, int]) -> None:
            nonlocal read_at
            if own != self._co_holders.own:
                return
            del left[step]
            download, part = step
            pauses = takewhile(lambda _: now() < read_at + _PATIENCE_SECONDS, repeat(_PAUSE_SECONDS))
            try:
                if self._shard.uses(download.run):
                    await retry(partial(download.fill, part, rank > 0), pauses, Unavailable)
                    read_at = now()
                if self._shard.uses(download.run) and download.run.fetch and not download.missing_fraction:
                    download.finish()
                    self._shard.note_whole(download.run)
            except (Unavailable, OSError, Damaged) as error:
                logger.info("the index's file %s was not copied: %s", download.stored.name, error)
                if self._shard.uses(download.run) and not isinstance(error, Damaged):
                    self._faults[download.stored.key] -= 1
                self._shard.give_up(download.run)

        while downloads := list(self._downloads):
            began, seconds = now(), [0.0] * (OF_OTHERS + 2)
            # Files take turns, since each takes one write at a time.
            steps = [(it, part) for it in downloads for part in range(it.stored.part_count)]
            left = dict.fromkeys(sorted(steps, key=lambda it: it[1]))
            while left:
                own = self._co_holders.own
                ranks = {it: it.ranks(own) for it in downloads}
                rank = min(ranks[it][part] for it, part in left)
                due = [(it, part) for it, part in left if ranks[it][part] == rank]
                self._lacks_own_slots = rank < OF_OTHERS
                at_once, rank_began = PARTS_AT_ONCE if self._lacks_own_slots else _BACKGROUND_READS, now()
                await map_limited(partial(take, own, rank), due, at_once)
                seconds[rank] += now() - rank_began
            logger.info(
                "the index copied %d runs of %.1f MB in %.1f s: %.1f for its own slots' tags, %.1f for their entries"
                " and %.1f for the rest. So far, searches have read %d scattered blocks, after surveys of %.1f s",
                *(len(downloads), sum(it.stored.size_bytes for it in downloads) / 1e6),
                *(now() - began, *seconds[:OF_OTHERS], sum(seconds[OF_OTHERS:])),
                *(self._lanes.scattered_blocks, self._lanes.survey_seconds),
            )
            for each in downloads:
                self._downloads.remove(each)
                each.remove()
                with suppress(Unavailable):
                    await self._drop_if_spoilt(each)

    async def _drop_if_spoilt(self, download: Download) -> None:
        if download.is_spoilt:
            logger.warning("the index's stored run %s is lost, or of another log", download.stored.name)
            await self._catalog.drop(download.stored)
