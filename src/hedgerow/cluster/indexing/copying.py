"""Copying runs from other shards, which is far quicker than to read a long log again."""

import asyncio
import logging
import os
from contextlib import suppress
from itertools import count
from pathlib import Path

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.indexing import protocol
from hedgerow.cluster.indexing.protocol import OFFER, READ, Offer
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

    async def copy(self) -> None:
        """Whatever fails is left to be read from the log."""
        scratch = self._folder / "copy.tmp"
        for _ in range(_ROUNDS):
            offers = await asyncio.gather(*map(self._ask, others := self._others()))
            holders: dict[Extent, tuple[Node, str]] = {}
            for node, offer in zip(others, offers, strict=True):
                for folder, extents in offer.items():
                    holders = dict.fromkeys(extents or (), (node, folder)) | holders
            wanted = self._shard.worth_copying(holders)
            if max((each.last for each in wanted), default=0) - self._shard.position < _LEAST_SEGMENTS:
                if self._shard.position or not any(None in offer.values() for offer in offers):
                    return
                await asyncio.sleep(_PAUSE_SECONDS)
                continue
            logger.info("copying %d of the index's files from other nodes", len(wanted))
            for extent in wanted:
                try:
                    await self._fetch(*holders[extent], extent, scratch)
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

    async def _fetch(self, node: Node, folder: str, extent: Extent, scratch: Path) -> None:
        """A run's own checksums show whether it came whole. Each step is synced, so others' fsyncs never wait long."""

        async def read(part: int) -> bytes:
            return await READ.call(self._peers, node, (folder, extent, part * protocol.PART_BYTES))

        def write(parts: list[bytes]) -> None:
            file.writelines(parts)
            file.flush()
            os.fdatasync(file.fileno())

        steps = (map_limited(read, range(first, first + _STEP_PARTS)) for first in count(0, _STEP_PARTS))
        with scratch.open("wb") as file:
            parts = await next(steps)
            while any(parts):
                writing = spawn(asyncio.to_thread(write, parts))
                try:
                    parts = await next(steps)
                finally:
                    await writing
