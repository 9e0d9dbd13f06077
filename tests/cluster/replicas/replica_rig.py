"""Storage nodes that share one event loop, and talk over real sockets."""

import asyncio
import functools
import os
import random
import socket
from contextlib import suppress
from pathlib import Path

import uvloop

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import serve
from hedgerow.cluster.replicas import blob_handlers, keep, open_objects, storage_status
from hedgerow.cluster.settings import secrets
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.storage.object_logs import LoggedObjects
from hedgerow.storage.objects import object_name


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
        self._peers = []
        secrets.create(folder / "secrets", [])

    def describe(self, names, retire=(), tls=False):
        """Write the cluster file. Running nodes keep the one that they started with."""
        nodes = [
            Node(
                name,
                "127.0.0.1",
                name[0],
                str(self.folder / name),
                self._port(name),
                1,
                retire=name in retire,
            )
            for name in names.split()
        ]
        self.cluster = Cluster(nodes, str(self.folder / "secrets"), tls)
        self.outsider = Node("outsider", "127.0.0.1", "a", str(self.folder / "outsider"), {}, 1, False)
        self.peers = self.new_peers(self.outsider)
        self.objects = open_objects(self.cluster, self.outsider, self.peers)

    def new_peers(self, node):
        self._peers.append(Peers(self.cluster, node))
        return self._peers[-1]

    def objects_on(self, name):
        node = self.cluster.node(name)
        return open_objects(self.cluster, node, self.new_peers(node))

    async def start(self, names=None, keeper=True, **handlers):
        for name in names.split() if names else [node.name for node in self.cluster.nodes]:
            await self.stop(name)
            node = self.cluster.node(name)
            listener = await serve(self.cluster, node, "blobs", blob_handlers(self.cluster, node) | handlers)
            work = keep(self.cluster, node, self.new_peers(node)) if keeper else asyncio.sleep(0)
            self._running[name] = listener, asyncio.create_task(work)

    async def stop(self, names):
        for name in set(names.split()) & set(self._running):
            listener, keeper = self._running.pop(name)
            keeper.cancel()
            await asyncio.wait([keeper])
            await listener.close()

    async def close(self):
        await asyncio.gather(*map(self.stop, list(self._running)))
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
        return await storage_status(self.cluster, self.peers)

    async def until(self, node, check):
        async def reached():
            return check((await self.status())[node])

        await eventually(reached)

    async def settled(self, names=()):
        """Wait until every running node is whole, and each object is with its owners and nobody else."""
        zones = {node.zone for node in self.cluster.nodes if not node.retire}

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
        return {"blobs": self._ports[name].getsockname()[1]}
