"""The background work that keeps an intact copy of each object on each machine that owns it, and no others."""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable, Mapping
from contextlib import closing, suppress
from time import monotonic, thread_time
from typing import NoReturn

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.catalog import NO_EPOCH, Catalog, CatalogThread
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.following import Follower
from hedgerow.cluster.replicas.messages import (
    GLANCE,
    INSPECT,
    PUT,
    Cursor,
    Inspection,
    Progress,
)
from hedgerow.cluster.replicas.names import unpack
from hedgerow.cluster.replicas.placement import Placement
from hedgerow.cluster.replicas.reading import Reader
from hedgerow.cluster.replicas.stragglers import Patience, Stragglers
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.storage.objects import Absent, Damaged, Lost, epoch_of

SCAN_SECONDS = 0.3
SCAN_CPU_SHARE = 0.05
LONGEST_SCAN_REST_SECONDS = 5

SCRUB_BYTES_PER_SECOND = 16 << 20
SCRUB_LEAST_COST_BYTES = 64 << 10
SCRUB_STEP_BYTES = 4 << 20
"""It rests after this much, since to wake costs more than to verify a small copy."""
SCRUB_REST_SECONDS = 20

HAND_OVER_BATCH = 128
TORN_RETRY_SECONDS = 30

logger = logging.getLogger(__name__)


async def keep(
    cluster: Cluster,
    me: Node,
    peers: Peers,
    is_unpublished: Callable[[str], Awaitable[bool]] = lambda _: asyncio.sleep(0, False),
) -> None:
    """Run until cancelled. After any surprise, lost files included, start again with a new catalog."""
    if not me.storage:
        await asyncio.Event().wait()
    placement, disk = Placement(cluster), Disk(me)
    while True:
        try:
            with closing(CatalogThread()) as catalog:
                followed = await catalog.open(disk, placement.layout, placement.slots(me))
                await Keeper(placement, me, disk, peers, catalog, followed, is_unpublished).run()
        except* Exception as errors:
            logger.warning("%s is not whole, and repair starts again: %r", me.name, errors.exceptions[0])
            await asyncio.to_thread(disk.want_vanished)
            with suppress(OSError):
                disk.catalog.unlink()
        await asyncio.sleep(1)


