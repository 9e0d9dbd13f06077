"""Opens connections to machines by name, so that a name that is slow to resolve delays no other.

The event loop's own look-ups share a few threads, and go on after their callers have given up.
"""

import asyncio
import ipaddress
import socket
import ssl
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import TypeVar

from aiohttp.abc import AbstractResolver, ResolveResult

from hedgerow.cluster.calls import transports

P = TypeVar("P", bound=asyncio.Protocol)

_look_ups: dict[str, Future[list[str]]] = {}


async def dial(
    make: Callable[[], P], host: str, port: int, tls: ssl.SSLContext | None = None
) -> tuple[asyncio.Transport, P]:
    """Try each address in turn. It raises `ConnectionRefusedError` only if all of them refuse."""
    errors = []
    for address in await addresses(host):
        try:
            return await transports.connect(make, address, port, tls, host)
        except OSError as error:
            errors.append(error)
    raise min(errors, key=lambda error: isinstance(error, ConnectionRefusedError))


async def addresses(host: str) -> list[str]:
    """All who ask for one name meanwhile share a look-up, which has a thread of its own."""
    with suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    if (look_up := _look_ups.get(host)) is None or look_up.done():
        look_up = Future()
        look_up.set_running_or_notify_cancel()  # So no caller can cancel it for the others.
        threading.Thread(target=_resolve, args=(host, look_up), daemon=True).start()
        _look_ups[host] = look_up
    return await asyncio.wrap_future(look_up)


class Resolver(AbstractResolver):
    """`addresses`, for aiohttp."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=address,
                port=port,
                family=socket.AF_INET6 if ":" in address else socket.AF_INET,
                proto=0,
                flags=socket.AI_NUMERICHOST,
            )
            for address in await addresses(host)
        ]

    async def close(self) -> None:
        pass


def _resolve(host: str, look_up: Future[list[str]]) -> None:
    try:
        look_up.set_result([str(it[4][0]) for it in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)])
    except Exception as error:
        look_up.set_exception(error)
