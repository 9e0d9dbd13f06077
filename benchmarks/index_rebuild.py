"""How soon a new holder has a lost share of a large store again, with the help of the others.

    python benchmarks/index_rebuild.py DIR MILLIONS_OF_ROWS [HELPERS]

The holder is real, has a quarter of the slots as on 13 machines, and writes 4 bytes of disk for each row. Its helpers
are real processes behind TLS, but their log only waits as for two reads, and then draws the claims at random.
"""

import asyncio
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.indexing import ShardServer, protocol
from hedgerow.cluster.map.record import Share
from hedgerow.cluster.settings import setup
from hedgerow.format.claims import SLOTS
from hedgerow.format.segment import CLAIM, Segment

IN_A_SLOT, HELD = 312, 8
READ_SECONDS = 0.005
ENDS = np.repeat(np.arange(1, SLOTS + 1, dtype=np.uint32) * IN_A_SLOT * CLAIM.itemsize, 2).tobytes()


class NoRuns:
    async def runs(self):
        return []

    @property
    def refs(self):
        return self

    async def get(self, key):
        return [None]


class Log:
    def __init__(self, length):
        self.length = length

    async def read(self, first, count):
        await asyncio.sleep(READ_SECONDS)
        return [
            Segment(f"{it:040x}", IN_A_SLOT * SLOTS, None, ("id",), 0, ENDS, 0, 0, 0, it.to_bytes(8) * 2)
            for it in range(first, min(first + count, self.length + 1))
        ]

    async def follow(self, first, upto):
        return await self.read(first, 512 - first % 512)

    async def packed_claims(self, segment, slots):
        await asyncio.sleep(2 * READ_SECONDS)
        claims = np.zeros(IN_A_SLOT * HELD, CLAIM)
        drawn = np.random.default_rng(int(segment.object, 16)).integers(0, 1 << 64, len(claims), np.uint64)
        claims["key"] = drawn << np.uint64(5) | np.repeat(np.arange(HELD, dtype=np.uint64), IN_A_SLOT)
        claims["detail"] = drawn[::-1]
        return claims.tobytes()

    async def collected(self, first, last):
        return b""


async def node(cluster, at, length):
    peers = Peers(cluster, me := cluster.nodes[at])
    shares = Share((1 << HELD) - 1, ("n0",)), Share(1 << HELD, tuple(it.id for it in cluster.nodes[1:]))
    peers.live.offer(replace(peers.live.map, version=2, index=() if at else shares))
    server = ShardServer(peers, "0" * 16, "it", Log(length), NoRuns())
    await serve(cluster, me, "index", server.handlers(), server.hints())
    await asyncio.sleep(2)
    following, began = (
        asyncio.create_task(server.follow()),
        np.array([time.time(), time.process_time(), time.thread_time()]),
    )
    while at or await protocol.POSITION.call(peers, me, None) < length:
        await asyncio.sleep(0.2)
    wall, cpu, loop = [time.time(), time.process_time(), time.thread_time()] - began
    print(f"whole after {wall:.1f} s, with {cpu:.1f} s of CPU, {loop:.1f} of them on its loop")
    following.cancel()


def main(parent, millions, helpers=3):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        nodes = [
            {"name": f"n{at}", "host": "127.0.0.1", "port": port, "data": f"n{at}"}
            for at, port in enumerate(setup.reserve(Path(folder), 1 + helpers))
        ]
        cluster, length = (
            setup.create(Path(folder), {"tls": True}, nodes),
            millions * 10**6 // (IN_A_SLOT * SLOTS),
        )
        for at in range(1, len(nodes)):
            multiprocessing.Process(
                target=lambda at=at: uvloop.run(node(cluster, at, length)), daemon=True
            ).start()
        uvloop.run(node(cluster, 0, length))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
