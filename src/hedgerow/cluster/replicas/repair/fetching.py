"""Brings what this node lacks in batches, each thing once, however many nodes offer its object.

A node that offers a copy gives it. One that offers a fragment makes ours, so that all survivors share a rebuild.
"""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from itertools import compress

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.names import Entries, batches, joined, lengths_of, unpack
from hedgerow.cluster.replicas.repair.catalog import Catalog, CatalogThread
from hedgerow.cluster.replicas.repair.census import unheard
from hedgerow.cluster.replicas.repair.making import Maker, sound
from hedgerow.cluster.replicas.repair.messages import MAKE
from hedgerow.cluster.replicas.repair.placing import LEAST_ROOM_BYTES
from hedgerow.cluster.replicas.repair.plans import decoding
from hedgerow.cluster.replicas.throttle import give_way
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.storage.coding.fragments import name_of
from hedgerow.util.tasks import map_limited

BATCHES_AT_ONCE = 8
BATCHES_A_SOURCE = 2
_OBJECT_BATCHES = 4
"""A batch of fragments may be made from so many batches of whole objects."""
MOST_PUT_OFF = 1000
"""Beyond this many keys that wait for the keeper, a failure is no fault of single objects."""


def is_full(disk: Disk) -> bool:
    return disk.objects.room() < LEAST_ROOM_BYTES


def _bytes_of(entries: Entries) -> int:
    return int(lengths_of(entries).sum())


class Fetcher:
    def __init__(self, disk: Disk, peers: Peers, catalog: CatalogThread, maker: Maker) -> None:
        self.is_urgent: Callable[[], bool] = bool
        """Whether objects that it lacks may outlast no further failure."""
        self._disk = disk
        self._peers = peers
        self._catalog = catalog
        self._maker = maker
        self._turns = asyncio.Semaphore(BATCHES_AT_ONCE)
        self._taken: dict[str, asyncio.Event] = {}
        """The keys that some batch is fetching, each with an event for that batch's end. A batch from a node that hangs
        times out."""

    async def fetch(self, node: Node, wanted: Entries, lacking: set[str]) -> None:
        """Fetch entries from a node. Each key is in `lacking` until we have it or a trace of it, or know that nobody
        needs it."""

        async def fetch_batch(runs: list[Entries]) -> None:
            """Fetch one batch, made of what is still lacking of several runs. Much of a run may have come by other
            ways, and a thin batch makes as many calls as a full one."""
            batch, ours, ended = wanted[:0], list[str](), asyncio.Event()
            try:
                while runs and _bytes_of(batch) < _bytes_of(runs[-1]) / 2:
                    keys = unpack(run := runs.pop())
                    are_free = [key in lacking and key not in self._taken for key in keys]
                    ours += (free := list(compress(keys, are_free)))
                    self._taken.update(dict.fromkeys(free, ended))
                    if free:
                        batch = joined([batch, await self._catalog.call(Catalog.lacking, run[are_free])])
                if len(batch):
                    await self._bring(node, sorted(unpack(batch)))
                lacking.difference_update(ours)
            finally:
                for key in ours:
                    del self._taken[key]
                ended.set()

        async def fetch_runs(runs: list[Entries]) -> None:
            while runs:
                async with self._turns:
                    await give_way(self._peers.live.me, self.is_urgent)
                    await fetch_batch(runs)

        lacking.update(unpack(wanted))
        while lacking:
            runs = batches(wanted, _OBJECT_BATCHES)[::-1]
            if (
                len(runs) > BATCHES_A_SOURCE
            ):  # Others who catch up then ask for other objects, and we get ours.
                runs = random.sample(runs, len(runs))
            await map_limited(fetch_runs, [runs] * min(len(runs), BATCHES_A_SOURCE))
            for key in sorted(lacking):
                if ended := self._taken.get(key):
                    await ended.wait()

    async def _bring(self, node: Node, keys: list[str]) -> None:
        if is_full(self._disk):
            raise Unavailable("the disk is full")
        given = await self._maker.fetch(node.id, [key for key in keys if key == name_of(key)])
        if coded := [key for key in keys if key != name_of(key)]:
            given |= await self._maker.patience.wait(node, MAKE.call(self._peers, node, coded))
        given = await sound(given)
        if failed := [key for key in keys if key not in given]:
            given |= await self._maker.make(failed)
        # Another's maker may have given us some meanwhile, and a log would keep both records.
        arrived = await asyncio.to_thread(self._disk.objects.holding, coded) if coded else ()
        await self._store({key: data for key, data in given.items() if key not in arrived})
        if failed := [key for key in failed if key not in given]:
            await self._leave_traces(failed)

    async def _store(self, given: dict[str, bytes]) -> None:
        """Store what was fetched. What the disk refuses is noted for the keeper, so that it holds up no other
        object."""
        with suppress(Unavailable):
            return await self._disk.put_fetched(given)
        if is_full(self._disk) or len(self._disk.wanted()) > MOST_PUT_OFF:
            raise Unavailable("the disk does not take what is fetched")
        for key in given:
            self._disk.want(key)

    async def _leave_traces(self, keys: list[str]) -> None:
        """Note keys that could not be fetched as wanted. We may have acknowledged them, and so must not deny having had
        them. The keeper tries again for each."""
        map = self._peers.live.map
        sightings = await self._maker.look(map, sorted({name_of(key) for key in keys}))
        are_many = len(keys) + len(self._disk.wanted()) > MOST_PUT_OFF
        away = {it.id for it in map.possible_holders() if it.is_away}
        for key in keys:
            sighting = sightings[name := name_of(key)]
            if sighting.is_deleted and not decoding(sighting.holdings):
                continue
            if key != name and any(sighting.holdings.values()) and sighting.is_leftover(map, name):
                continue
            are_few = len(unheard(map, map.layout, {*sighting.holdings, *away})) >= map.layout.f + (
                key == name
            )
            if are_few and (are_many or not self._disk.is_whole()):
                raise Unavailable(f"too few machines answer to rebuild {key}")
            self._disk.want(key)
