"""A machine that joins a zone copies its share of the index, and the others keep their files."""

import asyncio
import os
from itertools import pairwise
from types import SimpleNamespace

import pytest
from test_shard import ModelLog, injure, settled

from hedgerow.cluster.indexing import copying
from hedgerow.cluster.indexing.copying import Copier, run_handlers
from hedgerow.cluster.indexing.protocol import READ
from hedgerow.errors import Unavailable
from hedgerow.index import chain, cover, run, slots, table
from hedgerow.index.run import Extent
from hedgerow.index.shard import Shard

SEGMENTS = 120
HISTORY = "1" * 16


class Zone:
    """Shards whose calls to each other stay in this process."""

    def __init__(self, folder, log):
        self.folder, self.log = folder, log
        self.shards, self.copiers, self.down = {}, {}, set()

    def node(self, name):
        return SimpleNamespace(name=name, index=True, zone="z", data=self.folder / name)

    async def start(self, machines, history=HISTORY):
        nodes = [self.node(f"node{at}") for at in range(machines)]
        for node, held in zip(nodes, slots.deal(machines), strict=True):
            folder = node.data / "index" / (history if node is nodes[-1] else HISTORY)
            self.shards[node.name] = shard = Shard(folder, self.log, held)
            self.copiers[node.name] = Copier(SimpleNamespace(nodes=nodes), node, self, shard, folder)
            await shard.advance()

    async def call(self, node, role, method, body):
        if node.name in self.down:
            raise Unavailable("it is down")
        handlers = run_handlers(node) if role == "home" else self.copiers[node.name].handlers()
        return await handlers[method](body)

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
    monkeypatch.setattr(copying, "_PART_BYTES", 2000)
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
            for shard in zone.shards.values():
                shard.delete_others()

    asyncio.run(main())
    for node, held in zip(zone.shards, slots.deal(3), strict=True):
        extents = [Extent.of(path.name) for path in zone.files(node)]
        assert all(each.slots & held for each in extents)
        assert any(each.slots.bit_count() == 1 for each in extents)


def test_a_machine_that_returns_copies_a_run_of_which_it_has_the_most(zone):
    nodes, shards = [zone.node("twin"), zone.node("back")], {}

    async def main():
        for node, ends in zip(nodes, [(0, 90, SEGMENTS), (0, 70)], strict=True):
            (folder := node.data / "index" / HISTORY).mkdir(parents=True)
            for before, last in pairwise(ends):
                zone.log.save(folder, before + 1, last)
            shards[node.name] = shard = Shard(folder, zone.log, checkpointed=False)
            zone.copiers[node.name] = Copier(SimpleNamespace(nodes=nodes), node, zone, shard, folder)
        zone.shards = {"back": shards["back"]}
        assert await zone.check() == set()

    asyncio.run(main())


def test_only_a_historys_folder_is_read_for_others(zone):
    extent = Extent.of(zone.files("node0")[0].name)
    assert asyncio.run(READ.call(zone, zone.node("node0"), (HISTORY, extent, 0)))
    with pytest.raises(Unavailable):
        asyncio.run(READ.call(zone, zone.node("node0"), (f"../index/{HISTORY}", extent, 0)))


def test_a_run_that_only_the_new_machine_needs_is_kept_for_it(tmp_path):
    log, kept = ModelLog(0), slots.deal(2)[0]
    for _ in range(20):
        log.append(40)
    shared = [log.save(tmp_path, 1, 10), log.save(tmp_path, 11, 20)]
    merged = chain.write(shared, kept, tmp_path / "scratch", durable=False)

    shard = Shard(tmp_path, log, kept, checkpointed=False)
    assert set(shard.offer()) == {Extent.of(each.path.name) for each in (*shared, merged)}
    shard.delete_others()
    assert shard.offer() == [Extent.of(merged.path.name)]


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
