"""A share whose holders all fail comes back in a time that does not grow with the count of small writes."""

import asyncio
import os
import shutil

import pytest
from index_world import simulator
from msgspec.structs import replace

from hedgerow.cluster.indexing import copying, folders, spares
from hedgerow.index import table

TABLE_WRITES = 32


@pytest.fixture
def simulate(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=1 << 40)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    monkeypatch.setattr(table, "FULL_SEGMENTS", TABLE_WRITES // 4)
    monkeypatch.setattr(copying, "_LEAST_SEGMENTS", 8)

    def run(story):
        async def with_voters(network):
            voters = tuple(it.id for it in network.map.machines)
            network.stored.map = replace(network.map, version=network.map.version + 1, voters=voters)
            for name in voters:
                (network.folder / name).mkdir(exist_ok=True)
            network.patience = 60
            await story(network)

        simulator(tmp_path, monkeypatch)(with_voters, zones=(1,) * 7)

    return run


async def fill(network, writes):
    front = network.front()
    for _ in range(writes):
        await network.write(front, [network.random.randrange(20_000)], dies=True)
    await asyncio.sleep(30)


def empty(network, names):
    for name in names:
        network.kill(name)
        shutil.rmtree(network.folder / name)
        (network.folder / name).mkdir()
    network.fetches = 0


def spare_files(network):
    return sorted(network.folder.glob("*/repair/index/*/*"))


@pytest.mark.parametrize("writes", [40, 400])
@pytest.mark.parametrize("come_back", [True, False])
def test_a_lost_share_is_computed_without_a_read_for_every_write(simulate, writes, come_back):
    async def story(network):
        network.ward()
        await fill(network, writes)
        empty(network, holders := network.map.index[0].holders)
        if come_back:
            network.boot(*holders)
        await asyncio.sleep(15)
        assert network.fetches < TABLE_WRITES
        await network.work([network.front()], writes=5)
        assert network.slowest < 1

    simulate(story)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other machine answers for a lost share")
def test_writes_go_on_without_the_holders_of_a_share(simulate):
    async def story(network):
        network.ward()
        await fill(network, 40)
        empty(network, network.map.index[0].holders)
        await network.work([network.front()], writes=5)
        assert network.slowest < 3

    simulate(story)


def test_spares_outlast_their_holders_but_not_a_merge_or_a_rebuild(simulate):
    def seeds(network, find):
        return {it.seed for name in network.saved for it in find(network.node(name))}

    async def story(network):
        await fill(network, 70)
        await fill(network, 200)
        for name in network.servers:
            await network.holding(name).shard.rebuild()
        await asyncio.sleep(60)
        held = seeds(
            network, lambda node: [it for it in folders.all_runs(node) if folders.slots_of(it.folder)]
        )
        assert set() < seeds(network, folders.spare_runs) <= held
        empty(network, network.map.index[0].holders)
        left, calls = spare_files(network), network.sent["read_run"]
        await asyncio.sleep(60)
        assert {it for it in left if "0000ffff" in it.name} <= set(spare_files(network))
        assert network.sent["read_run"] == calls

    simulate(story)


def test_damaged_spares_cost_only_time(simulate):
    async def story(network):
        await fill(network, 100)
        empty(network, holders := network.map.index[0].holders)
        for path in spare_files(network):
            data = path.read_bytes()
            path.write_bytes(data[:200] + bytes(it ^ 1 for it in data[200:]))
        network.boot(*holders)
        await network.work([network.front()], writes=5)
        assert network.fetches > TABLE_WRITES

    simulate(story)


def test_none_are_kept_of_large_writes_or_on_a_disk_that_fills(simulate, monkeypatch):
    async def story(network):
        with monkeypatch.context() as patch:
            patch.setattr(spares, "_BYTES_A_WRITE", 10)
            await fill(network, 70)
        assert not spare_files(network)
        await asyncio.sleep(30)
        assert spare_files(network)
        usage = shutil.disk_usage("")._replace(total=1 << 40, free=2 << 30)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
        await asyncio.sleep(30)
        assert not spare_files(network)

    simulate(story)
