"""A node's background work on its objects: listing, catching up, mending, scrubbing and moving."""

import asyncio
import logging
import random
import sqlite3
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing, suppress
from functools import partial
from time import monotonic, thread_time
from typing import NoReturn

import numpy as np
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import Cursor, Progress
from hedgerow.cluster.replicas.names import lengths_of, unpack
from hedgerow.cluster.replicas.repair.catalog import EMPTIED, NO_EPOCH, Catalog, CatalogThread
from hedgerow.cluster.replicas.repair.fetching import Fetcher
from hedgerow.cluster.replicas.repair.following import Follower
from hedgerow.cluster.replicas.repair.making import Maker, encoded
from hedgerow.cluster.replicas.repair.mover import Mover
from hedgerow.cluster.replicas.repair.placing import Published, review_forfeited
from hedgerow.cluster.replicas.repair.plans import decoding, era_of
from hedgerow.cluster.replicas.throttle import give_way
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import name_of
from hedgerow.storage.objects import Damaged, Lost, epoch_of
from hedgerow.util.tasks import side_by_side

SCAN_SECONDS = 0.3
SCAN_CPU_SHARE = 0.05
LONGEST_SCAN_REST_SECONDS = 5

SCRUB_BYTES_PER_SECOND = 16 << 20
SCRUB_LEAST_COST_BYTES = 64 << 10
SCRUB_STEP_BYTES = 4 << 20
"""The scrub rests after each step of this size, and not after each copy, since to wake costs more than to verify a
small one."""
SCRUB_REST_SECONDS = 20

TORN_RETRY_SECONDS = 30

logger = logging.getLogger(__name__)


async def keep(
    peers: Peers,
    is_unpublished: Callable[[str], Awaitable[bool]] = lambda _: asyncio.sleep(0, False),
    is_garbage: Callable[[str], Awaitable[bool]] = lambda _: asyncio.sleep(0, False),
    published: Published | None = None,
) -> None:
    """Run a keeper until cancelled. After any surprise, lost files included, it starts and catches up again.

    An object that `is_unpublished` does not count as missing. A move is stricter: it may leave behind only what
    `is_garbage`, and so never will be published.
    """
    if not (me := peers.live.me).storage:
        await asyncio.Event().wait()
    disk = Disk(me)
    while True:
        try:
            with closing(CatalogThread()) as catalog:
                followed = await catalog.open(disk, map := peers.live.map, me.id)
                await Keeper(map, disk, peers, catalog, followed, is_unpublished, is_garbage, published).run()
        except Exception as error:
            logger.warning("%s is not whole, and repair starts again: %r", me.name, error)
            with suppress(OSError):
                disk.report(replace(disk.progress(), has_kept_its_disk=False, version=0))
            if not _is_no_fault_of_the_catalog(error):
                await asyncio.to_thread(disk.want_vanished)
                with suppress(OSError):
                    disk.catalog.unlink()
        await asyncio.sleep(1)


def _is_no_fault_of_the_catalog(error: Exception) -> bool:
    """Whether to keep the catalog after this error. A new catalog must list the whole disk and follow every feed from
    its start, and would not cure a lack of room."""
    lacks = sqlite3.SQLITE_FULL, sqlite3.SQLITE_NOMEM, sqlite3.SQLITE_BUSY
    return (
        isinstance(error, OSError | Unavailable | MemoryError)
        or getattr(error, "sqlite_errorcode", 0) in lacks
    )


class _NewEra(Exception):
    pass


