"""Copying runs from other shards, which is far quicker than to read a long log again."""

import asyncio
import logging
import os
from collections.abc import Mapping
from contextlib import suppress
from itertools import count
from pathlib import Path

from hedgerow.cluster.calls.peers import Peers
from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.indexing.protocol import OFFER, READ
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.index import histories
from hedgerow.index.run import Extent
from hedgerow.index.shard import Shard
from hedgerow.util.tasks import map_limited, spawn

_LEAST_SEGMENTS = 2048
"""A shard that lacks fewer reads them from the log."""
_OFFER_SECONDS = 2
_ROUNDS = 3
"""A run may be merged away while it is copied, and the other nodes may be starting too."""
_PAUSE_SECONDS = 0.5
_PART_BYTES = 2 << 20
_STEP_PARTS = 8
"""This many are read at once, while those before are written."""

logger = logging.getLogger(__name__)


class Copier:
    def __init__(self, cluster: Cluster, me: Node, peers: Peers, shard: Shard, folder: Path) -> None:
        """The folder is named after the store's history."""
        others = [node for node in cluster.nodes if node.index and node != me]
        self._others = sorted(others, key=lambda node: node.zone != me.zone)
        self._peers = peers
        self._shard = shard
        self._folder = folder

    def handlers(self) -> Mapping[str, Handler]:
        return OFFER.served_by(self._offer)

    async def copy(self) -> None:
        """Whatever fails is left to be read from the log."""
        scratch = self._folder / "copy.tmp"
        for _ in range(_ROUNDS):
            offers = await asyncio.gather(*map(self._ask, self._others))
            holders: dict[Extent, Node] = {}
            for node, offer in zip(self._others, offers, strict=True):
                holders = dict.fromkeys(offer or (), node) | holders
            wanted = self._shard.worth_copying(holders)
            if max((each.last for each in wanted), default=0) - self._shard.position < _LEAST_SEGMENTS:
                if self._shard.position or None not in offers:
                    return
                await asyncio.sleep(_PAUSE_SECONDS)
                continue
            logger.info("copying %d of the index's files from other nodes", len(wanted))
            for extent in wanted:
                try:
                    await self._fetch(holders[extent], extent, scratch)
                    await self._shard.adopt(extent, scratch)
                except (Unavailable, OSError) as error:
                    logger.info("the index's file %s was not copied: %s", extent.name(), error)
                    scratch.unlink(missing_ok=True)

    async def _ask(self, node: Node) -> list[Extent] | None:
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(_OFFER_SECONDS):
                return await OFFER.call(self._peers, node, self._folder.name)
        return None

    async def _fetch(self, node: Node, extent: Extent, scratch: Path) -> None:
        """A run's own checksums show whether it came whole. Each step is synced, so others' fsyncs never wait long."""

        async def read(part: int) -> bytes:
            return await READ.call(self._peers, node, (self._folder.name, extent, part * _PART_BYTES))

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

    async def _offer(self, history: str) -> list[Extent] | None:
        return self._shard.offer() if history == self._folder.name else []


def run_handlers(me: Node) -> Mapping[str, Handler]:
    async def read_part(request: tuple[str, Extent, int]) -> bytes:
        history, extent, offset = request

        def read() -> bytes:
            with Path(me.data, "index", history, extent.name()).open("rb") as file:
                return os.pread(file.fileno(), _PART_BYTES, offset)

        with suppress(OSError):
            if histories.NAME.fullmatch(history):
                return await asyncio.to_thread(read)
        raise Unavailable("it no longer has that file")

    return READ.served_by(read_part)
