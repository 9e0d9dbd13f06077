"""Copying runs from other shards, which is far quicker than to read a long log again."""

import asyncio
import logging
import os
from collections.abc import Collection, Mapping
from contextlib import suppress
from itertools import count
from pathlib import Path

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import folders, protocol
from hedgerow.cluster.indexing.protocol import OFFER, READ, RUNS, Listed, Offer
from hedgerow.cluster.settings.config import Node
from hedgerow.errors import Unavailable
from hedgerow.index.run import Extent
from hedgerow.index.shard import Shard
from hedgerow.index.slots import Slots
from hedgerow.util.tasks import map_limited, spawn

_LEAST_SEGMENTS = 2048
"""A shard that lacks fewer reads them from the log."""
_OFFER_SECONDS = 2
_ROUNDS = 3
"""A run may be merged away while it is copied, and the other nodes may be starting too."""
_PAUSE_SECONDS = 0.5
_STEP_PARTS = 8
"""This many are read at once, while those before are written."""

logger = logging.getLogger(__name__)


class Copier:
    def __init__(self, peers: Peers, history: str, slots: Slots, shard: Shard, folder: Path) -> None:
        self._peers = peers
        self._history, self._slots = history, slots
        self._shard = shard
        self._folder = folder
        self._tried: set[tuple[str, Listed]] = set()
        """Spares, with their machines. One that the shard has refused would be offered again and again."""

    async def copy(self) -> None:
        """Whatever fails is left to be read from the log."""
        await self._copy_from_holders()
        await self._copy_spares()

    async def _copy_from_holders(self) -> None:
        for _ in range(_ROUNDS):
            offers = await asyncio.gather(*map(self._ask, others := self._others()))
            holders: dict[Extent, tuple[Node, str]] = {}
            for node, offer in zip(others, offers, strict=True):
                for folder, extents in offer.items():
                    holders = dict.fromkeys(extents or (), (node, folder)) | holders
            if not (wanted := self._worth_copying(holders)):
                if self._shard.position or not any(None in offer.values() for offer in offers):
                    return
                await asyncio.sleep(_PAUSE_SECONDS)
                continue
            await self._take({extent: holders[extent] for extent in wanted})

    async def _copy_spares(self) -> None:
        live, name = self._peers.live, folders.name_of(self._history)
        voters = list(map(live.node, live.map.voters))
        lists = await asyncio.gather(*(runs_on(self._peers, it) for it in voters))
        spares = {
            it.extent: (node, it)
            for node, listed in zip(voters, lists, strict=True)
            for it in listed
            if it.folder == name and (node.id, it) not in self._tried
        }
        wanted = [spares[extent] for extent in self._worth_copying(spares)]
        self._tried.update((node.id, it) for node, it in wanted)
        if wanted:
            await self._take({it.extent: (node, name) for node, it in wanted})

    def _worth_copying(self, offered: Collection[Extent]) -> list[Extent]:
        wanted = self._shard.worth_copying(offered)
        return wanted if any(it.last - self._shard.position >= _LEAST_SEGMENTS for it in wanted) else []

    async def _take(self, sources: Mapping[Extent, tuple[Node, str]]) -> None:
        logger.info("copying %d of the index's files from other nodes", len(sources))
        scratch = self._folder / "copy.tmp"
        for extent, source in sources.items():
            try:
                await fetch(self._peers, *source, extent, scratch)
                await self._shard.adopt(extent, scratch)
            except (Unavailable, OSError) as error:
                logger.info("the index's file %s was not copied: %s", extent.name(), error)
                scratch.unlink(missing_ok=True)

    def _others(self) -> list[Node]:
        live = self._peers.live
        shares = [it for it in (*live.map.index, *live.map.next_index) if it.slots & self._slots]
        nodes = {live.node(id): None for it in shares for id in it.holders if id != live.me.id}
        return [node for node in nodes if not self._peers.is_suspect(node, "index")]

    async def _ask(self, node: Node) -> Offer:
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_OFFER_SECONDS):
                return await OFFER.call(self._peers, node, self._history)
        return {self._folder.name: None}


async def runs_on(peers: Peers, node: Node) -> list[Listed]:
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(_OFFER_SECONDS):
            return [] if peers.is_suspect(node, "home") else await RUNS.call(peers, node, None)
    return []


async def fetch(peers: Peers, node: Node, folder: str, extent: Extent, scratch: Path) -> None:
    """A run's own checksums show whether it came whole. Each step is synced, so others' fsyncs never wait long."""

    async def read(part: int) -> bytes:
        return await READ.call(peers, node, (folder, extent, part * protocol.PART_BYTES))

    def write(parts: list[bytes]) -> None:
        file.writelines(parts)
        file.flush()
        os.fdatasync(file.fileno())

    steps = (map_limited(read, range(first, first + _STEP_PARTS)) for first in count(0, _STEP_PARTS))
    with await asyncio.to_thread(lambda: scratch.open("wb")) as file:
        parts = await next(steps)
        while any(parts):
            writing = spawn(asyncio.to_thread(write, parts))
            try:
                parts = await next(steps)
            finally:
                await writing
