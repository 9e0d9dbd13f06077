"""What one shard of 15 machines' fifteen costs, at a rate that this machine could not give a whole cluster.

python benchmarks/index_shard.py FOLDER CYCLES_A_SECOND [ROWS_A_CYCLE [FRONTS]]

One process stands for all the fronts and the log, and reaches the shard over TLS. It hears a fifth of every write,
and is asked about half of them. Half of those first probe for ids, as an attach does.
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
from hedgerow.cluster.indexing import ClusterIndex, ShardServer
from hedgerow.cluster.map.first import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Share
from hedgerow.cluster.settings import setup
from hedgerow.format.claims import Claims, pack_claims
from hedgerow.format.segment import Segment
from hedgerow.index.slots import ALL, members

ENTRIES = Method[int, list[Segment]]("journal", "entries")
SECONDS, WARMING_SECONDS = 6, 2


class Log:
    def __init__(self, peers, node):
        self.peers, self.node = peers, node

    async def follow(self, first, upto):
        return await ENTRIES.call(self.peers, self.node, first)

    async def read(self, first, count):
        return (await self.follow(first, 0))[:count]

    async def collected(self, first, last):
        return b""


async def shard(cluster):
    gc.set_threshold(20_000)
    peers = Peers(cluster, me := cluster.nodes[0])
    server = ShardServer(peers, "0" * 16, "it", Log(peers, me))
    await serve(cluster, me, "index", server.handlers(), server.hints())
    await server.follow()


async def fronts(cluster, process, rate, rows=10_000, count=60):
    me, log, waits, rng = cluster.nodes[0], [], [], np.random.default_rng(0)
    map = first_map(cluster)
    (held,) = map.index_shares(me.id)
    slots = np.array(members(held), np.uint64)
    shares = [id for it in map.index for id in it.holders]
    own = Share(held, (me.id,)), Share(ALL ^ held, tuple(id for id in shares if id != me.id))
    indexes = []
    for _ in range(count):
        (peers := Peers(cluster, me)).follow(LiveMap(cluster, me, replace(map, index=own), MemorySource(map)))
        indexes.append(ClusterIndex(peers, "it"))
    known = []

    async def entries(first):
        return log[first - 1 : first + 511]

    async def write(index):
        size = rows * 3 // 4 // 5
        keys, details = rng.integers(0, 1 << 64, (2, size), np.uint64)
        claims = Claims(keys << np.uint64(5) | slots[np.arange(size) % len(slots)], details, exact=True)
        packed, bounds = pack_claims(claims)
        ends = np.repeat(np.array(bounds[1:], np.uint32), 2).tobytes()
        segment = Segment(os.urandom(20).hex(), size, None, ("id",), 0, ends, 0, 0, 0, os.urandom(16))
        is_asked, waited = random.random() < 0.5, 0.0
        if is_asked and known and random.random() < 0.5:
            waited -= time.monotonic()
            assert len((await index.probe(*random.choice(known))).queries) == size
            waited += time.monotonic()
        index.announce(segment, packed)
        await asyncio.sleep(0.04)
        log.append(segment)
        if is_asked:
            number, began = len(log), time.monotonic()
            assert set(await index.overlapping(number, segment, claims, number - 1)) <= {number}
            waits.append(waited + time.monotonic() - began)
            known.append((claims, number))

    async def offer(seconds):
        began, started = time.monotonic(), 0
        async with asyncio.TaskGroup() as writes:
            while (passed := time.monotonic() - began) < seconds:
                for _ in range(int(passed * rate) - started):
                    writes.create_task(write(random.choice(indexes)))
                    started += 1
                await asyncio.sleep(0.001)
        return started

    def spent():
        loop = next(each for each in process.threads() if each.id == process.pid)
        return np.array([sum(process.cpu_times()[:2]), loop.user_time + loop.system_time, time.monotonic()])

    gc.disable()
    await serve(cluster, me, "journal", ENTRIES.served_by(entries))
    await asyncio.sleep(4)
    await offer(WARMING_SECONDS)
    before = spent()
    waits.clear()
    done = await offer(SECONDS)
    whole, loop, seconds = spent() - before
    print(
        f"{done / seconds:.0f} cycles/s: {len(shares) * whole / done * 1e3:.2f} ms a cycle for all shards;"
        f" {whole / seconds:.2f} cores, {loop / seconds:.2f} on the loop;"
        f" a write waits {np.median(waits) * 1e3:.0f} ms, p99 {np.percentile(waits, 99) * 1e3:.0f};"
        f" {process.memory_info().rss - process.memory_info().shared >> 20} MiB"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        port = random.randrange(10_000, 20_000)
        nodes = [
            {"name": f"n{at}", "host": "127.0.0.1", "port": port + 10 * at, "data": f"{folder}/{at}"}
            for at in range(15)
        ]
        cluster = setup.create(Path(folder), {"tls": True}, nodes, 3)
        child = multiprocessing.Process(target=lambda: uvloop.run(shard(cluster)), daemon=True)
        child.start()
        uvloop.run(fronts(cluster, psutil.Process(child.pid), *map(int, sys.argv[2:])))
        child.kill()
        child.join()
