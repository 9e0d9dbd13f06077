"""One HTTP connection to a node, and the heads of its replies."""

import math
import select
import socket
import ssl
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, lru_cache
from http import HTTPStatus
from typing import Protocol, TypeVar
from urllib.parse import urlsplit

import httptools

from hedgerow.api.hosts import BUSY_HEADER, CROWDED_HEADER, DEFAULT_PORT, MAP_HEADER, WRITERS_PROTOCOL
from hedgerow.api.release import USER_AGENT
from hedgerow.api.timeouts import LONGEST_SILENCE_SECONDS, QUIET_SECONDS
from hedgerow.errors import InvalidInput
from hedgerow.service import wire

T = TypeVar("T", bytes, int)
U = TypeVar("U")


# ------------------------------------------------------------------------------------------------------------
# The head of an HTTP reply.

MAX_BYTES = 1 << 16
_END = b"\r\n\r\n"


class ForeignReply(ConnectionError):
    """What came is not a node's reply. A proxy may have made it, after passing the request on."""

    def __init__(self, status: int | None = None) -> None:
        super().__init__("it is not a hedgerow node" + (f", and answered HTTP {status}" if status else ""))


class Head:
    def __init__(self, text: bytes) -> None:
        self.size = len(text)
        self.body_size: int | None = None
        self.keeps_alive = self.is_crowded = self.is_busy = False
        self.map = b""
        self._parser = httptools.HttpResponseParser(self)
        try:
            self._parser.feed_data(text)
            self.status = self._parser.get_status_code()
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            raise ForeignReply from None
        finally:
            del self._parser  # It refers back to this.
        self.is_interim = HTTPStatus.CONTINUE <= self.status < HTTPStatus.OK

    @staticmethod
    def starting(received: bytes) -> "Head | None":
        """The first head in what has been received, or None if more must come."""
        if (end := received.find(_END, 0, MAX_BYTES)) >= 0:
            return _parsed(received[: end + len(_END)])
        if len(received) > MAX_BYTES:
            raise ForeignReply
        return None

    def on_header(self, name: bytes, value: bytes) -> None:
        if (name := name.lower()) == b"content-length":
            self.body_size = int(value)
        elif name == MAP_HEADER:
            self.map = value
        elif name == CROWDED_HEADER:
            self.is_crowded = True
        elif name == BUSY_HEADER:
            self.is_busy = True

    def on_headers_complete(self) -> None:
        self.keeps_alive = self._parser.should_keep_alive()


_parsed = lru_cache(256)(Head)
"""Answers of one size have one head."""


# ------------------------------------------------------------------------------------------------------------
# One HTTP connection to a node. While a node works on a request it keeps sending `100 Continue`, so silence
# means that it is dead, paused or cut off. `http.client` would hide those signs of life.

Address = tuple[str, int]
Body = bytes | memoryview | list[bytes | memoryview]
"""A list is sent piece by piece, which spares a copy."""

_MAX_BODY_BYTES = 16 << 30
_SEND_BYTES = 1 << 20
_JOINED_BYTES = 16 << 10


class Watch(Protocol):
    """It follows all the connections to a node."""

    def hear(self) -> None: ...

    def hear_of_crowd(self) -> None: ...

    def hear_busy(self) -> None: ...

    def is_missed(self) -> bool: ...


