"""The CPU that puts cost their writer and their holders, with no other role running.

    python benchmarks/puts.py NODES SHAPE... [--tls] [--rate PUTS]

A shape is SIZES:COUNT. With `95000,570000:4`, each list has four objects, of those two sizes in turn.
Objects of over 3 MB are put as audio is. Some are read back at the end.
One writer sends list after list. With a rate, one on each node starts that many puts a second, at random times,
and each counts as a request in progress for half a second more.
"""

import asyncio
import multiprocessing
import os
import random
import socket
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import cycle, islice
from multiprocessing.connection import Connection
from pathlib import Path
from statistics import fmean, median

import click
import psutil
import uvloop

from hedgerow.cluster.calls.frames import count_apart, traffic_of
from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.map.changes import coded_from_the_start
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.node.children import _TUNING
from hedgerow.cluster.replicas import blob_handlers, open_objects
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node, ports_from
from hedgerow.storage.naming import named
from hedgerow.storage.objects import Objects
from hedgerow.storage.urgency import putting_cold
from hedgerow.util.tasks import pace

MOST_BYTES = 300e6
REST_OF_A_CYCLE_SECONDS = 0.5

last_names: list[str] = []


def peers_of(cluster: Cluster, node: Node) -> Peers:
    peers, source = Peers(cluster, node), MemorySource(coded_from_the_start(first_map(cluster)))
    peers.follow(LiveMap(cluster, node, source.map, source))
    return peers


def hold(cluster: Cluster, node: Node) -> None:
    async def run() -> None:
        await serve(cluster, node, "blobs", blob_handlers(peers_of(cluster, node)))
        await asyncio.Event().wait()

    uvloop.run(run())


async def put_for(objects: Objects, shape: str, seconds: float, rate: float) -> list[float]:
    """How long each put took."""
    sizes, count = [int(it) for it in shape.split(":")[0].split(",")], int(shape.split(":")[1])
    bodies, took, began = cycle(list(map(os.urandom, sizes))), dict[str, float](), time.monotonic()

    async def request() -> None:
        with pace:
            await put()

    async def put() -> None:
        made = [named(objects, 1, [os.urandom(8), body]) for body in islice(bodies, count)]
        sent = time.monotonic()
        await asyncio.gather(*(objects.put(*each) for each in made))
        took.update((name, time.monotonic() - sent) for name, _ in made)
        await asyncio.sleep(REST_OF_A_CYCLE_SECONDS * bool(rate))

    with putting_cold(sizes[0] > 3e6):
        async with asyncio.TaskGroup() as group:
            due = began
            while time.monotonic() < began + seconds and len(took) * fmean(sizes) < MOST_BYTES:
                putting = group.create_task(request())
                due += random.expovariate(rate / count) if rate else 0
                await (asyncio.sleep(due - time.monotonic()) if rate else putting)
    last_names[:] = list(took)[-20:]
    return list(took.values())


def write(cluster: Cluster, node: Node, pipe: Connection) -> None:
    async def run() -> None:
        objects = open_objects(cluster, node, peers_of(cluster, node))
        await asyncio.sleep(2)
        while order := await asyncio.to_thread(pipe.recv):
            pipe.send(await put_for(objects, *order))
        pipe.send([len(await objects.get(name)) for name in last_names])
        await asyncio.Event().wait()

    uvloop.run(run())


def start(target: Callable[..., None], *arguments: object) -> psutil.Process:
    def run() -> None:
        count_apart()
        target(*arguments)

    (process := multiprocessing.get_context("fork").Process(target=run, daemon=True)).start()
    return psutil.Process(process.pid)


def scheduled(processes: list[psutil.Process]) -> tuple[float, int]:
    """Their µs of CPU, and how often they were given a core."""
    threads = (path for it in processes for path in Path(f"/proc/{it.pid}/task").glob("*/schedstat"))
    nanos, _, turns = map(sum, zip(*(map(int, path.read_text().split()) for path in threads), strict=True))
    return nanos / 1e3, turns


def measure(cluster: Cluster, shapes: list[str], seconds: float, rate: float) -> None:
    holders = [start(hold, cluster, node) for node in cluster.nodes]
    pipes = {node: multiprocessing.Pipe() for node in cluster.nodes[: None if rate else 1]}
    writers = [start(write, cluster, node, theirs) for node, (_, theirs) in pipes.items()]

    def ask(order: object) -> list[float]:
        for ours, _ in pipes.values():
            ours.send(order)
        return [each for ours, _ in pipes.values() for each in ours.recv()]

    def spent() -> list[float]:
        sends = sum(traffic_of(it.pid).sends for it in writers + holders)
        written = sum(it.io_counters().write_bytes for it in writers + holders)
        return [*scheduled(writers), *scheduled(holders), sends, written / 1e3]

    for shape in shapes:
        ask((shape, seconds / 5, rate))
        before, took = spent(), ask((shape, seconds, rate))
        each = ((new - old) / len(took) for old, new in zip(before, spent(), strict=True))
        line = (
            "{:>16}, a put: writer {:6.0f} µs in {:4.1f} turns, holders {:6.0f} in {:4.1f}, "
            "{:5.1f} sends, {:5.0f} kB, median {:.1f} ms"
        )
        print(line.format(shape, *each, 1e3 * median(took)), flush=True)
    ask(None)


@click.command(help=__doc__)
@click.argument("nodes", type=int)
@click.argument("shapes", nargs=-1)
@click.option("--tls", is_flag=True)
@click.option("--seconds", default=2.0)
@click.option("--rate", default=0.0)
def main(nodes: int, shapes: list[str], tls: bool, seconds: float, rate: float) -> None:
    if _TUNING.keys() - os.environ.keys():
        os.execve(sys.executable, sys.orig_argv, _TUNING | os.environ)
    with tempfile.TemporaryDirectory() as folder:
        machines = []
        for name in map("n{}".format, range(nodes)):
            with socket.create_server(("127.0.0.1", 0)) as free:
                ports = ports_from(free.getsockname()[1] - ports_from(0)["blobs"])
            machines.append(Node(name, "127.0.0.1", name, f"{folder}/{name}", ports, 1))
        made = secrets.create(Path(folder, "secrets"), [])
        cluster = Cluster(machines, str(made.folder), tls, zones_are_declared=True)
        measure(cluster, shapes, seconds, rate)


if __name__ == "__main__":
    main()
