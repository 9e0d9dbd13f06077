"""When the slots are divided anew, holders link or copy their runs."""

import asyncio
import os
from itertools import pairwise
from types import SimpleNamespace

import pytest
from index_world import Shelf, store_small_runs
from test_shard import ModelLog, settled

from hedgerow.cluster.indexing import folders
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.storing import Storer
from hedgerow.cluster.map.shares import divided
from hedgerow.cluster.settings.config import Node
from hedgerow.index import cover, interface, run, table
from hedgerow.index.run import Extent, Run
from hedgerow.index.shard import Shard

SEGMENTS = 120
HISTORY = "1" * 16


class OtherLog(ModelLog):
    async def read(self, first, count):
        for entry in (entries := await super().read(first, count)):
            entry.object += "f"
        return entries


class Zone:
    """Shards that store their runs in one place."""

    def __init__(self, folder, log):
        self.folder, self.log, self.shelf = folder, log, Shelf()
        self.shards, self.copiers = {}, {}

    def node(self, name):
        return Node(name, "", "z", str(self.folder / name), {}, 1)

    async def start(self, machines, **options):
        for at, held in enumerate(divided(machines)):
            folder = folders.prepare(node := self.node(f"node{at}"), HISTORY, held)
            self.shards[node.name] = shard = Shard(folder, self.log, held, **options)
            self.copiers[node.name] = Copier(
                self.shelf.catalog, held, shard, folder, SimpleNamespace(own=held), lambda: True
            )
            await shard.advance()

    async def store(self, folder):
        await Storer(self.shelf.catalog, self.log, folder, 0, True).store_due(dict(folders.runs_in(folder)))

    async def check(self):
        """Returns the segments that had to be read from the log."""
        self.log.fetched.clear()
        for node, shard in self.shards.items():
            await self.copiers[node].copy()
            await self.log.check(shard, SEGMENTS)
            await asyncio.gather(*self.copiers[node]._filling)
        await settled()
        return {number for number, _ in self.log.fetched}

    def files(self, node):
        return sorted(self.folder.glob(f"{node}/index/*/*{run.SUFFIX}"))


@pytest.fixture
def zone(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 10)
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 500)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    store_small_runs(monkeypatch)
    zone = Zone(tmp_path, ModelLog(0))
    for number in range(SEGMENTS):
        zone.log.repeat(1) if number % 7 == 6 else zone.log.append(40)

    async def fill():
        await zone.start(2)
        assert len(await zone.check()) > 100
        for shard in zone.shards.values():
            await zone.store(shard._folder)

    asyncio.run(fill())
    return zone


def test_a_new_machine_copies_its_share_and_nobody_reads_the_log(zone):
    async def main():
        for _ in range(2):  # The copies outlast a restart.
            await zone.start(3)
            assert await zone.check() == set()
            for name, shard in zone.shards.items():
                folders.remove(zone.node(name), but=[shard._folder])

    asyncio.run(main())
    for node, held in zip(zone.shards, divided(3), strict=True):
        extents = [Extent.of(path.name) for path in zone.files(node)]
        assert all(each.slots & held for each in extents)
        assert any(each.slots.bit_count() == 1 for each in extents)


def test_a_machine_that_returns_copies_a_run_of_which_it_has_the_most(zone):
    async def main():
        for name, ends in {"node0": (0, 70), "twin": (0, 90, SEGMENTS)}.items():
            folders.remove(zone.node(name))
            folder = folders.prepare(zone.node(name), HISTORY, interface.ALL)
            for before, last in pairwise(ends):
                zone.log.save(folder, before + 1, last)
        zone.shards, zone.shelf = {}, Shelf()
        await zone.store(folder)
        await zone.start(1)
        assert await zone.check() == set()

    asyncio.run(main())


@pytest.mark.parametrize("trouble", ["down", "lost", "damage", "damaged before", "another log"])
def test_what_cannot_be_copied_is_read_from_the_log(zone, trouble):
    async def main():
        stored = zone.shelf.objects.stored
        if trouble == "down":
            zone.shelf.catalog.objects.failures = 1
        elif trouble == "lost":
            stored.clear()
        elif trouble == "damage":
            stored |= {name: data[:-1] + bytes([data[-1] ^ 1]) for name, data in stored.items()}
        elif trouble == "damaged before":
            zone.shelf = Shelf()
            for path in zone.files("node1"):
                data = bytearray(path.read_bytes())
                data[Run(path).parts.tags] ^= 1
                path.write_bytes(data)
            await zone.store(path.parent)
        else:
            zone.log = OtherLog(1)
            for _ in range(SEGMENTS):
                zone.log.append(40)
        await zone.start(3)
        shards, zone.shards = zone.shards, {"node2": zone.shards["node2"]}
        assert 1 in await zone.check()
        zone.shards = shards
        await zone.check()

    asyncio.run(main())
