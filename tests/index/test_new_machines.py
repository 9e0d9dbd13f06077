"""When the slots are divided anew, holders link or copy their runs."""

import asyncio
import os
from collections import defaultdict
from itertools import pairwise
from types import SimpleNamespace

import pytest
from test_shard import ModelLog, injure, settled

from hedgerow.cluster.indexing import copying, folders
from hedgerow.cluster.indexing.copying import Copier
from hedgerow.cluster.indexing.home import home_handlers
from hedgerow.cluster.indexing.protocol import OFFER, READ
from hedgerow.cluster.map.record import Share
from hedgerow.cluster.map.shares import divided
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.index import cover, run, slots, table
from hedgerow.index.run import Extent
from hedgerow.index.shard import Shard

SEGMENTS = 120
HISTORY = "1" * 16


class Zone:
    """Shards whose calls to each other stay in this process."""

    def __init__(self, folder, log):
        self.folder, self.log = folder, log
        self.shards, self.copiers, self.down = {}, {}, set()
        self.index, self.held = [], defaultdict(dict)

    def node(self, name):
        return Node(name, "", "z", str(self.folder / name), {}, 1)

    async def start(self, machines, history=HISTORY, **options):
        """The earlier holders still offer their runs."""
        shares = [Share(held, (f"node{at}",)) for at, held in enumerate(divided(machines))]
        self.index += shares
        for share in shares:
            node, its_history = self.node(*share.holders), history if share is shares[-1] else HISTORY
            folder = folders.prepare(node, its_history, share.slots)
            self.shards[node.name] = shard = Shard(folder, self.log, share.slots, **options)
            self.held[node.name, its_history][folder.name] = shard
            live = SimpleNamespace(
                map=SimpleNamespace(index=self.index, next_index=(), voters=()), me=node, node=self.node
            )
            peers = SimpleNamespace(live=live, call=self.call, is_suspect=lambda *_: False)
            self.copiers[node.name] = Copier(peers, its_history, share.slots, shard, folder)
            await shard.advance()

    async def call(self, node, role, method, body):
        async def offer(history):
            return {name: shard.offer() for name, shard in self.held[node.name, history].items()}

        if node.name in self.down:
            raise Unavailable("it is down")
        return await (home_handlers(None, node) | OFFER.served_by(offer))[method](body)

    async def check(self):
        """Returns the segments that had to be read from the log."""
        self.log.fetched.clear()
        for node, shard in self.shards.items():
            await self.copiers[node].copy()
            await self.log.check(shard, SEGMENTS)
        await settled()
        return {number for number, _ in self.log.fetched}

    def files(self, node):
        return sorted(self.folder.glob(f"{node}/index/*/*{run.SUFFIX}"))


@pytest.fixture
def zone(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 10)
    monkeypatch.setattr(cover, "MOST_SHARED_CLAIMS", 500)
    monkeypatch.setattr(copying, "_LEAST_SEGMENTS", 20)
    monkeypatch.setattr(copying, "_PAUSE_SECONDS", 0)
    monkeypatch.setattr(copying.protocol, "PART_BYTES", 2000)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    zone = Zone(tmp_path, ModelLog(0))
    for number in range(SEGMENTS):
        zone.log.repeat(1) if number % 7 == 6 else zone.log.append(40)

    async def fill():
        await zone.start(2)
        assert len(await zone.check()) > 100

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
        zone.index.append(Share(slots.ALL, ("twin",)))
        for name, ends in {"node0": (0, 70), "twin": (0, 90, SEGMENTS)}.items():
            folders.remove(zone.node(name))
            folder = folders.prepare(zone.node(name), HISTORY, slots.ALL)
            for before, last in pairwise(ends):
                zone.log.save(folder, before + 1, last)
        zone.held["twin", HISTORY][folder.name] = Shard(folder, zone.log, checkpointed=False)
        zone.shards, zone.down = {}, {"node1"}
        await zone.start(1, checkpointed=False)
        assert await zone.check() == set()

    asyncio.run(main())


def test_only_a_historys_folder_is_read_for_others(zone):
    path = zone.files("node0")[0]
    folder, extent = path.parent.name, Extent.of(path.name)
    assert asyncio.run(READ.call(zone, zone.node("node0"), (folder, extent, 0)))
    with pytest.raises(Unavailable):
        asyncio.run(READ.call(zone, zone.node("node0"), (f"../index/{folder}", extent, 0)))


@pytest.mark.parametrize("trouble", ["down", "damage", "another history"])
def test_what_cannot_be_copied_is_read_from_the_log(zone, trouble):
    async def main():
        await zone.start(3, "2" * 16 if trouble == "another history" else HISTORY)
        if trouble == "down":
            zone.down.add("node0")
        for path in zone.files("node0") if trouble == "damage" else ():
            injure(zone.log.random, path)
        assert 1 in await zone.check()

    asyncio.run(main())
