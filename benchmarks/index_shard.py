"""What one share of the index costs its three holders, at a rate that this machine could not give a whole cluster.

    python benchmarks/index_shard.py FOLDER CYCLES_A_SECOND [ROWS_A_CYCLE [SHARES [MILLIONS_OF_ROWS [FRONTS]]]]

One process stands for all the fronts and the log, and calls the holders over TLS. The mix is that of `hedgerow bench`:
half of the writes import, and the others look up ids and attach to neighbouring or to scattered rows.
The holders start with links to the same files, which take 14 bytes for each row of the share.
"""

import asyncio
import gc
import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from hedgerow.cluster.calls.methods import Method
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.indexing import ClusterIndex, ShardServer, folders
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Share
from hedgerow.cluster.map.shares import divided
from hedgerow.cluster.settings import setup
from hedgerow.errors import Unavailable
from hedgerow.format.claims import POSITION_BITS, Claims, claim_addresses, pack_claims
from hedgerow.format.segment import Segment
from hedgerow.index import chain, table
from hedgerow.index.feed import checkpoint

ENTRIES = Method[int, list[Segment]]("journal", "entries")
SECONDS, WARMING_SECONDS = 12, 4
HISTORY = "0" * 16
LOADED_ROWS = 10_000


class NoRuns:
    async def runs(self):
        return []

    @property
    def refs(self):
        return self

    async def get(self, key):
        return [None]


class Log:
    def __init__(self, peers, node):
        self.peers, self.node = peers, node

    async def follow(self, first, upto):
        return await ENTRIES.call(self.peers, self.node, first)

    async def read(self, first, count):
        return (await self.follow(first, 0))[:count]

    async def collected(self, first, last):
        return b""

    async def packed_claims(self, segment, slots):
        raise Unavailable("its claims are late")

    async def is_lost(self, segment):
        return False


def peers_of(cluster, me, shares):
    """Only the first share gets claims."""
    holders = tuple(it.id for it in cluster.nodes[:3])
    map = replace(
        first_map(cluster),
        index=tuple(Share(it, holders if it & 1 else (cluster.nodes[4].id,)) for it in divided(shares)),
    )
    (peers := Peers(cluster, me)).follow(LiveMap(cluster, me, map, MemorySource(map)))
    return peers


async def hold(cluster, me, shares):
    gc.set_threshold(20_000)
    peers = peers_of(cluster, me, 1)
    peers.live.offer(replace(peers.live.map, version=2, index=(Share(divided(shares)[0], (me.id,)),)))
    server = ShardServer(peers, HISTORY, "it", Log(peers, cluster.nodes[0]), NoRuns())
    await serve(cluster, me, "index", server.handlers(), server.hints())
    await asyncio.sleep(1)
    await server.follow()


