"""What a node's `home` answers about its index."""

import asyncio
import os
from collections.abc import Mapping
from contextlib import suppress

from hedgerow.cluster.calls.serving import Handler
from hedgerow.cluster.indexing import folders, protocol
from hedgerow.cluster.indexing.protocol import CRAMPED, IS_MARKED, READ, RUNS, Listed
from hedgerow.cluster.settings.config import Cluster, Node
from hedgerow.errors import Unavailable
from hedgerow.index import histories
from hedgerow.index.run import Extent
from hedgerow.index.slots import Slots

_MEMORY_SHARE = 1 / 3
"""Of a node's memory, for the ids of one share."""


def home_handlers(cluster: Cluster, me: Node) -> Mapping[str, Handler]:
    async def is_marked(_: None) -> bool:
        return any(it.index for it in cluster.nodes if it.name == me.name)

    async def cramped(_: None) -> list[Slots]:
        room = cluster.memory_gb_per_core * 1e9 * me.cores * _MEMORY_SHARE
        return [slots for slots, size in (await asyncio.to_thread(folders.sizes, me)).items() if size > room]

    async def read_part(request: tuple[str, Extent, int]) -> bytes:
        folder, extent, offset = request

        def read() -> bytes:
            with folders.path_of(me, Listed(folder, extent, 0, 0)).open("rb") as file:
                return os.pread(file.fileno(), protocol.PART_BYTES, offset)

        with suppress(OSError):
            if histories.NAME.fullmatch(folder):
                return await asyncio.to_thread(read)
        raise Unavailable("it no longer has that file")

    files = {**READ.served_by(read_part), **RUNS.served_by(lambda _: asyncio.to_thread(folders.all_runs, me))}
    return files | IS_MARKED.served_by(is_marked) | CRAMPED.served_by(cramped)
