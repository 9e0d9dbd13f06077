"""Of two rivals the later knows the earlier, whatever happens to the shards and to what is sent to them."""

import asyncio
import os
import random
import shutil
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from msgspec import msgpack
from world import SimulatedLoop

from hedgerow.cluster.indexing import ClusterIndex, ShardServer, batches, hearing
from hedgerow.cluster.indexing.protocol import Questions
from hedgerow.errors import Unavailable
from hedgerow.format import segment as segments
from hedgerow.format.claims import POSITION_BITS, claim_addresses, claim_ids, pack_claims, squeeze, unsqueeze
from hedgerow.index import crowds, table
from hedgerow.index.slots import ALL


class Network:
    """The log, the shards, and the links to them."""

    def __init__(self, folder, seed, zones):
        self.folder, self.random = folder, random.Random(seed)
        self.cluster = self.cluster_of(zones)
        self.log, self.packed, self.cells = [], {}, []
        self.servers, self.following, self.delays = {}, {}, {}
        self.sent, self.fetches, self.loss, self.slowest = Counter(), 0, 0.0, 0.0
        self.arrivals = Counter()

    def cluster_of(self, zones):
        nodes = [
            SimpleNamespace(name=f"{zone}{at}", zone=zone, index=True, data=self.folder / f"{zone}{at}")
            for zone, size in zip("abc", zones, strict=False)
            for at in range(size)
        ]
        return SimpleNamespace(nodes=nodes, zones=lambda: "abc"[: len(zones)])

    def boot(self, *names):
        for node in self.cluster.nodes:
            if node.name in names or not names:
                self.kill(node.name)
                self.servers[node.name] = server = ShardServer(self.cluster, node, self, "0" * 16, "it", self)
                self.following[node.name] = asyncio.create_task(server.follow())

    def kill(self, name):
        if self.servers.pop(name, None):
            self.following[name].cancel()

    def front(self):
        return ClusterIndex(self.cluster, self.cluster.nodes[0], self, "it")

    # As `Peers`.

    async def travel(self, node):
        """Messages to one node keep their order."""
        now = asyncio.get_running_loop().time()
        due = max(now + self.random.uniform(0.001, 0.003), self.arrivals[node.name] + 1e-6)
        self.arrivals[node.name] = due
        await asyncio.sleep(due - now + self.delays.get(node.name, 0))
        if node.name not in self.servers:
            raise Unavailable("it is down")
        return self.servers[node.name]

    async def call(self, node, role, method, body):
        self.sent[method] += 1
        if method == "ask":
            self.sent["rivals"] += len(msgpack.decode(body, type=Questions).rivals)
        return await (await self.travel(node)).handlers()[method](body)

    def start(self, *args):
        return asyncio.create_task(self.call(*args))

    def tell(self, node, role, method, body):
        async def deliver():
            (await self.travel(node)).hints()[method](body)

        self.sent[method] += 1
        if self.random.random() >= self.loss:
            asyncio.create_task(deliver()).add_done_callback(
                lambda task: task.cancelled() or task.exception()
            )

    def is_suspect(self, node, role):
        return node.name not in self.servers

    def healthy_first(self, nodes, role):
        return sorted(nodes, key=lambda node: self.is_suspect(node, role))

    # As `Log`.

    async def read(self, first, count):
        await asyncio.sleep(0.002)
        return self.log[first - 1 :][:count]

    async def follow(self, first, upto):
        return await self.read(first, 512)

    async def packed_claims(self, segment, slots):
        self.fetches += 1
        await asyncio.sleep(0.01)
        span = segment.claims_span(slots)
        return self.packed[segment.object][span.offset : span.offset + span.length]

    async def collected(self, first, last):
        return b""

    async def write(self, front, cells=None, dies=False):
        cells = cells or self.random.sample(range(20_000), self.random.choice([1, 40, 40]))
        is_import = len(cells) > 40 or self.random.random() < 0.5
        ids = pa.array(map(str, cells))
        claims = claim_ids(bytes(16), ids) if is_import else claim_addresses("p", np.sort(cells))
        segment, _, packed = segments.encode(1, "", None if is_import else "p", ("id",), {"id": ids}, claims)
        front.announce(segment, packed)
        await asyncio.sleep(self.random.uniform(0.01, 0.05))
        ours = {(is_import, cell) for cell in cells}
        rivals = [number for number, theirs in enumerate(self.cells, 1) if ours & theirs]
        self.packed[segment.object] = packed
        self.log.append(segment)
        self.cells.append(ours)
        number, clock = len(self.log), asyncio.get_running_loop().time
        if not dies:
            began = clock()
            met = await front.overlapping(number, segment, claims, number - 1)
            self.slowest = max(self.slowest, clock() - began)
            assert [each for each in met if each < number] == rivals
        return number, claims

    async def work(self, fronts, writes=15, deaths=0.0):
        async def worker(front):
            for _ in range(writes):
                number, claims = await self.write(front, dies=self.random.random() < deaths)
                if self.random.random() < 0.3:
                    found = (await front.probe(claims, number)).spread()
                    own = found.take(found.numbers() == number)
                    addresses = own.addresses[np.argsort(own.queries)] - (number << POSITION_BITS)
                    assert addresses.tolist() == claims.positions().tolist()

        await asyncio.gather(*map(worker, fronts * 3))


