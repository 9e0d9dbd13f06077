"""A node's two copies of the map: one on its disk, for a cold start, and one in memory, for its processes.

Only the supervisor asks the journal at intervals, which keeps an idle node quiet.
"""

import asyncio
import os
from contextlib import suppress
from itertools import compress, count
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace
from xxhash import xxh3_64_digest

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.journal import JournalRefs
from hedgerow.cluster.map.cluster_file import first_map
from hedgerow.cluster.map.live import LiveMap, MemorySource
from hedgerow.cluster.map.record import Map, WrongVersion, require_version
from hedgerow.cluster.map.stored import StoredMap
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.cluster.settings.secrets import write_private
from hedgerow.errors import Unavailable
from hedgerow.util.memory_files import memory_file

_VARIABLE = "HEDGEROW_MAP"
_SUM_BYTES = 8
_POLL_SECONDS = 0.5


def saved_map(me: Node) -> Map | None:
    """None if the copy is missing or damaged."""
    return _read(Path(me.data, "map"))


def connect(cluster: Cluster, me: Node) -> tuple[Peers, JournalRefs]:
    """A process's way to the cluster. The map tells where the refs are, and they have the map."""
    peers, first = Peers(cluster, me), _starting_map(cluster, me)
    peers.follow(LiveMap(cluster, me, first, MemorySource(first)))
    peers.live.source = StoredMap(refs := JournalRefs(cluster, peers, me))
    return peers, refs


def _starting_map(cluster: Cluster, me: Node) -> Map:
    """The node's copy of the map. With no copy, this is a map of version 0, which gives way to any that was stored."""
    if copy := (_VARIABLE in os.environ and _read(Path(os.environ[_VARIABLE]))) or saved_map(me):
        return copy
    return Map(0, (), False, (), (), ()) if cluster.founded else replace(first_map(cluster), version=0)


async def learn_from_others(cluster: Cluster, live: LiveMap, supervisors: Supervisors) -> None:
    """It needs no quorum. The voters that an old copy names may all have been retired."""
    nodes = list(
        {node.address("supervisor"): node for node in (*live.nodes.values(), *cluster.nodes)}.values()
    )
    newer = {
        node: status
        for node, status in zip(nodes, await supervisors.statuses(nodes), strict=True)
        if status and live.map.origin in ("", status.map_origin)
        if (status.voters_term, status.map_version) > live.map.age
    }
    if newer:
        node = max(newer, key=lambda it: (newer[it].voters_term, newer[it].map_version))
        require_version(newer[node].cluster_version)
        with suppress(Unavailable):
            hear_of(live, await supervisors.map(node))


def hear_of(live: LiveMap, map: Map) -> None:
    """Only the refs themselves can give a process the map of another origin."""
    if live.map.origin in ("", map.origin):
        live.offer(map)


async def follow_supervisor(live: LiveMap) -> NoReturn:
    """A process with no supervisor asks the journal."""
    if _VARIABLE not in os.environ:
        await live.follow()
    file, seen = os.open(path := Path(os.environ[_VARIABLE]), os.O_RDONLY), b""
    while True:
        if (checksum := os.pread(file, _SUM_BYTES, 0)) != seen and (map := _read(path)):
            seen = checksum
            hear_of(live, map)
        await asyncio.sleep(_POLL_SECONDS)


class MapCopies:
    """The supervisor's side."""

    def __init__(self, cluster: Cluster, live: LiveMap, supervisors: Supervisors) -> None:
        self._cluster = cluster
        self._live = live
        self._supervisors = supervisors
        self._shared = Path(f"/proc/{os.getpid()}/fd/{memory_file('hedgerow-map', 0)}")
        self.environment = {_VARIABLE: str(self._shared)}
        self._saved = saved_map(live.me)
        self._share(live.map)
        live.on_change.append(self._share)

    async def follow(self) -> NoReturn:
        """It raises `WrongVersion`, which stops the node."""
        while True:
            try:
                is_fresh = bool(self._live.map.voters and (await self._live.fresh()).version)
            except WrongVersion:
                raise
            except Unavailable:
                is_fresh = False
            if not is_fresh:
                await learn_from_others(self._cluster, self._live, self._supervisors)
            await asyncio.sleep(_POLL_SECONDS)

    async def tell_of_voters(self) -> NoReturn:
        """A node on a disk from before they changed knows of nobody to ask.

        Each round goes to one node in turn, and to all that were silent or behind when last asked.
        """
        informed: set[Node] = set()
        turns = count(os.getpid())
        while True:
            others = [node for node in self._live.nodes.values() if node != self._live.me]
            if others and self._live.map.voters_term:
                informed.discard(others[next(turns) % len(others)])
                due = [node for node in others if node not in informed]
                informed.update(compress(due, await asyncio.gather(*map(self._inform, due))))
            await asyncio.sleep(_POLL_SECONDS)

    async def _inform(self, node: Node) -> bool:
        """Returns whether it knew."""
        status, map = await self._supervisors.status(node), self._live.map
        if status and status.voters_term < map.voters_term and status.map_origin in ("", map.origin):
            with suppress(Unavailable):
                await self._supervisors.tell(node, map)
            return False
        return bool(status)

    async def keep_saved(self) -> NoReturn:
        while True:
            await self.save()
            await asyncio.sleep(_POLL_SECONDS)

    async def save(self) -> None:
        if (map := self._live.map).version and map != self._saved:
            with suppress(OSError):  # A node with a full disk must still run.
                await asyncio.to_thread(write_private, Path(self._live.me.data, "map"), _sealed(map))
                self._saved = map

    def _share(self, map: Map) -> None:
        self._shared.write_bytes(_sealed(map))


def _sealed(map: Map) -> bytes:
    return xxh3_64_digest(encoded := map.encode()) + encoded


def _read(path: Path) -> Map | None:
    """One that is half written fails its checksum."""
    with suppress(OSError):
        stored = path.read_bytes()
        if xxh3_64_digest(stored[_SUM_BYTES:]) == stored[:_SUM_BYTES]:
            return Map.decode(stored[_SUM_BYTES:])
    return None
