"""Archived op ids get a share of their own, and are found before, while and after it takes them over."""

import asyncio
import shutil
from itertools import count

import pyarrow as pa
import pytest
from index_world import simulator, store_small_runs
from msgspec.structs import replace

from hedgerow.cluster.indexing import archive, folders
from hedgerow.cluster.indexing.protocol import ARCHIVE, POSITION, holders_of
from hedgerow.collect import epochs
from hedgerow.errors import Unavailable
from hedgerow.format import records
from hedgerow.format import segment as segments
from hedgerow.format.claims import POSITION_BITS, claim_keys
from hedgerow.format.index_runs import ARCHIVE_APART
from hedgerow.index import table

simulate = pytest.fixture(simulator, name="simulate")
SECRET = bytes(range(16))


class Archive:
    """As much of a collector and of an engine as the index meets."""

    def __init__(self, network):
        self.network, self.refs, self.front = network, network.shelf.own, network.front()
        self.addresses, self.upto, self.names = {}, 0, count()

    @property
    def is_apart(self):
        return bool(self.network.shelf.refs.get(ARCHIVE_APART)[0])

    async def add(self, is_published=True):
        network, is_apart = self.network, self.is_apart
        keys = [f"op/{next(self.names)}" for _ in range(20)]
        columns, claims = {"key": pa.array(keys)}, claim_keys(SECRET, keys)
        segment, _, packed = segments.encode(1, "", records.ARCHIVE_PRODUCER, ("key",), columns, claims)
        segment = replace(segment, is_indexed_apart=is_apart)
        self.front.announce(segment, packed)
        await asyncio.sleep(0.03)
        network.packed[segment.object] = packed
        network.log.append(segment)
        network.cells.append(set())
        number = len(network.log)
        if is_published:
            await epochs.open_next(self.refs, number)
        self.upto = number
        self.addresses |= {key: number << POSITION_BITS | at for at, key in enumerate(keys)}

    async def found_by(self, index, keys):
        found = await index.probe(claim_keys(SECRET, keys), self.upto)
        return {keys[query]: address for query, address in zip(found.queries, found.addresses, strict=True)}

    async def check(self, front):
        async def ask():
            expected, upto = dict(self.addresses), self.upto
            keys = [*expected, "op/new"]
            found = await (await front.of_archive(self.refs, upto)).probe(claim_keys(SECRET, keys), upto)
            pairs = zip(found.queries.tolist(), found.addresses.tolist(), strict=True)
            assert sorted((keys[at], it) for at, it in pairs) == sorted(expected.items()), "wrong op ids"

        await self.network.patiently(ask)


def test_op_ids_leave_the_other_shares_and_wait_for_none_of_them(simulate):
    async def story(network):
        old, front = Archive(network), network.front()
        await network.work([front], 3)
        assert not any(ARCHIVE in it._holdings for it in network.servers.values())
        await old.add()
        await old.check(front)
        shared = dict(old.addresses)
        await asyncio.sleep(5)
        assert old.is_apart
        await network.work([front], 3)
        await old.add()
        assert await old.found_by(front, list(old.addresses)) == shared
        assert network.fetches <= len(holders_of(network.map, ARCHIVE))

        for server in network.servers.values():
            for slots, holding in server._holdings.items():
                if slots != ARCHIVE:
                    holding.feed.close()
        network.log.append(None)
        network.cells.append(set())
        await old.add()
        with pytest.raises(Unavailable):
            await old.found_by(front, ["op/0"])
        began = asyncio.get_running_loop().time()
        await old.check(front)
        assert asyncio.get_running_loop().time() - began < 0.05

    simulate(story, zones=(2, 2, 2))


def test_an_old_store_answers_from_the_other_shares_until_the_new_one_is_stored(simulate, monkeypatch):
    store_small_runs(monkeypatch)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 1)
    monkeypatch.setattr(archive, "_UNSTORED_SEGMENTS", 10)

    async def story(network):
        async def slowly(segment, slots, read=network.packed_claims):
            await asyncio.sleep(20)
            return await read(segment, slots)

        old, front = Archive(network), network.front()
        for _ in range(10):
            await network.work([front], 2)
            await old.add(is_published=False)
        network.packed_claims = slowly
        for _ in range(15):
            await old.add()
            await asyncio.sleep(1)
            await old.check(front)
            assert not old.is_apart
        for _ in range(40):
            await old.add()
            await asyncio.sleep(1)
            await old.check(front)
        assert old.is_apart and await front.of_archive(old.refs, old.upto) is not front

    simulate(story, zones=(1, 1, 1))


