"""What a node's `home` answers about its index."""

import asyncio
from collections.abc import Mapping

from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.indexing import folders
from hedgerow.cluster.indexing.protocol import CRAMPED, IS_MARKED
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.index.slots import Slots

_MEMORY_SHARE = 1 / 3
"""Of a node's memory, for the ids of one share."""


def home_handlers(cluster: Cluster, me: Node) -> Mapping[str, Handler]:
    async def is_marked(_: None) -> bool:
        return any(it.index for it in cluster.nodes if it.name == me.name)

    async def cramped(_: None) -> list[Slots]:
        room = cluster.memory_gb_per_core * 1e9 * me.cores * _MEMORY_SHARE
        return [slots for slots, size in (await asyncio.to_thread(folders.sizes, me)).items() if size > room]

    return IS_MARKED.served_by(is_marked) | CRAMPED.served_by(cramped)