class Connection:
    """Every failure is an `OSError`, after which the connection must be closed."""

    def __init__(
        self, address: Address, tls: ssl.SSLContext | None, silence_seconds: float, watch: Watch | None = None
    ) -> None:
        self.address = address
        self.reusable = True
        self.map_news = b""
        """What the last answer said of the cluster's map."""
        self.progressed_at: float | None = None
        """When the node last took more of this request, or gave more of its answer."""
        self.silence_seconds = silence_seconds
        self.tls = tls
        """For the next dial."""
        self.watch = watch
        self._began = self._moved_at = time.monotonic()
        self._deadline, self._allowed_seconds = math.inf, 0.0
        self._dial()

    def _dial(self) -> None:
        self._input, self._is_sent_on = b"", False
        try:
            self._socket = socket.create_connection(self.address, QUIET_SECONDS)
        except TimeoutError:
            self._socket = socket.create_connection(self.address, self._patience())
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input_poll = select.poll()
        self._input_poll.register(self._socket, select.POLLIN)
        if self.tls:
            self._socket = self.tls.wrap_socket(
                self._socket, server_hostname=self.address[0], do_handshake_on_connect=False
            )
            try:
                self._await(self._socket.do_handshake)
            except BaseException:
                self.close()
                raise

    def close(self) -> None:
        self._socket.close()

    def is_idle(self) -> bool:
        """False if the node has closed it since its last use."""
        if not self._is_sent_on and self._input_poll.poll(0):
            self._drain()
        return self.reusable and not self._input

    def post(
        self, path: str, token: str, body: Body, deadline: float, header: str = ""
    ) -> tuple[int, memoryview]:
        """The status and the body of the answer. The deadline is in `time.monotonic` seconds.

        It starts again whenever the node says that more of the request has come, and no answer that moves is cut off.
        """
        pieces = body if isinstance(body, list) else [body]
        size_bytes = sum(map(len, pieces))
        head = (
            f"POST {path} HTTP/1.1\r\nHost: hedgerow\r\n{USER_AGENT}{header}"
            f"Authorization: Bearer {token}\r\nContent-Length: {size_bytes}\r\n\r\n"
        ).encode()
        self._began = self._moved_at = time.monotonic()
        self._deadline, self._allowed_seconds, self.progressed_at = deadline, deadline - self._began, None
        if self._is_sent_on:
            self._dial()
        self._set_timeout(QUIET_SECONDS)
        if size_bytes <= _JOINED_BYTES:
            self._upload(b"".join([head, *pieces]))
        else:
            self._cork(True)
            self._socket.sendall(head)
            self._upload(*pieces)
            self._cork(False)
        while not (answer := self._final_head()):
            self._check()
            self._input += self._await(lambda: _nonempty(self._socket.recv(MAX_BYTES)))
        content, self.map_news = self._body(answer), answer.map
        if answer.is_busy and self.watch:
            self.watch.hear_busy()
        if not answer.keeps_alive:
            # A front that served the request is sending us on to another of its node, which is known to be well.
            self._is_sent_on = self.reusable = answer.status == HTTPStatus.OK
            self.close()
        return answer.status, content

    def _cork(self, is_on: bool) -> None:
        """TLS writes 16 KiB at a time, and each would be a packet that wakes the node. Only Linux can hold them."""
        if sys.platform == "linux":
            with suppress(OSError):  # The node may have refused the upload, and hung up.
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_on)

    def _set_timeout(self, seconds: float) -> None:
        """Each system call hands over the interpreter lock, so one that would change nothing is left out."""
        if (
            seconds := max(0.01, min(seconds, self._deadline - time.monotonic()))
        ) != self._socket.gettimeout():
            self._socket.settimeout(seconds)

    def _await(self, receive: Callable[[], U]) -> U:
        while True:
            try:
                received = receive()
            except TimeoutError:
                self._set_timeout(min(self._patience(), QUIET_SECONDS))
            else:
                self._hear()
                return received

    def _hear(self) -> None:
        self._moved_at = time.monotonic()
        if self.watch:
            self.watch.hear()

    def _borne(self, least_seconds: float) -> float:
        """The silence to bear. The longer a call has run, the more there is to lose."""
        return max(least_seconds, min(self._moved_at - self._began, LONGEST_SILENCE_SECONDS))

    def _patience(self) -> float:
        """The seconds of silence that are left. Raises `TimeoutError` if there are none."""
        self._check()
        least = QUIET_SECONDS if self.watch and self.watch.is_missed() else self.silence_seconds
        if (left := self._moved_at + self._borne(least) - time.monotonic()) <= 0:
            raise TimeoutError("it fell silent")
        return left

    def _upload(self, *pieces: bytes | memoryview) -> None:
        unsent = [memoryview(piece) for piece in reversed(pieces) if len(piece)]
        while unsent:
            self._check()
            try:
                unsent[-1] = unsent[-1][self._socket.send(unsent[-1][:_SEND_BYTES]) :]
                self._moved_at = time.monotonic()
                if not unsent[-1]:
                    unsent.pop()
                else:
                    self._drain()
            except OSError as error:
                self._drain()
                if not self._final_head():
                    if not isinstance(error, TimeoutError):
                        raise
                    self._set_timeout(min(self._patience(), QUIET_SECONDS))
            if unsent and self._final_head():  # A refusal can come before the end.
                self.reusable = False
                return

    def _final_head(self) -> Head | None:
        while (head := Head.starting(self._input)) and head.is_interim:
            self._input = self._input[head.size :]
            if head.status == HTTPStatus.PROCESSING:
                self._restart_deadline()
            if head.is_crowded and self.watch:
                self.watch.hear_of_crowd()
        return head

    def _restart_deadline(self) -> None:
        self.progressed_at = time.monotonic()
        self._deadline = self.progressed_at + self._allowed_seconds

    def _check(self) -> None:
        if time.monotonic() >= self._deadline:
            self.progressed_at = None  # No transfer was cut, so the timeout must not start again.
            raise TimeoutError("it did not answer")

    def _body(self, head: Head) -> memoryview:
        if head.body_size is None or head.body_size > _MAX_BODY_BYTES:
            raise ForeignReply(head.status)
        held = memoryview(self._input)[head.size :]
        if len(held) == head.body_size == wire.message_end(held):  # Only Arrow data must be aligned.
            self._input = b""
            return held
        body = wire.allocate(head.body_size)
        start, self._input = self._input[head.size : head.size + len(body)], b""
        body[: len(start)], at = start, len(start)
        if at < len(body):
            self._restart_deadline()
            self._set_timeout(self._borne(self.silence_seconds))
        while at < len(body):
            at += _nonempty(self._socket.recv_into(body[at:]))
            self.progressed_at = time.monotonic()
        return body

    def _drain(self) -> None:
        """Take in what has arrived, without waiting."""
        before, timeout = len(self._input), self._socket.gettimeout()
        self._socket.setblocking(False)
        try:
            while len(self._input) <= MAX_BYTES:
                self._input += _nonempty(self._socket.recv(MAX_BYTES))
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            pass
        except OSError:
            self.reusable = False
        self._socket.settimeout(timeout)
        if len(self._input) > before:
            self._hear()


@cache
def writers_tls(ca_file: str | None, ca_version: int = 0) -> ssl.SSLContext:
    """The usual settings, with a hint that lets a node choose the front before the handshake."""
    tls = ssl.create_default_context(cafile=ca_file)
    tls.set_alpn_protocols(["http/1.1", WRITERS_PROTOCOL])
    return tls


@lru_cache(1024)
def parse_address(host: str) -> Address:
    try:
        parts = urlsplit(f"//{host.strip()}")
        if parts.hostname and not parts.path:
            parts.hostname.encode("idna")  # as the socket will
            return parts.hostname, parts.port or DEFAULT_PORT
    except ValueError:
        pass
    raise InvalidInput(f"{host!r} is not a host:port")


def _nonempty(received: T) -> T:
    if not received:
        raise ConnectionError("it closed the connection")
    return received
