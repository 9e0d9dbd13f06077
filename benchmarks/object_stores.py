"""A cycle's object traffic on the built-in replicas and on an S3 server: three fsynced copies, on loopback.

    python benchmarks/object_stores.py [--seconds 3] [--tls]

A cycle is a 1 MiB put, a 1 KiB put and four 16 KiB reads of a recent object. One driver process for each node
stands in for its front. S3 is three Garage servers, which scripts/fetch-garage.sh installs.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.replicas import blob_handlers, keep, open_objects
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.setup import reserve
from hedgerow.storage.objects import Span, object_name

sys.path.append(str(Path(__file__).parents[1] / "tests/storage"))
from garage_server import garage

SPAWN = multiprocessing.get_context("spawn")
READ_BYTES = 16 << 10


def run_role(cluster, me, role):
    async def main():
        if role == "keeper":
            await keep(Peers(cluster, me))
        await serve(cluster, me, "blobs", blob_handlers(Peers(cluster, me)))
        await asyncio.Event().wait()

    uvloop.run(main())


@contextmanager
def replicas(cluster, _):
    roles = [(cluster, node, role) for node in cluster.nodes for role in ("blobs", "keeper")]
    servers = [SPAWN.Process(target=run_role, args=role) for role in roles]
    try:
        for server in servers:
            server.start()
        time.sleep(3)
        yield [cluster] * 3, [server.pid for server in servers]
    finally:
        for server in servers:
            server.kill()
            server.join()


@contextmanager
def bucket(cluster, folder):
    with garage(folder, copies=3) as (tables, pids):
        time.sleep(3)
        yield [replace(cluster, s3=table) for table in tables], pids


def drive(cluster, me, at_once, seconds):
    """Returns each cycle's seconds, the time taken, and this process's CPU seconds."""

    async def main():
        peers = Peers(cluster, me)
        objects, noise, latencies = open_objects(cluster, me, peers), os.urandom(1 << 20), []
        began, cpu = time.monotonic(), time.process_time()

        async def cycles():
            while (start := time.monotonic()) < began + seconds:
                large, small = os.urandom(16) + noise[16:], os.urandom(1024)
                name = object_name(1, large)
                await objects.put(name, large)
                await objects.put(object_name(1, small), small)
                offsets = random.sample(range(len(large) - READ_BYTES), 4)
                parts = [large[offset : offset + READ_BYTES] for offset in offsets]
                spans = [Span(o, READ_BYTES, p.startswith) for o, p in zip(offsets, parts, strict=True)]
                await asyncio.gather(*(objects.get(name, span) for span in spans))
                latencies.append(time.monotonic() - start)

        await asyncio.gather(*(cycles() for _ in range(at_once)))
        result = latencies, time.monotonic() - began, time.process_time() - cpu
        await peers.close()
        return result

    return uvloop.run(main())


def cpu_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def measure(store, at_once, seconds, tls):
    with tempfile.TemporaryDirectory() as scratch, SPAWN.Pool(3) as pool:
        folder = Path(scratch)
        secrets.create(folder / "secrets", [])
        nodes = [
            Node(name, "127.0.0.1", name, str(folder / name), {"blobs": port}, 1)
            for name, port in zip("abc", reserve(folder, 3), strict=True)
        ]
        with store(Cluster(nodes, str(folder / "secrets"), tls), folder) as (views, pids):
            before = cpu_seconds(pids)
            results = pool.starmap(
                drive, [(*pair, at_once, seconds) for pair in zip(views, nodes, strict=True)]
            )
            servers = cpu_seconds(pids) - before
    latencies = np.concatenate([result[0] for result in results]) * 1000
    rate = sum(len(result[0]) / result[1] for result in results)
    drivers = sum(result[2] for result in results)
    p50, p99 = np.percentile(latencies, [50, 99])
    cpu = f"{1000 * servers / len(latencies):.1f} | {1000 * drivers / len(latencies):.1f}"
    print(f"| {store.__name__} | {3 * at_once} | {rate:.0f} | {p50:.1f} | {p99:.1f} | {cpu} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--tls", action="store_true", help="between the replicas; S3 stays plain")
    options = parser.parse_args()
    print("| store | at once | cycles/s | p50 ms | p99 ms | server CPU ms | caller CPU ms |")
    for concurrency in 1, 8:
        for kind in replicas, bucket:
            measure(kind, concurrency, options.seconds, options.tls)