@pytest.fixture
def simulate(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_CLAIMS", 256)
    monkeypatch.setattr(os, "fsync", lambda _: None)

    def run(story, seed=0, zones=(2, 2)):
        async def main():
            network = Network(tmp_path, seed, zones)
            network.boot()
            await asyncio.sleep(3)
            await story(network)
            for name in list(network.servers):
                network.kill(name)

        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            runner.run(main())

    return run


@pytest.mark.parametrize("zones", [(1, 1), (2, 2, 2), (3, 2)])
def test_a_write_asks_one_copy_and_nothing_is_fetched(simulate, zones):
    async def story(network):
        await network.work([network.front(), network.front()])
        await asyncio.sleep(1)
        assert network.fetches == 0
        assert (
            network.sent["announce"] / len(zones)
            == network.sent["rivals"]
            <= 90 * len(network.front()._parts)
        )
        assert {server._shard.position for server in network.servers.values()} == {90}

    simulate(story, zones=zones)


def keep_a_beat(monkeypatch):
    """As if the cluster were busy."""
    monkeypatch.setattr(batches, "_BEAT_SECONDS", 1)


def test_in_a_busy_cluster_writes_share_their_messages(simulate, monkeypatch):
    async def story(network):
        front = network.front()
        await network.work([front] * 2)
        assert network.sent["announce"] == 2 * network.sent["rivals"]  # It is quiet, so nothing waited.
        keep_a_beat(monkeypatch)
        await network.work([front], 10)
        network.sent.clear()
        await network.work([front] * 8)
        assert network.sent["rivals"] > 4 * max(network.sent["ask"], network.sent["announce"] / 2)
        assert network.fetches == 0
        assert network.slowest < 0.15

    simulate(story)


def test_held_claims_leave_before_their_question_or_in_time_without_one(simulate, monkeypatch):
    async def story(network):
        keep_a_beat(monkeypatch)
        await network.work([front := network.front()])
        network.sent.clear()
        await network.write(front, list(range(100)))
        assert network.sent["rivals"] == 2  # No shard had to ask for them.
        await network.write(front, list(range(50, 150)), dies=True)
        assert network.sent["announce"] == 4
        await network.write(network.front(), list(range(100, 200)))
        assert network.fetches == 0

    simulate(story)


def test_a_batch_outlives_an_asker_and_fails_for_all(simulate, monkeypatch):
    async def story(network):
        keep_a_beat(monkeypatch)
        await network.work([front := network.front()])
        number, claims = await network.write(front, list(range(100)))
        leaver, stayer = (asyncio.create_task(front.probe(claims, number)) for _ in range(2))
        await asyncio.sleep(0)
        leaver.cancel()
        assert number in (await stayer).segments()
        for name in list(network.servers):
            network.kill(name)
        probes = (front.probe(claims, number) for _ in range(3))
        assert {type(each) for each in await asyncio.gather(*probes, return_exceptions=True)} == {Unavailable}

    simulate(story)


def test_lost_announcements_are_sent_again_and_not_fetched(simulate):
    async def story(network):
        network.loss = 0.3
        await network.work([network.front()])
        assert network.fetches == 0
        assert network.slowest < 0.1

    simulate(story, zones=(2,))


@pytest.mark.parametrize("delay", [None, 0.2, 0.5, 30], ids=["killed", "slow", "slower", "paused"])
def test_another_copy_takes_over_and_gives_way_again(simulate, delay):
    async def story(network):
        fronts = [network.front(), network.front()]
        working = asyncio.create_task(network.work(fronts, 30))
        await asyncio.sleep(0.3)
        network.kill("a0") if delay is None else network.delays.update(a0=delay)
        await asyncio.sleep(0.6)
        assert network.slowest < 0.5
        network.slowest = 0
        await working
        assert network.slowest < 0.1
        network.delays.clear()
        network.boot("a0")
        for _ in range(2):
            await asyncio.sleep(8)
            await network.work(fronts, 5)
        assert all(front._holders.in_order(front._parts[0])[0].name == "a0" for front in fronts)

    simulate(story)


def test_a_shard_that_was_cut_off_does_not_wait_for_claims_that_it_missed(simulate, monkeypatch):
    monkeypatch.setattr(table, "FULL_CLAIMS", 1 << 16)
    monkeypatch.setattr(hearing, "BLOCK", 4)
    monkeypatch.setattr(hearing, "_GRACE_SEGMENTS", 8)
    monkeypatch.setattr("hedgerow.cluster.indexing.server._MAX_LAG", 20)

    async def story(network):
        async def follow(first, upto):
            return await network.read(first, 4)

        network.follow, front = follow, network.front()
        network.following["a0"].cancel()
        cut_off = network.servers.pop("a0")
        await network.work([front], 30)
        network.servers["a0"] = cut_off
        await asyncio.sleep(20)  # The front forgets, and asks it first again.
        await network.write(front)
        network.following["a0"] = asyncio.create_task(cut_off.follow())
        await asyncio.sleep(1)
        assert cut_off._shard.position > 80
        await asyncio.sleep(3)
        network.kill("b0")
        await network.work([front])

    simulate(story, zones=(1, 1))


def test_a_shard_copies_no_runs_that_lack_a_segment_which_is_back(simulate, monkeypatch):
    monkeypatch.setattr("hedgerow.cluster.indexing.server._MAX_LAG", 20)
    monkeypatch.setattr("hedgerow.cluster.indexing.copying._LEAST_SEGMENTS", 1)
    monkeypatch.setattr("hedgerow.cluster.indexing.server._CATCH_UP_SECONDS", 0)

    async def story(network):
        async def follow(first, upto):
            return await network.read(first, 4)

        async def packed_claims(segment, slots):
            if segment.object in lost:
                raise Unavailable("it is lost")
            return await read_claims(segment, slots)

        async def is_lost(segment):
            return segment.object in lost

        async def copy():
            copies.append(shard.position)

        await network.work([network.front()], 30)
        lost, copies, read_claims = {network.log[-1].object}, [], network.packed_claims
        network.follow, network.packed_claims, network.is_lost = follow, packed_claims, is_lost
        network.kill("a0")
        await asyncio.sleep(5)
        shutil.rmtree(network.folder / "a0")
        network.boot("a0")
        shard, network.servers["a0"]._copier.copy = network.servers["a0"]._shard, copy
        await shard.reach(last := len(network.log))
        await asyncio.sleep(5)
        assert await shard.lacking() == {last}

        lost.clear()
        copies.clear()
        await shard._retry_lost([last])
        assert shard.position == 0
        while shard.position < last:
            await asyncio.sleep(0.1)
        assert not copies and not await shard.lacking()

    simulate(story, zones=(1, 1))


@pytest.mark.parametrize("seed", range(9))
def test_random_faults_hide_no_rival(simulate, monkeypatch, seed):
    if seed >= 6:
        keep_a_beat(monkeypatch)

    async def story(network):
        network.loss = 0.1
        working = asyncio.create_task(network.work([network.front(), network.front()], 25, deaths=0.05))
        while not working.done():
            name = network.random.choice(list(network.servers))
            network.delays[name] = network.random.choice([0, 0.2, 0.5, 3])
            if network.random.random() < 0.4:
                network.kill(name)
            await asyncio.sleep(network.random.random())
            network.delays.clear()
            if name not in network.servers:
                network.boot(name)
        await working

    simulate(story, seed, [(1, 1), (3, 2), (2, 2, 1)][seed % 3])


def test_fronts_with_the_old_cluster_file_are_served_while_a_machine_is_added(simulate):
    async def story(network):
        old = network.front()
        await network.work([old], 5)
        network.cluster = network.cluster_of((3, 2))
        for name in "a2", "b0", "a0", "b1", "a1":
            network.boot(name)
            await network.work([old, network.front()], 4)

    simulate(story)


def test_a_crowd_is_listed_only_where_it_matters(simulate):
    async def story(network):
        front, cuts = network.front(), crowds.CROWD + 12
        for cut in [*range(cuts), 3, cuts - 1]:  # The last two are twins of earlier ones.
            number, claims = await network.write(front, list(range(cut, cut + 3000)))
            assert number > 16 or not network.sent["crowd"]  # A job's ordinary reruns are no crowd.
        assert network.sent["crowd"]

        async def matter(numbers):
            return np.isin(numbers, [7, cuts + 1])

        whole, thinned = await front.probe(claims, number), await front.probe(claims, number, matter)
        assert whole.segments().tolist() == thinned.segments().tolist() == list(range(1, cuts + 3))
        assert set(thinned.numbers().tolist()) == {4, 7}
        for each in 7, cuts + 1:
            ours, theirs = (
                sorted(zip(it.queries[it.numbers() == each], it.addresses[it.numbers() == each], strict=True))
                for it in (whole.spread(), thinned.spread())
            )
            assert ours == theirs != []

    simulate(story)


@pytest.mark.parametrize("slots", [ALL, 0x00F0000F, 0])
def test_squeezed_values_come_back_whole_or_are_refused(slots):
    addresses = np.unique(np.append(np.random.default_rng(0).integers(0, 1 << 33, 5000), np.arange(300)))
    packed = pack_claims(claim_addresses("p", addresses))[0]
    stored = np.frombuffer(packed, segments.CLAIM)
    own = stored[slots >> stored["key"] % 32 & 1 == 1]
    squeezed = squeeze("p", packed, slots)
    assert unsqueeze("p", squeezed, len(own)) == own.tobytes()
    assert len(squeezed) <= 6.5 * len(own)
    for data, count in (squeezed[:-1], len(own) or 1), (squeezed + b"\0", len(own)), (squeezed, len(own) + 1):
        with pytest.raises(ValueError, match="malformed"):
            unsqueeze("p", data, count)