class Keeper:
    def __init__(
        self,
        map: Map,
        disk: Disk,
        peers: Peers,
        catalog: CatalogThread,
        followed: Mapping[str, Cursor],
        is_unpublished: Callable[[str], Awaitable[bool]],
        is_garbage: Callable[[str], Awaitable[bool]],
        published: Published | None,
    ) -> None:
        self._disk = disk
        self._peers = peers
        self._live = peers.live
        self._catalog = catalog
        self._is_unpublished = is_unpublished
        self._torn: dict[str, float] = {}
        """When to look again for each key whose object cannot be read, and was never published. Those do not count as
        missing."""
        self._beyond_repair: set[str] = set()
        """The keys whose objects cannot be read, whether published or not."""
        self._whole = asyncio.Event()
        self._maker = Maker(disk, peers)
        self._fetcher = Fetcher(disk, peers, catalog, self._maker)
        self._follower = Follower(map, peers, catalog, self._fetcher, followed, self._whole)
        self._fetcher.is_urgent = lambda: self._follower.is_at_last_margin()
        self._mover = Mover(peers, catalog, disk, self._maker, is_garbage, published)

    async def run(self) -> None:
        await self._scan()
        await side_by_side(
            self._follow_forever(),
            self._stay_whole(),
            self._scan_forever(),
            self._mover.run(),
            _repeat(self._mend, rest_seconds=0.5, rest_ratio=1),
            _repeat(self._review_losses, rest_seconds=1, rest_ratio=10),
            _repeat(partial(review_forfeited, self._live, self._maker), rest_seconds=3, rest_ratio=100),
            _repeat(self._scrub, rest_seconds=SCRUB_REST_SECONDS, rest_ratio=4),
        )

    async def _follow_forever(self) -> NoReturn:
        async def watch_era() -> NoReturn:
            while era_of(self._live.map) == self._follower.era:
                await self._live.newer(self._live.map.version)
            raise _NewEra

        while True:
            with suppress(_NewEra):
                await side_by_side(self._follower.run(), watch_era())
            self._follower = Follower(
                self._live.map, self._peers, self._catalog, self._fetcher, {}, self._whole
            )

    async def _stay_whole(self) -> NoReturn:
        await self._whole.wait()
        (self._disk.notes / EMPTIED).unlink(missing_ok=True)
        await self._scan()  # What it could not rebuild must count as missing from the first.
        with self._disk.declared_whole():
            logger.info("%s has caught up, and is whole", self._live.me.name)
            while self._disk.is_whole():
                await asyncio.sleep(1)
        raise OSError(f"{self._disk.objects.path} was replaced")

    async def _scan_forever(self) -> NoReturn:
        while True:
            version, cpu_seconds = self._live.map.version, await self._scan()
            await asyncio.sleep(SCAN_SECONDS + cpu_seconds)
            rest_until = monotonic() + min(cpu_seconds / SCAN_CPU_SHARE, LONGEST_SCAN_REST_SECONDS)
            while (left := rest_until - monotonic()) > 0 and not self._is_scan_awaited(version):
                await asyncio.sleep(min(left, SCAN_SECONDS))

    def _is_scan_awaited(self, scanned_version: int) -> bool:
        return self._live.map.version > scanned_version or self._follower.is_anyone_catching_up()

    async def _scan(self) -> float:
        """Bring the catalog up to date with the disk, and report the keeper's progress. Returns the seconds of CPU that
        this took."""
        map, follower, mover = self._live.map, self._follower, self._mover
        lacking = set[str]().union(*(source.lacking for source in follower.sources))
        followed = follower.followed() if follower.era == era_of(map) else {}

        def scan(catalog: Catalog) -> float:
            began = thread_time()
            catalog.scan(map, followed)
            held, missing = catalog.summary, lacking.union(self._disk.wanted()).difference(self._torn.copy())
            lost = set(self._disk.losses.names())  # After the wanted, which become these.
            progress = Progress(
                objects=held.objects,
                missing=len(lost.union(name_of(key) for key in missing)),
                misplaced=held.misplaced,
                waiting_for=follower.waiting_for,
                stored_bytes=held.stored_bytes,
                beyond_repair=len(lost.union(name_of(key) for key in missing & self._beyond_repair.copy())),
                only_in_history=len(lost & self._disk.losses.only_in_history()),
                hung=self._disk.is_hung(),
                has_kept_its_disk=not (self._disk.notes / EMPTIED).exists(),
                version=map.version,
            )
            if len(map.layouts) > 1:
                progress.walked, progress.scans = mover.walked, held.scans
                progress.to_move, progress.crowded = catalog.count_from(mover.passed), mover.crowded
                progress.failing = mover.failing
                stuck, stranded, progress.loss = mover.missed(map)
                progress.stuck, progress.stranded = mover.stuck + stuck, 0 if stuck else stranded
            self._disk.report(progress)
            return thread_time() - began

        return await self._catalog.call(scan)

    async def _mend(self) -> None:
        """Replace what a reader, the scrub or a follower noted."""
        if await self._disk.forget_deletions_of_other_histories():
            raise Unavailable("the store has a new history, which may hold names that were deleted here")
        for key in self._disk.wanted():
            if monotonic() >= self._torn.get(key, 0):
                with suppress(Unavailable):
                    await self._mend_one(key)

    async def _mend_one(self, key: str) -> None:
        name, condition = name_of(key), await self._disk.verify(key)
        if condition != "good" and not await self._is_deleted(key):
            try:
                data = await self._maker.reader.get(name, None)
            except Damaged:
                self._beyond_repair.add(key)
                await self._note_if_torn(key)
                raise
            except Lost:
                # What is damaged here, and what most zones never had, was never acknowledged.
                if (
                    condition == "missing"
                    and not (await self._maker.look(self._live.map, [name]))[name].is_deleted
                ):
                    self._disk.losses.note(name)
            except Unavailable:
                if self._live.map.possible_holders():  # No proof will come while they are silent.
                    await self._note_if_torn(key)
                raise
            else:
                self._torn.pop(key, None)
                self._beyond_repair.discard(key)
                await self._disk.put_fetched(encoded({name: data}, [key]), replaces=True)
                await self._catalog.call(Catalog.offer_again, key)
                logger.warning("restored the copy of %s on %s", key, self._live.me.name)
        self._disk.stop_wanting(key)
        self._beyond_repair.discard(key)
        self._torn.pop(key, None)

    async def _note_if_torn(self, key: str) -> None:
        if key in self._torn or await self._is_unpublished(name_of(key)):
            self._torn[key] = monotonic() + TORN_RETRY_SECONDS

    async def _is_deleted(self, key: str) -> bool:
        """Whether this object was deleted. Once it cannot be read, another machine's note of that will do."""
        if (name := name_of(key)) in self._disk.deleted(epoch_of(key)):
            return True
        return (
            key in self._beyond_repair and (await self._maker.look(self._live.map, [name]))[name].is_deleted
        )

    async def _review_losses(self) -> None:
        """Forget the losses that can be read again, are deleted, or were never published. `check` judges the rest."""
        if not (names := self._disk.losses.names()):
            return
        for name, sighting in (await self._maker.look(self._live.map, names)).items():
            with suppress(Unavailable):
                if decoding(sighting.holdings):
                    await self._maker.reader.get(name, None)
                elif not (sighting.is_deleted or await self._is_unpublished(name)):
                    continue
                self._disk.losses.forget(name)

    async def _scrub(self) -> None:
        """Verify every copy. It begins at a random epoch, so that frequent restarts starve no epoch."""
        await asyncio.to_thread(self._disk.objects.tidy)
        await asyncio.to_thread(self._disk.tidy_deletions)
        middle = 1 + int(random.random() * await self._catalog.call(Catalog.epoch_before, NO_EPOCH))
        for epoch, least in (middle, 1), (NO_EPOCH, middle):
            while (epoch := await self._catalog.call(Catalog.epoch_before, epoch)) >= least:
                await self._scrub_epoch(epoch)

    async def _scrub_epoch(self, epoch: int) -> None:
        if not len(entries := await self._catalog.call(Catalog.entries, epoch)):
            return
        with suppress(Unavailable):
            entries = entries[await self._disk.objects.in_log_order(unpack(entries))]
        costs = np.maximum(lengths_of(entries), SCRUB_LEAST_COST_BYTES)
        steps = (np.cumsum(costs) - costs) // SCRUB_STEP_BYTES
        for step in np.split(entries, np.flatnonzero(np.diff(steps)) + 1):
            keys, sizes = unpack(step), dict[str, int]()
            with suppress(Unavailable):
                sizes = await self._disk.objects.logged_on_disk(keys)
            owed_bytes = 0
            for key in keys:
                size_bytes = sizes[key] if key in sizes else await self._scrub_one(key)
                owed_bytes += max(size_bytes, SCRUB_LEAST_COST_BYTES)
            await asyncio.sleep(owed_bytes / SCRUB_BYTES_PER_SECOND)
            if owed_bytes >= SCRUB_STEP_BYTES // 2:
                await give_way(self._live.me)

    async def _scrub_one(self, key: str) -> int:
        """Verify one copy. Returns its size if it is intact, and otherwise 0."""
        with suppress(Unavailable):
            if (size_bytes := await self._disk.objects.size_on_disk(key)) is not None:
                return size_bytes
            await self._disk.objects.settle(epoch_of(key), [name_of(key)])
            await self._disk.verify(key)
        return 0


async def _repeat(work: Callable[[], Awaitable[None]], rest_seconds: float, rest_ratio: float) -> NoReturn:
    """Between runs, rest for `rest_seconds` and `rest_ratio` times as long as the last one took."""
    while True:
        began = monotonic()
        await work()
        await asyncio.sleep(rest_seconds + rest_ratio * (monotonic() - began))
