"""Tells a node that has ended from one that is paused or cut off, whose vote may yet be needed."""

import asyncio
from contextlib import suppress

from hedgerow.cluster.settings.config import Node

_KNOCK_SECONDS = 1.0


async def has_ended(node: Node) -> bool:
    """Whether its machine says that the supervisor is gone, and with it the witness that keeps the member's seat."""
    with suppress(OSError):
        try:
            async with asyncio.timeout(_KNOCK_SECONDS):
                _, writer = await asyncio.open_connection(node.host, node.ports["supervisor"])
        except ConnectionRefusedError:
            return True
        writer.close()
    return False
