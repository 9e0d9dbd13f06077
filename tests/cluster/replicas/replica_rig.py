"""Storage nodes that share one event loop, and talk over real sockets."""

import asyncio
import functools
import os
import random
import socket
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import uvloop

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.map import changes
from hedgerow.cluster.map.cluster_file import first_map, machine_of
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.replicas import blob_handlers, keep, open_objects, storage_status
from hedgerow.cluster.replicas.placement import slot_of
from hedgerow.cluster.replicas.repair.mover import Mover
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node, ports_from
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import object_name
from hedgerow.util.tasks import abandon

TURNS_TO_START = 3
"""Of the loop. No process starts in fewer."""
ALONE = first_map(Cluster([Node("a", "a", "a", "", ports_from(7000), 1)], "", False))


def with_rig(test):
    """Run an async test on uvloop, and then stop whatever its `rig` started."""

    @functools.wraps(test)
    def run(rig, **arguments):
        async def main():
            try:
                await test(rig, **arguments)
            finally:
                await rig.close()

        uvloop.run(main())

    return run


async def eventually(check):
    async with asyncio.timeout(120):
        while not await check():
            await asyncio.sleep(0.05)


class Rig:
    """A node's zone is the first letter of its name."""

    def __init__(self, folder):
        self.folder = folder
        self.random = random.Random(0)
        self._ports = {}
        self._running = {}
        self._peers, self._following = [], []
        self.stored = None
        secrets.create(folder / "secrets", [])

    def describe(self, names, retire=(), tls=False):
        """Found a cluster of whole copies. A later call begins the move that adds and retires machines."""
        nodes = [
            Node(it, "127.0.0.1", it[0], str(self.folder / it), self._port(it), 1) for it in names.split()
        ]
        self.cluster = Cluster(nodes, str(self.folder / "secrets"), tls, zones_are_declared=True)
        self.stored = self.stored or MemorySource(first_map(self.cluster))
        added = [machine_of(it) for it in nodes if it.id not in self.stored.map.zones()]
        if added or retire:
            self.stored.map = changes.reshaped(self.stored.map, added, retire, may_lower_f=True)
            self.stored.map = changes.with_voters(self.stored.map, self.stored.map.wanted_voters())
            self.stored.map = changes.with_index(self.stored.map, [])
        self.outsider = Node("outsider", "127.0.0.1", "a", str(self.folder / "outsider"), {}, 1, False)
        self.peers = self.new_peers(self.outsider)
        self.objects = open_objects(self.cluster, self.outsider, self.peers)

    def new_peers(self, node):
        self._peers.append(peers := Peers(self.cluster, node))
        peers.follow(LiveMap(self.cluster, node, self.stored.map, self.stored))
        self._following.append(asyncio.create_task(peers.live.follow()))
        return peers

    def owners(self, name):
        return self.stored.map.layout.owners(slot_of(name), 1)

    def objects_on(self, name):
        node = self.cluster.node(name)
        return open_objects(self.cluster, node, self.new_peers(node))

    async def start(self, names=None, keeper=True, **handlers):
        for name in names.split() if names else [node.name for node in self.cluster.nodes]:
            await self.stop(name)
            for _ in range(TURNS_TO_START):
                await asyncio.sleep(0)
            node = self.cluster.node(name)
            listener = await serve(
                self.cluster, node, "blobs", blob_handlers(self.new_peers(node)) | handlers
            )
            work = keep(self.new_peers(node)) if keeper else asyncio.sleep(0)
            self._running[name] = listener, asyncio.create_task(work)

    async def stop(self, names):
        for name in set(names.split()) & set(self._running):
            listener, keeper = self._running.pop(name)
            keeper.cancel()
            await asyncio.wait([keeper])
            await listener.close()

    async def close(self):
        await asyncio.gather(*map(self.stop, list(self._running)))
        abandon(self._following)
        for peers in self._peers:
            await peers.close()
        for reservation in self._ports.values():
            reservation.close()

    async def fill(self, count, epoch=1):
        contents = [self.random.randbytes(1000) for _ in range(count)]
        stored = {object_name(epoch, data): data for data in contents}
        await asyncio.gather(*(self.objects.put(name, data) for name, data in stored.items()))
        return stored

    def held(self, node):
        disk = LoggedObjects(self.folder / node / "objects")
        return {name for epoch in disk.list_epochs() for name in disk.list_names(epoch)}

    async def copy(self, node, name):
        """The node's copy, if it is intact. Looking does not prompt a repair."""
        with suppress(Unavailable):
            return await LoggedObjects(self.folder / node / "objects").get(name)

    def harm(self, node, data, how):
        """Flip a bit of a copy, zero it, cut its file in the middle of it, or empty or remove its file."""
        files = Path(self.folder, node, "objects").glob("0*/*")
        [path] = [path for path in files if data in path.read_bytes()]
        start = path.read_bytes().index(data)
        middle = start + len(data) // 2
        with open(path, "r+b") as file:
            if how == "flip":
                os.pwrite(file.fileno(), bytes([data[len(data) // 2] ^ 1]), middle)
            elif how == "zero":
                os.pwrite(file.fileno(), bytes(len(data)), start)
            elif how in ("cut", "empty"):
                file.truncate(middle if how == "cut" else 0)
            else:
                path.unlink()

    async def status(self):
        return await storage_status(self.peers)

    async def until(self, node, check):
        async def reached():
            return check((await self.status())[node])

        await eventually(reached)

    async def moved(self):
        await eventually(lambda: asyncio.sleep(0, len(self.stored.map.layouts) == 1))
        await self.peers.live.fresh()

    @asynccontextmanager
    async def emptying(self, *leavers):
        """The move that begins inside ends once they hold nothing, since its end voids their last orders to drop."""
        with patch.object(Mover, "_advance", lambda *_: asyncio.sleep(0)):
            yield
            await eventually(lambda: asyncio.to_thread(lambda: not any(map(self.held, leavers))))
        await self.moved()

    async def settled(self, names=()):
        """Wait until every running node is whole, and each object is with its owners and nobody else."""
        zones = self.stored.map.layout.row(0)

        async def reached():
            copies = (
                await open_objects(self.cluster, self.cluster.nodes[0], self.peers).verify_copies(list(names))
            ).values()
            return all(status.whole for status in (await self.status()).values() if status) and all(
                len(c.intact) == min(len(zones), 3) and not (c.missing or c.damaged or c.unreachable)
                for c in copies
            )

        await eventually(reached)

    def _port(self, name):
        """The port stays bound, so that no other test takes it while its node is down."""
        if name not in self._ports:
            self._ports[name] = reservation = socket.socket()
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        return ports_from(self._ports[name].getsockname()[1] - ports_from(0)["blobs"])
