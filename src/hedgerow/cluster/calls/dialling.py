"""Opens a node's connections to other machines, by name."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import TypeVar

from aiohttp.abc import AbstractResolver, ResolveResult

from hedgerow.cluster.calls import transports
from hedgerow.util import sockets

P = TypeVar("P", bound=asyncio.Protocol)


async def dial(
    make: Callable[[], P], host: str, port: int, tls: ssl.SSLContext | None = None
) -> tuple[asyncio.Transport, P]:
    """It raises `ConnectionRefusedError` only if all of the host's addresses refuse."""
    return await sockets.connect(host, port, lambda connection: transports.start(make, connection, tls, host))


class Resolver(AbstractResolver):
    """`sockets.addresses`, for aiohttp."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=sockets.family_of(address),
                proto=0,
                flags=socket.AI_NUMERICHOST,
            )
            for address in await sockets.addresses(host)
        ]

    async def close(self) -> None:
        pass
