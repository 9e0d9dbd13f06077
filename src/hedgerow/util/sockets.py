"""Connects sockets to machines by name, so that a name that is slow to resolve delays no other.

The event loop's own look-ups share a few threads, and go on after their callers have given up.
"""

import asyncio
import ipaddress
import os
import socket
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

_look_ups: dict[str, Future[list[str]]] = {}
os.register_at_fork(after_in_child=_look_ups.clear)


async def connect(host: str, port: int, start: Callable[[socket.socket], Awaitable[T]]) -> T:
    """Try each address in turn. It raises `ConnectionRefusedError` only if all of them refuse.

    `start` gives the socket to a transport, which alone may close it from then on. aiofastnet must not make the
    socket: if cancelled as the handshake ends, it closes its own under the live transport, and libuv aborts.
    """
    errors = []
    for address in await addresses(host):
        try:
            return await start(await _connected(address, port))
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


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


async def _connected(address: str, port: int) -> socket.socket:
    connection = socket.socket(family_of(address))
    try:
        connection.setblocking(False)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.get_running_loop().sock_connect(connection, (address, port))
    except BaseException:
        connection.close()
        raise
    return connection


def _resolve(host: str, look_up: Future[list[str]]) -> None:
    try:
        look_up.set_result([str(it[4][0]) for it in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)])
    except Exception as error:
        look_up.set_exception(error)
