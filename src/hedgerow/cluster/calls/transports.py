"""Opening a node's connections: resolving names, and running TLS."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import TypeVar

import aiofastnet
from aiohttp.abc import AbstractResolver, ResolveResult

from hedgerow.util import sockets

# ------------------------------------------------------------------------------------------------------------
# Gives a node's connections their transports. TLS runs in aiofastnet, which calls OpenSSL from C.
#
# uvloop's own TLS goes through Python for each record of 16 KiB, and keeps large buffers for each connection.
# See `journal/crowds-of-workers.md`.

P = TypeVar("P", bound=asyncio.BaseProtocol)

IS_NATIVE = aiofastnet.OPENSSL_DYN_LIBS is not None
"""False in a Python that has OpenSSL built in, as uv's do. There aiofastnet 1.2 fails to resume reading."""


def unbuffered(tls: ssl.SSLContext) -> ssl.SSLContext:
    """Has OpenSSL use the socket itself, so that an idle connection keeps no buffer. It is for ports with many callers.

    The switch is not public in aiofastnet, which `pyproject.toml` therefore holds to one minor release.
    """
    vars(tls)["_aiofastnet_force_socket_bio"] = True
    return tls


async def accept(make: Callable[[], P], connection: socket.socket, tls: ssl.SSLContext | None) -> None:
    # aiofastnet leaves Nagle's algorithm on for an accepted socket, which delays an answer's last bytes by 40 ms.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    loop = asyncio.get_running_loop()
    if tls and IS_NATIVE:
        await aiofastnet.connect_accepted_socket(loop, make, connection, ssl=tls)
    else:
        await loop.connect_accepted_socket(make, connection, ssl=tls)


async def start(
    make: Callable[[], P], connection: socket.socket, tls: ssl.SSLContext | None, name: str
) -> tuple[asyncio.Transport, P]:
    """The caller's end of a connection to the host of this name."""
    loop = asyncio.get_running_loop()
    if tls and IS_NATIVE:
        return await aiofastnet.create_connection(loop, make, sock=connection, ssl=tls, server_hostname=name)
    return await loop.create_connection(make, sock=connection, ssl=tls, server_hostname=name if tls else None)


# ------------------------------------------------------------------------------------------------------------
# Opens a node's connections to other machines, by name.

_Dialled = TypeVar("_Dialled", bound=asyncio.Protocol)


async def dial(
    make: Callable[[], _Dialled], host: str, port: int, tls: ssl.SSLContext | None = None
) -> tuple[asyncio.Transport, _Dialled]:
    """It raises `ConnectionRefusedError` only if all of the host's addresses refuse."""
    return await sockets.connect(host, port, lambda connection: start(make, connection, tls, host))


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
