"""Tells a member that has ended from one that is paused or cut off, whose vote may yet be needed."""

import asyncio
from contextlib import suppress

from hedgerow.cluster.calls.dialling import dial
from hedgerow.cluster.settings.config import Node

_KNOCK_SECONDS = 1.0
_RESTART_SECONDS = 3.0
"""A journal's process that is not back by then is failing at each start, as on a disk that is read-only."""


async def has_ended(node: Node, silent_seconds: float) -> bool:
    """Whether its machine says that the member is gone for longer than a restart, or with the witness of its seat."""
    port = node.ports["journal" if silent_seconds >= _RESTART_SECONDS else "supervisor"]
    with suppress(OSError):
        try:
            async with asyncio.timeout(_KNOCK_SECONDS):
                transport, _ = await dial(asyncio.Protocol, node.host, port)
        except ConnectionRefusedError:
            return True
        transport.close()
    return False
