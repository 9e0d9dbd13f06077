"""The client's side of HTTP: pooled connections to any node, leaving a node that fails or falls silent."""

import random
import ssl
import threading
import time
from collections import deque
from contextlib import suppress
from http import HTTPStatus
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa

from hedgerow.api import limits
from hedgerow.api.hosts import DEFAULT_PORT, is_loopback
from hedgerow.api.outcomes import Failure
from hedgerow.api.request import Request
from hedgerow.client.http.connection import Address, Connection
from hedgerow.client.http.heads import ForeignReply
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable, Unreached
from hedgerow.service import wire

SILENCE_SECONDS = 1.5
"""How long a node may be silent. It grows with each failure in a row, so that a crowd of clients backs off."""
_MOST_TIMEOUT_FACTOR = 4
_AVOID_SECONDS = 10.0
_MAX_IDLE = 512
_CA_HINT = "pass ca_file=, or set HEDGEROW_CA"


class _Thread(threading.local):
    last: Connection | None = None


class Remote:
    def __init__(self, hosts: str, token: str | None, ca_file: str | None) -> None:
        self._addresses = [_parse(host) for host in hosts.rstrip("/").split(",")]
        self._token = (token or "").strip()
        if not self._token:
            raise Unauthorized("a cluster needs its token: pass token=, or set HEDGEROW_TOKEN")
        if not (self._token.isascii() and self._token.isprintable()):
            raise Unauthorized("the token is not one line of printable ASCII")
        self._tls = None
        if ca_file or not all(is_loopback(host) for host, _ in self._addresses):
            try:
                self._tls = ssl.create_default_context(cafile=ca_file)
            except OSError as error:
                raise InvalidInput(f"the CA file {ca_file} cannot be read: {error}") from None
        self._idle: deque[Connection] = deque()
        self._avoid_until = dict.fromkeys(self._addresses, 0.0)
        self._timeout_factor = 1
        self._thread = _Thread()

    def send(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        try:
            body = wire.encode_request(request, data)
        except (pa.ArrowInvalid, pa.ArrowCapacityError) as error:
            raise InvalidInput(f"the data cannot be sent: {error}") from None
        if len(body) > limits.MAX_WRITE_BYTES:
            raise InvalidInput(f"a request may have {limits.MAX_WRITE_BYTES:,} bytes, not {len(body):,}")
        # Reads go back to the process whose caches they warmed, and a merge to that of its thread's write.
        # Uploads take turns, which spreads them.
        is_read = request.access == "read"
        connection, address = self._choose(
            None if is_read or data is not None else self._thread.last, is_read
        )
        path = wire.PATH + type(request).__name__
        try:
            timeout = SILENCE_SECONDS * self._timeout_factor
            connection = connection or Connection(address, self._tls, timeout)
            connection.silence_seconds = timeout
            status, answer = connection.post(path, self._token, body, deadline)
            decoded = _decode(status, answer, request)
        except BaseException as error:
            if connection:
                connection.close()
            if isinstance(error, ssl.SSLCertVerificationError):
                raise Unauthorized(
                    f"{address[0]} is not trusted ({error.verify_message}): {_CA_HINT}"
                ) from None
            if not isinstance(error, OSError):
                raise
            if self._avoid_until[address] < time.monotonic() and isinstance(error, TimeoutError):
                self._timeout_factor = min(self._timeout_factor + 1, _MOST_TIMEOUT_FACTOR)
            self._avoid_until[address] = time.monotonic() + _AVOID_SECONDS
            hung_up = (
                connection and isinstance(error, ConnectionError) and not isinstance(error, ForeignReply)
            )
            hint = f"; if it uses TLS, {_CA_HINT}" if hung_up and not self._tls else ""
            kind = Unavailable if connection else Unreached
            raise kind(f"{address[0]}:{address[1]}: {error}{hint}") from None
        self._timeout_factor = 1
        if status == HTTPStatus.SERVICE_UNAVAILABLE:
            self._avoid_until[address] = time.monotonic() + _AVOID_SECONDS / 5
        if len(self._idle) < _MAX_IDLE and connection.reusable:
            self._idle.append(connection)
            self._thread.last = connection
        else:
            connection.close()
        if status != HTTPStatus.OK:
            if decoded[0] == Failure.of(wire.no_such_request(path)):
                raise InvalidInput(
                    f"{address[0]}:{address[1]} runs an earlier release of hedgerow than this client: upgrade the nodes"
                )
            raise decoded[0].exception()
        return decoded

    def _choose(self, wanted: Connection | None, newest: bool) -> tuple[Connection | None, Address]:
        """An idle connection to a node that has not failed lately, or else just such a node."""
        now = time.monotonic()
        usable = [address for address, until in self._avoid_until.items() if until <= now]
        # If all have failed lately, the last to do so is the likeliest to fail again.
        usable = (
            usable or sorted(self._avoid_until, key=self._avoid_until.__getitem__)[:-1] or self._addresses
        )
        while connection := self._take(wanted, newest):
            if connection.address in usable and connection.is_idle():
                return connection, connection.address
            connection.close()
        return None, random.choice(usable)

    def _take(self, wanted: Connection | None, newest: bool) -> Connection | None:
        if wanted:
            with suppress(ValueError):  # Another thread has it.
                self._idle.remove(wanted)
                return wanted
        with suppress(IndexError):
            return self._idle.pop() if newest else self._idle.popleft()
        return None


def _decode(status: int, answer: memoryview, request: Request[Any]) -> tuple[Any, pa.Table | None]:
    try:
        return wire.decode(answer, request.answer if status == HTTPStatus.OK else Failure)
    except InvalidInput:
        raise ForeignReply(status) from None


def _parse(host: str) -> Address:
    try:
        parts = urlsplit(f"//{host.strip()}")
        if parts.hostname and not parts.path:
            return parts.hostname, parts.port or DEFAULT_PORT
    except ValueError:
        pass
    raise InvalidInput(f"{host!r} is not a host:port")
