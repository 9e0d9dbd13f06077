"""A listening socket that takes many waiting connections at once.

uvloop's own takes one for each turn of the loop. A busy process has few turns a second, so new callers, and
those who ask whether it is alive, would wait long enough to take it for dead.

A TLS handshake costs up to 3 ms, and callers that get no answer dial again. So handshakes wait their turn, the newest
first, and one whose caller has left costs nothing. See `journal/crowds-of-workers.md`.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from time import monotonic

from hedgerow.cluster.calls import idle, transports
from hedgerow.util.tasks import spawn

BACKLOG = 4096
HANDSHAKES_A_TURN = 6
_HANDSHAKES_A_SECOND = 100
"""A process whose turns are long takes more in each, to keep up this rate."""
CROWDED_HANDSHAKES_A_SECOND = 40
"""The rate while the process has more work than it can do, and so gains nothing by more callers."""
_SCARCE_UNOPENED = 64
"""While descriptors are scarce, at most so many connections wait for their handshakes."""
_LONGEST_TURN_SECONDS = 0.5
_SWEEP_SECONDS = 1.0
_HELLO_SECONDS = 10
_REST_SECONDS = 0.1
_ESTABLISHED = b"\x01"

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
        is_crowded: Callable[[], bool] = bool,
        passes_on: Callable[[socket.socket], bool] = lambda _: False,
    ) -> None:
        """`passes_on` may give a connection to another process, before its TLS handshake."""
        self._server = server
        self._tls = tls
        self._at_once = at_once
        self._is_crowded = is_crowded
        self._passes_on = passes_on
        self._unopened: list[socket.socket] = []
        """The connections that wait for their handshakes, oldest first."""
        self._opening: asyncio.Task[None] | None = None
        self._loop = asyncio.get_running_loop()
        both = not host and socket.has_dualstack_ipv6()
        family = socket.AF_INET6 if both or ":" in host else socket.AF_INET
        self._socket = socket.create_server(
            (host, port), family=family, backlog=BACKLOG, reuse_port=True, dualstack_ipv6=both
        )
        self._socket.setblocking(False)
        if tls:  # The kernel keeps a connection until its caller has spoken, so a handshake is paid for in its turn.
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _HELLO_SECONDS)
        self._watch()

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._socket.close()
        while self._unopened:
            self._unopened.pop().close()

    def take(self, connection: socket.socket) -> None:
        """Serve a connection that was accepted on this port, by this process or another."""
        if idle.is_scarce(connection.fileno()):
            idle.close_idlest(2)
            if len(self._unopened) > _SCARCE_UNOPENED:
                self._unopened.pop(0).close()
        if self._tls:
            self._unopened.append(connection)
            self._opening = self._opening or spawn(self._open_in_turns())
        else:
            spawn(self._open(connection))

    def _watch(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept)

    def _accept(self) -> None:
        try:
            for _ in range(self._at_once):
                connection = self._socket.accept()[0]
                if not (self._tls and self._passes_on(connection)):
                    self.take(connection)
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:
            logger.warning("cannot accept a connection: %s", error)
            idle.close_idlest(BACKLOG)
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(_REST_SECONDS, self._watch)

    async def _open_in_turns(self) -> None:
        swept_at = turn_at = monotonic()
        while self._unopened:
            if (now := monotonic()) - swept_at > _SWEEP_SECONDS:
                self._unopened, swept_at = list(filter(_keep_if_awaited, self._unopened)), now
            turn_seconds, turn_at = min(now - turn_at, _LONGEST_TURN_SECONDS), now
            if is_crowded := self._is_crowded():
                count = max(round(turn_seconds * CROWDED_HANDSHAKES_A_SECOND), 1)
            else:
                count = max(round(turn_seconds * _HANDSHAKES_A_SECOND), HANDSHAKES_A_TURN)
            count = min(count, self._at_once)
            while count and self._unopened:
                if _keep_if_awaited(connection := self._unopened.pop()):
                    spawn(self._open(connection))
                    count -= 1
            await asyncio.sleep(1 / CROWDED_HANDSHAKES_A_SECOND if is_crowded else 0)
        self._opening = None

    async def _open(self, connection: socket.socket) -> None:
        with suppress(OSError):  # The caller left, or failed the TLS handshake.
            await transports.accept(self._server, connection, self._tls)


def _keep_if_awaited(connection: socket.socket) -> bool:
    """Whether the connection's caller is still there. If not, this closes it."""
    if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == _ESTABLISHED:
        return True
    connection.close()
    return False