class Load:
    def __init__(self, rows=10_000, shares=4, millions=10, fronts=20):
        self.rows, self.shares, self.loaded, self.fronts = rows, shares, millions * 10**6, fronts
        self.slots = divided(shares)[0]
        self.log, self.known, self.waits, self.draws = [], [], [], np.random.default_rng(0)

    def ids(self, rows):
        keys, details = self.draws.integers(0, 1 << 64, (2, rows // self.shares), np.uint64)
        return Claims(keys << np.uint64(5) | details % np.uint64(self.slots.bit_count()), details >> 8, True)

    def values(self, is_scattered):
        """No two attaches of a producer meet."""
        producer, batch = divmod(len(self.waits), step := self.loaded // self.rows)
        order = np.arange(self.rows)
        rows = (
            order * step + (order * order + batch * 7919) % step
            if is_scattered
            else batch * self.rows + order
        )
        name = f"{is_scattered}{producer}"
        claims = claim_addresses(name, rows // LOADED_ROWS + 1 << POSITION_BITS | rows % LOADED_ROWS)
        return claims.take(claims.slots() < self.slots.bit_count()), name

    def segment(self, claims, producer=None):
        packed, bounds = pack_claims(claims)
        ends = np.repeat(np.array(bounds[1:], np.uint32), 2).tobytes()
        return Segment(
            os.urandom(20).hex(), self.rows, producer, ("id",), 0, ends, 0, 0, 0, os.urandom(16)
        ), packed

    def load(self, cluster):
        first, *others = (folders.prepare(it, HISTORY, self.slots) for it in cluster.nodes[:3])
        while (rows := len(self.log) * LOADED_ROWS) < self.loaded:
            filling = table.Memtable(len(self.log) + 1, self.slots, table.room_in(rows // self.shares))
            while not filling.is_full and len(self.log) * LOADED_ROWS < self.loaded:
                segment, packed = self.segment(claims := self.ids(LOADED_ROWS))
                filling.add(packed, checkpoint=checkpoint(segment))
                self.log.append(segment)
                if random.random() < 10**7 / self.loaded:
                    self.known.append(claims.take(slice(self.rows // self.shares)))
            path = chain.write([filling], self.slots, first / "save.tmp", durable=False).path
            for other in others:
                (other / path.name).hardlink_to(path)

    async def write(self, index):
        self.waits.append(wait := [0.0])
        claims, producer = (
            (self.ids(self.rows), None) if (kind := random.random()) < 0.5 else self.values(kind < 0.75)
        )
        if producer:
            began, ids = time.monotonic(), random.choice(self.known)
            assert len((await index.probe(ids, self.loaded // LOADED_ROWS)).queries) == len(ids.keys)
            wait[0] += time.monotonic() - began
        segment, packed = self.segment(claims, producer)
        index.announce(segment, packed)
        await asyncio.sleep(0.04)
        self.log.append(segment)
        number, began = len(self.log), time.monotonic()
        assert set(await index.overlapping(number, segment, claims, number - 1)) <= {number}
        wait[0] += time.monotonic() - began


async def drive(cluster, load, processes, rate):
    # Beyond three machines, no zone has a whole copy to ask first.
    homes = cluster.nodes[:3] if load.shares == 1 else cluster.nodes[3:]
    fronts = [
        ClusterIndex(peers_of(cluster, homes[at % len(homes)], load.shares), "it")
        for at in range(load.fronts)
    ]

    async def entries(first):
        return load.log[first - 1 : first + 511]

    async def offer(seconds):
        began = time.monotonic()
        before = len(load.waits)
        async with asyncio.TaskGroup() as writes:
            for started in range(int(seconds * rate)):
                if (early := began + started / rate - time.monotonic()) > 0:
                    await asyncio.sleep(early + 0.001)
                writes.create_task(load.write(random.choice(fronts)))
        return load.waits[before:]

    def spent(process):
        loop = next(each for each in process.threads() if each.id == process.pid)
        return sum(process.cpu_times()[:2]), loop.user_time + loop.system_time

    gc.disable()
    await serve(cluster, cluster.nodes[0], "journal", ENTRIES.served_by(entries))
    await asyncio.sleep(3)
    await offer(WARMING_SECONDS + load.loaded / load.shares / 15e6)  # Guides are made meanwhile.
    before = np.array(list(map(spent, processes)))
    waits = await offer(SECONDS)
    whole, loop = (np.array(list(map(spent, processes))) - before).T / len(waits) * 1e6
    memory = [it.rss - it.shared >> 20 for it in map(psutil.Process.memory_info, processes)]
    print(
        f"{load.shares * whole.sum() / 1e3:.2f} ms a cycle for all shares. Each holder: {whole.round()} µs,"
        f" {loop.round()} on its loop, {memory} MiB."
        f" A write waits {np.median(waits) * 1e3:.0f} ms, p99 {np.percentile(waits, 99) * 1e3:.0f}"
    )


def run_holder(*args):
    uvloop.run(hold(*args))


def main(parent, rate, *sizes):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        nodes = [
            {"name": f"n{at}", "host": "127.0.0.1", "port": port, "data": f"{folder}/{at}"}
            for at, port in enumerate(setup.reserve(Path(folder), 5))
        ]
        cluster, load = setup.create(Path(folder), {"tls": True}, nodes), Load(*sizes)
        load.load(cluster)
        start = multiprocessing.get_context("spawn").Process
        children = [
            start(target=run_holder, args=(cluster, it, load.shares), daemon=True) for it in cluster.nodes[:3]
        ]
        for child in children:
            child.start()
        uvloop.run(drive(cluster, load, [psutil.Process(it.pid) for it in children], rate))
        for child in children:
            child.kill()
            child.join()


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
