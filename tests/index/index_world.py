"""The real holders, fronts and balancer of the index, on a simulated network and log. Answers meet a full search."""

import asyncio
import os
import random
from collections import Counter
from functools import partial
from string import ascii_lowercase
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
from msgspec import msgpack
from msgspec.structs import replace
from world import MemoryObjects, MemoryRefs, SimulatedLoop

from hedgerow.cluster.calls.peers import Chooser
from hedgerow.cluster.indexing import ClusterIndex, ShardServer, folders, storing
from hedgerow.cluster.indexing.balancer import Balancer
from hedgerow.cluster.indexing.catalog import Catalog
from hedgerow.cluster.indexing.folders import home_handlers
from hedgerow.cluster.indexing.protocol import Questions
from hedgerow.cluster.map import shares
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Layout, Machine, Map
from hedgerow.cluster.settings.config import Node
from hedgerow.collect import epochs
from hedgerow.errors import Unavailable
from hedgerow.format import index_runs, records
from hedgerow.format import segment as segments
from hedgerow.format.claims import POSITION_BITS, claim_addresses, claim_ids
from hedgerow.index import table
from hedgerow.storage.objects import epoch_of
from hedgerow.util.tasks import retry


class Process(Chooser):
    """`Peers`, with a map of its own that may be stale."""

    def __init__(self, network, name, map):
        super().__init__()
        self.network, self.name = network, name
        self.live = LiveMap(SimpleNamespace(nodes=[]), network.node(name), map, self)

    def now(self):
        return asyncio.get_running_loop().time()

    def call(self, *arguments):
        return self.network.call(*arguments)

    def is_suspect(self, node, role):
        return self.network.is_suspect(node, role)

    def __getattr__(self, name):
        return getattr(self.network, name)

    async def read(self, known):
        await asyncio.sleep(0.002)
        if self.name in self.network.stale:
            raise Unavailable("the journal does not answer")
        return self.network.map

    async def swap(self, new):
        return await self.network.stored.swap(new)


class Remote:
    """The calls of something in memory take time. Some fail, before or after they have taken effect."""

    def __init__(self, held, seed):
        self.held, self.random = held, random.Random(seed)
        self.seconds, self.failures, self.calls, self.read_bytes = 0.002, 0.0, Counter(), 0

    def __getattr__(self, name):
        async def call(*arguments):
            self.calls[name] += 1
            await self._travel()
            answer = method(*arguments)
            self.read_bytes += len(answer) if isinstance(answer, bytes) else 0
            await self._travel()
            return answer

        method = getattr(self.held, name)
        return call

    async def _travel(self):
        await asyncio.sleep(self.seconds * self.random.random())
        if self.random.random() < self.failures:
            raise Unavailable("it did not answer")


class Shelf:
    """The refs and the objects, with as much of a collector as the stored runs meet."""

    def __init__(self, seed=0):
        self.refs, self.objects = MemoryRefs(), MemoryObjects()
        self.catalog = Catalog(Remote(self.refs, seed), Remote(self.objects, seed))
        self.own, self.retired = Remote(self.refs, seed), set()
        self.refs.commit({}, {records.EPOCH: records.encode(records.Epoch(1)), records.open_key(1): b""})

    def runs(self):
        listed = self.refs.get(*self.refs.under(index_runs.PREFIX))
        return [records.decode(it.value, type=index_runs.StoredRun) for it in listed]

    def listed(self):
        return {name for it in self.runs() for name in it.objects}

    async def collect(self, seconds=5):
        while True:
            await asyncio.sleep(seconds)
            newest = (await epochs.open_next(self.own)).epoch - 1
            closing = [it for it in self.refs.under(records.OPEN) if it < records.open_key(newest)]
            retired = self.refs.under(records.RETIRED)
            self.refs.commit({}, dict.fromkeys([*closing, *retired]))
            self.retired.update(it.removeprefix(records.RETIRED) for it in retired)
            stored, listed = self.objects.stored, self.listed()
            assert not self.retired & listed, "a retired object is listed"
            for name in [it for it in stored.keys() - listed if epoch_of(it) < newest or it in self.retired]:
                del stored[name]


