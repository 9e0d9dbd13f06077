"""The client's side of HTTP: one try of a request, at the node that `nodes` chooses."""

import os
import ssl
import threading
import time
from functools import cache
from http import HTTPStatus
from typing import Any

import pyarrow as pa
from msgspec import structs

from hedgerow.api import limits
from hedgerow.api.hosts import SMALL_OPERATION_BYTES, MapNews, is_loopback
from hedgerow.api.outcomes import Failure
from hedgerow.api.request import Request
from hedgerow.client.http.connection import Address, Connection, ForeignReply, parse_address, writers_tls
from hedgerow.client.http.nodes import Node, Nodes
from hedgerow.client.transport import Cut
from hedgerow.errors import InvalidInput, Unauthorized, Unavailable, Unreached
from hedgerow.service import wire
from hedgerow.service.audio import PLAN, PLANNABLE, PutPart
from hedgerow.service.messages import CreateRef, Operation, Read, Take
from hedgerow.service.questions import GetParts, Sift, Tally

_STREAMED = Read, GetParts, Sift, Tally
_MOST_MAKERS = 1024
_CA_HINT = "pass ca_file=, or set HEDGEROW_CA"


class _Thread(threading.local):
    last: Connection | None = None
    failed: Node | None = None


class Remote:
    def __init__(self, hosts: str, token: str | None, ca_file: str | None) -> None:
        addresses = tuple(parse_address(host) for host in hosts.rstrip("/").split(","))
        self._token = (token or "").strip()
        if not self._token:
            raise Unauthorized("a cluster needs its token: pass token=, or set HEDGEROW_TOKEN")
        if not (self._token.isascii() and self._token.isprintable()):
            raise Unauthorized("the token is not one line of printable ASCII")
        try:
            version = os.stat(ca_file).st_mtime_ns if ca_file else 0
            self._nodes = _nodes_at(addresses, ca_file, version, os.getpid())
            self._writers_tls = self._nodes.tls and writers_tls(ca_file, version)
        except OSError as error:
            raise InvalidInput(f"the CA file {ca_file} cannot be read: {error}") from None
        self._thread = _Thread()
        self._makers: dict[str | None, Connection] = {}
        """The connections that made the refs which have had no write yet."""

    def send(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        if isinstance(request, PLANNABLE) and "payload" in request.columns and self._nodes.reaches_most():
            allowed_seconds = deadline - time.monotonic()
            answer, table = self._post(structs.replace(request, takes_plan=True), data, deadline)
            if (
                table is None
                or PLAN not in table.column_names
                or (isinstance(request, Take) and request.is_ahead)
            ):
                return answer, table
            if (table := self.filled(table, time.monotonic() + allowed_seconds)) is not None:
                return answer, table
            deadline = max(deadline, time.monotonic() + allowed_seconds / 2)
        return self._post(request, data, deadline)

    def filled(self, planned: pa.Table, deadline: float) -> pa.Table | None:
        from hedgerow.client.http.holders import reader_of  # Writers need no event loop.

        return reader_of(self._nodes).filled(planned, self._token, deadline)

    def _post(
        self, request: Request[Any], data: pa.Table | None, deadline: float
    ) -> tuple[Any, pa.Table | None]:
        try:
            is_part = isinstance(request, PutPart)  # Its one large buffer is sent from where it lies.
            body = wire.encode_parts(request, data) if is_part else [wire.encode_request(request, data)]
        except (pa.ArrowInvalid, pa.ArrowCapacityError) as error:
            raise InvalidInput(f"the data cannot be sent: {error}") from None
        if (size_bytes := sum(map(len, body))) > limits.MAX_WRITE_BYTES:
            raise InvalidInput(f"a request may have {limits.MAX_WRITE_BYTES:,} bytes, not {size_bytes:,}")
        is_read = request.access == "read"
        nodes, thread = self._nodes, self._thread
        is_small_write = isinstance(request, Operation) and size_bytes <= SMALL_OPERATION_BYTES
        tls = self._writers_tls if is_small_write else nodes.tls
        wanted = None if is_read else self._knowing(request, data)
        # A stream asks again when its slowest answer comes, so the newest connection leads to its busiest front.
        is_streamed = isinstance(request, _STREAMED) and any(it.calls for it in nodes.all.values())
        connection, node = nodes.choose(wanted, is_read and not is_streamed, thread.failed)
        (host, port), path = node.address, wire.PATH + type(request).__name__
        thread.failed, began = node, time.monotonic()
        node.calls.add(call := object())
        try:
            connection = connection or Connection(node.address, tls, nodes.silence_seconds, node)
            connection.tls, connection.silence_seconds = tls, nodes.silence_seconds
            status, answer = connection.post(path, self._token, body, deadline, nodes.map_header)
            decoded = _decode(status, answer, request)
        except BaseException as error:
            if connection:
                connection.close()
            if not isinstance(error, OSError):
                raise
            nodes.note_failure(node, error)
            if isinstance(error, ssl.SSLCertVerificationError):
                node.is_trusted = False
                refusal = Unreached if nodes.may_trust_any() else Unauthorized
                raise refusal(f"{host} is not trusted ({error.verify_message}): {_CA_HINT}") from None
            hung_up = (
                connection and isinstance(error, ConnectionError) and not isinstance(error, ForeignReply)
            )
            hint = f"; if it uses TLS, {_CA_HINT}" if hung_up and not nodes.tls else ""
            if connection and connection.progressed_at:
                raise Cut(f"{host}:{port}: {error}", connection.progressed_at) from None
            kind = Unavailable if connection else Unreached
            raise kind(f"{host}:{port}: {error}{hint}") from None
        finally:
            node.calls.remove(call)
        nodes.note_answer(node, status)
        if connection.map_news:
            news = MapNews.parse(connection.map_news)
            nodes.learn(news, set(map(parse_address, news.addresses)))
        nodes.keep(connection)
        if status != HTTPStatus.SERVICE_UNAVAILABLE:
            thread.last, thread.failed = connection, None
        if status == HTTPStatus.OK and isinstance(request, CreateRef):
            if len(self._makers) >= _MOST_MAKERS:
                self._makers.clear()
            self._makers[request.name] = connection
        if status == HTTPStatus.OK and not is_read:
            nodes.note_time(node, type(request), time.monotonic() - began)
        if status != HTTPStatus.OK:
            raise decoded[0].exception()
        return decoded

    def _knowing(self, request: Request[Any], data: pa.Table | None) -> Connection | None:
        """The way to a front that need not read the branch: the one that made it, or took this thread's write.

        Other writes take turns, which spreads them.
        """
        return self._thread.last if data is None else self._makers.pop(request.target, None)


@cache
def _nodes_at(addresses: tuple[Address, ...], ca_file: str | None, ca_version: int, pid: int) -> Nodes:
    """A forked child must not use its parent's connections, nor a cluster that was made anew the old one's CA."""
    is_plain = not ca_file and all(is_loopback(host) for host, _ in addresses)
    return Nodes(addresses, None if is_plain else ssl.create_default_context(cafile=ca_file))


def _decode(status: int, answer: memoryview, request: Request[Any]) -> tuple[Any, pa.Table | None]:
    try:
        return wire.decode(answer, request.answer if status == HTTPStatus.OK else Failure)
    except InvalidInput:
        raise ForeignReply(status) from None