def test_holders_that_all_come_back_empty_take_the_stored_runs(simulate, monkeypatch):
    store_small_runs(monkeypatch)
    monkeypatch.setattr(table, "FULL_SEGMENTS", 1)

    async def story(network):
        old, front = Archive(network), network.front()
        for _ in range(100):
            await old.add()
        await network.work([front])
        await asyncio.sleep(30)
        for name in list(network.machines):
            network.kill(name)
        await asyncio.sleep(5)
        for name in network.saved:
            shutil.rmtree(network.folder / name, ignore_errors=True)
        network.boot()
        network.fetches, network.patience = 0, 3
        await old.check(front)
        await network.work([front], 3)
        assert old.is_apart and network.fetches < 50

    simulate(story, zones=(1, 1, 1))


def test_an_archive_that_stops_shows_in_the_position_and_gets_a_stand_in(simulate):
    async def fail(*_):
        raise Unavailable("it is stuck")

    async def story(network):
        network.ward()
        await (old := Archive(network)).add()
        await asyncio.sleep(10)
        name, *_ = holders = network.map.index[0].holders
        network.servers[name]._holdings[ARCHIVE].feed.entries = fail
        await asyncio.sleep(2)
        await old.add()
        await asyncio.sleep(45)
        assert [await POSITION.call(network, network.node(it), None) for it in holders] == [1, 2, 2]
        assert len(network.map.index[0].holders) == 4

    simulate(story, zones=(1, 1, 1, 1))


def test_no_other_share_takes_a_run_of_the_archive(simulate, monkeypatch):
    monkeypatch.setattr(table, "FULL_SEGMENTS", 1)

    async def story(network):
        old, front = Archive(network), network.front()
        await old.add()
        await network.work([front], 30)
        await asyncio.sleep(10)
        network.kill("a0")
        await asyncio.sleep(1)
        own, others = (folders.path_of(network.node("a0"), "0" * 16, it) for it in (ARCHIVE, (1 << 32) - 1))
        assert folders.runs_in(own)
        shutil.rmtree(others)
        shutil.copytree(own, others)
        network.boot("a0")
        network.patience = 10
        await network.work([front], 10)

    simulate(story, zones=(1,))


async def storm(network):
    async def archive_and_ask():
        while not working.done():
            await old.add()
            await old.check(network.random.choice(fronts))
            await asyncio.sleep(network.random.random() / 2)

    network.loss, network.patience = 0.1, 30
    network.ward()
    old, fronts = Archive(network), [network.front(), network.front()]
    working = asyncio.create_task(asyncio.sleep(25))
    jobs = asyncio.gather(archive_and_ask(), network.work(fronts, 20))
    while not jobs.done():
        name = network.random.choice(sorted(network.machines))
        network.delays[name] = network.random.choice([0, 0.2, 3])
        if network.random.random() < 0.4:
            network.kill(name)
        await asyncio.sleep(network.random.choice([0.5, 1, 7]))
        network.delays.clear()
        if name not in network.machines:
            if network.random.random() < 0.5:
                shutil.rmtree(network.folder / name, ignore_errors=True)
            network.boot(name)
    await jobs
    assert old.is_apart


@pytest.mark.parametrize("seed", range(6))
def test_random_faults_hide_no_op_id(simulate, monkeypatch, seed):
    store_small_runs(monkeypatch)
    simulate(storm, seed, [(1, 1, 1), (2, 2, 2), (1,) * 5][seed % 3])


def test_segments_that_are_marked_too_soon_are_caught(simulate, monkeypatch):
    monkeypatch.setattr(Archive, "is_apart", True)
    with pytest.raises(AssertionError, match="wrong op ids"):
        simulate(storm, 0, (1, 1, 1))