class Network:
    """The log, the map, the machines, and the links to them. A machine's zone is the first letter of its name."""

    def __init__(self, folder, seed, zones):
        self.folder, self.random = folder, random.Random(seed)
        names = [
            f"{zone}{at}" for zone, size in zip(ascii_lowercase, zones, strict=False) for at in range(size)
        ]
        layout = Layout.of(1, 0, 1, names, [names])
        map = Map(1, tuple(Machine(it, it, it, 1, it[0]) for it in names), True, (), (), (layout,))
        self.stored = MemorySource(replace(map, index=shares.planned(map, shares.Fitness())))
        self.cluster = SimpleNamespace(nodes=[], memory_gb_per_core=4)
        self.log, self.packed, self.cells = [], {}, []
        self.machines, self.servers, self.following, self.delays, self.saved = {}, {}, {}, {}, {}
        self.sent, self.fetches, self.loss, self.slowest = Counter(), 0, 0.0, 0.0
        self.arrivals, self.stale, self.patience, self.tasks = Counter(), set(), 0, []
        self.shelf = Shelf(seed)

    @property
    def map(self):
        return self.stored.map

    def node(self, name):
        return Node(name, name, name[0], str(self.folder / name), {"front": 7000}, 1)

    def holding(self, name):
        (holding,) = self.servers[name]._holdings.values()
        return holding

    def set_state(self, name, state):
        others = [it for it in self.map.machines if it.id != name]
        machines = (*others, Machine(name, name, name, 1, name[0], state=state))
        self.stored.map = replace(self.map, version=self.map.version + 1, machines=machines)

    def boot(self, *names):
        """Each starts with the map that it last knew."""
        for name in names or [it.id for it in self.map.machines]:
            self.kill(name)
            process = Process(self, name, self.saved.get(name, self).map)
            self.saved[name] = process.live
            self.machines[name] = self.run(self.supervise(process))

    def run(self, job):
        self.tasks.append(asyncio.create_task(job))
        return self.tasks[-1]

    async def supervise(self, process):
        async def serve(_):
            self.servers[name] = server = ShardServer(process, "0" * 16, "it", self, catalog)
            self.following[name] = self.run(server.follow())
            try:
                await asyncio.Event().wait()
            finally:
                self.following[name].cancel()
                self.servers.pop(name, None)

        name, live, catalog = process.name, process.live, self.shelf.catalog
        serving = live.run_with(lambda: live.me.index or None, serve)
        keeping = storing.store_runs(live, "0" * 16, catalog, self)
        await asyncio.gather(live.follow(), serving, folders.remove_when_unused(live), keeping)

    def kill(self, name):
        self.servers.pop(name, None)
        if running := self.machines.pop(name, None):
            running.cancel()

    def front(self, name="a-front"):
        process = Process(self, name, self.map)
        self.run(process.live.follow())
        return ClusterIndex(process, "it")

    def ward(self):
        async def logged():
            return len(self.log)

        process = Process(self, "balancer", self.map)
        self.run(process.live.follow())
        return self.run(Balancer(process, lambda: True, logged).run())

    # As `Peers`.

    async def travel(self, node, role):
        """Messages to one node keep their order."""
        now = asyncio.get_running_loop().time()
        due = max(now + self.random.uniform(0.001, 0.003), self.arrivals[node.name] + 1e-6)
        self.arrivals[node.name] = due
        await asyncio.sleep(due - now + self.delays.get(node.name, 0))
        if node.name not in (self.machines if role == "home" else self.servers):
            raise Unavailable("it is down")
        if role == "home":
            return SimpleNamespace(handlers=partial(home_handlers, self.cluster, self.node(node.name)))
        return self.servers[node.name]

    async def call(self, node, role, method, body):
        self.sent[method] += 1
        if role == "blobs":
            return msgpack.encode(None)
        if method == "ask":
            self.sent["rivals"] += len(msgpack.decode(body, type=Questions).rivals)
        return await (await self.travel(node, role)).handlers()[method](body)

    def start(self, *args):
        return asyncio.create_task(self.call(*args))

    def tell(self, node, role, method, body):
        async def deliver():
            (await self.travel(node, role)).hints()[method](body)

        self.sent[method] += 1
        if self.random.random() >= self.loss:
            asyncio.create_task(deliver()).add_done_callback(
                lambda task: task.cancelled() or task.exception()
            )

    def is_suspect(self, node, role):
        return node.name not in (self.machines if role == "home" else self.servers)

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

    async def patiently(self, ask, *args):
        return await retry(partial(ask, *args), [0.25] * (4 * self.patience), Unavailable)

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
            met = await self.patiently(front.overlapping, number, segment, claims, number - 1)
            self.slowest = max(self.slowest, clock() - began)
            assert [each for each in met if each < number] == rivals, "wrong rivals"
        return number, claims

    async def work(self, fronts, writes=15, deaths=0.0):
        async def worker(front):
            for _ in range(writes):
                number, claims = await self.write(front, dies=self.random.random() < deaths)
                if self.random.random() < 0.3:
                    found = (await self.patiently(front.probe, claims, number)).spread()
                    own = found.take(found.numbers() == number)
                    addresses = own.addresses[np.argsort(own.queries)] - (number << POSITION_BITS)
                    assert addresses.tolist() == claims.positions().tolist()

        await asyncio.gather(*map(worker, fronts * 3))


def store_small_runs(monkeypatch):
    """Even a few writes are stored, and make several objects of several blocks."""
    monkeypatch.setattr(storing, "LEAST_SEGMENTS", 4)
    monkeypatch.setattr(index_runs, "BLOCK_BITS", 8)
    monkeypatch.setattr(index_runs, "PART_BLOCKS", 8)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)


def simulator(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FULL_CLAIMS", 256)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    store_small_runs(monkeypatch)

    def run(story, seed=0, zones=(2, 2)):
        async def main():
            network = Network(tmp_path, seed, zones)
            network.boot()
            network.run(network.shelf.collect())
            await asyncio.sleep(3)
            await story(network)
            for task in network.tasks:
                if not (task.cancel() or task.cancelled()):
                    task.result()

        with asyncio.Runner(loop_factory=SimulatedLoop) as runner:
            runner.run(main())

    return run
