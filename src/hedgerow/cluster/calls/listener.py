"""A listening socket that takes many waiting connections at once.

uvloop's own takes one for each turn of the loop. A busy process has few turns a second, so new callers, and
those who ask whether it is alive, would wait long enough to take it for dead.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from hedgerow.cluster.calls import idle
from hedgerow.util.tasks import spawn

BACKLOG = 4096
_REST_SECONDS = 0.1

logger = logging.getLogger(__name__)


class Acceptor:
    """Several processes may listen on one port. An empty host is every interface, for IPv4 and IPv6."""

    def __init__(
        self,
        server: Callable[[], asyncio.BaseProtocol],
        host: str,
        port: int,
        tls: ssl.SSLContext | None,
        at_once: int = BACKLOG,
    ) -> None:
        self._server = server
        self._tls = tls
        self._at_once = at_once
        self._loop = asyncio.get_running_loop()
        both = not host and socket.has_dualstack_ipv6()
        family = socket.AF_INET6 if both or ":" in host else socket.AF_INET
        self._socket = socket.create_server(
            (host, port), family=family, backlog=BACKLOG, reuse_port=True, dualstack_ipv6=both
        )
        self._socket.setblocking(False)
        self._watch()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()

    def _watch(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            for _ in range(self._at_once):
                spawn(self._open(connection := self._socket.accept()[0]))
                if idle.is_scarce(connection.fileno()):
                    idle.close_idlest(2)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            idle.close_idlest(BACKLOG)
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(_REST_SECONDS, self._watch)

    async def _open(self, connection: socket.socket) -> None:
        with suppress(OSError):  # The caller left, or failed the TLS handshake.
            await self._loop.connect_accepted_socket(self._server, connection, ssl=self._tls)
