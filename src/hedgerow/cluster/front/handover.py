"""Passes a writer's new connection to another front of the node, before its TLS handshake.

A handshake can cost as much as half a cycle, and a writer that dials until it meets the right front pays for several.
So a client says in its first TLS message that it has come to write. See `journal/handing-writers-over.md`.
"""

import asyncio
import os
import socket
from array import array
from collections.abc import Callable
from contextlib import suppress

from hedgerow.api.hosts import WRITERS_PROTOCOL

_HELLO_BYTES = 4096
_OFFER = bytes([len(WRITERS_PROTOCOL)]) + WRITERS_PROTOCOL.encode()
"""How a writer's first TLS message offers its protocol, in ALPN's encoding."""


class Inbox:
    """A socket on which connections arrive. Whoever can send one could as well have dialled the port."""

    def __init__(self, take: Callable[[socket.socket], None]) -> None:
        self._take = take
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.setblocking(False)
        self._socket.bind("")  # The kernel chooses a free name: a zero byte, and five hex digits.
        self.name: bytes = self._socket.getsockname()[1:]
        asyncio.get_running_loop().add_reader(self._socket.fileno(), self._receive)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        self._socket.close()

    def pass_writer(self, connection: socket.socket, to: bytes) -> bool:
        """Pass a connection to the inbox named `to`, and return whether it went. It stays here if it is no writer's, or
        if that inbox is closed or full."""
        with suppress(OSError):
            if _OFFER in connection.recv(_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT):
                rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, array("i", [connection.fileno()])
                self._socket.sendmsg([b"\0"], [rights], 0, b"\0" + to)
                connection.close()
                return True
        return False

    def _receive(self) -> None:
        with suppress(BlockingIOError):
            while True:
                for descriptor in socket.recv_fds(self._socket, 1, 1)[1]:
                    self._take_if_tcp(descriptor)

    def _take_if_tcp(self, descriptor: int) -> None:
        try:
            connection = socket.socket(fileno=descriptor)
        except OSError:
            return os.close(descriptor)
        if connection.proto != socket.IPPROTO_TCP:
            return connection.close()
        connection.set_inheritable(False)
        self._take(connection)
