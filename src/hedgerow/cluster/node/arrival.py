"""Keeps writes off a machine that joins a zone, until the others know of it.

Nodes whose cluster file lacks the machine would not find its copies, and would vouch that the objects are absent.
While `newcomer` is in its data folder it declines puts, and the rest of its zone stands in. It fetches its share
meanwhile. The note outlasts a restart, since the zone's other machines may then be silent.
"""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path

from hedgerow.cluster.node.folder import Folder
from hedgerow.cluster.node.protocol import Supervisors
from hedgerow.cluster.settings.config import Cluster, Node, majority
from hedgerow.cluster.settings.secrets import write_private

_POLL_SECONDS = 0.2
_NODES_A_SECOND = 20

logger = logging.getLogger(__name__)


class Arrival:
    def __init__(self, cluster: Cluster, me: Node, supervisors: Supervisors) -> None:
        self._cluster = cluster
        self._me = me
        self._supervisors = supervisors
        self._note = Path(me.data, "newcomer")
        self._storage = [node for node in cluster.nodes if node.storage and not cluster.s3]
        self._mates = [it for it in self._storage if me.storage and it.zone == me.zone and it != me]

    async def begin(self, was_holder: bool) -> None:
        """Call it before any worker starts. A node whose disk has no record of its part counts as new."""
        if not self._mates:
            return
        folder = Folder(self._cluster, self._me)
        seems_known = was_holder if folder.has_joined() else folder.may_found()
        if not seems_known or False in (await self._ask(self._mates)).values():
            with suppress(OSError):  # A node with a full disk must still start.
                write_private(self._note, b"")

    async def complete(self) -> None:
        while self._note.exists():
            if not self._mates or await self._is_known():
                with suppress(OSError):
                    self._note.unlink()
                    logger.info("the other nodes know of %s, so it takes writes", self._me.name)
            await asyncio.sleep(max(_POLL_SECONDS, len(self._cluster.nodes) / _NODES_A_SECOND))

    async def _is_known(self) -> bool:
        """A silent node may have an older file. It is harmless if this zone, or a majority, will not vouch with it."""
        knows = await self._ask(self._cluster.nodes)
        zones = {node.zone for node in self._storage}
        heard = zones - {node.zone for node in self._storage if node not in knows}
        return all(knows.values()) and (self._me.zone in heard or len(heard) >= majority(zones))

    async def _ask(self, nodes: list[Node]) -> dict[Node, bool]:
        """For each that answers, whether it looks for copies here."""
        statuses = zip(nodes, await self._supervisors.statuses(nodes), strict=True)
        return {node: self._me.name in it.storage for node, it in statuses if it and it.storage is not None}