class Keeper:
    def __init__(
        self,
        placement: Placement,
        me: Node,
        disk: Disk,
        peers: Peers,
        catalog: CatalogThread,
        followed: Mapping[str, Cursor],
        is_unpublished: Callable[[str], Awaitable[bool]],
    ) -> None:
        self._placement = placement
        self._me = me
        self._disk = disk
        self._peers = peers
        self._catalog = catalog
        self._is_unpublished = is_unpublished
        self._torn: dict[str, float] = {}
        """When to look again for each object that has no intact copy, and was never published. Nobody misses it."""
        self._beyond_repair: set[str] = set()
        """The objects that have no intact copy, whether published or not."""
        self._reader = Reader(placement, me, disk, peers)
        self._patience = Patience()
        self._stragglers = Stragglers(placement, peers)
        self._follower = Follower(placement, me, disk, peers, catalog, followed)

    async def run(self) -> None:
        await self._catalog.call(Catalog.scan, self._follower.followed())
        async with asyncio.TaskGroup() as group:
            group.create_task(self._follower.run())
            group.create_task(self._scan_forever())
            group.create_task(_repeat(self._mend, rest_seconds=0.5, rest_ratio=1))
            group.create_task(_repeat(self._review_losses, rest_seconds=1, rest_ratio=10))
            group.create_task(_repeat(self._hand_over, rest_seconds=1, rest_ratio=0.5))
            group.create_task(_repeat(self._scrub, rest_seconds=SCRUB_REST_SECONDS, rest_ratio=4))

    async def _scan_forever(self) -> NoReturn:
        def scan(
            catalog: Catalog, lacking: set[str], waiting_for: list[str], followed: dict[str, Cursor]
        ) -> float:
            began = thread_time()
            catalog.scan(followed)
            held, missing = catalog.summary, lacking.union(self._disk.wanted()).difference(self._torn.copy())
            lost = set(self._disk.losses.names())  # After the wanted, which become these.
            ruined = len(missing & self._beyond_repair.copy() | lost)
            past = len(lost & self._disk.losses.only_in_history())
            counts = held.objects, len(missing | lost), held.misplaced
            progress = Progress(*counts, waiting_for, held.stored_bytes, ruined, past, self._disk.is_hung())
            self._disk.report(progress)
            return thread_time() - began

        while True:
            lacking = set().union(*(source.lacking for source in self._follower.sources))
            cpu_seconds = await self._catalog.call(
                scan, lacking, self._follower.waiting_for, self._follower.followed()
            )
            await asyncio.sleep(SCAN_SECONDS + cpu_seconds)
            # A node that is catching up waits for our scans.
            rest_until = monotonic() + min(cpu_seconds / SCAN_CPU_SHARE, LONGEST_SCAN_REST_SECONDS)
            while (left := rest_until - monotonic()) > 0 and not self._follower.is_anyone_catching_up():
                await asyncio.sleep(min(left, SCAN_SECONDS))

    async def _mend(self) -> None:
        """Replace the copies that a reader, the scrub or a follower noted."""
        if await self._disk.forget_deletions_of_other_histories():
            raise Unavailable("the store has a new history, which may hold names that were deleted here")
        for name in self._disk.wanted():
            if monotonic() >= self._torn.get(name, 0):
                with suppress(Unavailable):
                    await self._mend_copy(name)

    async def _mend_copy(self, name: str) -> None:
        condition = await self._disk.verify(name)
        if condition != "good" and name not in self._disk.deleted(epoch_of(name)):
            try:
                data = await self._reader.get(name, None)
            except Damaged:
                self._beyond_repair.add(name)
                if name in self._torn or await self._is_unpublished(name):
                    self._torn[name] = monotonic() + TORN_RETRY_SECONDS
                raise
            except Lost:
                # A copy that is damaged here, and that most zones never had, was never acknowledged.
                if condition == "missing" and not await self._was_deleted(name):
                    self._disk.losses.note(name)
            else:
                self._torn.pop(name, None)
                self._beyond_repair.discard(name)
                await self._disk.objects.put(name, data)
                await self._catalog.call(Catalog.offer_again, name)
                logger.warning("restored the copy of %s on %s", name, self._me.name)
        self._disk.stop_wanting(name)
        self._beyond_repair.discard(name)
        self._torn.pop(name, None)

    async def _was_deleted(self, name: str) -> bool:
        glances = await GLANCE.each(self._peers, self._placement.nodes, [name])
        return any(it.conditions == ["deleted"] for it in glances.values())

    async def _review_losses(self) -> None:
        """Forget those that are back on any node, deleted, or never published. `check` judges the rest."""
        if not (names := self._disk.losses.names()):
            return
        for name, condition in zip(names, await asyncio.to_thread(self._disk.glance, names), strict=True):
            with suppress(Unavailable):
                if condition == "good":
                    await self._disk.verify(name)
                if condition != "missing" or await self._is_unpublished(name):
                    self._disk.losses.forget(name)
        if names := self._disk.losses.names():  # Only their owners would fetch them.
            glances = (await self._stragglers.each(GLANCE, self._placement.nodes, names)).values()
            for position, name in enumerate(names):
                if any(it.conditions[position] == "good" for it in glances):
                    with suppress(Unavailable):
                        await self._reader.get(name, None)
                        self._disk.losses.forget(name)

    async def _scrub(self) -> None:
        """Verify every copy. It begins at a random epoch, so that frequent restarts starve no epoch."""
        await asyncio.to_thread(self._disk.objects.tidy)
        await asyncio.to_thread(self._disk.forget_old_deletions)
        middle = 1 + int(random.random() * await self._catalog.call(Catalog.epoch_before, NO_EPOCH))
        for epoch, least in (middle, 1), (NO_EPOCH, middle):
            while (epoch := await self._catalog.call(Catalog.epoch_before, epoch)) >= least:
                await self._scrub_epoch(epoch)

    async def _scrub_epoch(self, epoch: int) -> None:
        owed_bytes = 0
        for name in unpack(await self._catalog.call(Catalog.names, epoch)):
            cost = SCRUB_LEAST_COST_BYTES
            try:
                cost = max(cost, len(await self._disk.objects.get(name)))
            except Damaged:
                self._disk.want(name)
            except Absent:
                await self._disk.verify(name)  # Its record's header may be damaged.
            except Unavailable:
                pass
            if (owed_bytes := owed_bytes + cost) >= SCRUB_STEP_BYTES:
                await asyncio.sleep(owed_bytes / SCRUB_BYTES_PER_SECOND)
                owed_bytes = 0
        await asyncio.sleep(owed_bytes / SCRUB_BYTES_PER_SECOND)

    async def _hand_over(self) -> None:
        """Drop the copies that other machines own, once they have fetched them."""
        for epoch in await self._catalog.call(Catalog.misplacing):
            names = await self._catalog.call(Catalog.misplaced, epoch)
            for start in range(0, len(names), HAND_OVER_BATCH):
                # A node that runs with an older cluster file still looks for the copies here.
                if any(s.layout not in (None, self._placement.layout) for s in self._follower.sources):
                    return
                taken = await self._taken(names[start : start + HAND_OVER_BATCH])
                await self._catalog.call(Catalog.drop, epoch, taken)

    async def _taken(self, names: list[str]) -> list[str]:
        """Those that are safe with their owner in this zone, or with every owner if it has none.

        That an owner once deleted a name says nothing, since it may have been restored. Garbage is for the collector.
        """
        heirs: dict[Node, list[str]] = {}
        for name in names:
            owners = self._placement.owners(name)
            for owner in [owner for owner in owners if owner.zone == self._me.zone] or owners:
                heirs.setdefault(owner, []).append(name)
        needed: set[str] = set()
        for method in GLANCE, INSPECT:  # While one owner lacks a copy, the others need not hash theirs.
            for owner, owned in heirs.items():
                if theirs := [name for name in owned if name not in needed]:
                    needed |= set(theirs) - await self._safe_with(owner, method, theirs)
        return [name for name in names if name not in needed]

    async def _safe_with(
        self, owner: Node, method: Method[list[str], Inspection], names: list[str]
    ) -> set[str]:
        with suppress(Unavailable):
            if not self._peers.is_suspect(owner, "blobs"):
                found = await self._patience.wait(owner, method.call(self._peers, owner, names))
                if found.layout == self._placement.layout:
                    pairs = list(zip(names, found.conditions, strict=True))
                    await self._give(owner, [name for name, condition in pairs if condition == "deleted"])
                    return {name for name, condition in pairs if condition == "good"}
        return set()

    async def _give(self, owner: Node, names: list[str]) -> None:
        """An owner never fetches what it has deleted, so we could never drop those."""
        for name in names:
            with suppress(Lost):
                await PUT.start(self._peers, owner, name, await self._disk.objects.get(name))


async def _repeat(work: Callable[[], Awaitable[None]], rest_seconds: float, rest_ratio: float) -> NoReturn:
    """Between runs, rest for `rest_seconds` and `rest_ratio` times as long as the last one took."""
    while True:
        began = monotonic()
        await work()
        await asyncio.sleep(rest_seconds + rest_ratio * (monotonic() - began))
