"""Time moves and refills on local nodes that run only their `blobs` and `keeper` roles, with the map in a file.

    python benchmarks/moves.py DIR --objects 200 --bytes 4100000

It grows three nodes to nine, refills an emptied one, replaces a dead one, and retires two. Every object is read back.
"""

import argparse
import asyncio
import fcntl
import multiprocessing
import os
import shutil
import time
from contextlib import asynccontextmanager
from pathlib import Path

import uvloop

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import first_map, machine_of
from hedgerow.cluster.map.live import LiveMap
from hedgerow.cluster.map.record import Map
from hedgerow.cluster.replicas import blob_handlers, keep, open_objects, storage_status
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node, ports_from
from hedgerow.storage.objects import object_name
from hedgerow.util.tasks import map_limited, spawn


class MapFile:
    def __init__(self, cluster):
        self.path = Path(cluster.secrets).with_name("map")

    async def read(self, known):
        return Map.decode(self.path.read_bytes())

    async def swap(self, new):
        with open(self.path.with_suffix(".lock"), "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if is_next := (await self.read(new)).version + 1 == new.version:
                self.path.with_suffix(".new").write_bytes(new.encode())
                self.path.with_suffix(".new").replace(self.path)
            return is_next


async def connect(cluster, node):
    peers, source = Peers(cluster, node), MapFile(cluster)
    peers.follow(LiveMap(cluster, node, await source.read(None), source))
    spawn(peers.live.follow())
    return peers


def run_role(cluster, node, role):
    async def run():
        peers = await connect(cluster, node)
        await (keep(peers) if role == "keeper" else serve(cluster, node, role, blob_handlers(peers)))
        await asyncio.Event().wait()

    uvloop.run(run())


class Site:
    def __init__(self, cluster, peers):
        self.cluster, self.peers, self.running = cluster, peers, {}

    def start(self, node):
        context = multiprocessing.get_context("spawn")
        for role in "blobs", "keeper":
            process = context.Process(target=run_role, args=(self.cluster, node, role), daemon=True)
            process.start()
            self.running.setdefault(node, []).append(process)

    def destroy(self, node):
        for process in self.running.pop(node):
            process.kill()
            process.join()
        shutil.rmtree(node.data)

    async def until(self, check):
        while not all(
            it and check(it) for id, it in (await storage_status(self.peers)).items() if self.runs(id)
        ):
            await asyncio.sleep(0.1)

    def runs(self, id):
        return any(node.id == id for node in self.running)

    async def move(self, step, *arguments, **named):
        live = self.peers.live
        await live.change(lambda map: step(map, *arguments, **named))
        await live.change(lambda map: changes.with_voters(map, map.wanted_voters()))
        await live.change(lambda map: changes.with_index(map, []))
        while len((await live.fresh()).layouts) > 1:
            await asyncio.sleep(0.05)

    def cpu_seconds(self):
        stats = (
            Path(f"/proc/{it.pid}/stat").read_text().split() for each in self.running.values() for it in each
        )
        return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")

    @asynccontextmanager
    async def timing(self, step, total_bytes):
        began, cpu = time.monotonic(), self.cpu_seconds()
        yield
        seconds, cpu = time.monotonic() - began, self.cpu_seconds() - cpu
        await self.until(
            lambda it: it.whole and it.version == self.peers.live.map.version and not it.misplaced
        )
        await asyncio.sleep(4)
        sizes = [it.stored_bytes for it in (await storage_status(self.peers)).values()]
        skew = max(abs(size * len(sizes) / sum(sizes) - 1) for size in sizes)
        print(
            f"{step:8} {seconds:5.1f} s {cpu:6.1f} s of CPU  "
            f"stored {sum(sizes) / total_bytes:.2f} times, {skew:.1%} off even"
        )


async def main(folder, count, size_bytes, port):
    secrets.create(folder / "secrets", [])
    nodes = [
        Node(f"n{at}", "127.0.0.1", f"z{at}", str(folder / f"n{at}"), ports_from(port + 10 * at), 1)
        for at in range(10)
    ]
    cluster = Cluster(nodes, str(folder / "secrets"), False, zones_are_declared=True)
    MapFile(cluster).path.write_bytes(
        first_map(Cluster(nodes[:3], "", False, zones_are_declared=True)).encode()
    )
    outsider = Node("outsider", "127.0.0.1", "", str(folder / "outsider"), {}, 1, False)
    site = Site(cluster, await connect(cluster, outsider))
    objects, total_bytes = open_objects(cluster, outsider, site.peers), count * size_bytes

    async def put(at):
        await objects.put(name := object_name(1 + at * 10 // count, data := os.urandom(size_bytes)), data)
        return name

    async def get(name):
        assert len(await objects.get(name)) == size_bytes

    for node in nodes:
        site.start(node)
    await site.until(lambda it: it.whole)
    names = await map_limited(put, range(count), min(256, (32 << 20) // size_bytes))
    await site.until(lambda it: it.objects == count)
    async with site.timing("3 to 9", total_bytes):
        await site.move(changes.reshaped, list(map(machine_of, nodes[3:9])))
    site.destroy(nodes[0])
    site.start(nodes[0])
    await site.until(lambda it: it.version)
    async with site.timing("refill", total_bytes):
        await site.until(lambda it: it.whole)
    site.destroy(nodes[1])
    async with site.timing("replace", total_bytes):
        await site.move(changes.replaced, nodes[1].id, machine_of(nodes[9]))
    async with site.timing("9 to 7", total_bytes):
        await site.move(changes.reshaped, retire=["n2", "n3"], may_lower_f=True)
    for node in nodes[2:7]:
        site.destroy(node)
    await map_limited(get, names)
    for node in list(site.running):
        site.destroy(node)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--objects", type=int, default=200)
    parser.add_argument("--bytes", type=int, default=4_100_000)
    parser.add_argument("--port", type=int, default=14700)
    given = parser.parse_args()
    given.folder.mkdir(parents=True)
    uvloop.run(main(given.folder, given.objects, given.bytes, given.port))
