"""Brings copies from other nodes in batches, each copy once, however many of them offer it."""

import asyncio

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.replicas.catalog import Catalog, CatalogThread
from hedgerow.cluster.replicas.disk import Disk
from hedgerow.cluster.replicas.messages import INSPECT
from hedgerow.cluster.replicas.names import pack
from hedgerow.cluster.replicas.reading import READS_A_CALL, Reader
from hedgerow.cluster.replicas.stragglers import Patience
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.format.payloads import PART_BYTES
from hedgerow.util.tasks import map_limited

BATCHES_AT_ONCE = 8
BATCHES_A_SOURCE = 2
LEAST_BATCH = 16


def is_full(disk: Disk) -> bool:
    """Whether it would refuse a part of a payload, which may come with a smaller object."""
    return disk.objects.room() < 2 * PART_BYTES


class Fetcher:
    def __init__(self, reader: Reader, disk: Disk, peers: Peers, catalog: CatalogThread) -> None:
        self._reader = reader
        self._disk = disk
        self._peers = peers
        self._catalog = catalog
        self._turns = asyncio.Semaphore(BATCHES_AT_ONCE)
        self._taken: dict[str, asyncio.Event] = {}
        """The names that some batch is fetching, and its end."""
        self._patience = Patience()
        """A node that hangs must let go of its names, for others to give."""

    async def fetch(self, node: Node, lacking: set[str]) -> None:
        """Take each name out of `lacking` once we have it, or know that this node has no good copy."""

        async def fetch_batch(names: list[str]) -> None:
            async with self._turns:
                ours, ended = [name for name in names if name not in self._taken], asyncio.Event()
                self._taken.update(dict.fromkeys(ours, ended))
                try:
                    await self._copy(node, await self._catalog.call(Catalog.lacking, pack(ours)))
                    lacking.difference_update(ours)
                finally:
                    for name in ours:
                        del self._taken[name]
                    ended.set()

        while names := sorted(lacking):
            size = min(max(len(names) // BATCHES_A_SOURCE, LEAST_BATCH), READS_A_CALL)
            batches = (names[start : start + size] for start in range(0, len(names), size))
            await map_limited(fetch_batch, batches, BATCHES_A_SOURCE)
            for name in sorted(lacking):
                if ended := self._taken.get(name):
                    await ended.wait()

    async def _copy(self, node: Node, names: list[str]) -> None:
        while names:
            if is_full(self._disk):
                raise Unavailable("the disk is full")
            reading = self._reader.read_some_from(node, [(name, None) for name in names])
            answers = await self._patience.wait(node, reading)
            pairs, names = list(zip(names, answers, strict=False)), names[len(answers) :]
            await self._disk.put_fetched({name: it for name, it in pairs if it is not None})
            if failed := [name for name, data in pairs if data is None]:
                await self._explain(node, failed)

    async def _explain(self, node: Node, failed: list[str]) -> None:
        """Deleted copies need nothing more. Any other must come from elsewhere: the node may have yet to miss it."""
        conditions = (await self._patience.wait(node, INSPECT.call(self._peers, node, failed))).conditions
        for name, condition in zip(failed, conditions, strict=True):
            if condition in ("damaged", "missing"):
                self._disk.want(name)
        if "good" in conditions:
            raise Unavailable(f"{node.name} did not give copies that it has")
